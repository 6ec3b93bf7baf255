#include "relay/decision/fleet_knowledge.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "relay/decision/load_profile.hpp"

namespace zomara {
namespace {

constexpr Duration first_status_timeout = 100ms;
/// A load from an earlier census belongs to the last incident, whose positions count what it shed.
constexpr Duration max_census_lead = 1s;
/// Long enough for connected relays to replace one that was cut off during the incident.
constexpr Duration disconnection_timeout = 700ms;
/// One small feeder is too little to calibrate an estimate by.
constexpr double min_confirmed_load_share = 0.003;

using OpenedGroups = google::protobuf::RepeatedPtrField<wire::OpenedLoad>;

bool is_finite_load(const OpenedGroups& groups) {
  return std::all_of(groups.begin(), groups.end(),
                     [](const wire::OpenedLoad& group) { return std::isfinite(group.load_mw()); });
}

double sum_load_after_mw(const OpenedGroups& groups, GridTime time) {
  double load_mw = 0;
  for (const wire::OpenedLoad& group : groups) {
    load_mw += to_grid_time(group.last_opened_ns()) > time ? group.load_mw() : 0;
  }
  return load_mw;
}

}  // namespace

bool is_valid_status(GridTime now, const wire::IncidentStatus& status) {
  const wire::FleetLoad& load = status.load();
  return is_recent(status.sent_ns(), now, max_signal_age) &&
         is_recent(status.as_of_ns(), now, max_signal_age + signal_period) &&
         status.lease_expiry_ns() <= status.as_of_ns() + max_lease_duration.count() &&
         is_recent(status.onset_ns(), now, max_onset_age) &&
         is_recent(status.census_ns(), now, max_onset_age) &&
         (!status.has_load() || (is_recent(load.complete_ns(), now, max_onset_age) &&
                                 is_recent(load.reported_ns(), now, max_onset_age) &&
                                 is_recent(load.settled_ns(), now, max_onset_age))) &&
         std::isfinite(status.notice().cut_mw()) && is_valid_profile(load.following()) &&
         is_valid_profile(load.awaited()) && is_valid_profile(load.overdue()) &&
         is_valid_profile(load.silent_closed()) && is_valid_profile(load.silent_unobserved()) &&
         is_finite_load(load.opened()) && is_finite_load(load.switched());
}

bool is_lease(GridTime now, const wire::IncidentStatus& status) {
  return status.participation() < wire::PARTICIPATION_AWAITED &&
         now <= to_grid_time(status.lease_expiry_ns());
}

void FleetKnowledge::set_onsets(GridTime onset, GridTime last_onset) {
  onset_ = onset;
  last_onset_ = last_onset;
}

void FleetKnowledge::handle_status(GridTime now, const wire::IncidentStatus& status) {
  participation_ = status.participation();
  status_time_ = now;
  notice_rank_ = status.notice().rank();
  const auto times = std::pair(to_grid_time(status.as_of_ns()), to_grid_time(status.sent_ns()));
  if (status.has_load() && can_use_load(now, status.load()) &&
      times >= std::pair(load_time_, load_sent_time_)) {
    load_ = status.load();
    max_load_onset_ = std::min(to_grid_time(status.incident_end_ns()),
                               to_grid_time(status.census_ns()) + max_census_lead);
    std::tie(load_time_, load_sent_time_) = times;
  }
  if (participation_ != wire::PARTICIPATION_ACKNOWLEDGED) {
    lead_expiry_ = distant_past;
  } else {
    lead_expiry_ = to_grid_time(status.lease_expiry_ns());
  }
}

bool FleetKnowledge::can_use_load(GridTime now, const wire::FleetLoad& load) const {
  if (load.partial_until_ns() == 0) {
    return true;
  }
  const bool has_whole_load = load_.partial_until_ns() == 0 && has_current_load(now);
  // A cut that began with no server is completed by local rounds.
  return !has_whole_load &&
         (to_grid_time(load.partial_until_ns()) <= last_onset_ || !is_disconnected(now));
}

double FleetKnowledge::get_opened_after_mw(GridTime time) const {
  return sum_load_after_mw(load_.opened(), std::max(time, onset_ - 1ns)) +
         sum_load_after_mw(load_.switched(), std::max(time, onset_));
}

double FleetKnowledge::get_switched_mw() const {
  // An opening at the sample of the onset does not show as shed load. Its voltage step, which is
  // half that of a loss, makes the loss appear smaller instead.
  return std::midpoint(sum_load_after_mw(load_.switched(), onset_),
                       sum_load_after_mw(load_.switched(), onset_ - 1ns));
}

void FleetKnowledge::reconcile_shed(DeficitEstimator& estimator, GridTime sample_time,
                                    double unconditional_mw) {
  unlisted_mw_ = 0;
  if (load_.partial_until_ns() != 0) {
    if (const DeficitEstimate* estimate = estimator.get_estimate()) {
      unlisted_mw_ =
          std::max(0.0, estimate->shed_mw - get_opened_mw() + get_opened_after_mw(sample_time));
    }
    return;
  }
  const GridTime reported = get_reported_time();
  const double load_mw = get_opened_mw() - get_opened_after_mw(reported);
  if (load_mw > min_confirmed_load_share * get_load_below_mw(load_.following(), max_feeder_count)) {
    estimator.set_confirmed_shed(
        reported, load_mw,
        get_load_below_mw(load_.silent_unobserved(), 2 * unconditional_mw + load_mw));
  }
}

bool FleetKnowledge::has_current_load(GridTime now) const {
  return participation_ < wire::PARTICIPATION_AWAITED && now <= load_time_ + load_lifetime &&
         load_time_ >= last_onset_ && onset_ <= max_load_onset_;
}

bool FleetKnowledge::has_lost_statuses(GridTime now) const {
  if (request_time_ > status_time_ && now - request_time_ >= first_status_timeout) {
    return true;
  }
  // An onset can be revised by two samples after a status has acknowledged it.
  return status_time_ < last_onset_ - 2 * sample_period ? now - last_onset_ >= first_status_timeout
                                                        : now - status_time_ > status_timeout;
}

bool FleetKnowledge::is_disconnected(GridTime now) const {
  return now >
         load_time_ + load_lifetime + (load_time_ >= last_onset_ ? disconnection_timeout : 0s);
}

}  // namespace zomara
