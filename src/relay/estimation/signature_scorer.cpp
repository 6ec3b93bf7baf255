#include "relay/estimation/signature_scorer.hpp"

#include <Eigen/Core>
#include <numbers>

#include "model/signatures/vote_format.hpp"

namespace zomara {
namespace {

/// The factors of a signature, and the errors of the level and the slope of each baseline.
constexpr int state_size = factor_count + 4;
using State = Eigen::Matrix<float, state_size, 1>;

/// A weak loss can pass the jump detector up to this many samples after it began.
constexpr int max_onset_lag = 2;

/// The degrees of freedom of Student's distribution: the real grid may be outside the simulated
/// ones.
constexpr double tail_freedom = 8;

/// The error of a sample that no factor describes, as a share of its value.
constexpr float relative_error = 0.01F;

/// A trip also changes how the other machines share a loss. That adds this share of the change of
/// RoCoF to `relative_error`.
constexpr float changed_grid_error = 0.5F;

/// No single bus has sized a loss better than this (journal/deficit-estimation.md). It grows
/// with the square of a track's `rocof_ratio`.
constexpr double min_relative_sigma = 0.055;

/// A signature from a few simulations is too sure of itself, so its log-likelihood counts this
/// much.
constexpr double information_share = 0.8;

/// The step that local switching leaves in voltage.
constexpr double switching_sigma_pu = 0.006;

/// An explanation whose log-likelihood is this far below the best is dropped.
constexpr double pruning_margin = 16;

/// The probability that openings first disturb a sample, inside and outside their scheduled time.
constexpr double scheduled_shed_probability = 0.25;
constexpr double unscheduled_shed_probability = 0.002;

// Shedding a third of a loss raises frequency by its RoCoF times this, for a moment.
constexpr double min_rise_s = 0.04;
constexpr double rise_sigmas = 7;

/// The fleet's estimate may be on the other side of a threshold if ours is within this share of it.
constexpr double threshold_margin = 0.2;

constexpr SignatureRow row_before_loss;

struct alignas(64) Covariance : Eigen::Matrix<float, state_size, state_size> {};

/// Applies one measurement to `covariance`, sets the Kalman gain `weights`, and returns the
/// variance of the innovation. Every instruction set gives the same result.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("avx2", "default")]]
#endif
float update_covariance(float* __restrict covariance, const float* __restrict loadings,
                        float measurement_variance, float* __restrict weights) {
  // Eigen selects its vector width at compile time, so it cannot serve the clones.
  using Half [[gnu::vector_size(sizeof(State) / 2), gnu::aligned(4)]] = float;
  auto* halves = reinterpret_cast<Half*>(covariance);
  Half upper_gain{};
  Half lower_gain{};
  for (std::size_t column = 0; column < state_size; ++column) {
    upper_gain += halves[2 * column] * loadings[column];
    lower_gain += halves[2 * column + 1] * loadings[column];
  }
  const auto* loading_halves = reinterpret_cast<const Half*>(loadings);
  const Half terms = upper_gain * loading_halves[0] + lower_gain * loading_halves[1];
  const float sum =
      (terms[0] + terms[4] + (terms[1] + terms[5])) + (terms[2] + terms[6] + (terms[3] + terms[7]));
  const float variance = std::max(sum, 0.0F) + measurement_variance;
  reinterpret_cast<Half*>(weights)[0] = upper_gain / variance;
  reinterpret_cast<Half*>(weights)[1] = lower_gain / variance;
  for (std::size_t column = 0; column < state_size; ++column) {
    halves[2 * column] -= upper_gain * weights[column];
    halves[2 * column + 1] -= lower_gain * weights[column];
  }
  return variance;
}

/// One signature, aligned to one first sample: a Kalman filter whose state is constant.
struct Track {
  int hypothesis_index = 0;
  int vote_index = 0;
  bool is_tabled = false;
  SampleIndex first_index = 0;
  double log_prior = 0;
  float rocof_ratio = 1;  ///< Multiplies the signature's frequency.
  State mean = State::Zero();
  std::reference_wrapper<Covariance> covariance;  ///< Stored apart, so that pruning moves little.
  double squared_error = 0;
  double variance_product = 1;
  double log_likelihood = 0;  ///< Less that of another disturbance.

