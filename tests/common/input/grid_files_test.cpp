#include "common/input/grid_files.hpp"

#include "common/input/files.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

Grid load_grid_with_row(const std::string& file_name, const std::string& row) {
  const TemporaryDirectory directory;
  copy_grid_files({}, directory.get_path());
  write_file(directory / file_name, read_file(directory / file_name) + row);
  return load_grid(directory.get_path());
}

TEST(GridFiles, InconsistentRowsAreRefused) {
  EXPECT_INPUT_ERROR(load_grid_with_row("feeders.csv", "f001,S01,1,1,a,1,true"),
                     "feeders.csv line 462: feeder \"f001\" appears twice");
  EXPECT_INPUT_ERROR(load_grid_with_row("feeders.csv", "F461,S99,1,1,a,1,true"),
                     "line 462: unknown substation \"S99\"");
  EXPECT_INPUT_ERROR(load_grid_with_row("substations.csv", "S41,0,0"),
                     "line 42: lines.csv does not connect \"S41\"");
  EXPECT_INPUT_ERROR(load_grid_with_row("dispatch.csv", "storm,G01,171"),
                     "output_mw must be from 0 to 170");
  EXPECT_INPUT_ERROR(load_grid("/nonexistent"), "substations.csv: cannot read");
}

TEST(GridFiles, SplitFleetKeepsLoadCustomersAndBuses) {
  const Grid original = load_grid();
  const Grid split = load_grid({}, 10'000);
  ASSERT_EQ(original.feeders.size(), 460);
  ASSERT_EQ(split.feeders.size(), 10'000);
  std::map<std::string, Feeder> sums;
  for (std::size_t index = 0; index < split.feeders.size(); ++index) {
    const Feeder& part = split.feeders[index];
    const Substation& substation = split[part.substation];
    ASSERT_EQ(to_index(substation.feeders.at(part.breaker_index)), index);
    ASSERT_NEAR(substation.feeders.size(), 12, 1);
    sums[part.original_name].peak_mw += part.peak_mw;
    sums[part.original_name].customer_count += part.customer_count;
    sums[part.original_name].bus = substation.bus;
  }
  for (const Feeder& feeder : original.feeders) {
    EXPECT_NEAR(sums[feeder.name].peak_mw, feeder.peak_mw, 1e-9);
    EXPECT_EQ(sums[feeder.name].customer_count, feeder.customer_count);
    EXPECT_EQ(sums[feeder.name].bus, feeder.bus);
  }
  EXPECT_INPUT_ERROR(load_grid({}, 459), "relay_count must be from 460");
}

}  // namespace
}  // namespace zomara
