#pragma once

#include "coordinator/api/route.hpp"
#include "coordinator/reports/report.hpp"

// The one description of an incident behind its JSON, its HTML report and its COMTRADE record.

namespace zomara::api {

std::optional<ReportedReason> describe_reason(const Grid& grid, const wire::LogRecord& record);

/// Returns the nadir, the losses and the openings, without the trace and the ranking.
IncidentReport summarize_incident(const ApiRequest& request, const stored::Incident& stored);

/// As `find_onset_lower_bound`, with the openings of `incident`, the summary of `stored`.
std::optional<GridTime> find_undated_onset(const stored::Incident& stored,
                                           const IncidentReport& incident);

IncidentReport describe_incident(const ApiRequest& request, const stored::Incident& stored);

/// Returns, by feeder, the time up to which every opening is known to be committed.
std::vector<GridTime> list_log_confirmation_times(const ApiRequest& request);

/// Returns the feeders, ascending, that may have opened in `incident` without being among its
/// openings.
std::vector<FeederId> list_unconfirmed_feeders(const CommittedState& state,
                                               const stored::Incident& incident,
                                               std::vector<GridTime> confirmation_times);

}  // namespace zomara::api
