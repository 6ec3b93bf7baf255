#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/feeder_names.hpp"
#include "common/core/http_message.hpp"
#include "common/protocol/account.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/node/coordinator.hpp"

namespace zomara {

/// The year 2255; later times overflow `GridTime`.
inline constexpr double max_time_s = 9e9;

inline constexpr Duration max_replica_lag = 400ms;

/// Ends a request with an error status. An `InputError` ends it with status 400.
struct ApiError : std::runtime_error {
  ApiError(int status, std::string_view reason, const std::string& message)
      : std::runtime_error(message), status(status), reason(reason) {}

  int status;
  std::string_view reason;  ///< A string literal such as "not_found".
};

/// The next poll of the store would make the request servable.
struct ReplicaLagError : ApiError {
  ReplicaLagError()
      : ApiError(503, "not_synchronized", "This coordinator has not read the store for 0.4 s.") {}
};

/// Decoded path and query parameters.
using Parameters = std::map<std::string, std::string, std::less<>>;

struct ApiSettings;

/// An authorized request. The accessors throw `InputError` for a malformed parameter.
struct ApiRequest {
  Now now;
  const Coordinator& coordinator;
  const Grid& grid;
  const FeederNames& feeder_names;
  const ApiSettings& settings;
  const std::map<int, std::uint64_t>& response_counts;  ///< By HTTP status.
  api::SummaryCache& summary_cache;
  Account account;
  Parameters parameters;
  std::string_view body;
  MonotonicTime received_time = now.monotonic;

  /// Returns an empty string if the parameter is absent.
  std::string_view get_text(std::string_view name) const;
  std::optional<std::uint64_t> find_integer(std::string_view name) const;
  std::optional<double> find_decimal(std::string_view name) const;
  /// Returns an empty string or one of `choices`.
  std::string_view get_choice(std::string_view name,
                              std::initializer_list<std::string_view> choices) const;
  /// Parses seconds on the sample clock.
  std::optional<GridTime> find_time(std::string_view name) const;

  /// Throws status 503 unless this coordinator has every write from 0.4 s before `received_time`.
  const CommittedState& get_synchronized_state() const;
  const api::SystemSummary& get_summary() const {
    return summary_cache.get_summary(coordinator, now);
  }
};

/// Work for another thread, which uses only the grid and what it has copied.
using SlowRead = std::function<HttpResponse()>;

struct Route {
  std::string method = "GET";
  std::string path;  ///< A segment such as "{id}" matches any one segment and is a parameter.
  std::vector<std::string> query_names;  ///< Others are refused, except on an anonymous route.
  Access access = Access::viewer;
  /// A route sets one of these four. They run on the coordinator's thread.
  std::function<HttpResponse(const ApiRequest&)> handle_read;
  std::function<OperatorCommand(const ApiRequest&)> parse_command;
  std::function<wire::UnitTelemetry(const ApiRequest&)> parse_telemetry;
  std::function<SlowRead(const ApiRequest&)> prepare_slow_read;
  bool is_rate_limited = true;  ///< For reads: the response counts toward `max_read_bytes_per_s`.
  /// For reads: the response waits briefly while `FleetState::is_reopening_breaker` holds.
  bool awaits_reopening = false;
  Duration min_cost{};  ///< For reads: an account's requests average at least this interval.
};

struct ApiSettings {
  std::vector<Account> accounts;
  /// By coordinator index, such as "https://10.0.0.1:7002". A console uses them to fail over.
  std::vector<std::string> coordinator_urls;
  std::vector<Route> extra_routes;
  /// The daemon's own counters, such as dropped datagrams, for metrics.
  std::function<std::map<std::string, std::uint64_t>()> get_daemon_counters;
  /// The roles that the identity provider can grant.
  std::set<Access> provider_roles;
  AccountFinder find_provider_account;  ///< Empty with no provider.
};

/// Returns the routes of the OpenAPI document.
std::vector<Route> make_api_routes();

}  // namespace zomara
