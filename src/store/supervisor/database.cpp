#include "store/supervisor/database.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <optional>
#include <unordered_map>

#include <boost/endian/conversion.hpp>

#include "common/core/error.hpp"
#include "store/etcd/rpc.pb.h"
#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

// A revision is its big-endian number, '_', and the big-endian index of the change in its
// transaction. A deletion adds 't' (etcd's mvcc/revision.go and mvcc/kvstore.go).
constexpr std::size_t revision_size = 17;
constexpr std::size_t change_index_offset = 9;

constexpr std::array<std::string_view, 7> other_buckets{
    "auth", "authRoles", "authUsers", "cluster", "lease", "members", "members_removed"};

class DatabaseReader {
 public:
  explicit DatabaseReader(std::filesystem::path path) : path_(std::move(path)) {}

  Database read_file() {
    visit_bolt_file(path_, [&](auto bucket, auto key, auto value, auto value_offset) {
      if (bucket == "key") {
        add_change(key, value);
      } else if (bucket == "meta") {
        add_metadata(key, value, value_offset);
      } else if (bucket == "alarm") {
        add_alarm(key);
      } else {
        require(std::ranges::count(other_buckets, bucket) == 1, "a bucket's name");
      }
    });
    if (finished_compaction_ > database_.revision) {
      database_.revision = finished_compaction_;
      database_.last_deleted_keys.clear();
    } else if (!change_hashes_.empty()) {
      database_.last_write_count = std::ranges::count_if(change_hashes_, [&](const auto& entry) {
        return entry.second == change_hashes_.rbegin()->second;
      });
    }
    require(database_.applied_index != 0 || change_hashes_.empty(), "the applied index");
    require(last_gap_revision_ <= scheduled_compaction_, "the history of revisions");
    require(finished_compaction_ <= scheduled_compaction_ &&
                scheduled_compaction_ <= database_.revision,
            "the compaction revision");
    const ChecksumReport report = compare_checksums(database_.content);
    require(!report.damaged_key, report.damaged_key.value_or(""));
    for (const std::string& key : report.unchecked_keys) {
      // A transaction stores the checksums of all its values or of none.
      require(!checked_revisions_.contains(database_.content.at(key).mod_revision), key);
    }
    return std::move(database_);
  }

 private:
  struct KeyVersion {
    std::int64_t create_revision = 0;
    std::int64_t version = 0;  ///< 0 if the key is absent.

    bool operator==(const KeyVersion&) const = default;
  };

  struct Put {
    std::string key;
    std::string checksum;
  };

  void require(bool condition, std::string_view subject) const {
    if (!condition) {
      throw DamagedData(fmt::format("{} is damaged in {}", subject, path_.string()));
    }
  }

  std::int64_t parse_integer(std::string_view bytes) const {
    require(bytes.size() >= sizeof(std::int64_t), "an integer");
    return boost::endian::load_big_s64(reinterpret_cast<const unsigned char*>(bytes.data()));
  }

  void add_change(std::string_view revision, std::string_view bytes) {
    etcd::ResponseOp::KeyValue entry;
    // A damaged tag can repeat a field, which the parser accepts.
    require(revision.size() >= revision_size && entry.ParseFromArray(bytes.data(), bytes.size()) &&
                entry.ByteSizeLong() == bytes.size(),
            "a record");
    if (const std::int64_t number = parse_integer(revision); number != database_.revision) {
      start_revision(number, parse_integer(revision.substr(change_index_offset)));
    }
    const bool is_deletion = revision.substr(revision_size) == "t";
    const std::string checksum = is_deletion ? "" : compute_value_checksum(entry.value());
    change_hashes_[database_.revision] += std::hash<std::string>()(checksum + ' ' + entry.key());
    add_key_version(entry, is_deletion);
    if (is_deletion) {
      database_.content.erase(entry.key());
      database_.last_deleted_keys.push_back(entry.key());
      return;
    }
    require(revision.size() == revision_size && entry.mod_revision() == database_.revision &&
                entry.version() > 0,
            "a record's revision");
    if (entry.key().starts_with(get_checksum_key(""))) {
      checked_revisions_.insert(entry.mod_revision());
    }
    // With a damaged key, a checksum and its value would pass for writes of an earlier release.
    if (previous_put_ && entry.value() == previous_put_->checksum) {
      require(entry.key() == get_checksum_key(previous_put_->key), previous_put_->key);
    }
    previous_put_ = {entry.key(), checksum};
    database_.content[entry.key()] = {entry.mod_revision(), checksum};
  }

  /// Revisions are consecutive, and each starts with change 0.
  void start_revision(std::int64_t revision, std::int64_t change_index) {
    require(revision > database_.revision, "a record's revision");
    if (change_index != 0) {
      last_gap_revision_ = revision;
    } else if (revision - 1 != database_.revision) {
      last_gap_revision_ = revision - 1;
    }
    database_.revision = revision;
    database_.last_deleted_keys.clear();
    previous_put_.reset();
  }

  /// Each put increments its key's version, so a record with a damaged key leaves a gap.
  void add_key_version(const etcd::ResponseOp::KeyValue& entry, bool is_deletion) {
    KeyVersion& previous = key_versions_[entry.key()];
    const KeyVersion current{entry.create_revision(), entry.version()};
    const KeyVersion expected{previous.version == 0 ? database_.revision : previous.create_revision,
                              previous.version + 1};
    if (is_deletion ? previous.version == 0 : current != expected) {
      last_gap_revision_ = database_.revision;
    }
    previous = is_deletion ? KeyVersion{} : current;
  }

  void add_metadata(std::string_view key, std::string_view value, std::uint64_t value_offset) {
    if (key == "consistent_index") {
      database_.applied_index = parse_integer(value);
      database_.applied_index_offset = value_offset;
    } else if (key == "scheduledCompactRev") {
      scheduled_compaction_ = parse_integer(value);
    } else if (key == "finishedCompactRev") {
      finished_compaction_ = parse_integer(value);
    }
  }

  void add_alarm(std::string_view bytes) {
    etcd::AlarmResponse::Alarm alarm;
    require(alarm.ParseFromArray(bytes.data(), bytes.size()), "an alarm");
    if (alarm.alarm() == etcd::NOSPACE) {
      database_.full_member_ids.insert(alarm.member_id());
    }
  }

  std::filesystem::path path_;
  Database database_;
  std::set<std::int64_t> checked_revisions_;
  std::unordered_map<std::string, KeyVersion> key_versions_;
  std::map<std::int64_t, std::size_t> change_hashes_;  ///< By revision.
  std::optional<Put> previous_put_;                    ///< In the same revision.
  std::int64_t last_gap_revision_ = 0;                 ///< Only compaction leaves a valid gap.
  std::int64_t scheduled_compaction_ = 0;
  std::int64_t finished_compaction_ = 0;
};

}  // namespace

Database read_database(const std::filesystem::path& path) {
  return DatabaseReader(path).read_file();
}

void write_applied_index(const std::filesystem::path& path, const Database& database) {
  // bbolt has no checksum of data pages. No sync is needed: etcd's first commit syncs the file.
  const std::uint64_t bytes = boost::endian::native_to_big(database.applied_index);
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  file.seekp(database.applied_index_offset);
  if (!file.write(reinterpret_cast<const char*>(&bytes), sizeof(bytes)).flush()) {
    throw InputError("{}: cannot write the applied index {}", path.string(),
                     database.applied_index);
  }
}

}  // namespace zomara
