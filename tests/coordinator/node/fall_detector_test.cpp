#include "coordinator/node/fall_detector.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};

/// Returns `SwitchingContext::last_fall` after 40 s of an oscillation. At `loss_s`, frequency also
/// falls by `loss_hz` within 0.4 s, and then recovers.
GridTime find_last_fall(double amplitude_hz, double period_s, double loss_s, double loss_hz) {
  FallDetector detector(50);
  for (Duration time = 0s; time < 40s; time += sample_period) {
    const double elapsed_s = std::max(to_seconds(time) - loss_s, 0.0);
    detector.add_sample(
        start_time + time,
        50 + amplitude_hz * std::sin(2 * std::numbers::pi * to_seconds(time) / period_s) -
            loss_hz * std::min(elapsed_s / 0.4, std::exp((0.4 - elapsed_s) / 10)));
  }
  SwitchingContext context;
  detector.describe_falls(context);
  return context.last_fall;
}

TEST(FallDetector, TellsASmallLossFromAnOscillationAtEveryPhase) {
  for (const double amplitude_hz : {0.0, 0.02, 0.05, 0.1, 0.15}) {
    for (const double period_s : {0.7, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, 9.0}) {
      SCOPED_TRACE(testing::Message() << amplitude_hz << " Hz, period " << period_s << " s");
      EXPECT_LT(find_last_fall(amplitude_hz, period_s, 0, 0), start_time + 20s);
      for (int phase = 0; phase < 12; ++phase) {
        EXPECT_GT(find_last_fall(amplitude_hz, period_s, 25 + period_s * phase / 12, 0.05),
                  start_time + 25s)
            << "phase " << phase;
      }
    }
  }
}

TEST(FallDetector, SeesASmallLossSoonAfterALargerSwing) {
  FallDetector detector(50);
  for (Duration time = 0s; time < 40s; time += sample_period) {
    const auto compute_fall_hz = [&](double loss_s, double loss_hz) {
      const double elapsed_s = std::max(to_seconds(time) - loss_s, 0.0);
      return loss_hz * std::min(elapsed_s / 0.4, std::exp(0.4 - elapsed_s));
    };
    detector.add_sample(start_time + time,
                        50 - compute_fall_hz(20, 0.15) - compute_fall_hz(30, 0.05));
  }
  SwitchingContext context;
  detector.describe_falls(context);
  EXPECT_GT(context.last_fall, start_time + 30s);
}

/// Returns `SwitchingContext::last_fall` after `duration` of 50 Hz plus
/// `compute_offset_hz(time_s)`.
GridTime find_last_fall(Duration duration, const std::function<double(double)>& compute_offset_hz) {
  FallDetector detector(50);
  for (Duration time = 0s; time < duration; time += sample_period) {
    detector.add_sample(start_time + time, 50 + compute_offset_hz(to_seconds(time)));
  }
  SwitchingContext context;
  detector.describe_falls(context);
  return context.last_fall;
}

/// A fall by 1 within 0.4 s, and a recovery with a time constant of 1 s.
double compute_loss_response(double elapsed_s) {
  return elapsed_s < 0 ? 0 : -std::min(elapsed_s / 0.4, std::exp(0.4 - elapsed_s));
}

/// The governors' damped oscillation and the secondary control after a shed that exceeds the loss.
double compute_overshed_response_hz(double elapsed_s) {
  return elapsed_s < 0
             ? 0
             : 0.2 * std::exp(-elapsed_s / 15) -
                   0.2 * std::exp(-elapsed_s / 14) * std::cos(2 * std::numbers::pi * elapsed_s / 8);
}

TEST(FallDetector, SeesASecondLossAtEveryDelay) {
  for (const double second_hz : {0.05, 0.1, 0.15}) {
    for (int delay_s = 2; delay_s <= 17; ++delay_s) {
      const auto compute_offset_hz = [&](double time_s) {
        return 0.15 * compute_loss_response(time_s - 20) +
               second_hz * compute_loss_response(time_s - 20 - delay_s);
      };
      EXPECT_GT(find_last_fall(40s, compute_offset_hz), start_time + 20s + delay_s * 1s)
          << second_hz << " Hz after " << delay_s << " s";
    }
  }
}

