#include "concentrator/decision/closed_loop.hpp"

namespace zomara {
namespace {

/// Each test runs with unit meters and without.
class StepClassification : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(UnitMeters, StepClassification, testing::Bool());

std::string format_sag(double at_s, std::string_view substation, double voltage_pu,
                       double phase_deg, double duration_s) {
  return fmt::format(
      "{{at_s = {}, type = 'voltage_sag', substation = '{}', voltage_pu = {}, phase_deg = {}, "
      "duration_s = {}}}",
      at_s, substation, voltage_pu, phase_deg, duration_s);
}

std::string format_loss(double at_s, std::string_view substation, double mw) {
  return fmt::format("{{at_s = {}, type = 'generation_loss', substation = '{}', mw = {}}}", at_s,
                     substation, mw);
}

double get_relief_ms(const Verdict& verdict) {
  return verdict.incidents.at(0).relief_ms.at(0).value();
}

TEST_P(StepClassification, AShallowSagIsNoLossEvenWhereASourceCouldExplainIt) {
  // The source produces from the start, and is lost only after the sag has been judged.
  const Verdict verdict = run_events(
      format_sag(1.5, "S20", 0.94, -25, 0.3) + "," + format_loss(3.5, "S20", 150), GetParam());
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(get_relief_ms(verdict), 300);
}

TEST_P(StepClassification, SizesALossAtEitherEdgeOfASagSoonAfterItsClearing) {
  // The sag is too far from the source to stop it, so the loss will not return.
  for (const double loss_s : {1.505, 1.62, 1.745}) {
    const Verdict verdict = run_events(
        format_sag(1.5, "S16", 0.7, -20, 0.25) + "," + format_loss(loss_s, "S29", 110), GetParam());
    ASSERT_THAT(verdict, HoldsPromises()) << loss_s;
    EXPECT_LT(get_relief_ms(verdict), GetParam() ? 500 : 1500) << loss_s;
  }
}

TEST_P(StepClassification, SizesATripByItsOutputBeforeASag) {
  EXPECT_THAT(run_events(format_sag(1.5, "S16", 0.34, -24.6, 0.32) +
                             ", {at_s = 1.72, type = 'unit_trip', unit = 'G03'}",
                         GetParam(), "night"),
              HoldsPromises());
}

TEST_P(StepClassification, ALargeSourceIsNoSag) {
  for (const char* substation : {"S03", "S15", "S34"}) {
    const Verdict verdict = run_events(format_loss(1.5, substation, 140), GetParam(), "day");
    EXPECT_LT(get_relief_ms(verdict), 400) << substation;
  }
}

TEST_P(StepClassification, OpensNothingForASeriesOfSags) {
  EXPECT_THAT(
      run_events(format_sag(1.5, "S04", 0.1, -5, 1) + "," + format_sag(2.3, "S06", 0.2, 20, 1) +
                     "," + format_sag(3.2, "S17", 0.5, -30, 1),
                 GetParam()),
      HoldsPromises());
}

TEST_P(StepClassification, OpensNothingInTheTroughsOfALargeOscillation) {
  for (const double period_s : {1.2, 2.0}) {
    EXPECT_THAT(
        run_events(fmt::format("{{at_s = 1, type = 'forced_oscillation', substation = "
                               "'S35', amplitude_hz = 0.6, period_s = {}, duration_s = 12}}",
                               period_s),
                   GetParam()),
        HoldsPromises())
        << period_s;
  }
}

TEST(StepClassificationWithMeters, ShedsForUnitsThatSlipPolesOnceTheyHaveTripped) {
  // G01 and G02 slip poles from 3.4 s, and their buses' voltages are too low to measure their MW.
  // Their own protection trips them.
  FleetRig rig(parse_scenario(
      "seed = 721020009\nduration_s = 6\ndispatch = 'peak'\nevent = ["
      "{at_s = 2.269, type = 'short_circuit', substation = 'S04', phases = 'line_to_line', "
      "resistance_pu = 0.249, reactance_pu = 0.079, duration_s = 0.079},"
      "{at_s = 2.348, type = 'line_trip', line = 'L03'}]",
      "case.toml"));
  rig.run_scenario();
  const RunRecord& record = rig.get_record();
  ASSERT_FALSE(record.losses.empty() || record.breakers.empty());
  EXPECT_GT(record.breakers.front().command_time_s, record.losses.front().time_s);
  const auto trip = std::ranges::find(record.losses, "G01", &LossRow::source);
  ASSERT_NE(trip, record.losses.end());
  double shed_mw = 0;
  for (const BreakerRow& row : record.breakers) {
    shed_mw += row.time_s < trip->time_s + 0.4 ? row.mw : 0;
  }
  EXPECT_NEAR(shed_mw, 290, 30);
  EXPECT_GT(record.frequency.back().min_hz, 48);
}

TEST_P(StepClassification, TakesTwoCloseJumpsForNoOscillation) {
  EXPECT_THAT(run_events("{at_s = 1.136, type = 'load_step', substation = 'S24', mw = -56},"
                         "{at_s = 2.51, type = 'load_step', substation = 'S24', mw = 56}," +
                             format_loss(2.542, "S36", 98),
                         GetParam()),
              HoldsPromises());
}

TEST_P(StepClassification, SizesSimultaneousLossesAtTwoBusesWithoutTheirLineLosses) {
  const Verdict verdict = run_events(
      format_loss(1.502, "S01", 68) + "," + format_loss(1.515, "S21", 65), GetParam(), "night");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_NEAR(verdict.incidents.at(0).shed_mw, 133, 8);
}

TEST_P(StepClassification, ShedsATripAtASilentStationByItsSize) {
  const Verdict verdict = run_events(
      "{at_s = 1.51, type = 'crash', relays = 'substation:S02'},"
      "{at_s = 1.51, type = 'unit_trip', unit = 'G02'}",
      GetParam());
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(get_relief_ms(verdict), 200);
}

TEST_P(StepClassification, AFaultAfterAShedIsNoVoltageCollapse) {
  // The fault's first sample is one at which the need of the voltage is evaluated.
  EXPECT_THAT(run_events("{at_s = 1.512, type = 'unit_trip', unit = 'G11'},"
                         "{at_s = 2.77, type = 'short_circuit', substation = 'S11', "
                         "phases = 'line_to_ground', duration_s = 0.119}",
                         GetParam(), "night"),
              HoldsPromises());
}

TEST_P(StepClassification, OpensNothingForTheLossesThatAnOpenLineAdds) {
  EXPECT_THAT(run_events("{at_s = 1.5, type = 'short_circuit', substation = 'S16', "
                         "duration_s = 0.07}, {at_s = 1.57, type = 'line_trip', line = 'L16'}",
                         GetParam()),
              HoldsPromises());
  EXPECT_THAT(run_events("{at_s = 1.5, type = 'line_trip', line = 'L16'}", GetParam()),
              HoldsPromises());
}

TEST_P(StepClassification, LocatesALossBesideALineThatIsStillOpen) {
  EXPECT_THAT(
      run_events("{at_s = 0, type = 'line_trip', line = 'L10'}," + format_loss(3.5, "S09", 20),
                 GetParam()),
      HoldsPromises());
}

TEST_P(StepClassification, OpensNothingForSwitchingWhileAVoltageRecovers) {
  for (const double switching_s : {2.5, 5.0}) {
    EXPECT_THAT(
        run_events(
            fmt::format("{{at_s = 1.5, type = 'voltage_sag', substation = 'S22', "
                        "voltage_pu = 0.35, phase_deg = -4, duration_s = 0.13, recovery_s = 4.9}},"
                        "{{at_s = {}, type = 'load_step', substation = 'S08', mw = 5}}",
                        switching_s),
            GetParam()),
        HoldsPromises())
        << switching_s;
  }
}

TEST_P(StepClassification, AForcedOscillationOpensNothingAndMisleadsNoLoss) {
  for (const double period_s : {0.5, 0.9, 2.0}) {
    const std::string oscillation = fmt::format(
        "{{at_s = 0.2, type = 'forced_oscillation', substation = 'S04', amplitude_hz = 0.08, "
        "period_s = {}}}",
        period_s);
    EXPECT_THAT(run_events(oscillation + "," + format_loss(3.9, "S21", 70), GetParam()),
                HoldsPromises())
        << period_s;
  }
}

TEST_P(StepClassification, SizesALossInAGapOrJustAfterIt) {
  for (const double loss_s : {1.7, 2.05}) {
    EXPECT_THAT(run_events("{at_s = 1.5, type = 'pause', relays = 'all', duration_s = 0.4}," +
                               format_loss(loss_s, "S29", 60),
                           GetParam()),
                HoldsPromises())
        << loss_s;
  }
}

TEST_P(StepClassification, SizesTheLossOfAPartOfALargeSite) {
  // Each source produces from the start, so the site has 210 MW, and high marginal line losses.
  std::string events;
  for (const double at_s : {1.0, 1.3}) {
    events += fmt::format("{}, {{at_s = {}, type = 'load_step', substation = 'S10', mw = -70}},",
                          format_loss(at_s, "S10", 70), at_s + 0.001);
  }
  const Verdict verdict = run_events(events + format_loss(3.5, "S10", 70), GetParam(), "day");
  EXPECT_NEAR(verdict.incidents.at(0).shed_mw, 70, 5);
}

}  // namespace
}  // namespace zomara
