#include "coordinator/api/route.hpp"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "coordinator/api/change_control.hpp"
#include "coordinator/api/coverage_handlers.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/report_handlers.hpp"

namespace zomara {

std::string_view get_openapi_document();

namespace {

template <typename Number>
std::optional<Number> find_number(const Parameters& parameters, std::string_view name,
                                  Number maximum) {
  const auto parameter = parameters.find(name);
  if (parameter == parameters.end()) {
    return std::nullopt;
  }
  const std::string_view text = parameter->second;
  Number value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || text.starts_with('-') || !(value <= maximum)) {
    throw InputError("{} must be {} from 0 to {}, got \"{}\"", name,
                     std::is_integral_v<Number> ? "an integer" : "a number", maximum, text);
  }
  return value;
}

Route make_read(const std::string& path, HttpResponse (*handler)(const ApiRequest&),
                std::vector<std::string> query_names = {}) {
  return {.path = "/api/v1" + path, .query_names = std::move(query_names), .handle_read = handler};
}

/// A read that takes a command's body.
Route make_preview(const std::string& path, HttpResponse (*handler)(const ApiRequest&),
                   std::vector<std::string> query_names = {}) {
  Route route = make_read(path, handler, std::move(query_names));
  route.method = "POST";
  return route;
}

/// A small response that takes a pass over every outage.
Route make_report(const std::string& path, HttpResponse (*handler)(const ApiRequest&),
                  std::vector<std::string> query_names = {}) {
  query_names.insert(query_names.end(),
                     {"since_s", "until_s", "period", "time_zone", "min_duration_s"});
  Route route = make_read(path, handler, std::move(query_names));
  route.min_cost = 100ms;
  return route;
}

Route make_command(const std::string& path, OperatorCommand (*parser)(const ApiRequest&),
                   Access access = Access::operator_role) {
  return {.method = "POST", .path = "/api/v1" + path, .access = access, .parse_command = parser};
}

HttpResponse get_openapi(const ApiRequest& /*request*/) {
  return {.body = std::string(get_openapi_document())};
}

}  // namespace

std::string_view ApiRequest::get_text(std::string_view name) const {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? std::string_view() : parameter->second;
}

std::optional<std::uint64_t> ApiRequest::find_integer(std::string_view name) const {
  return find_number(parameters, name, std::uint64_t{1} << 53);
}

std::optional<double> ApiRequest::find_decimal(std::string_view name) const {
  return find_number(parameters, name, 1e9);
}

std::string_view ApiRequest::get_choice(std::string_view name,
                                        std::initializer_list<std::string_view> choices) const {
  const std::string_view text = get_text(name);
  if (!text.empty() && std::ranges::count(choices, text) == 0) {
    throw InputError("{} must be {} or {}, got \"{}\"", name,
                     fmt::join(choices.begin(), choices.end() - 1, ", "), choices.end()[-1], text);
  }
  return text;
}

std::optional<GridTime> ApiRequest::find_time(std::string_view name) const {
  const std::optional<double> seconds = find_number(parameters, name, max_time_s);
  return seconds ? std::optional(GridTime(from_seconds(*seconds))) : std::nullopt;
}

const CommittedState& ApiRequest::get_synchronized_state() const {
  const CoordinatorStatus status = coordinator.get_status(now);
  if (!status.is_synchronized) {
    throw ApiError(503, "not_synchronized",
                   status.storage_error.empty()
                       ? "This coordinator has not caught up with the store."
                       : status.storage_error);
  }
  if (status.synchronized_time < received_time - max_replica_lag) {
    throw ReplicaLagError();
  }
  return coordinator.get_state();
}

