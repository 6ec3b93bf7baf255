#pragma once

#include <string>

#include "ops/cli/api_client.hpp"

// Each function turns one API response into the text that a command prints without --json.

namespace zomara::cli {

using Formatter = std::string (*)(const Json& response);

std::string format_status(const Json& status);
std::string format_coverage(const Json& coverage);
std::string format_what_if(const Json& result);
std::string format_ranked_table(const Json& page);
std::string format_load_history(const Json& history);
std::string format_log(const Json& page);
std::string format_closings(const Json& page);
std::string format_audit(const Json& page);
std::string format_proposals(const Json& list);
std::string format_incidents(const Json& page);
std::string format_incident(const Json& detail);
std::string format_alarms(const Json& alarms);
std::string format_alarm_history(const Json& page);
std::string format_settings(const Json& settings);
std::string format_preview(const Json& preview);
std::string format_shed_preview(const Json& preview);
std::string format_dead_area_preview(const Json& preview);
std::string format_restore(const Json& state);
std::string format_islands(const Json& islands);
std::string format_tags(const Json& tags);
std::string format_field_checks(const Json& checks);
std::string format_shadow_mode(const Json& shadow);
std::string format_shadow_trips(const Json& page);
std::string format_lines(const Json& lines);
std::string format_controlled_units(const Json& units);
std::string format_outcome(const Json& outcome);

}  // namespace zomara::cli
