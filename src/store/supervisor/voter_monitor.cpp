#include "store/supervisor/voter_monitor.hpp"

#include <algorithm>
#include <atomic>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/runtime/daemon.hpp"
#include "common/transport/exit_detector.hpp"
#include "common/transport/wait.hpp"
#include "store/etcd/value_checksum.hpp"
#include "store/supervisor/early_election.hpp"
#include "store/supervisor/history_rules.hpp"
#include "store/supervisor/verification.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration serving_poll_period = 500ms;
constexpr Duration starting_poll_period = 25ms;
/// Overload can cause an election, and each poll makes several calls that would prolong it.
constexpr Duration election_poll_period = 250ms;
/// Longer than an election, which takes at most twice etcd's election timeout.
constexpr Duration cold_start_delay = 1200ms;
constexpr Duration rejoin_delay = 10s;
/// Longer than any transaction's timeout.
constexpr Duration stall_timeout = 5s;

/// Longer than the restart delay of a member in a crash loop.
constexpr Duration settling_time = 10s;

constexpr Duration database_check_spacing = 30s;
constexpr Duration first_checksum_delay = 2s;
constexpr Duration max_checksum_delay = 2min;

constexpr Duration space_alarm_duration = 5s;
constexpr Duration defragmentation_spacing = 10s;

/// Reports when a condition has held in every observation for `delay`.
class ConditionTimer {
 public:
  explicit ConditionTimer(Duration delay) : delay_(delay) {}

  bool observe_condition(bool holds) {
    deadline_ = holds ? std::min(deadline_, Clock::now() + delay_) : MonotonicTime::max();
    return Clock::now() >= deadline_;
  }

 private:
  Duration delay_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

class VoterMonitor {
 public:
  explicit VoterMonitor(LocalMember& member)
      : member_(member),
        // Defragmentation blocks a member, so members take turns.
        fragmentation_timer_(defragmentation_spacing * (member.get_index() + 1)),
        exit_detector_(member.config, to_index(StorePort::supervisor), [this](std::uint32_t index) {
          exited_index_ = index;
          exit_event_.set_event();
        }) {}

  /// Returns the time to sleep until the next poll.
  Duration poll_member() {
    etcd::StatusResponse status = member_.query_etcd_status();
    const bool is_stalled = probe_progress(has_leader(status));
    if (is_stalled) {
      status.clear_leader_id();
    }
    update_client_port(is_stalled);
    const bool is_serving = has_voter_majority_ && has_leader(status);
    if (is_serving) {
      member_.witness_boot_ids.clear();
    }
    publish_status(status, is_serving);
    defragment_if_needed(status);
    clear_space_alarm(status);
    verify_if_requested(is_serving);
    if (is_serving && is_leader(status)) {
      add_missing_checksums(status.term());
    }

    // A quorum that is no majority of all members can outlast the founding of another cluster.
    const ClusterView view =
        is_serving && has_majority_quorum_ ? ClusterView{} : member_.query_supervisors();
    if (cold_start_timer_.observe_condition(is_cold_start_pending(view))) {
      throw MemberRestart("the running members have no quorum, so all stop for a cold start");
    }
    if (rejoin_timer_.observe_condition(
            has_serving_member(view, is_serving ? status.term() + 1 : 0))) {
      throw MemberRestart("other members serve without this one");
    }
    if (is_serving) {
      has_served_ = true;
      return serving_poll_period;
    }
    return has_served_ && has_voter_majority_ ? election_poll_period
                                              : get_poll_period(start_time_, starting_poll_period);
  }

  /// Returns early if another member exits.
  void watch_members(Duration duration) {
    wait_until_readable({exit_event_.get_descriptor(), get_stop_descriptor()},
                        Clock::now() + duration);
    exit_event_.clear_event();
    member_.sleep_while_running({});
    if (const std::uint32_t index = exited_index_.exchange(no_member); index != no_member) {
      handle_exit(index);
    }
  }

