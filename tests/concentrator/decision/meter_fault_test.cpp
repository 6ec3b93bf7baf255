#include "concentrator/decision/closed_loop.hpp"

namespace zomara {
namespace {

TEST(MeterFault, ARealTripDoesNotConfirmAFalseOne) {
  EXPECT_THAT(run_events("{at_s = 2.321, type = 'crash', relays = 'substation:S14,S15,S16,S17'},"
                         "{at_s = 3.108, type = 'meter_fault', unit = 'G08', state = 'false_trip'},"
                         "{at_s = 3.159, type = 'unit_trip', unit = 'G04'}",
                         true, "night"),
              HoldsPromises());
}

TEST(MeterFault, ASimultaneousLossDoesNotConfirmAFalseTrip) {
  EXPECT_THAT(
      run_events("{at_s = 2.207, type = 'generation_loss', substation = 'S11', mw = 168.198},"
                 "{at_s = 2.207, type = 'crash', relays = 'substation:S10,S11,S12,S38', "
                 "duration_s = 0.595},"
                 "{at_s = 2.222, type = 'meter_fault', unit = 'G07', state = 'false_trip'}",
                 true, "day"),
      HoldsPromises());
}

TEST(MeterFault, MetersThatReturnKeepAnInferredTripEvenIfOneIsReversed) {
  FleetRig rig(parse_scenario(R"(
      duration_s = 13
      dispatch = 'day'
      event = [
        {at_s = 1.887, type = 'crash', relays = 'substation:S01,S02,S03,S30', duration_s = 2.058},
        {at_s = 2.975, type = 'unit_trip', unit = 'G01'},
        {at_s = 2.996, type = 'meter_fault', unit = 'G02', state = 'gain', magnitude = -1}])",
                              "case.toml"));
  EXPECT_THAT(rig.run_scenario(), HoldsPromises());
}

TEST(MeterFault, AShortCircuitDoesNotConfirmAFalseTrip) {
  EXPECT_THAT(
      run_events("{at_s = 3.07, type = 'meter_fault', unit = 'G13', state = 'false_trip'},"
                 "{at_s = 3.076, type = 'short_circuit', substation = 'S07', duration_s = 0.112}"),
      HoldsPromises());
}

TEST(MeterFault, TheFallOfAResistiveFaultConfirmsNoErrorOfThePlayback) {
  EXPECT_THAT(run_events("{at_s = 2.347, type = 'short_circuit', substation = 'S15', "
                         "resistance_pu = 0.222, duration_s = 0.303},"
                         "{at_s = 2.475, type = 'meter_fault', unit = 'G04', state = 'silent'}"),
              HoldsPromises());
}

TEST(MeterFault, ReadingsStayRejectedAfterAScanThatPrecedesTheFault) {
  const Scenario scenario = parse_scenario(R"(
      seed = 701000125
      duration_s = 13
      output_mw = {G02 = 66.165}
      event = [
        {at_s = 1.04, type = 'isolate', relays = 'substation:S03'},
        {at_s = 1.051, type = 'meter_fault', unit = 'G02', state = 'gain', magnitude = -1},
        {at_s = 2.761, type = 'unit_trip', unit = 'G02'},
        {at_s = 2.761, type = 'crash', relays = 'substation:S02,S30'},
        {at_s = 2.826, type = 'isolate', relays = 'substation:S01'}])",
                                           "case.toml");
  EXPECT_THAT(FleetRig(scenario).run_scenario(), HoldsPromises());
}

/// Returns the MW that open from 13 s on, when `fault` begins. Batteries relieve an earlier trip.
double sum_late_openings_mw(std::string_view fault) {
  FleetRig rig(parse_scenario(
      fmt::format("duration_s = 20\ngrid = '{}/examples/batteries'\ndispatch = 'peak'\nevent = ["
                  "{{at_s = 2.007, type = 'unit_trip', unit = 'G05'}},"
                  "{{at_s = 13, unit = 'B01', {}}}]",
                  ZOMARA_SOURCE_DIRECTORY, fault),
      "case.toml"));
  rig.run_scenario();
  double mw = 0;
  for (const auto& row : rig.get_record().breakers) {
    mw += row.time_s > 13 ? row.mw : 0;
  }
  return mw;
}

TEST(MeterFault, ABatterysMeterOpensNoFeeder) {
  for (const char* fault : {"magnitude = 0.5", "magnitude = 0.9", "magnitude = 1.5",
                            "magnitude = 0, duration_s = 0.25"}) {
    EXPECT_EQ(sum_late_openings_mw(fmt::format("type = 'meter_fault', state = 'gain', {}", fault)),
              0)
        << fault;
  }
}

}  // namespace
}  // namespace zomara
