#include "relay/decision/trace_evidence.hpp"

#include <algorithm>
#include <limits>

#include "relay/decision/shed_policy.hpp"

namespace zomara {
namespace {

/// A neighbour of its sender has already corroborated a notice, so weak evidence suffices.
constexpr double min_follower_loss_probability = 0.01;
/// A top-up can come when frequency has long recovered.
constexpr Duration fall_retention = 10s;
constexpr double min_corroborating_loss_probability = 0.99;
/// Under-frequency that lasts this long begins an incident without an estimate.
constexpr Duration min_low_duration = 1s;
constexpr double unlimited_mw = std::numeric_limits<float>::max();

}  // namespace

void TraceEvidence::handle_status(GridTime now, const wire::IncidentStatus& status) {
  fleet_onset_ = to_grid_time(status.onset_ns());
  census_time_ = to_grid_time(status.census_ns());
  notice_time_ = status.has_notice() ? now : notice_time_;
}

bool TraceEvidence::supports_notice() const {
  return has_seen_fall() || slow_round_.is_frequency_low() ||
         get_loss_probability() > min_follower_loss_probability;
}

double TraceEvidence::get_loss_probability() const {
  const DeficitEstimate* estimate = estimator_.get_estimate();
  return estimate != nullptr ? estimate->loss_probability : 0;
}

/// A drifting sensor still counts, because a slow real decline looks the same.
bool TraceEvidence::has_failed_sensor() const {
  const SensorHealth health = estimator_.get_sensor_health();
  return health == SensorHealth::stuck || health == SensorHealth::wild;
}

bool TraceEvidence::has_seen_fall() const {
  const GridTime time = control_.get_sample_time();
  return fall_detector_.is_falling(time) ||
         fall_detector_.has_fallen_since(std::max(fleet_onset_, time - fall_retention));
}

bool TraceEvidence::can_follow_without_estimate() const {
  // A relay that was not running as frequency fell may never see a fall, and would stall the cut.
  const bool has_missed_fall = fleet_onset_ != distant_past &&
                               control_.has_run_late_since(fleet_onset_) && !supports_notice();
  return control_.may_follow(distant_past) && !has_failed_sensor() && !has_missed_fall;
}

std::optional<LocalEvidence> TraceEvidence::find_evidence(const LocalEvidence* previous,
                                                          bool is_evaluation_due) const {
  if (const IncidentOnsets* onsets = estimator_.get_incident()) {
    // The posterior is costly, so an old ceiling serves once the relay needs no estimate itself.
    const bool keeps_ceiling = previous != nullptr && previous->last_onset == onsets->last_onset &&
                               (control_.get_command_time() >= onsets->onset || !is_evaluation_due);
    return LocalEvidence{
        .onset = onsets->onset,
        .last_onset = onsets->last_onset,
        .ceiling_mw =
            keeps_ceiling ? previous->ceiling_mw : get_ceiling_mw(*estimator_.get_estimate()),
        .is_loss_confirmed = onsets->is_loss_confirmed,
        .is_loss_probable = onsets->is_loss_confirmed ||
                            get_loss_probability() > min_corroborating_loss_probability,
        .step_mw = onsets->step_mw};
  }
  // A relay whose estimator missed the onset still follows notices, to keep the order.
  if (control_.get_sample_time() - std::max(census_time_, notice_time_) <
          continuous_evaluation_duration &&
      (has_seen_fall() || (previous != nullptr && !previous->is_independent)) &&
      can_follow_without_estimate()) {
    return LocalEvidence{fleet_onset_, census_time_, unlimited_mw, false};
  }
  // Lasting under-frequency prolongs an incident past its estimate, or begins one without any.
  if (slow_round_.get_low_duration() < (previous != nullptr ? 1ms : min_low_duration) ||
      has_failed_sensor()) {
    return std::nullopt;
  }
  const GridTime time = control_.get_sample_time();
  LocalEvidence evidence = previous != nullptr ? *previous : LocalEvidence{time, time};
  evidence.ceiling_mw = unlimited_mw;
  evidence.is_independent = evidence.is_loss_probable = true;
  return evidence;
}

}  // namespace zomara
