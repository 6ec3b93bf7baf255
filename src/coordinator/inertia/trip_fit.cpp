#include "coordinator/inertia/trip_fit.hpp"

#include <algorithm>

#include "coordinator/inertia/inertia_fit.hpp"
#include "coordinator/inertia/parameter_fit.hpp"

namespace zomara {
namespace {

// A trace is linear in the measured properties only over small ranges. A first pass of simulations
// finds those ranges, and a second covers them.
constexpr int first_pass_count = 160;
const EnsembleRanges first_pass_ranges{{0.65, 1.35},
                                       {{CommonParameter::load_voltage_exponent, {0.15, 2.85}},
                                        {CommonParameter::motor_share, {0, 0.7}},
                                        {CommonParameter::line_reactance_factor, {0.65, 1.35}}}};
constexpr int second_pass_count = 384;
constexpr double second_pass_inertia_error = 0.15;

constexpr double max_misfit = 1.5;
/// A load step or a second loss at the trip imitates another inertia. Each sigma is conservative,
/// so an undisturbed trip stays under this (journal/bugs/load-step-in-a-trip.md).
constexpr double max_step_sigmas = 2.2;
/// A fit further from the nameplates than this is wrong itself.
constexpr double min_plausible_factor = 0.6;
constexpr double max_plausible_factor = 1.5;

/// Correct feeder MW moves an estimate by a part of its error, so by well under its sigma.
constexpr double max_load_effect_sigmas = 1.5;

/// How much the factor may change between trips.
constexpr double drift_relative_sigma = 0.015;

/// Too high a factor causes an over-shed, so a larger rise needs a second trip.
constexpr double max_rise_ratio = 1.25;

bool is_plausible(const InertiaSolution& solution) {
  return solution.misfit <= max_misfit && solution.factor.value >= min_plausible_factor &&
         solution.factor.value <= max_plausible_factor;
}

/// Returns whether the feeder MW of `trace` describes the same grid as `estimates`, which come from
/// frequency and voltage. MW that is filtered, polled slowly or computed from a formula does not.
bool is_load_consistent(const TripTrace& trace, const TripEnsemble& ensemble,
                        const ParameterEstimates& estimates) {
  const ParameterEstimates with_load = fit_parameters(trace, ensemble, LoadResponse::measured);
  return std::ranges::all_of(estimates, [&](const auto& entry) {
    const auto& [parameter, estimate] = entry;
    return std::abs(with_load.at(parameter).value - estimate.value) <=
           max_load_effect_sigmas * estimate.sigma;
  });
}

EnsembleRanges narrow_ranges(double inertia_factor, const ParameterEstimates& estimates) {
  const double factor = std::clamp(inertia_factor, min_plausible_factor, max_plausible_factor);
  EnsembleRanges ranges{
      {factor * (1 - second_pass_inertia_error), factor * (1 + second_pass_inertia_error)}};
  for (const auto& [parameter, estimate] : estimates) {
    ranges.parameters[parameter] = compute_confidence_range(parameter, estimate);
  }
  return ranges;
}

/// Drops the third of `members` whose voltage is furthest from that of `trace`. Their exciters and
/// loads are in another regime, such as at a field limit.
void keep_nearest_members(const TripTrace& trace, std::vector<SimulatedTrip>& members) {
  std::ranges::stable_sort(members, {}, [&](const SimulatedTrip& member) {
    return (member.trace.voltage_pu - trace.voltage_pu).square().sum();
  });
  members.resize(members.size() - members.size() / 3);
}

/// Throws `PowerFlowError`.
std::optional<TripMeasurement> fit_in_two_passes(const Grid& grid, const SystemOptions& options,
                                                 const RecordedTrip& trip) {
  Random random(1);
  const TripEnsemble first_pass =
      simulate_ensemble(grid, options, trip, first_pass_ranges, first_pass_count, random);
  const auto first_solution = fit_inertia(grid, options, trip, first_pass, LoadResponse::assumed);
  if (!first_solution) {
    return std::nullopt;
  }
  // A regression on the second pass would count the trace twice, and understate each sigma.
  const ParameterEstimates estimates =
      fit_parameters(trip.trace, first_pass, LoadResponse::assumed);
  TripEnsemble ensemble =
      simulate_ensemble(grid, options, trip, narrow_ranges(first_solution->factor.value, estimates),
                        second_pass_count, random);
  keep_nearest_members(trip.trace, ensemble.members);
  const auto without_load = fit_inertia(grid, options, trip, ensemble, LoadResponse::assumed);
  if (!without_load || !is_plausible(*without_load) ||
      without_load->step_sigmas > max_step_sigmas) {
    return std::nullopt;
  }
  TripMeasurement measurement{trip.start_time + ensemble.trip_time, without_load->factor,
                              estimates};
  const auto with_load = fit_inertia(grid, options, trip, ensemble, LoadResponse::measured);
  if (!with_load || !is_load_consistent(trip.trace, first_pass, estimates)) {
    return measurement;
  }
  // Correct feeder MW reveals a smaller step than frequency and voltage do.
  if (with_load->step_sigmas > max_step_sigmas) {
    return std::nullopt;
  }
  const double difference =
      std::abs(std::log(with_load->factor.value / without_load->factor.value));
  if (difference <= max_load_effect_sigmas * without_load->factor.relative_sigma &&
      is_plausible(*with_load)) {
    // An error of the feeder MW that passes these checks still separates the two fits.
    measurement.factor = {with_load->factor.value,
                          std::hypot(with_load->factor.relative_sigma, difference)};
    measurement.uses_feeder_mw = true;
  }
  return measurement;
}

}  // namespace

std::optional<TripMeasurement> fit_trip(const Grid& grid, const SystemOptions& options,
                                        const RecordedTrip& trip) {
  try {
    return fit_in_two_passes(grid, options, trip);
  } catch (const PowerFlowError&) {
    return std::nullopt;  // The grid files cannot explain this dispatch.
  }
}

InertiaFactor update_inertia_factor(const InertiaFactor& prior, const InertiaFactor& measurement) {
  // A Kalman update of the logarithm. An innovation of over 2 sigma of the measurement shows that
  // the prior was wrong, as a nameplate can be, so the prior's variance is raised to the excess.
  const double innovation = std::log(measurement.value / prior.value);
  const double prior_sigma =
      std::sqrt(std::max(std::pow(prior.relative_sigma, 2) + std::pow(drift_relative_sigma, 2),
                         std::pow(innovation, 2) - std::pow(2 * measurement.relative_sigma, 2)));
  const double gain =
      std::pow(prior_sigma / std::hypot(prior_sigma, measurement.relative_sigma), 2);
  // A measurement that was too noisy to prove that still stays within 2 sigma of the result.
  const double change = std::min(gain * innovation, std::log(max_rise_ratio));
  return {prior.value * std::exp(change),
          std::hypot(std::sqrt(gain) * measurement.relative_sigma, (innovation - change) / 2)};
}

}  // namespace zomara
