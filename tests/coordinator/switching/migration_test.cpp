#include <fstream>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "coordinator/switching/switching_fixture.hpp"

namespace zomara {
namespace {

using Json = nlohmann::json;

Json describe_program(const wire::SwitchingProgram& program) {
  return {program.status(),       program.stop_reason(), program.operator_name(),
          program.requested_mw(), program.switched_mw(), program.switched_count()};
}

/// Loads one line of a file that tests/data/switching/generate wrote.
void load_state(const Json& line, SwitchingFixture& fixture) {
  fixture.context.now = to_grid_time(line.at("now_ns"));
  for (std::size_t index = 0; const Json& breaker : line.at("breakers")) {
    SwitchingFeeder& feeder = fixture.context.feeders.at(index++);
    feeder.breaker = {breaker.at(0), breaker.at(1)};
    feeder.cause = breaker.at(2);
    feeder.opening_time = to_grid_time(breaker.at(3));
  }
  std::vector<GridTime> request_times;
  for (const std::int64_t time_ns : line.at("pending_times_ns")) {
    request_times.push_back(to_grid_time(time_ns));
  }
  fixture.state = parse_switching_state(
      boost::algorithm::unhex(line.at("state").get<std::string>()), fixture.grid, request_times);
}

using SwitchingMigration = testing::TestWithParam<std::string>;

TEST_P(SwitchingMigration, ContinuesAsTheReleaseThatStoredTheState) {
  std::ifstream file(ZOMARA_SOURCE_DIRECTORY "/tests/data/switching/" + GetParam() + ".jsonl");
  int case_count = 0;
  for (std::string text; std::getline(file, text); ++case_count) {
    const Json line = Json::parse(text);
    SCOPED_TRACE(line.at("name"));
    SwitchingFixture fixture;
    load_state(line, fixture);
    fixture.advance_time(40s);
    Json answers = Json::object();
    for (const SwitchingResult& answer : fixture.answers) {
      answers[std::to_string(to_nanoseconds(answer.request_time))] = answer.reason;
    }
    const Json actual = {{"switched_feeders", fixture.switched_feeders},
                         {"answers", answers},
                         {"restore", describe_program(fixture.state.restore())},
                         {"manual_shed", describe_program(fixture.state.manual_shed())}};
    EXPECT_EQ(actual.dump(), line.at("expected").dump());
    EXPECT_FALSE(is_switching_active(fixture.state));
    EXPECT_EQ(fixture.state.tags().at(0).note(), "crew 1");
    EXPECT_EQ(fixture.state.tags().at(0).id(), 1);
  }
  EXPECT_EQ(case_count, 13);
}

INSTANTIATE_TEST_SUITE_P(Releases, SwitchingMigration,
                         testing::Values("0.1.0", "0.2.0", "c057425"));

}  // namespace
}  // namespace zomara
