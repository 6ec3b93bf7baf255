#include "estimation/loss_hypotheses.hpp"

#include <bit>

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double unit_trip_probability = 0.75;
constexpr double starting_trip_probability = 0.05;
constexpr double multiple_trip_probability = 0.01;
constexpr double other_coupling_probability = 1e-3;

/// The loss of less inertia than this makes no difference to the trace.
constexpr double min_inertia_share = 0.08;

// The size of a loss with no unit is log-uniform over a factor of about 50. The filter is
// linearized at its mean, so this prior is a sum of narrow Gaussians.
constexpr double log_size_range = 4;
constexpr double size_ratio = 1.5;
constexpr double size_relative_sigma = 0.17;
constexpr double min_size_mw = 3;

/// A source that is this improbable, given the step, is not worth a filter.
constexpr double min_log_probability = -14;

struct Source {
  std::optional<UnitId> unit;
  double probability = 0;
  Gaussian size_mw;
  const wire::SwingResponse* swing = nullptr;
  double inertia_share = 0;  ///< Lost with a source that is not one unit.
  double ramp_mw_per_s = 0;
};

class LossSpawner {
 public:
  LossSpawner(const SampleContext& context, const Hypothesis& parent, const LossEvidence& evidence,
              std::vector<Hypothesis>& children)
      : context_(context),
        parent_(parent),
        step_mw_(evidence.step_mw),
        timing_(evidence.timing),
        children_(children) {}

  void add_unit_trips() {
    const TableSummary& table = context_.point.get_table();
    const UnitSet candidates = table.online_units & ~parent_.tripped_units;
    const int candidate_count = std::popcount(candidates);
    for (std::size_t unit = 0; candidate_count > 1 && unit < table.output_mw.size(); ++unit) {
      if (contains_unit(candidates, unit)) {
        add_unit_trip(unit, unit_trip_probability / candidate_count);
      }
    }
  }

  void add_losses_without_unit() {
    if (step_mw_ && parent_.has_coupling) {
      add_regions(step_mw_->mean * parent_.filter.get_mean(inverse_coupling), 0.4, 1);
      return;
    }
    double size_mw = min_size_mw;
    double max_size_mw = context_.dynamics.load_mw / 2;
    if (step_mw_) {
      size_mw = step_mw_->mean / StepLaw::max_coupling * std::sqrt(size_ratio);
      max_size_mw = step_mw_->mean / StepLaw::min_coupling;
      add_other_coupling(size_mw / 1.8);
      add_other_coupling(max_size_mw * 1.4);
    }
    while (size_mw < max_size_mw) {
      add_regions(size_mw, size_relative_sigma, std::log(size_ratio));
      size_mw *= size_ratio;
    }
  }

 private:
  void add_unit_trip(std::size_t unit, double probability) {
    constexpr double telemetry_relative_sigma = 0.007;
    const TableSummary& table = context_.point.get_table();
    const wire::UnitResponse& response = context_.point.get_response().units(unit);
    const double age_s =
        std::clamp(to_seconds(context_.observation.time - table.telemetry_time), 1.0, 30.0);
    const double governor_mw = context_.governors.get_unit_response_mw(unit);
    const double output_mw = std::max(table.output_mw[unit] + governor_mw, 0.5);
    const double noise_mw = telemetry_relative_sigma * output_mw;
    const double ramp_mw =
        std::max(std::abs(table.ramp_mw_per_s[unit]) - 2.5 * noise_mw, 0.0) * age_s;
    const double sigma_mw =
        0.2 + noise_mw + 0.25 * std::abs(governor_mw) + std::min(ramp_mw, 0.3 * response.max_mw());
    // Dispatch may have started to move the unit since its output was measured.
    const double moved_probability = std::min(0.001 * age_s * age_s, 0.3);
    const auto id = to_id<UnitId>(unit);
    add_source({id, probability * (1 - moved_probability),
                Gaussian::from_sigma(output_mw, sigma_mw), &response.trip(), 0, ramp_mw / age_s});
    // Without its tabled output, a small unit is no different from a loss with no unit.
    if (context_.point.compute_inertia_share(to_unit_set(unit)) > min_inertia_share) {
      add_source({id, probability * moved_probability,
                  Gaussian::from_sigma(output_mw, sigma_mw + 0.2 * output_mw), &response.trip(), 0,
                  ramp_mw / age_s});
    }
  }

  void add_regions(double size_mw, double relative_sigma, double log_size_width) {
    // Units that trip together take inertia with them, about in proportion to their output.
    const double inertia_share = std::min(size_mw / context_.dynamics.load_mw, 0.5);
    const double probability = log_size_width / log_size_range;
    const Gaussian size = Gaussian::from_sigma(size_mw, relative_sigma * size_mw);
    add_starting_units(size, starting_trip_probability * probability);
    for (const wire::RegionResponse& region : context_.point.get_response().regions()) {
      const double region_probability = probability * region.share();
      add_source(
          {std::nullopt, (1 - unit_trip_probability) * region_probability, size, &region.loss()});
      if (inertia_share > min_inertia_share) {
        add_source({std::nullopt, multiple_trip_probability * region_probability, size,
                    &region.loss(), inertia_share});
      }
    }
  }

