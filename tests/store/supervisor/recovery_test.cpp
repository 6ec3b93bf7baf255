#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "common/http/server.hpp"
#include "common/input/files.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/etcd/value_checksum.hpp"
#include "store/supervisor/local_member.hpp"
#include "store/supervisor/maintenance.hpp"
#include "store/supervisor/raft_log.hpp"
#include "store/supervisor/replica_replay.hpp"
#include "store/supervisor/status_server.hpp"
#include "store/supervisor/store_cluster.hpp"
#include "store/supervisor/verification.hpp"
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

  bool has_loss_mark() {
    return !cluster.commit_request({.reads = {{loss_mark_key}}}).reads.at(0).empty();
  }

  std::filesystem::path get_database_path(std::uint32_t index) const {
    return MemberDisk(cluster.get_config(index).data_directory).get_replica_directory() /
           "member/snap/db";
  }

  /// Writes `text`, and waits until it is in each database file and not only in the log.
  void write_to_databases(const std::string& text) {
    cluster.commit_request({.puts = {{"note/" + text, text + " value"}}});
    commit_databases();
  }

  void commit_databases() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      RpcClient client(cluster.get_config(index), StorePort::client);
      wait_until("a database commit", [&] {
        // The transaction returns once this member has applied every earlier entry.
        return client.call_target(index, etcd::txn_method, encode_transaction({}), 30s).response &&
               client.call_target(index, etcd::defragment_method, {}, 30s).response;
      });
    }
  }

  /// Stops every member, and gives member 0 the log that founds the next cluster.
  void stop_with_first_member_ahead() {
    cluster.kill_all_members();
    advance_log_term(0);
  }

  void advance_log_term(std::uint32_t index) const {
    const auto tail = read_raft_log_tail(
        MemberDisk(cluster.get_config(index).data_directory).get_replica_directory());
    seal_raft_log(*tail, tail->term + 10);
  }

  /// Calls `damage` with the offset of each `text` in the database, and writes the result in place.
  void damage_database(std::uint32_t index, const std::string& text,
                       const std::function<void(std::string&, std::size_t)>& damage) {
    const std::string original = read_file(get_database_path(index));
    std::string bytes = original;
    for (std::size_t offset = 0; (offset = original.find(text, offset + 1)) != std::string::npos;) {
      damage(bytes, offset);
    }
    ASSERT_FALSE(bytes == original);
    std::fstream database(get_database_path(index));
    for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
      if (bytes[offset] != original[offset]) {
        database.seekp(offset).put(bytes[offset]).flush();
      }
    }
  }

  void flip_last_byte(std::uint32_t index, const std::string& text) {
    damage_database(index, text, [&](std::string& bytes, std::size_t offset) {
      bytes[offset + text.size() - 1] ^= 2;
    });
  }

  std::string read_note() {
    return cluster.commit_request({.reads = {{"note/crew"}}}).reads.at(0).at(0).value;
  }

  void expect_note() {
    EXPECT_EQ(read_note(), "crew value");
    EXPECT_FALSE(has_loss_mark());
  }

  void expect_recovery_from_flipped_bit(const std::string& damaged_text) {
    start_cluster();
    write_to_databases("crew");
    stop_with_first_member_ahead();
    flip_last_byte(0, damaged_text);
    cluster.start_all_members();
    expect_note();
  }

  /// Writes the note as an earlier release does, with no checksum.
  void write_unchecked_note() {
    etcd::TxnRequest request;
    etcd::RequestOp::Put& put = *request.add_success()->mutable_put();
    put.set_key("note/crew");
    put.set_value("crew value");
    RpcClient client(cluster.get_config(0), StorePort::client);
    wait_until("a write", [&] {
      return client.call_target(leader, etcd::txn_method, request, 30s).response.has_value();
    });
  }

  /// A learner gets a snapshot only once the leader has dropped entries, after 6,000.
  void extend_log(std::size_t entry_count = 7040) {
    RpcClient client(cluster.get_config(0), StorePort::client);
    std::vector<std::jthread> writers(32);
    std::ranges::generate(writers, [&] {
      return std::jthread([&] {
        for (std::size_t count = 0; count < entry_count / writers.size(); ++count) {
          client.call_target(leader, etcd::txn_method, encode_transaction({}), 30s);
        }
      });
    });
  }

  void set_space_alarm(etcd::AlarmRequest::Action action) {
    etcd::AlarmRequest request;
    request.set_action(action);
    request.set_member_id(1);
    request.set_alarm(etcd::NOSPACE);
    RpcClient client(cluster.get_config(0), StorePort::client);
    wait_until("an alarm change", [&] {
      return client.call_target(leader, etcd::alarm_method, request, 30s).response.has_value();
    });
  }

  /// Logs a put of "note/crew" that etcd refuses for NOSPACE, and then confirms another. The crash
  /// leaves each database as it was between the end of the alarm and the second put.
  void expect_recovery_after_space_alarm(bool is_refusal_before_applied_index) {
    start_cluster();
    write_keys(1);
    set_space_alarm(etcd::AlarmRequest::ACTIVATE);
    // etcd saves its applied index with each deletion, and with each snapshot.
    cluster.commit_request({.deletes = {{"key/0"}}});
    const auto make_put = [](const std::string& value) {
      return StoreRequest{.comparisons = {{"note/crew"}}, .puts = {{"note/crew", value}}};
    };
    RpcClient(cluster.get_config(0), StorePort::client)
        .call_target(leader, etcd::txn_method, encode_transaction(make_put("refused")), 30s);
    if (is_refusal_before_applied_index) {
      extend_log(1120);
    }
    set_space_alarm(etcd::AlarmRequest::DEACTIVATE);
    commit_databases();
    std::vector<std::string> databases(3);
    for (std::uint32_t index = 0; index < 3; ++index) {
      databases[index] = read_file(get_database_path(index));
    }
    cluster.commit_request(make_put("confirmed"));
    const std::string expected_note = read_note();
    cluster.kill_all_members();
    for (std::uint32_t index = 0; index < 3; ++index) {
      write_private_file(get_database_path(index), databases[index]);
    }
    cluster.start_all_members();
    EXPECT_EQ(read_note(), expected_note);
    EXPECT_FALSE(has_loss_mark());
  }

  std::uint64_t read_last_term(std::uint32_t index) const {
    const MemberDisk disk(cluster.get_config(index).data_directory);
    return read_raft_log_tail(disk.get_replica_directory())->last_term;
  }

  void damage_running_leader() {
    leader = cluster.wait_for_leader();
    flip_last_byte(leader, "crew value");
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

TEST_F(RecoveryRealTime, OmittedFounderThatStillLeadsReplacesNothing) {
  start_cluster();
  cluster.kill_all_members();
  cluster.start_member(0);
  start_store_without(cluster.get_config(0), {1, 2}, true);
  cluster.set_isolation({Role::store, 0}, {true, true});
  cluster.start_member(1);
  cluster.start_member(2);
  start_store_without(cluster.get_config(1), {0}, false);
  write_keys(5);
  cluster.kill_member(1);
  cluster.kill_member(2);
  cluster.set_isolation({Role::store, 0}, {});
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, FailedFounderOutranksNoWriteThatFollowsAnOmittedFoundersReturn) {
  start_cluster();
  cluster.kill_all_members();
  cluster.start_member(0);
  start_store_without(cluster.get_config(0), {1, 2}, true);
  cluster.set_isolation({Role::store, 0}, {true, true});
  advance_log_term(1);
  auto port_holder = cluster.occupy_peer_port(1);
  cluster.start_member(1);
  cluster.start_member(2);
  RpcClient supervisors(cluster.get_config(1), StorePort::supervisor);
  MemberQuery query;
  query.add_lost_members(0);
  wait_until("a sealed log", [&] {
    supervisors.call_all_targets(member_status_method, query, member_status_timeout);
    return read_last_term(1) > read_last_term(0);
  });
  cluster.kill_member(1);
  cluster.kill_member(2);
  port_holder.reset();
  cluster.set_isolation({Role::store, 0}, {});
  cluster.start_member(2);
  wait_until("the status of member 2", [&] {
    return supervisors.call_target(2, member_status_method, {}, member_status_timeout)
               .response.value_or(MemberStatus())
               .term() > 1;
  });
  start_store_without(cluster.get_config(2), {1}, false);
  write_keys(5);
  cluster.kill_all_members();
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, CrashAfterASpaceAlarmAppliesNoRefusedWrite) {
  expect_recovery_after_space_alarm(false);
}

TEST_F(RecoveryRealTime, CrashAfterASpaceAlarmIsNoDamage) {
  expect_recovery_after_space_alarm(true);
}

TEST_F(RecoveryRealTime, TwoDisksOfFiveMembersStartThreeMembersOnlyWithALossMark) {
  StoreCluster previous(5);
  previous.start_all_members();
  previous.kill_member(0);
  previous.kill_member(1);
  previous.commit_request({.puts = {{"key/0", "value"}}});
  key_count = 1;
  previous.kill_all_members();
  const auto start_renewed_members = [&] {
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster.start_member(index);
    }
    expect_unavailable();
  };
  cluster.copy_disks(previous);
  start_renewed_members();
  start_store_without(cluster.get_config(0), {3, 4}, true);
  cluster.start_all_members();
  expect_all_keys();
  cluster.commit_request({.deletes = {{loss_mark_key}}});
  cluster.kill_all_members();
  cluster.empty_disk(2);  // The other two are now disks of three members.
  cluster.start_all_members();
  expect_all_keys();
  EXPECT_FALSE(has_loss_mark());

  cluster.kill_all_members();
  cluster.copy_disks(previous);
  cluster.empty_disk(2);
  start_renewed_members();
  EXPECT_INPUT_ERROR(start_store_without(cluster.get_config(0), {2}, false), "--accept-data-loss");
  start_store_without(cluster.get_config(0), {2}, true);
  EXPECT_TRUE(has_loss_mark());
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
  EXPECT_TRUE(has_loss_mark());
}

