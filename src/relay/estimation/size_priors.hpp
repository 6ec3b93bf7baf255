#pragma once

#include "relay/estimation/gaussian.hpp"
#include "relay/estimation/step_law.hpp"

namespace zomara {

/// The density of a variable that is log-uniform over a factor of about 50.
inline double compute_log_uniform_density(Gaussian value) {
  constexpr double log_range = 4;
  return 1 / (log_range * std::max(value.mean, value.get_sigma()));
}

/// Half of the sizes are uniform up to `max_mw`. Half are log-uniform, and rare beyond that.
inline double compute_size_density(Gaussian size_mw, double max_mw) {
  const double in_range = size_mw.get_probability_below(max_mw);
  const double excess_ratio = 0.3 * square(max_mw / std::max(size_mw.mean, max_mw));
  return 0.5 * (in_range / max_mw +
                (in_range + (1 - in_range) * excess_ratio) * compute_log_uniform_density(size_mw));
}

/// The density of the coupled size, given the true size.
inline double compute_coupling_density(Gaussian coupled_mw, Gaussian size_mw, const StepLaw& law) {
  // `step_reference_mw` may be wrong. Ruling out the true unit would then leave only sources that
  // lose less inertia, and so more MW.
  constexpr double wide_probability = StepLaw::wrong_scale_probability;
  constexpr double wide_ratio = StepLaw::max_scale_error_ratio;
  constexpr double other_probability = 1e-4;
  if (!law.is_trusted) {
    return compute_log_uniform_density(coupled_mw);
  }
  constexpr double range = StepLaw::max_coupling - StepLaw::min_coupling;
  const double margin_mw = std::min(StepLaw::max_coupling * size_mw.mean - coupled_mw.mean,
                                    coupled_mw.mean / StepLaw::min_coupling - size_mw.mean);
  if (margin_mw > 0 &&
      square(margin_mw) >
          6 * (size_mw.variance + coupled_mw.variance / square(StepLaw::min_coupling))) {
    return 1 / (range * size_mw.mean);
  }
  const auto compute_uniform_density = [&](double min_coupling, double max_coupling) {
    const auto get_probability_below = [&](double coupling) {
      return Gaussian{coupled_mw.mean, coupled_mw.variance + square(coupling) * size_mw.variance}
          .get_probability_below(coupling * size_mw.mean);
    };
    return std::max(get_probability_below(max_coupling) - get_probability_below(min_coupling),
                    0.0) /
           (max_coupling - min_coupling);
  };
  const double density =
      compute_uniform_density(StepLaw::min_coupling, StepLaw::max_coupling) +
      wide_probability * compute_uniform_density(StepLaw::min_coupling / wide_ratio,
                                                 StepLaw::max_coupling * wide_ratio);
  return density / std::max(size_mw.mean, size_mw.get_sigma()) +
         other_probability * compute_log_uniform_density(coupled_mw);
}

}  // namespace zomara
