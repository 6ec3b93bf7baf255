#include "store/supervisor/supervisor.hpp"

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
constexpr Duration promise_timeout = 10s;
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

/// Saves `term` as `DiskState::promised_term`, and then publishes it in `status`.
void promise_term(LocalMember& member, std::uint64_t term, MemberStatus& status) {
  DiskState state = member.disk.get_state();
  state.promised_term = term;
  member.disk.prepare_replacement();  // A failed join may have filled the disk.
  member.save_disk_state(state);
  status.set_promised_term(term);
  status.set_term(term);
  member.status_server.set_status(status);
}

/// Promises the term of a `found` decision, and waits until other members have.
void collect_promises(LocalMember& member, const ClusterView& decision_view, std::uint64_t term,
                      MemberStatus& status) {
  if (has_required_promises(decision_view, term)) {
    return;
  }
  promise_term(member, term, status);
  member.wait_until("collecting promises of the founding term", promise_timeout, [&] {
    const ClusterView view = member.query_supervisors();
    if (decide_start(member.get_index(), decision_view, view).action !=
        StartDecision::Action::found) {
      throw MemberInterruption("a member changed its state before the founding");
    }
    return has_required_promises(view, term);
  });
}

/// Returns `wait` only if a damaged member should offer its data again. Sets `view` to the round on
/// which the decision rests.
StartDecision wait_for_start_decision(LocalMember& member, bool is_damaged, MemberStatus& status,
                                      ClusterView& view) {
  auto retry_time = Clock::now() + damaged_retry_delay;
  const auto start_time = Clock::now();
  view = {};
  while (true) {
    const ClusterView previous = std::exchange(view, member.query_supervisors());
    StartDecision decision = decide_start(member.get_index(), previous, view);
    if (decision.action != StartDecision::Action::wait) {
      return decision;
    }
    try {
      if (const std::uint64_t term = find_promised_term(view); term > status.term()) {
        promise_term(member, term, status);
      }
    } catch (const std::runtime_error& error) {
      decision.wait_reason = fmt::format("cannot save the founder's term: {}", error.what());
    }
    if ((Clock::now() > start_time + wait_warning_delay || decision.has_history_conflict ||
         status.has_history_conflict()) &&
        decision.wait_reason != status.wait_reason()) {
      status.set_wait_reason(decision.wait_reason);
      status.set_has_history_conflict(decision.has_history_conflict);
      member.status_server.set_status(status);
      spdlog::warn("waiting: {}", decision.wait_reason);
    }
    if (!decision.has_disk_problem) {
      retry_time = Clock::now() + damaged_retry_delay;
    } else if (is_damaged && Clock::now() > retry_time) {
      return decision;
    }
    member.sleep_while_running(get_poll_period(start_time, stopped_poll_period));
  }
}

/// Runs `read_disk`, and marks `status` as damaged if that fails.
void try_read(MemberStatus& status, const std::function<void()>& read_disk) {
  try {
    read_disk();
  } catch (const std::runtime_error& error) {
    spdlog::error("{}; the disk counts as empty", error.what());
    status.set_is_damaged(true);
  }
}

void add_digests(const ReplayedReplica& replica, MemberStatus& status) {
  status.mutable_digests()->Add(replica.digests.begin(), replica.digests.end());
  status.set_has_unchecked_values(!compare_checksums(replica.content).unchecked_keys.empty());
}

void add_committed_write(const RaftLog& log, MemberStatus& status) {
  const wal::Entry write = find_last_committed_write(log);
  status.set_committed_write_term(write.term());
  status.set_committed_write_index(write.index());
}

/// Reads `disk`, and sets `tail` if that has a usable log.
MemberStatus make_stopped_status(const MemberDisk& disk, bool has_failed,
                                 std::optional<RaftLogTail>& tail) {
  MemberStatus status;
  status.set_phase(MemberStatus::STOPPED);
  status.set_stop_id(draw_random_id());
  status.set_is_damaged(has_failed);
  if (disk.get_content() == DiskContent::restored) {
    status.set_restore_term(disk.get_state().restore_term);
  }
  const fs::path directory = disk.get_replica_directory();
  try_read(status, [&] {
    tail = read_usable_log(disk);
    if (tail && !has_failed && disk.get_content() > DiskContent::bootstrap) {
      add_digests(replay_replica(directory), status);
    }
  });
  if (!status.is_damaged() &&
      (!status.digests().empty() || disk.get_content() == DiskContent::bootstrap)) {
    status.set_disk_content(to_index(disk.get_content()));
  } else if (tail) {
    try_read(status, [&] { add_committed_write(read_raft_log(directory), status); });
  }
  status.set_member_count(disk.get_state().member_count);
  status.set_promised_term(disk.get_state().promised_term);
  status.set_term(std::max(status.promised_term(), tail ? tail->term : 0));
  if (tail) {
    status.set_last_term(tail->last_term);
    status.set_last_index(tail->last_index);
  }
  return status;
}

/// `failure_count` is the number of consecutive failures to found a cluster.
void become_voter(LocalMember& member, int& failure_count) {
  member.has_omitted_members = false;
  member.witness_boot_ids.clear();
  // Joining a serving majority needs nothing from this member's log, which takes time to read.
  ClusterView view = member.query_supervisors();
  if (const StartDecision decision = decide_start(member.get_index(), {}, view);
      decision.action == StartDecision::Action::join && has_serving_majority(view)) {
    return join_cluster(member, decision.leader_index);
  }
  const bool has_failed = failure_count >= max_founding_failure_count;
  std::optional<RaftLogTail> tail;
  MemberStatus status = make_stopped_status(member.disk, has_failed, tail);
  member.status_server.set_status(status);
  const StartDecision decision = wait_for_start_decision(member, has_failed, status, view);
  if (decision.action == StartDecision::Action::wait) {
    --failure_count;
    throw MemberRestart("no other member can found a cluster, so this one tries again");
  }
  if (decision.action == StartDecision::Action::report_damage) {
    throw DamagedData("this member's data differs from a more credible copy");
  }
  if (decision.action == StartDecision::Action::join) {
    member.status_server.set_starting(1);
    return join_cluster(member, decision.leader_index);
  }
  member.has_omitted_members = decision.omits_members;
  member.awaits_established_majority = decision.history.minority_base.has_value();
  for (const std::optional<MemberStatus>& witness : view.members) {
    if (witness && !(decision.omits_members && decision.accepts_data_loss)) {
      member.witness_boot_ids.push_back(witness->boot_id());
    }
  }
  ++failure_count;
  try {
    collect_promises(member, view, decision.term, status);
    // A founder's term supersedes any leader that it omitted.
    member.status_server.set_starting(decision.term);
    found_cluster(member, tail, decision,
                  status.digests().empty() ? 0 : status.digests().rbegin()->digest());
  } catch (const MemberInterruption&) {
    --failure_count;
    throw;
  }
}

void stop_etcd(LocalMember& member) {
  member.status_server.set_starting();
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
      founding_failure_count = 0;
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
