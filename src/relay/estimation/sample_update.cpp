#include "relay/estimation/sample_update.hpp"

#include "relay/estimation/shed_step.hpp"

namespace zomara {
namespace {

/// Of an opening that has nothing to do with the loss.
constexpr double coincidence_probability = 1e-4;

/// A half-normal distribution of the apparent MW that open in one period.
struct ShedClass {
  double probability = 0;
  double scale_mw = 0;
};

/// The probability that breakers open in this period, for each of the two usual classes of size.
double compute_shed_probability(const SampleContext& context, const Hypothesis& hypothesis,
                                double missing_share, bool is_hidden) {
  constexpr double active_probability = 0.3;
  constexpr double idle_probability = 0.005;
  constexpr double unfinished_activity = 0.3;
  constexpr double clear_loss_ratio = 5;
  constexpr double min_activity = 0.001;      // About 1.3 s after a manual opening.
  constexpr double min_opening_share = 0.01;  // Of a typical feeder.
  const GridTime time = context.observation.time;
  const double feeder_mw = get_feeder_mw(context.dynamics);
  // Every period without an opening counts against a hypothesis that expects one. That must not
  // refute a small loss for which no cut has begun.
  const double min_loss_mw = context.point.get_table().get_min_loss_mw();
  const bool may_have_cut =
      context.expected_shed_mw > 0 || is_hidden ||
      hypothesis.get_missing_mw() > clear_loss_ratio * min_loss_mw ||
      std::max(hypothesis.filter.get_mean(SwingFilter::coupled_shed_mw),
               context.compute_step_noise_mw()) > min_opening_share * feeder_mw;
  const bool is_too_small = !may_have_cut && hypothesis.get_missing_mw() < min_loss_mw;
  // Without steps to go by, relays need the longer ramp to confirm a loss.
  const bool is_too_early = !context.dynamics.step_law.is_trusted && hypothesis.loss->has_step &&
                            context.expected_shed_mw == 0 &&
                            time - hypothesis.loss->first_onset < 200ms;
  const bool is_possible =
      hypothesis.can_have_shed(time) || hypothesis.shed_activity > min_activity;
  if (!is_possible || is_too_early || is_too_small) {
    return coincidence_probability;
  }
  const double activity =
      std::max({hypothesis.shed_activity,
                may_have_cut ? std::min(missing_share - 0.05, unfinished_activity) : 0,
                context.expected_shed_mw / feeder_mw, is_hidden ? 1.0 : 0.0});
  return std::lerp(idle_probability, active_probability, std::min(activity, 1.0));
}

/// One or two feeders, part of a round, or an operator's block of any size.
std::array<ShedClass, 3> make_shed_prior(const SampleContext& context,
                                         const Hypothesis& hypothesis) {
  const Observation& observation = context.observation;
  const double feeder_mw = get_feeder_mw(context.dynamics);
  const double total_mw = std::max(hypothesis.filter.get_mean(SwingFilter::lost_mw), feeder_mw);
  const bool is_loss_new =
      hypothesis.loss->has_step && observation.time - hypothesis.loss->onset < 60ms;
  const double missing_mw =
      std::max(hypothesis.get_missing_mw() -
                   (is_loss_new ? hypothesis.filter.get_mean(SwingFilter::onset_mw) : 0),
               0.0);
  // An edge, a gap or a further loss hides shed load, which a narrow prior would exclude for good.
  constexpr double unfinished_share = 0.15;
  const bool is_loss_in_cut =
      hypothesis.loss->count > 1 && hypothesis.loss->onset == observation.time &&
      missing_mw >
          unfinished_share * (total_mw - hypothesis.filter.get_mean(SwingFilter::onset_mw)) +
              2 * feeder_mw;
  const bool is_hidden =
      (hypothesis.edge_history & 1) != 0 || observation.gap > 0s || is_loss_in_cut;
  const double probability =
      compute_shed_probability(context, hypothesis, missing_mw / total_mw, is_hidden);
  const double round_mw = (is_hidden ? 1 : 0.5) * missing_mw + 0.03 * total_mw;
  return {{{probability, feeder_mw},
           {probability, round_mw + context.expected_shed_mw},
           {coincidence_probability, 0.1 * context.dynamics.load_mw}}};
}

/// Accumulates the moments of the posterior over the classes of shed load.
class ShedPosterior {
 public:
  /// `measured_mw` is the size that the sample gives under a flat prior.
  explicit ShedPosterior(Gaussian measured_mw) : measured_mw_(measured_mw) {}

  void add_class(double probability, double scale_mw) {
    constexpr double min_score = -4;
    const double variance = measured_mw_.variance + square(scale_mw);
    const double gain = square(scale_mw) / variance;
    const double mean_mw = gain * measured_mw_.mean;
    const double sigma_mw = std::sqrt(gain * measured_mw_.variance);
    if (!(mean_mw > min_score * sigma_mw)) {
      return;
    }
    // The moments of a Gaussian that is truncated at 0.
    const double factor = 2 * probability * sigma_mw / scale_mw *
                          std::exp(-0.5 * square(measured_mw_.mean) / variance);
    const double mass = factor * get_normal_probability(mean_mw / sigma_mw);
    const double edge_mw = factor * sigma_mw * Gaussian{0, 1}.get_density(mean_mw / sigma_mw);
    mass_ += mass;
    sum_mw_ += mass * mean_mw + edge_mw;
    sum_mw2_ += mass * (square(mean_mw) + square(sigma_mw)) + edge_mw * mean_mw;
  }