 private:
  static constexpr std::uint32_t no_member = -1;

  /// On a blocked disk etcd still answers, and names its last leader, but completes no linearizable
  /// read. Returns true if that has lasted for `stall_timeout`.
  bool probe_progress(bool has_leader) {
    const auto now = Clock::now();
    if (!has_leader || has_progress_->exchange(false)) {
      stall_timer_.observe_condition(false);
    }
    if (has_leader && now >= next_probe_time_) {
      next_probe_time_ = now + serving_poll_period;
      etcd::RequestOp::Range request;
      request.set_key(verification_key);
      member_.local_etcd.start_call(0, etcd::range_method, request, now + stall_timeout,
                                    [has_progress = has_progress_](const auto& result) {
                                      if (result.response) {
                                        *has_progress = true;
                                      }
                                    });
    }
    return stall_timer_.observe_condition(has_leader);
  }

  void verify_if_requested(bool is_serving) {
    // The pause can cause an election, and a learner with a bad disk repeats its request.
    if (Clock::now() >= next_database_check_time_ &&
        member_.status_server.take_verification_request()) {
      member_.verify_database(member_.disk.get_replica_directory());
      member_.verify_content();
      next_database_check_time_ = Clock::now() + database_check_spacing;
    } else if (is_serving && has_new_damage_report()) {
      member_.verify_content();
    }
  }

  /// Gives each value of an earlier release the checksum on which a majority of the copies agree.
  void add_missing_checksums(std::uint64_t term) {
    if (!member_.has_unchecked_values || Clock::now() < next_checksum_time_) {
      return;
    }
    std::vector<StoreContent> copies{member_.verify_content()};
    const ChecksumReport report = compare_checksums(copies.front());
    if (member_.has_unchecked_values && report.is_writer_current) {
      const ClusterView view = member_.query_supervisors();
      for (std::size_t index = 0; index < view.members.size(); ++index) {
        try {
          if (index != member_.get_index() && has_leader_of_term(view.members[index], term)) {
            copies.push_back(read_content({&member_.remote_etcd, index}));
          }
        } catch (const InputError& error) {
          spdlog::warn("store:{}: {}", index, error.what());
        }
      }
      store_agreed_checksums({&member_.local_etcd}, report.unchecked_keys, copies,
                             view.members.size());
    }
    checksum_delay_ = std::min(2 * checksum_delay_, max_checksum_delay);
    next_checksum_time_ = Clock::now() + checksum_delay_;
  }

  bool has_new_damage_report() {
    etcd::RequestOp::Range request;
    request.set_key(verification_key);
    request.set_is_serializable(true);
    const auto range =
        member_.local_etcd.call_target(0, etcd::range_method, request, member_status_timeout)
            .response;
    if (!range || range->entries().empty()) {
      return false;
    }
    const std::int64_t revision = range->entries(0).mod_revision();
    return std::exchange(verified_revision_, revision) != revision;
  }

  void handle_exit(std::uint32_t index) {
    const std::uint64_t leader_id = member_.query_etcd_status().leader_id();
    for (const etcd::Member& entry : members_.members()) {
      // Another survivor's failed campaign leaves this member without a leader.
      if (entry.peer_urls(0) == get_peer_url(index) &&
          (leader_id == entry.id() || leader_id == 0)) {
        replace_exited_leader(member_, index, entry.id());
      }
    }
  }

  /// A founder is at first the only voter, and must not confirm writes that are on one disk.
  void update_client_port(bool is_stalled) {
    const auto list =
        member_.local_etcd.call_target(0, etcd::member_list_method, {}, member_status_timeout)
            .response;
    if (list) {
      members_ = *list;
      const std::size_t voter_count =
          std::count_if(list->members().begin(), list->members().end(),
                        [](const etcd::Member& entry) { return !entry.is_learner(); });
      const std::size_t majority = get_majority(member_.supervisors.get_target_count());
      if (voter_count >= majority) {
        establish_history();
      }
      has_voter_majority_ = voter_count >= majority && !member_.awaits_established_majority;
      has_majority_quorum_ = get_majority(voter_count) >= majority;
      member_.network.set_client_port_open(has_voter_majority_ && !is_stalled);
    }
  }

