#pragma once

#include "relay/decision/incident_signaller.hpp"
#include "relay/decision/table_latch.hpp"
#include "relay/decision/trip_control.hpp"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

/// Decides when a relay latches a table, and whether it joined an incident too late to size the
/// cut.
class LatchControl {
 public:
  /// The references must outlive it.
  LatchControl(const DeficitEstimator& estimator, const TripControl& control, TableLatch& tables)
      : estimator_(estimator), control_(control), tables_(tables) {}

  /// Call it with each new `evidence`. `previous` has its default value at the start of an
  /// incident.
  void update_incident(Now now, const LocalEvidence& previous, const LocalEvidence& evidence,
                       double expected_shed_mw);

  /// `passed_mw` is as in `TableLatch::end_incident`.
  void end_incident(double passed_mw);

  /// Finds the openings of a cut during which the relay started or woke.
  void handle_status(const wire::IncidentStatus& status);

  /// Whether its table may omit load that was shed for the loss at `last_onset`, or that loss may
  /// be the recovery from a cut that it did not see.
  bool has_missed_cut(GridTime last_onset) const { return last_onset < missed_cut_until_; }

 private:
  enum class TableState : std::uint8_t {
    absent,
    latched,
    follows_loss,  ///< The first fresh table arrived after a confirmed loss.
  };

  void latch_first_table(GridTime now, const LocalEvidence& previous, const LocalEvidence& evidence,
                         bool has_cut);

  const DeficitEstimator& estimator_;
  const TripControl& control_;
  TableLatch& tables_;
  TableState table_state_ = TableState::absent;
  GridTime missed_cut_until_ = distant_past;
};

}  // namespace zomara
