#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/report.hpp"

namespace zomara {

/// What a concentrator knows about one feeder that it serves.
struct ServedFeeder {
  Report report{.sample_time = GridTime::min()};  ///< The newest; only `feeder` is set before one.
  BreakerState breaker;
  GridTime breaker_read_time = GridTime::min();  ///< By the relay or a neighbour.
  bool has_sensor_alarm = false;                 ///< Its frequency differs from its neighbours'.
  bool is_bus_excluded = false;  ///< Its bus's frequency differs from the other buses'.

  bool has_wrong_frequency() const { return has_sensor_alarm || is_bus_excluded; }

  bool has_reported_since(GridTime time) const { return report.sample_time >= time; }

  std::uint32_t get_alarms() const {
    return report.alarms |
           (has_wrong_frequency() ? wire::RELAY_ALARM_SENSOR : wire::RELAY_ALARM_NONE);
  }
};

/// The live state of the substations that one concentrator serves.
class Shard {
 public:
  /// `grid` must outlive the shard.
  Shard(const Grid& grid, std::uint32_t concentrator_index, std::uint32_t concentrator_count);

  /// Returns null for a feeder that does not exist or is served elsewhere.
  ServedFeeder* find_feeder(std::uint32_t feeder_index);

  /// Returns the feeder if `report` is valid and is its newest, and null otherwise.
  ServedFeeder* add_report(GridTime now, const Report& report);

  /// `sender` is a served relay. Returns false if `status` is invalid.
  bool add_status(GridTime now, FeederId sender, const wire::RelayStatus& status);

  std::span<const ServedFeeder> get_feeders() const { return feeders_; }

  /// The feeders of one served substation, in breaker order.
  std::span<ServedFeeder> get_feeders(SubstationId substation);

  const std::vector<SubstationId>& get_substations() const { return substations_; }

 private:
  void confirm_readings(SubstationId substation, GridTime read_time, std::uint16_t movement_count);

  const Grid& grid_;
  std::vector<SubstationId> substations_;
  std::vector<ServedFeeder> feeders_;      ///< Grouped by substation.
  std::vector<std::uint32_t> slots_;       ///< By feeder: its index in `feeders_`, if it is served.
  std::vector<GridTime> confirmed_times_;  ///< By substation.
  std::vector<std::size_t> breaker_counts_;  ///< By substation: how many its relays read.
};

}  // namespace zomara
