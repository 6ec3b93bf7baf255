#include "relay/supervision/sample_supervisor.hpp"

#include <cmath>

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

using enum SampleQuality;

class Supervision : public testing::Test {
 protected:
  Supervision() { add_samples(1s, 50, 1); }

  /// Adds a healthy sensor's noise to both values.
  SampleQuality classify_reading(double frequency_hz, double voltage_pu) {
    return supervisor.classify_sample({.frequency_hz = frequency_hz + 0.001 * random.draw_normal(),
                                       .voltage_pu = add_voltage_noise(voltage_pu)});
  }

  double add_voltage_noise(double voltage_pu) { return voltage_pu + 0.0005 * random.draw_normal(); }

  void add_samples(Duration duration, double frequency_hz, double voltage_pu) {
    for (; duration > 0s; duration -= sample_period) {
      classify_reading(frequency_hz, voltage_pu);
    }
  }

  Random random{1};
  SampleSupervisor supervisor{SystemOptions()};
};

TEST_F(Supervision, BlocksBelowTheUndervoltageSetting) {
  for (const double setting_pu : {0.5, 0.8}) {
    supervisor = SampleSupervisor({.undervoltage_pu = setting_pu});
    EXPECT_EQ(classify_reading(50, setting_pu - 0.01), blocked);
    EXPECT_EQ(classify_reading(50, setting_pu + 0.01), valid);
  }
}

TEST_F(Supervision, DetectsAVoltageCollapseOnlyInAConstantUndervoltageAtALowFrequency) {
  // Voltage starts at 0.45 pu, and changes by the factor `ratio_per_s` in each second.
  const auto has_collapse = [&](double duration_s, double frequency_hz, double ratio_per_s) {
    add_samples(1s, 50, 1);
    bool is_detected = false;
    for (Duration age = 0s; age < from_seconds(duration_s); age += sample_period) {
      EXPECT_EQ(classify_reading(frequency_hz, 0.45 * std::pow(ratio_per_s, to_seconds(age))),
                blocked);
      is_detected |= supervisor.has_voltage_collapse();
    }
    return is_detected;
  };
  EXPECT_TRUE(has_collapse(0.6, 49.7, 0.85));
  EXPECT_FALSE(has_collapse(0.54, 49.7, 1)) << "a line fault with backup clearing";
  EXPECT_FALSE(has_collapse(2, 49.9, 1)) << "frequency in the steady band";
  EXPECT_FALSE(has_collapse(2, 0, 1)) << "no frequency reading";
  EXPECT_FALSE(has_collapse(2, 49.7, 0.4)) << "a bus without a source";
  EXPECT_FALSE(has_collapse(1, 49.7, 1.4)) << "recovery from a fault";
}

TEST_F(Supervision, BlocksAnImpossibleValueAndAcceptsTheNextSample) {
  for (const double value : {std::nan(""), HUGE_VAL, -HUGE_VAL, 0.0, -50.0, 40.0, 60.0, 99999.0}) {
    EXPECT_EQ(classify_reading(value, 1), blocked) << value;
    EXPECT_EQ(classify_reading(50, value), blocked) << value;
    EXPECT_EQ(classify_reading(50, 1), valid) << value;
  }
}

TEST_F(Supervision, AcceptsARealFallAtAnyRateAndResolution) {
  for (const double rocof_hz_per_s : {0.05, 0.5, 2.0, 4.0}) {
    for (const double resolution_hz : {1e-6, 0.01}) {
      supervisor = SampleSupervisor(SystemOptions());
      add_samples(1s, 50, 1);
      for (int index = 0; rocof_hz_per_s * 0.02 * index < 2.5; ++index) {
        const double frequency_hz = 50 - rocof_hz_per_s * 0.02 * index;
        const Sample sample{
            .frequency_hz = resolution_hz * std::round(frequency_hz / resolution_hz),
            .voltage_pu = add_voltage_noise(0.95)};
        ASSERT_EQ(supervisor.classify_sample(sample), valid) << rocof_hz_per_s << " Hz/s";
      }
    }
  }
}

TEST_F(Supervision, BlocksAReadingThatJumpsAndSticks) {
  for (int index = 0; index < 500; ++index) {
    const SampleQuality quality =
        supervisor.classify_sample({.frequency_hz = 48, .voltage_pu = add_voltage_noise(1)});
    // The shortest fixed stage needs four samples.
    ASSERT_TRUE(index < 3 || quality == blocked) << index;
  }
  EXPECT_TRUE(supervisor.has_alarm());
}

TEST_F(Supervision, AcceptsAConstantReadingInTheSteadyBand) {
  for (int index = 0; index < 500; ++index) {
    ASSERT_EQ(supervisor.classify_sample({.frequency_hz = 50, .voltage_pu = 1}), valid);
  }
}

TEST_F(Supervision, BlocksANoisySensorUntilItRecovers) {
  for (int index = 0; index < 500; ++index) {
    const SampleQuality quality = classify_reading(50 + 0.5 * random.draw_normal(), 1);
    ASSERT_TRUE(index < 25 || quality == blocked) << index;
  }
  add_samples(1s, 50, 1);
  EXPECT_EQ(classify_reading(50, 1), valid);
}

TEST_F(Supervision, AcceptsThePhaseJumpsOfAFaultAndItsClearing) {
  for (const double deviation_hz : {-0.4, -1.2, -0.4, 0.0, 0.0, 0.4, 1.2, 0.4, 0.0, 0.0}) {
    EXPECT_EQ(classify_reading(50 + deviation_hz, 0.95), valid);
  }
}

TEST_F(Supervision, NeverAcceptsTheFrequencyOfADecayingBus) {
  for (const double time_constant_s : {0.1, 0.2, 1.0}) {
    add_samples(30s, 50, 1);
    for (int index = 0; index < 100; ++index) {
      const double voltage_pu = std::exp(-0.02 * index / time_constant_s);
      const SampleQuality quality = classify_reading(50 - 0.04 * index, voltage_pu);
      ASSERT_TRUE(voltage_pu > 0.85 || quality != valid) << voltage_pu;
    }
  }
}

TEST_F(Supervision, AcceptsALowVoltageThatIsSteady) {
  add_samples(200ms, 50, 0.8);
  EXPECT_EQ(classify_reading(50, 0.8), valid);
}

TEST_F(Supervision, RaisesAnAlarmOnlyWhileAFailureLasts) {
  add_samples(500ms, 0, 0);
  EXPECT_FALSE(supervisor.has_alarm());
  add_samples(1h, 0, 0);
  EXPECT_TRUE(supervisor.has_alarm());
  add_samples(5s, 50, 1);
  EXPECT_FALSE(supervisor.has_alarm());
}

}  // namespace
}  // namespace zomara
