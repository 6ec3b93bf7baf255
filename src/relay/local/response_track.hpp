#pragma once

#include "relay/local/baseline_track.hpp"
#include "relay/local/loss_prior.hpp"

namespace zomara {

/// An event can begin this many samples before the jump that shows it, or in that jump.
inline constexpr int max_onset_lag = 2;

/// What has followed the event.
enum class EventOutcome : std::uint8_t {
  none,
  /// The second step of its response: a shed or a fault's clearing.
  answered,
  /// Generation has returned, or a line has opened with the clearing.
  other
};

/// A step after an event. Its size is a share of the event's.
struct EventStep {
  EventOutcome outcome = EventOutcome::answered;
  float share = 1;
  float share_sigma = 0;
  double probability = 0;  ///< That it begins at one rough sample.
};

/// The mean and variance of each channel of the first samples of `source`, in that order.
using OnsetMoments = std::array<ValueMoments, channel_count*(max_onset_lag + 1)>;
OnsetMoments compute_onset_moments(const EventSource& source);

/// One explanation of a trace: a baseline, the response of one event and those of the steps after
/// it. It filters the size and the factors of the response, and the size and time of each step.
class ResponseTrack {
 public:
  /// A shed has at most this many rounds.
  static constexpr int max_step_count = 4;

  /// `source` must outlive the track. The event begins at `first`, which is the next sample.
  ResponseTrack(const BaselineTrack& baseline, const EventSource& source, const TrackSample& first);

  /// `step` begins at `first`, which is the next sample.
  void add_step(const EventStep& step, const TrackSample& first);

  /// The sample is at most `incident_response_length` - 1 after the onset.
  void add_sample(const TrackSample& sample);

  double get_score() const { return baseline_.score; }
  void add_score(double change) { baseline_.score += change; }

  const EventSource& get_source() const { return *source_; }
  SampleIndex get_onset_index() const { return onset_index_; }
  EventOutcome get_outcome() const { return outcome_; }
  int get_step_count() const { return step_count_; }
  bool has_fault() const { return baseline_.has_fault(); }
  PowerEstimate get_size() const;

  /// The sum of the shares of the steps.
  float get_step_share() const;

  /// Of the newest step, or of the onset if there is none.
  SampleIndex get_step_index() const {
    return step_count_ > 0 ? steps_[step_count_ - 1].index : onset_index_;
  }

  bool is_lasting_loss() const {
    return is_loss(*source_->hypothesis) && outcome_ != EventOutcome::other;
  }

  /// Its probability is 0.
  LossExplanation describe_loss() const;

 private:
  struct Step {
    SampleIndex index = 0;
    float share = 0;  ///< The response is linearized here.
  };

  float get_mean(const IncidentResponse::Rows& rows, SampleIndex age, int channel) const;
  float add_step_responses(SampleIndex index, int channel, TrackPrediction& result) const;
  TrackPrediction predict_response(SampleIndex index, int channel) const;
  void add_relief(const TrackSample& sample);
  void filter_relief(const SignatureRow& row, float relief_share, float dip_share, float count);

  BaselineTrack baseline_;
  const EventSource* source_;
  float size_score_;  ///< The source's size as a value of the response's first factor.
  SampleIndex onset_index_;
  std::array<Step, max_step_count> steps_;
  int step_count_ = 0;
  // The sums of the samples' shares over the present block of `relief_block_ages`.
  float relief_sum_ = 0;
  float dip_sum_ = 0;
  EventOutcome outcome_ = EventOutcome::none;
};

}  // namespace zomara
