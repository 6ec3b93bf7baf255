#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "coordinator/switching/island_map.hpp"

namespace zomara {

/// In shares of the nominal frequency. A cut-off relay sheds nothing for a slower fall that stays
/// in the steady band.
inline constexpr double min_fall_rate_per_s = 0.0016;

/// One sample of a fall of frequency.
struct FrequencyFall {
  GridTime time;
  double rate_per_s = 0;  ///< In shares of the nominal frequency. It is infinite after a gap.
};

/// What the coordinator knows about one feeder.
struct SwitchingFeeder {
  bool is_known = false;            ///< A reachable relay reads the breaker.
  bool is_relay_reachable = false;  ///< The feeder's own relay reports and receives tables.
  bool may_hold_old_table = false;  ///< Its relay gets no tables, and may still act on its last.
  /// The active order blocks it, so its relay refuses to open even after a protection is removed.
  bool is_blocked_at_relay = false;
  bool is_blocked = false;   ///< Protected, inhibited or in shadow mode.
  bool is_shadowed = false;  ///< Its relay commands nothing.
  BreakerState breaker;      ///< The newest reading.
  GridTime read_time;
  double load_mw = 0;  ///< For an open feeder, the load before it opened.
  double continuity_price = 0;
  /// Every opening up to `breaker.operation_count` is committed.
  bool is_logged = true;
  /// The cause in the committed record of opening `breaker.operation_count`.
  wire::OpeningCause cause = wire::CAUSE_UNKNOWN;
  GridTime opening_time;  ///< Of that opening; an estimate unless `is_opening_timed`.
  bool is_opening_timed = false;
  bool is_presumed_shed = false;  ///< The cause is unknown, and `attribute_openings` explains it.
  bool is_stuck = false;          ///< The relay reports that the breaker ignored a command.
  bool is_unobserved = false;     ///< The relay reports its bit of `Sample::unobserved_breakers`.
  bool is_dead = false;           ///< Its bus has no voltage.
};

/// The inputs of every switching decision, at one instant.
struct SwitchingContext {
  const Grid* grid = nullptr;
  SystemOptions options;
  GridTime now;
  bool is_clock_trusted = true;  ///< False if `now` may be far from the relays' sample clock.
  Duration commit_latency{};     ///< Of the store. No order precedes the commit of its step.

  std::vector<SwitchingFeeder> feeders;  ///< By feeder.
  std::vector<FeederId> ranking;         ///< Every feeder in the active order, cheapest first.

  double online_capacity_mw = 0;  ///< The sum of `Unit::max_mw` over online units.
  double generation_mw = 0;
  double kinetic_energy_mw_s = 0;
  GridTime telemetry_time;  ///< When those three were measured.
  Duration max_telemetry_age{};
  double largest_output_mw = 0;     ///< Of an online unit.
  double starting_headroom_mw = 0;  ///< The unloaded capacity of the units on their start ramps.

  double frequency_hz = 0;               ///< The newest mean frequency.
  double rocof_hz_per_s = 0;             ///< Over the last half second.
  std::optional<GridTime> steady_since;  ///< `SteadyMonitor::get_steady_since(now)`.
  /// The newest opening, committed or only seen, that may have been automatic.
  std::optional<GridTime> last_automatic_opening;
  /// The newest automatic opening, unit trip or excursion. Breakers must be read or field-checked
  /// after it.
  std::optional<GridTime> last_incident;
  GridTime last_opening;              ///< Of any cause. It voids a reading, but no field check.
  GridTime last_unit_trip;            ///< When telemetry reported it, or the epoch.
  bool is_store_rolled_back = false;  ///< And no operator has acknowledged that.
  std::string loss_mark;              ///< Changes with each accepted loss of stored writes.
  /// When frequency last fell faster than `min_fall_rate_per_s`, or was unobserved. In an
  /// oscillation, only a departure from its recurring swings counts.
  GridTime last_fall;
  std::vector<FrequencyFall> recent_falls;  ///< Such samples, from 4 s before `last_fall`.
  std::vector<GridTime> fall_times;         ///< Ascending, from 30 s before `last_fall`.
  GridTime last_swing;                      ///< The newest fall, also of a recurring swing.

  /// How fast the online governors begin to raise output, for each per-unit fall of frequency.
  double governor_ramp_mw_per_s = 0;

  IslandMap islands;
  /// If set, `ranking` and the measurements above are those of this entry of `islands` alone.
  std::optional<std::size_t> island_index;

  const SwitchingFeeder& operator[](FeederId id) const { return feeders[to_index(id)]; }
  bool has_bus(BusId bus) const { return !island_index || islands.get_index(bus) == *island_index; }
  bool has_feeder(FeederId id) const { return !island_index || has_bus((*grid)[id].bus); }
};

}  // namespace zomara
