#pragma once

#include <span>

#include "model/trace/trace.hpp"
#include "relay/local/track_state.hpp"

namespace zomara {

/// A jump of phase disturbs this many samples, with the spread of the breakers.
inline constexpr int pulse_count = 4;

using ChannelValues = std::array<float, channel_count>;

/// One sample, as every track reads it.
struct TrackSample {
  TrackSample(const Trace& trace, SampleIndex sample_index, const ChannelValues& sigmas);

  SampleIndex index;
  ChannelValues values;
  ChannelValues noise;
  ChannelValues roughness;  ///< The size of a recent jump, and so of an outlier.
  // How far the feeder's load and the voltage are below their earlier values, as shares of those.
  float relief_share = std::numeric_limits<float>::quiet_NaN();  ///< NaN if it is not measured.
  float dip_share = 0;
  bool is_valid;
  bool is_rough = false;   ///< A step may begin here.
  bool is_rising = false;  ///< That step may be a shed.
};

/// What an event adds to one value: `mean`, `loadings` times the unknowns, and white noise.
struct TrackPrediction {
  float mean = 0;
  TrackState::Vector loadings = TrackState::Vector::Zero();
  float variance = 0;
};

/// The mean and variance of what an event adds to one value.
struct ValueMoments {
  float mean = 0;
  float variance = 0;
};

/// A Kalman filter of the frequency and voltage that a bus would have with no event. They wander or
/// swing. A jump that nothing explains is a run of outliers, so local switching and a sag need no
/// explanation of their own.
class BaselineTrack {
 public:
  /// The standard deviation of each `TrackState::residual`. It is below 1 because training widens
  /// every range of the plant.
  static constexpr float residual_sigma = 0.65F;

  /// Begins near the values of `first`, with a drift of 1.
  explicit BaselineTrack(const TrackSample& first);

  /// With a `drift` of 1 the baselines only wander. A larger one starts a swing in proportion to
  /// it, which explains any smooth curve, but loosely.
  void set_drift(float drift);
  float get_drift() const { return drift_; }

  /// The voltage steps at the next sample, as a line's opening steps it, and a swing begins.
  void expect_switching();

  void add_sample(const TrackSample& sample,
                  std::array<TrackPrediction, channel_count> predictions = {});

  /// Approximates what `samples`, which are the next ones, would add to the score. `moments` has
  /// each channel of each sample. It ignores their correlation, and is far faster than filtering.
  double screen_samples(std::span<const TrackSample> samples,
                        std::span<const ValueMoments> moments) const;

  /// Whether the voltage has had a step or a gap that no prediction explains.
  bool has_fault() const { return has_fault_; }

  TrackState state;
  double score = 0;  ///< The logarithm of the prior probability times the likelihood.

 private:
  /// The outliers since the first of a sag.
  struct Sag {
    ChannelValues squares{};  ///< The sum of their squares.
    int remaining_count = 0;  ///< It may end within this many samples. 0 in its first jump.
    bool has_gap = false;
  };

  void advance_state();
  void add_value(const TrackSample& sample, int channel, TrackPrediction& prediction);
  float compute_outlier_prior(float previous_probability) const;
  void add_outlier(int channel, float error, float probability);
  bool test_sag_end();
  void end_jump();
  void end_sag();

  float drift_ = 1;
  float outlier_probability_ = 0;  ///< Of the newest sample.
  int jump_count_ = 0;             ///< The consecutive samples that are outliers or missing.
  Sag sag_;
  bool has_fault_ = false;
};

}  // namespace zomara