  void add_value(const SignatureRow& row, float gain, State loadings, float value,
                 float noise_variance) {
    for (int factor = 0; factor < factor_count; ++factor) {
      loadings[factor] = gain * row.loadings[factor] * row.scale.get_value();
    }
    const float error_share = relative_error + changed_grid_error * (rocof_ratio - 1);
    float variance = noise_variance + gain * gain *
                                          (row.residual.get_value() * row.residual.get_value() +
                                           error_share * error_share * row.mean * row.mean);
    State weights;
    variance =
        update_covariance(covariance.get().data(), loadings.data(), variance, weights.data());
    const float error = value - gain * row.mean - loadings.dot(mean);
    mean += weights * error;
    squared_error += error * error / variance;
    variance_product *= variance / noise_variance;
  }
};

/// Frequency or voltage, as a change from its baseline.
struct Channel {
  float TracePoint::*member = nullptr;
  double noise_sigma = 0;
  Baseline baseline;
  double unit = 1;
  double previous = 0;
  double previous_change = 0;
  double peak = 0;

  /// The log-likelihood of `value` in any disturbance but a loss, such as a fault or switching: it
  /// returns to its baseline, stays, keeps its slope, or moves by a share of its largest excursion.
  double score_other_disturbance(double value) {
    const auto compute_density = [this](double error, double scale) {
      return noise_sigma / (std::numbers::pi * scale * (1 + error * error / (scale * scale)));
    };
    const double change = value - std::exchange(previous, value);
    const double curvature = change - std::exchange(previous_change, change);
    peak = std::max(peak, std::abs(value));
    return std::log(0.1 * compute_density(value, noise_sigma) +
                    0.1 * compute_density(change, noise_sigma) +
                    0.4 * compute_density(curvature, 2 * noise_sigma + 0.01 * peak) +
                    0.4 * compute_density(change, noise_sigma + 0.3 * peak));
  }
};

bool has_tripped(const wire::GridModel& model, const UnitStates& units, std::size_t unit) {
  return unit < units.get_states().size() && model.units(static_cast<int>(unit)).is_online() &&
         !units.get_states()[unit].is_online;
}

}  // namespace

double compute_rocof_ratio(const wire::GridModel& model, const UnitStates& units,
                           const wire::Hypothesis& source) {
  double simulated_mw_s = 0;
  double remaining_mw_s = 0;
  for (int unit = 0; unit < model.units_size(); ++unit) {
    if (model.units(unit).is_online() &&
        !(source.has_unit() && std::cmp_equal(source.unit(), unit))) {
      simulated_mw_s += model.units(unit).kinetic_energy_mw_s();
      remaining_mw_s +=
          has_tripped(model, units, unit) ? 0 : model.units(unit).kinetic_energy_mw_s();
    }
  }
  return remaining_mw_s > 0 ? simulated_mw_s / remaining_mw_s : 1;
}

struct SignatureScorer::Implementation {
  std::shared_ptr<const ResponseModel> model;
  ShedSchedule schedule;
  std::vector<double> rocof_per_mw;  ///< By hypothesis.
  SampleIndex onset_index = 0;
  SampleIndex first_index = 0;
  SampleIndex next_index = 0;
  std::array<Channel, 2> channels;
  int value_count = 0;
  double log_normalizer = 0;  ///< Of Student's density.
  double other_log_likelihood = 0;
  std::vector<Covariance> covariances;  ///< Reserved once, because tracks refer to them.
  std::vector<Track> tracks;
  /// Tracks as they were when openings may have begun. Each probability is still a logarithm.
  std::vector<LossComponent> disturbed;

  void add_tracks(Track track) {
    for (track.first_index = first_index; track.first_index <= onset_index; ++track.first_index) {
      tracks.emplace_back(track).covariance = covariances.emplace_back(track.covariance);
    }
  }

