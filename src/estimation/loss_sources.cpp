#include "estimation/loss_sources.hpp"

#include <bit>

#include "estimation/joint_size.hpp"
#include "estimation/priors.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double unit_trip_probability = 0.75;
constexpr double starting_trip_probability = 0.05;
constexpr double multiple_trip_probability = 0.01;

/// A source that is this much less probable than the others moves no quantile that is used.
constexpr double min_relative_weight = 1e-5;

/// The loss of less inertia than this makes no difference to the trace.
constexpr double min_inertia_share = 0.08;

/// A source's own density of sizes replaces the hypothesis's prior for its class of size.
const double size_class_count = std::exp(-log_prior::size_class);

struct Source {
  double probability = 0;
  const wire::SwingResponse* swing = nullptr;
  std::optional<UnitId> unit;
  std::optional<Gaussian> size_mw;  ///< Empty for any size, which is rarely above `max_mw`.
  double max_mw = 0;
  Gaussian inertia_share;  ///< Of the table's inertia.
  double ramp_mw_per_s = 0;
  double balance_sigma_mw = 0;  ///< By which the other units' surplus changes with the loss.
};

/// Half of the sizes are uniform up to `max_mw`, and half are log-uniform over a factor of 50.
double compute_size_density(Gaussian size_mw, double max_mw) {
  constexpr double log_size_range = 4;
  constexpr double excess_density_ratio = 0.2;
  const double in_range = size_mw.get_probability_below(max_mw);
  return 0.5 *
         (in_range / max_mw + std::lerp(excess_density_ratio, 1.0, in_range) /
                                  (log_size_range * std::max(size_mw.mean, size_mw.get_sigma())));
}

/// The density of the coupled size, given the true size.
double compute_coupling_density(Gaussian coupled_mw, Gaussian size_mw, const StepLaw& law) {
  // Ruling out the true unit would leave only sources that lose less inertia, and so more MW.
  constexpr double excess_density_ratio = 0.03;
  constexpr double max_excess_ratio = 1.6;
  constexpr double other_coupling_probability = 0.004;
  const double log_uniform_density = 0.25 / std::max(coupled_mw.mean, coupled_mw.get_sigma());
  if (!law.is_trusted) {
    return log_uniform_density;
  }
  const auto get_probability_below = [&](double coupling) {
    return Gaussian{coupled_mw.mean, coupled_mw.variance + square(coupling) * size_mw.variance}
        .get_probability_below(coupling * size_mw.mean);
  };
  const double in_range = std::lerp(get_probability_below(StepLaw::max_coupling),
                                    get_probability_below(max_excess_ratio * StepLaw::max_coupling),
                                    excess_density_ratio) -
                          get_probability_below(StepLaw::min_coupling);
  const double range_mw =
      (StepLaw::max_coupling - StepLaw::min_coupling) * std::max(size_mw.mean, size_mw.get_sigma());
  return std::max(in_range, 0.0) / range_mw + other_coupling_probability * log_uniform_density;
}

class SourceEnumerator {
 public:
  SourceEnumerator(const OperatingPoint& point, const SwingDynamics& dynamics,
                   const SwingFilter& filter, const Loss& loss, double min_weight,
                   SourceList& sources)
      : point_(point),
        dynamics_(dynamics),
        loss_(loss),
        sources_(sources),
        min_weight_(min_weight),
        likelihood_(filter, loss.prior),
        coupled_mw_(filter.get_marginal(onset_coupled_mw)),
        slope_mw_(std::max(filter.get_mean(onset_mw) + filter.get_mean(onset_slow_mw) +
                               filter.get_mean(onset_fast_mw) - filter.get_mean(onset_relief_mw),
                           filter.get_marginal(onset_mw).get_sigma())),
        commitment_sigma_(point.compute_commitment_sigma(loss.earlier.front().tripped_units)),
        remaining_inertia_share_(1 -
                                 point.compute_inertia_share(loss.earlier.front().tripped_units)) {
    const Gaussian share = filter.compute_ratio(onset_coupled_mw, coupled_lost_mw);
    ratio_to_earlier_ = {share.mean / (1 - share.mean),
                         share.variance / square(square(1 - share.mean))};
  }

  void add_unit_trips() {
    const UnitSet online_units = point_.get_table().online_units;
    const int unit_count = std::popcount(online_units);
    for (std::size_t unit = 0; unit_count > 1 && unit < point_.get_table().output_mw.size();
         ++unit) {
      if (contains_unit(online_units, unit)) {
        add_unit_trip(unit, unit_trip_probability / unit_count);
      }
    }
  }

  /// The table says little about the output of a unit that is ramping up.
  void add_starting_units() {
    constexpr double min_ramp_duration_s = 1.0;
    constexpr double usual_ramp_duration_s = 5.0;
    // The filter may have taken the swing that the ramp started for a lasting surplus.
    constexpr double balance_relative_sigma = 0.12;
    const wire::BusResponse& response = point_.get_response();
    for (const auto& [unit, max_mw] : point_.get_starting_units()) {
      add_source(
          {.probability = starting_trip_probability,
           .swing = unit ? &response.units(to_index(*unit)).trip() : &response.any_location(),
           .unit = unit,
           .max_mw =
               unit ? max_mw : max_mw * std::min(get_table_age_s() / usual_ramp_duration_s, 1.0),
           .inertia_share = unit ? get_inertia_share(to_index(*unit)) : Gaussian{},
           .ramp_mw_per_s = slope_mw_ / min_ramp_duration_s,
           .balance_sigma_mw = balance_relative_sigma * slope_mw_});
    }
  }

