#include "store/supervisor/replica_replay.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "store/etcd/rpc.pb.h"
#include "store/etcd/value_checksum.hpp"
#include "store/supervisor/raft_log.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;
using Operations = google::protobuf::RepeatedPtrField<etcd::RequestOp>;

/// Logs that hold every committed entry differ by far fewer.
constexpr std::size_t max_digest_count = 1000;

bool has_put(const Operations& operations) {
  return std::ranges::any_of(operations, &etcd::RequestOp::has_put);
}

/// An empty `end` selects `begin` alone, and a zero byte every key from `begin` on.
bool is_in_range(const std::string& key, const std::string& begin, const std::string& end) {
  return end.empty() ? key == begin : key >= begin && (key < end || end == std::string(1, 0));
}

bool deletes_key(const Operations& operations, const std::string& key) {
  return std::ranges::any_of(operations, [&](const etcd::RequestOp& operation) {
    return operation.has_delete_range() &&
           is_in_range(key, operation.delete_range().key(), operation.delete_range().range_end());
  });
}

/// The part of etcd's state machine (etcdserver/apply.go) that this project's requests use.
class StateMachine {
 public:
  explicit StateMachine(Database database)
      : database_(std::move(database)),
        digest_(compute_content_digest(database_.content)),
        has_last_put_(std::ranges::any_of(database_.content, [&](const auto& entry) {
          return entry.second.mod_revision == database_.revision;
        })) {}

  std::uint64_t get_digest() const { return get_state_digest(digest_, database_.revision); }
  StoreContent take_content() { return std::move(database_.content); }

  /// Returns true if `request` changed the content.
  bool apply_request(const etcd::RaftRequest& request) {
    apply_alarm(request.alarm());
    const etcd::TxnRequest& transaction = request.txn();
    if (!database_.full_member_ids.empty() &&
        (has_put(transaction.success()) || has_put(transaction.failure()))) {
      return false;
    }
    const bool is_success = std::ranges::all_of(
        transaction.compare(), [&](const etcd::Compare& compare) { return is_true(compare); });
    bool has_changed = false;
    for (const auto& operation : is_success ? transaction.success() : transaction.failure()) {
      has_changed |= apply_operation(operation);
    }
    database_.revision += has_changed ? 1 : 0;
    return has_changed;
  }

  /// Returns the index of the first entry up to which `log` has the database's newest write as
  /// often as the database has. Returns 0 if there is none, because the log starts later.
  std::uint64_t find_min_applied_index(const RaftLog& log) const {
    std::size_t write_count = 0;
    for (const wal::Entry& entry : log.entries) {
      if (is_last_write(parse_request(entry).txn()) &&
          ++write_count == database_.last_write_count) {
        return entry.index();
      }
    }
    return 0;
  }

  /// True if the database's NOSPACE alarms are those that `log` left at the applied index, or after
  /// a later entry, which etcd 3.4 saves without the index.
  bool has_logged_alarms(const RaftLog& log) const {
    std::set<std::uint64_t> unlogged_member_ids = database_.full_member_ids;
    std::set<std::uint64_t> differing_member_ids;
    for (const wal::Entry& entry : log.entries) {
      const etcd::AlarmRequest alarm = parse_request(entry).alarm();
      if (alarm.alarm() != etcd::NOSPACE || alarm.action() == etcd::AlarmRequest::GET) {
        continue;
      }
      unlogged_member_ids.erase(alarm.member_id());
      if ((alarm.action() == etcd::AlarmRequest::ACTIVATE) ==
          database_.full_member_ids.contains(alarm.member_id())) {
        differing_member_ids.erase(alarm.member_id());
      } else if (entry.index() <= database_.applied_index) {
        differing_member_ids.insert(alarm.member_id());
      }
    }
    // An alarm that precedes the log has refused every put in it.
    return differing_member_ids.empty() &&
           (unlogged_member_ids.empty() || !has_last_put_ || find_min_applied_index(log) == 0);
  }

  /// True if `transaction` can be the one that wrote the database's newest revision.
  bool is_last_write(const etcd::TxnRequest& transaction) const {
    const Operations& operations = transaction.success();
    if (!has_put(operations)) {
      return !has_last_put_ &&
             std::ranges::any_of(operations, &etcd::RequestOp::has_delete_range) &&
             std::ranges::all_of(database_.last_deleted_keys, [&](const std::string& key) {
               return deletes_key(operations, key);
             });
    }
    return std::ranges::all_of(operations, [&](const etcd::RequestOp& operation) {
      return !operation.has_put() ||
             get_value(operation.put().key()) ==
                 ValueSummary{database_.revision, compute_value_checksum(operation.put().value())};
    });
  }

 private:
  ValueSummary get_value(const std::string& key) const {
    const auto entry = database_.content.find(key);
    return entry == database_.content.end() ? ValueSummary{} : entry->second;
  }

  bool is_true(const etcd::Compare& compare) const {
    const ValueSummary value = get_value(compare.key());
    // A version is compared only with 0, which like revision 0 means that the key is absent.
    return compare.target() == etcd::Compare::VALUE
               ? value.checksum == compute_value_checksum(compare.value())
               : value.mod_revision == compare.mod_revision();
  }

  void apply_alarm(const etcd::AlarmRequest& request) {
    if (request.alarm() == etcd::NOSPACE && request.action() == etcd::AlarmRequest::ACTIVATE) {
      database_.full_member_ids.insert(request.member_id());
    } else if (request.alarm() == etcd::NOSPACE &&
               request.action() == etcd::AlarmRequest::DEACTIVATE) {
      database_.full_member_ids.erase(request.member_id());
    }
  }

