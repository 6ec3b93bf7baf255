#include "sim/plant/swing_model.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zomara {
namespace {

constexpr double two_pi = 2 * std::numbers::pi;
constexpr double governor_deadband_hz = 0.015;
constexpr double secondary_time_constant_s = 30;

}  // namespace

SwingModel::SwingModel(const TrueParameters& parameters, const PlantSettings& settings,
                       const Eigen::VectorXd& initial_load_mw)
    : parameters_(parameters),
      nominal_hz_(settings.nominal_hz),
      has_governors_(settings.has_governors),
      initial_output_mw_(settings.output_mw),
      setpoint_mw_(settings.output_mw),
      constant_load_mw_(-initial_load_mw),
      last_load_mw_(initial_load_mw),
      bus_phases_cycles_(Eigen::VectorXd::Zero(initial_load_mw.size())),
      state_(State::Zero(parameters.units.size(), column_count)) {
  for (const double output_mw : settings.output_mw) {
    is_online_.push_back(output_mw > 0);
  }
  is_dispatchable_ = is_online_;
  update_commitment();
}

void SwingModel::update_commitment() {
  inertia_ = damping_ = Eigen::VectorXd::Zero(state_.rows());
  max_step_s_ = to_seconds(sample_period);
  for (std::size_t index = 0; index < is_online_.size(); ++index) {
    const Unit& unit = parameters_.units[index];
    if (is_online_[index]) {
      inertia_[index] = 2 * unit.get_kinetic_energy_mw_s() / nominal_hz_;
      damping_[index] = unit.damping_pu * unit.rating_mva / nominal_hz_;
      const double fastest_rate_per_s = std::max(
          {std::sqrt(two_pi * unit.synchronizing_mw_per_rad / inertia_[index]),
           damping_[index] / inertia_[index], 1 / unit.servo_time_s, 1 / unit.turbine_time_s});
      max_step_s_ = std::min(max_step_s_, 0.2 / fastest_rate_per_s);
    }
  }
  if (is_energized()) {
    network_ =
        reduce_network(constant_load_mw_.size(), parameters_.lines, parameters_.units, is_online_);
  }
}

double SwingModel::compute_governor_demand_mw(std::size_t unit, double deviation_hz) const {
  if (!has_governors_ || !is_online_[unit]) {
    return 0;
  }
  const Unit& rating = parameters_.units[unit];
  const double error_hz =
      std::clamp(deviation_hz, -governor_deadband_hz, governor_deadband_hz) - deviation_hz;
  return std::clamp(error_hz * rating.max_mw / (rating.droop_pu * nominal_hz_),
                    -std::min(rating.primary_response_mw, setpoint_mw_[unit]),
                    std::min(rating.primary_response_mw, rating.max_mw - setpoint_mw_[unit]));
}

Eigen::VectorXd SwingModel::compute_electrical_change_mw(const State& state,
                                                         const Eigen::VectorXd& load_mw) const {
  const Eigen::ArrayXd deviations_pu = network_.bus_weights * state.col(speed) / nominal_hz_;
  const Eigen::VectorXd load_change_mw =
      constant_load_mw_.array() +
      load_mw.array() * (1 + parameters_.load_frequency_exponent * deviations_pu);
  return network_.stiffness_mw_per_rad * state.col(angle) +
         network_.bus_weights.transpose() * load_change_mw;
}

SwingModel::State SwingModel::compute_derivative(const State& state,
                                                 const Eigen::VectorXd& load_mw) const {
  const Eigen::VectorXd electrical_mw = compute_electrical_change_mw(state, load_mw);
  const double mean_hz = damping_.sum() > 0 ? damping_.dot(state.col(speed)) / damping_.sum() : 0;
  State derivative = State::Zero(state.rows(), column_count);
  for (std::size_t unit = 0; unit < is_online_.size(); ++unit) {
    if (!is_online_[unit]) {
      continue;
    }
    const double deviation_hz = state(unit, speed);
    const double mechanical_mw =
        setpoint_mw_[unit] - initial_output_mw_[unit] + state(unit, turbine);
    const double damping_mw = damping_[unit] * (deviation_hz - mean_hz);
    derivative(unit, angle) = two_pi * deviation_hz;
    derivative(unit, speed) = (mechanical_mw - electrical_mw[unit] - damping_mw) / inertia_[unit];
    derivative(unit, servo) =
        (compute_governor_demand_mw(unit, deviation_hz) - state(unit, servo)) /
        parameters_.units[unit].servo_time_s;
    derivative(unit, turbine) =
        (state(unit, servo) - state(unit, turbine)) / parameters_.units[unit].turbine_time_s;
  }
  return derivative;
}