TEST_F(RecoveryRealTime, RestoredBackupReplacesNewerAndEmptyDisks) {
  const TemporaryDirectory directory;
  const auto backup_path = directory.get_path() / "backup.db";
  const auto damaged_path = directory.get_path() / "damaged.db";
  start_cluster();
  write_keys(20);
  back_up_store(cluster.get_config(0), backup_path);
  EXPECT_INPUT_ERROR(back_up_store(cluster.get_config(0), backup_path), "the file exists");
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

TEST_F(RecoveryRealTime, RestoreLeavesAMarkAndAnImageOfItsDiskReplacesNothing) {
  const TemporaryDirectory directory;
  start_cluster();
  back_up_store(cluster.get_config(0), directory.get_path() / "backup.db");
  EXPECT_FALSE(has_loss_mark());
  cluster.kill_all_members();
  restore_store(cluster.get_config(0), directory.get_path() / "backup.db");
  cluster.save_disk(0);
  start_cluster();
  EXPECT_TRUE(has_loss_mark());
  write_keys(5);
  cluster.kill_all_members();
  cluster.roll_back_disk(0);
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, BackupOfASimulationIsRefusedWithRealDevices) {
  const TemporaryDirectory directory;
  NodeConfig real = cluster.get_config(0);
  NodeConfig simulated = real;
  real.peers.push_back({.id = {Role::devices, 0}});
  simulated.peers.push_back({.id = {Role::plant, 0}});
  start_cluster();
  back_up_store(cluster.get_config(0), directory / "unmarked.db");  // As by an earlier build.
  back_up_store(real, directory / "real.db");
  back_up_store(simulated, directory / "simulated.db");
  cluster.kill_all_members();
  EXPECT_INPUT_ERROR(restore_store(real, directory / "simulated.db"), "from a simulated plant");
  EXPECT_INPUT_ERROR(restore_store(real, directory / "simulated.db", true), "has real devices");
  EXPECT_INPUT_ERROR(restore_store(real, directory / "unmarked.db"), "add --from-real-devices");
  EXPECT_EQ(MemberDisk(real.data_directory).get_content(), DiskContent::replica);
  EXPECT_NO_THROW(restore_store(real, directory / "real.db"));
  EXPECT_NO_THROW(restore_store(real, directory / "unmarked.db", true));
  EXPECT_NO_THROW(restore_store(simulated, directory / "unmarked.db"));
  EXPECT_NO_THROW(restore_store(simulated, directory / "simulated.db"));
}

TEST_F(RecoveryRealTime, RestoresABackupThatHasASpaceAlarm) {
  const TemporaryDirectory directory;
  start_cluster();
  write_keys(5);
  set_space_alarm(etcd::AlarmRequest::ACTIVATE);
  back_up_store(cluster.get_config(0), directory.get_path() / "backup.db");
  cluster.kill_all_members();
  restore_store(cluster.get_config(0), directory.get_path() / "backup.db");
  cluster.start_all_members();
  expect_all_keys();
  EXPECT_TRUE(has_loss_mark());
}

TEST(Defragmentation, IsNeededIfItEndsASpaceAlarm) {
  etcd::StatusResponse status;
  status.set_database_bytes(2'400'000'000);
  status.set_database_bytes_in_use(700'000'000);
  EXPECT_FALSE(needs_defragmentation(status));
  status.add_errors("alarm:NOSPACE");
  EXPECT_TRUE(needs_defragmentation(status));
  status.set_database_bytes_in_use(2'000'000'000);
  EXPECT_FALSE(needs_defragmentation(status));
  status.set_database_bytes_in_use(700'000'000);
  status.set_database_bytes(700'000'000);
  EXPECT_FALSE(needs_defragmentation(status));
}

TEST_F(RecoveryRealTime, RestoreAsRootKeepsTheOwnerOfTheData) {
  constexpr uid_t service_user = 65'534;
  const TemporaryDirectory directory;
  const TemporaryDirectory host_directory;
  if (::chown(host_directory.get_path().c_str(), service_user, service_user) != 0) {
    GTEST_SKIP() << "changing an owner needs root";
  }
  start_cluster();
  back_up_store(cluster.get_config(0), directory.get_path() / "backup.db");
  cluster.kill_all_members();
  NodeConfig config = cluster.get_config(0);
  config.data_directory = host_directory.get_path() / "data/store-0";
  restore_store(config, directory.get_path() / "backup.db");
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(host_directory.get_path())) {
    struct stat status = {};
    ASSERT_EQ(::lstat(entry.path().c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, service_user) << entry.path();
  }
}

TEST_F(RecoveryRealTime, FounderWithADamagedValueReplacesNoCopy) {
  expect_recovery_from_flipped_bit("crew value");
}

TEST_F(RecoveryRealTime, FounderWithADamagedKeyReplacesNoCopy) {
  expect_recovery_from_flipped_bit("\tnote/crew");  // With its length, 9.
}

TEST_F(RecoveryRealTime, FounderWithAWrongElementCountReplacesNoCopy) {
  start_cluster();
  write_keys(40);
  write_to_databases("crew");
  stop_with_first_member_ahead();
  // The page loses a value together with its checksum. Its count is at offset 10.
  damage_database(0, "crew value", [](std::string& bytes, std::size_t offset) {
    bytes[offset - offset % getpagesize() + 10] -= 2;
  });
  cluster.start_all_members();
  expect_note();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, FounderWithAWrongAppliedIndexDoesNotBlockTheOthers) {
  start_cluster();
  write_to_databases("crew");
  stop_with_first_member_ahead();
  const std::string key = "consistent_index";
  damage_database(
      0, key, [&](std::string& bytes, std::size_t offset) { bytes[offset + key.size() + 4] ^= 1; });
  cluster.start_all_members();
  expect_note();
}

TEST_F(RecoveryRealTime, FounderWithADamagedUncheckedValueIsOutvoted) {
  start_cluster();
  write_unchecked_note();
  write_to_databases("other");
  stop_with_first_member_ahead();
  flip_last_byte(0, "crew value");
  cluster.start_all_members();
  expect_note();
}

TEST_F(RecoveryRealTime, LeaderWithADamagedUncheckedValueReplacesNoCopy) {
  start_cluster();
  write_unchecked_note();
  write_to_databases("other");
  extend_log();
  damage_running_leader();
  cluster.kill_member((leader + 1) % 3);
  cluster.start_all_members();
  expect_note();
}

TEST_F(RecoveryRealTime, UncheckedValueGetsAChecksumAfterAStart) {
  start_cluster();
  write_unchecked_note();
  write_keys(1);
  cluster.kill_all_members();
  start_cluster();
  RpcClient client(cluster.get_config(0), StorePort::membership);
  wait_until("a checksum", [&] {
    return compare_checksums(read_content({&client, leader})).unchecked_keys.empty();
  });
  write_to_databases("other");
  damage_running_leader();
  expect_note();
}

TEST_F(RecoveryRealTime, DamagedDiskWithTheOnlyCopyOfAWriteIsNotReplaced) {
  start_cluster();
  write_to_databases("crew");
  cluster.save_disk(follower);
  write_without_lagging_member();
  cluster.kill_all_members();
  cluster.roll_back_disk(follower);
  flip_last_byte(leader, "crew value");
  cluster.set_isolation({Role::store, lagging}, {});
  for (const std::uint32_t index : {leader, follower, lagging}) {
    cluster.start_member(index);
  }
  expect_unavailable();
  start_store_without(cluster.get_config(0), {leader}, false);
  EXPECT_TRUE(has_loss_mark());
}

TEST_F(RecoveryRealTime, ReplayNoticesEveryFlippedBitThatChangesTheData) {
  start_cluster();
  write_keys(60);
  cluster.commit_request({.deletes = {{"key/2", "key/3"}}, .puts = {{"key/1", "new value"}}});
  write_to_databases("crew");
  cluster.kill_all_members();
  const auto directory = MemberDisk(cluster.get_config(0).data_directory).get_replica_directory();
  const ReplayedReplica intact = replay_replica(directory);
  ASSERT_EQ(
      compute_content_digest(intact.content),
      compute_content_digest(
          replay_replica(MemberDisk(cluster.get_config(1).data_directory).get_replica_directory())
              .content));
  const std::string bytes = read_file(get_database_path(0));
  std::fstream database(get_database_path(0));
  const StoreContent data(intact.content.lower_bound(first_data_key), intact.content.end());
  std::size_t detected_count = 0;
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    // Every bit of a page's header and first element, and a sample of the others.
    const bool is_header = offset % getpagesize() < 32;
    for (int bit = is_header ? 0 : offset % 97; bit < 8; bit += is_header ? 1 : 8) {
      database.seekp(offset).put(static_cast<char>(bytes[offset] ^ 1 << bit)).flush();
      try {
        // A damaged checksum's key can become a new key, which only another copy contradicts.
        const ReplayedReplica replica = replay_replica(directory);
        EXPECT_TRUE(std::ranges::includes(replica.content, data)) << offset << ", bit " << bit;
        EXPECT_TRUE(replica.digests.back().digest() != intact.digests.back().digest() ||
                    StoreContent(replica.content.lower_bound(first_data_key),
                                 replica.content.end()) == data)
            << offset << ", bit " << bit;
      } catch (const DamagedData&) {
        ++detected_count;
      }
    }
    database.seekp(offset).put(bytes[offset]).flush();
  }
  EXPECT_GT(detected_count, 1000);
}

TEST_F(RecoveryRealTime, FounderWithAnUnreadableDatabaseDoesNotBlockTheOthers) {
  start_cluster();
  write_keys(5);
  stop_with_first_member_ahead();
  write_file(get_database_path(0), read_file(get_database_path(0)).replace(0, 8192, 8192, '\0'));
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, UnreadableLogDoesNotBlockTheOthers) {
  start_cluster();
  write_keys(5);
  cluster.kill_all_members();
  std::filesystem::create_directory(
      get_wal_directory(MemberDisk(cluster.get_config(0).data_directory).get_replica_directory()) /
      "unreadable.wal");
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, VoterThatLosesAChecksumDoesNotKeepALearnerOut) {
  start_cluster();
  write_to_databases("crew");
  cluster.kill_member(follower);
  start_cluster();     // That member has now verified the note.
  commit_databases();  // Its new copy may hold the note only in the log.
  const std::uint32_t joiner = 3 - leader - follower;
  damage_database(follower, "!sum/note/crew",
                  [](std::string& bytes, std::size_t offset) { bytes[offset] ^= 0x10; });
  cluster.kill_member(joiner);
  cluster.start_all_members();
  expect_note();
}

// A lagging peer's answer would give it its former, voting identity.
TEST(FiveMembersRealTime, JoinerAsksOnlyTheLeaderForItsIdentity) {
  StoreCluster cluster(5);
  cluster.start_all_members();
  cluster.kill_member(0);  // etcd asks the peers in the order of their indexes.
  std::atomic<int> request_count = 0;
  std::atomic<int> identity_request_count = 0;
  const NodeConfig& config = cluster.get_config(0);
  const HttpServer peer(config.self.get_endpoint(to_index(StorePort::peer)), config.tls,
                        [&](const HttpRequest& request, const HttpResponder& respond) {
                          ++request_count;
                          identity_request_count += request.target == "/members" ? 1 : 0;
                          respond({.status = 500});
                        });
  const std::uint32_t joiner = cluster.wait_for_leader() == 1 ? 2 : 1;
  cluster.kill_member(joiner);
  cluster.start_member(joiner);
  wait_until("the join", [&] {
    return cluster.get_client().count_serving_members() == 4 && request_count > 0;
  });
  EXPECT_EQ(identity_request_count, 0);
}

TEST_F(RecoveryRealTime, WritesWithoutChecksumsAreNoDamage) {
  start_cluster();
  write_keys(600);
  etcd::TxnRequest request;
  request.add_success()->mutable_delete_range()->set_key("key/1");
  request.add_success()->mutable_put()->set_key("key/99");
  RpcClient client(cluster.get_config(0), StorePort::client);
  ASSERT_TRUE(client.call_target(leader, etcd::txn_method, request, 30s).response);
  EXPECT_EQ(find_damaged_key(client, leader), std::nullopt);
}

TEST(FiveMembersRealTime, TwoOfThreeVotersConfirmNothing) {
  StoreCluster cluster(5);
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.start_member(index);
  }
  start_store_without(cluster.get_config(0), {3, 4}, false);
  const StoreRequest request{.puts = {{"key", "value"}}};
  cluster.commit_request(request);
  cluster.kill_member((cluster.wait_for_leader() + 1) % 3);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(send_and_wait(cluster.get_client(), request).status, StoreStatus::unavailable);
  }
  cluster.start_member(3);
  EXPECT_EQ(cluster.commit_request(request).status, StoreStatus::succeeded);
}

