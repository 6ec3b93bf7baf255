#include <gmock/gmock.h>

#include "ops/cli/run_program.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

TEST(JudgeCommand, RepeatsTheVerdictOfAStudyAndDetectsALostLog) {
  const TemporaryDirectory directory;
  const std::string scenario = "'" ZOMARA_SOURCE_DIRECTORY "/examples/small-island/trip.toml'";
  const std::string verdict = run_program(directory, "study --output record " + scenario, 0);
  const std::string arguments = "judge record --all --scenario " + scenario;
  EXPECT_EQ(run_program(directory, arguments, 0), verdict);

  write_file(directory / "record/log.csv", "feeder,operation_count,committed_s,estimate_mw\n");
  EXPECT_THAT(run_program(directory, arguments, 1), HasSubstr("missing_entry: the log lacks"));
  remove(directory / "record/log.csv");
  EXPECT_THAT(run_program(directory, arguments, 2), HasSubstr("log.csv: cannot read"));
}

TEST(JudgeCommand, AllowsForFaultsAddedToTheRecord) {
  const TemporaryDirectory directory;
  write_file(directory / "idle.toml", "duration_s = 3");
  run_program(directory, "study idle.toml --output record", 0);
  write_file(directory / "record/client.jsonl", "");
  std::string faults = "start_s,end_s,node,type,direction\n0,3,coordinator:0,crash,\n";
  write_file(directory / "record/faults.csv", faults);
  EXPECT_THAT(run_program(directory, "judge record", 1), HasSubstr("no view from 0.00 s"));
  faults += "0,3,coordinator:1,disconnect,both\n";
  write_file(directory / "record/faults.csv", faults);
  run_program(directory, "judge record", 0);
}

}  // namespace
}  // namespace zomara
