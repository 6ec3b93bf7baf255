#include "relay/decision/incident_census.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// An onset this long after the last loss that was shed begins a separate incident.
constexpr Duration incident_gap = 9900ms;

}  // namespace

void IncidentCensus::expire_incident(GridTime now) {
  if (now - disturbed_time_ > idle_timeout) {
    is_active_ = false;
    clock_.end_incident();
  }
}

bool IncidentCensus::handle_share(GridTime now, const wire::IncidentShare& share) {
  const GridTime onset = to_grid_time(share.onset_ns());
  const GridTime time = to_grid_time(share.census_ns());
  disturbed_time_ = std::max(disturbed_time_, to_grid_time(share.disturbed_ns()));
  if (!is_active_ || time > ledger_.get_census_time() + onset_tolerance) {
    begin_census(now, onset, time);
    return true;
  }
  if (time >= ledger_.get_onset() - onset_tolerance && onset < ledger_.get_onset() &&
      ledger_.get_onset() - onset < signal_period) {
    // Concentrators converge on the earliest onset, and so on one order.
    ledger_.latch_order(onset);
  }
  return false;
}

bool IncidentCensus::handle_signal(GridTime now, FeederId sender,
                                   const wire::IncidentSignal& signal) {
  const GridTime time = to_grid_time(signal.sample_ns());
  // One relay alone cannot prolong an incident.
  if (std::exchange(last_disturbed_feeder_, sender) != sender) {
    disturbed_time_ = std::max(disturbed_time_, time);
  }
  const GridTime last_onset = to_grid_time(signal.last_onset_ns());
  const bool is_counted = last_onset <= ledger_.get_census_time() + onset_tolerance;
  if (is_counted && signal.is_ceiling_current()) {
    last_loss_time_ = std::max(last_loss_time_, last_onset);
  }
  // If a peer has acknowledged the onset, its next share starts the incident here.
  const bool is_new =
      is_active_ ? !is_counted : signal.is_unacknowledged() || signal.is_status_lost();
  if (is_new && evidence_.count_onset(sender)) {
    begin_census(now, to_grid_time(signal.onset_ns()), time);
    return true;
  }
  return false;
}

GridTime IncidentCensus::get_incident_end() const {
  return std::max(last_loss_time_ + incident_gap, ledger_.get_census_time() + onset_tolerance);
}

void IncidentCensus::begin_census(GridTime now, GridTime onset, GridTime time) {
  // A new incident discards exclusions, which a notice for an earlier loss still relies on.
  const wire::ShedNotice& notice = notices_.get_notice();
  const bool has_earlier_notice = notice.rank() != 0 && to_grid_time(notice.issued_ns()) < onset;
  const bool is_first_loss = !is_active_ || (!has_earlier_notice && onset > get_incident_end());
  const bool is_new_incident =
      !is_active_ || (is_first_loss && onset > ledger_.get_census_time() + signal_period);
  // A cut-off relay takes its order from the first loss, and not from a line fault before it.
  if (is_first_loss) {
    ledger_.latch_order(onset);
  }
  if (is_new_incident) {
    ledger_.begin_incident(time);
  }
  if (!is_active_) {
    activation_time_ = now;
    clock_.begin_incident();
  }
  // Relief depends on the first census only, because a later one already knows most failures.
  const Duration round_trip = 2 * std::min<Duration>(floor_to_sample(now) - time, sample_period);
  ledger_.begin_census(time, round_trip + (is_new_incident ? 0ms : routine_poll_extension));
  is_active_ = true;
}

}  // namespace zomara