std::vector<Route> make_api_routes() {
  auto get_cached_grid = [cache =
                              std::optional<HttpResponse>()](const ApiRequest& request) mutable {
    if (request.find_integer("feeder_limit")) {
      return api::get_grid(request);
    }
    return cache ? *cache : cache.emplace(api::get_grid(request));
  };
  return {
      // Views are promised, so other clients' reads must not use up their share.
      {.path = "/api/v1/view",
       .handle_read = api::get_view,
       .is_rate_limited = false,
       .awaits_reopening = true},
      {.path = "/api/v1/status", .handle_read = api::get_status, .is_rate_limited = false},
      {.path = "/api/v1/grid", .query_names = {"feeder_limit"}, .handle_read = get_cached_grid},
      make_read("/buses", api::list_buses),
      make_read("/islands", api::list_islands, {"offset", "limit"}),
      make_read("/frequency", api::get_frequency, {"since_s"}),
      make_read("/coverage", api::get_coverage),
      {.method = "POST", .path = "/api/v1/what-if", .prepare_slow_read = api::prepare_what_if},
      make_read("/table", api::get_table,
                {"search", "state", "breaker", "relay_mode", "is_shadowed", "substation", "offset",
                 "limit"}),
      make_read("/tables", api::list_table_versions, {"after"}),
      make_read("/tables/{version}/ranking", api::get_ranking),
      make_read("/feeders/{feeder}/history", api::get_load_history, {"since_s", "until_s"}),
      make_read("/log", api::list_log_entries, {"order", "offset", "limit"}),
      make_read("/log.csv", api::get_log_csv, {"bom"}),
      make_read("/closings", api::list_closings, {"order", "offset", "limit"}),
      make_read("/closings.csv", api::get_closings_csv, {"bom"}),
      make_report("/outages", api::get_outages),
      make_report("/outages.csv", api::get_outages_csv, {"bom"}),
      make_read("/audit", api::list_audit_entries, {"request_id", "order", "offset", "limit"}),
      make_command("/trim", api::parse_trim),
      make_read("/incidents", api::list_incidents, {"order", "offset", "limit"}),
      make_read("/incidents/{id}", api::get_incident),
      make_read("/incidents/{id}/report", api::get_incident_report),
      make_read("/incidents/{id}/comtrade", api::get_incident_comtrade),
      make_read("/alarms", api::list_alarms, {"feeder_limit"}),
      make_read("/alarms/history", api::list_alarm_history, {"order", "offset", "limit"}),
      make_command("/alarms/{id}/acknowledgement", api::parse_acknowledgement),
      make_read("/settings", api::get_settings, {"offset", "limit"}),
      make_command("/settings", api::parse_settings, Access::engineer),
      make_preview("/settings/preview", api::get_preview),
      make_read("/proposals", api::list_proposals),
      make_command("/proposals/{id}/decision", api::parse_approval, Access::approver),
      make_read("/restore", api::get_restore, {"island", "feeder_limit", "offset", "limit"}),
      make_command("/restore", api::parse_restore),
      make_command("/open-dead", api::parse_dead_area),
      make_preview("/open-dead/preview", api::get_dead_area_preview, {"feeder_limit"}),
      make_command("/shed", api::parse_manual_shed),
      make_read("/shed/preview", api::get_shed_preview, {"mw", "offset", "limit"}),
      make_preview("/shed/preview", api::get_shed_preview, {"offset", "limit"}),
      make_read("/rotating-outage", api::get_rotating_outage, {"feeder_limit", "offset", "limit"}),
      make_command("/rotating-outage", api::parse_outage_plan),
      make_preview("/rotating-outage/preview", api::get_outage_preview,
                   {"feeder_limit", "offset", "limit"}),
      make_command("/rotating-outage/actions", api::parse_outage_action),
      make_read("/rotating-outage/notices.csv", api::get_notices_csv, {"time_zone", "bom"}),
      make_command("/abort", api::parse_abort),
      make_read("/tags", api::list_tags),
      make_command("/tags", api::parse_tags),
      make_read("/field-checks", api::list_field_checks),
      make_command("/field-checks", api::parse_field_check),
      make_read("/shadow", api::get_shadow_mode, {"feeder_limit"}),
      make_command("/shadow", api::parse_shadow_mode, Access::engineer),
      make_read("/shadow/trips", api::list_shadow_trips, {"order", "offset", "limit"}),
      make_read("/units", api::list_controlled_units),
      make_read("/lines", api::list_lines),
      make_command("/lines", api::parse_line_marks, Access::engineer),
      {.method = "POST",
       .path = "/api/v1/telemetry",
       .access = Access::scada,
       .parse_telemetry = api::parse_telemetry},
      {.path = "/metrics", .handle_read = api::get_metrics, .is_rate_limited = false},
      {.path = "/api/v1/openapi.json",
       .access = Access::anonymous,
       .handle_read = get_openapi,
       .is_rate_limited = false},
  };
}

}  // namespace zomara
