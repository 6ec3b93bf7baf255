#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "store/supervisor/bolt_file.hpp"
#include "store/supervisor/store_content.hpp"

namespace zomara {

/// The state in etcd's database file, or in a backup.
struct Database {
  StoreContent content;
  std::int64_t revision = 1;
  std::uint64_t applied_index = 0;          ///< etcd applies only the log's entries after this one.
  std::uint64_t applied_index_offset = 0;   ///< The position of `applied_index` in the file.
  std::set<std::uint64_t> full_member_ids;  ///< Those with a NOSPACE alarm.
  std::vector<std::string> last_deleted_keys;  ///< Those that `revision` deleted.
  /// The number of stored revisions that made the same changes as `revision`, itself included.
  std::size_t last_write_count = 0;
};

inline std::filesystem::path get_database_path(const std::filesystem::path& directory) {
  return directory / "member" / "snap" / "db";
}

/// Reads a file that no process writes. Throws `DamagedData` for an invalid page or record, and for
/// a value that does not match its checksum.
Database read_database(const std::filesystem::path& path);

/// Overwrites the applied index in `path`, from which `database` was read. No etcd may have the
/// file open. Throws `InputError` if the write fails.
void write_applied_index(const std::filesystem::path& path, const Database& database);

}  // namespace zomara
