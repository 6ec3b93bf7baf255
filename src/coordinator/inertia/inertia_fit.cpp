#include "coordinator/inertia/inertia_fit.hpp"

#include <Eigen/Cholesky>

#include "coordinator/inertia/trip_simulation.hpp"

namespace zomara {
namespace {

// The remainder is linear in the inertia only over a small range. A first pass of simulations finds
// that range, and a second covers it.
constexpr int first_pass_count = 48;
constexpr int second_pass_count = 96;
constexpr double second_pass_inertia_error = 0.15;

/// The errors that planning data may have.
constexpr AcParameterRanges model_ranges{.load_voltage_exponent = 1.2,
                                         .motor_share = {0, 0.7},
                                         .power_factor = {0.9, 0.99},
                                         .capacitor_share = {0, 0.8},
                                         .exciter_gain = {50, 450},
                                         .line_resistance_ratio = {0.03, 0.35},
                                         .common_reactance_error = 0.35,
                                         .common_inertia_error = 0.35,
                                         .load_dependence_error = 0.9,
                                         .motor_error = 0.4,
                                         .inertia_error = 0.15,
                                         .line_reactance_error = 0.2,
                                         .machine_reactance_error = 0.25,
                                         .damping_error = 0.6,
                                         .time_constant_error = 0.4,
                                         .exciter_gain_error = 0.4,
                                         .mvar_per_mw_error = 0.3};

/// The samples that show the phase jump, from which the time of the trip is fitted.
constexpr int onset_sample_count = 5;
constexpr double max_trip_time_error_s = 0.003;
/// Of the mean time of the openings that one sample shows.
constexpr double max_opening_time_error_s = 0.005;

// Standard deviations of the recording's errors (journal/inertia-on-the-ac-grid.md).
constexpr double frequency_sigma_hz = 0.0005;
constexpr double sigma_per_spread = 0.015;  ///< Lost reports change which buses a mean covers.
constexpr double voltage_sigma_pu = 0.001;
constexpr double load_sigma_pu = 0.001;
constexpr double imbalance_sigma_pu = 0.0006;        ///< Of the load, before the trip.
constexpr double imbalance_sigma_pu_per_s = 0.0005;  ///< Governors that were already moving.
constexpr double power_relative_sigma = 0.01;        ///< The gain of the MW transducers.

/// Differences of structure from the real grid, which the simulations cannot show.
constexpr double model_relative_sigma = 0.01;

constexpr double max_misfit = 1.5;
/// A fit further from the nameplates than this is wrong itself.
constexpr double min_plausible_factor = 0.6;
constexpr double max_plausible_factor = 1.5;

constexpr int stacked_size = 2 * trip_sample_count;

/// Voltage is not in the swing equation, but it shows which of the perturbed models apply.
Eigen::VectorXd stack_channels(const Eigen::ArrayXd& frequency_hz,
                               const Eigen::ArrayXd& voltage_pu) {
  Eigen::VectorXd values(stacked_size);
  values << frequency_hz, voltage_pu;
  return values;
}

AcParameters scale_inertia(AcParameters parameters, double factor) {
  for (Unit& unit : parameters.units) {
    unit.inertia_h_s *= factor;
  }
  return parameters;
}

}  // namespace

InertiaFit::InertiaFit(const Grid& grid, const SystemOptions& options, RecordedTrip trip)
    : grid_(grid),
      options_(options),
      trip_(std::move(trip)),
      hz_per_mw_s_(options.nominal_hz / (2 * sum_remaining_energy_mw_s(grid.units))),
      trip_time_(fit_trip_time()) {}

double InertiaFit::sum_remaining_energy_mw_s(const std::vector<Unit>& units) const {
  double energy_mw_s = 0;
  for (std::size_t unit = 0; unit < units.size(); ++unit) {
    if (trip_.point.output_mw[unit] && unit != to_index(trip_.unit)) {
      energy_mw_s += units[unit].get_kinetic_energy_mw_s();
    }
  }
  return energy_mw_s;
}

/// Returns the time at which the typical model's first samples correlate best with the recorded
/// ones.
Duration InertiaFit::fit_trip_time() const {
  const AcSystem system(
      scale_inertia(make_typical_ac_parameters(grid_, options_.nominal_hz), central_factor_),
      trip_.point);
  std::pair<double, Duration> best;
  for (Duration time = 0s; time < (onset_sample_count - 2) * sample_period; time += 1ms) {
    const TripTrace trace =
        simulate_trip(system, options_, trip_, time,
                      std::vector<Duration>(onset_sample_count, sample_period / 2));
    best = std::max(
        best,
        {trace.frequency_hz.matrix().normalized().dot(trip_.trace.frequency_hz.matrix()), time});
  }
  return best.second;
}

/// The frequency that the measured imbalance gives at nameplate inertia, stacked on a voltage of 0.
Eigen::VectorXd InertiaFit::compute_swing_hz(const TripTrace& trace) const {
  Eigen::VectorXd swing_hz = Eigen::VectorXd::Zero(stacked_size);
  auto opening = trip_.openings.begin();
  double shed_mw = 0;
  double previous_relief_mw = 0;
  double relief_mw_s = 0;
  for (int sample = 0; sample < trip_sample_count; ++sample) {
    for (; opening != trip_.openings.end() && opening->sample == sample; ++opening) {
      shed_mw += opening->mw;
    }
    const double relief_mw = shed_mw - (trace.initial_load_mw - shed_mw) * trace.load_pu[sample];
    relief_mw_s +=
        (relief_mw + std::exchange(previous_relief_mw, relief_mw)) / 2 * to_seconds(sample_period);
    const double loss_mw_s =
        trip_.loss_mw * std::max(0.0, to_seconds((sample + 1) * sample_period - trip_time_));
    // Measured frequency is late, so the value is shared between two later samples.
    const double position =
        sample + 0.5 +
        options_.measurement_window_cycles / 2 / options_.nominal_hz / to_seconds(sample_period);
    for (int late = static_cast<int>(position); late < position + 1 && late < trip_sample_count;
         ++late) {
      swing_hz[late] += (1 - std::abs(late - position)) * (relief_mw_s - loss_mw_s) * hz_per_mw_s_;
    }
  }
  return swing_hz;
}

void InertiaFit::simulate_perturbed_model() {
  AcParameterRanges ranges = model_ranges;
  if (attempt_count_ >= first_pass_count) {
    ranges.common_inertia_error = second_pass_inertia_error;
  }
  AcParameters parameters = scale_inertia(
      draw_ac_parameters(grid_, options_.nominal_hz, ranges, random_), central_factor_);
  const double inverse_factor =
      sum_remaining_energy_mw_s(grid_.units) / sum_remaining_energy_mw_s(parameters.units);
  const Duration time =
      trip_time_ + from_seconds(random_.draw_uniform(-1, 1) * max_trip_time_error_s);
  std::vector<Duration> opening_leads(trip_sample_count, sample_period / 2);
  for (const RecordedOpening& opening : trip_.openings) {
    opening_leads[opening.sample] =
        sample_period / 2 + from_seconds(random_.draw_uniform(-1, 1) * max_opening_time_error_s);
  }
  const TripTrace trace =
      simulate_trip({std::move(parameters), trip_.point}, options_, trip_, time, opening_leads);
  const bool has_collapsed = (trace.voltage_pu < -0.5).any();
  if (!has_collapsed) {
    remainders_.emplace_back(stack_channels(trace.frequency_hz, trace.voltage_pu) -
                             inverse_factor * compute_swing_hz(trace));
    inverse_factors_.push_back(inverse_factor);
  }
}

bool InertiaFit::add_simulation() {
  try {
    simulate_perturbed_model();
  } catch (const PowerFlowError&) {
    // The real grid carried this dispatch, so it does not resemble this draw.
  }
  if (++attempt_count_ == first_pass_count) {
    central_factor_ = std::clamp(solve_least_squares().value_or(Solution()).factor.value,
                                 min_plausible_factor, max_plausible_factor);
    trip_time_ = fit_trip_time();
    remainders_.clear();
    inverse_factors_.clear();
  }
  return attempt_count_ < first_pass_count + second_pass_count;
}

Eigen::MatrixXd InertiaFit::compute_noise_covariance() const {
  const Eigen::ArrayXd zeros = Eigen::ArrayXd::Zero(trip_sample_count);
  const Eigen::ArrayXd time_s = Eigen::ArrayXd::LinSpaced(
      trip_sample_count, 0, to_seconds((trip_sample_count - 1) * sample_period));
  Eigen::MatrixXd covariance = stack_channels((sigma_per_spread * trip_.trace.spread_hz).square() +
                                                  std::pow(frequency_sigma_hz, 2),
                                              zeros + std::pow(voltage_sigma_pu, 2))
                                   .asDiagonal();

  // Each of these errors is common to all samples.
  const double hz_per_pu_s = trip_.trace.initial_load_mw * hz_per_mw_s_;
  const double rocof_sigma_hz_per_s = std::hypot(
      imbalance_sigma_pu * hz_per_pu_s, power_relative_sigma * trip_.loss_mw * hz_per_mw_s_);
  for (const Eigen::VectorXd& error :
       {stack_channels(zeros + frequency_sigma_hz, zeros),
        stack_channels(zeros, zeros + voltage_sigma_pu),
        stack_channels(rocof_sigma_hz_per_s * time_s, zeros),
        stack_channels(imbalance_sigma_pu_per_s * hz_per_pu_s / 2 * time_s.square(), zeros)}) {
    covariance += error * error.transpose();
  }

  // The swing equation integrates load noise into a random walk.
  const double step_variance = std::pow(load_sigma_pu * hz_per_pu_s * to_seconds(sample_period), 2);
  for (int row = 0; row < trip_sample_count; ++row) {
    for (int column = 0; column < trip_sample_count; ++column) {
      covariance(row, column) += step_variance * std::min(row, column);
    }
  }
  return covariance;
}

std::optional<InertiaFit::Solution> InertiaFit::solve_least_squares() const {
  const auto count = std::ssize(remainders_);
  if (count < first_pass_count / 2) {
    return std::nullopt;
  }
  Eigen::MatrixXd remainders(stacked_size, count);
  for (Eigen::Index index = 0; index < count; ++index) {
    remainders.col(index) = remainders_[index];
  }
  // The remainder depends on inertia too, through the periods of the swings.
  const auto inverse_factors = Eigen::VectorXd::Map(inverse_factors_.data(), count);
  const Eigen::VectorXd deviations = inverse_factors.array() - inverse_factors.mean();
  const Eigen::VectorXd slope = remainders * deviations / deviations.squaredNorm();
  remainders -= slope * inverse_factors.transpose();
  const Eigen::VectorXd intercept = remainders.rowwise().mean();
  remainders.colwise() -= intercept;

  const Eigen::LLT<Eigen::MatrixXd> covariance(compute_noise_covariance() +
                                               remainders * remainders.transpose() / count);
  const auto whitening = covariance.matrixL();
  const Eigen::VectorXd swing = whitening.solve(compute_swing_hz(trip_.trace) + slope);
  const Eigen::VectorXd measured =
      whitening.solve(stack_channels(trip_.trace.frequency_hz, trip_.trace.voltage_pu) - intercept);
  const double factor = swing.squaredNorm() / swing.dot(measured);
  const double misfit = (measured - swing / factor).squaredNorm() / stacked_size;

  // The covariance understates the error on a trace that it was not estimated from. Each
  // simulation's leave-one-out error shows by how much.
  whitening.solveInPlace(remainders);
  const Eigen::ArrayXd errors = remainders.transpose() * swing / swing.squaredNorm();
  const Eigen::ArrayXd leverages = remainders.colwise().squaredNorm().transpose() / count;
  const double variance =
      1 / swing.squaredNorm() + (errors / (1 - leverages)).square().mean() - errors.square().mean();
  const double relative_sigma =
      std::hypot(factor * std::sqrt(variance), power_relative_sigma, model_relative_sigma);
  return std::isfinite(relative_sigma + misfit)
             ? std::optional(Solution{{factor, relative_sigma}, misfit})
             : std::nullopt;
}

std::optional<InertiaFactor> InertiaFit::compute_factor() const {
  const std::optional<Solution> solution = solve_least_squares();
  if (!solution || solution->misfit > max_misfit || solution->factor.value < min_plausible_factor ||
      solution->factor.value > max_plausible_factor) {
    return std::nullopt;
  }
  return solution->factor;
}

}  // namespace zomara
