#include "relay/decision/cut_leader.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace zomara {
namespace {

/// A cut through a long run of stuck breakers takes seconds, but must end with the incident.
constexpr Duration evaluation_duration = 9500ms;
constexpr std::array fixed_round_times = {120ms, 320ms, 560ms, 880ms, 1280ms, 1800ms, 2500ms};

constexpr Duration max_sample_gap = 2 * sample_period;
/// An older status would not show that the cut has already passed the proposed rank.
constexpr Duration max_proposal_load_age = 110ms;
/// Once frequency has fallen this share of the way to its minimum, local rounds wait for nothing.
constexpr double critical_fall_share = 0.6;
constexpr Duration max_spike_duration = 3 * sample_period;  ///< Of a phase jump.
/// The estimate of a less probable loss does not limit a slow round.
constexpr double min_limiting_probability = 0.5;

/// A cut through `position` that counts every lower rank.
LeadDecision make_tabled_cut(const ArmedPosition& position) {
  return {LeadAction::open, position.rank, position.preceding_mw + position.load_mw};
}

/// A cut through `rank` that counts what has opened and what follows notices.
LeadDecision make_connected_cut(LeadAction action, const FleetKnowledge& fleet,
                                std::uint32_t rank) {
  return {action, rank, fleet.get_opened_mw() + get_pending_size(fleet, rank + 1, 0).expected_mw};
}

/// A cut that adds `step_mw`, rounded up to a whole feeder, but ends no later than `own_rank`.
LeadDecision make_connected_step(const FleetKnowledge& fleet, std::uint32_t own_rank,
                                 double step_mw) {
  const std::uint32_t rank = find_last_rank_if(1, own_rank + 1, [&](std::uint32_t candidate) {
    return get_pending_size(fleet, candidate, 0).highest_mw < step_mw;
  });
  return make_connected_cut(rank == own_rank ? LeadAction::open_on_lease : LeadAction::propose,
                            fleet, rank);
}

std::optional<LeadDecision> make_step(const LeadContext& context, GridTime time, double step_mw) {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  if (fleet.has_current_load(now)) {
    return make_connected_step(fleet, position.rank, step_mw);
  }
  if (fleet.is_disconnected(now) &&
      position.get_threshold_mw() <
          local_cut.rounds.add_step(time, local_cut.unconditional.get_own_reach_mw(), step_mw)) {
    return LeadDecision{LeadAction::open_without_notice, position.rank};
  }
  return std::nullopt;
}

bool is_in_unconditional_cut(const LeadContext& context, const ShedPolicy& policy) {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  const bool has_load = fleet.has_current_load(now);
  // After a further loss, its notice would also open lower ranks that have returned since the
  // first. Only a status counts those, so a relay that expects one gives it time to arrive.
  if (fleet.get_opened_mw() > 0 && policy.get_estimate().last_onset > policy.get_estimate().onset &&
      !fleet.is_disconnected(now) && (has_load || policy.get_elapsed_time() < status_delay)) {
    return false;
  }
  ArmedPosition counted = position;
  const DeficitEstimate& estimate = policy.get_estimate();
  // An older status still shows them, unless the earlier cut was in progress.
  if (fleet.get_opened_mw() > 0 && estimate.last_onset > estimate.onset &&
      fleet.get_load_time() > estimate.last_onset - status_timeout &&
      fleet.get_notice_rank() == 0) {
    counted.preceding_mw =
        std::max(position.preceding_mw, local_cut.unconditional.get_offset_mw() +
                                            get_pending_size(fleet, position.rank, 0).highest_mw);
  }
  return local_cut.unconditional.covers_position(
      policy, counted, has_load && now - fleet.get_load_time() < status_delay);
}

}  // namespace

CutLeader::CutLeader(const SystemOptions& options, const DeficitEstimator& estimator,
                     const TripControl& control, const SlowRound& slow_round)
    : options_(options), estimator_(estimator), control_(control), slow_round_(slow_round) {}