TEST(FallDetector, SeesASmallLossAtEveryPhaseOfTheOscillationAfterAShed) {
  for (int delay_s = 6; delay_s <= 20; ++delay_s) {
    const auto compute_offset_hz = [&](double time_s) {
      return 0.15 * compute_loss_response(time_s - 20) + compute_overshed_response_hz(time_s - 20) +
             0.05 * compute_loss_response(time_s - 20 - delay_s);
    };
    EXPECT_GT(find_last_fall(45s, compute_offset_hz), start_time + 20s + delay_s * 1s) << delay_s;
  }
}

TEST(FallDetector, SeesASmallLossInADecayingOscillation) {
  for (int delay_s = 3; delay_s <= 15; ++delay_s) {
    const auto compute_offset_hz = [&](double time_s) {
      const double elapsed_s = std::max(time_s - 20, 0.0);
      return -0.2 * std::exp(-elapsed_s / 6) * std::sin(std::numbers::pi * elapsed_s) +
             0.05 * compute_loss_response(elapsed_s - delay_s);
    };
    EXPECT_GT(find_last_fall(40s, compute_offset_hz), start_time + 20s + delay_s * 1s) << delay_s;
  }
}

TEST(FallDetector, SeesALossThatIsAsDeepAsTwoRecentSwings) {
  for (int loss_s = 27; loss_s <= 50; ++loss_s) {
    const auto compute_offset_hz = [&](double time_s) {
      return 0.15 * (compute_loss_response(time_s - 20) + compute_loss_response(time_s - 25) +
                     compute_loss_response(time_s - loss_s));
    };
    for (const Duration delay : {2s, 15s}) {
      EXPECT_GT(find_last_fall(loss_s * 1s + delay, compute_offset_hz), start_time + loss_s * 1s)
          << loss_s;
    }
  }
}

TEST(FallDetector, IgnoresThePhaseJumpOfAUnitsStartWhileFrequencySettles) {
  for (const int sample_count : {1, 2, 3}) {
    for (int start_s = 34; start_s <= 44; ++start_s) {
      const auto compute_offset_hz = [&](double time_s) {
        const auto index = std::lround((time_s - start_s) / to_seconds(sample_period));
        return 0.15 * compute_loss_response(time_s - 20) +
               compute_overshed_response_hz(time_s - 20) / 2 +
               (index >= 0 && index < sample_count ? 0.015 : 0);
      };
      EXPECT_LT(find_last_fall(55s, compute_offset_hz), start_time + start_s * 1s)
          << sample_count << " samples at " << start_s << " s";
    }
  }
}

TEST(FallDetector, IgnoresAPhaseJumpInASlowDecline) {
  const auto compute_offset_hz = [](double time_s) {
    return 0.07 * std::cos(std::numbers::pi * std::clamp((time_s - 20) / 4, 0.0, 1.0)) +
           (std::abs(time_s - 21.76) < 0.03 ? 0.015 : 0);
  };
  EXPECT_LE(find_last_fall(40s, compute_offset_hz), start_time);
}

TEST(FallDetector, IgnoresASlowDeclineToANewMinimum) {
  // Its rate is at most 0.047 Hz/s, and `min_fall_rate_per_s` is 0.08 Hz/s.
  const auto compute_offset_hz = [](double time_s) {
    return 0.06 * std::cos(std::numbers::pi * std::clamp((time_s - 20) / 4, 0.0, 1.0));
  };
  EXPECT_LE(find_last_fall(40s, compute_offset_hz), start_time);
}

TEST(FallDetector, IgnoresAPeriodicLoadPulseAfterTwoCyclesAndTwentySeconds) {
  for (const double period_s : {3.0, 6.0, 10.0, 15.0}) {
    const auto compute_offset_hz = [&](double time_s) {
      return 0.15 * compute_loss_response(std::fmod(time_s, period_s) - 1);
    };
    EXPECT_LT(find_last_fall(90s, compute_offset_hz),
              start_time + from_seconds(std::max(2 * period_s + 3, 20.0)))
        << period_s;
  }
}

TEST(FallDetector, SeesAFallAcrossAShortGapAndAssumesOneInALongGap) {
  FallDetector detector(50);
  SwitchingContext context;
  detector.add_sample(start_time, 50);
  detector.add_sample(start_time + 900ms, 50);
  detector.describe_falls(context);
  EXPECT_LE(context.last_fall, start_time);
  detector.add_sample(start_time + 1800ms, 49.9);
  detector.describe_falls(context);
  EXPECT_EQ(context.last_fall, start_time + 1800ms);
  detector.add_sample(start_time + 30s, 49.9);
  detector.describe_falls(context);
  EXPECT_GT(context.last_fall, start_time + 29s);
}

}  // namespace
}  // namespace zomara
