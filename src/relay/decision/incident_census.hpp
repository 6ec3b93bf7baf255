#pragma once

#include "relay/decision/fleet_evidence.hpp"
#include "relay/decision/fleet_ledger.hpp"
#include "relay/decision/notice_merger.hpp"

namespace zomara {

/// Decides when a concentrator begins a census, and when its incident begins and ends.
class IncidentCensus {
 public:
  /// An incident ends once every relay's trace has been quiet for this long.
  static constexpr Duration idle_timeout = 500ms;

  /// The references must outlive it.
  IncidentCensus(FleetLedger& ledger, FleetClock& clock, FleetEvidence& evidence,
                 const NoticeMerger& notices)
      : ledger_(ledger), clock_(clock), evidence_(evidence), notices_(notices) {}

  /// Takes the onsets in `signal`. Returns whether they began a census.
  bool handle_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal);

  /// Joins a peer's newer census. Returns whether there was one.
  bool handle_share(GridTime now, const wire::IncidentShare& share);

  void expire_incident(GridTime now);

  bool is_active() const { return is_active_; }
  GridTime get_activation_time() const { return activation_time_; }
  /// The newest sample at which a relay's trace was not quiet.
  GridTime get_disturbed_time() const { return disturbed_time_; }
  /// The latest onset that belongs to a confirmed loss's incident, or to the newest census.
  GridTime get_incident_end() const;

 private:
  /// `time` is the sample at which `onset` was signalled.
  void begin_census(GridTime now, GridTime onset, GridTime time);

  FleetLedger& ledger_;
  FleetClock& clock_;
  FleetEvidence& evidence_;
  const NoticeMerger& notices_;
  bool is_active_ = false;
  FeederId last_disturbed_feeder_{max_feeder_count};
  GridTime activation_time_ = distant_past;
  GridTime disturbed_time_ = distant_past;
  GridTime last_loss_time_ = distant_past;  ///< The newest onset that a relay has confirmed.
};

}  // namespace zomara