void SwingModel::integrate(double duration_s, const Eigen::VectorXd& load_mw) {
  if (!is_energized()) {
    return;
  }
  last_load_mw_ = load_mw;
  const Eigen::VectorXd start_angles = state_.col(angle);
  const int step_count = static_cast<int>(std::ceil(duration_s / max_step_s_));
  for (int step = 0; step < step_count; ++step) {
    // The classical fourth-order Runge-Kutta method.
    const double step_s = duration_s / step_count;
    const State k1 = compute_derivative(state_, load_mw);
    const State k2 = compute_derivative(state_ + step_s / 2 * k1, load_mw);
    const State k3 = compute_derivative(state_ + step_s / 2 * k2, load_mw);
    const State k4 = compute_derivative(state_ + step_s * k3, load_mw);
    state_ += step_s / 6 * (k1 + 2 * k2 + 2 * k3 + k4);
  }
  bus_phases_cycles_ += network_.bus_weights * (state_.col(angle) - start_angles) / two_pi;
  // A lag that decays for minutes reaches subnormal numbers, on which arithmetic is slow.
  state_ = (state_.array().abs() < 1e-30).select(0, state_);
}

void SwingModel::apply_secondary_control(double duration_s, double total_load_mw) {
  if (!has_governors_ || !is_energized()) {
    return;
  }
  const double deviation_hz = get_coi_deviation_hz();
  double imbalance_mw =
      -total_load_mw * parameters_.load_frequency_exponent * deviation_hz / nominal_hz_;
  for (std::size_t unit = 0; unit < is_online_.size(); ++unit) {
    imbalance_mw += compute_governor_demand_mw(unit, deviation_hz);
  }
  change_dispatch(imbalance_mw * duration_s / secondary_time_constant_s);
}

void SwingModel::trip_unit(UnitId unit) {
  const std::size_t index = to_index(unit);
  add_constant_load(parameters_.units[index].bus, initial_output_mw_[index]);
  initial_output_mw_[index] = setpoint_mw_[index] = 0;
  is_online_[index] = is_dispatchable_[index] = false;
  state_.row(index).setZero();
  update_commitment();
}

void SwingModel::synchronize_unit(UnitId unit) {
  const std::size_t index = to_index(unit);
  state_(index, speed) = get_bus_deviations_hz()[to_index(parameters_.units[index].bus)];
  is_online_[index] = true;
  update_commitment();
  // The rotor angle at which the unit delivers no power.
  state_(index, angle) -= compute_electrical_change_mw(state_, last_load_mw_)[index] /
                          network_.stiffness_mw_per_rad(index, index);
}

void SwingModel::shift_dispatch(UnitId unit, double mw) {
  double& setpoint_mw = setpoint_mw_[to_index(unit)];
  setpoint_mw = std::min(setpoint_mw + mw, parameters_.units[to_index(unit)].max_mw);
  change_dispatch(-mw);
}

void SwingModel::change_dispatch(double mw) {
  // This floor lets fully loaded units back off once no other unit can.
  constexpr double min_weight_mw = 1e-9;
  // Each pass places all of `mw` or brings at least one more unit to a limit.
  for (std::size_t pass = 0; pass < is_online_.size() && std::abs(mw) > 1e-12; ++pass) {
    Eigen::VectorXd weights = Eigen::VectorXd::Zero(state_.rows());
    for (std::size_t unit = 0; unit < is_online_.size(); ++unit) {
      const double headroom_mw = parameters_.units[unit].max_mw - setpoint_mw_[unit];
      if (is_dispatchable_[unit] && (mw > 0 ? headroom_mw : setpoint_mw_[unit]) > 0) {
        weights[unit] = std::max(headroom_mw, min_weight_mw);
      }
    }
    if (weights.sum() == 0) {
      return;
    }
    const Eigen::VectorXd shares_mw = weights * (mw / weights.sum());
    for (std::size_t unit = 0; unit < is_online_.size(); ++unit) {
      const double target_mw =
          std::clamp(setpoint_mw_[unit] + shares_mw[unit], 0.0, parameters_.units[unit].max_mw);
      mw -= target_mw - std::exchange(setpoint_mw_[unit], target_mw);
    }
  }
}

double SwingModel::get_output_mw(UnitId unit) const {
  return std::max(0.0, setpoint_mw_[to_index(unit)] + state_(to_index(unit), turbine));
}

double SwingModel::get_coi_deviation_hz() const {
  return is_energized() ? inertia_.dot(state_.col(speed)) / inertia_.sum() : -nominal_hz_;
}

Eigen::VectorXd SwingModel::get_bus_deviations_hz() const {
  if (!is_energized()) {
    return Eigen::VectorXd::Constant(constant_load_mw_.size(), -nominal_hz_);
  }
  return network_.bus_weights * state_.col(speed);
}

}  // namespace zomara
