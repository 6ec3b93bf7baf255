#pragma once

#include <map>

#include "devices/points/point_map.hpp"

namespace zomara {

using PointGroups = std::map<DeviceAddress, std::vector<FeederPoints>>;

/// Groups `rows` by their stream or by their breaker device.
PointGroups group_points(const std::vector<FeederPoints>& rows,
                         DeviceAddress FeederPoints::*device);

std::vector<FeederId> list_feeders(const std::vector<FeederPoints>& rows);

/// Returns the rows of the relays among one host's `nodes`. Throws `InputError` if that host cannot
/// open all of their connections.
std::vector<FeederPoints> select_host_points(const std::vector<FeederPoints>& rows,
                                             const std::vector<NodeId>& nodes);

}  // namespace zomara
