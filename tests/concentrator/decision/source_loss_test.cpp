#include "concentrator/decision/closed_loop.hpp"
#include "support/lattice_grid.hpp"

namespace zomara {
namespace {

/// A lattice of 144 substations and 650 MW. The lines of each of `weak_buses` have `reactance_pu`.
Grid make_weak_grid(std::initializer_list<std::uint32_t> weak_buses, double reactance_pu) {
  Grid grid = make_lattice_grid(12);
  for (Line& line : grid.lines) {
    for (const std::uint32_t bus : weak_buses) {
      if (line.from_bus == BusId{bus} || line.to_bus == BusId{bus}) {
        line.reactance_pu = reactance_pu;
      }
    }
  }
  return grid;
}

/// Loses 100 MW at `substation` at 3.11 s. `other_events` is empty or ends with a comma.
Verdict run_source_loss(Grid grid, std::string_view substation, std::string_view other_events) {
  return FleetRig(parse_scenario(
                      fmt::format("seed = 1\nduration_s = 14\nplant = {{model_error = 0}}\n"
                                  "system = {{backup_trip = true}}\nevent = [{}{{at_s = 3.11, "
                                  "type = 'generation_loss', substation = '{}', mw = 100}}]",
                                  other_events, substation),
                      "case.toml", std::make_shared<Grid>(std::move(grid))))
      .run_scenario();
}

MATCHER(IsRelievedPromptly, "") {
  *result_listener << format_verdict(arg);
  const IncidentSummary& incident = arg.incidents.at(0);
  return arg.is_passed() && std::abs(incident.shed_mw / incident.deficit_mw - 1) < 0.05 &&
         incident.relief_ms.at(0).value() < 350;
}

constexpr std::string_view corner_crash =
    "{at_s = 3.11, type = 'crash', relays = 'substation:S11'},";

TEST(SourceLoss, IsSizedBesideASilentSubstationWithWeakLines) {
  EXPECT_THAT(run_source_loss(make_weak_grid({11}, 1.6), "S10", corner_crash),
              IsRelievedPromptly());
}

TEST(SourceLoss, IsSizedAtASilentSubstationWithWeakLines) {
  EXPECT_THAT(run_source_loss(make_weak_grid({11}, 0.8), "S11", corner_crash),
              IsRelievedPromptly());
}

}  // namespace
}  // namespace zomara
