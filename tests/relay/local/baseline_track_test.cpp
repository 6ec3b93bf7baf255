#include "relay/local/baseline_track.hpp"

#include <numbers>

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

constexpr ChannelValues noise{0.001F, 0.0005F};

/// Filters 100 noisy samples of `get_point`, which takes the sample's index.
template <typename Function>
BaselineTrack filter_trace(float drift, const Function& get_point) {
  Random random(1);
  Trace trace;
  std::optional<BaselineTrack> track;
  for (SampleIndex index = -pulse_count; index < 100; ++index) {
    TracePoint point = get_point(index);
    point.deviation_hz += noise[0] * random.draw_normal();
    point.voltage_pu += noise[1] * random.draw_normal();
    trace.add_point(index, point);
    if (index == 0) {
      track.emplace(TrackSample(trace, index, noise)).set_drift(drift);
    } else if (track) {
      track->add_sample(TrackSample(trace, index, noise));
    }
  }
  return track.value();
}

/// A sag from sample 40 to 50, whose end restores `share` of its angle and magnitude.
TracePoint get_sag_point(SampleIndex index, float share) {
  const float restored = index < 40 ? 1 : index < 50 ? 0 : share;
  const float pulse = index == 40 || index == 41 ? -1 : index == 50 || index == 51 ? share : 0;
  return {0.3F * pulse, 0.9F + 0.1F * restored};
}

TEST(BaselineTrack, PrefersASagWhoseEndReversesItsStart) {
  const BaselineTrack sag = filter_trace(1, [](auto index) { return get_sag_point(index, 1); });
  const BaselineTrack steps = filter_trace(1, [](auto index) { return get_sag_point(index, 0.7); });
  EXPECT_TRUE(sag.has_fault());
  EXPECT_GT(sag.score, steps.score + 5);
  EXPECT_NEAR(sag.state.get_mean(TrackState::level + 1), 0, noise[1]);
  EXPECT_NEAR(steps.state.get_mean(TrackState::level + 1), std::log(0.97), 2 * noise[1]);
}

TEST(BaselineTrack, TakesLocalSwitchingForNoFault) {
  const auto get_point = [](SampleIndex index) { return TracePoint{0, index < 40 ? 1 : 0.992F}; };
  EXPECT_FALSE(filter_trace(1, get_point).has_fault());
}

TEST(BaselineTrack, TakesAShallowSagForAFault) {
  const auto get_point = [](SampleIndex index) {
    return TracePoint{0, index < 40 || index >= 50 ? 1 : 0.992F};
  };
  EXPECT_TRUE(filter_trace(1, get_point).has_fault());
}

TEST(BaselineTrack, ScoresEachTraceBestWithItsOwnDrift) {
  const auto get_calm_point = [](SampleIndex) { return TracePoint{0, 1}; };
  const auto get_swing_point = [](SampleIndex index) {
    const auto sine = static_cast<float>(std::sin(2 * std::numbers::pi * index / 50));
    return TracePoint{0.2F * sine, 1 + 0.04F * sine};
  };
  EXPECT_GT(filter_trace(1, get_calm_point).score, filter_trace(64, get_calm_point).score + 50);
  EXPECT_GT(filter_trace(64, get_swing_point).score, filter_trace(1, get_swing_point).score + 50);
}

TEST(BaselineTrack, FindsASwingAgainAfterAStepOfFrequency) {
  const auto get_point = [](SampleIndex index) { return TracePoint{index < 40 ? 0 : -0.3F, 1}; };
  EXPECT_NEAR(filter_trace(4, get_point).state.get_mean(TrackState::level), -0.3, 3 * noise[0]);
}

}  // namespace
}  // namespace zomara
