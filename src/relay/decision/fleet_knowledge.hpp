#pragma once

#include "common/protocol/incident.pb.h"
#include "relay/decision/timing.hpp"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

/// Whether `status` is recent at `now` and has only possible values.
bool is_valid_status(GridTime now, const wire::IncidentStatus& status);

/// Whether `status` lets its recipient follow the notice in it at `now`.
bool is_lease(GridTime now, const wire::IncidentStatus& status);

/// What one relay has heard of the rest of the fleet in one incident.
class FleetKnowledge {
 public:
  void set_onsets(GridTime onset, GridTime last_onset);

  /// Keeps the fleet's load from `status`, if that is the newest.
  void handle_status(GridTime now, const wire::IncidentStatus& status);

  /// Whether a cut may be sized on `get_load`.
  bool has_current_load(GridTime now) const;
  /// Whether the relay may open on such a cut before it hears a notice for it.
  bool may_lead(GridTime now) const { return now <= lead_expiry_; }
  const wire::FleetLoad& get_load() const { return load_; }
  GridTime get_load_time() const { return load_time_; }
  GridTime get_last_onset() const { return last_onset_; }

  /// Every command decided at a sample up to this one shows in `get_load`.
  GridTime get_settled_time() const { return to_grid_time(load_.settled_ns()); }

  /// Nearly every opening up to this sample shows in `get_load`.
  GridTime get_reported_time() const { return to_grid_time(load_.reported_ns()); }

  /// Every command decided up to this sample shows in a trace at `get_reported_time`.
  GridTime get_traced_time() const {
    return get_settled_time() + (get_reported_time() - to_grid_time(load_.complete_ns()));
  }

  /// The rank of the notice in the newest status, or 0.
  std::uint32_t get_notice_rank() const { return notice_rank_; }

  /// The load that has opened since the onset.
  double get_opened_mw() const { return get_opened_after_mw(distant_past) + unlisted_mw_; }
  /// The part of it that the sample at `time` does not show.
  double get_opened_after_mw(GridTime time) const;
  /// How much of the deficit an operator's openings have hidden or relieved.
  double get_switched_mw() const;

  /// Gives `estimator` the opened load at `get_reported_time`.
  /// If the status omits openings, takes their load from the estimate at `sample_time` instead.
  void reconcile_shed(DeficitEstimator& estimator, GridTime sample_time, double unconditional_mw);

  /// The relay has sent a notice for its own rank, which a status must answer.
  void expect_status(GridTime now) {
    request_time_ = request_time_ > status_time_ ? request_time_ : now;
  }

  /// Whether so many statuses are missing that a notice would not reach this relay.
  bool has_lost_statuses(GridTime now) const;

  /// Whether the relay must do without the fleet's load.
  bool is_disconnected(GridTime now) const;

 private:
  bool can_use_load(GridTime now, const wire::FleetLoad& load) const;

  GridTime onset_;
  GridTime last_onset_;
  wire::FleetLoad load_;
  double unlisted_mw_ = 0;  ///< Shed load that the trace shows and a partial `load_` omits.
  GridTime load_time_ = distant_past;
  GridTime max_load_onset_ =
      distant_past;  ///< `load_` does not apply to an incident that begins later.
  GridTime load_sent_time_ = distant_past;
  GridTime lead_expiry_ = distant_past;
  GridTime request_time_ = distant_past;
  GridTime status_time_ = distant_past;
  std::uint32_t notice_rank_ = 0;
  wire::Participation participation_ = wire::PARTICIPATION_AWAITED;
};

}  // namespace zomara