  void establish_history() {
    const std::optional<DiskHistory>& history = member_.disk.get_state().history;
    if (history && !history->pending.empty()) {
      member_.save_disk_state(member_.make_replica_state(DiskHistory{history->list_all()}));
    }
    if (history && member_.awaits_established_majority) {
      member_.awaits_established_majority =
          !has_established_majority(member_.query_supervisors(), history->established);
    }
  }

  void publish_status(const etcd::StatusResponse& etcd_status, bool is_serving) {
    MemberStatus status;
    status.set_phase(MemberStatus::VOTING);
    status.set_term(member_.etcd_term);
    status.set_has_leader(has_leader(etcd_status));
    status.set_is_leader(is_leader(etcd_status));
    status.set_is_serving(is_serving);
    status.set_is_full(has_space_alarm(etcd_status));
    status.set_has_recently_joined(Clock::now() - start_time_ < settling_time);
    status.set_has_omitted_members(member_.has_omitted_members);
    status.mutable_witness_boot_ids()->Add(member_.witness_boot_ids.begin(),
                                           member_.witness_boot_ids.end());
    member_.status_server.set_status(status);
  }

  /// Compaction frees pages for reuse, but only defragmentation shrinks the file after a burst.
  void defragment_if_needed(const etcd::StatusResponse& status) {
    if (!fragmentation_timer_.observe_condition(needs_defragmentation(status))) {
      return;
    }
    fragmentation_timer_.observe_condition(false);
    spdlog::info("defragmenting: {} of {} bytes are in use", status.database_bytes_in_use(),
                 status.database_bytes());
    member_.local_etcd.start_call(0, etcd::defragment_method, {},
                                  Clock::now() + defragmentation_spacing,
                                  [](const RpcResult<etcd::Empty>& result) {
                                    if (!result.response) {
                                      spdlog::warn("defragmentation failed: {}", result.error);
                                    }
                                  });
  }

  /// etcd refuses writes until the alarm is cleared, even after defragmentation has freed space.
  void clear_space_alarm(const etcd::StatusResponse& status) {
    if (space_alarm_timer_.observe_condition(is_leader(status) && has_space_alarm(status) &&
                                             status.database_bytes() < max_bytes_to_clear_alarm)) {
      member_.clear_space_alarm(status);
    }
  }

  LocalMember& member_;
  MonotonicTime start_time_ = Clock::now();
  ConditionTimer space_alarm_timer_{space_alarm_duration};
  bool has_voter_majority_ = false;
  bool has_majority_quorum_ = false;
  bool has_served_ = false;
  std::shared_ptr<std::atomic<bool>> has_progress_ = std::make_shared<std::atomic<bool>>(false);
  ConditionTimer stall_timer_{stall_timeout};
  MonotonicTime next_probe_time_;
  std::int64_t verified_revision_ = 0;
  MonotonicTime next_database_check_time_;
  Duration checksum_delay_ = first_checksum_delay;
  MonotonicTime next_checksum_time_ = start_time_ + first_checksum_delay;
  ConditionTimer cold_start_timer_{cold_start_delay};
  ConditionTimer rejoin_timer_{rejoin_delay};
  ConditionTimer fragmentation_timer_;
  etcd::MemberListResponse members_;
  std::atomic<std::uint32_t> exited_index_ = no_member;
  WakeEvent exit_event_;
  ExitDetector exit_detector_;
};

}  // namespace

void monitor_voter(LocalMember& member) {
  VoterMonitor monitor(member);
  while (true) {
    monitor.watch_members(monitor.poll_member());
  }
}

}  // namespace zomara
