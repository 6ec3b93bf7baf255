#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "common/input/grid_files.hpp"
#include "ops/cli/run_program.hpp"
#include "sim/plant/plant.hpp"
#include "sim/simulator/comparison.hpp"
#include "sim/simulator/external_dynamics.hpp"
#include "support/input_error.hpp"
#include "support/unit_sample_matcher.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

const std::string single_mass = ZOMARA_SOURCE_DIRECTORY "/tests/sim/simulator/single_mass.py";
const std::string example_directory = ZOMARA_SOURCE_DIRECTORY "/examples/small-island";
const std::string start_reply = R"(read -r line; echo '{"load_scale": 1}'; )";

class Simulator : public testing::Test {
 protected:
  std::string write_program(const std::string& commands) const {
    const std::filesystem::path path = directory / "simulator with spaces";
    write_file(path,
               fmt::format("#!/bin/sh\ncd '{}'\n{}\n", directory.get_path().string(), commands));
    permissions(path, std::filesystem::perms::owner_all);
    return path;
  }

  void simulate_sample(const std::string& commands, Duration timeout = simulator_reply_timeout) {
    use_simulator(settings, write_program(commands), timeout);
    Plant(grid, settings, GridTime(1h)).advance_sample();
  }

  TemporaryDirectory directory;
  Grid grid = load_grid();
  PlantSettings settings{.seed = 7, .output_mw = grid.dispatches[1].output_mw};
};

TEST_F(Simulator, DrivesPlantByItsOwnEquations) {
  settings.has_load_noise = false;
  use_simulator(settings, single_mass);
  Plant plant(grid, settings, GridTime(1h));
  plant.schedule_event(GridTime(1h + 107ms), UnitTrip{UnitId{0}});
  while (plant.get_time() < GridTime(1h + 200ms)) {
    plant.advance_sample();
  }
  double energy_mw_s = 0;
  for (std::size_t unit = 1; unit < grid.units.size(); ++unit) {
    energy_mw_s += settings.output_mw[unit] > 0 ? grid.units[unit].get_kinetic_energy_mw_s() : 0;
  }
  // A plant that ignored load_scale would add 32 MW of deficit from the start.
  const double rocof_hz_per_s = -50 * 170 / (2 * energy_mw_s);
  EXPECT_NEAR(plant.get_record().frequency.back().coi_hz, 50 + 0.093 * rocof_hz_per_s, 0.003);
  EXPECT_NEAR(plant.get_samples()[0].frequency_hz, 50 + 0.063 * rocof_hz_per_s, 0.005);
  EXPECT_NEAR(plant.get_record().losses.at(0).mw, 170, 1e-6);
}

TEST_F(Simulator, SendsNameplateValuesAndEndsInput) {
  settings.open_lines = {0};
  simulate_sample(fmt::format("tee requests | '{}' && touch finished", single_mass));
  EXPECT_TRUE(exists(directory / "finished"));
  std::istringstream requests(read_file(directory / "requests"));
  nlohmann::json start;
  nlohmann::json step;
  requests >> start >> step;
  EXPECT_EQ(start["seed"], 7);
  EXPECT_EQ(start["lines"][0], R"({"from_bus": 1, "to_bus": 2, "reactance_pu": 0.0731})"_json);
  const auto expected_unit = R"({"unit": "G06", "substation": "S09", "bus": 8, "output_mw": null,
      "type": "gas_turbine", "max_mw": 60, "rating_mva": 71, "inertia_h_s": 3.2, "damping_pu": 3.6,
      "synchronizing_mw_per_rad": 31.3, "droop_pu": 0.05, "servo_time_s": 0.4,
      "turbine_time_s": 2.5, "primary_response_mw": 9, "xd_pu": 1.8})"_json;
  for (const auto& [key, value] : expected_unit.items()) {
    EXPECT_EQ(start["units"][5].at(key), value) << key;
  }
  EXPECT_EQ(step["until_s"], 0.005);
  EXPECT_TRUE(step["setpoint_mw"].at(5).is_null());
}

TEST_F(Simulator, FeederSensorsFollowOptionalLoadRatio) {
  const std::string ratios = nlohmann::json(std::vector(grid.buses.size(), 0.5)).dump();
  use_simulator(settings,
                write_program(fmt::format(R"('{}' | sed -u 's/^{{/{{"feeder_load_ratio": {}, /')",
                                          single_mass, ratios)));
  Plant plant(grid, settings, GridTime(1h));
  plant.advance_sample();
  EXPECT_NEAR(plant.get_samples()[0].load_mw / plant.get_feeder_mw(FeederId{0}), 0.5, 0.02);
}

TEST_F(Simulator, MetersReadOptionalTerminalPower) {
  const auto format_key = [&](std::string_view key, double value) {
    return fmt::format(R"("{}": {}, )", key,
                       nlohmann::json(std::vector(grid.units.size(), value)).dump());
  };
  // `lines` is the range of replies that get `keys`, as an address of sed.
  const auto measure_unit = [&](const std::string& keys, std::string_view lines = "") {
    use_simulator(settings, write_program(fmt::format("'{}' | sed -u '{}s/^{{/{{{}/'", single_mass,
                                                      lines, keys)));
    Plant plant(grid, settings, GridTime(1h));
    while (plant.get_time() < GridTime(1h + 100ms)) {
      plant.advance_sample();
    }
    return plant.get_unit_samples()[0];
  };
  const std::string keys =
      format_key("unit_terminal_mw", 80) + format_key("unit_terminal_mvar", -20);
  EXPECT_THAT(measure_unit(keys), match_unit_sample(UnitStatus::online, testing::FloatNear(80, 2),
                                                    testing::FloatNear(-20, 0.5)));
  EXPECT_EQ(measure_unit("").status, UnitStatus::missing);
  EXPECT_INPUT_ERROR(measure_unit(format_key("unit_terminal_mw", 80)),
                     "unit_terminal_mvar must be an array of 14");
  EXPECT_INPUT_ERROR(measure_unit(keys, "1,3"), "unit_terminal_mw must be an array of 14");
}