  LossComponent describe_track(const Track& track) const {
    const wire::Hypothesis& hypothesis = model->grid.hypotheses(track.hypothesis_index);
    // A poor fit widens the estimate.
    const double scale =
        std::max(1.0, (tail_freedom + track.squared_error) / (tail_freedom + value_count));
    return {.probability = track.log_prior + track.log_likelihood,
            .mean_mw = hypothesis.mean_mw() + hypothesis.sigma_mw() * track.mean[0],
            .sigma_mw = std::max(
                hypothesis.sigma_mw() * std::sqrt(scale * std::max(track.covariance(0, 0), 1e-6F)),
                track.is_tabled
                    ? 0
                    : min_relative_sigma * std::pow(track.rocof_ratio, 2) * hypothesis.mean_mw()),
            .unit = hypothesis.has_unit() ? std::optional(hypothesis.unit()) : std::nullopt,
            .is_tabled = track.is_tabled,
            .error_ratio = std::sqrt(scale),
            .hypothesis_index = track.hypothesis_index,
            .is_rescaled = track.rocof_ratio > 1};
  }

  double get_rocof_hz_per_s(const LossComponent& loss) const {
    return loss.mean_mw * rocof_per_mw[loss.hypothesis_index];
  }

  /// The fleet may have telemetry of a unit when ours is too old.
  int get_first_shed_sample(const LossComponent& loss) const {
    return schedule.get_fleet_sample((1 + threshold_margin) * get_rocof_hz_per_s(loss),
                                     loss.unit.has_value()) +
           schedule.min_breaker_count;
  }

  int get_last_shed_sample(const LossComponent& loss) const {
    return schedule.get_fleet_sample((1 - threshold_margin) * get_rocof_hz_per_s(loss),
                                     loss.is_tabled) +
           schedule.get_visible_count();
  }

  int get_overdue_sample(const LossComponent& loss) const {
    return std::min(get_last_shed_sample(loss), signature_length);
  }

  /// Openings may begin at the next sample, after which a signature no longer applies.
  void branch_tracks() {
    for (const Track& track : tracks) {
      const auto sample = static_cast<int>(next_index - track.first_index + 1);
      if (sample < schedule.jump_count + schedule.min_breaker_count) {
        continue;
      }
      LossComponent& loss = disturbed.emplace_back(describe_track(track));
      loss.is_scheduled = sample >= get_first_shed_sample(loss) &&
                          sample <= get_last_shed_sample(loss) + schedule.max_breaker_count + 1;
      // Later openings are those of relays that have found the loss overdue.
      loss.is_overdue = sample > get_last_shed_sample(loss) + 1;
      loss.probability +=
          std::log(loss.is_scheduled ? scheduled_shed_probability : unscheduled_shed_probability);
      loss.shed_sample = static_cast<int>(next_index - onset_index + 1);
      if (sample > signature_length) {
        loss.probability = track.log_prior + track.log_likelihood;
        loss.is_scheduled = false;
      }
    }
    std::erase_if(tracks, [this](const Track& track) {
      return next_index - track.first_index >= signature_length;
    });
  }

  /// Checks each recent end of a track against the sample at `index`.
  void confirm_openings(const Trace& trace, SampleIndex index) {
    const auto get_hz = [&](int age) { return trace.get_point(index - age).deviation_hz; };
    const bool has_slope = index - 4 >= onset_index + schedule.jump_count;
    const double rise_hz = get_hz(0) - get_hz(2) - (has_slope ? get_hz(2) - get_hz(4) : 0);
    // The end of a fault's phase jump is a rise too.
    const bool is_voltage_falling =
        trace.get_point(index).voltage_pu <
        trace.get_point(index - schedule.jump_count).voltage_pu - switching_sigma_pu;
    for (LossComponent& loss : disturbed) {
      const SampleIndex age = index - (onset_index + loss.shed_sample - 1);
      const double threshold_hz =
          std::max(rise_sigmas * channels[0].noise_sigma,
                   min_rise_s * loss.mean_mw * rocof_per_mw[loss.hypothesis_index]);
      loss.is_shed |= age >= 0 && rise_hz > threshold_hz && !is_voltage_falling;
      if (age == 2 && loss.is_scheduled && !loss.is_shed) {
        loss.probability += std::log(unscheduled_shed_probability / scheduled_shed_probability);
      }
      loss.is_overdue |= !loss.is_shed && index - onset_index + 1 >= get_overdue_sample(loss);
    }
  }

