#pragma once

#include <filesystem>
#include <vector>

#include "store/supervisor/database.hpp"
#include "store/supervisor/supervisor.pb.h"

namespace zomara {

/// What a stopped member would hold once etcd had applied its whole log.
struct ReplayedReplica {
  StoreContent content;
  std::vector<StateDigest> digests;  ///< After each of the log's last entries, oldest first.
};

/// The `StateDigest::digest` of a copy whose `compute_content_digest` is `content_digest`.
inline std::uint64_t get_state_digest(std::uint64_t content_digest, std::int64_t revision) {
  return content_digest + revision;
}

/// As `read_database`. After a crash, the leader's snapshot at `snapshot_index` may not have
/// replaced the database in the etcd data directory `directory` yet.
Database read_newest_database(const std::filesystem::path& directory, std::uint64_t snapshot_index);

/// Applies the log of the etcd data directory `directory` to its database, in memory. Throws
/// `DamagedData` if the database is damaged, or is not the result of the entries that it claims.
ReplayedReplica replay_replica(const std::filesystem::path& directory);

/// Makes etcd resume after the last entry that its database includes, as `replay_replica` does.
void correct_applied_index(const std::filesystem::path& directory);

}  // namespace zomara
