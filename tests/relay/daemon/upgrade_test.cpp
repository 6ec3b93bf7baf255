#include <gtest/gtest.h>

#include "relay/daemon/database.hpp"
#include "relay/log/breaker_log.hpp"
#include "relay/node/operator_block.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

/// Opens a copy of a database that the first release wrote.
DiskContents read_released_database(const std::string& node) {
  const TemporaryDirectory directory;
  std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/tests/data/format-1/" + node,
                        directory.get_path());
  DiskContents contents = RelayDatabase(directory / "relay.sqlite").read_contents();
  check_disk_format(contents);
  return contents;
}

TEST(RelayUpgrade, KeepsAProtectionAndTheCommittedCounts) {
  const DiskContents disk = read_released_database("relay-1");
  EXPECT_TRUE(OperatorBlock(disk).is_active(GridTime::max() - 1s));
  EXPECT_EQ(read_integer(disk, "committed/5"), 1);
}

TEST(RelayUpgrade, SendsAnUnacknowledgedOpeningUnchanged) {
  const DiskContents disk = read_released_database("relay-36");
  DiskWriter writer;
  BreakerLog log(FeederId{36}, FeederId{36}, BreakerOperation::open, 0s, disk, writer);
  std::optional<DiskWrite> write;
  writer.start_write(MonotonicTime(1s), write);
  writer.complete_write(MonotonicTime(1s), true);
  std::vector<const wire::LogRecord*> records;
  log.advance_entries(MonotonicTime(1s), false, writer, records);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0]->cause(), wire::CAUSE_ADAPTIVE);
  EXPECT_NEAR(records[0]->load_mw(), 1.79, 0.1);
  EXPECT_EQ(records[0]->SerializeAsString(), disk.at("opening/36/1"));
}

}  // namespace
}  // namespace zomara
