#include "store_supervisor/join.hpp"

#include <spdlog/spdlog.h>

#include "store_supervisor/raft_log.hpp"

namespace zomara {
namespace {

constexpr Duration turn_poll_period = 20ms;
constexpr Duration turn_timeout = 2s;
constexpr Duration leader_call_timeout = 1500ms;
constexpr Duration etcd_start_timeout = 10s;
constexpr Duration catch_up_timeout = 120s;
constexpr Duration promotion_timeout = 5s;

class Join {
 public:
  Join(LocalMember& member, std::uint32_t leader_index)
      : member_(member), leader_index_(leader_index) {}

  void run_steps() {
    const auto directory = member_.disk.prepare_replacement();
    wait_for_turn();
    while (!clear_membership()) {
      member_.sleep_while_running(turn_poll_period);
    }
    const std::uint64_t member_id = add_learner();
    const std::uint64_t target_index = require_leader().commit_index();
    start_learner(directory);
    wait_for_catch_up(directory, target_index);
    member_.disk.commit_replacement(DiskContent::replica);
    promote_learner(member_id);
    spdlog::info("joined through store:{}, caught up to index {}", leader_index_, target_index);
  }

 private:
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

  /// Raft silently drops a membership change while another is pending, which costs a timeout.
  void wait_for_turn() {
    const auto deadline = std::chrono::steady_clock::now() + turn_timeout;
    while (has_earlier_joiner(member_.get_index(), member_.query_supervisors()) &&
           std::chrono::steady_clock::now() < deadline) {
      member_.sleep_while_running(turn_poll_period);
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

  /// A new etcd takes its identity from the first peer that answers. A lagging peer would give it
  /// the former, voting identity, so it may reach only the leader until its log exists.
  void start_learner(const std::filesystem::path& directory) {
    member_.network.restrict_peers(leader_index_);
    member_.start_etcd(
        make_identity_flags(member_.get_index(), directory, call_leader(etcd::member_list_method)),
        "--initial-cluster-state=existing");
    member_.wait_until("starting etcd", etcd_start_timeout, [&] {
      require_leader();
      return std::filesystem::exists(get_wal_directory(directory));
    });
    member_.network.restrict_peers(std::nullopt);
  }

  void wait_for_catch_up(const std::filesystem::path& directory, std::uint64_t target_index) {
    member_.wait_until("catching up", catch_up_timeout, [&] {
      require_leader();
      // etcd may apply an entry before it has written it.
      return member_.query_etcd_status().applied_index() >= target_index &&
             read_raft_log_tail(directory).value_or(RaftLogTail{}).last_index >= target_index;
    });
  }

  void promote_learner(std::uint64_t member_id) {
    member_.wait_until("promotion", promotion_timeout, [&] {
      require_leader();
      // A call that fails may still apply, so the member's own status decides.
      member_.remote_etcd.call_target(leader_index_, etcd::member_promote_method,
                                      make_id_request(member_id), leader_call_timeout);
      const etcd::StatusResponse status = member_.query_etcd_status();
      return status.header().member_id() == member_id && !status.is_learner();
    });
  }

  LocalMember& member_;
  std::uint32_t leader_index_;
};

}  // namespace

void join_cluster(LocalMember& member, std::uint32_t leader_index) {
  Join(member, leader_index).run_steps();
}

}  // namespace zomara
