#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "common/core/http_message.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// A coordinator answers a command within 2 s, if only to say that it has no outcome yet.
inline constexpr Duration default_attempt_timeout = 2500ms;

struct ClientRequest {
  std::uint64_t id = 0;
  std::uint32_t coordinator = 0;
  HttpRequest request;
  Duration timeout{};  ///< The client enforces it. The driver may drop the request afterward.
};

/// The client appends to it, and its driver sends and clears it.
using ClientOutput = std::vector<ClientRequest>;

/// The outcome of sending a call to one coordinator.
struct CallAttempt {
  std::uint32_t coordinator = 0;
  GridTime sent_time;
  GridTime end_time;
  const HttpResponse* response = nullptr;  ///< Null after a timeout or a failed connection.

  bool has_status(int status) const { return response != nullptr && response->status == status; }

  /// True if no other coordinator and no later attempt would answer differently.
  bool is_conclusive() const {
    return response != nullptr && response->status < 500 && response->status != 429;
  }
};

/// An idempotent request that goes to one coordinator after another.
struct FailoverCall {
  HttpRequest request;
  std::uint32_t coordinator = 0;  ///< The next one to try.
  Duration attempt_timeout = default_attempt_timeout;
  GridTime deadline = GridTime::max();  ///< A failure after it ends the call.
  bool is_sequential = false;           ///< It waits until every earlier sequential call has ended.
  /// Returns true to end the call. It may start other calls.
  std::function<bool(const CallAttempt&)> handle_attempt;
};

/// Runs failover calls, without I/O.
class FailoverClient {
 public:
  explicit FailoverClient(std::uint32_t coordinator_count)
      : coordinator_count_(coordinator_count) {}

  /// The first attempt leaves with the next `handle_timer` or `handle_response`.
  void start_call(FailoverCall call) { calls_.push_back({std::move(call)}); }

  void handle_timer(GridTime now, ClientOutput& output);

  /// A response that comes after its attempt's timeout counts as none.
  void handle_response(GridTime now, std::uint64_t id, const std::optional<HttpResponse>& response,
                       ClientOutput& output);

  bool is_idle() const { return calls_.empty(); }
  void cancel_calls() { calls_.clear(); }

 private:
  struct ActiveCall {
    FailoverCall call;
    std::optional<std::uint64_t> request_id;  ///< Empty between attempts.
    GridTime send_time;                       ///< Of the current or the next attempt.
    std::uint32_t attempt_count = 0;
    bool is_finished = false;
  };

  void end_attempt(GridTime now, ActiveCall& active, const HttpResponse* response) const;

  std::uint32_t coordinator_count_;
  std::uint64_t next_request_id_ = 1;
  std::list<ActiveCall> calls_;  ///< A list, because handlers append to it during iteration.
};

}  // namespace zomara
