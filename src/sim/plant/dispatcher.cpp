#include "sim/plant/dispatcher.hpp"

#include "model/ac/governor.hpp"

namespace zomara {

bool Dispatcher::has_online_machine(std::size_t island) const {
  for (std::size_t unit = 0; unit < setpoint_mw_.size(); ++unit) {
    if (setpoint_mw_[unit] && get_island(unit) == island && grid_.units[unit].is_synchronous()) {
      return true;
    }
  }
  return false;
}

void Dispatcher::trip_unit(UnitId unit) {
  setpoint_mw_[to_index(unit)].reset();
  ramps_.erase(unit);
}

void Dispatcher::start_unit(GridTime time, const UnitStart& start) {
  setpoint_mw_[to_index(start.unit)] = 0;
  const Unit& unit = grid_[start.unit];
  ramps_.emplace(start.unit, Ramp(time, start.duration_s,
                                  std::clamp(start.mw, unit.get_min_mw(), unit.max_mw)));
}

void Dispatcher::advance_ramps(GridTime time) {
  for (auto& [unit, ramp] : ramps_) {
    const double increment_mw = ramp.take_increment_mw(time);
    std::optional<double>& setpoint_mw = setpoint_mw_[to_index(unit)];
    setpoint_mw = setpoint_mw.value_or(0) + increment_mw;
    change_dispatch(get_island(to_index(unit)), -increment_mw);
  }
  std::erase_if(ramps_, [](const auto& entry) { return entry.second.is_finished(); });
}

void Dispatcher::change_dispatch(std::size_t island, double mw) {
  const auto compute_weight_mw = [this, island, is_increase = mw > 0](std::size_t index) {
    const Unit& unit = grid_.units[index];
    const std::optional<double>& setpoint_mw = setpoint_mw_[index];
    if (!setpoint_mw || get_island(index) != island || unit.kind == UnitKind::inverter ||
        unit.control == UnitControl::relief || ramps_.contains(to_id<UnitId>(index))) {
      return 0.0;
    }
    // This floor lets fully loaded units back off once no other unit can.
    constexpr double min_weight_mw = 1e-9;
    const bool can_move =
        is_increase ? *setpoint_mw < unit.max_mw : *setpoint_mw > unit.get_min_mw();
    return can_move ? std::max(unit.max_mw - *setpoint_mw, min_weight_mw) : 0;
  };
  // Each pass allocates all of `mw` or brings at least one more unit to a limit.
  for (std::size_t pass = 0; pass < setpoint_mw_.size() && std::abs(mw) > 1e-9; ++pass) {
    double total_weight_mw = 0;
    for (std::size_t unit = 0; unit < setpoint_mw_.size(); ++unit) {
      total_weight_mw += compute_weight_mw(unit);
    }
    if (total_weight_mw == 0) {
      return;
    }
    const double share = mw / total_weight_mw;
    for (std::size_t unit = 0; unit < setpoint_mw_.size(); ++unit) {
      if (std::optional<double>& setpoint_mw = setpoint_mw_[unit]) {
        const double target_mw =
            std::clamp(*setpoint_mw + share * compute_weight_mw(unit),
                       grid_.units[unit].get_min_mw(), grid_.units[unit].max_mw);
        mw -= target_mw - std::exchange(*setpoint_mw, target_mw);
      }
    }
  }
}

void Dispatcher::apply_secondary_control(std::size_t island, double frequency_hz, double nominal_hz,
                                         double load_mw) {
  constexpr double time_constant_s = 30;
  const double deviation_hz = frequency_hz - nominal_hz;
  double imbalance_mw = -load_mw * deviation_hz / nominal_hz;
  for (std::size_t unit = 0; unit < setpoint_mw_.size(); ++unit) {
    if (const std::optional<double>& setpoint_mw = setpoint_mw_[unit];
        setpoint_mw && get_island(unit) == island) {
      imbalance_mw += Governor(grid_.units[unit], nominal_hz)
                          .compute_droop_response_mw(*setpoint_mw, deviation_hz);
    }
  }
  change_dispatch(island, imbalance_mw * to_seconds(sample_period) / time_constant_s);
}

}  // namespace zomara
