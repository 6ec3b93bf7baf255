#include "coordinator/daemon/request_queue.hpp"

#include <fmt/core.h>

#include "coordinator/api/json.hpp"
#include "coordinator/api/service.hpp"

namespace zomara {

std::optional<HttpResponse> RequestQueue::check_header(MonotonicTime now,
                                                       const HttpRequest& request,
                                                       std::size_t body_size,
                                                       std::size_t checked_size) {
  if (body_size <= max_unmetered_body_size) {
    return std::nullopt;
  }
  const Account account = authenticate_request(request);
  if (account.role == Access::anonymous) {
    return refuse_request(401, "unauthorized", "The request needs a valid bearer token.");
  }
  MonotonicTime& budget_time = body_budget_times_[account.name];
  const std::size_t metered_size = checked_size > max_unmetered_body_size ? checked_size : 0;
  if (metered_size == 0 && budget_time > now + max_body_burst) {
    return refuse_request(429, "rate_limited",
                          "This account's request bodies exceed 1 MB a second.");
  }
  budget_time = std::max(budget_time, now) +
                from_seconds(static_cast<double>(body_size - metered_size) / max_body_bytes_per_s);
  return std::nullopt;
}

void RequestQueue::add_request(QueuedRequest queued) {
  const QueueKey key(classify_request(queued.request), authenticate_request(queued.request).name);
  const std::scoped_lock lock(mutex_);
  std::deque<QueuedRequest>& queue = queues_[key];
  if (queue.size() == max_queue_size) {
    return queued.responder(refuse_request(
        429, "rate_limited",
        fmt::format("{} requests of this account are already waiting.", queue.size())));
  }
  queue.push_back(std::move(queued));
}

std::optional<QueuedRequest> RequestQueue::take_request(bool may_read) {
  const std::scoped_lock lock(mutex_);
  const auto first_read = queues_.lower_bound({RequestClass::read, ""});
  auto next = queues_.upper_bound(last_served_key_);
  if (last_served_key_.first == RequestClass::read) {
    next = queues_.begin();
  }
  if (next == first_read) {
    if (may_read && first_read != queues_.end()) {
      next = queues_.upper_bound(last_read_key_);
      next = next == queues_.end() ? first_read : next;
      last_read_key_ = next->first;
    } else if (first_read != queues_.begin()) {
      next = queues_.begin();
    } else {
      return std::nullopt;
    }
  }
  auto& [key, queue] = *next;
  last_served_key_ = key;
  QueuedRequest queued = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) {
    queues_.erase(last_served_key_);
  }
  return queued;
}

RequestQueue::RequestClass RequestQueue::classify_request(const HttpRequest& request) {
  const std::string_view path =
      std::string_view(request.target).substr(0, request.target.find('?'));
  if (request.method == "POST") {
    return path.ends_with("/preview") ? RequestClass::read : RequestClass::command;
  }
  return path == "/api/v1/view" || path == "/api/v1/status" ? RequestClass::view
                                                            : RequestClass::read;
}

Account RequestQueue::authenticate_request(const HttpRequest& request) {
  const std::scoped_lock lock(config_mutex_);
  return authenticate_token(config_.get_config().accounts, request.token, find_provider_account_);
}

HttpResponse RequestQueue::refuse_request(int status, std::string_view reason,
                                          const std::string& message) {
  ++refused_count_;
  HttpResponse response = api::make_error_response(status, reason, message);
  add_common_headers(response);
  return response;
}

}  // namespace zomara
