#include "model/signatures/unit_states.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/protocol/unit_levels.hpp"

namespace zomara {
namespace {

/// A class 0.5 transducer and its scan.
constexpr double reading_relative_sigma = 0.005;

/// A smaller change between two readings is within three standard deviations of their noise.
constexpr double min_ramp_share = 0.025;

/// Dispatch moves a unit at about this rate without a visible ramp.
constexpr double drift_share_per_s = 0.002;

/// If a table's telemetry is older than this, a ramp of about this rate may have begun unseen.
constexpr Duration usual_age = 2500ms;
constexpr double ramp_share_per_s = 0.015;

/// A SCADA system's own scan, and the poll of the program that posts it.
constexpr Duration max_undated_age = 3s;

}  // namespace

GridTime get_earliest_scan_time(const wire::TableHeader& header) {
  return to_grid_time(header.telemetry_ns()) -
         (header.is_telemetry_undated() ? max_undated_age : 0s);
}

void UnitStates::apply_header(const wire::GridModel& model, const wire::TableHeader& header) {
  const GridTime time = to_grid_time(header.telemetry_ns());
  overdue_s_ = std::max(0.0, to_seconds(to_grid_time(header.planned_ns()) - time - usual_age));
  const bool has_previous = std::ssize(states_) == model.units_size();
  if (has_previous && time <= telemetry_time_) {
    return;
  }
  std::vector<State> states;
  for (const wire::ModelUnit& unit : model.units()) {
    states.push_back({unit.is_online(), unit.output_mw(), std::nullopt});
  }
  const auto set_state = [&](std::size_t unit, bool is_online, double output_mw) {
    State& state = states[unit] = {is_online, output_mw};
    if (!has_previous) {
      return;
    }
    const double change_mw = state.output_mw - states_[unit].output_mw;
    if (!states_[unit].is_online) {
      state.ramp_mw_per_s.reset();
    } else if (std::abs(change_mw) > min_ramp_share * std::abs(state.output_mw)) {
      state.ramp_mw_per_s = change_mw / to_seconds(time - telemetry_time_);
    }
  };
  const auto& levels = header.unit_levels().levels();
  for (int unit = 0; unit < std::min(levels.size(), model.units_size()); ++unit) {
    const std::optional<double> mw = decode_unit_level(levels[unit], model.units(unit).max_mw());
    set_state(unit, mw.has_value(), mw.value_or(0));
  }
  const int count = std::min(
      {model.tabled_units_size(), header.unit_output_mw_size(), int{max_tabled_unit_count}});
  for (int index = 0; index < count; ++index) {
    // Only a later revision of the grid has a unit beyond the model's.
    if (const std::uint32_t unit = model.tabled_units(index); unit < states.size()) {
      set_state(unit, (header.online_units() >> index & 1) != 0, header.unit_output_mw(index));
    }
  }
  states_ = std::move(states);
  telemetry_time_ = time;
  earliest_time_ = get_earliest_scan_time(header);
}

std::optional<PowerEstimate> UnitStates::predict_output(std::size_t unit, GridTime time) const {
  if (unit >= states_.size() || !states_[unit].is_online || !states_[unit].ramp_mw_per_s) {
    return std::nullopt;
  }
  const State& state = states_[unit];
  const double age_s = std::max(0.0, to_seconds(time - telemetry_time_));
  // A ramp usually continues, but may have ended at any time since the reading.
  const double ramp_mw = *state.ramp_mw_per_s * age_s;
  return PowerEstimate{
      state.output_mw + 0.8 * ramp_mw,
      std::hypot(reading_relative_sigma * state.output_mw,
                 (drift_share_per_s * age_s + ramp_share_per_s * std::min(age_s, overdue_s_)) *
                     state.output_mw,
                 0.4 * ramp_mw)};
}

}  // namespace zomara
