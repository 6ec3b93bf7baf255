#include "sim/plant/synchronizer.hpp"

#include <numbers>

namespace zomara {
namespace {

// Half of the usual limits for synchronizing a generator: 10 degrees and 0.067 Hz.
constexpr double max_angle_cycles = 5.0 / 360;
constexpr double max_closing_slip_hz = 0.033;

/// It keeps both islands in the inner half of the steady band.
constexpr double max_slip_hz = 0.08;
/// It limits the bias while one island has no headroom.
constexpr double max_integral_hz = 4 * max_slip_hz;

// The time constants of the two loops. With a ratio of 4, they are critically damped.
constexpr double slip_time_s = 0.5;
constexpr double angle_time_s = 2;

}  // namespace

double Synchronizer::sum_kinetic_energy_mw_s(BusId bus) const {
  double energy_mw_s = 0;
  for (std::size_t index = 0; index < grid_.units.size(); ++index) {
    const Unit& unit = grid_.units[index];
    if (dispatcher_.is_online(to_id<UnitId>(index)) &&
        islands_.get_island(unit.bus) == islands_.get_island(bus)) {
      energy_mw_s += unit.get_kinetic_energy_mw_s();
    }
  }
  return energy_mw_s;
}

void Synchronizer::set_bias(double bias_mw) {
  const double change_mw = bias_mw - std::exchange(bias_mw_, bias_mw);
  dispatcher_.change_dispatch(islands_.get_island(line_.from_bus), change_mw);
  dispatcher_.change_dispatch(islands_.get_island(line_.to_bus), -change_mw);
}

bool Synchronizer::match_phase(const Dynamics& dynamics, const DynamicsOutputs& state) {
  const double from_mw_s = sum_kinetic_energy_mw_s(line_.from_bus);
  const double to_mw_s = sum_kinetic_energy_mw_s(line_.to_bus);
  if (from_mw_s == 0 || to_mw_s == 0 ||
      islands_.get_island(line_.from_bus) == islands_.get_island(line_.to_bus)) {
    return true;
  }
  const std::size_t from = to_index(line_.from_bus);
  const std::size_t to = to_index(line_.to_bus);
  // Without the angles of the power flow, the line closes at the angle that it had at the start.
  const double angle_cycles =
      std::remainder(dynamics.compute_angle_rad(line_.from_bus, line_.to_bus)
                             .value_or(state.angle_rad[from] - state.angle_rad[to]) /
                         (2 * std::numbers::pi),
                     1.0);
  const double slip_hz = state.frequency_hz[from] - state.frequency_hz[to];
  const double target_hz = std::clamp(-angle_cycles / angle_time_s, -max_slip_hz, max_slip_hz);
  const double inertia_mw_s_per_hz = 2 * from_mw_s * to_mw_s / (from_mw_s + to_mw_s) / nominal_hz_;
  const double error_hz = std::clamp(target_hz - slip_hz, -2 * max_slip_hz, 2 * max_slip_hz);
  // The governors oppose a lasting slip, so the loop needs integral action.
  integral_hz_ = std::clamp(integral_hz_ + error_hz * to_seconds(sample_period) / angle_time_s,
                            -max_integral_hz, max_integral_hz);
  set_bias(inertia_mw_s_per_hz * (error_hz + integral_hz_) / slip_time_s);
  return std::abs(angle_cycles) < max_angle_cycles && std::abs(slip_hz) < max_closing_slip_hz;
}

}  // namespace zomara
