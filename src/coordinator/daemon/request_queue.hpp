#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "common/config/config_updates.hpp"
#include "common/http/server.hpp"

namespace zomara {

struct QueuedRequest {
  HttpRequest request;
  HttpResponder responder;
  MonotonicTime received_time;
};

/// Passes requests from the servers' threads to the coordinator's. Each account has one queue
/// for views, one for commands and one for other reads. Each cycle serves every queue of views or
/// commands once, and then one read, so reads delay a view or a command by one request.
class RequestQueue {
 public:
  enum class RequestClass : std::uint8_t { view, command, read };

  static constexpr std::size_t max_queue_size = 64;
  /// An account's bodies above this size count toward `max_body_bytes_per_s`.
  static constexpr std::size_t max_unmetered_body_size = 16 * 1024;
  static constexpr double max_body_bytes_per_s = 1e6;
  /// Admits a preview of the largest size and its command together.
  static constexpr Duration max_body_burst = 3s;

  /// `config` must outlive the queue.
  explicit RequestQueue(const NodeConfig& config, AccountFinder find_provider_account = {})
      : config_(config), find_provider_account_(std::move(find_provider_account)) {}

  /// For the HTTP server's thread. Returns a refusal if the body must not be read. The sizes are
  /// those of `HttpLimits::check_header`.
  std::optional<HttpResponse> check_header(MonotonicTime now, const HttpRequest& request,
                                           std::size_t body_size, std::size_t checked_size = 0);

  Account authenticate_request(const HttpRequest& request);

  /// Responds with status 429 if the request's queue is full.
  void add_request(QueuedRequest queued);

  /// Unless `may_read`, it returns only a view or a command.
  std::optional<QueuedRequest> take_request(bool may_read = true);

  static RequestClass classify_request(const HttpRequest& request);

  std::uint64_t get_refused_count() const { return refused_count_; }

 private:
  using QueueKey = std::pair<RequestClass, std::string>;

  HttpResponse refuse_request(int status, std::string_view reason, const std::string& message);

  std::mutex config_mutex_;
  CurrentConfig config_;
  AccountFinder find_provider_account_;
  /// By account: when its past bodies would have been received at the rate limit.
  std::map<std::string, MonotonicTime> body_budget_times_;
  std::atomic<std::uint64_t> refused_count_ = 0;

  std::mutex mutex_;
  std::map<QueueKey, std::deque<QueuedRequest>> queues_;  ///< None is empty.
  QueueKey last_served_key_;
  QueueKey last_read_key_{RequestClass::read, ""};
};

}  // namespace zomara
