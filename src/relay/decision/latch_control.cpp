#include "relay/decision/latch_control.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// Longer than the recovery, and shorter than the time to a separate incident.
constexpr Duration missed_cut_duration = 9s;
/// That time starts at most this long after the loss, so it ends with the incident.
constexpr Duration missed_cut_delay = 800ms;
/// An opening this soon after a relay starts or wakes disturbs the baseline of its estimate.
constexpr Duration baseline_duration = 1s;

}  // namespace

void LatchControl::update_incident(Now now, const LocalEvidence& previous,
                                   const LocalEvidence& evidence, double expected_shed_mw) {
  const bool has_table = tables_.has_fresh_table(now.monotonic);
  if (has_table && table_state_ == TableState::absent) {
    latch_first_table(now.grid, previous, evidence, expected_shed_mw > 0);
    return;
  }
  if (previous.last_onset == evidence.last_onset) {
    return;
  }
  if (expected_shed_mw > 0 || table_state_ == TableState::follows_loss) {
    const DeficitEstimate* estimate = estimator_.get_estimate();
    tables_.begin_further_loss(
        std::max(expected_shed_mw, estimate != nullptr ? estimate->shed_mw : 0));
  } else {
    // Until something is cut, a long unconfirmed disturbance must not keep an old table.
    tables_.begin_incident(evidence.onset);
    table_state_ = has_table ? TableState::latched : TableState::absent;
  }
}

void LatchControl::latch_first_table(GridTime now, const LocalEvidence& previous,
                                     const LocalEvidence& evidence, bool has_cut) {
  // A table that arrives after a loss may omit what was shed for it. If the trace covers that whole
  // cut, the table still serves a further loss.
  if (previous.is_loss_confirmed &&
      control_.get_start_time() + missed_cut_duration < previous.onset) {
    missed_cut_until_ = std::max(missed_cut_until_, now);
    table_state_ = TableState::follows_loss;
    return;
  }
  if (previous.is_loss_probable || !previous.is_independent || has_cut) {
    missed_cut_until_ = std::min(now, evidence.last_onset + missed_cut_delay) + missed_cut_duration;
  }
  tables_.begin_incident(evidence.onset);
  table_state_ = TableState::latched;
}

void LatchControl::end_incident(double passed_mw) {
  tables_.end_incident(passed_mw);
  table_state_ = TableState::absent;
}

void LatchControl::handle_status(const wire::IncidentStatus& status) {
  const GridTime start_time = control_.get_start_time();
  const GridTime onset = to_grid_time(status.onset_ns());
  for (const wire::OpenedLoad& group : status.load().opened()) {
    const GridTime opened = to_grid_time(group.last_opened_ns());
    if (onset < start_time && opened >= onset && opened < start_time + baseline_duration) {
      missed_cut_until_ = std::max(missed_cut_until_, opened + missed_cut_duration);
    }
  }
}

}  // namespace zomara
