#include "concentrator/decision/closed_loop.hpp"

namespace zomara {
namespace {

/// `substation` fails with `event`, which is the inside of a TOML table with no time.
Verdict run_with_failed_station(std::string_view event, std::string_view substation, double at_s,
                                std::string_view dispatch = "peak") {
  return run_events(fmt::format("{{at_s = {0}, {1}}}, "
                                "{{at_s = {0}, type = 'crash', relays = 'substation:{2}'}}",
                                at_s, event, substation),
                    true, dispatch);
}

double get_relief_ms(const Verdict& verdict) {
  return verdict.incidents.at(0).relief_ms.at(0).value();
}

TEST(TripInference, ShedsATripWhoseStationFailsAtTheFirstSampleAfterItsJump) {
  for (const double trip_s : {2.501, 2.506, 2.511, 2.516}) {
    const Verdict verdict =
        run_with_failed_station("type = 'unit_trip', unit = 'G04'", "S15", trip_s);
    ASSERT_THAT(verdict, HoldsPromises()) << trip_s;
    EXPECT_LT(get_relief_ms(verdict), 150) << trip_s;
  }
}

TEST(TripInference, OpensNothingForAFaultThatDrawsTheOutputOfAFailedStation) {
  FleetRig rig(parse_scenario(R"(
      seed = 10061
      duration_s = 6
      output_mw = {G07 = 43.26}
      dispatch = 'peak'
      [[event]]
      at_s = 3.3467
      type = 'short_circuit'
      substation = 'S19'
      resistance_pu = 2.0494
      duration_s = 0.086
      [[event]]
      at_s = 3.3467
      type = 'crash'
      relays = 'substation:S19')",
                              "case.toml"));
  EXPECT_THAT(rig.run_scenario(), HoldsPromises());
}

TEST(TripInference, ALossBesideAFailedStationIsNotItsUnitsTrip) {
  for (const int mw : {34, 36, 38}) {
    const Verdict verdict = run_with_failed_station(
        fmt::format("type = 'generation_loss', substation = 'S08', mw = {}", mw), "S35", 2.75,
        "day");
    ASSERT_THAT(verdict, HoldsPromises()) << mw;
    EXPECT_LT(get_relief_ms(verdict), 300) << mw;
  }
}

TEST(TripInference, ShedsATripWithNoMeterAtTheThirdSampleAfterItsJump) {
  for (const char* unit : {"G03", "G04", "G05", "G06"}) {
    const Verdict verdict =
        run_events(fmt::format("{{at_s = 2.503, type = 'unit_trip', unit = '{}'}}", unit), false);
    ASSERT_THAT(verdict, HoldsPromises()) << unit;
    EXPECT_LT(get_relief_ms(verdict), 190) << unit;
  }
}

TEST(TripInference, OpensNothingForALongResistiveFaultAtTheLargestStation) {
  // The first fault draws the output of G01, and the second twice as much.
  for (const char* text : {
           R"(seed = 901000400
              dispatch = 'night'
              plant = {frequency_noise_hz = 0.002, load_voltage_exponent = 0.56}
              [[event]]
              at_s = 1.003
              phases = 'line_to_line'
              resistance_pu = 0.184
              reactance_pu = 0.027
              duration_s = 0.357)",
           R"(seed = 92108
              dispatch = 'day'
              plant = {frequency_noise_hz = 0.003, load_voltage_exponent = 1.47}
              [[event]]
              at_s = 3.1914
              resistance_pu = 0.2503
              duration_s = 0.37)"}) {
    FleetRig rig(parse_scenario(fmt::format("duration_s = 6\nsystem = {{unit_meters = false}}\n{}\n"
                                            "type = 'short_circuit'\nsubstation = 'S01'",
                                            text),
                                "case.toml"));
    EXPECT_THAT(rig.run_scenario(), HoldsPromises()) << text;
  }
}

TEST(KnownIssueTripInference, FaultAtAFailedStationPassesForItsTrip) {
  const Verdict verdict = run_with_failed_station(
      "type = 'short_circuit', substation = 'S15', duration_s = 0.135, resistance_pu = 1.15", "S15",
      2.75, "night");
  EXPECT_GT(verdict.false_opening_count, 0U) << "the known issue no longer occurs";
}

}  // namespace
}  // namespace zomara
