#include "relay/daemon/disk_thread.hpp"

#include <atomic>

#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "relay/daemon/faulty_disk.hpp"
#include "relay/daemon/settings_copy.hpp"
#include "support/input_error.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

class DiskThreadTest : public testing::Test {
 protected:
  DiskContents start_relay(const TemporaryDirectory& data_directory, Duration timeout = 60s) {
    thread.emplace(data_directory.get_path(), [this] {
      ++completion_count;
      completion_count.notify_one();
    });
    return thread->load_contents(timeout);
  }

  bool wait_for_completion() {
    completion_count.wait(consumed_count++);
    return thread->take_completion().value();
  }

  bool write_changes(const DiskWrite& write) {
    thread->start_write(write);
    return wait_for_completion();
  }

  DiskContents restart_after_power_loss() {
    std::filesystem::copy(disk.synced_directory.get_path(), recovered_directory.get_path());
    return start_relay(recovered_directory);
  }

  const DiskWrite first_write = {{"format", "1"}, {"opening", std::string("a\0b", 3)}};
  const DiskContents first_contents = {{"format", "1"}, {"opening", std::string("a\0b", 3)}};
  FaultyDisk disk;
  TemporaryDirectory directory;
  TemporaryDirectory recovered_directory;
  std::filesystem::path path = directory / relay_database_name;
  std::atomic<int> completion_count = 0;
  int consumed_count = 0;
  std::optional<DiskThread> thread;
};

TEST_F(DiskThreadTest, ConfirmedWriteSurvivesAPowerLoss) {
  EXPECT_TRUE(start_relay(directory).empty());
  ASSERT_TRUE(write_changes(first_write));
  EXPECT_EQ(restart_after_power_loss(), first_contents);
}

TEST_F(DiskThreadTest, AppliesChangesInOrder) {
  start_relay(directory);
  ASSERT_TRUE(write_changes(first_write));
  ASSERT_TRUE(write_changes({{"key", "old"}, {"key", ""}, {"opening", std::nullopt}}));
  EXPECT_EQ(start_relay(directory), (DiskContents{{"format", "1"}, {"key", ""}}));
}

TEST_F(DiskThreadTest, FullDiskFailsTheWholeWriteAndRecovers) {
  start_relay(directory);
  ASSERT_TRUE(write_changes(first_write));
  disk.is_full = true;
  EXPECT_FALSE(write_changes({{"opening", std::nullopt}, {"lost", "value"}}));
  disk.is_full = false;
  EXPECT_TRUE(write_changes({{"later", "value"}}));
  DiskContents expected = first_contents;
  expected["later"] = "value";
  EXPECT_EQ(restart_after_power_loss(), expected);
}

/// The parameters are the index of the sync that fails, and whether the relay restarts after each
/// write. The syncs cover the file's creation, commits and checkpoints.
class FailedSyncTest : public DiskThreadTest,
                       public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(FailedSyncTest, EveryConfirmedWriteSurvivesAPowerLoss) {
  const auto [sync_index, restarts] = GetParam();
  disk.syncs_until_failure = sync_index;
  start_relay(directory);
  DiskContents expected;
  for (int index = 0; disk.syncs_until_failure >= 0; ++index) {
    ASSERT_LE(index, sync_index) << "a write was confirmed without a sync";
    const DiskWrite write = {{"format", "1"}, {std::to_string(index), "value"}};
    for (bool is_durable = false; !is_durable;) {
      if (restarts) {
        start_relay(directory);
      }
      is_durable = write_changes(write);
    }
    apply_write(write, expected);
  }
  EXPECT_EQ(restart_after_power_loss(), expected);
}

INSTANTIATE_TEST_SUITE_P(EachSync, FailedSyncTest,
                         testing::Combine(testing::Range(0, 12), testing::Bool()));

TEST_F(DiskThreadTest, StalledDiskBlocksNeitherTheStartNorTheCaller) {
  start_relay(directory);
  ASSERT_TRUE(write_changes(first_write));
  disk.set_stalled(true);
  EXPECT_TRUE(start_relay(directory, 0s).empty());
  thread->start_write({{"key", "value"}});
  EXPECT_FALSE(thread->take_completion().has_value());
  disk.set_stalled(false);
  EXPECT_TRUE(wait_for_completion());
  EXPECT_TRUE(start_relay(directory).contains("opening"));
}

