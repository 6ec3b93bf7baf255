#include "concentrator/decision/closed_loop.hpp"
#include "support/lattice_grid.hpp"

namespace zomara {
namespace {

/// By default the grid has 80 units, of which a table header lists 64.
Verdict run_on_lattice(std::string_view events, std::uint32_t side_count = 20,
                       std::uint32_t feeder_stride = 1) {
  return FleetRig(
             parse_scenario(fmt::format("seed = 706000001\nduration_s = 14\n"
                                        "system = {{backup_trip = true}}\nevent = [{}]",
                                        events),
                            "case.toml",
                            std::make_shared<Grid>(make_lattice_grid(side_count, feeder_stride))))
      .run_scenario();
}

TEST(LargeGrid, RelievesALossWithNoUnitThoughSomeUnitsAreInNoHeader) {
  const Verdict verdict =
      run_on_lattice("{at_s = 3.11, type = 'generation_loss', substation = 'S150', mw = 100}");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 350);
}

TEST(LargeGrid, RelievesATripBesideABlockOfSilentSubstations) {
  // These are 10% of the substations, and include that of the unit, whose meter fails with it.
  std::vector<std::string> names;
  for (int bus = 170; bus < 250; bus += 2) {
    names.push_back(fmt::format("S{}", bus));
  }
  EXPECT_THAT(run_on_lattice(fmt::format("{{at_s = 1, type = 'crash', relays = 'substation:{}'}},"
                                         "{{at_s = 3.11, type = 'unit_trip', unit = 'G0'}}",
                                         fmt::join(names, ","))),
              HoldsPromises());
}

TEST(LargeGrid, LocatesALossWhereBusesWithNoRelayJoinTheGridIntoOneZone) {
  const Verdict verdict = run_on_lattice(
      "{at_s = 3.11, type = 'generation_loss', substation = 'S42', mw = 150}", 20, 2);
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 350);
}

TEST(KnownIssueLargeGrid, LossWithinTheNoiseOfTheBalanceIsNotShed) {
  const Verdict verdict =
      run_on_lattice("{at_s = 3.11, type = 'generation_loss', substation = 'S150', mw = 11}", 40);
  EXPECT_FALSE(verdict.is_passed());
  EXPECT_EQ(verdict.incidents.at(0).shed_mw, 0);
  EXPECT_GT(verdict.incidents.at(0).nadir_hz, 49.8);
}

}  // namespace
}  // namespace zomara
