#include "store/etcd/client.hpp"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include <spdlog/spdlog.h>

#include "store/etcd/majority_wait.hpp"
#include "store/etcd/member_selection.hpp"
#include "store/etcd/methods.hpp"
#include "store/etcd/transaction_codec.hpp"
#include "store/etcd/value_checksum.hpp"
#include "store/interface/validation.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t max_outstanding_requests = 1024;
constexpr Duration timer_period = 50ms;
/// Leaves time for the timer that expires a queued request.
constexpr Duration timeout_margin = timer_period + 30ms;
constexpr Duration status_timeout = store_timeout - timeout_margin;
/// A follower forwards to a failed leader, and loses the request, until it notices the failure.
/// After this time without a leader's answer, the fault is in this client's path to the leader.
constexpr Duration follower_delay = 1200ms;
constexpr Duration idle_probe_period = 1s;

}  // namespace

class EtcdClient::Implementation {
 public:
  explicit Implementation(const NodeConfig& config)
      : rpc_(config, StorePort::client),
        statuses_(rpc_.get_target_count()),
        probes_(rpc_.get_target_count()) {
    rpc_.start_timer(Clock::now(), [this] { handle_timer(); });
  }

  ~Implementation() {
    rpc_.stop_calls();
    expire_queued_requests(MonotonicTime::max());
  }

  void send_request(const StoreRequest& request, StoreCallback callback) {
    const auto error = find_request_error(request);
    if (error) {
      spdlog::error("invalid store request: {}", *error);
    }
    if (error || outstanding_count_ >= max_outstanding_requests) {
      ++dropped_count_;
      return callback({request.id});
    }
    ++outstanding_count_;
    const auto now = Clock::now();
    auto pending = std::make_shared<const PendingRequest>(
        PendingRequest{request.id, encode_transaction(request),
                       now + request.timeout - timeout_margin, std::move(callback)});
    std::unique_lock lock(mutex_);
    queue_.push_back(std::move(pending));
    lock.unlock();
    send_queued_requests();
  }

  /// Asks every member for its status, until all have answered or `is_sufficient` holds.
  EtcdStatuses query_members(const std::function<bool(const EtcdStatuses&)>& is_sufficient) {
    struct Query {
      std::mutex mutex;
      std::condition_variable changed;
      EtcdStatuses statuses;
      std::size_t completed_count = 0;
    };
    const std::size_t member_count = rpc_.get_target_count();
    const auto query = std::make_shared<Query>();
    query->statuses.resize(member_count);
    for (std::size_t index = 0; index < member_count; ++index) {
      rpc_.start_call(index, etcd::status_method, {}, Clock::now() + status_timeout,
                      [query, index](RpcResult<etcd::StatusResponse> result) {
                        const std::lock_guard lock(query->mutex);
                        query->statuses[index] = std::move(result.response);
                        ++query->completed_count;
                        query->changed.notify_one();
                      });
    }
    std::unique_lock lock(query->mutex);
    query->changed.wait(lock, [&] {
      return query->completed_count == member_count || is_sufficient(query->statuses);
    });
    return query->statuses;
  }

  EtcdStatuses get_member_statuses() {
    const std::lock_guard lock(mutex_);
    return statuses_;
  }

  std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  struct PendingRequest {
    std::uint64_t id;
    etcd::TxnRequest transaction;
    MonotonicTime deadline;
    StoreCallback callback;
  };
  using RequestPointer = std::shared_ptr<const PendingRequest>;

  struct ProbeState {
    MonotonicTime repeat_time;           ///< When an unanswered probe is followed by another.
    MonotonicTime completed_start_time;  ///< Of the newest probe that has ended.
  };

  void handle_timer() {
    const auto now = Clock::now();
    expire_queued_requests(now);
    // A slow request causes no probe until it fails, because probes slow an overloaded store.
    if (!confirm_leader(now) || now >= next_probe_time_) {
      next_probe_time_ = now + idle_probe_period;
      for (std::size_t index = 0; index < probes_.size(); ++index) {
        probe_member(index);
      }
    }
    rpc_.start_timer(now + timer_period, [this] { handle_timer(); });
  }

  bool confirm_leader(MonotonicTime now) {
    const std::lock_guard lock(mutex_);
    const bool is_confirmed = find_confirmed_leader(statuses_).has_value();
    if (is_confirmed) {
      follower_permitted_time_ = now + follower_delay;
    }
    return is_confirmed;
  }

