#include "relay/estimation/swing_modes.hpp"

#include <algorithm>
#include <numbers>

#include <Eigen/Eigenvalues>

namespace zomara {

SwingModes::SwingModes(const ReducedNetwork& network, const Eigen::VectorXd& inertia_mw_s_per_hz) {
  std::vector<Eigen::Index> online;
  for (Eigen::Index unit = 0; unit < inertia_mw_s_per_hz.size(); ++unit) {
    if (inertia_mw_s_per_hz[unit] > 0) {
      online.push_back(unit);
    }
  }
  // M w'' = -2 pi K w is symmetric in the coordinates sqrt(M) w.
  const Eigen::VectorXd scale = inertia_mw_s_per_hz(online).array().rsqrt();
  const Eigen::MatrixXd stiffness = network.stiffness_mw_per_rad(online, online);
  const Eigen::MatrixXd weights = network.bus_weights(Eigen::all, online);
  const Eigen::MatrixXd system =
      2 * std::numbers::pi * scale.asDiagonal() * stiffness * scale.asDiagonal();
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(system);
  const Eigen::Index mode_count = scale.size() - 1;
  frequencies_rad_per_s_ = solver.eigenvalues().tail(mode_count).array().max(0).sqrt();
  bus_shapes_ = std::sqrt(inertia_mw_s_per_hz.sum()) * weights * scale.asDiagonal() *
                solver.eigenvectors().rightCols(mode_count);
}

std::array<double, 2> SwingModes::select_frequencies_rad_per_s() const {
  constexpr double min_rad_per_s = 0.5;
  constexpr double max_rad_per_s = 30;
  constexpr double min_ratio = 1.3;
  const Eigen::Index count = frequencies_rad_per_s_.size();
  const auto get_frequency = [&](Eigen::Index index) {
    return std::clamp(count > 0 ? frequencies_rad_per_s_[index] : 0, min_rad_per_s, max_rad_per_s);
  };
  const double slow_rad_per_s = get_frequency(count / 6);
  return {slow_rad_per_s, std::max(get_frequency(count * 3 / 4), min_ratio * slow_rad_per_s)};
}

std::array<Eigen::MatrixXd, 2> SwingModes::compute_amplitudes(
    const std::array<double, 2>& frequencies_rad_per_s, const Eigen::MatrixXd& steps) const {
  // Interpolation in the squared frequency preserves the first and third derivative of the
  // response at the onset. The limits stop a distant mode from being extrapolated.
  const auto [slow, fast] = frequencies_rad_per_s;
  const Eigen::VectorXd fast_shares =
      ((frequencies_rad_per_s_.square() - slow * slow) / (fast * fast - slow * slow))
          .max(-0.5)
          .min(1.5);
  const Eigen::MatrixXd excitation = bus_shapes_.transpose() * steps;
  const Eigen::MatrixXd fast_excitation = fast_shares.asDiagonal() * excitation;
  const Eigen::MatrixXd slow_excitation = excitation - fast_excitation;
  return {bus_shapes_ * slow_excitation, bus_shapes_ * fast_excitation};
}

ReducedNetwork remove_unit(const ReducedNetwork& network, Eigen::Index unit) {
  const Eigen::MatrixXd& stiffness = network.stiffness_mw_per_rad;
  const Eigen::RowVectorXd shares = stiffness.row(unit) / stiffness(unit, unit);
  return {stiffness - stiffness.col(unit) * shares,
          network.bus_weights - network.bus_weights.col(unit) * shares};
}

}  // namespace zomara