  void score_point(const TracePoint& point) {
    const auto elapsed = static_cast<double>(next_index - first_index + 1);
    std::array<float, 2> values{};
    std::array<State, 2> loadings{State::Zero(), State::Zero()};
    for (int index = 0; index < 2; ++index) {
      Channel& channel = channels[index];
      const Baseline& baseline = channel.baseline;
      const double value =
          (point.*channel.member - baseline.level - elapsed * baseline.slope) / channel.unit;
      other_log_likelihood += channel.score_other_disturbance(value);
      values[index] = value;
      loadings[index][factor_count + 2 * index] = baseline.level_sigma;
      loadings[index][factor_count + 2 * index + 1] = elapsed * baseline.slope_sigma;
    }
    // A signature is read once in an incident, so no cache holds it.
    for (const Track& track : tracks) {
      const SampleIndex sample = std::max<SampleIndex>(next_index - track.first_index, 0);
      __builtin_prefetch(
          &model->signatures[track.hypothesis_index][2 * sample + 1].loadings.back());
    }
    for (Track& track : tracks) {
      const SampleIndex sample = next_index - track.first_index;
      const Signature& signature = model->signatures[track.hypothesis_index];
      for (int index = 0; index < 2; ++index) {
        const double sigma = channels[index].noise_sigma;
        track.add_value(sample < 0 ? row_before_loss : signature[2 * sample + index],
                        index == 0 ? track.rocof_ratio : 1, loadings[index], values[index],
                        sigma * sigma);
      }
    }
    value_count += 2;
    const double exponent = (tail_freedom + value_count) / 2;
    log_normalizer += std::log((exponent - 1) / (tail_freedom * std::numbers::pi));
    for (Track& track : tracks) {
      track.log_likelihood = log_normalizer - other_log_likelihood -
                             std::log(track.variance_product) / 2 -
                             exponent * std::log1p(track.squared_error / tail_freedom);
    }
  }

