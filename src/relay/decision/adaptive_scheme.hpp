#pragma once

#include <memory>
#include <optional>

#include "relay/decision/cut_leader.hpp"
#include "relay/decision/fleet_knowledge.hpp"
#include "relay/decision/incident_signaller.hpp"
#include "relay/decision/latch_control.hpp"
#include "relay/decision/slow_round.hpp"
#include "relay/decision/trace_evidence.hpp"
#include "relay/decision/trip_control.hpp"

namespace zomara {

/// The adaptive scheme at one relay. The relay leads the cut when its own estimate passes its
/// threshold, and follows when a notice from a higher rank covers it.
class AdaptiveScheme {
 public:
  /// The references must outlive the scheme.
  AdaptiveScheme(const ProtectionSettings& settings, DeficitEstimator& estimator,
                 TableLatch& tables, TripControl& control);

  void handle_sample(Now now, const Sample& sample, ProtectionOutput& output);
  void handle_status(Now now, const wire::IncidentStatus& status, ProtectionOutput& output);
  void handle_operator_opening(Now now, ProtectionOutput& output);

  bool has_incident() const;
  bool is_sizing_loss() const;

  /// Whether a loss can reach this relay's rank.
  bool is_in_scope(GridTime now) const;

 private:
  struct Incident {
    LocalEvidence evidence;
    LocalCut local_cut;
    FleetKnowledge fleet;
    double expected_shed_mw = 0;
    bool is_near_cut = false;  ///< A loss with no unit can reach past the scope.
  };

  bool has_recent_status(GridTime now) const { return now - status_time_ < 2 * status_period; }
  void update_incident(Now now);
  /// Returns nothing if the relay must not open on its own estimate now.
  std::optional<ArmedPosition> find_actionable_position(Now now) const;
  /// Returns nothing if it must not open even with a lease.
  std::optional<ArmedPosition> find_follower_position(Now now) const;

  Duration get_elapsed_time() const;
  bool is_evaluation_due() const;
  void record_expected_shed(GridTime now, double shed_mw);
  void follow_notice(Now now, const wire::IncidentStatus& status, ProtectionOutput& output);
  void lead_cut(Now now, bool is_slow_round_due, ProtectionOutput& output);
  void issue_notice(GridTime now, std::uint64_t order_id, const LeadDecision& decision);
  void command_trip(GridTime now, const ArmedPosition& position, ProtectionOutput& output);

  wire::Readiness get_readiness(Now now) const;
  void send_signal(Now now, ProtectionOutput& output);

  SystemOptions options_;
  Duration evaluation_phase_;
  DeficitEstimator& estimator_;
  TableLatch& tables_;
  TripControl& control_;
  SlowRound slow_round_;
  CutLeader leader_;
  IncidentSignaller signaller_;
  TraceEvidence trace_{estimator_, control_, slow_round_};
  LatchControl latch_control_{estimator_, control_, tables_};
  GridTime status_time_ = distant_past;
  std::optional<std::uint64_t> fleet_order_id_;
  std::unique_ptr<Incident> incident_;
};

}  // namespace zomara
