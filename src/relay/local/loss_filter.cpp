#include "relay/local/loss_filter.hpp"

#include <deque>

#include "relay/local/load_relief.hpp"
#include "relay/local/track_beam.hpp"

namespace zomara {
namespace {

/// Tracks with no event have drifts from 1 in steps of this ratio, up to a machine's hard swing.
constexpr float drift_ratio = 4;
constexpr int drift_count = 5;

// The logarithm of the probability that a swing takes another drift at a rough sample, and at a
// smooth one. Its track first costs score, so only one that is this much further behind is
// replaced.
constexpr double rough_switch_score = -2;
constexpr double smooth_switch_score = -6;
constexpr double switch_margin = 4;

/// The two jumps of a sag cost the calm track less score than this. Within it, events begin on that
/// track, because a swing would hide their response.
constexpr double max_sag_score = 25;

/// No event begins on a baseline that is this far below the best explanation.
constexpr double onset_margin = 30;

/// Screening underrates a source by up to this score.
constexpr double screening_margin = 4;

// Each onset starts this many losses, and this many other events.
constexpr int onset_loss_count = 24;
constexpr int onset_other_count = 40;

// In a gap, onsets and steps begin at this interval. No jump shows such an onset, so the logarithm
// of its probability is this much lower.
constexpr int gap_stride = 3;
constexpr double gap_onset_score = -1;

}  // namespace

double measure_recent_fall_hz(const Trace& trace, SampleIndex last) {
  const auto find_level_hz = [&](SampleIndex index) {
    return trace.find_median(&TracePoint::deviation_hz, index - max_onset_lag, index)
        .value_or(std::nan(""));
  };
  return find_level_hz(last - ShedSchedule::max_fault_count) - find_level_hz(last);
}

class LossFilter::Implementation {
 public:
  Implementation(LossPrior prior, const Trace& trace, SampleIndex jump_index)
      : prior_(std::move(prior)),
        noise_{static_cast<float>(prior_.frequency_sigma_hz),
               static_cast<float>(prior_.voltage_sigma_pu)},
        next_index_(jump_index - ShedSchedule::max_fault_count),
        jump_index_(jump_index),
        first_onset_index_(jump_index - max_onset_lag) {
    for (const EventSource& source : list_event_sources(prior_, to_sample_time(jump_index))) {
      sources_.push_back({source, compute_onset_moments(source),
                          source.log_prior + compute_log_size_weight(prior_, source, source.size)});
    }
    // Beside large units a loss may show no jump, and the first is then that of its shed.
    if (measure_recent_fall_hz(trace, jump_index - 1) > max_wander_hz) {
      first_onset_index_ = next_index_;
      next_index_ -= ShedSchedule::max_fault_count;
    }
    const auto find_earlier_value = [&](float TracePoint::*member) {
      const double value =
          trace.find_median(member, next_index_, first_onset_index_ - 1).value_or(0);
      return value > 0 ? static_cast<float>(value) : std::nanf("");
    };
    earlier_load_mw_ = find_earlier_value(&TracePoint::load_mw);
    earlier_voltage_pu_ = find_earlier_value(&TracePoint::voltage_pu);
    while (!trace.get_point(next_index_).is_valid()) {
      ++next_index_;
    }
    for (int level = 0; level < drift_count; ++level) {
      swings_.emplace_back(TrackSample(trace, next_index_, noise_)).score = -level;
      swings_.back().set_drift(std::pow(drift_ratio, level));
    }
  }

  void read_samples(const Trace& trace) {
    for (; next_index_ <= trace.get_newest_index() && !beam_.has_ended(); ++next_index_) {
      const TrackSample sample = read_sample(trace, next_index_);
      record_baseline(sample);
      gap_count_ = sample.is_valid ? 0 : gap_count_ + 1;
      if (next_index_ >= jump_index_ && trace.get_point(next_index_).is_jump) {
        jump_index_ = next_index_;
      }
      const bool is_gap_stride = gap_count_ % gap_stride == 0;
      beam_.add_sample(sample, sample.is_valid ? sample.is_rough : is_gap_stride);
      switch_swings(sample.is_rough ? rough_switch_score : smooth_switch_score);
      for (BaselineTrack& track : swings_) {
        track.add_sample(sample);
      }
      if (next_index_ >= first_onset_index_ + max_onset_lag &&
          (is_onset_in_gap() ? is_gap_stride : is_near_jump())) {
        add_onset(trace);
      }
      beam_.prune_tracks(sample, get_best_swing().score);
    }
  }

  LossBelief compute_belief() const {
    const double best_score = get_best_swing().score;
    double odds = 0;
    for (const BaselineTrack& track : swings_) {
      odds += std::exp(track.score - best_score);
    }
    return beam_.compute_belief(best_score + std::log(odds));
  }

  bool is_active() const { return !beam_.has_ended() && (!beam_.is_empty() || is_near_jump()); }

