#include "sim/scenario/scenario.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

Scenario parse_text(const std::string& text) {
  return parse_scenario("duration_s = 20\n" + text, "case.toml");
}

void expect_error(const std::string& text, const std::string& expected) {
  EXPECT_INPUT_ERROR(parse_text(text), expected) << text;
}

/// `keys` starts at line 5.
std::string format_event(const std::string& type, const std::string& keys) {
  return "[[event]]\nat_s = 1\ntype = '" + type + "'\n" + keys + '\n';
}

TEST(ScenarioParser, RejectsBadSettingsWithFileLineAndCause) {
  expect_error("sed = 1", "case.toml line 2: unknown key \"sed\"");
  expect_error("seed = ", "case.toml line 2");
  expect_error("dispatch = 'noon'", "line 2: unknown dispatch \"noon\"");
  expect_error("scheme = 'other'", "line 2: scheme must be one of");
  expect_error("grid = 'missing'", "line 2: grid must be a directory");
  expect_error("relay_count = 0", "line 2: relay_count must be");
  expect_error("[output_mw]\nG99 = 1", "line 3: unknown unit \"G99\"");
  expect_error("[output_mw]\nG01 = 171", "line 3: G01 must be from 0 to 170");
  expect_error("[output_mw]\nG01 = 1\ng01 = 2", "line 4: duplicate unit");
  expect_error("[plant]\nmodel_error = nan", "line 3: model_error must be");
  expect_error("[plant]\nhas_governors = false", "line 3: unknown key");
  expect_error("[plant]\nopen_lines = ['L99']", "line 3: unknown name \"L99\" in open_lines");
  expect_error("[plant]\nmin_breaker_time_ms = 90", "must be at most max_breaker_time_ms (80)");
  expect_error("[servers]\nstore_count = 4", "line 3: store_count must be odd");
  expect_error("[servers]\nconcentrator_count = 33", "line 3: concentrator_count must be");
}

TEST(ScenarioParser, RejectsALinkThatIsTooSlowForASubstation) {
  const std::string settings = "duration_s = 20\n[system]\nlink_kbit_s = 64\n";
  Grid grid = *parse_text("[system]\nlink_kbit_s = 48").grid;
  const auto parse_with_grid = [&](const std::string& text) {
    parse_scenario(text, "case.toml", std::make_shared<Grid>(grid));
  };
  for (std::size_t unit = 1; unit < 6; ++unit) {
    grid.units[unit].bus = grid.units[0].bus;
  }
  EXPECT_INPUT_ERROR(
      parse_with_grid(settings),
      "link_kbit_s must be at least 74 for the 12 feeders and 6 meters of substation S01, got 64");
  parse_with_grid(settings + "unit_meters = false");
  for (std::size_t feeder = 0; feeder < 40; ++feeder) {
    grid.feeders[feeder].substation = SubstationId{0};
  }
  EXPECT_INPUT_ERROR(parse_with_grid(settings + "unit_meters = false"),
                     "at least 88 for the 40 feeders and 0 meters");
}

TEST(ScenarioParser, RejectsBadEventsWithLineAndCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"flood", "", "line 4: type must be one of"},
      {"unit_trip", "", "line 2: missing key \"unit\""},
      {"unit_trip", "unit = 'G99'", "line 5: unknown unit \"G99\""},
      {"unit_trip", "unit = 'G01'\nmw = 3", "line 6: unknown key \"mw\""},
      {"unit_start", "unit = 'G01'\nmw = 3\nduration_s = 1", "line 5: unit G01 is already online"},
      {"generation_loss", "substation = 'S99'\nmw = 3", "line 5: unknown substation"},
      {"generation_loss", "substation = 'S01'\nmw = -3", "line 6: mw must be from"},
      {"generation_loss", "substation = 'S01'\nmw = 900", "line 6: mw must be at most total"},
      {"crash", "", "missing key \"relays\""},
      {"crash", "relays = 'feeder:F001,F999'", "line 5: unknown feeder \"F999\""},
      {"crash", "relays = 'tariff:free'", "line 5: unknown tariff"},
      {"crash", "relays = 'random:461'", "line 5: the count of random relays must be"},
      {"crash", "relays = 'rank:9-3'", "line 5: the last rank must be"},
      {"crash", "relays = 'some'", "line 5: relays must be"},
      {"crash", "relays = 'all'\ndisk = 'new'", "line 6: disk must be one of"},
      {"pause", "relays = 'all'\nduration_s = -1", "line 6: duration_s must be"},
      {"pause", "nodes = ['store:3']", "line 5: the store index must be"},
      {"pause", "nodes = ['concentrator:leader']", "line 5: concentrators have no leader"},
      {"pause", "nodes = ['relay:1']", "line 5: a node's role must be"},
      {"network", "loss_percent = 101", "line 5: loss_percent must be"},
      {"meter_fault", "unit = 'G01'", "state must be one of silent, frozen, false_trip, gain"},
      {"meter_fault", "unit = 'G01'\nstate = 'gain'", "missing key \"magnitude\""},
      {"sensor_fault", "relays = 'all'\nmagnitude = 1", "state must be one of"}};
  for (const auto& [type, keys, expected] : cases) {
    expect_error(format_event(type, keys), expected);
  }
}

