#include "store/supervisor/raft_log.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/supervisor/etcd_command.hpp"
#include "store/supervisor/store_cluster.hpp"
#include "store/supervisor/wal_frame.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t own_id = 1;
constexpr std::uint64_t other_id = 2;
constexpr auto add_learner_type = static_cast<wal::MembershipChange::Type>(3);

/// Writes a log as etcd does, for member `own_id`.
class LogBuilder {
 public:
  explicit LogBuilder(const std::filesystem::path& directory)
      : wal_directory_(get_wal_directory(directory)) {
    std::filesystem::create_directories(wal_directory_);
    start_segment();
    add_snapshot(0, 0);
  }

  void start_segment() {
    segment_ = wal_directory_ / fmt::format("{:016x}-{:016x}.wal", segment_count_++, 0);
    bytes_.clear();
    add_record(wal::Record::CHECKSUM, "");
    wal::Metadata metadata;
    metadata.set_member_id(own_id);
    add_record(wal::Record::METADATA, metadata.SerializeAsString());
  }

  void add_entry(std::uint64_t term, std::uint64_t index, const std::string& data = "data",
                 wal::Entry::Type type = wal::Entry::NORMAL) {
    wal::Entry entry;
    entry.set_type(type);
    entry.set_term(term);
    entry.set_index(index);
    entry.set_data(data);
    add_record(wal::Record::ENTRY, entry.SerializeAsString());
  }

  /// `member_id` is also the member's index.
  void add_change(std::uint64_t index, wal::MembershipChange::Type type, std::uint64_t member_id) {
    wal::MembershipChange change;
    change.set_type(type);
    change.set_member_id(member_id);
    change.set_context(fmt::format(R"({{"id":{},"peerURLs":["{}"],"isLearner":{}}})", member_id,
                                   get_peer_url(member_id), type == add_learner_type));
    add_entry(1, index, change.SerializeAsString(), wal::Entry::MEMBERSHIP_CHANGE);
  }

  void add_hard_state(std::uint64_t term, std::uint64_t commit_index) {
    wal::HardState state;
    state.set_term(term);
    state.set_commit_index(commit_index);
    add_record(wal::Record::HARD_STATE, state.SerializeAsString());
  }

  void add_snapshot(std::uint64_t term, std::uint64_t index) {
    wal::Snapshot snapshot;
    snapshot.set_term(term);
    snapshot.set_index(index);
    add_record(wal::Record::SNAPSHOT, snapshot.SerializeAsString());
  }

 private:
  void add_record(wal::Record::Type type, const std::string& data) {
    bytes_ += encode_wal_frame(type, data, checksum_);
    write_file(segment_, bytes_ + std::string(64, '\0'));  // etcd preallocates its segments.
  }

  std::filesystem::path wal_directory_;
  std::filesystem::path segment_;
  int segment_count_ = 0;
  std::string bytes_;
  std::uint32_t checksum_ = 0;
};

class RaftLogTest : public testing::Test {
 protected:
  using Position = std::pair<std::uint64_t, std::uint64_t>;

  RaftLogTail read_tail() const { return read_raft_log_tail(directory.get_path()).value(); }
  Position read_position() const { return {read_tail().last_term, read_tail().last_index}; }

  TemporaryDirectory directory;
  LogBuilder log{directory.get_path()};
};

TEST(WalFrame, ChecksumIsRunningCrc32c) {
  std::uint32_t checksum = 0;
  encode_wal_frame(wal::Record::ENTRY, "1234", checksum);
  encode_wal_frame(wal::Record::ENTRY, "56789", checksum);
  EXPECT_EQ(checksum, 0xe3069283);
}

TEST_F(RaftLogTest, LogWithoutEntriesHasNoTail) {
  EXPECT_FALSE(read_raft_log_tail(directory.get_path()));
  EXPECT_FALSE(read_raft_log_tail(directory / "absent"));
}

TEST_F(RaftLogTest, NewLeadersEntryTruncatesLog) {
  log.add_entry(2, 1);
  log.add_entry(2, 2);
  log.add_entry(3, 1);
  log.add_hard_state(5, 0);
  EXPECT_EQ(read_position(), Position(3, 1));
  EXPECT_EQ(read_tail().term, 5);
}

TEST_F(RaftLogTest, OnlyReceivedSnapshotMovesPosition) {
  log.add_entry(2, 10);
  log.start_segment();
  log.add_snapshot(2, 8);
  EXPECT_EQ(read_position(), Position(2, 10));
  log.add_snapshot(4, 90);
  EXPECT_EQ(read_position(), Position(4, 90));
}

TEST_F(RaftLogTest, SealReplacesRecordThatIsTornAtAnyByte) {
  log.add_entry(2, 1);
  const std::uint64_t first_offset = read_tail().end_offset;
  log.add_entry(2, 2);
  const auto segment = read_tail().segment;
  const std::string bytes = read_file(segment);
  for (std::size_t size = first_offset; size <= bytes.find_last_not_of('\0'); ++size) {
    write_file(segment, bytes.substr(0, size) + std::string(size % 2 * 64, '\0'));
    ASSERT_EQ(read_position(), Position(2, 1));
    seal_raft_log(read_tail(), 7);
    ASSERT_EQ(read_position(), Position(7, 2));
  }
}

TEST_F(RaftLogTest, ReportsOwnRemoval) {
  log.add_change(1, wal::MembershipChange::REMOVE, other_id);
  EXPECT_FALSE(read_tail().has_own_removal);
  log.add_change(2, wal::MembershipChange::REMOVE, own_id);
  EXPECT_TRUE(read_tail().has_own_removal);
}

// Power failed during a rejoin, and the learner has the most complete log.
TEST(RaftLogRealTime, LearnerFoundsClusterWithWritePastItsCommitIndex) {
  const std::string put_k_v = "\x08\x01\x22\x06\x0a\x01k\x12\x01v";  // An InternalRaftRequest.
  StoreCluster cluster;
  MemberDisk disk(cluster.get_config(own_id).data_directory);
  LogBuilder log(disk.prepare_replacement());
  log.add_change(1, wal::MembershipChange::ADD_VOTER, other_id);
  log.add_change(2, add_learner_type, own_id);
  log.add_hard_state(1, 2);
  log.add_entry(1, 3, put_k_v);
  disk.commit_replacement({DiskContent::replica});

  cluster.start_all_members();
  EXPECT_EQ(cluster.commit_request({.comparisons = {{"k", "v"}}}).status, StoreStatus::succeeded);
}

}  // namespace
}  // namespace zomara
