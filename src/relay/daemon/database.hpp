#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "relay/log/disk.hpp"

struct sqlite3;

namespace zomara {

class DatabaseError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class CorruptDatabaseError : public DatabaseError {
 public:
  using DatabaseError::DatabaseError;
};

/// A relay's key-value store in one SQLite file. Every call blocks and may throw `DatabaseError`.
class RelayDatabase {
 public:
  static constexpr int schema_version = 1;

  /// Creates the file if needed. Throws `InputError` if it has another schema version.
  explicit RelayDatabase(const std::filesystem::path& path);

  /// An earlier process may have failed to sync what this returns.
  DiskContents read_contents();

  /// Writes the whole write-ahead log again, once. After a failed sync Linux keeps the pages
  /// readable but never writes them, and a commit appended to them would be lost with them.
  void rewrite_inherited_log();

  /// Applies `write` atomically. It survives a power loss once this returns.
  void write_changes(const DiskWrite& write);

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  bool has_inherited_log_;
};

}  // namespace zomara
