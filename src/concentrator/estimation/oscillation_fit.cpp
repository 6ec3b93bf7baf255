#include "concentrator/estimation/oscillation_fit.hpp"

#include <numbers>

namespace zomara {
namespace {

// The periods that are searched, in samples, and the ratio between two of them.
constexpr double min_period_count = count_samples(240ms);
constexpr double max_period_count = count_samples(8s);
constexpr double period_ratio = 1.04;

/// Changes over this many samples remove the level, and keep the fastest oscillation.
constexpr std::size_t lag_count = count_samples(100ms);

/// An oscillation of 0.1 Hz moves the playback by about this share of the load.
constexpr double amplitude_share = 0.1;

/// As shares of the load. The first is a steady oscillation, and the last one starts within a
/// second.
constexpr std::array growth_shares{1e-6, 5e-6, 2.5e-5, 1.25e-4, 6e-4};

/// The logarithm of the odds that a gradual change is a ramp.
constexpr double ramp_log_odds = 5;

/// The angle for each sample at the peak of the periodogram.
double find_peak_rad(std::span<const BalanceEquation> equations) {
  std::vector<double> changes(equations.size());
  for (std::size_t index = lag_count; index < equations.size(); ++index) {
    const auto span = equations.subspan(index - lag_count, lag_count + 1);
    if (std::ranges::all_of(span, &BalanceEquation::is_valid)) {
      changes[index] =
          (span.back().surplus_mw - span.front().surplus_mw) /
          (std::pow(span.back().noise_mw, 2) + std::pow(span.back().model_error_mw, 2) +
           std::pow(span.back().swing_error_mw, 2));
    }
  }
  std::pair best(0.0, 2 * std::numbers::pi / max_period_count);
  for (double rad = best.second; rad * min_period_count < 2 * std::numbers::pi;
       rad *= period_ratio) {
    const std::complex<double> rotation = std::polar(1.0, rad);
    std::complex<double> sum;
    for (const double change : changes) {
      sum = sum * rotation + change;
    }
    best = std::max(best, std::pair(std::norm(sum), rad));
  }
  return best.second;
}

}  // namespace

std::optional<Oscillation> fit_oscillation(std::span<const BalanceEquation> equations,
                                           std::span<const LevelJump> jumps, double load_mw,
                                           const std::optional<Oscillation>& current,
                                           double min_log_likelihood) {
  struct Candidate {
    Oscillation oscillation;
    double log_likelihood = std::numeric_limits<double>::lowest();
  };
  const auto test_oscillation = [&](double step_rad, double growth_mw, Candidate& best) {
    const Oscillation oscillation{step_rad, amplitude_share * load_mw, growth_mw};
    best = std::ranges::max(best,
                            {oscillation, fit_levels(equations, jumps, oscillation).log_likelihood},
                            {}, &Candidate::log_likelihood);
  };
  const auto fit_growth = [&](double step_rad) {
    Candidate best;
    for (const double share : growth_shares) {
      test_oscillation(step_rad, share * load_mw, best);
    }
    return best;
  };
  Candidate best = fit_growth(find_peak_rad(equations));
  if (current) {
    test_oscillation(current->step_rad, best.oscillation.growth_mw, best);
    test_oscillation(current->step_rad, current->growth_mw, best);
  }
  for (const Oscillation start = best.oscillation;
       const double ratio : {period_ratio, 1 / period_ratio}) {
    test_oscillation(ratio * start.step_rad, start.growth_mw, best);
  }
  // With an angle of 0 the same model is a ramp.
  const bool is_significant =
      best.log_likelihood > min_log_likelihood &&
      best.log_likelihood > fit_growth(0).log_likelihood + (current ? 0 : ramp_log_odds);
  return is_significant ? std::optional(best.oscillation) : std::nullopt;
}

}  // namespace zomara