  void add_losses_without_unit() {
    const wire::BusResponse& response = point_.get_response();
    for (const wire::RegionResponse& region : response.regions()) {
      add_source({.probability = (1 - unit_trip_probability) * region.share(),
                  .swing = &region.loss(),
                  .max_mw = point_.get_largest_unit_mw()});
    }
    // Units that trip together take inertia with them, about in proportion to their output.
    const double inertia_share = slope_mw_ / (slope_mw_ + dynamics_.load_mw);
    if (inertia_share > min_inertia_share) {
      add_source({.probability = multiple_trip_probability,
                  .swing = &response.any_location(),
                  .max_mw = dynamics_.load_mw / 2,
                  .inertia_share = Gaussian::from_sigma(0.9 * inertia_share, 0.2 * inertia_share)});
    }
  }

 private:
  double get_table_age_s() const {
    return std::clamp(to_seconds(loss_.onset - point_.get_table().telemetry_time), 1.0, 30.0);
  }

  Gaussian get_inertia_share(std::size_t unit) const {
    constexpr double unit_inertia_sigma = 0.06;
    const double share = point_.compute_inertia_share(to_unit_set(unit));
    return Gaussian::from_sigma(share, unit_inertia_sigma * share);
  }

  void add_unit_trip(std::size_t unit, double probability) {
    constexpr double telemetry_relative_sigma = 0.007;
    const TableSummary& table = point_.get_table();
    const wire::UnitResponse& response = point_.get_response().units(unit);
    const double age_s = get_table_age_s();
    const double governor_mw = loss_.governor_mw[unit];
    const double output_mw = std::max(table.output_mw[unit] + governor_mw, 0.5);
    const double noise_mw = telemetry_relative_sigma * output_mw;
    const double ramp_mw_per_s =
        std::max(std::abs(table.ramp_mw_per_s[unit]) - 2.5 * noise_mw, 0.0);
    const double sigma_mw = 0.2 + noise_mw + 0.25 * std::abs(governor_mw) +
                            std::min(ramp_mw_per_s * age_s, 0.3 * response.max_mw());
    if (output_mw + 4 * sigma_mw < slope_mw_ / 5 || output_mw - 4 * sigma_mw > 4 * slope_mw_) {
      return;
    }
    // Dispatch may have started to move the unit since its output was measured.
    const double moved_probability = std::min(0.001 * age_s * age_s, 0.3);
    Source source{.probability = probability * (1 - moved_probability),
                  .swing = &response.trip(),
                  .unit = to_id<UnitId>(unit),
                  .size_mw = Gaussian::from_sigma(output_mw, sigma_mw),
                  .inertia_share = get_inertia_share(unit),
                  .ramp_mw_per_s = ramp_mw_per_s};
    const SizeLikelihood size = add_source(source);
    // Without its tabled output, a small unit is no different from a loss with no unit.
    if (source.inertia_share.mean > min_inertia_share) {
      source.probability = probability * moved_probability;
      source.size_mw = Gaussian::from_sigma(output_mw, sigma_mw + 0.2 * output_mw);
      add_sized_source(source, size);
    }
  }

  OnsetShape predict_shape(const Source& source) const {
    // A unit that is ramping up runs faster than the rest, so bus frequency drops when it leaves.
    constexpr double stiffness_per_load_per_rad = 0.3;  // As seen from a bus near the unit.
    const double lead_hz = source.ramp_mw_per_s /
                           (2 * std::numbers::pi * stiffness_per_load_per_rad * dynamics_.load_mw);
    const wire::SwingResponse& swing = *source.swing;
    const double slope_ratio = 1 + swing.slow_mean() + swing.fast_mean() - loss_.relief_ratio.mean;
    const double square_mw2 = square(slope_mw_ / std::max(slope_ratio, 0.3));
    const double swing_mw = source.inertia_share.mean * loss_.earlier_swing_mw;
    // The end of the ramp also starts a swing.
    const double extra_mw2 = square_mw2 * square(commitment_sigma_) / 2 +
                             square(Loss::swing_change_ratio * swing_mw) +
                             square(source.ramp_mw_per_s / dynamics_.modes[0].rad_per_s) / 2;
    const double jump_mw2_s2 =
        square(slope_mw_ * loss_.onset_sigma_s) + square(Loss::swing_jump_s * swing_mw);
    return {
        {swing.slow_mean(), swing.fast_mean(), loss_.relief_ratio.mean, 0},
        {square_mw2 * swing.slow_variance() + extra_mw2,
         square_mw2 * swing.fast_variance() + extra_mw2, square_mw2 * loss_.relief_ratio.variance,
         square(dynamics_.rocof_hz_per_mw_s) * jump_mw2_s2 + square(lead_hz)},
        square_mw2 * swing.covariance()};
  }

