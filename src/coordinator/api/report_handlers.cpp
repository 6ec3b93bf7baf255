#include "coordinator/api/report_handlers.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include "common/core/promises.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/incident_description.hpp"
#include "coordinator/state/incidents.hpp"

namespace zomara::api {
namespace {

/// A phase jump corrupts at most this many consecutive samples.
constexpr int max_spike_sample_count = 3;

PromiseState to_state(bool is_held) { return is_held ? PromiseState::held : PromiseState::broken; }

/// Telemetry gives only the tripped units' part of the deficit, so a total beyond the tolerance is
/// an error only if frequency failed in the same direction.
PromiseResult judge_shed(const IncidentReport& incident, bool was_frequency_low,
                         bool was_frequency_high) {
  if (incident.islands.size() > 1) {
    std::string detail =
        "The grid was divided, and telemetry does not give what each island had imported.";
    for (const ReportedIsland& island : incident.islands) {
      detail += fmt::format(" Island {}{} shed {} MW, and lost {:.1f} MW of units.", island.name,
                            island.is_dead ? ", which was dead," : "", format_total_mw(island.shed),
                            island.loss_mw);
    }
    return {"1 shed", PromiseState::unknown, detail};
  }
  if (incident.losses.empty()) {
    return {"1 shed", PromiseState::unknown,
            "No unit tripped, so telemetry does not give the deficit."};
  }
  const double loss_mw = incident.sum_loss_mw();
  const ShedTotal shed = incident.sum_shed_load();
  const double error_mw = shed.mw + incident.sum_battery_mw() - loss_mw;
  const double tolerance_mw = get_shed_tolerance_mw(loss_mw);
  const bool is_held =
      error_mw <= tolerance_mw && (error_mw >= -tolerance_mw || loss_mw < optional_loss_mw);
  const bool is_decided = is_held || (error_mw > 0 ? was_frequency_high : was_frequency_low);
  PromiseResult result{
      "1 shed", shed.unknown_count > 0 || !is_decided ? PromiseState::unknown : to_state(is_held),
      fmt::format("Shed {} MW for {:.1f} MW of tripped units.", format_total_mw(shed), loss_mw)};
  if (incident.sum_battery_mw() > 0) {
    result.detail += fmt::format(" Batteries gave {:.1f} MW.", incident.sum_battery_mw());
  }
  if (!is_decided) {
    result.detail +=
        " Frequency does not confirm an error. A unit-less loss, a load change or the reserve "
        "credit can explain the difference.";
  }
  if (const std::size_t lost_count = shed.estimated_count + shed.unknown_count; lost_count > 0) {
    result.detail += fmt::format(
        " The loads of {} openings were lost with their relays; the table gives {} of them.",
        lost_count, shed.estimated_count);
  }
  return result;
}

/// Returns the time from the onset until frequency last rose into the steady band.
Duration measure_recovery_time(const stored::Incident& incident, const SystemOptions& options) {
  const wire::FrequencyTrace& trace = incident.trace();
  Duration recovery_time{};
  int low_count = 0;
  for (int index = 0; index < trace.min_hz_size(); ++index) {
    low_count = trace.min_hz(index) < options.steady_minimum_hz ? low_count + 1 : 0;
    if (low_count > max_spike_sample_count) {
      recovery_time =
          Duration(trace.first_sample_ns() - incident.onset_ns()) + index * sample_period;
    }
  }
  return std::max(recovery_time, Duration::zero());
}

/// Returns the earliest and the latest time of the last loss, from the onset. The onset dates the
/// loss that caused it, and any other lies between two scans of telemetry.
std::pair<Duration, Duration> find_last_loss_interval(const stored::Incident& incident) {
  const auto& losses = incident.losses();
  if (losses.empty() || (losses.size() == 1 && losses[0].online_ns() <= incident.onset_ns())) {
    return {};
  }
  return {std::max(Duration(losses.rbegin()->online_ns() - incident.onset_ns()), Duration::zero()),
          Duration(losses.rbegin()->reported_ns() - incident.onset_ns())};
}

bool has_underfrequency_violation(const stored::Incident& incident, const SystemOptions& options) {
  return incident.nadir_hz() <= options.minimum_hz ||
         measure_recovery_time(incident, options) >
             find_last_loss_interval(incident).second + from_seconds(loss_recovery_s);
}

/// A correct shed can overshoot the steady band briefly, so only a lasting excess counts.
bool has_overfrequency_violation(const stored::Incident& incident, const SystemOptions& options) {
  const auto& samples_hz = incident.trace().mean_hz();
  return incident.peak_hz() >= options.maximum_hz ||
         std::ranges::count_if(samples_hz,
                               [&](float hz) { return hz > options.steady_maximum_hz; }) *
                 sample_period >
             from_seconds(loss_recovery_s);
}

PromiseResult judge_frequency(const stored::Incident& incident, const SystemOptions& options) {
  const Duration recovery_time = measure_recovery_time(incident, options);
  const auto [earliest_loss, latest_loss] = find_last_loss_interval(incident);
  const Duration limit = from_seconds(loss_recovery_s);
  const bool is_complete = summarize_trace(incident).is_complete;
  const bool is_broken =
      has_underfrequency_violation(incident, options) || incident.peak_hz() >= options.maximum_hz;
  if (!is_broken && !is_complete) {
    return {"1 frequency", PromiseState::unknown, "Samples of the incident are missing."};
  }
  const auto& samples_hz = incident.trace().min_hz();
  const auto last_sample = std::find_if(samples_hz.rbegin(), samples_hz.rend(),
                                        [](float hz) { return std::isfinite(hz); });
  const bool ends_low =
      last_sample != samples_hz.rend() && *last_sample < options.steady_minimum_hz;
  std::string detail = fmt::format(
      "{} {:.3f} to {:.3f} Hz, and {}below {:g} Hz {} {:.1f} s after the onset.",
      is_complete ? "From" : "Samples are missing. The others are from", incident.nadir_hz(),
      incident.peak_hz(), ends_low ? "still " : "", options.steady_minimum_hz,
      ends_low ? "at the last sample," : "until", to_seconds(recovery_time));
  if (latest_loss > 0s) {
    detail += fmt::format(" The last loss was {:.1f} to {:.1f} s after the onset.",
                          to_seconds(earliest_loss), to_seconds(latest_loss));
  }
  const bool is_decided = is_broken || recovery_time <= earliest_loss + limit;
  return {"1 frequency", is_decided ? to_state(!is_broken) : PromiseState::unknown, detail};
}

PromiseResult judge_table_age(const CommittedState& state, const stored::Incident& incident) {
  const std::vector<CommittedVersion> versions = state.tables.list_versions();
  Duration max_age{};
  // A trip that a restarted relay logged has no command time. Its opening bounds the table's age.
  std::optional<Duration> max_age_bound;
  bool has_undated_trip = false;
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
    if (entry->record.has_command_ns()) {
      max_age = std::max(max_age, to_grid_time(entry->record.command_ns()) - table->measured_time);
    } else if (entry->record.has_opened_ns()) {
      max_age_bound = std::max(max_age_bound.value_or(Duration()),
                               entry->get_opening_time() - table->measured_time);
    } else {
      has_undated_trip = true;
    }
  }
  const Duration limit = from_seconds(table_max_age_s);
  if (max_age <= limit && has_undated_trip) {
    return {"2 fresh table", PromiseState::unknown, "The time of an adaptive trip was lost."};
  }
  if (max_age <= limit && max_age_bound) {
    return {"2 fresh table", *max_age_bound <= limit ? PromiseState::held : PromiseState::unknown,
            fmt::format("The oldest table used was at most {:.1f} s old.",
                        to_seconds(std::max(max_age, *max_age_bound)))};
  }
  return {"2 fresh table", to_state(max_age <= limit),
          fmt::format("The oldest table used was {:.1f} s old.", to_seconds(max_age))};
}

PromiseResult judge_order(const IncidentReport& incident) {
  if (incident.ranking.empty() && !incident.openings.empty()) {
    return {"3 order", PromiseState::unknown, "No opening names a retained table."};
  }
  const std::size_t count = incident.list_skipped_feeders().size();
  if (count == 0 && std::ranges::any_of(incident.later_rankings,
                                        [](const auto& entry) { return entry.second.empty(); })) {
    return {"3 order", PromiseState::unknown, "Some openings name a table that is not retained."};
  }
  if (count == 0) {
    return {"3 order", PromiseState::held,
            incident.unconfirmed_feeders.empty()
                ? "Every armed feeder inside the cut opened."
                : "No armed feeder inside the cut is known to have stayed closed."};
  }
  return {"3 order", PromiseState::unknown,
          fmt::format("{} feeders inside the cut stayed closed. The promise held only if each had "
                      "a relay or breaker fault.",
                      count)};
}

std::vector<PromiseResult> judge_promises(const ApiRequest& request, const stored::Incident& stored,
                                          const IncidentReport& incident) {
  const CommittedState& state = request.coordinator.get_state();
  std::string reservation;
  if (&stored == &state.open_incident) {
    reservation = " The incident is in progress.";
  } else if (!incident.unconfirmed_feeders.empty()) {
    reservation = " The log may lack openings.";
  }
  const auto require_all_openings = [&](const PromiseResult& result) {
    return PromiseResult{result.name, reservation.empty() ? result.state : PromiseState::unknown,
                         result.detail + reservation};
  };
  const SystemOptions& options = request.coordinator.get_config().options;
  return {require_all_openings(judge_shed(incident, has_underfrequency_violation(stored, options),
                                          has_overfrequency_violation(stored, options))),
          judge_frequency(stored, options),
          require_all_openings(judge_table_age(state, stored)),
          require_all_openings(judge_order(incident)),
          require_all_openings({"4 log", PromiseState::held,
                                "The log was compared with the breakers' operation counts."}),
          {"5 views and restore", PromiseState::unknown,
           "Only a client can time its views. The audit log lists each restore request."}};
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
      judge_promises(request, stored, incident),
      {incident}};
  return make_download(format_html_report(report, request.grid, options),
                       "text/html; charset=utf-8", stored.id(), "html");
}

HttpResponse get_incident_comtrade(const ApiRequest& request) {
  const stored::Incident& stored = get_requested_incident(request);
  if (stored.trace().mean_hz().empty()) {
    throw ApiError(404, "not_found",
                   fmt::format("Incident {} has no frequency samples.", stored.id()));
  }
  return make_download(
      format_comtrade(describe_incident(request, stored), to_grid_time(stored.onset_ns()),
                      request.grid, request.coordinator.get_config().options.nominal_hz),
      "text/plain; charset=utf-8", stored.id(), "cff");
}

}  // namespace zomara::api
