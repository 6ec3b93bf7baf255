#include "relay/estimation/loss_sources.hpp"

#include <bit>

#include "relay/estimation/joint_size.hpp"
#include "relay/estimation/priors.hpp"
#include "relay/estimation/size_priors.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double unit_trip_probability = 0.75;
constexpr double starting_trip_probability = 0.15;
constexpr double imbalance_start_probability = 0.5;
constexpr double multiple_trip_probability = 0.01;

/// A source that is this much less probable than the others moves no quantile that is used.
constexpr double min_relative_weight = 1e-5;

constexpr double min_kept_share = 0.05;

/// A source's own density of sizes replaces the hypothesis's prior for its class of size.
const double size_class_count = std::exp(-log_prior::size_class);

struct Source {
  double probability = 0;
  SourceResponse response;
  std::optional<UnitId> unit;
  std::optional<Gaussian> size_mw;  ///< Empty for any size, which is rarely above `max_mw`.
  double max_mw = 0;
  bool is_untabled_unit = false;  ///< Its trip leaves the tabled inertia.
};

class SourceEnumerator {
 public:
  SourceEnumerator(const TrackedLoss& tracked, double min_weight, SourceList& sources)
      : point_(tracked.point),
        dynamics_(tracked.dynamics),
        loss_(tracked.loss),
        sources_(sources),
        min_weight_(min_weight),
        apparent_size_(tracked),
        coupled_mw_(tracked.filter.get_marginal(onset_coupled_mw)),
        slope_mw_(apparent_size_.get_slope_mw()),
        remaining_inertia_share_(
            1 - point_.compute_inertia_share(loss_.earlier.front().tripped_units)) {
    // The filter's prior spans every source, so a size beyond its posterior is an extrapolation.
    constexpr double max_score = 4;
    const Gaussian apparent_mw = tracked.filter.get_marginal(onset_mw);
    max_apparent_mw_ = apparent_mw.mean + max_score * apparent_mw.get_sigma();
    const Gaussian share = tracked.filter.compute_ratio(onset_coupled_mw, coupled_lost_mw);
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
    const double usual_ramp_duration_s = loss_.follows_imbalance ? 3 : 7;
    const wire::BusResponse& response = point_.get_response();
    for (const auto& [unit, max_mw] : point_.get_starting_units()) {
      Source source{.probability = loss_.follows_imbalance ? imbalance_start_probability
                                                           : starting_trip_probability,
                    .response = {&response.any_location(), {}, slope_mw_ / min_ramp_duration_s},
                    .unit = unit,
                    .max_mw = max_mw,
                    .is_untabled_unit = !unit};
      if (unit) {
        source.response.swing = &response.units(to_index(*unit)).trip();
        source.response.inertia_share = get_inertia_share(to_index(*unit));
      } else {
        source.max_mw *=
            std::min(point_.get_table().get_age_s(loss_.onset) / usual_ramp_duration_s, 1.0);
      }
      add_source(source);
    }
  }

  void add_losses_without_unit() {
    const wire::BusResponse& response = point_.get_response();
    for (const wire::RegionResponse& region : response.regions()) {
      add_source({.probability = (1 - unit_trip_probability) * region.share(),
                  .response = {&region.loss()},
                  .max_mw = point_.get_largest_unit_mw()});
    }
    // Units that trip together take inertia with them, about in proportion to their output.
    const double inertia_share = slope_mw_ / (slope_mw_ + dynamics_.load_mw);
    if (inertia_share > OperatingPoint::min_inertia_share) {
      add_source({.probability = multiple_trip_probability,
                  .response = {&response.any_location(),
                               Gaussian::from_sigma(0.9 * inertia_share, 0.2 * inertia_share)},
                  .max_mw = dynamics_.load_mw / 2});
    }
  }

 private:
  Gaussian get_inertia_share(std::size_t unit) const {
    constexpr double unit_inertia_sigma = 0.06;
    const double share = point_.compute_inertia_share(to_unit_set(unit));
    return Gaussian::from_sigma(share, unit_inertia_sigma * share);
  }

  void add_unit_trip(std::size_t unit, double probability) {
    constexpr double telemetry_relative_sigma = 0.007;
    const TableSummary& table = point_.get_table();
    const wire::UnitResponse& response = point_.get_response().units(unit);
    const double age_s = table.get_age_s(loss_.onset);
    const double governor_mw = loss_.governor_mw[unit];
    const double output_mw = std::max(table.output_mw[unit] + governor_mw, 0.5);
    const double noise_mw = telemetry_relative_sigma * output_mw;
    const double ramp_mw_per_s =
        std::max(std::abs(table.ramp_mw_per_s[unit]) - 2.5 * noise_mw, 0.0);
    const double sigma_mw = 0.2 + noise_mw + 0.25 * std::abs(governor_mw) +
                            std::min(ramp_mw_per_s * age_s, 0.3 * response.max_mw());
    // Dispatch may have started to move the unit since its output was measured, or a smaller unit
    // may have tripped with it.
    const double moved_probability = std::clamp(0.001 * age_s * age_s, 0.02, 0.3);
    Source source{.probability = probability * (1 - moved_probability),
                  .response = {&response.trip(), get_inertia_share(unit), ramp_mw_per_s},
                  .unit = to_id<UnitId>(unit),
                  .size_mw = Gaussian::from_sigma(output_mw, sigma_mw)};
    const Gaussian moved_mw = Gaussian::from_sigma(output_mw, sigma_mw + 0.2 * output_mw);
    const double kept_share =
        std::max(remaining_inertia_share_ - source.response.inertia_share.mean, min_kept_share);
    // Without its tabled output, a small unit is no different from a loss with no unit.
    const bool is_large = source.response.inertia_share.mean > OperatingPoint::min_inertia_share;
    if (!apparent_size_.can_explain_slope(
            source.response,
            (is_large ? moved_mw : *source.size_mw).multiply_by({1 / kept_share, 0}))) {
      return;
    }
    const SizeLikelihood size = add_source(source);
    if (is_large) {
      source.probability = probability * moved_probability;
      source.size_mw = moved_mw;
      add_sized_source(source, size);
    }
  }

