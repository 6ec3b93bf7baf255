#pragma once

#include <optional>

#include "relay/decision/fall_detector.hpp"
#include "relay/decision/incident_signaller.hpp"
#include "relay/decision/slow_round.hpp"
#include "relay/decision/trip_control.hpp"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

/// Decides whether a relay's own trace shows an incident: by its estimate, by a fall of frequency
/// while the fleet reports one, or by lasting under-frequency.
class TraceEvidence {
 public:
  /// The references must outlive this object.
  TraceEvidence(const DeficitEstimator& estimator, const TripControl& control,
                const SlowRound& slow_round)
      : estimator_(estimator), control_(control), slow_round_(slow_round) {}

  void handle_sample(const Sample& sample) {
    fall_detector_.handle_sample(sample, estimator_.get_noise_hz());
  }
  void handle_status(GridTime now, const wire::IncidentStatus& status);

  /// `previous` is the last result in this incident, or null. Returns nothing if the trace is
  /// quiet.
  std::optional<LocalEvidence> find_evidence(const LocalEvidence* previous,
                                             bool is_evaluation_due) const;

  /// Whether the trace shows enough of a loss to follow a notice.
  bool supports_notice() const;
  bool can_follow_without_estimate() const;
  double get_loss_probability() const;

  /// The onset in the newest status.
  GridTime get_fleet_onset() const { return fleet_onset_; }

 private:
  bool has_failed_sensor() const;
  bool has_seen_fall() const;

  const DeficitEstimator& estimator_;
  const TripControl& control_;
  const SlowRound& slow_round_;
  FallDetector fall_detector_;
  GridTime fleet_onset_ = distant_past;
  GridTime census_time_ = distant_past;
  GridTime notice_time_ = distant_past;
};

}  // namespace zomara
