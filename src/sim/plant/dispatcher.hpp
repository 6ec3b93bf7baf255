#pragma once

#include <map>

#include "sim/plant/events.hpp"
#include "sim/plant/ramp.hpp"

namespace zomara {

/// The units' commitment and setpoints: dispatch, start-up ramps and secondary control.
class Dispatcher {
 public:
  /// `grid` must outlive this object.
  Dispatcher(const Grid& grid, UnitOutputs setpoint_mw)
      : grid_(grid), setpoint_mw_(std::move(setpoint_mw)) {}

  const UnitOutputs& get_setpoints_mw() const { return setpoint_mw_; }
  bool is_online(UnitId unit) const { return setpoint_mw_[to_index(unit)].has_value(); }
  bool has_online_machine() const;

  void trip_unit(UnitId unit);
  void start_unit(GridTime time, const UnitStart& start);

  /// Moves each starting unit along its ramp, and the others by the opposite amount.
  void advance_ramps(GridTime time);

  /// Shares `mw` among the units in proportion to their headroom, within their limits. Solar and
  /// wind take no part.
  void change_dispatch(double mw);

  /// Moves the power that the frequency error draws from governors and load into the dispatch.
  /// Call it once for each sample.
  void apply_secondary_control(double frequency_hz, double nominal_hz, double load_mw);

 private:
  const Grid& grid_;
  UnitOutputs setpoint_mw_;
  std::map<UnitId, Ramp> ramps_;
};

}  // namespace zomara
