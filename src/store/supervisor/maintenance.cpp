#include "store/supervisor/maintenance.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "store/etcd/client.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/supervisor/etcd_command.hpp"
#include "store/supervisor/replica_replay.hpp"
#include "store/supervisor/status_server.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::size_t max_member_count = 5;
constexpr Duration call_timeout = 2s;
/// A declaration of lost members must be repeated within 3 s.
constexpr Duration commit_timeout = 1s;
constexpr Duration leader_timeout = 5s;
constexpr Duration start_timeout = 30s;
/// It includes the sync of a full database.
constexpr Duration transfer_timeout = 30s;

/// Exists in the backups of a deployment with a simulated plant.
constexpr const char* simulation_mark_key = "zomara/simulated";
/// Exists in the backups of a deployment with real devices. Earlier builds wrote neither key.
constexpr const char* devices_mark_key = "zomara/devices";

bool has_peer(const NodeConfig& config, Role role) {
  return std::ranges::any_of(config.peers, [&](const Peer& peer) { return peer.id.role == role; });
}

/// A snapshot is a member's local state. After this it includes every earlier transaction, and the
/// mark of its source. Returns false if the member does not serve.
bool prepare_snapshot(const NodeConfig& config, std::uint32_t member_index) {
  RpcClient members(config, StorePort::client);
  const auto send_request = [&](const StoreRequest& request) {
    return members
        .call_target(member_index, etcd::txn_method, encode_transaction(request), call_timeout)
        .response;
  };
  const bool is_simulated = has_peer(config, Role::plant);
  const char* key = is_simulated ? simulation_mark_key : devices_mark_key;
  // A full store refuses every put, so an existing mark is not written again.
  const auto response = send_request({.comparisons = {{key}}});
  if (!response || !response->succeeded() || !(is_simulated || has_peer(config, Role::devices))) {
    return response.has_value();
  }
  // Only a backup of real devices is safe without its mark.
  return send_request({.puts = {{key, "1"}}}) || !is_simulated;
}

/// Throws `InputError` unless a backup with `content` may control real devices.
void check_backup_source(const StoreContent& content, const fs::path& backup_path,
                         bool is_from_real_devices) {
  if (content.contains(simulation_mark_key)) {
    throw InputError(
        "{}: the backup is from a simulated plant, and this deployment has real devices; its "
        "arming and its log must not reach them",
        backup_path.string());
  }
  if (!content.contains(devices_mark_key) && !is_from_real_devices) {
    throw InputError(
        "{}: the backup does not record whether it is from a simulated plant, whose arming and log "
        "must not reach real devices; if it is from real devices, add --from-real-devices",
        backup_path.string());
  }
}

void run_etcdctl(const Arguments& command, const Arguments& flags,
                 const std::optional<ProgressFile>& progress = {}) {
  check_installed_etcd();
  run_command(make_clean_command("etcdctl", "etcd-client", {command, flags}),
              command.back() + ": etcdctl", progress);
}

/// At its destruction, gives root's files in a data directory to the user that the member runs as.
/// That is the owner of the directory or, if it is missing, of its nearest existing ancestor.
class DataOwnerGuard {
 public:
  explicit DataOwnerGuard(const fs::path& data_directory) : root_(fs::absolute(data_directory)) {
    for (fs::path path = root_; ::stat(path.c_str(), &owner_) != 0 && path != path.root_path();
         path = path.parent_path()) {
      root_ = path;
    }
  }
  DataOwnerGuard(const DataOwnerGuard&) = delete;
  DataOwnerGuard& operator=(const DataOwnerGuard&) = delete;

  ~DataOwnerGuard() {
    if (::geteuid() != 0 || owner_.st_uid == 0) {
      return;
    }
    set_owner(root_);
    std::error_code error;
    for (fs::recursive_directory_iterator entry(root_, error), end; !error && entry != end;
         entry.increment(error)) {
      set_owner(entry->path());
    }
  }

 private:
  void set_owner(const fs::path& path) const {
    struct stat status = {};
    if (::lstat(path.c_str(), &status) == 0 && status.st_uid == 0 &&
        ::lchown(path.c_str(), owner_.st_uid, owner_.st_gid) != 0) {
      spdlog::warn("{}: cannot change the owner to user {}", path.string(), owner_.st_uid);
    }
  }