  /// The table says little about the output of a unit that is ramping up.
  void add_starting_units(Gaussian size_mw, double probability) {
    constexpr double min_ramp_duration_s = 1.0;
    const wire::BusResponse& response = context_.point.get_response();
    for (const auto& [unit, max_mw] : context_.point.get_starting_units()) {
      const bool has_tripped = unit && contains_unit(parent_.tripped_units, to_index(*unit));
      if (!has_tripped && size_mw.mean - 2 * size_mw.get_sigma() < max_mw) {
        add_source({unit, probability, size_mw,
                    unit ? &response.units(to_index(*unit)).trip() : &response.any_location(), 0,
                    size_mw.mean / min_ramp_duration_s});
      }
    }
  }

  /// A bus whose coupling is outside the stated range must not be forced into it.
  void add_other_coupling(double size_mw) {
    const Source source{std::nullopt, other_coupling_probability,
                        Gaussian::from_sigma(size_mw, 0.3 * size_mw),
                        &context_.point.get_response().any_location()};
    apply_loss(source, add_child(std::log(source.probability)));
  }

  /// The inverse coupling at which a loss of `size_mw` gives `step_mw`.
  static Gaussian infer_inverse_coupling(Gaussian size_mw, Gaussian step_mw) {
    const double mean = size_mw.mean / step_mw.mean;
    return {mean,
            (size_mw.variance + mean * mean * step_mw.variance) / (step_mw.mean * step_mw.mean)};
  }

  /// The log density of the logarithm of the step, given the source.
  double compute_step_log_likelihood(Gaussian inferred) const {
    if (parent_.has_coupling) {
      Gaussian known = parent_.filter.get_marginal(inverse_coupling);
      known.variance += inferred.variance;
      return known.get_log_density(inferred.mean) + std::log(known.mean);
    }
    const double in_range = inferred.get_probability_below(1 / StepLaw::min_coupling) -
                            inferred.get_probability_below(1 / StepLaw::max_coupling);
    // Ruling out the true unit would leave only sources that lose less inertia, and so more MW.
    constexpr double max_excess_ratio = 1.6;
    constexpr double excess_density_ratio = 0.03;
    const double in_excess =
        inferred.get_probability_below(1 / StepLaw::max_coupling) -
        inferred.get_probability_below(1 / (max_excess_ratio * StepLaw::max_coupling));
    return std::log((in_range + excess_density_ratio * in_excess) / inferred.mean /
                    (StepLaw::max_coupling - StepLaw::min_coupling));
  }

  void add_source(const Source& source) {
    double log_probability = std::log(source.probability);
    if (step_mw_) {
      log_probability +=
          compute_step_log_likelihood(infer_inverse_coupling(source.size_mw, *step_mw_));
    } else if (source.size_mw.mean - 2 * source.size_mw.get_sigma() > context_.max_hidden_loss_mw) {
      return;
    }
    if (log_probability > min_log_probability) {
      apply_loss(source, add_child(log_probability));
    }
  }

  Hypothesis& add_child(double log_probability) {
    Hypothesis& child = children_.emplace_back(parent_);
    child.log_weight += log_probability;
    child.last_onset = context_.observation.time;
    child.onset = child.loss_count++ == 0 ? child.last_onset : child.onset;
    child.recovery_sample_count = 0;
    child.has_unmeasured_shed = false;
    child.mean_score = 0;
    return child;
  }

  void apply_loss(const Source& source, Hypothesis& child) const {
    child.last_unit = source.unit;
    if (source.unit) {
      remove_unit(to_index(*source.unit), child);
    } else if (source.inertia_share > 0) {
      child.has_multiple_trip = true;
      remove_inertia(source.inertia_share, 0.2, child);
    }
    PowerStep step{.mean_mw = source.size_mw.mean,
                   .sigma_mw = source.size_mw.get_sigma(),
                   .swing = source.swing,
                   .extra_swing_sigma = parent_.commitment_sigma};
    step.extra_swing_sigma += OperatingPoint::swing_sigma_per_inertia_share * source.inertia_share;
    allow_rotor_lead(source.ramp_mw_per_s, child);
    if (step_mw_) {
      tie_size_to_step(source.size_mw, *step_mw_, step, child);
    }
    if (timing_ == OnsetTiming::recent || context_.observation.gap > 0s) {
      allow_earlier_onset(source.size_mw.mean, child);
    }
    const double earlier_mw = child.filter.get_mean(lost_mw);
    child.filter.apply_step(context_.dynamics, step);
    const double size_mw = child.filter.get_mean(lost_mw) - earlier_mw;
    child.last_loss_share = size_mw / (earlier_mw + size_mw);
    child.largest_loss_share =
        std::max(size_mw, child.largest_loss_share * earlier_mw) / (earlier_mw + size_mw);
    child.swing_variance_mw2 += size_mw * size_mw;
  }

