#include "relay/local/loss_filter.hpp"

#include <deque>

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/response_track.hpp"

namespace zomara {
namespace {

/// An event can begin this many samples before the jump that shows it, or in that jump.
constexpr int max_lag = 2;

/// Tracks with no event have drifts from 1 in steps of this ratio, up to a machine's hard swing.
constexpr float drift_ratio = 6;
constexpr int drift_count = 4;

// Of all jumps, this share is a loss. The others multiply the probabilities of the model's sources,
// which makes short circuits and line openings about as common as losses, or more.
constexpr double loss_share = 0.02;
constexpr double fault_ratio = 8;
constexpr double line_ratio = 1;

/// The probability that a second step begins at one rough sample.
constexpr double outcome_probability = 0.1;

/// Main protection clears a fault in about five samples, so this share of faults lasts one more.
constexpr double fault_survival = 0.8;

/// Within sizes of this ratio a response is nearly linear. A track's prior spans one such range.
constexpr double range_ratio = 1.7;

/// The share of losses with no unit that take all unmetered generation, as of one solar plant.
constexpr double single_plant_share = 0.5;

/// The weight of a loss beyond the unmetered generation, as behind the feeders' meters.
constexpr double hidden_loss_weight = 0.02;

// Line losses hide this share of the load, and this share of a source that is far from it.
constexpr double line_loss_sigma_share = 0.01;
constexpr double remote_loss_sigma_share = 0.05;

/// A response from a few simulations is too sure of itself, so its likelihood has this exponent
/// when losses are compared.
constexpr double information_share = 0.7;

/// A loss and shed of a tenth of the load change a response about as much as the plant's ranges do.
constexpr double spread_per_shed_share = 10;

// A track is dropped this far below the best score, or beyond this many better ones.
constexpr double pruning_margin = 20;
constexpr std::size_t max_track_count = 60;

/// The width of the governors' deadband, within which frequency wanders freely.
constexpr double min_unseen_fall_hz = 0.03;

/// Each onset starts this many of its sources.
constexpr std::size_t max_onset_track_count = 40;

/// The factor by which `source` lowers frequency faster than simulated, because units have tripped.
float compute_rocof_ratio(const LossPrior& prior, const wire::Hypothesis& source) {
  double simulated_mw_s = 0;
  double remaining_mw_s = 0;
  for (int index = 0; const wire::ModelUnit& unit : prior.model->grid.units()) {
    if (!source.has_unit() || std::cmp_not_equal(source.unit(), index)) {
      simulated_mw_s += unit.is_online() ? unit.kinetic_energy_mw_s() : 0;
      remaining_mw_s += prior.units.get_states()[index].is_online ? unit.kinetic_energy_mw_s() : 0;
    }
    ++index;
  }
  return remaining_mw_s > 0 ? simulated_mw_s / remaining_mw_s : 1;
}

/// Sizes of a loss with no unit are uniform up to this.
double get_size_range_mw(const LossPrior& prior) {
  return std::max(prior.unmetered_mw, 6 * line_loss_sigma_share * prior.load_mw);
}

std::vector<EventSource> list_event_sources(const LossPrior& prior, GridTime time) {
  const float spread = 1 + spread_per_shed_share * prior.shed_mw / prior.load_mw;
  std::vector<EventSource> sources;
  for (int index = 0; const wire::Hypothesis& source : prior.model->grid.incident_sources()) {
    const IncidentResponse* response = &prior.model->incident_responses[index++];
    const float rocof_ratio = compute_rocof_ratio(prior, source);
    const auto add_source = [&](PowerEstimate size, double weight) {
      sources.push_back({&source, response, size, rocof_ratio, spread,
                         std::log(loss_share * weight * source.probability())});
    };
    const auto get_range = [](double mw) { return PowerEstimate{mw, (range_ratio - 1) * mw / 3}; };
    if (source.has_unit()) {
      if (const auto output = prior.units.predict_output(source.unit(), time);
          output && output->mean_mw > 0) {
        add_source(*output, 1);
      }
    } else if (source.has_opened_line()) {
      add_source(get_range(source.mean_mw()), line_ratio);
    } else if (source.is_short_circuit()) {
      for (int power = -2; power <= 2; ++power) {
        add_source(get_range(source.mean_mw() * std::pow(range_ratio, power)), fault_ratio / 5);
      }
    } else {
      // The ranges cover a fortieth to a quarter of the load.
      for (double mw = prior.load_mw / 4; mw > prior.load_mw / 40; mw /= range_ratio) {
        add_source(get_range(mw), std::log(range_ratio) * mw / get_size_range_mw(prior));
      }
    }
  }
  return sources;
}

}  // namespace

class LossFilter::Implementation {
 public:
  Implementation(LossPrior prior, const Trace& trace, SampleIndex jump_index)
      : prior_(std::move(prior)),
        sources_(list_event_sources(prior_, to_sample_time(jump_index))),
        noise_{static_cast<float>(prior_.frequency_sigma_hz),
               static_cast<float>(prior_.voltage_sigma_pu)},
        next_index_(jump_index - ShedSchedule::max_fault_count),
        jump_index_(jump_index),
        first_onset_index_(jump_index - max_lag) {
    // Beside large units a loss may show no jump, and the first is then that of its shed.
    const auto find_level_hz = [&](SampleIndex last) {
      return trace.find_median(&TracePoint::deviation_hz, last - max_lag, last)
          .value_or(std::nan(""));
    };
    if (find_level_hz(next_index_) - find_level_hz(jump_index - 1) > min_unseen_fall_hz) {
      first_onset_index_ = next_index_;
      next_index_ -= ShedSchedule::max_fault_count;
    }
    events_.reserve(3 * max_track_count + max_onset_track_count);
    while (!trace.get_point(next_index_).is_valid()) {
      ++next_index_;
    }
    for (int level = 0; level < drift_count; ++level) {
      swings_.emplace_back(TrackSample(trace, next_index_, noise_)).score = -level;
      swings_.back().set_drift(std::pow(drift_ratio, level));
    }
  }

