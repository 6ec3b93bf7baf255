#pragma once

#include <nlohmann/json_fwd.hpp>

#include "coordinator/api/route.hpp"
#include "coordinator/switching/result.hpp"

// The handlers behind `make_api_routes`. openapi.json describes each request and response.

namespace zomara::api {

// fleet_handlers.cpp
HttpResponse get_view(const ApiRequest& request);
HttpResponse get_status(const ApiRequest& request);
HttpResponse get_grid(const ApiRequest& request);
HttpResponse list_buses(const ApiRequest& request);
HttpResponse list_islands(const ApiRequest& request);
HttpResponse get_frequency(const ApiRequest& request);

// alarm_handlers.cpp
HttpResponse list_alarms(const ApiRequest& request);
HttpResponse list_alarm_history(const ApiRequest& request);

// table_handlers.cpp
HttpResponse get_table(const ApiRequest& request);
HttpResponse list_table_versions(const ApiRequest& request);
HttpResponse get_ranking(const ApiRequest& request);
HttpResponse get_load_history(const ApiRequest& request);
HttpResponse get_settings(const ApiRequest& request);
HttpResponse get_preview(const ApiRequest& request);

// log_handlers.cpp
/// Returns null if `record` has no recorded reason.
nlohmann::json encode_reason(const Grid& grid, const wire::LogRecord& record);
HttpResponse list_log_entries(const ApiRequest& request);
HttpResponse list_closings(const ApiRequest& request);
HttpResponse list_audit_entries(const ApiRequest& request);
HttpResponse list_incidents(const ApiRequest& request);
HttpResponse get_incident(const ApiRequest& request);
/// Returns the incident that the path parameter "id" names, or throws status 404.
const stored::Incident& get_requested_incident(const ApiRequest& request);

/// For an adaptive trip whose feeder's own relay logged no load: its load in that time's table.
std::optional<double> estimate_lost_load_mw(const CommittedState& state, const LogEntry& entry);

/// Returns the names of the fields of `record` that were lost with its relay.
std::vector<std::string_view> list_lost_fields(const wire::LogRecord& record);

// log_csv.cpp
/// Returns `text` as the file `name`, with a byte-order mark if the parameter "bom" asks for one.
HttpResponse make_csv_response(const ApiRequest& request, std::string text, std::string_view name);
/// Returns the columns feeder, substation, tariff and customers.
std::string format_feeder_cells(const Grid& grid, const Feeder& feeder);
HttpResponse get_log_csv(const ApiRequest& request);
HttpResponse get_closings_csv(const ApiRequest& request);

// switching_handlers.cpp
nlohmann::json encode_wait(const Grid& grid, const std::optional<ProgramWait>& wait);
/// Throws status 503 if this coordinator hears too few relays for a preview.
void require_reachable_fleet(const ApiRequest& request);
HttpResponse get_restore(const ApiRequest& request);
HttpResponse get_dead_area_preview(const ApiRequest& request);
HttpResponse get_shed_preview(const ApiRequest& request);
HttpResponse list_tags(const ApiRequest& request);
HttpResponse list_field_checks(const ApiRequest& request);

// outage_handlers.cpp
HttpResponse get_outages(const ApiRequest& request);
HttpResponse get_outages_csv(const ApiRequest& request);
/// Returns null for a closed feeder, and if the log lacks the time of its opening.
nlohmann::json encode_off_since(const ApiRequest& request, FeederId feeder);

// rotating_outage_handlers.cpp
HttpResponse get_rotating_outage(const ApiRequest& request);
HttpResponse get_outage_preview(const ApiRequest& request);
HttpResponse get_notices_csv(const ApiRequest& request);
/// Returns "none", "scheduled", "running", "suspended", "completed", "stopped" or "cancelled".
std::string_view get_outage_status(const wire::SwitchingProgram& program, GridTime now);

// shadow_handlers.cpp
HttpResponse get_shadow_mode(const ApiRequest& request);
HttpResponse list_shadow_trips(const ApiRequest& request);

// scada_handlers.cpp
HttpResponse list_lines(const ApiRequest& request);
wire::UnitTelemetry parse_telemetry(const ApiRequest& request);

// unit_handlers.cpp
HttpResponse list_controlled_units(const ApiRequest& request);

// metrics.cpp
HttpResponse get_metrics(const ApiRequest& request);

// commands.cpp
OperatorCommand parse_acknowledgement(const ApiRequest& request);
OperatorCommand parse_settings(const ApiRequest& request);
OperatorCommand parse_approval(const ApiRequest& request);
OperatorCommand parse_restore(const ApiRequest& request);
OperatorCommand parse_dead_area(const ApiRequest& request);
OperatorCommand parse_manual_shed(const ApiRequest& request);
OperatorCommand parse_trim(const ApiRequest& request);
OperatorCommand parse_abort(const ApiRequest& request);
OperatorCommand parse_tags(const ApiRequest& request);
OperatorCommand parse_field_check(const ApiRequest& request);
OperatorCommand parse_shadow_mode(const ApiRequest& request);
OperatorCommand parse_line_marks(const ApiRequest& request);
OperatorCommand parse_outage_plan(const ApiRequest& request);
OperatorCommand parse_outage_action(const ApiRequest& request);
OutagePlanCommand parse_outage_preview(const ApiRequest& request);
ManualShedCommand parse_shed_preview(const ApiRequest& request);
SettingsChange parse_preview(const ApiRequest& request);
HttpResponse make_command_response(const CommandResult& result, const Coordinator& coordinator,
                                   Now now);

}  // namespace zomara::api