void CutLeader::handle_sample(const Sample& sample) {
  frequency_hz_ = sample.frequency_hz;
  if (!(get_fall_share() > critical_fall_share / 2)) {
    shallow_time_ = sample.time;
  }
  if (sample.time - std::exchange(sample_time_, sample.time) > max_sample_gap) {
    gap_end_ = sample.time;
  }
}

double CutLeader::get_fall_share() const {
  return (options_.nominal_hz - frequency_hz_) / (options_.nominal_hz - options_.minimum_hz);
}

bool CutLeader::is_evaluation_due(GridTime last_onset, bool is_in_scope) const {
  const GridTime time = control_.get_sample_time();
  const Duration elapsed = time - last_onset;
  if (options_.use_fixed_rounds) {
    return std::find(fixed_round_times.begin(), fixed_round_times.end(), elapsed) !=
           fixed_round_times.end();
  }
  return elapsed < continuous_evaluation_duration || SwingRound::is_due(elapsed) ||
         (elapsed < evaluation_duration &&
          (elapsed % LocalRounds::tick_period == LocalRounds::tick_offset || !is_in_scope ||
           time - series_time_ <= max_sample_gap));
}

std::optional<LeadDecision> CutLeader::extend_cut(const LeadContext& context) {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  const DeficitEstimate* estimate = estimator_.get_estimate();
  if (estimate != nullptr) {
    local_cut.unconditional.record_estimate(control_.get_sample_time(), *estimate);
  }
  if (estimate == nullptr || !estimate->is_loss_confirmed) {
    return std::nullopt;
  }
  shed_history_.record_estimate(control_.get_sample_time(), *estimate);
  const ShedPolicy policy(*estimate, *position.header, control_.get_sample_time(),
                          surplus_onset_ == last_onset ? surplus_mw_ : 0);
  if (SwingRound::is_due(policy.get_elapsed_time())) {
    return add_step(context,
                    swing_round_.take_step_mw(policy, slow_round_, fleet.is_disconnected(now)));
  }
  // No estimate of the deficit justifies a cut above the steady band.
  if (std::min(frequency_hz_, slow_round_.get_mean_hz()) > options_.steady_maximum_hz) {
    return std::nullopt;
  }
  const std::optional<LeadDecision> decision = decide_locally(context, policy);
  series_time_ = local_cut.rounds.is_running() ? control_.get_sample_time() : series_time_;
  if (decision || !fleet.has_current_load(now)) {
    return decision;
  }
  const ConnectedCut cut(fleet, policy, local_cut, shed_history_, position.preceding_mw);
  if (cut.includes_rank(position.rank, position.load_mw)) {
    const bool needs_support = policy.get_elapsed_time() > first_cut_delay &&
                               !cut.is_overtaken(position.rank) &&
                               cut.needs_support(position.rank, position.load_mw);
    return make_connected_cut(needs_support ? LeadAction::propose : LeadAction::open_on_lease,
                              fleet, position.rank);
  }
  return propose_cut(context, cut);
}

