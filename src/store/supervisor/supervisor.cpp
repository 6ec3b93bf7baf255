#include "store/supervisor/supervisor.hpp"

#include <random>

#include <spdlog/spdlog.h>

#include "common/runtime/daemon.hpp"
#include "store/supervisor/founding.hpp"
#include "store/supervisor/join.hpp"
#include "store/supervisor/raft_log.hpp"
#include "store/supervisor/replica_replay.hpp"
#include "store/supervisor/voter_monitor.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration stopped_poll_period = 25ms;
constexpr Duration wait_warning_delay = 3s;
/// After this many consecutive failures to found a cluster, a member's disk counts as damaged.
constexpr int max_founding_failure_count = 3;
/// If no other member can found a cluster for this long, a damaged one tries again.
constexpr Duration damaged_retry_delay = 10s;
constexpr Duration min_restart_delay = 50ms;
constexpr Duration max_restart_delay = 3s;
/// A leader that gets SIGTERM hands over its leadership, which saves an election.
constexpr Duration graceful_stop_timeout = 300ms;

void enter_socket_directory(NodeConfig& config) {
  TlsFiles tls = get_required_tls(config);
  for (fs::path* path : {&config.data_directory, &config.runtime_directory, &tls.authority,
                         &tls.certificate, &tls.private_key}) {
    *path = fs::absolute(*path);
  }
  config.tls = tls;
  const fs::path directory =
      config.runtime_directory / fmt::format("store-{}", config.self.id.index);
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  fs::current_path(directory);
}

std::optional<RaftLogTail> read_usable_log(const MemberDisk& disk) {
  const auto tail = read_raft_log_tail(disk.get_replica_directory());
  // etcd exits when it applies its own removal. The leader that removed it holds the same entries.
  return tail && !tail->has_own_removal ? tail : std::nullopt;
}

/// Returns `wait` only if a damaged member should offer its data again.
StartDecision wait_for_start_decision(LocalMember& member, bool is_damaged) {
  auto retry_time = Clock::now() + damaged_retry_delay;
  const auto warning_time = Clock::now() + wait_warning_delay;
  std::string logged_reason;
  ClusterView previous;
  while (true) {
    ClusterView current = member.query_supervisors();
    StartDecision decision = decide_start(member.get_index(), previous, current);
    if (decision.action != StartDecision::Action::wait) {
      return decision;
    }
    if (Clock::now() > warning_time && decision.wait_reason != logged_reason) {
      logged_reason = decision.wait_reason;
      spdlog::warn("waiting: {}", logged_reason);
    }
    if (!decision.has_disk_problem) {
      retry_time = Clock::now() + damaged_retry_delay;
    } else if (is_damaged && Clock::now() > retry_time) {
      return decision;
    }
    previous = std::move(current);
    member.sleep_while_running(stopped_poll_period);
  }
}

/// Adds what a cold start must know about the data in `disk`. Returns false if it is damaged.
bool add_digests(const MemberDisk& disk, MemberStatus& status) {
  try {
    for (StateDigest& state : replay_replica(disk.get_replica_directory()).digests) {
      *status.add_digests() = std::move(state);
    }
    return true;
  } catch (const DamagedData& error) {
    spdlog::error("{}; the disk counts as empty", error.what());
    return false;
  }
}

MemberStatus make_stopped_status(const MemberDisk& disk, const std::optional<RaftLogTail>& tail,
                                 bool has_failed) {
  std::random_device random_device;
  MemberStatus status;
  status.set_phase(MemberStatus::STOPPED);
  status.set_stop_id(std::uniform_int_distribution<std::uint64_t>(1)(random_device));
  status.set_restore_term(disk.get_state().restore_term);
  const bool has_data = tail && disk.get_content() > DiskContent::bootstrap;
  status.set_is_damaged(has_failed || (has_data && !add_digests(disk, status)));
  if (!status.is_damaged() && (tail || disk.get_content() == DiskContent::bootstrap)) {
    status.set_disk_content(to_index(disk.get_content()));
  } else if (tail) {
    const wal::Entry write = find_last_committed_write(read_raft_log(disk.get_replica_directory()));
    status.set_committed_write_term(write.term());
    status.set_committed_write_index(write.index());
  }
  if (tail) {
    status.set_term(tail->term);
    status.set_last_term(tail->last_term);
    status.set_last_index(tail->last_index);
  }
  return status;
}

/// `failure_count` is the number of consecutive failures to found a cluster.
void become_voter(LocalMember& member, int& failure_count) {
  // Joining needs nothing from this member's disk, which takes time to read.
  std::optional<std::uint32_t> leader_index = find_leading_member(member.query_supervisors());
  if (!leader_index) {
    const bool has_failed = failure_count >= max_founding_failure_count;
    const auto tail = read_usable_log(member.disk);
    const MemberStatus status = make_stopped_status(member.disk, tail, has_failed);
    member.status_server.set_status(status);
    const StartDecision decision = wait_for_start_decision(member, has_failed);
    member.status_server.set_status({});
    if (decision.action == StartDecision::Action::wait) {
      --failure_count;
      throw MemberRestart("no other member can found a cluster, so this one tries again");
    }
    if (decision.action == StartDecision::Action::report_damage) {
      throw DamagedData("this member's data differs from that of a majority");
    }
    if (decision.action == StartDecision::Action::join) {
      leader_index = decision.leader_index;
    } else {
      ++failure_count;
      try {
        found_cluster(member, tail, decision,
                      status.digests().empty() ? 0 : status.digests().rbegin()->digest());
      } catch (const MemberInterruption&) {
        --failure_count;
        throw;
      }
    }
  }
  if (leader_index) {
    join_cluster(member, *leader_index);
  }
  failure_count = 0;
}

void stop_etcd(LocalMember& member) {
  member.status_server.set_status({});
  member.network.set_client_port_open(false);
  if (member.etcd_process && is_stop_requested()) {
    member.etcd_process->request_stop();
    member.etcd_process->wait_for_exit(Clock::now() + graceful_stop_timeout);
  }
  member.etcd_process.reset();
}

}  // namespace

void supervise_store_member(NodeConfig config) {
  enter_socket_directory(config);
  LocalMember member(config);
  Duration restart_delay{};
  int founding_failure_count = 0;
  while (!wait_for_stop(restart_delay)) {
    check_installed_etcd();  // The package may have been replaced since the last start.
    try {
      become_voter(member, founding_failure_count);
      restart_delay = {};
      monitor_voter(member);
    } catch (const DamagedData& error) {
      spdlog::error("etcd stops: {}", error.what());
      founding_failure_count = max_founding_failure_count;
    } catch (const MemberRestart& restart) {
      spdlog::info("etcd stops: {}", restart.what());
    } catch (const std::runtime_error& error) {
      // Such as a full disk. The others' cold start needs this member to keep answering.
      spdlog::error("etcd stops: {}", error.what());
    }
    stop_etcd(member);
    restart_delay = std::clamp(2 * restart_delay, min_restart_delay, max_restart_delay);
  }
}

}  // namespace zomara
