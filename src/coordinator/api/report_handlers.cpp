#include "coordinator/api/report_handlers.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/chrono.h>

#include "common/core/promises.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/reports/report.hpp"

namespace zomara::api {
namespace {

/// A phase jump corrupts at most this many consecutive samples.
constexpr int max_spike_sample_count = 3;

std::optional<double> select_value(bool has_value, double value) {
  return has_value ? std::optional(value) : std::nullopt;
}

PromiseState to_state(bool is_held) { return is_held ? PromiseState::held : PromiseState::broken; }

IncidentReport describe_incident(const ApiRequest& request, const stored::Incident& stored) {
  const CommittedState& state = request.coordinator.get_state();
  const auto to_elapsed_s = [&](std::int64_t time_ns) {
    return to_seconds(Duration(time_ns - stored.onset_ns()));
  };
  IncidentReport incident{fmt::format("Onset at {:%Y-%m-%d %H:%M:%S} UTC",
                                      fmt::gmtime(Duration(stored.onset_ns()) / 1s)),
                          stored.nadir_hz()};
  for (const stored::UnitLoss& loss : stored.losses()) {
    // Telemetry dates a loss only to the second.
    const Duration delay(loss.reported_ns() - stored.losses(0).reported_ns());
    incident.losses.push_back(
        {to_seconds(delay), request.grid.units.at(loss.unit()).name, loss.output_mw()});
  }
  const wire::FrequencyTrace& trace = stored.trace();
  for (int index = 0; index < trace.mean_hz_size(); ++index) {
    incident.trace.push_back({to_elapsed_s(trace.first_sample_ns() + index * sample_period.count()),
                              trace.mean_hz(index), trace.min_hz(index), trace.max_hz(index)});
  }
  for (const LogEntry* entry : list_incident_openings(state.log, stored)) {
    const wire::LogRecord& record = entry->record;
    incident.openings.push_back(
        {to_id<FeederId>(record.feeder()), to_elapsed_s(to_nanoseconds(entry->get_opening_time())),
         std::string(get_cause_name(record.cause())),
         select_value(record.has_command_ns(), to_elapsed_s(record.command_ns())),
         select_value(record.has_load_mw(), record.load_mw()),
         select_value(record.has_estimate_mw(), record.estimate_mw())});
    if (incident.ranking.empty() && record.has_table_version()) {
      for (const RankedFeeder& row :
           state.tables.find_ranking(TableVersion{record.table_version()}).value_or(Ranking())) {
        incident.ranking.push_back({row.feeder, row.state != wire::FEEDER_DISARMED});
        if (row.state == wire::FEEDER_SILENT) {
          incident.known_faults[row.feeder] = "silent before the onset";
        }
      }
    }
  }
  return incident;
}

PromiseResult judge_shed(const IncidentReport& incident) {
  PromiseResult result{"1 shed"};
  const double loss_mw = incident.sum_loss_mw();
  if (incident.losses.empty()) {
    result.detail = "No unit tripped, so telemetry does not give the deficit.";
  } else if (std::ranges::any_of(incident.openings, [](const auto& row) { return !row.load_mw; })) {
    result.detail = "The MW of some openings was lost with their relays.";
  } else {
    const double error_mw = incident.sum_shed_mw() - loss_mw;
    const double tolerance_mw = get_shed_tolerance_mw(loss_mw);
    result.state = to_state(error_mw <= tolerance_mw &&
                            (error_mw >= -tolerance_mw || loss_mw < optional_loss_mw));
    result.detail = fmt::format("{:.1f} MW shed for {:.1f} MW of tripped units.",
                                incident.sum_shed_mw(), loss_mw);
  }
  return result;
}

/// Returns the time from the last known loss until frequency last rose into the steady band.
Duration measure_recovery_time(const stored::Incident& incident, const SystemOptions& options) {
  std::int64_t loss_ns = incident.onset_ns();
  for (const stored::UnitLoss& loss : incident.losses()) {
    loss_ns = std::max(loss_ns, loss.reported_ns());
  }
  const wire::FrequencyTrace& trace = incident.trace();
  Duration recovery_time{};
  int low_count = 0;
  for (int index = 0; index < trace.min_hz_size(); ++index) {
    low_count = trace.min_hz(index) < options.steady_minimum_hz ? low_count + 1 : 0;
    if (low_count > max_spike_sample_count) {
      recovery_time = Duration(trace.first_sample_ns() - loss_ns) + index * sample_period;
    }
  }
  return std::max(recovery_time, Duration::zero());
}

PromiseResult judge_frequency(const stored::Incident& incident, const SystemOptions& options) {
  const double final_hz = *incident.trace().min_hz().rbegin();
  // The record extends past the last excursion, so `final_hz` alone cannot show a slow recovery.
  const Duration recovery_time = measure_recovery_time(incident, options);
  const bool is_broken =
      incident.nadir_hz() <= options.minimum_hz || incident.peak_hz() >= options.maximum_hz ||
      final_hz < options.steady_minimum_hz || recovery_time > from_seconds(loss_recovery_s);
  return {"1 frequency",
          std::isnan(final_hz) && !is_broken ? PromiseState::unknown : to_state(!is_broken),
          fmt::format("From {:.3f} to {:.3f} Hz, below {:g} Hz until {:.1f} s after the last known "
                      "loss, and {:.3f} Hz at the end of the record.",
                      incident.nadir_hz(), incident.peak_hz(), options.steady_minimum_hz,
                      to_seconds(recovery_time), final_hz)};
}

PromiseResult judge_table_age(const CommittedState& state, const stored::Incident& incident) {
  const std::vector<CommittedVersion> versions = state.tables.list_versions();
  Duration max_age{};
  for (const LogEntry* entry : list_incident_openings(state.log, incident)) {
    if (entry->record.cause() != wire::CAUSE_ADAPTIVE) {
      continue;
    }
    const TableVersion version{entry->record.table_version()};
    const auto table = std::ranges::lower_bound(versions, version, {}, &CommittedVersion::version);
    if (table == versions.end() || table->version != version) {
      return {"2 fresh table", PromiseState::unknown,
              fmt::format("The times of version {} are no longer retained.", to_index(version))};
    }
    max_age = std::max(max_age, to_grid_time(entry->record.command_ns()) - table->measured_time);
  }
  return {"2 fresh table", to_state(max_age <= from_seconds(table_max_age_s)),
          fmt::format("The oldest table used was {:.1f} s old.", to_seconds(max_age))};
}

PromiseResult judge_order(const IncidentReport& incident) {
  const std::size_t count = incident.list_skipped_ranks().size();
  if (count == 0) {
    return {"3 order", PromiseState::held, "Every armed feeder inside the cut opened."};
  }
  return {"3 order", PromiseState::unknown,
          fmt::format("{} feeders inside the cut stayed closed. The promise held only if each had "
                      "a relay or breaker fault.",
                      count)};
}

PromiseResult judge_log(const ApiRequest& request) {
  if (request.get_summary().is_log_complete) {
    return {"4 log", PromiseState::held, "Every breaker's operation count matches the log."};
  }
  return {"4 log", PromiseState::unknown, "The log is not yet confirmed complete."};
}

HttpResponse make_download(std::string body, const std::string& content_type, std::uint64_t id,
                           std::string_view extension) {
  return {200,
          std::move(body),
          content_type,
          {{"Content-Disposition",
            fmt::format("attachment; filename=\"incident-{}.{}\"", id, extension)}}};
}

}  // namespace

HttpResponse get_incident_report(const ApiRequest& request) {
  const stored::Incident& stored = get_requested_incident(request);
  const SystemOptions& options = request.coordinator.get_config().options;
  const IncidentReport incident = describe_incident(request, stored);
  const ReportDocument report{
      fmt::format("Load-shedding incident {}", stored.id()),
      "From the relays' measurements, unit telemetry and the event log. Measured frequency "
      "includes the 40 ms spikes of phase jumps; the nadir excludes them.",
      {judge_shed(incident),
       judge_frequency(stored, options),
       judge_table_age(request.coordinator.get_state(), stored),
       judge_order(incident),
       judge_log(request),
       {"5 views and restore", PromiseState::unknown,
        "Only a client can time its views. The audit log lists each restore request."}},
      {incident}};
  return make_download(format_html_report(report, request.grid, options),
                       "text/html; charset=utf-8", stored.id(), "html");
}

HttpResponse get_incident_comtrade(const ApiRequest& request) {
  const stored::Incident& stored = get_requested_incident(request);
  return make_download(
      format_comtrade(describe_incident(request, stored), to_grid_time(stored.onset_ns()),
                      request.grid, request.coordinator.get_config().options.nominal_hz),
      "text/plain; charset=utf-8", stored.id(), "cff");
}

}  // namespace zomara::api