  void remove_unit(std::size_t unit, Hypothesis& child) const {
    constexpr double unit_inertia_sigma = 0.06;
    const OperatingPoint& point = context_.point;
    const double before = 1 - point.compute_inertia_share(child.tripped_units);
    const double share = std::min(point.compute_inertia_share(to_unit_set(unit)) / before, 0.95);
    child.tripped_units |= to_unit_set(unit);
    child.commitment_sigma = point.compute_commitment_sigma(child.tripped_units);
    child.tripped_governor_mw += context_.governors.get_unit_response_mw(unit);
    remove_inertia(share, unit_inertia_sigma, child);
  }

  static void remove_inertia(double share, double relative_sigma, Hypothesis& child) {
    constexpr double swing_jump_s = 0.15;
    SwingFilter& filter = child.filter;
    filter.scale_state(rocof_hz_per_mw_s, 1 / (1 - share));
    const double rocof = filter.get_mean(rocof_hz_per_mw_s);
    filter.shift_state(rocof_hz_per_mw_s, Gaussian::from_sigma(0, rocof * share * relative_sigma));
    // A rotor that was swinging leaves the mean that forms the bus frequency, which therefore
    // jumps.
    const double swing_mw = share * std::sqrt(child.swing_variance_mw2);
    filter.shift_state(coi_hz, Gaussian::from_sigma(0, swing_jump_s * rocof * swing_mw));
    allow_phase_shift(swing_jump_s * rocof * swing_mw, child);
    filter.shift_state(slow_rocof_mw, Gaussian::from_sigma(0, swing_mw / 3));
    filter.shift_state(fast_rocof_mw, Gaussian::from_sigma(0, swing_mw / 3));
  }

  /// Conditions the coupling on this loss, and then expresses the loss through the coupling.
  void tie_size_to_step(Gaussian size_mw, Gaussian step_mw, PowerStep& step,
                        Hypothesis& child) const {
    const Gaussian inferred = infer_inverse_coupling(size_mw, step_mw);
    if (std::exchange(child.has_coupling, true)) {
      child.filter.update_state(inverse_coupling, inferred);
    } else {
      child.filter.reset_state(inverse_coupling, inferred);
    }
    const double step_share = size_mw.variance / (inferred.variance * step_mw.mean * step_mw.mean);
    step.coupled_mw = step_share * step_mw.mean;
    step.mean_mw = (1 - step_share) * size_mw.mean;
    step.sigma_mw = std::sqrt((1 - step_share) * size_mw.variance);
    const double hz_per_mw = context_.dynamics.step_law.spike_hz_per_mw;
    step.spike_hz = -hz_per_mw * step_mw.mean;
    allow_phase_shift(hz_per_mw * step_mw.get_sigma(), child);
  }

  /// A unit that is ramping up runs faster than the rest, so bus frequency drops when it leaves.
  void allow_rotor_lead(double ramp_mw_per_s, Hypothesis& child) const {
    constexpr double stiffness_per_load_per_rad = 0.6;
    const double stiffness_mw_per_rad = stiffness_per_load_per_rad * context_.dynamics.load_mw;
    const double jump_hz = ramp_mw_per_s / (2 * std::numbers::pi * stiffness_mw_per_rad);
    child.filter.shift_state(coi_hz, Gaussian::from_sigma(0, jump_hz));
    allow_phase_shift(jump_hz / 2, child);
    // The end of the ramp also starts a swing.
    const double swing_mw = ramp_mw_per_s / context_.dynamics.modes[0].rad_per_s;
    child.filter.shift_state(slow_rocof_mw, Gaussian::from_sigma(0, swing_mw));
  }

  void allow_earlier_onset(double size_mw, Hypothesis& child) const {
    const double onset_sigma_s = to_seconds(2 * sample_period + context_.observation.gap / 2);
    const double fall_hz = size_mw * child.filter.get_mean(rocof_hz_per_mw_s) * onset_sigma_s +
                           3 * context_.observation.frequency_noise_hz;
    allow_earlier_change(fall_hz, child);
    allow_phase_shift(context_.dynamics.step_law.spike_hz_per_mw * size_mw, child);
  }

  const SampleContext& context_;
  const Hypothesis& parent_;
  std::optional<Gaussian> step_mw_;
  OnsetTiming timing_;
  std::vector<Hypothesis>& children_;
};

}  // namespace

void add_loss_hypotheses(const SampleContext& context, const Hypothesis& parent,
                         const LossEvidence& evidence, std::vector<Hypothesis>& children) {
  LossSpawner spawner(context, parent, evidence, children);
  spawner.add_unit_trips();
  spawner.add_losses_without_unit();
}

}  // namespace zomara
