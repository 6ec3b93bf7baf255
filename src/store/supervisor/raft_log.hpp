#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "store/etcd/rpc.pb.h"
#include "store/supervisor/wal.pb.h"

namespace zomara {

/// The end of an etcd write-ahead log, up to the first torn or corrupt record.
struct RaftLogTail {
  std::uint64_t member_id = 0;
  std::uint64_t term = 0;  ///< The newest term seen, which may have no entry.
  std::uint64_t last_term = 0;
  std::uint64_t last_index = 0;
  bool has_own_removal = false;

  // Where the next record goes.
  std::filesystem::path segment;
  std::uint64_t end_offset = 0;
  std::uint32_t checksum = 0;
};

/// The consecutive entries at the end of a log. A snapshot from the leader is an entry with no
/// data.
struct RaftLog {
  std::vector<wal::Entry> entries;
  std::uint64_t snapshot_index = 0;  ///< Of the newest snapshot.
  /// By term: the last commit index that was recorded in it.
  std::map<std::uint64_t, std::uint64_t> commit_indexes;
};

inline std::filesystem::path get_wal_directory(const std::filesystem::path& directory) {
  return directory / "member" / "wal";
}

/// Reads the log in the etcd data directory `directory`, if it has one. etcd's API reports only
/// the commit index, which lags behind confirmed writes on a follower.
std::optional<RaftLogTail> read_raft_log_tail(const std::filesystem::path& directory);

RaftLog read_raft_log(const std::filesystem::path& directory);

/// Returns the v3 request in `entry`, if any. A single put or deletion becomes its `txn`.
etcd::RaftRequest parse_request(const wal::Entry& entry);

/// Returns the last entry with a put that `log` records as committed in the entry's own term, or an
/// empty one. `seal_raft_log` also commits entries that no other disk holds.
wal::Entry find_last_committed_write(const RaftLog& log);

/// Prepares a stopped member's log for `etcd --force-new-cluster`, which discards every entry past
/// the recorded commit index and fails on a learner. Appends an entry of `term` that makes the
/// member a voter, and records the whole log as committed.
void seal_raft_log(const RaftLogTail& tail, std::uint64_t term);

}  // namespace zomara