  bool apply_operation(const etcd::RequestOp& operation) {
    if (!operation.has_put()) {
      return operation.has_delete_range() &&
             delete_range(operation.delete_range().key(), operation.delete_range().range_end());
    }
    const std::string& key = operation.put().key();
    const ValueSummary value{database_.revision + 1,
                             compute_value_checksum(operation.put().value())};
    delete_range(key, "");
    database_.content[key] = value;
    digest_ += compute_entry_digest(key, value);
    return true;
  }

  bool delete_range(const std::string& begin, const std::string& end) {
    const std::size_t key_count = database_.content.size();
    auto entry = database_.content.lower_bound(begin);
    while (entry != database_.content.end() && is_in_range(entry->first, begin, end)) {
      digest_ -= compute_entry_digest(entry->first, entry->second);
      entry = database_.content.erase(entry);
    }
    return database_.content.size() != key_count;
  }

  Database database_;
  std::uint64_t digest_;
  bool has_last_put_;  ///< The database's newest revision put a key.
};

/// etcd 3.4 saves the end of a NOSPACE alarm without its applied index, so after a crash it would
/// apply puts that it had refused. Returns the index of the last such end that `database` includes,
/// or its applied index. No entry between the two changed a key, since that saves the index.
std::uint64_t find_applied_index(const Database& database, const RaftLog& log) {
  std::uint64_t index = database.applied_index;
  std::set<std::uint64_t> cleared_member_ids;  // At `database.applied_index`.
  std::set<std::uint64_t> skipped_member_ids = database.full_member_ids;
  for (const wal::Entry& entry : log.entries) {
    const etcd::AlarmRequest alarm = parse_request(entry).alarm();
    if (alarm.alarm() != etcd::NOSPACE || alarm.action() == etcd::AlarmRequest::GET) {
      continue;
    }
    const bool is_end = alarm.action() == etcd::AlarmRequest::DEACTIVATE;
    if (entry.index() > database.applied_index) {
      if (skipped_member_ids.insert(alarm.member_id()).second && is_end &&
          !cleared_member_ids.contains(alarm.member_id())) {
        index = entry.index();
      }
    } else if (is_end) {
      cleared_member_ids.insert(alarm.member_id());
    } else {
      cleared_member_ids.erase(alarm.member_id());
    }
  }
  return index;
}

}  // namespace

Database read_newest_database(const fs::path& directory, std::uint64_t snapshot_index) {
  const fs::path path = get_database_path(directory);
  const fs::path received_path =
      path.parent_path() / fmt::format("{:016x}.snap.db", snapshot_index);
  Database database = fs::exists(path) ? read_database(path) : Database();
  return database.applied_index < snapshot_index && fs::exists(received_path)
             ? read_database(received_path)
             : std::move(database);
}

ReplayedReplica replay_replica(const fs::path& directory) {
  const RaftLog log = read_raft_log(directory);
  Database database = read_newest_database(directory, log.snapshot_index);
  if (log.entries.empty() || database.applied_index < log.snapshot_index ||
      database.applied_index + 1 < log.entries.front().index() ||
      database.applied_index > log.entries.back().index()) {
    throw DamagedData(fmt::format("{}: the database's applied index, {}, is not in the log",
                                  directory.string(), database.applied_index));
  }
  const std::uint64_t applied_index = find_applied_index(database, log);
  StateMachine machine(std::move(database));
  if (!machine.has_logged_alarms(log)) {
    throw DamagedData(
        fmt::format("{}: the database's alarms contradict the log", directory.string()));
  }
  const std::uint64_t min_applied_index = machine.find_min_applied_index(log);
  // The entries after the last write met the present content, and must have left it unchanged.
  const std::size_t applied_count = applied_index + 1 - log.entries.front().index();
  std::size_t position = applied_count;
  while (position > 0) {
    const etcd::RaftRequest request = parse_request(log.entries[--position]);
    if (request.has_alarm() || machine.is_last_write(request.txn())) {
      break;
    }
    if (machine.apply_request(request)) {
      throw DamagedData(fmt::format("{}: the database lacks the write at index {}",
                                    directory.string(), log.entries[position].index()));
    }
  }
  ReplayedReplica replica;
  for (; position < log.entries.size(); ++position) {
    const wal::Entry& entry = log.entries[position];
    if (position >= applied_count && machine.apply_request(parse_request(entry)) &&
        entry.index() <= min_applied_index) {
      throw DamagedData(
          fmt::format("{}: the database holds the write at index {}, after its applied index, {}",
                      directory.string(), min_applied_index, applied_index));
    }
    if (position + max_digest_count >= log.entries.size()) {
      StateDigest& state = replica.digests.emplace_back();
      state.set_term(entry.term());
      state.set_index(entry.index());
      state.set_digest(machine.get_digest());
    }
  }
  replica.content = machine.take_content();
  return replica;
}

void correct_applied_index(const fs::path& directory) {
  const fs::path path = get_database_path(directory);
  const RaftLog log = read_raft_log(directory);
  const auto is_alarm = [](const wal::Entry& entry) { return parse_request(entry).has_alarm(); };
  if (!fs::exists(path) || std::ranges::none_of(log.entries, is_alarm)) {
    return;
  }
  Database database = read_database(path);
  // etcd replaces a database that precedes the snapshot.
  if (const std::uint64_t index = find_applied_index(database, log);
      database.applied_index >= log.snapshot_index && index != database.applied_index) {
    database.applied_index = index;
    write_applied_index(path, database);
  }
}

}  // namespace zomara