  void prune_tracks() {
    double best = 0;
    for (const Track& track : tracks) {
      best = std::max(best, track.log_likelihood);
    }
    for (const LossComponent& loss : disturbed) {
      best = std::max(best, loss.probability);
    }
    const double threshold = best - pruning_margin;
    std::erase_if(tracks, [&](const Track& track) {  // A loss of nothing fits any quiet trace.
      const wire::Hypothesis& hypothesis = model->grid.hypotheses(track.hypothesis_index);
      const bool is_nothing = !track.is_tabled && next_index > track.first_index + 1 &&
                              -track.mean[0] * hypothesis.sigma_mw() > 0.7 * hypothesis.mean_mw();
      return is_nothing || !(track.log_likelihood > threshold);
    });
    std::erase_if(disturbed,
                  [&](const LossComponent& loss) { return loss.probability < threshold; });
  }
};

SignatureScorer::SignatureScorer(std::shared_ptr<const ResponseModel> model,
                                 const UnitStates& units, const SystemOptions& options,
                                 const Trace& trace, const Onset& onset)
    : implementation_(new Implementation{std::move(model), ShedSchedule(options)}) {
  Implementation& state = *implementation_;
  const int available_count =
      count_baseline_samples(trace, onset.index - onset.skipped_count, state.schedule.jump_count);
  const int lag = std::min(max_onset_lag, available_count / 2);
  state.onset_index = onset.index;
  state.next_index = state.first_index = onset.index - lag;
  state.channels = {Channel{&TracePoint::deviation_hz, onset.frequency_sigma_hz},
                    Channel{&TracePoint::voltage_pu, onset.voltage_sigma_pu}};
  for (Channel& channel : state.channels) {
    std::vector<double> values;
    for (int age = lag + 1; age <= available_count; ++age) {
      values.push_back(trace.get_point(onset.index - onset.skipped_count - age).*channel.member);
    }
    channel.baseline = fit_baseline(values, channel.noise_sigma);
  }
  state.channels[1].baseline.level_sigma += onset.skipped_count > 0 ? switching_sigma_pu : 0;
  state.channels[1].unit = state.channels[1].baseline.level;

  const wire::GridModel& grid = state.model->grid;
  for (const wire::Hypothesis& hypothesis : grid.hypotheses()) {
    state.rocof_per_mw.push_back(compute_rocof_per_mw(grid, units, hypothesis, options.nominal_hz));
  }
  const auto candidates = list_candidates(grid, units, to_sample_time(onset.index));
  state.tracks.reserve(candidates.size() * (lag + 1));
  state.covariances.reserve(state.tracks.capacity());
  Covariance prior{Covariance::Identity()};

  for (const Candidate& candidate : candidates) {
    const wire::Hypothesis& hypothesis = grid.hypotheses(candidate.hypothesis_index);
    if (hypothesis.has_unit() && has_tripped(grid, units, hypothesis.unit())) {
      continue;
    }
    Track track{.hypothesis_index = candidate.hypothesis_index,
                .vote_index = candidate.vote_index,
                .is_tabled = candidate.is_tabled,
                .log_prior = std::log(candidate.probability),
                .rocof_ratio = static_cast<float>(compute_rocof_ratio(grid, units, hypothesis)),
                .covariance = prior};
    track.mean[0] = (candidate.size.mean_mw - hypothesis.mean_mw()) / hypothesis.sigma_mw();
    track.covariance(0, 0) = std::pow(candidate.size.sigma_mw / hypothesis.sigma_mw(), 2);
    state.add_tracks(track);
  }
}

SignatureScorer::~SignatureScorer() = default;

void SignatureScorer::score_samples(const Trace& trace) {
  Implementation& state = *implementation_;
  for (; state.next_index <= trace.get_newest_index(); ++state.next_index) {
    state.branch_tracks();
    if (trace.get_point(state.next_index).is_valid()) {
      state.score_point(trace.get_point(state.next_index));
    }
    state.confirm_openings(trace, state.next_index);
    state.prune_tracks();
  }
}

LossPosterior SignatureScorer::compute_posterior() const {
  const Implementation& state = *implementation_;
  LossPosterior posterior{.components = state.disturbed};
  for (const Track& track : state.tracks) {
    LossComponent& loss = posterior.components.emplace_back(state.describe_track(track));
    loss.is_overdue = state.next_index - track.first_index >= state.get_overdue_sample(loss);
  }
  double total = 0;
  for (LossComponent& loss : posterior.components) {
    total += std::exp(loss.probability);
    loss.probability *= information_share;
  }
  posterior.normalize_log_probabilities();
  posterior.evidence = std::log(total);
  return posterior;
}

bool SignatureScorer::write_vote(wire::LossVote& vote) const {
  const Implementation& state = *implementation_;
  const auto best = std::ranges::max_element(state.tracks, {}, &Track::log_likelihood);
  if (best == state.tracks.end() || best->log_likelihood < -pruning_margin / 2) {
    return false;
  }
  std::vector<VoteEntry> entries(count_vote_entries(state.model->grid));
  for (const Track& track : state.tracks) {
    const VoteEntry entry = VoteEntry::encode_cost(best->log_likelihood - track.log_likelihood);
    if (entry.get_cost() < entries[track.vote_index].get_cost()) {
      entries[track.vote_index] = entry;
    }
  }
  vote.set_model_id(state.model->grid.id());
  vote.set_onset_index(state.onset_index);
  vote.set_sample_index(state.next_index - 1);
  vote.set_evidence(best->log_likelihood);
  vote.set_entries(entries.data(), entries.size() * sizeof(VoteEntry));
  return true;
}

}  // namespace zomara