  /// The likelihood, relative to that of a step of exactly the measured size.
  double get_mass() const { return mass_; }

  /// The moments, if load was shed at all with `probability`.
  Gaussian compute_moments(double probability) const {
    const double mean_mw = probability * sum_mw_ / mass_;
    return {mean_mw, std::max(probability * sum_mw2_ / mass_ - square(mean_mw), 0.0)};
  }

 private:
  Gaussian measured_mw_;
  double mass_ = 0;
  double sum_mw_ = 0;
  double sum_mw2_ = 0;
};

double compute_log_density(const Innovation& innovation) {
  return -0.5 *
         (innovation.compute_squared_distance() + std::log(innovation.covariance.determinant()));
}

/// Only the recovery of the dip measures the load that was shed in an edge's period. One small
/// opening taken for recovery understates that load by 35 times its own, so the measurement counts
/// only after several consecutive periods without a step.
void track_unverified_shed(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr double min_shed_probability = 0.1;
  constexpr double share_of_missing = 0.3;
  constexpr double max_feeder_count = 8;
  constexpr double decay = 0.93;  // The ramp measures it too, though slowly.
  constexpr std::uint32_t last_three_samples = 0b111;
  hypothesis.unverified_shed_mw *= decay;
  hypothesis.shed_history |= hypothesis.fit.shed_probability > min_shed_probability ? 1 : 0;
  // The end of a sag restores a known level, so it hides nothing.
  if ((hypothesis.edge_history & 1) != 0 && hypothesis.is_in_sag &&
      hypothesis.can_have_shed(context.observation.time)) {
    const double sigma_mw = std::min(share_of_missing * hypothesis.get_missing_mw(),
                                     max_feeder_count * get_feeder_mw(context.dynamics));
    hypothesis.unverified_shed_mw =
        std::max(hypothesis.unverified_shed_mw, sigma_mw / get_apparent_ratio(hypothesis));
  } else if (((hypothesis.shed_history | hypothesis.step_history) & last_three_samples) == 0) {
    hypothesis.unverified_shed_mw = 0;
  }
}

}  // namespace

SampleFit fit_sample(const SampleContext& context, const Hypothesis& hypothesis) {
  Innovation innovation = compute_innovation(context, hypothesis.filter);
  const double log_density = compute_log_density(innovation);
  if (!hypothesis.loss) {
    return {log_density};
  }
  const StepSignature signature = StepSignature::from_shed(context, hypothesis);
  ShedPosterior posterior(signature.extract_size_mw(innovation));
  const double apparent_ratio = get_apparent_ratio(hypothesis);
  double quiet_probability = 1;
  for (const auto& [probability, scale_mw] : make_shed_prior(context, hypothesis)) {
    posterior.add_class(probability, scale_mw / apparent_ratio);
    quiet_probability -= probability;
  }
  if (!(posterior.get_mass() > 1e-200)) {
    return {log_density + std::log(quiet_probability)};
  }
  const double step_log_density = compute_log_density(innovation);
  const double scale = std::max(log_density, step_log_density);
  const double shed_likelihood = posterior.get_mass() * std::exp(step_log_density - scale);
  const double likelihood = shed_likelihood + quiet_probability * std::exp(log_density - scale);
  return {scale + std::log(likelihood), shed_likelihood / likelihood,
          posterior.compute_moments(shed_likelihood / likelihood)};
}

void apply_sample(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr double negligible_mw = 1e-4;
  constexpr double score_gain = 0.2;
  constexpr double certain_probability = 0.9;
  constexpr double activity_decay = 0.95;  // Top-ups follow a round for about 0.4 s.
  track_unverified_shed(context, hypothesis);
  const SwingFilter::Vector step_error =
      hypothesis.fit.shed_mw.mean > negligible_mw
          ? apply_shed(context, hypothesis.fit.shed_mw, hypothesis)
          : SwingFilter::Vector::Zero();
  const Innovation innovation = compute_innovation(context, hypothesis.filter);
  hypothesis.filter.apply_innovation(innovation, step_error);
  const Eigen::Array2d scores = innovation.get_scores();
  hypothesis.mean_scores += score_gain * (scores - hypothesis.mean_scores);

  hypothesis.shed_activity = hypothesis.fit.shed_probability > certain_probability
                                 ? 1
                                 : activity_decay * hypothesis.shed_activity;
  hypothesis.step_free_count +=
      ((hypothesis.step_history | hypothesis.shed_history) & 1) == 0 ? 1 : 0;
  hypothesis.event_free_count += (hypothesis.step_history & 1) == 0 ? 1 : 0;
}

}  // namespace zomara