  fs::path root_;  ///< The data directory, or its first ancestor that has to be created.
  struct stat owner_ = {};
};

std::string describe_member(const std::optional<MemberStatus>& member) {
  if (!member) {
    return "no answer";
  }
  if (member->phase() == MemberStatus::STOPPED) {
    return fmt::format(
        "stopped, disk {}, last term {}, last index {}",
        member->is_damaged() ? "damaged" : to_string(to_id<DiskContent>(member->disk_content())),
        member->last_term(), member->last_index());
  }
  if (member->phase() == MemberStatus::STARTING) {
    return "starting";
  }
  const char* follower_role = member->has_leader() ? "follower" : "no leader";
  return fmt::format("{}, term {}, {}{}{}", member->is_leader() ? "leader" : follower_role,
                     member->term(), member->is_serving() ? "serving" : "not serving",
                     member->is_full() ? ", out of space (NOSPACE)" : "",
                     member->has_recently_joined() ? ", joined in the last 10 s" : "");
}

std::string describe_cluster(const ClusterView& view) {
  std::string description;
  for (std::size_t index = 0; index < view.members.size(); ++index) {
    description += fmt::format("store:{}  {}\n", index, describe_member(view.members[index]));
  }
  std::set<std::string> reasons;
  for (const std::optional<MemberStatus>& member : view.members) {
    if (member && !member->wait_reason().empty() && reasons.insert(member->wait_reason()).second) {
      description += fmt::format("Waiting: {}\n", member->wait_reason());
    }
  }
  return description;
}

/// Throws `InputError` unless `query` may be sent to the members of `view`.
void check_declaration(const MemberQuery& query, const ClusterView& view) {
  // A member reports the count before a renewal only while it is stopped and has read its disk.
  const std::size_t index_count = query.accepts_data_loss()
                                      ? max_member_count
                                      : view.members.size() + count_removed_members(view);
  for (const std::uint32_t index : query.lost_members()) {
    if (index >= index_count) {
      throw InputError("member index must be 0 to {}, got {}", index_count - 1, index);
    }
  }
  if (query.accepts_data_loss()) {
    return;
  }
  if (is_majority_of_disks(query.lost_members_size(), view)) {
    throw InputError(
        "without {} of {} members{}, confirmed writes may be lost; add --accept-data-loss to "
        "proceed",
        query.lost_members_size(), index_count,
        count_removed_members(view) > 0 ? " after a renewal" : "");
  }
  for (const std::optional<MemberStatus>& member : view.members) {
    if (member && member->has_history_conflict()) {
      throw InputError("{}", member->wait_reason());
    }
  }
}

ClusterView query_cluster(const NodeConfig& config) {
  return {RpcClient(config, StorePort::supervisor)
              .call_all_targets(member_status_method, {}, call_timeout)};
}

}  // namespace

StoreHealth assess_store_health(const ClusterView& view) {
  const auto is_full = [](const auto& member) { return member && member->is_full(); };
  const auto is_settled = [](const auto& member) {
    return member && member->is_serving() && !member->has_recently_joined();
  };
  return {has_serving_majority(view) && std::ranges::none_of(view.members, is_full),
          std::ranges::all_of(view.members, is_settled), describe_cluster(view)};
}

StoreHealth query_store_health(const NodeConfig& config) {
  return assess_store_health(query_cluster(config));
}

void back_up_store(const NodeConfig& config, const fs::path& backup_path) {
  if (fs::exists(backup_path)) {
    throw InputError("{}: the file exists; choose a new name", backup_path.string());
  }
  EtcdClient client(config);
  std::optional<std::uint32_t> leader_index;
  // The first query also opens the connections, which can exceed its timeout on a busy host.
  for (const auto deadline = Clock::now() + leader_timeout;
       !(leader_index = client.find_leader_index()) && Clock::now() < deadline;) {
    std::this_thread::sleep_for(100ms);
  }
  if (!leader_index || !prepare_snapshot(config, *leader_index)) {
    throw InputError("the store is not serving; see `zomara store status`");
  }
  const fs::path temporary_path = get_temporary_path(fs::absolute(backup_path));
  const TlsFiles& tls = get_required_tls(config);
  const Endpoint endpoint = get_store_endpoints(config, StorePort::client)[*leader_index];
  // etcdctl writes to this file first, and waits for a paused member for ever.
  const fs::path partial_path = temporary_path.string() + ".part";
  try {
    run_etcdctl({"snapshot", "save", temporary_path},
                {"--endpoints=https://" + to_string(endpoint), "--cacert=" + tls.authority.string(),
                 "--cert=" + tls.certificate.string(), "--key=" + tls.private_key.string()},
                ProgressFile{partial_path, transfer_timeout});
  } catch (const InputError&) {
    std::error_code ignored_error;
    fs::remove(partial_path, ignored_error);
    throw;
  }
  try {
    read_database(temporary_path);
  } catch (const DamagedData& error) {
    fs::remove(temporary_path);
    throw InputError("{}, the copy from store:{}; restart that member, which replaces its data",
                     error.what(), *leader_index);
  }
  publish_new_file(temporary_path, backup_path);
}

