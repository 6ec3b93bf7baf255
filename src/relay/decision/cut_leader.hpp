#pragma once

#include <optional>

#include "relay/decision/connected_cut.hpp"
#include "relay/decision/shed_history.hpp"
#include "relay/decision/swing_round.hpp"
#include "relay/decision/trip_control.hpp"

namespace zomara {

/// What a relay that may still open knows at one instant of an incident.
struct LeadContext {
  GridTime now;
  GridTime last_onset;
  const ArmedPosition& position;
  const FleetKnowledge& fleet;
  LocalCut& local_cut;
};

enum class LeadAction : std::uint8_t {
  open_without_notice,  ///< Lower ranks that were replaced must not follow.
  open,                 ///< With a notice.
  open_on_lease,  ///< The cut was sized on the fleet's load. With no lease, only the notice goes.
  propose,        ///< It becomes a notice once other buses support it.
};

/// A cut through `rank`, which is the relay's own unless it is proposed.
struct LeadDecision {
  LeadAction action = LeadAction::propose;
  std::uint32_t rank = 0;
  double cut_mw = 0;
};

/// Decides, from a relay's own trace, whether it extends the cut.
class CutLeader {
 public:
  /// The references must outlive the leader.
  CutLeader(const SystemOptions& options, const DeficitEstimator& estimator,
            const TripControl& control, const SlowRound& slow_round);

  void handle_sample(const Sample& sample);

  /// Whether the newest sample is one at which the relay computes its estimate.
  bool is_evaluation_due(GridTime last_onset, bool is_in_scope) const;

  /// Applies the rules that act on the estimate.
  std::optional<LeadDecision> extend_cut(const LeadContext& context);

  /// Applies the rule that acts on the trend of frequency.
  std::optional<LeadDecision> run_slow_round(const LeadContext& context);

 private:
  /// How far frequency has fallen from nominal toward its minimum.
  double get_fall_share() const;

  /// Applies the rules that need no message.
  std::optional<LeadDecision> decide_locally(const LeadContext& context,
                                             const ShedPolicy& policy) const;

  /// Returns whether a round has just reached the relay.
  bool run_local_round(const LeadContext& context, const ShedPolicy& policy) const;

  /// The relays at the end of the cut may have a wider posterior than this one, or none.
  std::optional<LeadDecision> propose_cut(const LeadContext& context, const ConnectedCut& cut);

  /// Adds `step_mw` to the cut, or as much of it as the limit allows.
  std::optional<LeadDecision> add_step(const LeadContext& context, double step_mw);

  SystemOptions options_;
  const DeficitEstimator& estimator_;
  const TripControl& control_;
  const SlowRound& slow_round_;
  ShedHistory shed_history_;
  SwingRound swing_round_;
  double frequency_hz_ = 0;
  GridTime sample_time_ = distant_past;
  GridTime shallow_time_ = distant_past;  ///< The newest sample with under half the critical fall.
  GridTime gap_end_ = distant_past;       ///< The first sample after the newest gap.
  GridTime series_time_ = distant_past;   ///< The newest sample in a series of local rounds.
  GridTime surplus_onset_ = distant_past;
  double surplus_mw_ = 0;  ///< What slow rounds have added to the target for that loss.
  GridTime proposal_load_time_ = distant_past;
  std::uint32_t proposed_rank_ = 0;  ///< The highest that was sized on that load.
};

}  // namespace zomara