TEST(FiveMembersRealTime, LearnerComparesItsCopyWithNoOmittedFounder) {
  StoreCluster cluster(5);
  cluster.start_all_members();
  cluster.kill_all_members();
  cluster.start_member(0);
  start_store_without(cluster.get_config(0), {1, 2, 3, 4}, true);
  // Its revisions cover those of the other cluster, with other content.
  RpcClient founder(cluster.get_config(0), StorePort::membership);
  for (int count = 0; count < 20; ++count) {
    const auto result = founder.call_target(0, etcd::txn_method,
                                            encode_transaction({.puts = {{"stale", "1"}}}), 30s);
    ASSERT_TRUE(result.response) << result.error;
  }
  cluster.set_isolation({Role::store, 0}, {true, true});
  for (const std::uint32_t index : {2, 3, 4}) {
    cluster.start_member(index);
  }
  start_store_without(cluster.get_config(2), {0, 1}, false);
  cluster.commit_request({.puts = {{"key", "value"}}});
  const std::uint32_t joiner = cluster.wait_for_leader() == 4 ? 3 : 4;
  cluster.kill_member(joiner);
  cluster.set_isolation({Role::store, 0}, {});
  cluster.start_member(joiner);
  EXPECT_EQ(cluster.commit_request({.comparisons = {{"key", "value"}}}).status,
            StoreStatus::succeeded);
}

