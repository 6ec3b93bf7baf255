#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/report.hpp"

namespace zomara {

/// The newest reading of a breaker, by its relay or a neighbour.
struct BreakerReading {
  BreakerState state;
  GridTime read_time = GridTime::min();
};

/// What a concentrator knows about one feeder that it serves.
struct ServedFeeder {
  Report report{.sample_time = GridTime::min()};  ///< The newest; only `feeder` is set before one.
  bool has_sensor_alarm = false;                  ///< Its frequency differs from its neighbours'.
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

  /// In the order of `get_feeders`. A report confirms those of its whole substation.
  std::span<const BreakerReading> get_breakers() const { return breakers_; }

  /// Starts loading what `add_report` reads for `feeder`, which may be any value.
  void prefetch_feeder(FeederId feeder) const;

  /// The feeders of one served substation, in breaker order.
  std::span<ServedFeeder> get_feeders(SubstationId substation);

  const std::vector<SubstationId>& get_substations() const { return substations_; }

 private:
  struct ServedSubstation {
    GridTime confirmed_time = GridTime::min();
    std::uint32_t first_slot = 0;
    std::uint16_t feeder_count = 0;
    std::uint16_t breaker_count = 0;  ///< How many its relays read.
  };

  void confirm_readings(SubstationId substation, GridTime read_time, std::uint16_t movement_count);

  const Grid& grid_;
  std::vector<SubstationId> substations_;
  std::vector<ServedFeeder> feeders_;  ///< Grouped by substation.
  std::vector<std::uint32_t> slots_;   ///< By feeder: its index in `feeders_`, if it is served.
  std::vector<BreakerReading> breakers_;
  std::vector<ServedSubstation> records_;  ///< By substation.
};

}  // namespace zomara