 private:
  struct ScreenedSource {
    EventSource source;
    OnsetMoments moments;
    double log_prior = 0;  ///< With the weight of its size.
  };

  TrackSample read_sample(const Trace& trace, SampleIndex index) const {
    TrackSample sample(trace, index, noise_);
    if (is_load_measured(trace, index)) {
      sample.relief_share = 1 - trace.get_point(index).load_mw / earlier_load_mw_;
      sample.dip_share = 1 - trace.get_point(index).voltage_pu / earlier_voltage_pu_;
    }
    return sample;
  }

  bool is_near_jump() const { return next_index_ - jump_index_ <= SampleIndex{2} * max_onset_lag; }
  bool is_onset_in_gap() const { return gap_count_ > max_onset_lag; }

  const BaselineTrack& get_best_swing() const {
    return *std::ranges::max_element(swings_, {}, &BaselineTrack::score);
  }

  /// Keeps the baseline on which an event would begin at `sample`.
  void record_baseline(const TrackSample& sample) {
    const BaselineTrack& best = get_best_swing();
    const BaselineTrack& calm = swings_.front();
    BaselineTrack& baseline =
        baselines_.emplace_back(calm.score > best.score - max_sag_score ? calm : best);
    // In a swing, most jumps are part of the event that caused it.
    baseline.score += earlier_gain_ - 2 * std::log(baseline.get_drift());
    if (std::ssize(baselines_) > max_onset_lag + 1) {
      baselines_.pop_front();
    }
    if (!sample.is_rough && !is_near_jump()) {
      earlier_gain_ = beam_.get_other_gain();
    }
  }

  /// Lets each drift above 1 continue the best swing, at the cost of `switch_score`.
  void switch_swings(double switch_score) {
    const BaselineTrack& best = get_best_swing();
    for (int level = 1; level < drift_count; ++level) {
      if (BaselineTrack& track = swings_[level];
          track.score < best.score + switch_score - switch_margin) {
        track = best;
        track.set_drift(std::pow(drift_ratio, level));
        track.score += switch_score;
      }
    }
  }

  /// Starts the likeliest sources `max_onset_lag` samples ago.
  void add_onset(const Trace& trace) {
    BaselineTrack& baseline = baselines_.front();
    if (baseline.score < beam_.get_best_score() - onset_margin ||
        std::ssize(baselines_) <= max_onset_lag) {
      return;
    }
    baseline.score += is_onset_in_gap() ? gap_onset_score : 0;
    std::vector<TrackSample> samples;
    for (SampleIndex index = next_index_ - max_onset_lag; index <= next_index_; ++index) {
      samples.push_back(read_sample(trace, index));
    }
    const double baseline_gain = baseline.score - get_best_swing().score;
    std::vector<std::pair<double, const EventSource*>> ranking;
    for (const auto& [source, moments, log_prior] : sources_) {
      // A fault that makes a gap is beyond the simulated ones, and a swing explains it.
      if (is_onset_in_gap() && !is_loss(*source.hypothesis)) {
        continue;
      }
      const double gain = baseline_gain + log_prior + baseline.screen_samples(samples, moments);
      if (gain > beam_.get_min_gain(is_loss(*source.hypothesis)) - screening_margin) {
        ranking.emplace_back(gain, &source);
      }
    }
    std::ranges::sort(ranking, std::greater());
    int loss_count = 0;
    int other_count = 0;
    for (const auto& [gain, source] : ranking) {
      if (is_loss(*source->hypothesis) ? ++loss_count <= onset_loss_count
                                       : ++other_count <= onset_other_count) {
        ResponseTrack& track = beam_.add_track(baseline, *source, samples.front());
        for (const TrackSample& sample : samples) {
          track.add_sample(sample);
        }
      }
    }
  }

  LossPrior prior_;
  std::vector<ScreenedSource> sources_;
  ChannelValues noise_;
  float earlier_load_mw_ = 0;  ///< Before the first onset. NaN unless the feeder imports.
  float earlier_voltage_pu_ = 0;
  SampleIndex next_index_;
  SampleIndex jump_index_;  ///< The newest.
  SampleIndex first_onset_index_;
  int gap_count_ = 0;                    ///< The consecutive missing samples.
  std::vector<BaselineTrack> swings_;    ///< The tracks with no event, by drift.
  std::deque<BaselineTrack> baselines_;  ///< For an onset at each recent sample, oldest first.
  double earlier_gain_ = 0;              ///< Of a fault before the newest jump.
  TrackBeam beam_{prior_};
};

LossFilter::LossFilter(LossPrior prior, const Trace& trace, SampleIndex jump_index)
    : implementation_(std::make_unique<Implementation>(std::move(prior), trace, jump_index)) {}

LossFilter::~LossFilter() = default;

void LossFilter::read_samples(const Trace& trace) { implementation_->read_samples(trace); }

LossBelief LossFilter::compute_belief() const { return implementation_->compute_belief(); }

bool LossFilter::is_active() const { return implementation_->is_active(); }

}  // namespace zomara
