#include "relay/local/bus_monitor.hpp"

#include <gtest/gtest.h>

#include "relay/local/rule_fixture.hpp"

namespace zomara {
namespace {

using BusMeasurements = RuleFixture;

TEST_F(BusMeasurements, ImbalanceIsInertiaTimesTheFallDespiteASwing) {
  add_samples(3s, [](double age_s) { return Reading{-0.3 * age_s + make_swing_hz(age_s, 0.05)}; });
  // Load damping covers 14 MW for each Hz of the mean deviation.
  EXPECT_NEAR(bus.measure_imbalance_mw(incident.model, onset, bus.get_now()), 30 + 14 * 0.43, 1);
  EXPECT_NEAR(bus.measure_swing_hz(onset, bus.get_now()), 0.05, 0.01);
}

TEST_F(BusMeasurements, AbruptRiseOfVoltageIsAClearing) {
  add_samples(100ms, [](double /*age_s*/) { return Reading{0, 0.85}; });
  add_steady_samples(100ms);
  EXPECT_GE(bus.get_clearing_index(), onset + 5);
}

TEST_F(BusMeasurements, ExcitersThatRestoreTheVoltageAreNoClearing) {
  add_samples(1s, [](double age_s) {
    return Reading{0, 0.9 + 0.1 * std::cos(2 * std::numbers::pi * age_s)};
  });
  EXPECT_LT(bus.get_clearing_index(), onset);
}

TEST_F(BusMeasurements, UndervoltageIsAFaultButADropoutIsNot) {
  add_blocked_samples(60ms, 0);
  add_steady_samples(200ms);
  EXPECT_LT(bus.get_clearing_index(), onset);
  add_blocked_samples(60ms, 0.4);
  EXPECT_EQ(bus.get_clearing_index(), bus.get_now());
}

TEST_F(BusMeasurements, OnlyMissingSamplesAreAPause) {
  add_blocked_samples(500ms, 0.4);
  add_steady_samples(100ms);
  EXPECT_LT(bus.get_resumption_index(), onset);
  bus.add_sample(bus.get_now() + count_samples(500ms), 0, 1);
  EXPECT_EQ(bus.get_resumption_index(), bus.get_now());
}

TEST_F(BusMeasurements, TellsTheJumpOfALossFromThatOfAShed) {
  add_fall(600ms, 0.5, 0.95);
  EXPECT_EQ(bus.get_disturbance().onset_index, onset);
  EXPECT_EQ(bus.find_shed_jump(onset - 10), std::nullopt);
  const SampleIndex shed_index = bus.get_now() + 1;
  add_shed(200ms);
  EXPECT_EQ(bus.find_shed_jump(onset), shed_index);
  EXPECT_EQ(bus.get_disturbance().onset_index, onset);
  EXPECT_EQ(bus.get_disturbance().clear_index, onset);
}

TEST_F(BusMeasurements, DisturbanceIsClearAfterItsFaultAndKeepsItsSeries) {
  add_blocked_samples(300ms, 0.4);
  add_steady_samples(700ms);
  EXPECT_EQ(bus.get_disturbance().onset_index, onset);
  EXPECT_EQ(bus.get_disturbance().clear_index, onset + count_samples(300ms));
  add_fall(200ms, 1, 0.95);
  EXPECT_EQ(bus.get_disturbance().onset_index, onset + count_samples(1s));
  EXPECT_EQ(bus.get_disturbance().series_index, onset);
}

TEST_F(BusMeasurements, FallStartsAtTheLastSampleNearThePeak) {
  add_steady_samples(500ms);
  add_fall(1s, 0.5);
  // The level takes 100 ms to fall by the margin, and is 60 ms old.
  EXPECT_NEAR(bus.find_fall_start(onset, 0.05) - onset, count_samples(660ms), 2);
}

}  // namespace
}  // namespace zomara