TEST_F(Simulator, SendsNetworkEventsWithTheIndexesOfTheStartRequest) {
  settings.open_lines = {0};
  settings.has_network_events = true;
  use_simulator(settings,
                write_program(fmt::format(
                    R"(tee requests | '{}' | sed -u 's/^{{/{{"supports_network_events": true, /')",
                    single_mass)));
  {
    Plant plant(grid, settings, GridTime(1h));
    plant.schedule_event(GridTime(1h + 5ms), LineSwitching{4});
    plant.schedule_event(GridTime(1h + 5ms),
                         ShortCircuit{{BusId{7}, FaultPhases::line_to_line, 0.25, 0.5}, 1});
    plant.advance_sample();
    plant.schedule_event(plant.get_time(), LineSwitching{0, false});
    EXPECT_INPUT_ERROR(plant.advance_sample(), "line L01 cannot close");
  }
  std::istringstream requests(read_file(directory / "requests"));
  nlohmann::json start;
  nlohmann::json before;
  nlohmann::json after;
  requests >> start >> before >> after;
  EXPECT_EQ(before["open_lines"], "[]"_json);
  EXPECT_EQ(before["short_circuits"], "[]"_json);
  EXPECT_EQ(after["open_lines"], "[3]"_json);
  EXPECT_EQ(
      after["short_circuits"],
      R"([{"bus": 7, "phases": "line_to_line", "resistance_pu": 0.25, "reactance_pu": 0.5}])"_json);
}

TEST_F(Simulator, RefusesNetworkEventsThatItDoesNotSupport) {
  const std::string command = fmt::format(
      "study " ZOMARA_SOURCE_DIRECTORY
      "/tests/sim/study/scenarios/fault-and-reclosing-open-nothing.toml --simulator '{}'",
      single_mass);
  EXPECT_THAT(run_program(directory, command, 2),
              HasSubstr("lacks \"supports_network_events\": true (seed 5, start)"));
}

TEST_F(Simulator, ExchangesLinesLargerThanPipeBuffer) {
  const std::string line(1'000'000, 'x');
  EXPECT_EQ(SimulatorProcess(find_simulator("cat"), 60s).exchange_line(line), line);
  EXPECT_INPUT_ERROR(SimulatorProcess(write_program("sleep 60"), 50ms).exchange_line(line),
                     "no reply in 0.05 s");
}

TEST_F(Simulator, ReportsEveryKindOfFailure) {
  const auto make_reply = [](const char* text) {
    return fmt::format("read -r line; echo '{}'", text);
  };
  for (const auto& [commands, message] : std::vector<std::pair<std::string, std::string>>{
           {"exit 3", "it exited with status 3 (seed 7, start)"},
           {"sleep 60 & exit 4", "it exited with status 4"},
           {start_reply + "kill -9 $$", "status 137 (seed 7, until_s 0.005)"},
           {"exec sleep 60 >&-", "it closed its standard output"},
           {"printf '{\"load_'", "it exited with status 0"},
           {"cat /dev/zero", "the reply exceeds the limit"},
           {"printf '{}\\n{}\\n'", "more than one line"},
           {make_reply("Welcome"), "must be a JSON object, got \"Welcome\""},
           {make_reply(R"({"load_scale": NaN})"), "must be a JSON object"},
           {make_reply(R"({"load_scale": "1"})"), "load_scale must be a number, got string"},
           {make_reply(R"({"load_scale": 0})"), "load_scale must be from 0.01 to 100, got 0"},
           {start_reply + make_reply(R"({"error": "diverged"})"), "an error: diverged"},
           {start_reply + make_reply(R"({"voltage_pu": [1]})"), "an array of 40 numbers"}}) {
    const auto simulate = [this, text = commands] { simulate_sample(text); };
    EXPECT_THAT(simulate, testing::ThrowsMessage<SimulatorError>(HasSubstr(message)));
  }
  EXPECT_INPUT_ERROR(simulate_sample("sleep 60", 50ms), "no reply in 0.05 s");
  EXPECT_INPUT_ERROR(find_simulator(directory.get_path()), "no executable file");
}

TEST_F(Simulator, FailureEndsStudyAndSweepWithStatus2) {
  const std::string option =
      fmt::format(" --simulator '{}'", write_program(start_reply + "exit 3"));
  for (const std::string& command : {"study " + example_directory + "/trip.toml",
                                     "sweep --count 4 --jobs 2 --grid " + example_directory}) {
    EXPECT_THAT(run_program(directory, command + option, 2), HasSubstr("exited with status 3"));
  }
}

TEST_F(Simulator, ComparisonShowsMissingVoltageResponse) {
  const PlantComparison result = compare_trip(single_mass, grid, grid.dispatches[0], 50, UnitId{0});
  EXPECT_NEAR(result.difference.voltage_pu, 0.1, 0.04);
  EXPECT_NEAR(result.external_nadir_hz, 49.62, 0.02);
}

}  // namespace
}  // namespace zomara
