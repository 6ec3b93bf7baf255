#include "coordinator/node/unit_start_monitor.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// A rise is at least this share of `Unit::max_mw`.
constexpr double min_rise_share = 0.01;
/// A fall by this share of the output is no noise of the telemetry.
constexpr double min_fall_share = 0.03;
/// A ramp has ended once this many rises are overdue, at its mean rate.
constexpr double max_missed_rise_count = 2;
constexpr Duration min_rise_timeout = 10s;
/// Less than a restore waits for its next step. It follows a ramp of 1.4% a minute.
constexpr Duration max_rise_timeout = 45s;

/// `rise_count` is the unit's output in multiples of the least rise.
Duration get_rise_timeout(Duration online_duration, double rise_count) {
  // A unit that was only synchronized is slower than any ramp.
  if (rise_count * to_seconds(max_rise_timeout) <= to_seconds(online_duration) || rise_count <= 0) {
    return min_rise_timeout;
  }
  return std::clamp(from_seconds(max_missed_rise_count * to_seconds(online_duration) / rise_count),
                    min_rise_timeout, max_rise_timeout);
}

}  // namespace

void UnitStartMonitor::follow_units(const Grid& grid, const UnitState& state) {
  last_rises_.resize(state.output_mw.size());
  const GridTime time = state.measured_time;
  for (std::size_t unit = 0; unit < last_rises_.size(); ++unit) {
    std::optional<Rise>& rise = last_rises_[unit];
    const double output_mw = state.output_mw[unit];
    const double min_rise_mw = min_rise_share * grid.units[unit].max_mw;
    if (state.is_online(unit) && unit < online_units_.size() && !online_units_[unit]) {
      rise = {time, output_mw, time};
    }
    if (!rise) {
      continue;
    }
    if (output_mw >= rise->output_mw + min_rise_mw) {
      rise = {time, output_mw, rise->start_time};
    } else if (output_mw < (1 - min_fall_share) * rise->output_mw) {
      rise->output_mw = output_mw;  // Its governor's response to a step has ended.
    }
    if (!state.is_online(unit) ||
        time > rise->time + get_rise_timeout(time - rise->start_time, output_mw / min_rise_mw)) {
      rise.reset();
    }
  }
  online_units_ = state.online_units;
}

}  // namespace zomara
