#include "devices/points/host_points.hpp"

#include <algorithm>
#include <set>

#include "common/core/error.hpp"

namespace zomara {
namespace {

/// libmodbus waits with `select`, which takes only descriptors below 1,024.
constexpr std::size_t max_connection_count = 950;

}  // namespace

PointGroups group_points(const std::vector<FeederPoints>& rows,
                         DeviceAddress FeederPoints::*device) {
  PointGroups groups;
  for (const FeederPoints& row : rows) {
    groups[row.*device].push_back(row);
  }
  return groups;
}

std::vector<FeederId> list_feeders(const std::vector<FeederPoints>& rows) {
  std::vector<FeederId> feeders(rows.size());
  std::ranges::transform(rows, feeders.begin(), &FeederPoints::feeder);
  return feeders;
}

std::map<DeviceAddress, PointRows> group_by_stream(const PointRows& rows) {
  std::map<DeviceAddress, PointRows> groups;
  for (const FeederPoints& row : rows.feeders) {
    groups[row.stream].feeders.push_back(row);
  }
  for (const UnitPoints& row : rows.units) {
    groups[row.stream].units.push_back(row);
  }
  return groups;
}

PointRows select_goose_points(PointRows rows) {
  std::erase_if(rows.feeders, [](const FeederPoints& row) { return !row.goose_breaker; });
  std::erase_if(rows.units, [](const UnitPoints& row) { return !row.status_point; });
  return rows;
}

PointRows select_host_points(const PointRows& rows, const std::vector<NodeId>& nodes) {
  const std::set<NodeId> host_nodes(nodes.begin(), nodes.end());
  PointRows selected;
  std::ranges::copy_if(
      rows.feeders, std::back_inserter(selected.feeders),
      [&](const FeederPoints& row) { return host_nodes.contains(to_node(row.feeder)); });
  std::ranges::copy_if(rows.units, std::back_inserter(selected.units), [&](const UnitPoints& row) {
    return host_nodes.contains(to_node(row.unit));
  });
  const std::map<DeviceAddress, PointRows> streams = group_by_stream(selected);
  std::size_t count = group_points(selected.feeders, &FeederPoints::breaker_device).size();
  count += std::ranges::count_if(selected.units,
                                 [](const UnitPoints& row) { return row.control.has_value(); });
  for (const auto& [stream, group] : streams) {
    count += stream.has_data_socket() ? 2 : 1;
  }
  if (count > max_connection_count) {
    throw InputError("the host has {} connections to streams and Modbus devices; the limit is {}",
                     count, max_connection_count);
  }
  // Only multicast streams can share a port.
  std::map<std::uint16_t, bool> is_multicast_by_port;
  for (const auto& [stream, group] : streams) {
    const auto [entry, is_new] =
        is_multicast_by_port.emplace(stream.local_port, !stream.group.empty());
    if (stream.local_port != 0 && !is_new && (!entry->second || stream.group.empty())) {
      throw InputError("two of the host's streams have local_port={}", stream.local_port);
    }
  }
  return selected;
}

}  // namespace zomara
