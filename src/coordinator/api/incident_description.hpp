#pragma once

#include "coordinator/api/route.hpp"
#include "coordinator/reports/report.hpp"

// The one description of an incident behind its JSON, its HTML report and its COMTRADE record.

namespace zomara::api {

std::optional<ReportedReason> describe_reason(const Grid& grid, const wire::LogRecord& record);

/// Returns the nadir, the losses and the openings, without the trace and the ranking.
IncidentReport summarize_incident(const ApiRequest& request, const stored::Incident& stored);

IncidentReport describe_incident(const ApiRequest& request, const stored::Incident& stored);

/// Returns the time up to which the log is known to hold every opening.
GridTime find_log_confirmation_time(const ApiRequest& request);

}  // namespace zomara::api
