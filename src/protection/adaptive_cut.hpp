#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protection/shed_policy.hpp"
#include "protection/table_latch.hpp"
#include "protocol/incident.pb.h"

namespace zomara {

/// One relay's state in one incident: how far the cut extends by its own estimate, given what its
/// concentrators say of the other relays.
class AdaptiveCut {
 public:
  AdaptiveCut(GridTime onset, const SystemOptions& options);

  void set_onsets(GridTime onset, GridTime last_onset);

  /// Keeps the fleet's load from `status`, if that is the newest.
  void handle_status(GridTime now, const wire::IncidentStatus& status);

  /// Advances the part of the cut that needs no message. `now` is the time of a sample.
  void update_local_cut(GridTime now, const ShedPolicy& policy);

  /// Each returns the size of the whole cut if the cut should now include `position`.
  std::optional<double> find_cut_mw(GridTime now, const ShedPolicy& policy,
                                    const ArmedPosition& position) const;
  std::optional<double> apply_slow_round(GridTime now, double step_mw, double limit_mw,
                                         const ArmedPosition& position);

  /// How much of the ranking the cut has passed by this relay's evidence alone.
  double get_local_cut_mw() const { return local_cut_mw_; }

  /// Whether so many statuses are missing that a notice would not reach this relay.
  bool has_lost_statuses(GridTime now) const;

  struct ConfirmedShed {
    GridTime as_of;
    double load_mw = 0;
    double unobserved_mw = 0;  ///< This much more may have opened.
  };

  /// The load opened since the onset, at the newest sample for which every signal has arrived.
  std::optional<ConfirmedShed> find_confirmed_shed() const;

 private:
  double get_opened_mw() const;
  /// The load that a cut through one feeder would add to what is confirmed open.
  CutSize get_pending_size(const ArmedPosition& position) const;
  /// Silent load that is still closed and may yet open by itself.
  double get_unsettled_mw(const wire::LoadProfile& silent, const ShedPolicy& policy) const;
  double get_unconditional_mw_at(GridTime time) const;
  bool has_current_load(GridTime now) const;
  bool is_disconnected(GridTime now) const;
  bool is_round_due(GridTime now) const;

  bool use_fixed_rounds_;
  GridTime onset_;
  GridTime last_onset_;

  wire::FleetLoad load_;
  GridTime load_time_ = distant_past;
  GridTime load_sent_time_ = distant_past;
  GridTime load_expiry_ = distant_past;
  GridTime status_time_ = distant_past;

  wire::Participation participation_ = wire::PARTICIPATION_AWAITED;

  /// Each increase of `unconditional_mw_`.
  std::vector<std::pair<GridTime, double>> unconditional_history_;
  double unconditional_mw_ = 0;
  double local_cut_mw_ = 0;
  GridTime local_round_time_ = distant_past;
  bool is_fleet_disconnected_ = false;
};

}  // namespace zomara
