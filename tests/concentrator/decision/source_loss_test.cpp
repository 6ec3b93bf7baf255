#include "concentrator/decision/closed_loop.hpp"
#include "support/lattice_grid.hpp"

namespace zomara {
namespace {

/// A loss of 100 MW with no unit at 3.11 s, on a lattice of 144 substations and 650 MW.
struct LossCase {
  std::uint32_t bus = 0;
  std::uint32_t weak_bus = 0;
  double weak_reactance_pu = 0;  ///< Of each line of `weak_bus`.
  double reactance_scale = 1;    ///< Of the other lines.
  bool is_weak_bus_silent = false;
  int seed = 1;
  std::string_view plant = "model_error = 0";
  bool has_meters = true;
};

Verdict run_source_loss(const LossCase& loss) {
  auto grid = std::make_shared<Grid>(make_lattice_grid(12));
  for (Line& line : grid->lines) {
    const bool is_weak =
        line.from_bus == BusId{loss.weak_bus} || line.to_bus == BusId{loss.weak_bus};
    line.reactance_pu = is_weak ? loss.weak_reactance_pu : loss.reactance_scale * line.reactance_pu;
  }
  std::string events = fmt::format(
      "{{at_s = 3.11, type = 'generation_loss', substation = 'S{}', mw = 100}}", loss.bus);
  if (loss.is_weak_bus_silent) {
    events +=
        fmt::format(", {{at_s = 3.11, type = 'crash', relays = 'substation:S{}'}}", loss.weak_bus);
  }
  return FleetRig(parse_scenario(fmt::format("seed = {}\nduration_s = 14\nplant = {{{}}}\n"
                                             "system = {{unit_meters = {}, backup_trip = true}}\n"
                                             "event = [{}]",
                                             loss.seed, loss.plant, loss.has_meters, events),
                                 "case.toml", grid))
      .run_scenario();
}

MATCHER_P(is_relieved_within_ms, max_relief_ms, "") {
  *result_listener << format_verdict(arg);
  return arg.is_passed() && arg.incidents.at(0).relief_ms.at(0).value() < max_relief_ms;
}

TEST(SourceLoss, IsSizedBesideASilentSubstationWithWeakLines) {
  EXPECT_THAT(
      run_source_loss(
          {.bus = 10, .weak_bus = 11, .weak_reactance_pu = 1.6, .is_weak_bus_silent = true}),
      is_relieved_within_ms(200));
}

TEST(SourceLoss, IsSizedAtASilentSubstationWithWeakLines) {
  EXPECT_THAT(
      run_source_loss(
          {.bus = 11, .weak_bus = 11, .weak_reactance_pu = 0.8, .is_weak_bus_silent = true}),
      is_relieved_within_ms(350));
}

TEST(SourceLoss, IsSizedThoughTheLinesHaveNearlyTwiceTheAssumedResistance) {
  EXPECT_THAT(run_source_loss({.bus = 41,
                               .weak_bus = 41,
                               .weak_reactance_pu = 2.8,
                               .reactance_scale = 3,
                               .seed = 11,
                               .plant = ""}),
              is_relieved_within_ms(200));
}

TEST(SourceLoss, IsLocatedAtOnceThoughItHadLoadedItsLinesHeavily) {
  EXPECT_THAT(run_source_loss({.bus = 41,
                               .weak_bus = 41,
                               .weak_reactance_pu = 1.9,
                               .seed = 11,
                               .plant = "line_reactance_scale = 1.25"}),
              is_relieved_within_ms(200));
}

TEST(KnownIssueSourceLoss, IsUndersizedIfNoMeterMeasuresTheResistance) {
  const Verdict verdict = run_source_loss({.bus = 41,
                                           .weak_bus = 41,
                                           .weak_reactance_pu = 2.8,
                                           .reactance_scale = 3,
                                           .seed = 11,
                                           .plant = "",
                                           .has_meters = false});
  EXPECT_FALSE(verdict.is_passed());
  EXPECT_NEAR(verdict.incidents.at(0).shed_mw, 87, 2);
}

}  // namespace
}  // namespace zomara
