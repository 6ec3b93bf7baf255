#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string_view>

namespace zomara {

/// In ascending order of precedence at a cold start.
enum class DiskContent : std::uint8_t {
  empty,
  bootstrap,  ///< No data, and the permission to form a new store.
  replica,    ///< A replica that has caught up with a leader at some time.
  restored,   ///< A backup that replaces the other members' data.
};

std::string_view to_string(DiskContent content);

/// Random ids of the foundings that did not simply continue every member's log: a restore, or a
/// start without a member. Raft terms do not order the histories that these begin.
using FoundingIds = std::set<std::uint64_t>;

/// The last entry of a Raft log. The greater of two logs of one history holds every committed
/// entry.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// The foundings that a replica continues or has knowingly replaced.
struct DiskHistory {
  FoundingIds established;
  /// No majority is known to have joined since these, so they have confirmed no write.
  FoundingIds pending;
  /// If a minority began the newest pending founding: its log before that. The other members may
  /// have gone on serving, so only this position, and not the founding's term, ranks the log.
  std::optional<LogPosition> minority_base;

  FoundingIds list_all() const {
    FoundingIds ids = established;
    ids.insert(pending.begin(), pending.end());
    return ids;
  }
};

/// Returns a positive random number that fits in a TOML integer.
std::uint64_t draw_random_id();

/// The meaning of a member's etcd directory.
struct DiskState {
  DiskContent content = DiskContent::empty;
  /// For `restored` by an earlier build: a log of this term or a later one supersedes the restore.
  std::uint64_t restore_term = 0;
  /// An operator accepted the loss of writes, and the replica may not hold `loss_mark_key` yet.
  bool has_unmarked_loss = false;
  /// For `replica`: the number of members of the cluster that wrote it. 0 if unknown.
  std::uint32_t member_count = 0;
  /// Another member may have founded a cluster in this term, so no earlier leader may be joined.
  std::uint64_t promised_term = 0;
  /// Empty if an earlier build wrote the replica, or led the cluster when this member joined it.
  std::optional<DiskHistory> history;
  /// For `restored`: its id, which is in `history->pending`.
  std::uint64_t restore_id = 0;
};

/// A store member's data directory: the file member.toml and the etcd directory that it names.
/// A replacement is built in a second directory, and one atomic write switches to it.
class MemberDisk {
 public:
  /// Creates `directory` if needed. Throws `InputError` for an unreadable or newer member.toml.
  /// With a damaged one, the content is `empty`.
  explicit MemberDisk(const std::filesystem::path& directory);

  DiskContent get_content() const { return state_.content; }
  const DiskState& get_state() const { return state_; }
  std::filesystem::path get_replica_directory() const { return get_directory(generation_); }

  /// Removes an unfinished replacement, and returns the path at which to build a new one.
  std::filesystem::path prepare_replacement() const;

  /// Makes the replacement the replica, durably, and then removes the former replica.
  void commit_replacement(const DiskState& state);

  /// Durably changes the meaning of the present replica.
  void set_state(const DiskState& state) { save_state(generation_, state); }
  void set_content(DiskContent content) { set_state({content}); }

 private:
  std::filesystem::path get_directory(std::int64_t generation) const;
  void save_state(std::int64_t generation, const DiskState& state);
  void remove_unused_directories() const;

  std::filesystem::path directory_;
  std::int64_t generation_ = 0;
  DiskState state_;
};

}  // namespace zomara