  void read_samples(const Trace& trace) {
    for (; next_index_ <= trace.get_newest_index() && !has_ended_; ++next_index_) {
      const TrackSample sample(trace, next_index_, noise_);
      recent_swings_.push_front(*std::ranges::max_element(swings_, {}, &ResponseTrack::score));
      recent_swings_.resize(std::min<std::size_t>(recent_swings_.size(), max_lag + 1),
                            recent_swings_.front());
      if (sample.is_rough) {
        add_outcomes();
      }
      for (ResponseTrack& track : events_) {
        add_event_sample(track, sample);
      }
      if (next_index_ >= jump_index_ && trace.get_point(next_index_).is_jump) {
        jump_index_ = next_index_;
        restart_swings();
      }
      for (ResponseTrack& track : swings_) {
        track.add_sample(sample);
      }
      if (next_index_ >= first_onset_index_ + max_lag && next_index_ - jump_index_ <= 2 * max_lag) {
        add_onset(trace);
      }
      prune_events();
    }
  }

  LossBelief compute_belief() const {
    LossBelief belief;
    double loss_odds = 0;
    double other_odds = std::exp(-2 * pruning_margin);
    for (const ResponseTrack& track : swings_) {
      other_odds += std::exp(track.score - best_score_);
    }
    for (const ResponseTrack& track : events_) {
      const double odds = std::exp(track.score - best_score_);
      const bool is_lasting =
          is_loss(*track.get_source().hypothesis) && track.get_outcome() != EventOutcome::other;
      const std::vector<LossExplanation> losses =
          is_lasting ? weigh_sizes(track.describe_loss()) : std::vector<LossExplanation>();
      other_odds += losses.empty() ? odds : 0;
      for (LossExplanation loss : losses) {
        loss_odds += loss.probability * odds;
        loss.probability *= std::pow(odds, information_share);
        belief.explanations.push_back(loss);
      }
    }
    const double total = belief.compute_mean([](const LossExplanation&) { return 1; });
    if (!(total > 0)) {
      return {};
    }
    for (LossExplanation& loss : belief.explanations) {
      loss.probability /= total;
    }
    std::ranges::stable_sort(belief.explanations, std::greater(), &LossExplanation::probability);
    belief.evidence = std::log(loss_odds / other_odds);
    return belief;
  }

  bool is_active() const {
    return !has_ended_ && (!events_.empty() || next_index_ - jump_index_ <= 2 * max_lag);
  }

 private:
  /// Applies the unmetered generation to `loss`. Each probability is a factor on the prior. It
  /// returns nothing for a size that is no loss.
  std::vector<LossExplanation> weigh_sizes(LossExplanation loss) const {
    if (!(loss.size.mean_mw > ShedSchedule::min_loss_mw)) {
      return {};
    }
    loss.probability = 1;
    if (loss.unit) {
      return {loss};
    }
    const PowerEstimate difference{
        loss.size.mean_mw - prior_.unmetered_mw,
        std::hypot(loss.size.sigma_mw, line_loss_sigma_share * prior_.load_mw,
                   remote_loss_sigma_share * loss.size.mean_mw)};
    LossExplanation hidden = loss;
    hidden.probability = hidden_loss_weight;
    hidden.is_hidden = true;
    loss.probability = (1 - single_plant_share) * compute_probability_below(difference, 0);
    LossExplanation plant = loss;
    plant.probability =
        single_plant_share * get_size_range_mw(prior_) * compute_density_per_mw(difference, 0);
    const double gain = std::pow(loss.size.sigma_mw / difference.sigma_mw, 2);
    plant.size = {loss.size.mean_mw - gain * difference.mean_mw,
                  loss.size.sigma_mw * std::sqrt(1 - gain)};
    return {loss, plant, hidden};
  }

