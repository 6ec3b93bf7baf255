#pragma once

#include <functional>
#include <optional>
#include <stdexcept>

#include "common/process/child_process.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/etcd/methods.hpp"
#include "store/supervisor/database.hpp"
#include "store/supervisor/etcd_command.hpp"
#include "store/supervisor/member_network.hpp"
#include "store/supervisor/membership_rules.hpp"
#include "store/supervisor/status_server.hpp"
#include "store/supervisor/verification.hpp"

namespace zomara {

/// Half of etcd's default quota.
inline constexpr std::int64_t max_bytes_to_clear_alarm = 1 << 30;

/// True if most of the database file is free, or if shrinking it would end a NOSPACE alarm.
bool needs_defragmentation(const etcd::StatusResponse& status);

/// Ends one run of etcd. The supervisor logs it, stops etcd and starts over.
class MemberRestart : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// etcd was killed or was too slow, which says nothing about its data.
class MemberInterruption : public MemberRestart {
 public:
  using MemberRestart::MemberRestart;
};

/// Returns the time until the next poll of a wait that began at `start_time`. It grows with the
/// wait, because polls take the CPU that a slow host needs to end it.
Duration get_poll_period(MonotonicTime start_time, Duration min_period);

/// The resources of this store member, which each phase of the supervisor uses in turn.
struct LocalMember {
  /// The working directory must be the member's socket directory.
  explicit LocalMember(const NodeConfig& node_config);

  std::uint32_t get_index() const { return config.self.id.index; }

  /// Returns the state of a disk that holds the running cluster's data.
  DiskState make_replica_state(std::optional<DiskHistory> history) const {
    return {.content = DiskContent::replica,
            .member_count = config.server_counts.store_count,
            .history = std::move(history)};
  }

  /// As the functions of `disk`. They also publish the state.
  void save_disk_state(const DiskState& state);
  void commit_replacement(const DiskState& state);

  /// Kills a running etcd first.
  void start_etcd(const Arguments& identity_flags, const std::string& mode_flag);

  /// Sleeps for `duration`. Throws `MemberRestart` if etcd has exited or the daemon must stop.
  void sleep_while_running(Duration duration) const;

  /// Polls `is_done`. Throws `MemberRestart`, which names `goal`, after `timeout`.
  void wait_until(std::string_view goal, Duration timeout,
                  const std::function<bool()>& is_done) const;

  /// Returns the local etcd's status. All its fields are 0 if etcd does not answer.
  etcd::StatusResponse query_etcd_status();

  /// Deactivates the NOSPACE alarm of every member. `status` is the local etcd's.
  void clear_space_alarm(const etcd::StatusResponse& status);

  ClusterView query_supervisors();

  /// Returns `read_content` of the running etcd. Throws `DamagedData` if a value does not match its
  /// checksum, or has lost it. Updates `has_unchecked_values` and `checked_revision`.
  StoreContent verify_content(const std::function<void(const ContentPage&)>& visit_page = nullptr);

  /// Pauses etcd and reads its database in `directory`, which throws `DamagedData`. A running etcd
  /// serves a damaged page structure without an error, and sends it to learners.
  void verify_database(const std::filesystem::path& directory) const;

  const NodeConfig& config;
  MemberNetwork network;  ///< First, so that a second process fails at the ports and does no harm.
  MemberDisk disk;
  StatusServer status_server;
  RpcClient supervisors;
  RpcClient remote_etcd;
  RpcClient local_etcd;
  std::optional<ChildProcess> etcd_process;
  bool has_omitted_members = false;             ///< As in `MemberStatus`.
  std::vector<std::uint64_t> witness_boot_ids;  ///< As in `MemberStatus`.
  /// It votes in a minority's founding, and has not seen a majority establish that. Until then a
  /// confirmed write could be only on disks that still have a `DiskHistory::minority_base`.
  bool awaits_established_majority = false;
  std::uint64_t etcd_term = 0;  ///< In the running etcd's last response to `query_etcd_status`.
  bool has_unchecked_values = false;
  /// The running etcd had a checksum for each value up to this revision.
  std::int64_t checked_revision = 0;
};

}  // namespace zomara
