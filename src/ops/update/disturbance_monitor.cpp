#include "ops/update/disturbance_monitor.hpp"

#include <utility>

#include "common/bus/layout.hpp"
#include "common/protocol/report.hpp"
#include "coordinator/state/stream.hpp"

namespace zomara {
namespace {

/// Losses closer together than this form one incident.
constexpr Duration hold_time = 10s;
constexpr double min_energized_voltage_pu = 0.5;

}  // namespace

DisturbanceMonitor::DisturbanceMonitor(const HostConfig& host, const SystemOptions& options,
                                       StoreReader read_store)
    : read_store_(std::move(read_store)),
      bus_(map_bus_layout(host.runtime_directory)),
      excursions_(host.runtime_directory),
      options_(options) {
  for (const NodeId node : host.nodes) {
    if (node.role == Role::relay) {
      movement_counts_.emplace_back(to_id<FeederId>(node.index), std::nullopt);
    }
  }
}

/// The leader rewrites an open incident under a new key at least every 6 s, and then empties it.
bool DisturbanceMonitor::poll_open_incident() {
  const StoreResponse response =
      read_store_({.reads = {{get_record_key(Stream::open_incident, 0),
                              get_record_key(Stream::open_incident, UINT64_MAX), 1}}});
  if (response.reads.empty() || response.reads.front().empty()) {
    return false;
  }
  const auto& [key, value] = response.reads.front().front();
  return std::exchange(incident_key_, key) != key && !value.empty();
}

bool DisturbanceMonitor::poll_disturbance(MonotonicTime now) {
  const GridTime time = to_grid_time(bus_->newest_sample_ns);
  const bool has_incident = read_store_ && poll_open_incident();
  bool has_movement = false;
  int abnormal_majority = 0;
  for (auto& [feeder, previous_count] : movement_counts_) {
    const std::optional<Reading> reading = bus_->read_reading(feeder, time);
    if (!reading) {
      continue;
    }
    const std::uint32_t count = count_movements(unpack_breaker(reading->breaker));
    has_movement |= std::exchange(previous_count, count).value_or(count) != count;
    if (reading->voltage_pu > min_energized_voltage_pu) {
      const bool is_abnormal = reading->frequency_hz < options_.steady_minimum_hz ||
                               reading->frequency_hz > options_.steady_maximum_hz;
      abnormal_majority += is_abnormal ? 1 : -1;
    }
  }
  if (has_incident || has_movement || abnormal_majority > 0) {
    end_time_ = now + hold_time;
  }
  return now < end_time_ || excursions_.has_excursion_after(now - hold_time);
}

}  // namespace zomara