  SizeLikelihood add_source(const Source& source) {
    const SizeLikelihood size = apparent_size_.evaluate_response(source.response);
    add_sized_source(source, size);
    return size;
  }

  void add_sized_source(const Source& source, const SizeLikelihood& size) {
    const UnitSet units = source.unit ? to_unit_set(to_index(*source.unit)) : 0;
    const Gaussian kept_share{
        std::max(1 - source.response.inertia_share.mean / remaining_inertia_share_, min_kept_share),
        source.response.inertia_share.variance};
    const double max_likelihood =
        source.probability * size.evidence * bound_size_density(source, size);
    for (const SourceEstimate& earlier : loss_.earlier) {
      const double min_weight = std::max(min_weight_, min_relative_weight * total_weight_);
      const bool is_excluded = (earlier.tripped_units & units) != 0 ||
                               (earlier.has_untabled_unit && source.is_untabled_unit);
      if (is_excluded || !(earlier.weight * max_likelihood > min_weight)) {
        continue;
      }
      JointSize joint(earlier, kept_share, source.size_mw.value_or(get_wide_size_mw()));
      if (loss_.is_tied) {
        joint.condition_on_step_ratio(ratio_to_earlier_);
      }
      joint.condition_on_apparent_size(size.apparent_mw);
      if (!joint.is_plausible() ||
          joint.get_newest_mw().mean > max_apparent_mw_ * joint.get_inertia_ratio().mean) {
        continue;
      }
      const double weight = earlier.weight * size.evidence * compute_likelihood(source, joint);
      if (weight > min_weight && std::isfinite(weight)) {
        total_weight_ += weight;
        if (!source.size_mw && !loss_.is_tied) {
          // The densities of the size and of the coupling both fall with the size.
          constexpr double density_exponent = -1.5;
          joint.apply_power_law(density_exponent);
        }
        const Gaussian size_mw = joint.get_newest_mw();
        sources_.push_back({weight, joint.get_total_mw(), joint.get_inertia_ratio(),
                            joint.get_covariance_mw(), source.size_mw ? 0 : size.shape_error_share,
                            size_mw.mean, std::max(earlier.largest_mw, size_mw.mean),
                            earlier.tripped_units | units, earlier.has_untabled_unit});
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
  Gaussian get_wide_size_mw() const { return Gaussian::from_sigma(0.9 * slope_mw_, slope_mw_); }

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
  ApparentSize apparent_size_;
  Gaussian coupled_mw_;
  Gaussian ratio_to_earlier_;  ///< Of the coupled sizes. Used only if the loss is tied.
  double slope_mw_;            ///< The bus's initial RoCoF, in apparent MW.

  double remaining_inertia_share_;
  double max_apparent_mw_;
  double total_weight_ = 0;
};

/// The sources can make a hypothesis more probable by about the ratio of the filter's prior volume
/// to theirs. Any more is an error of linearization, which must not displace the other hypotheses.
void limit_evidence(const TrackedLoss& tracked, std::span<SourceEstimate> sources) {
  constexpr double max_measured_sigma = 0.08;
  const double max_gain =
      tracked.filter.get_relative_variance(onset_coupled_mw) < square(max_measured_sigma) ? 30 : 3;
  scale_weights(std::min(1.0, max_gain * sum_weights(tracked.loss.earlier) / sum_weights(sources)),
                sources);
}

}  // namespace

SourceEstimate make_unknown_source(const SwingFilter& filter, const Loss& loss,
                                   double probability) {
  const Gaussian apparent_mw = filter.get_marginal(onset_mw);
  SourceEstimate estimate = loss.earlier.front();
  estimate.weight *= probability;
  estimate.newest_mw = 0.8 * estimate.inertia_ratio.mean * apparent_mw.mean;
  estimate.total_mw.mean += estimate.newest_mw;
  estimate.total_mw.variance += apparent_mw.variance + square(0.2 * estimate.newest_mw);
  estimate.largest_mw = std::max(estimate.largest_mw, estimate.newest_mw);

  return estimate;
}

void estimate_sources(const TrackedLoss& tracked, double min_weight, SourceList& sources) {
  const std::size_t first_index = sources.size();
  SourceEnumerator enumerator(tracked, min_weight, sources);
  enumerator.add_losses_without_unit();
  enumerator.add_unit_trips();
  enumerator.add_starting_units();
  // A trace that no source explains must not be forced onto one.
  constexpr double unknown_source_probability = 1e-6;
  sources.push_back(make_unknown_source(tracked.filter, tracked.loss, unknown_source_probability));
  limit_evidence(tracked, std::span(sources).subspan(first_index));
}

}  // namespace zomara
