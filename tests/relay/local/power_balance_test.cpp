#include "relay/local/power_balance.hpp"

#include "relay/local/rule_fixture.hpp"

namespace zomara {
namespace {

class PowerBalance : public RuleFixture {
 protected:
  /// A feeder of 2 MW whose readings alternate by their noise, and then a step of its bus.
  double measure_relief(double voltage_pu, double load_ratio, double noise_mw = 0.002) {
    const auto get_noise_mw = [&] { return bus.get_now() % 2 == 0 ? noise_mw : -noise_mw; };
    add_samples(1s, [&](double /*age_s*/) { return Reading{0, 1, 2 + get_noise_mw()}; });
    const SampleIndex first = bus.get_now() + 1;
    add_samples(400ms, [&](double /*age_s*/) {
      return Reading{0, voltage_pu, 2 * load_ratio + get_noise_mw()};
    });
    return measure_relief_share(make_context(), first, first, bus.get_now());
  }

  double measure_deficit() const {
    return measure_deficit_mw(make_context(), {onset, onset, onset}, onset + 3, bus.get_now());
  }
};

TEST_F(PowerBalance, ReliefIsWhatTheFeederShowsForAnyExponent) {
  EXPECT_NEAR(measure_relief(0.9, 0.95), 0.05, 0.003);
  EXPECT_NEAR(measure_relief(0.9, 0.8), 0.2, 0.005);
  EXPECT_NEAR(measure_relief(1.1, 1.2), -0.2, 0.005);
}

TEST_F(PowerBalance, ReliefFollowsTheVoltageIfTheFeederIsSwitchedOrItsReadingIsHeld) {
  EXPECT_NEAR(measure_relief(0.95, 0), 0.045, 1e-4);
  EXPECT_NEAR(measure_relief(0.95, 1.5), 0.045, 1e-4);
  EXPECT_NEAR(measure_relief(0.95, 1, 0), 0.045, 1e-4);
}

TEST_F(PowerBalance, DeficitAddsTheLoadThatALowVoltageRemoves) {
  add_fall(600ms, 0.5, 0.92);
  // 52 MW slow the rotors, and the voltage has removed 7.2% of 700 MW.
  EXPECT_NEAR(measure_deficit(), (52 + 50.4) / (1 + 52.0 / 700), 1);
}

TEST_F(PowerBalance, OvervoltageExplainsAFall) {
  add_fall(600ms, 0.6, 1.1);
  EXPECT_NEAR(measure_deficit(), 0, 2);
}

TEST_F(PowerBalance, DeficitIsNegativeInARise) {
  add_fall(600ms, -0.3);
  EXPECT_NEAR(measure_deficit(), -31, 1);
}

TEST_F(PowerBalance, PeakIsTheDeficitBeforeOthersShed) {
  add_fall(1s, 0.6);
  add_shed(700ms);
  EXPECT_LT(measure_deficit(), 40);
  EXPECT_NEAR(measure_peak_deficit_mw(make_context(), {onset, onset, onset}), 59, 2);
}

}  // namespace
}  // namespace zomara
