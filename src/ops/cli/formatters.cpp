#include "ops/cli/formatters.hpp"

#include <map>

#include <fmt/core.h>

#include "ops/cli/text_table.hpp"

namespace zomara::cli {
namespace {

std::string format_units(const Json& units) {
  return format_table(units,
                      {"unit", "output_mw", "state", "shed_mw", "feeder_count", "customer_count",
                       "nadir_hz", "peak_hz", "reason"},
                      "No unit is online.");
}

std::string format_program(const std::string& name, const Json& program) {
  if (program.is_null()) {
    return "";
  }
  std::string pattern = " by {operator}: {status}";
  pattern += program.at("stop_reason").is_null() ? "" : " ({stop_reason})";
  pattern += ", {switched_mw} MW on {switched_count} feeders";
  pattern += program.at("failed_feeders").empty() ? "" : "; did not obey: {failed_feeders}";
  std::string text = name + format_fields(pattern + '\n', program);
  if (const Json& wait = program.at("waiting"); !wait.is_null()) {
    text += format_fields(
        wait.at("feeders").empty() ? "{message}\n" : "{message} Feeders: {feeders}\n", wait);
  }
  return text;
}

std::string format_frequency(const Json& status) {
  static const std::map<std::string, std::string> patterns = {
      {"steady", "{frequency_hz} Hz, steady for {steady_duration_s} s"},
      {"abnormal", "{frequency_hz} Hz, OUTSIDE the steady band"},
      {"no_voltage", "none: NO VOLTAGE at any reachable substation"},
      {"wrong_nominal", "{frequency_hz} Hz, which CONTRADICTS nominal_hz; no feeder is armed"},
      {"unknown", "unknown"}};
  return format_fields("Frequency    " + patterns.at(status.at("frequency_state")) + '\n', status);
}

/// Moves the fields of each log entry's reason into the entry.
Json flatten_reasons(Json entries) {
  for (Json& entry : entries) {
    for (const char* key : {"rule", "unit", "bound_mw", "rank", "preceding_mw", "unavailable_mw"}) {
      entry[key] = entry["reason"][key];
    }
  }
  return entries;
}

std::string format_unconfirmed_feeders(const Json& page) {
  return page.at("unconfirmed_feeders").empty()
             ? ""
             : format_fields(
                   "Found open on site, and not yet read by a relay: {unconfirmed_feeders}\n",
                   page);
}

/// Returns what is provisional or missing in the figures of `incident`.
Json list_reservations(const Json& incident) {
  Json notes = Json::array();
  for (const auto& [applies, pattern] :
       {std::pair<bool, const char*>{incident.at("is_ongoing"), "in progress"},
        {!incident.value("earliest_onset_s", Json()).is_null(), "onset may be earlier"},
        {!incident.at("is_ongoing") && !incident.at("is_trace_complete"), "samples missing"},
        {!incident.at("is_log_complete"), "log incomplete"},
        {incident.at("estimated_count") != 0, "{estimated_count} loads estimated"},
        {incident.at("unknown_count") != 0, "{unknown_count} loads unknown"}}) {
    if (applies) {
      notes.push_back(format_fields(pattern, incident));
    }
  }
  return notes;
}

/// An item without the key "breaker" is an open feeder.
Json mark_lost_times(Json page) {
  for (Json& item : page.at("items")) {
    const bool is_open =
        item.value("breaker", "open") == "open" || item["last_known_breaker"] == "open";
    if (item["off_since_s"].is_null() && is_open) {
      item["off_since_s"] = "missing";
    }
  }
  return page;
}

/// Replaces each of the "changes" of `entries` with text.
Json describe_changes(Json entries) {
  for (Json& entry : entries) {
    entry.emplace("note", "");
    for (Json& change : entry["changes"]) {
      change = format_fields(change.at("feeders").empty()
                                 ? "{setting} {old_value} -> {new_value}"
                                 : "{setting} {old_value} -> {new_value} ({feeders})",
                             change);
    }
  }
  return entries;
}

double get_age_s(const Json& status, const Json& time) {
  return status.at("time_s").get<double>() - time.get<double>();
}

}  // namespace

std::string format_status(const Json& status) {
  std::string text;
  if (status.at("as_of_s").is_null()) {
    text += "View         STALE: no current data from the concentrators\n";
  } else {
    text += fmt::format("View         {:.2f} s old\n", get_age_s(status, status.at("as_of_s")));
    text += format_frequency(status);
    text += format_fields(
        "Relays       {reporting_count} of {feeder_count} reporting, {armed_count} with a fresh "
        "table\n"
        "Breakers     {open_count} open, {unknown_count} unknown\n"
        "Load         {connected_mw} MW connected, {shed_mw} MW shed ({shed_customer_count} "
        "customers)\n",
        status.at("fleet"));
    if (status.at("fleet").value("dead_count", 0) != 0) {
      text += format_fields(
          "             NO VOLTAGE on {dead_count} feeders; {dark_customer_count} customers are "
          "without supply in all\n",
          status.at("fleet"));
    }
    if (status.value("island_count", 1) > 1) {
      text += format_fields(
          "Islands      {island_count}; the frequency above is the largest one's. See `zomara "
          "islands`.\n",
          status);
    }
    if (status.at("fleet").value("last_known_connected_mw", 0.0) != 0) {
      text += format_fields(
          "             LAST KNOWN, not measured now: {last_known_connected_mw} MW connected\n",
          status.at("fleet"));
    }
    if (status.at("fleet").at("unknown_count") != 0) {
      text += format_fields(
          "             LAST KNOWN for the unknown breakers: {last_known_open_count} open, "
          "{last_known_shed_mw} MW\n",
          status.at("fleet"));
    }
  }
  if (const Json& table = status.at("table"); table.is_null()) {
    text += "Table        none committed\n";
  } else {
    text += format_fields("Table        version {version}, {sheddable_mw} MW sheddable, ", table);
    text += fmt::format("committed {:.1f} s ago\n", get_age_s(status, table.at("committed_s")));
    if (table.at("shadowed_mw") != 0) {
      text += format_fields("Shadow mode  {shadowed_mw} MW will NOT be shed\n", table);
    }
  }
  std::string pattern = "Log          {log_entry_count} openings, ";
  pattern += status.at("is_log_complete") ? "complete\n" : "NOT confirmed complete\n";
  pattern += "Alarms       {alarm_count} active, {unacknowledged_alarm_count} unacknowledged\n";
  pattern += status.at("is_restoring") ? "Switching    a restore is running\n" : "";
  pattern += status.at("is_shedding") ? "Switching    a manual shed is running\n" : "";
  const std::string outage_status = status.value("rotating_outage_status", "");
  if (outage_status == "scheduled" || outage_status == "running" || outage_status == "suspended") {
    pattern += "Switching    a rotating outage is {rotating_outage_status}\n";
  }
  pattern += "Coordinator  {coordinator} answered; ";
  pattern += status.at("leader").is_null() ? "NO leader" : "the leader is {leader}";
  pattern += status.at("is_synchronized") ? "\n" : "; NOT synchronized with the store\n";
  pattern += status.at("storage_error").is_null() ? "" : "Store        {storage_error}\n";
  return text + format_fields(pattern, status);
}

std::string format_coverage(const Json& coverage) {
  std::string pattern = coverage.at("disarmed_reason").is_null() ? "" : "{disarmed_reason}\n";
  pattern += coverage.at("unknown_reason").is_null() ? "" : "{unknown_reason}\n";
  return format_fields(pattern, coverage) + format_units(coverage.at("items")) + '\n' +
         format_table(coverage.at("contingencies"),
                      {"name", "deficit_mw", "state", "shed_mw", "customer_count",
                       "dark_customer_count", "nadir_hz", "peak_hz", "reason"},
                      "No station or splitting line is listed.");
}

std::string format_what_if(const Json& result) {
  return format_fields(
      "Loss of      {name}\n"
      "Result       {state}\n"
      "Reason       {reason}\n"
      "Deficit      {deficit_mw} MW, and a surplus of {surplus_mw} MW\n"
      "Frequency    {nadir_hz} to {peak_hz} Hz\n"
      "Shed         {shed_mw} MW, {customer_count} customers\n"
      "Batteries    {battery_mw} MW\n"
      "Dead island  {dark_customer_count} customers\n"
      "Feeders      {feeders}\n",
      result);
}

std::string format_ranked_table(const Json& page) {
  return format_fields("Table version {version}\n", page) +
         format_page(mark_lost_times(page),
                     {"rank", "feeder", "substation", "continuity_price", "load_mw", "is_estimated",
                      "cumulative_mw", "state", "is_shadowed", "breaker", "relay_mode",
                      "table_age_s", "off_since_s"},
                     "No feeder matches.");
}

std::string format_load_history(const Json& history) {
  return format_page(history, {"start_s", "load_mw", "is_estimated"},
                     "No complete minute has been recorded yet.");
}

std::string format_log(const Json& page) {
  Json flat_page = page;
  flat_page["items"] = flatten_reasons(page.at("items"));
  for (Json& item : flat_page["items"]) {
    if (const Json estimate = item.value("estimated_load_mw", Json()); estimate.is_number()) {
      item["load_mw"] = fmt::format("~{:.2f}", estimate.get<double>());
    }
  }
  return format_page(flat_page,
                     {"opened_s", "feeder", "operation_count", "cause", "table_version",
                      "estimate_mw", "load_mw", "rule", "unit", "bound_mw", "rank", "lost_fields"},
                     "No breaker has opened.") +
         format_unconfirmed_feeders(page) +
         (page.at("is_complete") ? ""
                                 : "The log is NOT confirmed complete; see `zomara restore`.\n");
}

std::string format_closings(const Json& page) {
  return format_page(
      page, {"closed_s", "feeder", "operation_count", "cause", "opened_s", "outage_duration_s"},
      "No breaker has closed.");
}

std::string format_audit(const Json& page) {
  Json described_page = page;
  described_page["items"] = describe_changes(page.at("items"));
  return format_page(
      described_page,
      {"time_s", "operator", "accepted", "description", "feeders", "changes", "note", "message"},
      "No command has been given.");
}

std::string format_proposals(const Json& list) {
  return format_table(describe_changes(list.at("proposals")),
                      {"id", "time_s", "operator", "description", "changes", "note"},
                      "No change awaits approval.");
}

std::string format_incidents(const Json& page) {
  Json named = page;
  for (Json& incident : named.at("items")) {
    Json units = Json::array();
    for (const Json& loss : incident.at("losses")) {
      units.push_back(loss.at("unit"));
    }
    incident["units"] = std::move(units);
    incident["notes"] = list_reservations(incident);
  }
  std::vector<std::string> keys = {
      "id", "onset_s", "units", "nadir_hz", "opening_count", "shed_mw", "customer_count", "notes"};
  if (std::ranges::any_of(page.at("items"), [](const Json& incident) {
        return incident.value("battery_mw", 0.0) != 0;
      })) {
    keys.insert(keys.end() - 1, "battery_mw");
  }
  return format_page(named, keys, "No incident has been recorded.");
}

std::string format_incident(const Json& detail) {
  const Json actions = detail.at("incident").value("unit_actions", Json::array());
  const Json islands = detail.at("incident").value("islands", Json::array());
  return format_incidents({{"items", Json::array({detail.at("incident")})}}) + '\n' +
         (islands.empty()
              ? ""
              : format_table(islands,
                             {"island", "substation_count", "is_dead", "loss_mw", "shed_mw"}, "") +
                    '\n') +
         (actions.empty()
              ? ""
              : format_table(actions, {"unit", "action", "commanded_mw", "delivered_mw"}, "") +
                    '\n') +
         format_table(flatten_reasons(detail.at("openings")),
                      {"opened_s", "feeder", "load_mw", "rule", "unit", "bound_mw", "rank",
                       "preceding_mw", "unavailable_mw", "table_version"},
                      detail.at("incident").at("is_log_complete") == true
                          ? "No feeder opened."
                          : "No opening is known, and the log may lack some.") +
         format_fields(detail.at("next_rank").is_null() ? "" : "\n{next_rank}\n", detail);
}

std::string format_alarms(const Json& alarms) {
  std::string text =
      format_page(alarms, {"severity", "id", "raised_s", "acknowledged_by", "message", "feeders"},
                  "No alarm is active.");
  if (const Json& cleared = alarms.at("cleared"); !cleared.empty()) {
    text += "\nCleared and unacknowledged:\n" +
            format_table(cleared, {"severity", "id", "raised_s", "cleared_s", "message"}, "");
  }
  return text;
}

std::string format_alarm_history(const Json& page) {
  return format_page(page, {"raised_s", "cleared_s", "severity", "acknowledged_by", "message"},
                     "No alarm has been recorded.");
}

std::string format_settings(const Json& settings) {
  std::string pattern =
      "Revision         {revision}\n"
      "Reserve credit   {reserve_credit}\n";
  pattern += settings.at("rotation_period_s") == 0 ? "Rotation period  off\n"
                                                   : "Rotation period  {rotation_period_s} s\n";
  pattern += settings.at("activation_s").is_null() ? "" : "New order from   {activation_s}\n";
  Json page = settings;
  for (Json& feeder : page.at("items")) {
    if (feeder.at("is_protected") && feeder.at("block_state") != "active") {
      feeder["is_protected"] = "NOT YET";
    }
  }
  return format_fields(pattern + '\n', settings) +
         format_page(page,
                     {"feeder", "continuity_price", "is_protected", "inhibited_until_s",
                      "block_state", "active_price"},
                     "No feeder has an override.");
}

std::string format_preview(const Json& preview) {
  std::string text = format_fields(preview.at("is_acceptable")
                                       ? "Would be accepted; {moved_feeder_count} ranks change.\n"
                                       : "Would be refused ({reason}): {message}\n",
                                   preview);
  if (!preview.at("coverage").empty()) {
    text += '\n' + format_table(preview.at("rank_changes"),
                                {"feeder", "current_rank", "rank", "state", "continuity_price"},
                                "No feeder moves.");
    text += '\n' + format_units(preview.at("coverage"));
  }
  return text;
}

std::string format_shed_preview(const Json& preview) {
  if (!preview.at("is_acceptable")) {
    return format_fields("Would be refused ({reason}): {message}\n", preview);
  }
  std::string pattern =
      "Would shed {shed_mw} of {connected_mw} MW: {total_count} feeders, {customer_count} "
      "customers.\n";
  pattern += preview.at("uncovered_units").empty()
                 ? ""
                 : "Too little load would stay armed for the loss of {uncovered_units}.\n";
  return format_fields(pattern + '\n', preview) +
         format_table(preview.at("tariffs"),
                      {"tariff", "feeder_count", "load_mw", "customer_count"}, "") +
         '\n' +
         format_page(preview, {"feeder", "substation", "tariff", "load_mw", "customer_count"}, "");
}

std::string format_dead_area_preview(const Json& preview) {
  if (!preview.at("is_acceptable")) {
    return format_fields("Would be refused ({reason}): {message}\n", preview);
  }
  std::string text = format_fields("Dead substations: {substations}\n", preview);
  if (!preview.at("unconfirmed_substations").empty()) {
    text += format_fields(
        "No open line explains the missing voltage at {unconfirmed_substations}. Confirm it on "
        "site.\n",
        preview);
  }
  for (const auto& [key, label] : {std::pair{"opened", "Would open"},
                                   {"unreachable", "Of those, unreachable"},
                                   {"retained", "Stay closed, and return with the voltage"}}) {
    if (preview.at(key).at("feeder_count") != 0) {
      text += label +
              format_fields(
                  ": {feeder_count} feeders, {load_mw} MW, {customer_count} customers: {feeders}\n",
                  preview.at(key));
    }
  }
  return text;
}

std::string format_restore(const Json& state) {
  std::string text;
  if (!state.value("island", Json()).is_null()) {
    text += format_fields(
        "The grid is divided. This is island {island}; --island selects another.\n\n", state);
  }
  for (const Json& interlock : state.at("interlocks")) {
    text += interlock.at("is_satisfied") ? "ok      " : "FAILED  ";
    text += format_fields(
        interlock.at("feeders").empty() ? "{message}\n" : "{message}\n        Feeders: {feeders}\n",
        interlock);
  }
  text += format_program("\nRestore", state.at("restore"));
  text += format_program("\nManual shed", state.at("manual_shed"));
  text += format_program("\nOpening of dead feeders", state.value("dead_area_opening", Json()));
  text += '\n' + format_page(mark_lost_times(state),
                             {"feeder", "substation", "tariff", "load_mw", "cause", "exclusion",
                              "off_since_s"},
                             "No feeder is open.");
  text += format_unconfirmed_feeders(state);
  if (std::ranges::any_of(state.at("items"),
                          [](const Json& item) { return item.at("exclusion") == "unobserved"; })) {
    text +=
        "\nAn unobserved breaker may have been operated locally: it could not be read, was under "
        "local control,\nor has no remote_point and lockout_point in points.csv.\n"
        "Confirm that it is safe to close, then name it with --feeders.\n";
  }
  if (!state.at("items").empty()) {
    text += "\nThis command changed nothing. To restore, add --all, --mw or --feeders.\n";
  }
  return text;
}

std::string format_islands(const Json& islands) {
  Json page = islands;
  std::string members;
  for (Json& island : page.at("items")) {
    for (const char* key : {"connected_mw", "shed_mw", "dark_customer_count"}) {
      island[key] = island.at("fleet").at(key);
    }
    members += format_fields("\nIsland {island}: {substations}\n", island);
    if (!island.at("is_dead")) {
      members += format_fields("Units: {units}\n", island);
    } else if (!island.at("is_isolated")) {
      members += "No open line explains the missing voltage. Check the voltage inputs.\n";
    }
  }
  return format_page(
             page,
             {"island", "substation_count", "frequency_state", "frequency_hz", "generation_mw",
              "connected_mw", "shed_mw", "headroom_mw", "dark_customer_count"},
             "") +
         members;
}

std::string format_tags(const Json& tags) {
  return format_page(tags, {"id", "feeder", "created_s", "operator", "note"},
                     "No feeder is tagged.");
}

std::string format_field_checks(const Json& checks) {
  return format_page(checks, {"substation", "checked_s", "operator", "open_feeders"},
                     "No field check has been recorded.");
}

std::string format_shadow_mode(const Json& shadow) {
  const std::size_t count = shadow.at("feeders").size();
  std::string pattern = count == 0 ? "No feeder is in shadow mode.\n"
                                   : fmt::format("In shadow mode ({}): {{feeders}}\n", count);
  pattern +=
      shadow.at("entering_feeders").empty() ? "" : "Entering it within 35 s: {entering_feeders}\n";
  pattern += shadow.at("leaving_feeders").empty() ? "" : "Armed within 35 s: {leaving_feeders}\n";
  return format_fields(pattern, shadow);
}

std::string format_shadow_trips(const Json& page) {
  return format_page(page,
                     {"decided_s", "feeder", "cause", "table_version", "estimate_mw", "load_mw"},
                     "Shadow mode has suppressed no trip.");
}

std::string format_lines(const Json& lines) {
  return format_page(lines, {"line", "from_substation", "to_substation", "is_marked", "is_open"},
                     "Every line is in service.");
}

std::string format_controlled_units(const Json& units) {
  return format_page(units,
                     {"unit", "substation", "armed_for", "is_armed", "state", "output_mw",
                      "offset_mw", "headroom_mw", "energy_mwh", "charge_percent"},
                     "No unit has armed_for in units.csv.") +
         format_fields("Batteries cover the first {battery_mw} MW of a loss.\n", units);
}

std::string format_outcome(const Json& outcome) {
  std::string pattern = outcome.at("accepted") ? "Accepted." : "Refused ({reason}).";
  pattern = outcome.at("reason") == "awaiting_approval" ? "Not applied yet." : pattern;
  pattern += outcome.value("message", "").empty() ? "\n" : " {message}\n";
  pattern += outcome.at("feeders").empty() ? "" : "Feeders: {feeders}\n";
  return format_fields(pattern, outcome);
}

}  // namespace zomara::cli
