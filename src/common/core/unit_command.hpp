#pragma once

#include "common/core/grid.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Each concentrator repeats a command three times in this, so it outlasts loss and one failure.
inline constexpr Duration unit_command_lifetime = 200ms;

/// From a command's arrival until the unit's controller has taken it: one control cycle.
inline constexpr Duration unit_control_delay = sample_period;

/// An offset that is no longer commanded falls to 0 in this time. It is four time constants of
/// secondary control, so governors carry at most a quarter of the offset meanwhile.
inline constexpr Duration offset_fade_time = 120s;

/// A new offset does not fade for the length of an incident, even if its link fails.
inline constexpr Duration offset_hold_time = 10s;

/// See `wire::UnitCommand`.
struct UnitCommand {
  UnitId unit{};
  bool is_trip = false;
  float offset_mw = 0;
  float held_mw = 0;
  GridTime expiry;
};

/// The unit's end of the command path. It limits each command to what the unit is armed for and to
/// what the unit's own frequency supports, and hands the offset back when commands stop.
class UnitCommandLatch {
 public:
  UnitCommandLatch(const Unit& unit, double nominal_hz);

  /// `frequency_hz` is the unit's own, or NaN. An expired command is ignored.
  void add_command(GridTime now, const UnitCommand& command, double frequency_hz);

  /// Continues from an offset that the unit has already, which then fades.
  void resume_offset(GridTime now, double mw);

  /// Forgets the offset, as a unit does when it goes offline.
  void clear_offset();

  /// What to add to the unit's setpoint.
  double get_offset_mw(GridTime now) const;

  /// Whether an accepted trip has not expired.
  bool is_tripping(GridTime now) const { return now <= trip_expiry_; }

  /// True for long enough after a trip that every coordinator hears of it.
  bool has_trip_command(GridTime now) const { return now - 3s <= trip_expiry_; }

 private:
  UnitControl control_;
  double span_mw_;
  double nominal_hz_;
  double offset_mw_ = 0;
  double held_mw_ = 0;
  double peak_mw_ =
      0;  ///< The largest magnitude held since the offset was 0. It sets the fade rate.
  GridTime expiry_;
  GridTime hold_end_;  ///< The offset does not fade before this.
  GridTime trip_expiry_ = GridTime::min();
};

}  // namespace zomara
