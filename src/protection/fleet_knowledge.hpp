#pragma once

#include "protection/local_cut.hpp"
#include "protection/table_latch.hpp"
#include "protocol/incident.pb.h"

namespace zomara {

/// Whether `status` is recent at `now` and has only possible values.
bool is_valid_status(GridTime now, const wire::IncidentStatus& status);

/// What one relay has heard of the rest of the fleet in one incident.
class FleetKnowledge {
 public:
  void set_onsets(GridTime onset, GridTime last_onset);

  /// Keeps the fleet's load from `status`, if that is the newest.
  void handle_status(GridTime now, const wire::IncidentStatus& status);

  /// Returns the size of the whole cut, if `policy` extends it through `position`.
  std::optional<double> find_cut_mw(GridTime now, const ShedPolicy& policy,
                                    const LocalCut& local_cut, const ArmedPosition& position) const;

  /// If the cut has stayed well short, the relays at its end cannot lead it. Returns the highest
  /// position below `position` that `policy` extends it through.
  std::optional<ArmedPosition> find_stalled_position(GridTime now, const ShedPolicy& policy,
                                                     const LocalCut& local_cut,
                                                     ArmedPosition position) const;

  /// As `find_cut_mw`, for a slow round that adds `step_mw`, and must not take the cut past
  /// `limit_mw`.
  std::optional<double> find_slow_cut_mw(GridTime now, double step_mw, double limit_mw,
                                         const ArmedPosition& position) const;

  /// The load that breaker positions show to have opened since the onset.
  double get_opened_mw() const;

  /// Gives `estimator` the opened load at the newest sample for which every signal has arrived.
  void confirm_shed(DeficitEstimator& estimator, const LocalCut& local_cut) const;

  /// Whether so many statuses are missing that a notice would not reach this relay.
  bool has_lost_statuses(GridTime now) const;

  /// Whether the relay must do without the fleet's load.
  bool is_disconnected(GridTime now) const;

 private:
  /// The load that a cut through one feeder would add to what is confirmed open.
  CutSize get_pending_size(const ArmedPosition& position) const;
  /// The part of `silent` that may yet open by itself.
  double get_unsettled_mw(const wire::LoadProfile& silent, const ShedPolicy& policy,
                          const LocalCut& local_cut) const;
  bool has_current_load(GridTime now) const;

  GridTime onset_;
  GridTime last_onset_;
  wire::FleetLoad load_;
  GridTime load_time_ = distant_past;
  GridTime load_sent_time_ = distant_past;
  GridTime load_expiry_ = distant_past;
  GridTime status_time_ = distant_past;
  wire::Participation participation_ = wire::PARTICIPATION_AWAITED;
};

}  // namespace zomara