std::optional<LeadDecision> CutLeader::propose_cut(const LeadContext& context,
                                                   const ConnectedCut& cut) {
  const FleetKnowledge& fleet = context.fleet;
  if (context.now - fleet.get_load_time() > max_proposal_load_age ||
      !cut.needs_proposal_from(context.position.rank)) {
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
  return make_connected_cut(LeadAction::propose, fleet, *rank);
}

std::optional<LeadDecision> CutLeader::decide_locally(const LeadContext& context,
                                                      const ShedPolicy& policy) const {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  local_cut.unconditional.update_loss(policy);
  local_cut.late_opening.update_loss(policy);
  if (run_local_round(context, policy)) {
    return LeadDecision{LeadAction::open_without_notice, position.rank};
  }
  // After a pause, a relay confirms the loss when other relays are already replacing it.
  if (!position.is_latched || gap_end_ >= policy.get_estimate().onset ||
      control_.has_run_late_since(policy.get_estimate().onset)) {
    return std::nullopt;
  }
  if (is_in_unconditional_cut(context, policy)) {
    // A relay that hears nothing may still be heard, and cannot count ranks that have returned.
    return local_cut.unconditional.get_offset_mw() > 0 && fleet.is_disconnected(now)
               ? LeadDecision{LeadAction::open_without_notice, position.rank}
               : make_tabled_cut(position);
  }
  // A burst of sags can look like a loss and its cut, which breaker positions then disprove.
  const bool is_cut_disproved = fleet.has_current_load(now) && fleet.get_opened_mw() == 0;
  if (!is_cut_disproved && !local_cut.rounds.is_running() &&
      local_cut.late_opening.is_due(policy, position)) {
    return LeadDecision{LeadAction::open_without_notice, position.rank};
  }
  return std::nullopt;
}

bool CutLeader::run_local_round(const LeadContext& context, const ShedPolicy& policy) const {
  auto& [unconditional, rounds, late_opening] = context.local_cut;
  const bool is_disconnected = context.fleet.is_disconnected(context.now);
  if (!context.fleet.has_current_load(context.now)) {
    unconditional.record_own_reach(policy, context.position);
  }
  const bool is_frequency_critical =
      get_fall_share() > critical_fall_share && sample_time_ - shallow_time_ > max_spike_duration;
  if (!rounds.advance_schedule({policy, context.position, unconditional, is_disconnected,
                                is_frequency_critical, gap_end_ >= policy.get_estimate().onset,
                                context.fleet.get_opened_mw() > 0})) {
    return false;
  }
  unconditional.record_round(rounds.get_reach_mw());
  return context.position.get_threshold_mw() < rounds.get_reach_mw();
}

std::optional<LeadDecision> CutLeader::run_slow_round(const LeadContext& context) {
  // The phase jump of a line fault lowers the mean of one half second by up to 0.17 Hz.
  const IncidentOnsets* onsets = estimator_.get_incident();
  Duration elapsed = control_.get_sample_time() - context.last_onset;
  if (onsets == nullptr || !onsets->is_loss_confirmed) {
    if (slow_round_.get_low_duration() < 1s) {
      return std::nullopt;
    }
    // A slow decline has no onset, and the estimator finds a new one again and again.
    elapsed = std::max(elapsed, SlowRound::first_round_delay + slow_round_.get_low_duration());
  }
  return add_step(context, slow_round_.compute_trend_step_mw(elapsed, *context.position.header));
}

std::optional<LeadDecision> CutLeader::add_step(const LeadContext& context, double step_mw) {
  const auto& [now, last_onset, position, fleet, local_cut] = context;
  const GridTime time = control_.get_sample_time();
  const DeficitEstimate* estimate = step_mw > 0 ? estimator_.get_estimate() : nullptr;
  if (estimate != nullptr && estimate->loss_probability > min_limiting_probability) {
    const ShedPolicy policy(*estimate, *position.header, time);
    const double missing_mw = policy.compute_missing().median_mw;
    const double uncovered_mw = missing_mw + policy.get_credit_mw();
    if (estimate->is_loss_confirmed && !fleet.is_disconnected(now) &&
        time - last_onset < evaluation_duration - status_period) {
      const ShedPolicy raised(*estimate, *position.header, time, step_mw);
      const double limit_mw = uncovered_mw + raised.get_tolerance_mw(position.load_mw);
      // The next evaluations shed it, and replace any relay that fails to.
      surplus_mw_ = std::max(0.0, std::min(step_mw, limit_mw) + position.load_mw / 2 +
                                      policy.get_discount_mw(position.load_mw) - missing_mw);
      surplus_onset_ = last_onset;
      return std::nullopt;
    }
    const double tolerance_mw = std::max(policy.get_tolerance_mw(position.load_mw),
                                         max_excess_share * policy.get_deficit_mw());
    step_mw = std::min(step_mw, uncovered_mw + tolerance_mw - position.load_mw);
  }
  return step_mw > 0 ? make_step(context, time, step_mw) : std::nullopt;
}

}  // namespace zomara
