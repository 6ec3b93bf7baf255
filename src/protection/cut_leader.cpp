#include "protection/cut_leader.hpp"

#include <algorithm>
#include <array>

namespace zomara {
namespace {

// Estimates change quickly at first, then slowly, and then only with the wander of load.
constexpr Duration evaluation_duration = 7000ms;
constexpr std::array fixed_round_times = {120ms, 320ms, 560ms, 880ms, 1280ms, 1800ms, 2500ms};

/// An older status would not show that the cut has already passed the proposed rank.
constexpr Duration max_proposal_load_age = 110ms;
/// Once frequency has fallen this share of the way to its minimum, local rounds wait for nothing.
constexpr double urgent_fall_share = 0.6;

constexpr Duration first_slow_round_delay = 3s;
constexpr Duration recovery_deadline = 9s;
constexpr Duration min_recovery_horizon = 3s;
constexpr double max_slow_step_share = 0.01;

/// A cut through `position` that counts every lower rank.
LeadDecision make_tabled_cut(const ArmedPosition& position) {
  return {position.rank, position.preceding_mw + position.load_mw, false};
}

/// A cut through `rank` that counts what has opened and what follows notices.
LeadDecision make_connected_cut(const FleetKnowledge& fleet, std::uint32_t rank) {
  return {rank,
          fleet.get_opened_mw() + get_pending_size(fleet.get_load(), rank + 1, 0).expected_mw};
}

}  // namespace

CutLeader::CutLeader(const SystemOptions& options, const DeficitEstimator& estimator,
                     const TripControl& control, const SlowRound& slow_round)
    : options_(options), estimator_(estimator), control_(control), slow_round_(slow_round) {}

bool CutLeader::is_evaluation_due(GridTime last_onset, bool is_in_scope) const {
  const GridTime time = control_.get_sample_time();
  const Duration elapsed = time - last_onset;
  if (options_.use_fixed_rounds) {
    return std::find(fixed_round_times.begin(), fixed_round_times.end(), elapsed) !=
           fixed_round_times.end();
  }
  return elapsed < continuous_evaluation_duration ||
         (elapsed < evaluation_duration &&
          (elapsed % LocalRounds::tick_period == LocalRounds::tick_offset || !is_in_scope));
}

std::optional<LeadDecision> CutLeader::extend_cut(const LeadContext& context) {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  // No estimate justifies a cut above the steady band.
  if (std::min(frequency_hz_, slow_round_.get_mean_hz()) > options_.steady_maximum_hz) {
    return std::nullopt;
  }
  const DeficitEstimate* estimate = estimator_.get_estimate();
  if (estimate == nullptr || !estimate->is_loss_confirmed) {
    return std::nullopt;
  }
  const GridTime time = control_.get_sample_time();
  const ShedPolicy policy(*estimate, *position.header, time);
  if (auto decision = decide_alone(context, policy)) {
    return decision;
  }
  if (!fleet.has_current_load(now)) {
    return std::nullopt;
  }
  const ConnectedCut cut(fleet, policy, local_cut);
  if (cut.includes_rank(position.rank, position.load_mw)) {
    return make_connected_cut(fleet, position.rank);
  }
  return propose_cut(context, cut);
}

std::optional<LeadDecision> CutLeader::propose_cut(const LeadContext& context,
                                                   const ConnectedCut& cut) {
  const FleetKnowledge& fleet = context.fleet;
  if (context.now - fleet.get_load_time() > max_proposal_load_age) {
    return std::nullopt;
  }
  if (std::exchange(proposal_load_time_, fleet.get_load_time()) != fleet.get_load_time()) {
    proposed_rank_ = 0;
  }
  const auto rank =
      cut.find_last_rank(std::max(fleet.get_notice_rank(), proposed_rank_), context.position.rank);
  if (!rank) {
    return std::nullopt;
  }
  proposed_rank_ = *rank;
  return make_connected_cut(fleet, *rank);
}

std::optional<LeadDecision> CutLeader::decide_alone(const LeadContext& context,
                                                    const ShedPolicy& policy) const {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  auto& [unconditional, rounds] = local_cut;
  unconditional.update_loss(policy);
  const bool is_urgent =
      frequency_hz_ < std::lerp(options_.nominal_hz, options_.minimum_hz, urgent_fall_share);
  if (rounds.advance_schedule({policy, unconditional.get_reach_mw(), position.load_mw,
                               fleet.is_disconnected(now), is_urgent})) {
    unconditional.record_round(rounds.get_reach_mw());
    if (position.get_threshold_mw() < rounds.get_reach_mw()) {
      return make_tabled_cut(position);
    }
  }
  if (!position.is_latched || control_.has_run_late_since(policy.get_estimate().onset)) {
    return std::nullopt;
  }
  if (unconditional.covers_position(policy, position, fleet.has_current_load(now))) {
    return make_tabled_cut(position);
  }
  if (!rounds.is_running() && is_late_opening_due(policy, position)) {
    return LeadDecision{.rank = position.rank, .needs_lease = false, .has_notice = false};
  }
  return std::nullopt;
}

std::optional<LeadDecision> CutLeader::run_slow_round(const LeadContext& context) const {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  const Duration elapsed = control_.get_sample_time() - last_onset;
  if (elapsed < first_slow_round_delay) {
    return std::nullopt;
  }
  const wire::TableHeader& header = *position.header;
  const Duration horizon = std::max(recovery_deadline - elapsed, min_recovery_horizon);
  const double step_mw =
      std::min(slow_round_.get_shortfall_mw(horizon, header.kinetic_energy_mw_s()),
               max_slow_step_share * header.load_mw());
  if (step_mw <= 0) {
    return std::nullopt;
  }
  if (fleet.is_disconnected(now)) {
    local_cut.rounds.set_reach(local_cut.get_reach_mw() + step_mw);
    return position.get_threshold_mw() < local_cut.get_reach_mw()
               ? std::optional(make_tabled_cut(position))
               : std::nullopt;
  }
  const double pending_mw = get_pending_size(fleet.get_load(), position.rank, 0).highest_mw;
  if (!fleet.has_current_load(now) || pending_mw >= step_mw) {
    return std::nullopt;
  }
  const LeadDecision decision = make_connected_cut(fleet, position.rank);
  if (const DeficitEstimate* estimate = estimator_.get_estimate()) {
    const ShedPolicy policy(*estimate, header, control_.get_sample_time());
    if (decision.cut_mw >= policy.get_deficit_mw() + policy.get_tolerance_mw(position.load_mw)) {
      return std::nullopt;
    }
  }
  return decision;
}

}  // namespace zomara
