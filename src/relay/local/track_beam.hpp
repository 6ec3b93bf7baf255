#pragma once

#include <map>

#include "relay/local/response_track.hpp"

namespace zomara {

/// The likeliest explanations of a trace that have an event.
///
/// Anything may follow an event, such as a further loss or a reclosing. So each track is also
/// *released* at each sample: the trace is a plain swing from there on, and the explanation keeps
/// its *gain*, which is its score less the swing's. A released explanation needs no filter.
class TrackBeam {
 public:
  /// `prior` must outlive the beam.
  explicit TrackBeam(const LossPrior& prior) : prior_(prior) {}

  /// The reference lasts until `prune_tracks`.
  ResponseTrack& add_track(const BaselineTrack& baseline, const EventSource& source,
                           const TrackSample& first);

  /// Adds a track for each step that may begin at `sample`, and then `sample` to every track.
  void add_sample(const TrackSample& sample, bool may_begin_step);

  /// Drops, merges and releases tracks after `sample`. `swing_score` is the best with no event.
  void prune_tracks(const TrackSample& sample, double swing_score);

  /// `swing_score` is the logarithm of the sum over all explanations with no event.
  LossBelief compute_belief(double swing_score) const;

  double get_best_score() const { return best_score_; }

  /// The best gain of an event that is no loss, and at least 0. A later onset may follow that
  /// event.
  double get_other_gain() const { return std::max(0.0, other_gain_); }

  /// The gain below which the last pruning dropped a loss, or another event.
  double get_min_gain(bool is_loss) const { return min_gains_[is_loss ? 1 : 0]; }

  bool is_empty() const { return tracks_.empty() && !best_onset_index_; }

  /// Whether the response of the best explanation has ended.
  bool has_ended() const { return has_ended_; }

 private:
  static constexpr double infinity = std::numeric_limits<double>::infinity();

  struct ReleasedLoss {
    double gain = -infinity;
    LossExplanation explanation;
  };

  void add_steps(const ResponseTrack& track, const TrackSample& sample);
  void find_best(SampleIndex now);
  void release_track(const ResponseTrack& track);

  const LossPrior& prior_;
  std::vector<std::unique_ptr<ResponseTrack>> tracks_;
  std::map<const IncidentResponse*, ReleasedLoss> released_losses_;
  double other_gain_ = -infinity;
  double swing_score_ = 0;
  double best_score_ = 0;
  std::optional<SampleIndex> best_onset_index_;  ///< Absent if a swing or a released fault is best.
  SampleIndex gap_index_ = to_sample_index(distant_past);  ///< The newest missing sample.
  std::array<double, 2> min_gains_{-infinity, -infinity};  ///< Of other events, and of losses.
  bool has_ended_ = false;
};

}  // namespace zomara
