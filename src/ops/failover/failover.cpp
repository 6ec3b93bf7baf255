#include "ops/failover/failover.hpp"

#include <utility>

namespace zomara {
namespace {

/// The delay after every coordinator has failed once.
constexpr Duration retry_delay = 200ms;

}  // namespace

void FailoverClient::handle_timer(GridTime now, ClientOutput& output) {
  bool has_sequential_call = false;
  for (ActiveCall& active : calls_) {
    const FailoverCall& call = active.call;
    if (call.is_sequential && !active.is_finished && std::exchange(has_sequential_call, true)) {
      continue;
    }
    if (active.request_id && now - active.send_time >= call.attempt_timeout) {
      end_attempt(now, active, nullptr);
    }
    if (!active.is_finished && !active.request_id && now >= active.send_time) {
      active.request_id = next_request_id_++;
      active.send_time = now;
      output.push_back({*active.request_id, call.coordinator, call.request, call.attempt_timeout});
    }
  }
  calls_.remove_if([](const ActiveCall& active) { return active.is_finished; });
}

void FailoverClient::handle_response(GridTime now, std::uint64_t id,
                                     const std::optional<HttpResponse>& response,
                                     ClientOutput& output) {
  for (ActiveCall& active : calls_) {
    if (active.request_id == id && now - active.send_time < active.call.attempt_timeout) {
      end_attempt(now, active, response ? &*response : nullptr);
    }
  }
  handle_timer(now, output);
}

void FailoverClient::end_attempt(GridTime now, ActiveCall& active,
                                 const HttpResponse* response) const {
  FailoverCall& call = active.call;
  active.request_id.reset();
  active.is_finished = call.handle_attempt({call.coordinator, active.send_time, now, response}) ||
                       now >= call.deadline;
  call.coordinator = (call.coordinator + 1) % coordinator_count_;
  active.send_time = ++active.attempt_count % coordinator_count_ == 0 ? now + retry_delay : now;
}

}  // namespace zomara
