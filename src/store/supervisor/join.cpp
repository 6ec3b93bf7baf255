#include "store/supervisor/join.hpp"

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/runtime/daemon.hpp"
#include "store/etcd/value_checksum.hpp"
#include "store/supervisor/history_rules.hpp"
#include "store/supervisor/raft_log.hpp"
#include "store/supervisor/replica_replay.hpp"
#include "store/supervisor/verification.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration turn_poll_period = 20ms;
constexpr Duration turn_timeout = 2s;
constexpr Duration leader_call_timeout = 1500ms;
constexpr Duration etcd_start_timeout = 10s;
constexpr Duration catch_up_timeout = 120s;
constexpr Duration announcement_timeout = 300ms;
constexpr Duration promotion_timeout = 5s;

class Join {
 public:
  Join(LocalMember& member, std::uint32_t leader_index)
      : member_(member),
        leader_index_(leader_index),
        directory_(member.disk.prepare_replacement()) {}

  void run_steps() {
    wait_for_turn();
    while (!clear_membership()) {
      member_.sleep_while_running(get_poll_period(start_time_, turn_poll_period));
    }
    const std::uint64_t member_id = add_learner();
    try {
      replace_replica(member_id);
    } catch (const std::exception&) {
      release_learner_slot(member_id);
      throw;
    }
  }

 private:
  void replace_replica(std::uint64_t member_id) {
    const std::uint64_t target_index = require_leader().commit_index();
    start_learner();
    try {
      wait_for_catch_up(target_index);
    } catch (const MemberRestart&) {
      verify_received_snapshot();
      throw;
    }
    verify_copy();
    member_.commit_replacement(member_.make_replica_state(query_leader_history()));
    promote_learner(member_id);
    spdlog::info("joined through store:{}, caught up to index {}", leader_index_, target_index);
  }

  /// The leader's foundings cannot change while it leads, so they are those of the copy.
  std::optional<DiskHistory> query_leader_history() {
    std::optional<MemberStatus> leader;
    wait_until("reading the leader's history", promotion_timeout, [&] {
      leader = member_.supervisors
                   .call_target(leader_index_, member_status_method, {}, leader_call_timeout)
                   .response;
      return leader && leader->is_leader();
    });
    const std::optional<DiskHistory> history = decode_history(*leader);
    member_.awaits_established_majority = history && history->minority_base;
    // A minority confirms nothing, and must not outrank a majority that still serves.
    const auto list = call_leader(etcd::member_list_method);
    const std::size_t voter_count =
        std::ranges::count(list.members(), false, &etcd::Member::is_learner);
    const bool completes_majority =
        voter_count + 1 >= get_majority(member_.supervisors.get_target_count());
    return history && completes_majority ? DiskHistory{history->list_all()} : history;
  }

  /// etcd permits one learner, so a member that cannot join must not keep others out.
  void release_learner_slot(std::uint64_t member_id) {
    if (is_stop_requested()) {
      return;  // The next joiner removes a learner whose supervisor does not answer.
    }
    const auto list = call_leader(etcd::member_list_method);
    for (const etcd::Member& entry : list.members()) {
      if (entry.id() == member_id && entry.is_learner()) {
        member_.etcd_process.reset();  // A log that holds its own removal is unusable.
        call_leader(etcd::member_remove_method, make_id_request(member_id));
      }
    }
  }

  /// The leader may be the copy's only source, so it is the witness only if no other voter can be.
  void compare_with_any_witness(std::uint32_t& witness_index) {
    const std::uint64_t term = require_leader().term();
    const ClusterView view = member_.query_supervisors();
    for (witness_index = 0; witness_index < view.members.size(); ++witness_index) {
      try {
        if (witness_index != leader_index_ &&
            has_leader_of_term(view.members[witness_index], term)) {
          return compare_with_witness(witness_index);
        }
      } catch (const InputError& error) {
        spdlog::warn("{}", error.what());
      }
    }
    witness_index = leader_index_;
    compare_with_witness(witness_index);
  }

