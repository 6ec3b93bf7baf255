#include <algorithm>

#include <fmt/core.h>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/system_summary.hpp"

namespace zomara::api {
namespace {

/// A coordinator dates an onset from filtered frequency, which can lag the first opening.
constexpr Duration onset_tolerance = 1s;

Json encode_log_entry(const Grid& grid, const LogEntry& entry) {
  const wire::LogRecord& record = entry.record;
  const Feeder& feeder = grid.feeders.at(record.feeder());
  return {{"feeder", feeder.name},
          {"substation", grid[feeder.substation].name},
          {"operation_count", record.operation_count()},
          {"opened_s", encode_time(record.opened_ns())},
          {"committed_s", encode_time(entry.committed_time)},
          {"cause", get_cause_name(record.cause())},
          {"table_version", encode_if(record.has_table_version(), record.table_version())},
          {"estimate_mw", encode_if(record.has_estimate_mw(), round_value(record.estimate_mw()))},
          {"load_mw", encode_if(record.has_load_mw(), round_value(record.load_mw()))},
          {"reporter", grid.feeders.at(record.reporter()).name},
          {"lost_fields", list_lost_fields(record)}};
}

Json encode_incident(const Grid& grid, const stored::Incident& incident,
                     const std::vector<const LogEntry*>& openings) {
  double shed_mw = 0;
  long customer_count = 0;
  for (const LogEntry* opening : openings) {
    shed_mw += opening->record.load_mw();
    customer_count += grid.feeders.at(opening->record.feeder()).customer_count;
  }
  const auto encode_loss = [&](const stored::UnitLoss& loss) -> Json {
    return {{"unit", grid.units.at(loss.unit()).name},
            {"output_mw", round_value(loss.output_mw())}};
  };
  return {{"id", incident.id()},
          {"onset_s", encode_time(incident.onset_ns())},
          {"end_s", encode_time(incident.end_ns())},
          {"table_version", incident.table_version()},
          {"nadir_hz", round_value(incident.nadir_hz())},
          {"peak_hz", round_value(incident.peak_hz())},
          {"losses", encode_array(incident.losses(), encode_loss)},
          {"opening_count", openings.size()},
          {"shed_mw", round_value(shed_mw)},
          {"customer_count", customer_count}};
}

}  // namespace

std::vector<std::string_view> list_lost_fields(const wire::LogRecord& record) {
  const bool is_cause_lost = record.cause() == wire::CAUSE_UNKNOWN;
  // Only an adaptive opening has a table version and an estimate to lose.
  const bool may_be_adaptive = is_cause_lost || record.cause() == wire::CAUSE_ADAPTIVE;
  std::vector<std::string_view> names;
  for (const auto& [name, is_lost] :
       {std::pair<const char*, bool>{"opened_s", !record.has_opened_ns()},
        {"cause", is_cause_lost},
        {"table_version", may_be_adaptive && !record.has_table_version()},
        {"estimate_mw", may_be_adaptive && !record.has_estimate_mw()},
        {"load_mw", !record.has_load_mw()}}) {
    if (is_lost) {
      names.emplace_back(name);
    }
  }
  return names;
}

HttpResponse list_log_entries(const ApiRequest& request) {
  const std::vector<LogEntry>& entries = request.get_synchronized_state().log.get_entries();
  Json page = encode_page(request, entries.size(), [&](std::size_t index) {
    return encode_log_entry(request.grid, entries[index]);
  });
  page["is_complete"] = request.get_summary().is_log_complete;
  page["oldest_reading_s"] = encode_time(
      std::ranges::min(request.get_summary().context.feeders, {}, &SwitchingFeeder::read_time)
          .read_time);
  return make_json_response(page);
}

HttpResponse list_audit_entries(const ApiRequest& request) {
  const auto& entries = request.get_synchronized_state().audit;
  const std::string id(request.get_text("request_id"));
  const stored::AuditEntry* match = id.empty() ? nullptr : find_request(entries, id);
  const std::size_t count = id.empty() ? entries.size() : std::size_t{match != nullptr};
  return make_json_response(encode_page(request, count, [&](std::size_t index) -> Json {
    const stored::AuditEntry& entry = match != nullptr ? *match : entries[index];
    return {{"time_s", encode_time(entry.time_ns())},
            {"request_id", entry.request_id()},
            {"operator", entry.operator_name()},
            {"description", entry.description()},
            {"accepted", entry.is_accepted()},
            {"reason", encode_if(!entry.is_accepted(), entry.reason())},
            {"message", entry.message()},
            {"feeders", encode_feeders(request.grid, entry.feeders())}};
  }));
}

std::vector<const LogEntry*> list_incident_openings(const EventLog& log,
                                                    const stored::Incident& incident) {
  const GridTime begin = to_grid_time(incident.onset_ns()) - onset_tolerance;
  const GridTime end = to_grid_time(incident.end_ns());
  std::vector<const LogEntry*> openings;
  for (const LogEntry& entry : log.get_entries()) {
    const GridTime time = entry.get_opening_time();
    const wire::OpeningCause cause = entry.record.cause();
    if (begin <= time && time <= end && cause != wire::CAUSE_OPERATOR &&
        cause != wire::CAUSE_EXTERNAL) {
      openings.push_back(&entry);
    }
  }
  std::stable_sort(openings.begin(), openings.end(), [](const auto* left, const auto* right) {
    return left->get_opening_time() < right->get_opening_time();
  });
  return openings;
}

const stored::Incident& get_requested_incident(const ApiRequest& request) {
  const std::uint64_t id = request.find_integer("id").value_or(0);
  for (const stored::Incident& incident : request.get_synchronized_state().incidents) {
    if (incident.id() == id) {
      return incident;
    }
  }
  throw ApiError(404, "not_found", fmt::format("No retained incident has id {}.", id));
}

HttpResponse list_incidents(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  return make_json_response(encode_page(request, state.incidents.size(), [&](std::size_t index) {
    const stored::Incident& incident = state.incidents[index];
    return encode_incident(request.grid, incident, list_incident_openings(state.log, incident));
  }));
}

HttpResponse get_incident(const ApiRequest& request) {
  const stored::Incident& incident = get_requested_incident(request);
  const auto openings = list_incident_openings(request.coordinator.get_state().log, incident);
  const auto encode_opening = [&](const LogEntry* entry) {
    return encode_log_entry(request.grid, *entry);
  };
  return make_json_response({{"incident", encode_incident(request.grid, incident, openings)},
                             {"trace", encode_trace(incident.trace())},
                             {"openings", encode_array(openings, encode_opening)}});
}

}  // namespace zomara::api