void restore_store(const NodeConfig& config, const fs::path& backup_path,
                   bool is_from_real_devices) {
  const ClusterView view = query_cluster(config);
  for (std::size_t index = 0; index < view.members.size(); ++index) {
    if (view.members[index]) {
      throw InputError("store:{} is running; stop every store member before a restore", index);
    }
  }
  const DataOwnerGuard owner_guard(config.data_directory);
  MemberDisk disk(config.data_directory);
  const fs::path directory = disk.prepare_replacement();
  run_etcdctl({"snapshot", "restore", fs::absolute(backup_path)},
              make_identity_flags(config.self.id.index, directory));
  try {
    const ReplayedReplica replica = replay_replica(directory);
    if (has_peer(config, Role::devices)) {
      check_backup_source(replica.content, backup_path, is_from_real_devices);
    }
  } catch (const DamagedData& error) {
    throw InputError("{}: {}", backup_path.string(), error.what());
  }
  // The restore is later than every founding that this disk has recorded.
  const std::uint64_t restore_id = draw_random_id();
  DiskHistory history = disk.get_state().history.value_or(DiskHistory());
  history.pending.insert(restore_id);
  disk.commit_replacement(
      {.content = DiskContent::restored, .history = std::move(history), .restore_id = restore_id});
}

void start_store_without(const NodeConfig& config, const std::set<std::uint32_t>& lost_members,
                         bool accepts_data_loss) {
  RpcClient supervisors(config, StorePort::supervisor);
  MemberQuery query;
  query.mutable_lost_members()->Add(lost_members.begin(), lost_members.end());
  query.set_accepts_data_loss(accepts_data_loss);
  RpcClient members(config, StorePort::membership);
  ClusterView view;
  Duration check_timeout = call_timeout;  // The first query also opens the connections.
  for (const auto deadline = Clock::now() + start_timeout; Clock::now() < deadline;) {
    // Members act on a query that names lost members, so the first one names none.
    view.members = supervisors.call_all_targets(
        member_status_method, MemberQuery(), std::exchange(check_timeout, member_status_timeout));
    check_declaration(query, view);
    view.members = supervisors.call_all_targets(member_status_method, query, member_status_timeout);
    // A leader that has lost its quorum keeps its role briefly, or longer beside a blocked disk.
    if (const auto index = find_leading_member(view);
        index &&
        members.call_target(*index, etcd::txn_method, encode_transaction({}), commit_timeout)
            .response) {
      return;
    }
    std::this_thread::sleep_for(100ms);
  }
  throw InputError("the store has no leader after {} s:\n{}", to_seconds(start_timeout),
                   describe_cluster(view));
}

bool wait_for_serving_majority(const NodeConfig& config,
                               const std::set<std::uint32_t>& lost_members, Duration timeout) {
  RpcClient supervisors(config, StorePort::supervisor);
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(100ms)) {
    const ClusterView view{supervisors.call_all_targets(member_status_method, {}, call_timeout)};
    if (has_serving_majority(view)) {
      return true;
    }
    std::size_t remaining_count = 0;
    for (std::uint32_t index = 0; index < view.members.size(); ++index) {
      remaining_count += view.members[index] || !lost_members.contains(index) ? 1 : 0;
    }
    if (remaining_count < get_majority(view.members.size())) {
      return false;
    }
    if (Clock::now() > deadline) {
      throw InputError(
          "the store does not serve after {} s, because too few members have joined; see their "
          "logs, and check that each disk has space for a second copy of the data:\n{}",
          to_seconds(timeout), describe_cluster(view));
    }
  }
}

}  // namespace zomara
