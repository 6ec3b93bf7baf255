#include "sim/sweep/generator.hpp"

#include <set>

#include <gmock/gmock.h>

#include "common/core/error.hpp"
#include "sim/plant/plant.hpp"
#include "sim/scenario/relay_selection.hpp"

namespace zomara {
namespace {

/// The largest number of relays that have a fault at the same time.
std::size_t count_faulty_relays(const Scenario& scenario) {
  const std::vector<FeederId> ranking = parse_relay_selector("all", *scenario.grid).feeders;
  const auto selections = select_relays(scenario, ranking);
  std::size_t max_count = 0;
  for (const ScenarioEvent& instant : scenario.events) {
    std::set<FeederId> relays;
    for (std::size_t index = 0; index < selections.size(); ++index) {
      const ScenarioEvent& event = scenario.events[index];
      const bool is_blackout = event.type == EventType::isolate && event.relays.text == "all";
      if (event.is_node_fault() && !is_blackout && event.at_s <= instant.at_s &&
          instant.at_s < scenario.get_end_s(event)) {
        relays.insert(selections[index].begin(), selections[index].end());
      }
    }
    max_count = std::max(max_count, relays.size());
  }
  return max_count;
}

TEST(Generator, EveryProfileStaysWithinTheFaultBudgetAndSurvivesARoundTrip) {
  const Scenario base = make_base_scenario({});
  for (const std::string_view name : profile_names) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      const Scenario scenario = generate_scenario(parse_profile(name), base, seed);
      const std::string text = format_scenario(scenario);
      ASSERT_EQ(format_scenario(parse_scenario(text, "copy.toml", base.grid)), text);
      ASSERT_LE(count_faulty_relays(scenario), 46) << text;
    }
  }
}

TEST(Generator, StressFailsOneServerOfEachRoleAndKeepsTheNetworkWithinTheBudget) {
  const Scenario base = make_base_scenario({});
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Scenario scenario = generate_scenario(Profile::stress, base, seed);
    std::set<Role> faulty_roles;
    for (const ScenarioEvent& event : scenario.events) {
      ASSERT_LE(event.loss_percent, 5) << scenario.text;
      ASSERT_LE(event.delay_ms + event.jitter_ms, 20) << scenario.text;
      for (const NodeSelector& node : event.nodes) {
        ASSERT_NE(node.kind, NodeSelector::Kind::all) << scenario.text;
        ASSERT_TRUE(faulty_roles.insert(node.role).second) << scenario.text;
      }
    }
  }
}

TEST(Generator, FaultsChangesNoPriceWhileEveryServerIsDown) {
  const Scenario base = make_base_scenario({});
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    const Scenario scenario = generate_scenario(Profile::faults, base, seed);
    double outage_end_s = 0;
    for (const ScenarioEvent& event : scenario.events) {
      if (!event.nodes.empty() && event.nodes[0].kind == NodeSelector::Kind::all) {
        outage_end_s = scenario.get_end_s(event);
      }
      ASSERT_FALSE(event.type == EventType::set_price && event.at_s < outage_end_s) << seed;
    }
  }
}

TEST(Generator, EveryProfileDrawsValidScenariosForASmallGrid) {
  const Scenario base =
      make_base_scenario({.grid_directory = ZOMARA_SOURCE_DIRECTORY "/examples/small-island"});
  for (const std::string_view name : profile_names) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      const Scenario scenario = generate_scenario(parse_profile(name), base, seed);
      ASSERT_LE(count_faulty_relays(scenario), base.grid->feeders.size() / 10) << scenario.text;
    }
  }
}

TEST(Generator, TakesTheNominalFrequencyFromTheGridsDeploymentUnlessItIsSet) {
  SystemUnderTest system{.grid_directory = ZOMARA_SOURCE_DIRECTORY "/examples/small-island"};
  const Scenario scenario = generate_scenario(Profile::protection, make_base_scenario(system), 1);
  EXPECT_EQ(scenario.options.nominal_hz, 60);
  EXPECT_EQ(scenario.plant.nominal_hz, 60);
  system.assignments = {"nominal_hz=50"};
  EXPECT_EQ(make_base_scenario(system).options.nominal_hz, 50);
  EXPECT_EQ(make_base_scenario({}).options.nominal_hz, 50);
}

TEST(Generator, DrawsDependOnTheSeedAndNotOnTheOptions) {
  const Scenario base = make_base_scenario({});
  const Scenario other_base =
      make_base_scenario({.scheme = "local_rocof", .assignments = {"undervoltage_pu=0.5"}});
  Scenario other = generate_scenario(Profile::protection, other_base, 7);
  EXPECT_EQ(other.options.scheme, Scheme::local_rocof);
  EXPECT_EQ(other.options.undervoltage_pu, 0.5);
  other.options = base.options;
  EXPECT_EQ(format_scenario(other),
            format_scenario(generate_scenario(Profile::protection, base, 7)));
  other.seed = 8;
  EXPECT_NE(format_scenario(other),
            format_scenario(generate_scenario(Profile::protection, base, 8)));
}

TEST(Generator, SelectsNamesThatContainCommas) {
  Scenario base = make_base_scenario({});
  const auto grid = std::make_shared<Grid>(*base.grid);
  for (Feeder& feeder : grid->feeders) {
    feeder.name = feeder.original_name = "Main St, " + feeder.name;
    feeder.tariff += ", rural";
  }
  base.grid = grid;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_GT(count_faulty_relays(generate_scenario(Profile::faults, base, seed)), 0);
  }
}

TEST(Generator, RejectsBadOptions) {
  EXPECT_THROW(make_base_scenario({.assignments = {"undervoltage_pu"}}), InputError);
  EXPECT_THROW(make_base_scenario({.assignments = {"unknown=1"}}), InputError);
  EXPECT_THROW(make_base_scenario({.assignments = {"plant.model_error=9"}}), InputError);
  EXPECT_THROW(parse_profile("unknown"), InputError);
}

TEST(Generator, LineOutageNeverSplitsTheNetwork) {
  const Scenario base = make_base_scenario({});
  std::set<std::size_t> lines;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Scenario scenario = generate_scenario(Profile::line_outage, base, seed);
    ASSERT_EQ(scenario.plant.open_lines.size(), 1);
    ASSERT_NO_THROW(Plant(*scenario.grid, scenario.plant, GridTime())) << scenario.text;
    lines.insert(scenario.plant.open_lines.front());
  }
  EXPECT_GT(lines.size(), 15);
}

}  // namespace
}  // namespace zomara
