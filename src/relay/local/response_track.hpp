#pragma once

#include <Eigen/Core>
#include <span>

#include "model/trace/trace.hpp"
#include "relay/local/loss_belief.hpp"

namespace zomara {

/// One simulated event at one size.
struct EventSource {
  const wire::Hypothesis* hypothesis = nullptr;
  const IncidentResponse* response = nullptr;
  PowerEstimate size;
  float rocof_ratio = 1;  ///< Multiplies the response's frequency, if units have tripped since.
  float spread = 1;       ///< Multiplies its variation, because the grid has changed since.
  double log_prior = 0;
};

/// What has followed the event.
enum class EventOutcome : std::uint8_t {
  none,
  /// The second step of its response: a shed, a fault's clearing or a line's reclosing.
  answered,
  /// Generation has returned, or a line has opened with the clearing.
  other
};

/// One sample. Each array has the frequency in Hz, and then the voltage's logarithm.
struct TrackSample {
  TrackSample(const Trace& trace, SampleIndex sample_index, const std::array<float, 2>& sigmas);

  SampleIndex index;
  std::array<float, 2> values;
  std::array<float, 2> noise;
  std::array<float, 2> roughness;  ///< The size of a recent jump, and so of an outlier.
  bool is_valid;
  bool is_rough = false;  ///< A second step may begin here.
};

/// One explanation of a trace: a Kalman filter over a drifting baseline and, once it has an event,
/// over the size and the factors of that event's response. Jumps that it does not explain count as
/// outliers, so a line fault or local switching needs no explanation of its own.
class ResponseTrack {
 public:
  /// Begins near the values of `first`, with no event.
  explicit ResponseTrack(const TrackSample& first);

  /// `drift` multiplies the wander of the baseline. A large one explains any swing, but loosely.
  void set_drift(float drift) { drift_ = drift; }
  float get_drift() const { return drift_; }

  /// `source` must outlive the track. Each takes effect at sample `index`, which is the next.
  void start_event(const EventSource& source, SampleIndex index);
  void set_outcome(EventOutcome outcome, SampleIndex index);

  /// With an event, the sample is at most `incident_response_length` - 1 after its onset.
  void add_sample(const TrackSample& sample);

  /// Approximates what `samples` would add to the score if `source` began at the first of them. It
  /// ignores their correlation, and costs a twentieth of filtering them.
  double screen_event(const EventSource& source, std::span<const TrackSample> samples) const;

  /// Its probability is 0.
  LossExplanation describe_loss() const;

  const EventSource& get_source() const { return *source_; }
  SampleIndex get_onset_index() const { return onset_index_; }
  EventOutcome get_outcome() const { return outcome_; }

  /// The logarithm of the prior probability times the likelihood.
  double score = 0;

 private:
  /// The first states are the relative error of the size and the other factors of the response.
  enum StateIndex : std::uint8_t {
    level_state = factor_count,  ///< Of the baselines, as in `TrackSample`.
    voltage_state,
    slope_state,  ///< Their changes for each sample.
    voltage_slope_state,
    curvature_state,  ///< The change of `slope_state`.
    residual_state,
    voltage_residual_state,
    rocof_state,
    share_state,   ///< The relative error of the second step's size,
    timing_state,  ///< its delay in samples,
    spread_state,  ///< its further spread over the adjacent samples,
    late_state,    ///< and the share of it that comes in later rounds.
    state_size
  };
  using State = Eigen::Matrix<float, state_size, 1>;

  /// A value is `mean` plus `loadings` times the state, plus white noise.
  struct Prediction {
    float mean = 0;
    State loadings = State::Zero();
    float variance = 0;
  };

  Prediction predict_response(SampleIndex index, int channel) const;
  float get_mean(const SignatureRow& row) const;
  void advance_state();
  void add_value(const TrackSample& sample, int channel);

  State mean_ = State::Zero();
  Eigen::Matrix<float, state_size, state_size> covariance_;
  const EventSource* source_ = nullptr;
  float size_score_ = 0;  ///< The source's size as a value of the response's first factor.
  SampleIndex onset_index_ = 0;
  SampleIndex outcome_index_ = 0;
  EventOutcome outcome_ = EventOutcome::none;
  float drift_ = 1;
  float outlier_probability_ = 0;  ///< Of the newest value.
  bool has_fault_ = false;
};

}  // namespace zomara
