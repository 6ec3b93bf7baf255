#pragma once

#include <map>

#include "devices/points/unit_points.hpp"

namespace zomara {

using PointGroups = std::map<DeviceAddress, std::vector<FeederPoints>>;

/// Groups `rows` by their stream or by their breaker device.
PointGroups group_points(const std::vector<FeederPoints>& rows,
                         DeviceAddress FeederPoints::*device);

std::vector<FeederId> list_feeders(const std::vector<FeederPoints>& rows);

/// Rows of the two point maps.
struct PointRows {
  std::vector<FeederPoints> feeders;
  std::vector<UnitPoints> units;
};

std::map<DeviceAddress, PointRows> group_by_stream(const PointRows& rows);

/// Returns the rows that have GOOSE points.
PointRows select_goose_points(PointRows rows);

/// Returns the rows of the relays and meters among one host's `nodes`. Throws `InputError` if that
/// host cannot open all of their connections.
PointRows select_host_points(const PointRows& rows, const std::vector<NodeId>& nodes);

}  // namespace zomara
