#include "coordinator/api/service.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "coordinator/api/change_control.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/target.hpp"

namespace zomara {
namespace {

/// Reads may run this far ahead of the rate limit.
constexpr Duration max_read_burst = 1s;
/// The rest of a large export's cost delays only its own route. Both logs can be exported in a row,
/// and the account's other reads are still served.
constexpr Duration max_shared_read_cost = max_read_burst / 3;

/// Below the shortest timeout of any client.
constexpr Duration max_read_deferral = 350ms;
constexpr std::size_t max_deferred_read_count = 256;

/// After a pause this long, requests that have waited in sockets are read for as long again.
constexpr Duration min_pause_duration = 1s;

/// A console that one coordinator served calls the others. Any origin may, because a request's
/// only credential is a bearer token, which a browser never adds by itself.
HttpResponse make_preflight_response() {
  return {.status = 204,
          .headers = {{"Access-Control-Allow-Methods", "GET, POST"},
                      {"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                      {"Access-Control-Max-Age", "7200"}}};
}

void authorize_request(const Route& route, Access access) {
  if (grants_access(access, route.access)) {
    return;
  }
  throw access == Access::anonymous
      ? ApiError(401, "unauthorized", "The request needs a valid bearer token.")
      : ApiError(403, "forbidden",
                 fmt::format("This needs an account with the {} role.",
                             route.access == Access::engineer
                                 ? "operator or engineer"
                                 : account_role_names.at(to_index(route.access))));
}

void validate_query(const Route& route, const Parameters& query) {
  for (const auto& [name, value] : query) {
    if (route.access != Access::anonymous &&
        std::count(route.query_names.begin(), route.query_names.end(), name) == 0) {
      throw InputError("{} has no query parameter \"{}\"", route.path, name);
    }
  }
}

HttpResponse make_unrouted_response(const std::string& allowed_methods) {
  if (allowed_methods.empty()) {
    return api::make_error_response(404, "not_found", "No such path; see /api/v1/openapi.json.");
  }
  HttpResponse response = api::make_error_response(405, "method_not_allowed",
                                                   "This path takes " + allowed_methods + ".");
  response.headers.emplace_back("Allow", allowed_methods);
  return response;
}

}  // namespace

void add_common_headers(HttpResponse& response) {
  auto& headers = response.headers;
  if (std::none_of(headers.begin(), headers.end(),
                   [](const auto& header) { return header.first == "Cache-Control"; })) {
    headers.emplace_back("Cache-Control", "no-store");
  }
  headers.emplace_back("Access-Control-Allow-Origin", "*");
  headers.emplace_back("X-Content-Type-Options", "nosniff");
  if (response.status == 401) {
    headers.emplace_back("WWW-Authenticate", "Bearer");
  } else if (response.status == 429) {
    headers.emplace_back("Retry-After", "1");
  }
}

ApiService::ApiService(Coordinator& coordinator, ApiSettings settings)
    : coordinator_(coordinator),
      settings_(std::move(settings)),
      feeder_names_(*coordinator.get_config().grid),
      routes_(make_api_routes()) {
  routes_.insert(routes_.end(), settings_.extra_routes.begin(), settings_.extra_routes.end());
}

void ApiService::handle_request(Now now, std::uint64_t id, const HttpRequest& request,
                                CoordinatorOutput& coordinator_output, ApiOutput& output,
                                Duration queue_delay) {
  detect_pause(now.monotonic);
  serve_request(now, id, request, now.monotonic - queue_delay,
                deferred_reads_.size() + lagging_reads_.size() < max_deferred_read_count, output);
  advance_commands(now, coordinator_output, output);
}

void ApiService::detect_pause(MonotonicTime now) {
  if (now - std::exchange(last_call_time_, now).value_or(now) > min_pause_duration) {
    backlog_end_time_ = now + min_pause_duration;
  }
}

void ApiService::serve_request(Now now, std::uint64_t id, const HttpRequest& request,
                               MonotonicTime received_time, bool may_defer, ApiOutput& output) {
  std::optional<HttpResponse> response;
  try {
    response = route_request(now, id, request, received_time, may_defer);
  } catch (const std::exception& error) {
    if (may_defer && dynamic_cast<const ReplicaLagError*>(&error) != nullptr) {
      return lagging_reads_.push_back(
          {id, request, now.monotonic + max_read_deferral, received_time});
    }
    // Handlers only read, so a failed one leaves the coordinator able to go on planning tables.
    response = api::make_error_response(error);
  }
  if (response) {
    send_response(id, std::move(*response), output);
  }
}

void ApiService::serve_deferred_reads(Now now, ApiOutput& output) {
  const auto serve_oldest = [&](std::deque<DeferredRead>& reads) {
    serve_request(now, reads.front().id, reads.front().request, reads.front().received_time, false,
                  output);
    reads.pop_front();
  };
  while (!lagging_reads_.empty() && (now.monotonic >= lagging_reads_.front().deadline ||
                                     coordinator_.get_status(now).synchronized_time >=
                                         lagging_reads_.front().received_time - max_replica_lag)) {
    serve_oldest(lagging_reads_);
  }
  while (!deferred_reads_.empty() && (now.monotonic >= deferred_reads_.front().deadline ||
                                      !coordinator_.get_fleet().is_reopening_breaker(now.grid))) {
    serve_oldest(deferred_reads_);
  }
}

void ApiService::advance_commands(Now now, CoordinatorOutput& coordinator_output,
                                  ApiOutput& output) {
  detect_pause(now.monotonic);
  serve_deferred_reads(now, output);
  if (const auto pending = std::exchange(pending_telemetry_, {})) {
    const auto error = coordinator_.handle_telemetry(now, pending->second, coordinator_output);
    send_response(pending->first,
                  error ? api::make_error_response(400, "invalid_request", *error)
                        : api::make_json_response({{"accepted", true}}),
                  output);
  }
  for (PendingCommand& pending : pending_commands_) {
    if (pending.command && can_submit(pending)) {
      coordinator_.handle_command(now, *std::exchange(pending.command, {}), coordinator_output);
    }
  }
  for (const CommandResult& result : coordinator_output.command_results) {
    summary_cache_.discard_summary();  // The next read shows the command's effect.
    const auto pending = std::find_if(
        pending_commands_.begin(), pending_commands_.end(),
        [&](const auto& other) { return !other.command && other.request_id == result.request_id; });
    if (pending != pending_commands_.end()) {
      // Identical repeats share the result. One at a time, they would fill the queue.
      const HttpResponse response = api::make_command_response(result, coordinator_, now);
      std::erase_if(pending_commands_, [&, content = pending->content](const auto& other) {
        const bool is_answered = other.request_id == result.request_id && other.content == content;
        if (is_answered) {
          send_response(other.id, response, output);
        }
        return is_answered;
      });
    }
  }
  coordinator_output.command_results.clear();
}

std::optional<HttpResponse> ApiService::route_request(Now now, std::uint64_t id,
                                                      const HttpRequest& request,
                                                      MonotonicTime received_time, bool may_defer) {
  if (request.method == "OPTIONS") {
    return make_preflight_response();
  }
  RequestTarget target = parse_target(request.target);
  std::string allowed_methods;
  for (const Route& route : routes_) {
    std::optional<Parameters> parameters = match_path(route.path, target.segments);
    if (!parameters) {
      continue;
    }
    if (route.method != request.method) {
      allowed_methods += (allowed_methods.empty() ? "" : ", ") + route.method;
      continue;
    }
    const Account account =
        authenticate_token(settings_.accounts, request.token, settings_.find_provider_account);
    authorize_request(route, account.role);
    validate_query(route, target.query);
    if (may_defer && route.awaits_reopening &&
        coordinator_.get_fleet().is_reopening_breaker(now.grid)) {
      deferred_reads_.push_back({id,
                                 {request.method, request.target, request.token},
                                 now.monotonic + max_read_deferral,
                                 received_time});
      return std::nullopt;
    }
    parameters->merge(target.query);
    const ApiRequest routed{.now = now,
                            .coordinator = coordinator_,
                            .grid = *coordinator_.get_config().grid,
                            .feeder_names = feeder_names_,
                            .settings = settings_,
                            .response_counts = response_counts_,
                            .summary_cache = summary_cache_,
                            .account = account,
                            .parameters = std::move(*parameters),
                            .body = request.body,
                            .received_time = received_time};
    if (route.handle_read) {
      return serve_read(route, routed);
    }
    if (route.prepare_slow_read) {
      queue_slow_read(id, route, routed);
      return std::nullopt;
    }
    if (route.parse_telemetry) {
      // Not 503, with which the request would be forwarded to the leader.
      if (now.monotonic < backlog_end_time_) {
        throw ApiError(
            429, "recently_paused",
            "This coordinator was paused, so the telemetry may be old. Send the next scan.");
      }
      pending_telemetry_ = {id, route.parse_telemetry(routed)};
      return std::nullopt;
    }
    if (pending_commands_.size() >= max_pending_command_count) {
      throw ApiError(429, "rate_limited",
                     fmt::format("{} commands are already in progress.", pending_commands_.size()));
    }
    OperatorCommand command = route.parse_command(routed);
    command.operator_name = account.name;
    command.operator_subject = account.subject;
    api::apply_change_control(settings_, account.role, command);
    pending_commands_.push_back({id,
                                 command.request_id,
                                 command,
                                 {account.name, account.subject, request.target, request.body}});
    return std::nullopt;
  }
  return make_unrouted_response(allowed_methods);
}

HttpResponse ApiService::serve_read(const Route& route, const ApiRequest& request) {
  if (!route.is_rate_limited && route.access != Access::anonymous) {
    return route.handle_read(request);
  }
  const MonotonicTime now = request.now.monotonic;
  MonotonicTime& shared_time = read_budget_times_[{request.account.name, route.method}];
  MonotonicTime& route_time = read_budget_times_[{request.account.name, route.path}];
  if (std::max(shared_time, route_time) > now + max_read_burst) {
    throw ApiError(429, "rate_limited", "Reads exceed this coordinator's rate limit.");
  }
  const auto charge_read = [&, shared_start = std::max(shared_time, now),
                            route_start = std::max(route_time, now)](std::size_t size) {
    const Duration cost = from_seconds(static_cast<double>(size) / max_read_bytes_per_s);
    shared_time = shared_start + std::min(cost, max_shared_read_cost);
    route_time = route_start + std::max(cost, route.min_cost);
  };
  charge_read(std::max(min_read_size, request.body.size()));  // In case the handler throws.
  HttpResponse response = route.handle_read(request);
  charge_read(std::max(min_read_size, request.body.size() + response.body.size()));
  return response;
}

void ApiService::queue_slow_read(std::uint64_t id, const Route& route, const ApiRequest& request) {
  if (slow_read_count_ >= max_slow_read_count) {
    throw ApiError(429, "rate_limited",
                   fmt::format("{} simulations are already in progress.", slow_read_count_));
  }
  slow_reads_.emplace_back([id, read = route.prepare_slow_read(request)]() -> ApiResponse {
    try {
      return {id, read()};
    } catch (const std::exception& error) {
      return {id, api::make_error_response(500, "internal_error", error.what())};
    }
  });
  ++slow_read_count_;
}

void ApiService::finish_slow_read(ApiResponse result, ApiOutput& output) {
  --slow_read_count_;
  send_response(result.id, std::move(result.response), output);
}

void ApiService::send_response(std::uint64_t id, HttpResponse response, ApiOutput& output) {
  ++response_counts_[response.status];
  add_common_headers(response);
  output.push_back({id, std::move(response)});
}

/// Results are matched by request id, so a repeat waits for the original's result.
bool ApiService::can_submit(const PendingCommand& pending) const {
  return &*std::ranges::find(pending_commands_, pending.request_id, &PendingCommand::request_id) ==
         &pending;
}

}  // namespace zomara