TEST_F(DiskThreadTest, CorruptFileIsKeptUnderAnotherNameAndReplaced) {
  const std::string garbage(4096, 'x');
  write_file(path, garbage);
  EXPECT_TRUE(start_relay(directory).empty());
  EXPECT_TRUE(write_changes(first_write));
  EXPECT_EQ(read_file(path.string() + ".corrupt"), garbage);
  EXPECT_EQ(start_relay(directory), first_contents);
}

TEST_F(DiskThreadTest, DamagedSchemaIsReplaced) {
  RelayDatabase(path).write_changes(first_write);
  sqlite3* connection = nullptr;
  sqlite3_open(path.c_str(), &connection);
  sqlite3_exec(connection, "ALTER TABLE entries RENAME TO entrids", nullptr, nullptr, nullptr);
  sqlite3_close(connection);
  EXPECT_TRUE(start_relay(directory).empty());
  EXPECT_TRUE(write_changes(first_write));
}

TEST_F(DiskThreadTest, LockedFileIsReadOnceItIsFree) {
  std::optional<RelayDatabase> holder(path);
  holder->write_changes(first_write);
  EXPECT_TRUE(start_relay(directory).empty());
  holder.reset();
  EXPECT_TRUE(wait_until([&] { return thread->poll_late_contents() == first_contents; }));
  EXPECT_FALSE(thread->poll_late_contents());
}

TEST_F(DiskThreadTest, BlockOutlastsTheLossOrDamageOfTheDataDirectory) {
  const auto restart_thread = [&] {
    thread.emplace(directory / "relay-3", [] {});
    return thread->load_contents(60s);
  };
  for (const std::string expiry_ns : {"9", "8", "0"}) {
    restart_thread();
    thread->start_write({{"format", "1"}, {"blocked_until_ns", expiry_ns}});
    ASSERT_TRUE(wait_until([&] { return thread->take_completion().value_or(false); }));
    thread.reset();
    std::filesystem::remove_all(directory / "relay-3");
    if (expiry_ns == "8") {
      std::filesystem::create_directory(directory / "relay-3");
      write_file(directory / "relay-3" / relay_database_name, std::string(4096, 'x'));
    }
    EXPECT_EQ(restart_thread()["blocked_until_ns"], expiry_ns == "0" ? "" : expiry_ns);
  }
}

TEST(SettingsCopy, ReplacesTheSettingsOfAnEmptyOrOldDisk) {
  const TemporaryDirectory directory;
  SettingsCopy copy(directory.get_path(), FeederId{3});
  const DiskContents old_disk = {
      {"format", "1"}, {"shadow_end_ns", "5"}, {"blocked_until_ns", "0"}};
  EXPECT_EQ(copy.merge_contents(old_disk), old_disk);
  copy.apply_changes({{"blocked_until_ns", "9"}, {"opening/3/1", "record"}});
  for (const DiskContents& disk : {DiskContents(), old_disk}) {
    EXPECT_EQ(SettingsCopy(directory.get_path(), FeederId{3}).merge_contents(disk),
              (DiskContents{{"format", "1"}, {"shadow_end_ns", "5"}, {"blocked_until_ns", "9"}}));
  }
  EXPECT_TRUE(SettingsCopy(directory.get_path(), FeederId{4}).merge_contents({}).empty());
}

TEST_F(DiskThreadTest, UnknownRecordFormatIsNeitherReadNorOverwritten) {
  RelayDatabase(path).write_changes({{"format", "99"}});
  EXPECT_TRUE(start_relay(directory).empty());
  EXPECT_FALSE(write_changes(first_write));
  thread.reset();
  EXPECT_EQ(RelayDatabase(path).read_contents(), (DiskContents{{"format", "99"}}));
}

TEST_F(DiskThreadTest, UnknownSchemaVersionIsAClearError) {
  sqlite3* connection = nullptr;
  sqlite3_open(path.c_str(), &connection);
  sqlite3_exec(connection, "PRAGMA user_version = 2", nullptr, nullptr, nullptr);
  sqlite3_close(connection);
  EXPECT_INPUT_ERROR(RelayDatabase{path}, "schema version is 2, expected 1");
}

TEST_F(DiskThreadTest, FilesStayBounded) {
  start_relay(directory);
  for (int index = 0; index < 500; ++index) {
    ASSERT_TRUE(write_changes({{"format", "1"}, {"key", std::to_string(index)}}));
  }
  EXPECT_LT(file_size(path) + std::filesystem::file_size(path.string() + "-wal"), 128 << 10);
}

}  // namespace
}  // namespace zomara
