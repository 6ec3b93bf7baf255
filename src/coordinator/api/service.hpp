#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/api/route.hpp"

namespace zomara {

/// Reads share the coordinator's thread with table planning. Past this rate an account's get status
/// 429.
inline constexpr double max_read_bytes_per_s = 8e6;
/// A read counts as at least this size, which limits the request rate as well.
inline constexpr std::size_t min_read_size = 8'000;
inline constexpr std::size_t max_pending_command_count = 64;
/// Slow reads run one after another. Further ones get status 429.
inline constexpr std::size_t max_slow_read_count = 4;

struct ApiResponse {
  std::uint64_t id = 0;
  HttpResponse response;
};

/// The service appends to it, and its driver sends and clears it.
using ApiOutput = std::vector<ApiResponse>;

/// Adds the headers that every response of the API has.
void add_common_headers(HttpResponse& response);

/// The operator HTTP API of one coordinator, without I/O.
class ApiService {
 public:
  /// `coordinator` must outlive the service.
  ApiService(Coordinator& coordinator, ApiSettings settings);

  /// Each request gets one response with its `id`: at once or, for a command or a deferred read,
  /// from `advance_commands`. `queue_delay` is the time since the request was received.
  void handle_request(Now now, std::uint64_t id, const HttpRequest& request,
                      CoordinatorOutput& coordinator_output, ApiOutput& output,
                      Duration queue_delay = {});

  /// The driver runs each on another thread, and passes its result to `finish_slow_read`. None
  /// throws.
  std::vector<std::function<ApiResponse()>> take_slow_reads() {
    return std::exchange(slow_reads_, {});
  }
  void finish_slow_read(ApiResponse result, ApiOutput& output);

  bool is_waiting_for_store() const { return !lagging_reads_.empty(); }

  /// Call it before each time that `coordinator_output` is performed and cleared. It submits
  /// commands and takes their results.
  void advance_commands(Now now, CoordinatorOutput& coordinator_output, ApiOutput& output);

  const api::SystemSummary& get_summary(Now now) {
    return summary_cache_.get_summary(coordinator_, now);
  }

  void set_accounts(std::vector<Account> accounts) { settings_.accounts = std::move(accounts); }

 private:
  struct PendingCommand {
    std::uint64_t id = 0;
    std::string request_id;
    std::optional<OperatorCommand> command;  ///< Empty once it has been submitted.
    std::array<std::string, 4> content;      ///< The account's name and subject, target and body.
  };

  struct DeferredRead {
    std::uint64_t id = 0;
    HttpRequest request;
    MonotonicTime deadline;
    MonotonicTime received_time;
  };

  void detect_pause(MonotonicTime now);
  void serve_request(Now now, std::uint64_t id, const HttpRequest& request,
                     MonotonicTime received_time, bool may_defer, ApiOutput& output);
  void serve_deferred_reads(Now now, ApiOutput& output);
  std::optional<HttpResponse> route_request(Now now, std::uint64_t id, const HttpRequest& request,
                                            MonotonicTime received_time, bool may_defer);
  HttpResponse serve_read(const Route& route, const ApiRequest& request);
  void queue_slow_read(std::uint64_t id, const Route& route, const ApiRequest& request);
  void send_response(std::uint64_t id, HttpResponse response, ApiOutput& output);
  bool can_submit(const PendingCommand& pending) const;

  Coordinator& coordinator_;
  ApiSettings settings_;
  FeederNames feeder_names_;
  std::vector<Route> routes_;
  api::SummaryCache summary_cache_;
  std::vector<PendingCommand> pending_commands_;
  std::optional<std::pair<std::uint64_t, wire::UnitTelemetry>>
      pending_telemetry_;  ///< With its id.
  std::deque<DeferredRead> deferred_reads_;
  std::deque<DeferredRead> lagging_reads_;  ///< They wait for a poll of the store.
  std::vector<std::function<ApiResponse()>> slow_reads_;
  std::size_t slow_read_count_ = 0;  ///< With those that the driver has taken.
  std::map<int, std::uint64_t> response_counts_;
  std::optional<MonotonicTime> last_call_time_;
  MonotonicTime backlog_end_time_;
  /// By account, and method or path: when past reads will have been paid for at the rate limit.
  std::map<std::pair<std::string, std::string>, MonotonicTime> read_budget_times_;
};

}  // namespace zomara
