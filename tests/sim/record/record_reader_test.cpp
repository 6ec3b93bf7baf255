#include "sim/record/record_reader.hpp"

#include "common/input/files.hpp"
#include "sim/record/record_writer.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr FeederId first_feeder{0};
constexpr FeederId second_feeder{1};
constexpr TableVersion version{7};

RunRecord make_record() {
  return {
      .frequency = {{0.02, 49.987654321012345, 49.9, 50.1, 890, 110.5}},
      .losses = {{1.5, "North, \"A\"", 20.125}},
      .breakers = {{1.7, 1.6, second_feeder, BreakerOperation::open, 1, 1e-7, TripMode::adaptive,
                    version},
                   {40, 39.9, second_feeder, BreakerOperation::close, 1, 2,
                    TripMode::operator_command}},
      .faults = {{1, 2, to_node(first_feeder), FaultType::isolate, IsolationDirection::inbound},
                 {3, 4, {Role::store, 2}, FaultType::pause}},
      .sensor_faults = {{5, 6, second_feeder}},
      .fixed_stages = {{49.1, 0.2}, {}},
      .tables = {{version, -0.4, -0.1}},
      .rankings = {{version,
                    {{1, second_feeder, RankingState::armed, 2, 0.5},
                     {2, first_feeder, RankingState::silent, 3, 9}}}},
      .initial_ranking = {second_feeder, first_feeder},
      .log = {{second_feeder, 1, 1.8, 19.5, ReportedReason{"top_up", "North, A", 19, 3, 4.5, 1}},
              {first_feeder, 2, 1.9}},
      .views = {{2, 2.1, true, 1.9, {second_feeder}, {first_feeder}}, {3, 3.5, false}},
      .commands = {{"restore", 4, 5}, {"restore", 6, 7, false, "no_headroom"}},
      .islands = {{2, 0, {BusId{0}, BusId{2}}, true, -12.5, -12},
                  {2, 1, {BusId{1}}, false, 12, 11}},
      .island_frequency = {{0, {2.02, 50.1, 50, 50.2, 400, 30}}, {1, {2.02}}}};
}

struct RecordReaderTest : testing::Test {
  RecordReaderTest() {
    grid.buses = {{.name = "S1"}, {.name = "S2, north"}, {.name = "S3"}};
    grid.substations = {{"S1"}};
    grid.feeders = {{.name = "F1"}, {.name = "Mill, east"}};
    write_record(directory.get_path(), make_record(), grid);
  }

  void append_line(const std::string& file_name, const std::string& line) {
    write_file(directory / file_name, read_file(directory / file_name) + line + '\n');
  }

  RunRecord load_record() const { return read_record(directory.get_path(), grid); }

  TemporaryDirectory directory;
  Grid grid;
};

TEST_F(RecordReaderTest, ReadsRecordWithoutIslandFiles) {
  EXPECT_EQ(load_record().islands.size(), 2);
  remove(directory / "islands.csv");
  remove(directory / "island_frequency.csv");
  EXPECT_TRUE(load_record().islands.empty());
}

TEST_F(RecordReaderTest, PreservesEveryValue) {
  const TemporaryDirectory copy;
  write_record(copy.get_path(), load_record(), grid);
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    EXPECT_EQ(read_file(copy.get_path() / entry.path().filename()), read_file(entry.path()));
  }
}

TEST_F(RecordReaderTest, ReadsFrequencyWithoutCapacityColumns) {
  write_file(directory / "frequency.csv", "time_s,coi_hz,min_hz,max_hz\n0,50,49.9,50.1\n");
  EXPECT_EQ(load_record().frequency.at(0).max_hz, 50.1);
  EXPECT_EQ(load_record().frequency.at(0).capacity_mw, 0);
}

TEST_F(RecordReaderTest, SortsAppendedFaults) {
  append_line("faults.csv", "0.500,9.000,coordinator:1,disconnect,outbound");
  const FaultRow fault = load_record().faults.front();
  EXPECT_EQ(fault.node, (NodeId{Role::coordinator, 1}));
  EXPECT_EQ(fault.type, FaultType::disconnect);
  EXPECT_EQ(fault.direction, IsolationDirection::outbound);
}

TEST_F(RecordReaderTest, NamesTheFileLineAndCauseOfAnError) {
  append_line("client.jsonl", R"({"type": "view"})");
  EXPECT_INPUT_ERROR(load_record(), "client.jsonl line 5: ");
  append_line("log.csv", "F9,1,2,");
  EXPECT_INPUT_ERROR(load_record(), "log.csv line 4: unknown feeder \"F9\"");
  append_line("faults.csv", "1,2,F1,flood,");
  EXPECT_INPUT_ERROR(load_record(), "faults.csv line 4: type must be one of crash, ");
  grid.feeders.pop_back();
  EXPECT_INPUT_ERROR(load_record(), "the record has 2 feeders, but its scenario has 1");
}

}  // namespace
}  // namespace zomara
