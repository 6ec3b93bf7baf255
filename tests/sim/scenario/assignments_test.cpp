#include "sim/scenario/assignments.hpp"

#include "common/input/files.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(Assignments, ReplaceAndAddKeysAndKeepTheRest) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "case.toml";
  write_file(path, R"(duration_s = 13
      system = {unit_meters = true, undervoltage_pu = 0.5}
      event = [{at_s = 2.125, type = "unit_trip", unit = "G02"}])");
  const Scenario changed =
      load_scenario(path, {"unit_meters=false", "backup_trip=false", "plant.model_error=0"});
  for (const Scenario& scenario : {changed, parse_scenario(changed.text, path)}) {
    EXPECT_FALSE(scenario.options.unit_meters);
    EXPECT_FALSE(scenario.options.backup_trip);
    EXPECT_EQ(scenario.options.undervoltage_pu, 0.5);
    EXPECT_EQ(scenario.plant.model_error, 0);
    EXPECT_EQ(scenario.events.at(0).at_s, 2.125);
  }
  EXPECT_EQ(load_scenario(path, {}).text, read_file(path));
  EXPECT_INPUT_ERROR(load_scenario(path, {"unit_meter=false"}), "bad --set: ");
  EXPECT_INPUT_ERROR(load_scenario(path, {"unit_meters"}), "KEY=VALUE");
}

}  // namespace
}  // namespace zomara