  /// A value of an earlier release has no checksum that would show which of two copies is damaged.
  /// If this member's former replica decides, it stores one.
  void resolve_differences(std::vector<StoreContent> copies) {
    std::vector<std::string> keys;
    for (const auto& [key, value] : copies.front()) {
      const auto other = copies.back().find(key);
      if (key >= first_data_key && other != copies.back().end() &&
          other->second.mod_revision == value.mod_revision) {
        keys.push_back(key);
      }
    }
    try {
      copies.push_back(replay_replica(member_.disk.get_replica_directory()).content);
    } catch (const std::runtime_error& error) {
      return spdlog::warn("the former replica cannot decide: {}", error.what());
    }
    store_agreed_checksums({&member_.remote_etcd, leader_index_}, keys, copies, copies.size());
  }

  void compare_with_witness(std::uint32_t witness_index) {
    StoreContent own_differences;
    StoreContent witness_differences;
    member_.verify_content([&](const ContentPage& page) {
      const StoreContent other = reread_page({&member_.remote_etcd, witness_index}, page);
      std::ranges::set_difference(page.content, other,
                                  std::inserter(own_differences, own_differences.end()));
      std::ranges::set_difference(other, page.content,
                                  std::inserter(witness_differences, witness_differences.end()));
    });
    if (!own_differences.empty() || !witness_differences.empty()) {
      const std::string key =
          (own_differences.empty() ? witness_differences : own_differences).rbegin()->first;
      spdlog::error("{} differs between the copy and store:{}", key, witness_index);
      resolve_differences({std::move(own_differences), std::move(witness_differences)});
      throw DamagedData(fmt::format("{} differs", key));
    }
  }

  /// The former replica stays unless the copy is intact and equals an independent one.
  void verify_copy() {
    std::uint32_t witness_index = leader_index_;
    try {
      member_.verify_database(directory_);
      compare_with_any_witness(witness_index);
    } catch (const DamagedData& error) {
      refuse_copy(witness_index, error);
    }
  }

  /// etcd can exit or hang on a damaged snapshot, and the leader would send the same one again.
  void verify_received_snapshot() {
    if (is_stop_requested()) {
      return;
    }
    member_.etcd_process.reset();
    try {
      if (const std::uint64_t index = read_raft_log(directory_).snapshot_index; index != 0) {
        read_newest_database(directory_, index);
      }
    } catch (const DamagedData& error) {
      refuse_copy(leader_index_, error);
    }
  }

  [[noreturn]] void refuse_copy(std::uint32_t witness_index, const DamagedData& error) {
    MemberQuery query;
    query.set_requests_verification(true);
    for (const std::uint32_t index : std::set{leader_index_, witness_index}) {
      member_.supervisors.call_target(index, member_status_method, query, member_status_timeout);
    }
    throw MemberRestart(
        fmt::format("the copy from store:{} is refused: {}", leader_index_, error.what()));
  }

  template <typename Request, typename Response>
  Response call_leader(RpcMethod<Request, Response> method, const Request& request = {}) {
    auto result =
        member_.remote_etcd.call_target(leader_index_, method, request, leader_call_timeout);
    if (!result.response) {
      throw MemberRestart(
          fmt::format("{} failed at store:{}: {}", method.path, leader_index_, result.error));
    }
    return std::move(*result.response);
  }

  static etcd::MemberIdRequest make_id_request(std::uint64_t member_id) {
    etcd::MemberIdRequest request;
    request.set_id(member_id);
    return request;
  }

  /// Returns the leader's status, and ends the join if it no longer leads.
  etcd::StatusResponse require_leader() {
    etcd::StatusResponse status = call_leader(etcd::status_method);
    if (!is_leader(status)) {
      throw MemberRestart(fmt::format("store:{} no longer leads", leader_index_));
    }
    return status;
  }

