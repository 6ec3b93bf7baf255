#include "sim/record/record_writer.hpp"

#include "common/input/files.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(RecordWriter, RefusesToReplaceUnrelatedFiles) {
  for (const char* name : {"feeders.csv", "frequency.csv", "scenario.toml"}) {
    const TemporaryDirectory directory;
    write_file(directory / name, "user data");
    EXPECT_INPUT_ERROR(prepare_record_directory(directory.get_path(), "seed = 1"), name);
    EXPECT_EQ(read_file(directory / name), "user data");
    EXPECT_FALSE(exists(directory / "log.csv"));
  }
}

TEST(RecordWriter, ReplacesAnEarlierRecordAndKeepsOtherFiles) {
  const TemporaryDirectory directory;
  write_file(directory / "notes.txt", "user data");
  prepare_record_directory(directory.get_path(), "seed = 1");
  write_record(directory.get_path(), {.losses = {{1, "G01", 170}}}, Grid());
  prepare_record_directory(directory.get_path(), "seed = 2");
  EXPECT_EQ(read_file(directory / "losses.csv"), "time_s,source,mw\n");
  EXPECT_EQ(read_file(directory / "scenario.toml"), "seed = 2");
  EXPECT_EQ(read_file(directory / "notes.txt"), "user data");
}

TEST(RecordWriter, QuotesNamesAndWritesAnUnansweredRestoreAsNull) {
  const TemporaryDirectory directory;
  write_record(directory.get_path(),
               {.losses = {{1.5, "North, \"A\"", 20}}, .commands = {{"restore", 2, 3}}}, Grid());
  EXPECT_EQ(read_file(directory / "losses.csv"), "time_s,source,mw\n1.5,\"North, \"\"A\"\"\",20\n");
  EXPECT_THAT(read_file(directory / "client.jsonl"), testing::HasSubstr("\"accepted\":null"));
}

TEST(RecordWriter, NeverReplacesAScenarioThatItDidNotWrite) {
  const TemporaryDirectory directory;
  for (const char* text : {"seed = 1", "seed = 2"}) {
    write_file(directory / "scenario.toml", text);
    prepare_record_directory(directory.get_path(), text);
    EXPECT_INPUT_ERROR(prepare_record_directory(directory.get_path(), "seed = 3"), "scenario.toml");
    EXPECT_EQ(read_file(directory / "scenario.toml"), text);
  }
}

}  // namespace
}  // namespace zomara
