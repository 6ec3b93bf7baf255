#include "relay/daemon/database.hpp"

#include <initializer_list>
#include <string_view>

#include <sqlite3.h>

#include "common/core/error.hpp"

namespace zomara {
namespace {

int check_status(sqlite3* connection, int status) {
  // The statements are constant, so SQLITE_ERROR means that the header or the schema is damaged.
  if (status == SQLITE_CORRUPT || status == SQLITE_NOTADB || status == SQLITE_ERROR) {
    throw CorruptDatabaseError(sqlite3_errmsg(connection));
  }
  if (status != SQLITE_OK && status != SQLITE_ROW && status != SQLITE_DONE) {
    throw DatabaseError(sqlite3_errmsg(connection));
  }
  return status;
}

void execute_sql(sqlite3* connection, const std::string& sql) {
  check_status(connection, sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr));
}

class Statement {
 public:
  /// The bytes of `parameters` must outlive the statement.
  Statement(sqlite3* connection, const char* sql,
            std::initializer_list<std::string_view> parameters = {})
      : connection_(connection) {
    check_status(connection, sqlite3_prepare_v2(connection, sql, -1, &statement_, nullptr));
    int index = 0;
    for (const std::string_view parameter : parameters) {
      sqlite3_bind_blob64(statement_, ++index, parameter.data(), parameter.size(), nullptr);
    }
  }
  Statement(const Statement&) = delete;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  /// Returns true if it produced a row.
  bool execute_step() { return check_status(connection_, sqlite3_step(statement_)) == SQLITE_ROW; }

  std::string get_column(int index) {
    const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, index));
    return {bytes, bytes + sqlite3_column_bytes(statement_, index)};
  }

 private:
  sqlite3* connection_;
  sqlite3_stmt* statement_ = nullptr;
};

int read_schema_version(sqlite3* connection) {
  Statement statement(connection, "PRAGMA user_version");
  statement.execute_step();
  return std::stoi(statement.get_column(0));
}

}  // namespace

RelayDatabase::RelayDatabase(const std::filesystem::path& path)
    : connection_(nullptr, sqlite3_close), has_inherited_log_(std::filesystem::exists(path)) {
  sqlite3* connection = nullptr;
  const int status = sqlite3_open(path.c_str(), &connection);
  connection_.reset(connection);
  check_status(connection, status);
  // Every commit is already durable, and a host stops hundreds of relays at once.
  sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  // Exclusive locking needs no shared-memory file and keeps a second process out.
  execute_sql(connection, "PRAGMA locking_mode = EXCLUSIVE");

  const int version = read_schema_version(connection);
  if (version != 0 && version != schema_version) {
    throw InputError("schema version is {}, expected {}", version, schema_version);
  }
  if (version == 0) {
    // An empty file has nothing to roll back, and a journal file would cost three more syncs.
    execute_sql(connection, "PRAGMA journal_mode = MEMORY");
  }
  // With a write-ahead log, FULL costs one fsync for each commit.
  execute_sql(connection,
              "PRAGMA page_size = 1024; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
              "PRAGMA wal_autocheckpoint = 100");
  if (version == 0) {
    execute_sql(connection, fmt::format("BEGIN; CREATE TABLE entries (key BLOB PRIMARY KEY, value "
                                        "BLOB) WITHOUT ROWID; PRAGMA user_version = {}; COMMIT",
                                        schema_version));
  }
}

DiskContents RelayDatabase::read_contents() {
  DiskContents contents;
  Statement statement(connection_.get(), "SELECT key, value FROM entries");
  while (statement.execute_step()) {
    contents[statement.get_column(0)] = statement.get_column(1);
  }
  return contents;
}

void RelayDatabase::rewrite_inherited_log() {
  if (!has_inherited_log_) {
    return;
  }
  sqlite3* connection = connection_.get();
  check_status(connection, sqlite3_wal_checkpoint_v2(connection, nullptr,
                                                     SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
  // This commit syncs the truncation, so a power loss cannot bring back a part of the old log.
  execute_sql(connection, fmt::format("PRAGMA user_version = {}", schema_version));
  has_inherited_log_ = false;
}

void RelayDatabase::write_changes(const DiskWrite& write) {
  rewrite_inherited_log();
  sqlite3* connection = connection_.get();
  try {
    execute_sql(connection, "BEGIN");
    for (const auto& [key, value] : write) {
      if (value) {
        Statement(connection, "REPLACE INTO entries VALUES (?, ?)", {key, *value}).execute_step();
      } else {
        Statement(connection, "DELETE FROM entries WHERE key = ?", {key}).execute_step();
      }
    }
    execute_sql(connection, "COMMIT");
  } catch (const DatabaseError&) {
    // This fails harmlessly if SQLite has already rolled back.
    sqlite3_exec(connection, "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

}  // namespace zomara
