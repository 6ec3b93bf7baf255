#pragma once

#include <map>

#include "model/ac/islands.hpp"
#include "sim/plant/events.hpp"
#include "sim/plant/ramp.hpp"

namespace zomara {

/// The units' commitment and setpoints: dispatch, start-up ramps and secondary control. Each
/// island is dispatched by itself.
class Dispatcher {
 public:
  /// `grid` and `islands` must outlive this object.
  Dispatcher(const Grid& grid, const Islands& islands, UnitOutputs setpoint_mw)
      : grid_(grid), islands_(islands), setpoint_mw_(std::move(setpoint_mw)) {}

  const UnitOutputs& get_setpoints_mw() const { return setpoint_mw_; }
  bool is_online(UnitId unit) const { return setpoint_mw_[to_index(unit)].has_value(); }
  bool has_online_machine(std::size_t island) const;

  void trip_unit(UnitId unit);
  void start_unit(GridTime time, const UnitStart& start);

  /// Moves each starting unit along its ramp, and the others by the opposite amount.
  void advance_ramps(GridTime time);

  /// Shares `mw` among the units of `island` in proportion to their headroom, within their limits.
  /// Solar, wind and batteries that are armed for relief take no part.
  void change_dispatch(std::size_t island, double mw);

  /// Moves the power that the frequency error draws from governors and load into the dispatch.
  /// Call it once for each sample.
  void apply_secondary_control(std::size_t island, double frequency_hz, double nominal_hz,
                               double load_mw);

 private:
  std::size_t get_island(std::size_t unit) const {
    return islands_.get_island(grid_.units[unit].bus);
  }

  const Grid& grid_;
  const Islands& islands_;
  UnitOutputs setpoint_mw_;
  std::map<UnitId, Ramp> ramps_;
};

}  // namespace zomara