TEST(ScenarioParser, RejectsImpossibleSequences) {
  const std::string trip = format_event("unit_trip", "unit = 'G01'");
  const std::string crash = format_event("crash", "relays = 'random:300'");
  expect_error(trip + trip, "line 9: unit G01 is already offline");
  expect_error(crash + crash, "line 9: \"random:300\" exceeds the 160 relays");
  expect_error("[[event]]\nat_s = 21\ntype = 'restore'", "line 3: at_s must be from 0 to 20");
  expect_error("[[event]]\nat_s = 10.1\ntype = 'unit_trip'\nunit = 'G01'",
               "line 3: duration_s (20) must be at least 10 s after the loss");
}

TEST(ScenarioParser, AcceptsByteOrderMarkLetterCaseAndUnsortedEvents) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBF"
      "duration_s = 20\r\ndispatch = 'NIGHT'\r\n[[event]]\r\nat_s = 10\r\ntype = 'Unit_Trip'\r\n"
      "unit = 'g02'\r\n" +
          format_event("pause", "relays = 'Feeder: f003 , F001'"),
      "case.toml");
  ASSERT_EQ(scenario.events.size(), 2);
  EXPECT_THAT(scenario.events[0].relays.feeders, testing::ElementsAre(FeederId{0}, FeederId{2}));
  EXPECT_EQ(scenario.events[1].unit, UnitId{1});
  EXPECT_EQ(scenario.plant.output_mw[0], 150);
}

TEST(ScenarioFormat, KeepsPlantListsAndSumsTheSourcesOfLosses) {
  const std::string loss = format_event("generation_loss", "substation = 'S02'\nmw = 30");
  const Scenario original = parse_text(
      "dispatch = 'night'\n[plant]\nopen_lines = ['l02']\nidle_units = ['G05']\n" + loss + loss);
  const PlantSettings plant = parse_scenario(format_scenario(original), "copy.toml").plant;
  EXPECT_THAT(plant.open_lines, testing::ElementsAre(1));
  EXPECT_EQ(plant.get_unit_outputs()[4], 0.0);
  EXPECT_EQ(plant.source_mw.at(1), 60);
}

TEST(ScenarioParser, FeederSelectorNamesEveryPartOfASplitFeeder) {
  const Scenario scenario =
      parse_text("relay_count = 4600\n" + format_event("crash", "relays = 'feeder:F001'"));
  double peak_mw = 0;
  for (const FeederId feeder : scenario.events[0].relays.feeders) {
    peak_mw += (*scenario.grid)[feeder].peak_mw;
  }
  EXPECT_GT(scenario.events[0].relays.feeders.size(), 1);
  EXPECT_NEAR(peak_mw, 1.35, 1e-6);
}

TEST(ScenarioFormat, ReadsHundredsOfEventsFromOneLine) {
  std::string text = "duration_s = 20\nevent = [";
  for (int count = 0; count < 600; ++count) {
    text += "{at_s = 5.25, type = 'generation_loss', substation = 'S20', mw = 0.125 }, ";
  }
  EXPECT_EQ(parse_scenario(text + "]", "case.toml").events.size(), 600);
}

}  // namespace
}  // namespace zomara
