#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "store/supervisor/maintenance.hpp"
#include "store/supervisor/store_cluster.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

const StoreRequest read_request{.reads = {{"key/", "key0"}}};

class RecoveryRealTime : public testing::Test {
 protected:
  void start_cluster() {
    cluster.start_all_members();
    leader = cluster.wait_for_leader();
    follower = (leader + 1) % 3;
    lagging = (leader + 2) % 3;
  }

  void write_keys(std::size_t count) {
    for (const std::size_t end = key_count + count; key_count < end; ++key_count) {
      cluster.commit_request({.puts = {{"key/" + std::to_string(key_count), "value"}}});
    }
  }

  /// Leaves `lagging` isolated, and 100 confirmed writes on the other two disks.
  void write_without_lagging_member() {
    cluster.set_isolation({Role::store, lagging}, {true, true});
    write_keys(100);
  }

  void expect_unavailable() {
    // Covers two elections.
    const auto deadline = std::chrono::steady_clock::now() + 2500ms;
    while (std::chrono::steady_clock::now() < deadline) {
      const StoreResponse response = send_and_wait(cluster.get_client(), read_request);
      ASSERT_EQ(response.status, StoreStatus::unavailable)
          << "answered with " << response.reads[0].size() << " of " << key_count << " keys";
    }
  }

  void expect_all_keys() {
    EXPECT_EQ(cluster.commit_request(read_request).reads.at(0).size(), key_count);
  }

  /// The one complete log is on `leader`, which is down while the other two could form a quorum.
  void expect_recovery_only_with_leader() {
    cluster.set_isolation({Role::store, lagging}, {});
    cluster.start_member(follower);
    cluster.start_member(lagging);
    expect_unavailable();
    cluster.start_all_members();
    expect_all_keys();
  }

  void expect_recovery_from_rollback_to_current_disk() {
    cluster.save_disk(follower);
    write_without_lagging_member();
    cluster.kill_all_members();
    cluster.roll_back_disk(follower);
    expect_recovery_only_with_leader();
  }

  StoreCluster cluster;
  std::uint32_t leader = 0;
  std::uint32_t follower = 0;
  std::uint32_t lagging = 0;
  std::size_t key_count = 0;
};

TEST_F(RecoveryRealTime, OldDiskDoesNotVoteWithLaggingMember) {
  start_cluster();
  // Until further writes sync the commit index, a disk does not list all three members as voters.
  write_keys(10);
  expect_recovery_from_rollback_to_current_disk();
}

TEST_F(RecoveryRealTime, RecoversWithADiskFromJustAfterAPromotion) {
  start_cluster();
  expect_recovery_from_rollback_to_current_disk();
}

TEST_F(RecoveryRealTime, DisksFromBeforeFirstStartDoNotBootstrapAgain) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.save_disk(index);
  }
  start_cluster();
  write_keys(10);
  cluster.kill_all_members();
  cluster.roll_back_disk(follower);
  cluster.roll_back_disk(lagging);
  expect_recovery_only_with_leader();
}

TEST_F(RecoveryRealTime, ColdStartSurvivesLossOfLeadersDisk) {
  start_cluster();
  write_without_lagging_member();
  cluster.kill_all_members();
  cluster.empty_disk(leader);
  cluster.set_isolation({Role::store, lagging}, {});
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, ColdStartContinuesFromSnapshotAndSecondLogSegment) {
  start_cluster();
  write_keys(10);
  // etcd takes a snapshot every 1,000 entries and starts a segment every 64 MB.
  for (int count = 0; count < 1100; ++count) {
    cluster.commit_request({.comparisons = {{"absent", std::string(60'000, 'x')}}});
  }
  write_keys(10);
  cluster.kill_all_members();
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, MajorityRestartsWhileLaggingMemberKeepsRunning) {
  start_cluster();
  write_without_lagging_member();
  cluster.kill_member(leader);
  cluster.kill_member(follower);
  cluster.empty_disk(follower);
  cluster.set_isolation({Role::store, lagging}, {});
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, EachMemberInTurnRejoinsWithEmptyDisk) {
  start_cluster();
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.kill_member(index);
    cluster.empty_disk(index);
    write_keys(10);
    cluster.start_all_members();
  }
  expect_all_keys();
}

TEST_F(RecoveryRealTime, StartsWithoutLostMemberOnCommand) {
  start_cluster();
  write_without_lagging_member();
  cluster.kill_all_members();
  cluster.set_isolation({Role::store, lagging}, {});
  cluster.start_member(follower);
  cluster.start_member(lagging);
  start_store_without(cluster.get_config(0), {leader}, false);
  write_keys(10);
  cluster.kill_all_members();
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, SingleVoterConfirmsNothing) {
  start_cluster();
  write_keys(10);
  cluster.kill_all_members();
  cluster.start_member(leader);
  const NodeConfig& config = cluster.get_config(leader);
  EXPECT_INPUT_ERROR(start_store_without(config, {3}, false), "must be 0 to 2, got 3");
  EXPECT_INPUT_ERROR(start_store_without(config, {follower, lagging}, false), "--accept-data-loss");
  start_store_without(config, {follower, lagging}, true);
  expect_unavailable();
  cluster.start_member(follower);
  expect_all_keys();
}

TEST_F(RecoveryRealTime, RestoredBackupReplacesNewerAndEmptyDisks) {
  const TemporaryDirectory directory;
  const auto backup_path = directory.get_path() / "backup.db";
  const auto damaged_path = directory.get_path() / "damaged.db";
  start_cluster();
  write_keys(20);
  back_up_store(cluster.get_config(0), backup_path);
  cluster.commit_request({.deletes = read_request.reads});
  EXPECT_INPUT_ERROR(restore_store(cluster.get_config(2), backup_path), "is running");

  cluster.kill_all_members();
  cluster.empty_disk(1);
  restore_store(cluster.get_config(2), backup_path);
  std::string bytes = read_file(backup_path);
  bytes[bytes.size() / 2] ^= 1;
  write_file(damaged_path, bytes);
  EXPECT_INPUT_ERROR(restore_store(cluster.get_config(2), damaged_path), "sha256");
  cluster.start_all_members();
  expect_all_keys();

  write_keys(5);
  cluster.kill_all_members();
  cluster.empty_disk(2);
  cluster.start_all_members();
  expect_all_keys();
}

}  // namespace
}  // namespace zomara