  static void add_event_sample(ResponseTrack& track, const TrackSample& sample) {
    track.add_sample(sample);
    const SampleIndex age = sample.index - track.get_onset_index();
    if (track.get_source().hypothesis->is_short_circuit() &&
        track.get_outcome() == EventOutcome::none && age > max_lag) {
      track.score +=
          age > CutOffContract::overdue_count ? -2 * pruning_margin : std::log(fault_survival);
    }
  }

  /// A jump can start or end a swing, so each drift may continue the best track.
  void restart_swings() {
    for (ResponseTrack& track : swings_) {
      ResponseTrack restarted = recent_swings_.front();
      restarted.set_drift(track.get_drift());
      restarted.score -= std::log(drift_count);
      track = restarted.score > track.score ? restarted : track;
    }
  }

  /// Starts the likeliest sources `max_lag` samples ago.
  void add_onset(const Trace& trace) {
    ResponseTrack start = recent_swings_.back();
    const SampleIndex onset = next_index_ - std::ssize(recent_swings_) + 1;
    // In a swing, most jumps are part of the event that caused it.
    start.score -= 2 * std::log(start.get_drift());
    if (start.score < best_score_ - pruning_margin) {
      return;
    }
    std::vector<TrackSample> samples;
    for (SampleIndex index = onset; index <= next_index_; ++index) {
      samples.emplace_back(trace, index, noise_);
    }
    std::vector<std::pair<double, const EventSource*>> sources;
    sources.reserve(sources_.size());
    for (const EventSource& source : sources_) {
      sources.emplace_back(start.screen_event(source, samples), &source);
    }
    std::ranges::sort(sources, std::greater());
    sources.resize(std::min(sources.size(), max_onset_track_count));
    for (const auto& [screened_score, source] : sources) {
      ResponseTrack& track = events_.emplace_back(start);
      track.start_event(*source, onset);
      for (const TrackSample& sample : samples) {
        add_event_sample(track, sample);
      }
    }
  }

  void add_outcomes() {
    for (std::size_t index = events_.size(); index-- > 0;) {
      if (events_[index].get_outcome() != EventOutcome::none ||
          next_index_ - events_[index].get_onset_index() <= max_lag) {
        continue;
      }
      for (const EventOutcome outcome : {EventOutcome::answered, EventOutcome::other}) {
        // A unit that has tripped does not return.
        if (outcome == EventOutcome::answered ||
            !events_[index].get_source().hypothesis->has_unit()) {
          ResponseTrack& track = events_.emplace_back(ResponseTrack(events_[index]));
          track.set_outcome(outcome, next_index_);
          track.score += std::log(outcome_probability);
        }
      }
    }
  }

  void prune_events() {
    const auto get_age = [this](const ResponseTrack& track) {
      return next_index_ - track.get_onset_index() + 1;
    };
    best_score_ = std::ranges::max_element(swings_, {}, &ResponseTrack::score)->score;
    std::vector<double> scores;
    for (const ResponseTrack& track : events_) {
      scores.push_back(track.score);
      if (track.score > best_score_) {
        best_score_ = track.score;
        has_ended_ = get_age(track) == incident_response_length;
      }
    }
    double min_score = best_score_ - pruning_margin;
    if (scores.size() > max_track_count) {
      std::ranges::nth_element(scores, scores.begin() + max_track_count, std::greater());
      min_score = std::max(min_score, scores[max_track_count]);
    }
    std::erase_if(events_, [&](const ResponseTrack& track) {
      return !(track.score > min_score) ||
             (!has_ended_ && get_age(track) == incident_response_length);
    });
  }

  LossPrior prior_;
  std::vector<EventSource> sources_;
  std::array<float, 2> noise_;
  SampleIndex next_index_;
  SampleIndex jump_index_;  ///< The newest.
  SampleIndex first_onset_index_;
  std::vector<ResponseTrack> swings_;  ///< The tracks with no event.
  std::deque<ResponseTrack>
      recent_swings_;  ///< The best of those before each sample, newest first.
  std::vector<ResponseTrack> events_;
  double best_score_ = -std::numeric_limits<double>::infinity();
  bool has_ended_ = false;
};

LossFilter::LossFilter(LossPrior prior, const Trace& trace, SampleIndex jump_index)
    : implementation_(std::make_unique<Implementation>(std::move(prior), trace, jump_index)) {}

LossFilter::~LossFilter() = default;

void LossFilter::read_samples(const Trace& trace) { implementation_->read_samples(trace); }

LossBelief LossFilter::compute_belief() const { return implementation_->compute_belief(); }

bool LossFilter::is_active() const { return implementation_->is_active(); }

}  // namespace zomara