  void wait_until(std::string_view goal, Duration timeout, const std::function<bool()>& is_done) {
    member_.wait_until(goal, timeout, [&] {
      require_leader();
      return is_done();
    });
  }

  /// Raft silently drops a membership change while another is pending, which costs a timeout.
  void wait_for_turn() {
    const auto deadline = Clock::now() + turn_timeout;
    while (has_earlier_joiner(member_.get_index(), member_.query_supervisors()) &&
           Clock::now() < deadline) {
      member_.sleep_while_running(get_poll_period(start_time_, turn_poll_period));
    }
  }

  bool is_supervisor_reachable(const etcd::Member& entry) {
    const ClusterView view = member_.query_supervisors();
    for (std::size_t index = 0; index < view.members.size(); ++index) {
      if (view.members[index] && entry.peer_urls(0) == get_peer_url(index)) {
        return true;
      }
    }
    return false;
  }

  /// Removes this member's former identity and any abandoned learner. Returns false while another
  /// member is joining, because etcd permits one learner.
  bool clear_membership() {
    require_leader();
    bool is_clear = true;
    const auto list = call_leader(etcd::member_list_method);
    for (const etcd::Member& entry : list.members()) {
      if (entry.peer_urls(0) == get_peer_url(member_.get_index()) ||
          (entry.is_learner() && !is_supervisor_reachable(entry))) {
        call_leader(etcd::member_remove_method, make_id_request(entry.id()));
      } else if (entry.is_learner()) {
        is_clear = false;
      }
    }
    return is_clear;
  }

  std::uint64_t add_learner() {
    etcd::MemberAddRequest request;
    request.add_peer_urls(get_peer_url(member_.get_index()));
    request.set_is_learner(true);
    return call_leader(etcd::member_add_method, request).member().id();
  }

  void start_etcd() {
    member_.start_etcd(
        make_identity_flags(member_.get_index(), directory_, call_leader(etcd::member_list_method)),
        "--initial-cluster-state=existing");
  }

  /// A new etcd takes its identity from the first peer that answers. A lagging peer would give it
  /// the former, voting identity, so it may reach only the leader until its log exists.
  void start_learner() {
    member_.network.restrict_peers(leader_index_);
    start_etcd();
    wait_until("starting etcd", etcd_start_timeout,
               [&] { return std::filesystem::exists(get_wal_directory(directory_)); });
    member_.network.restrict_peers(std::nullopt);
  }

  void wait_for_catch_up(std::uint64_t target_index) {
    wait_until("receiving the log", catch_up_timeout, [&] {
      return read_raft_log_tail(directory_).value_or(RaftLogTail{}).last_index >= target_index;
    });
    // etcd serves once it has applied the entry that announces it. If that entry arrived inside a
    // snapshot, it announces itself again only after 6 s, or after a restart.
    auto restart_time = Clock::now() + announcement_timeout;
    wait_until("applying the log", catch_up_timeout, [&] {
      const etcd::StatusResponse status = member_.query_etcd_status();
      if (!status.has_header() && Clock::now() > restart_time) {
        restart_time = MonotonicTime::max();
        start_etcd();
      }
      return status.applied_index() >= target_index;
    });
  }

  void promote_learner(std::uint64_t member_id) {
    wait_until("promotion", promotion_timeout, [&] {
      // A call that fails may still apply, so the member's own status decides.
      member_.remote_etcd.call_target(leader_index_, etcd::member_promote_method,
                                      make_id_request(member_id), leader_call_timeout);
      const etcd::StatusResponse status = member_.query_etcd_status();
      return status.header().member_id() == member_id && !status.is_learner();
    });
  }

  LocalMember& member_;
  std::uint32_t leader_index_;
  std::filesystem::path directory_;
  MonotonicTime start_time_ = Clock::now();
};

}  // namespace

void join_cluster(LocalMember& member, std::uint32_t leader_index) {
  Join(member, leader_index).run_steps();
}

}  // namespace zomara