TEST_F(RecoveryRealTime, MembersKeepTheirDataUnderNewIndexes) {
  start_cluster();
  write_keys(5);
  cluster.kill_all_members();
  const auto get_directory = [&](std::uint32_t index) {
    return cluster.get_config(index).data_directory.string();
  };
  std::filesystem::rename(get_directory(0), get_directory(0) + ".moved");
  std::filesystem::rename(get_directory(1), get_directory(0));
  std::filesystem::rename(get_directory(2), get_directory(1));
  std::filesystem::rename(get_directory(0) + ".moved", get_directory(2));
  cluster.start_all_members();
  expect_all_keys();
}

TEST_F(RecoveryRealTime, MemberThatCannotJoinFreesTheLearnerSlot) {
  start_cluster();
  cluster.kill_member(follower);
  const auto port_holder = cluster.occupy_peer_port(follower);
  cluster.start_member(follower);
  RpcClient client(cluster.get_config(0), StorePort::membership);
  bool has_seen_learner = false;
  auto learner_time = std::chrono::steady_clock::now();
  wait_until("a second without a learner", [&] {
    const auto list = client.call_target(leader, etcd::member_list_method, {}, 10s).response;
    if (list && std::ranges::any_of(list->members(), &etcd::Member::is_learner)) {
      has_seen_learner = true;
      learner_time = std::chrono::steady_clock::now();
    }
    return has_seen_learner && std::chrono::steady_clock::now() - learner_time > 1s;
  });
}