  SizeLikelihood add_source(const Source& source) {
    SizeLikelihood size = likelihood_.evaluate_shape(predict_shape(source));
    size.apparent_mw.variance += square(source.balance_sigma_mw);
    add_sized_source(source, size);
    return size;
  }

  void add_sized_source(const Source& source, const SizeLikelihood& size) {
    const UnitSet units = source.unit ? to_unit_set(to_index(*source.unit)) : 0;
    const Gaussian kept_share{
        std::max(1 - source.inertia_share.mean / remaining_inertia_share_, 0.05),
        source.inertia_share.variance};
    const double max_likelihood =
        source.probability * size.evidence * bound_size_density(source, size);
    for (const SourceEstimate& earlier : loss_.earlier) {
      const double min_weight = std::max(min_weight_, min_relative_weight * total_weight_);
      if ((earlier.tripped_units & units) != 0 || !(earlier.weight * max_likelihood > min_weight)) {
        continue;
      }
      JointSize joint(earlier, kept_share, source.size_mw.value_or(get_wide_size_mw()));
      if (loss_.is_tied) {
        joint.condition_on_step_ratio(ratio_to_earlier_);
      }
      joint.condition_on_apparent_size(size.apparent_mw);
      if (!joint.is_plausible()) {
        continue;
      }
      const double weight = earlier.weight * size.evidence * compute_likelihood(source, joint);
      if (weight > min_weight && std::isfinite(weight)) {
        total_weight_ += weight;
        const Gaussian size_mw = joint.get_newest_mw();
        sources_.push_back({weight, joint.get_total_mw(), joint.get_inertia_ratio(),
                            joint.get_covariance_mw(), source.size_mw ? 0 : size.shape_error_share,
                            size_mw.mean, std::max(earlier.largest_mw, size_mw.mean),
                            earlier.tripped_units | units, source.unit});
      }
    }
  }

  /// About the largest joint density of the apparent and the coupled size that `source` can give.
  double bound_size_density(const Source& source, const SizeLikelihood& size) const {
    const double apparent_density =
        source.size_mw || loss_.is_tied ? 0.4 / size.apparent_mw.get_sigma() : 1 / slope_mw_;
    const double coupled_density =
        (source.size_mw && loss_.is_tied ? 30 : 2) / std::abs(coupled_mw_.mean);
    return size_class_count * apparent_density * coupled_density;
  }

  /// Stands for a flat prior. `compute_likelihood` replaces its density by the source's.
  Gaussian get_wide_size_mw() const {
    return Gaussian::from_sigma(0.9 * slope_mw_, 0.7 * slope_mw_);
  }

  double compute_likelihood(const Source& source, const JointSize& joint) const {
    const Gaussian size_mw = joint.get_newest_mw();
    const double step_density =
        loss_.is_tied ? ratio_to_earlier_.mean / coupled_mw_.mean
                      : compute_coupling_density(coupled_mw_, size_mw, dynamics_.step_law);
    const double size_factor = source.size_mw ? 1
                                              : compute_size_density(size_mw, source.max_mw) /
                                                    get_wide_size_mw().get_density(size_mw.mean);
    return source.probability * size_class_count * joint.compute_likelihood() * step_density *
           size_factor;
  }

  const OperatingPoint& point_;
  const SwingDynamics& dynamics_;
  const Loss& loss_;
  SourceList& sources_;
  double min_weight_;
  OnsetLikelihood likelihood_;
  Gaussian coupled_mw_;
  Gaussian ratio_to_earlier_;  ///< Of the coupled sizes. Used only if the loss is tied.
  double slope_mw_;            ///< The bus's initial RoCoF, in apparent MW.
  double commitment_sigma_;
  double remaining_inertia_share_;
  double total_weight_ = 0;
};

/// A trace that no source explains must not be forced onto one.
SourceEstimate make_unknown_source(const SwingFilter& filter, const Loss& loss) {
  constexpr double unknown_source_probability = 1e-6;
  const Gaussian apparent_mw = filter.get_marginal(onset_mw);
  SourceEstimate estimate = loss.earlier.front();
  estimate.weight *= unknown_source_probability;
  estimate.newest_mw = 0.8 * estimate.inertia_ratio.mean * apparent_mw.mean;
  estimate.total_mw.mean += estimate.newest_mw;
  estimate.total_mw.variance += apparent_mw.variance + square(0.2 * estimate.newest_mw);
  estimate.largest_mw = std::max(estimate.largest_mw, estimate.newest_mw);
  estimate.newest_unit.reset();
  return estimate;
}

}  // namespace

void estimate_sources(const OperatingPoint& point, const SwingDynamics& dynamics,
                      const SwingFilter& filter, const Loss& loss, double min_weight,
                      SourceList& sources) {
  SourceEnumerator enumerator(point, dynamics, filter, loss, min_weight, sources);
  enumerator.add_losses_without_unit();
  enumerator.add_unit_trips();
  enumerator.add_starting_units();
  sources.push_back(make_unknown_source(filter, loss));
}

}  // namespace zomara