  /// Probes overlap, so that a slow member's answer counts and a lost probe delays nothing.
  void probe_member(std::size_t index) {
    const auto start_time = Clock::now();
    if (start_time < probes_[index].repeat_time) {
      return;
    }
    probes_[index].repeat_time = start_time + status_timeout;
    rpc_.start_call(index, etcd::status_method, {}, start_time + max_store_timeout,
                    [this, index, start_time](RpcResult<etcd::StatusResponse> result) {
                      if (start_time > probes_[index].completed_start_time) {
                        probes_[index] = {.completed_start_time = start_time};
                        set_status(index, std::move(result.response));
                        send_queued_requests();
                      }
                    });
  }

  void set_status(std::size_t index, std::optional<etcd::StatusResponse> status) {
    const std::lock_guard lock(mutex_);
    statuses_[index] = std::move(status);
  }

  void send_queued_requests() {
    std::unique_lock lock(mutex_);
    const auto index = select_member(statuses_);
    if (!index || (!is_leader(*statuses_[*index]) && Clock::now() < follower_permitted_time_)) {
      return;
    }
    const auto requests = std::exchange(queue_, {});
    lock.unlock();
    for (const RequestPointer& request : requests) {
      rpc_.start_call(*index, etcd::txn_method, request->transaction, request->deadline,
                      [this, index, request](RpcResult<etcd::TxnResponse> result) {
                        handle_response(*index, request, std::move(result.response));
                      });
    }
  }

  void handle_response(std::size_t index, const RequestPointer& request,
                       std::optional<etcd::TxnResponse> response) {
    --outstanding_count_;
    if (!response) {
      set_status(index, std::nullopt);
      probe_member(index);
      return request->callback({request->id});
    }
    const etcd::ResponseHeader header = response->header();
    StoreResponse decoded = decode_transaction(request->id, std::move(*response));
    if (decoded.status == StoreStatus::unavailable) {
      spdlog::error("store:{} returned a value that does not match its checksum", index);
      send_request({.puts = {{verification_key, "1"}}}, [](const StoreResponse&) {});
    }
    if (!may_commit_on_minority(rpc_.get_target_count())) {
      return request->callback(std::move(decoded));
    }
    // Reads wait too, because a repeated write learns its outcome from one.
    wait_for_majority(rpc_, header, request->deadline,
                      [request, decoded = std::move(decoded)](bool is_on_majority) {
                        request->callback(is_on_majority ? decoded : StoreResponse{request->id});
                      });
  }

  void expire_queued_requests(MonotonicTime now) {
    std::unique_lock lock(mutex_);
    while (!queue_.empty() && queue_.front()->deadline <= now) {
      const RequestPointer request = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      --outstanding_count_;
      request->callback({request->id});
      lock.lock();
    }
  }

  RpcClient rpc_;
  std::atomic<std::size_t> outstanding_count_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;

  std::mutex mutex_;  ///< Guards the next three members.
  MonotonicTime follower_permitted_time_;
  EtcdStatuses statuses_;
  std::deque<RequestPointer> queue_;  ///< Requests that wait for a member with a leader.

  // Used only on the thread of `rpc_`.
  std::vector<ProbeState> probes_;
  MonotonicTime next_probe_time_;
};

EtcdClient::EtcdClient(const NodeConfig& config)
    : implementation_(std::make_unique<Implementation>(config)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::send_request(const StoreRequest& request, StoreCallback callback) {
  implementation_->send_request(request, std::move(callback));
}

std::optional<std::uint32_t> EtcdClient::find_leader_index() {
  return find_confirmed_leader(implementation_->query_members(
      [](const EtcdStatuses& statuses) { return find_confirmed_leader(statuses).has_value(); }));
}

std::set<std::uint32_t> EtcdClient::list_serving_members() {
  const auto statuses = implementation_->query_members([](const EtcdStatuses&) { return false; });
  std::set<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] && has_leader(*statuses[index])) {
      indexes.insert(index);
    }
  }
  return indexes;
}

EtcdStatuses EtcdClient::get_member_statuses() const {
  return implementation_->get_member_statuses();
}

std::uint64_t EtcdClient::get_dropped_count() const { return implementation_->get_dropped_count(); }

}  // namespace zomara