TEST_F(RecoveryRealTime, LeaderThatIsDamagedWhileItRunsReplacesNoCopy) {
  start_cluster();
  write_to_databases("crew");
  extend_log();
  damage_running_leader();
  const TemporaryDirectory directory;
  EXPECT_INPUT_ERROR(back_up_store(cluster.get_config(0), directory / "backup.db"),
                     "note/crew is damaged");
  cluster.kill_member((leader + 1) % 3);
  cluster.start_all_members();
  EXPECT_EQ(cluster.commit_request({.reads = {{"note/crew"}}}).reads.at(0).at(0).value,
            "crew value");
}

TEST_F(RecoveryRealTime, LeaderWhoseSnapshotCrashesALearnerIsReplaced) {
  start_cluster();
  write_to_databases("crew");
  extend_log();
  leader = cluster.wait_for_leader();
  // The key's field gets an invalid wire type, on which etcd panics as it loads the database.
  damage_database(leader, "\n\tnote/crew",
                  [](std::string& bytes, std::size_t offset) { bytes[offset] ^= 4; });
  cluster.kill_member((leader + 1) % 3);
  cluster.start_all_members();
  expect_note();
}

TEST_F(RecoveryRealTime, RunningMemberServesNoDamagedValue) {
  start_cluster();
  write_to_databases("crew");
  damage_running_leader();
  EXPECT_EQ(cluster.commit_request({.reads = {{"note/crew"}}}).reads.at(0).at(0).value,
            "crew value");
}

TEST_F(RecoveryRealTime, KilledFounderDoesNotCountAsDamaged) {
  start_cluster();
  cluster.save_disk(follower);
  write_without_lagging_member();
  cluster.kill_all_members();
  cluster.roll_back_disk(follower);
  cluster.set_isolation({Role::store, lagging}, {});
  for (const std::uint32_t index : {follower, lagging, leader}) {
    cluster.start_member(index);
  }
  const pid_t supervisor_pid = cluster.get_process(leader).get_pid();
  std::set<pid_t> killed_pids;
  wait_until("three founding attempts", [&] {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", supervisor_pid));
    for (pid_t pid = 0; children >> pid;) {
      std::string command;
      std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), command);
      if (command.find("--data-dir") != std::string::npos && killed_pids.insert(pid).second) {
        kill(pid, SIGKILL);
      }
    }
    return killed_pids.size() >= 3;
  });
  expect_all_keys();
}

}  // namespace
}  // namespace zomara
