#include "coordinator/node/unit_start_monitor.hpp"

namespace zomara {
namespace {

/// A ramp adds at least this share of `Unit::max_mw` within `max_rise_interval`: 6% a minute.
constexpr double min_rise_share = 0.01;
constexpr Duration max_rise_interval = 10s;

}  // namespace

void UnitStartMonitor::follow_units(const Grid& grid, const UnitState& state) {
  last_rises_.resize(state.output_mw.size());
  for (std::size_t unit = 0; unit < last_rises_.size(); ++unit) {
    std::optional<Rise>& rise = last_rises_[unit];
    const Rise present{state.measured_time, state.output_mw[unit]};
    const bool was_offline = unit < online_units_.size() && !online_units_[unit];
    const bool has_risen =
        rise && present.output_mw >= rise->output_mw + min_rise_share * grid.units[unit].max_mw;
    if (state.is_online(unit) && (was_offline || has_risen)) {
      rise = present;
    } else if (rise && (!state.is_online(unit) || present.time > rise->time + max_rise_interval)) {
      rise.reset();
    }
  }
  online_units_ = state.online_units;
}

}  // namespace zomara
