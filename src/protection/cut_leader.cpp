#include "protection/cut_leader.hpp"

#include <algorithm>
#include <array>
#include <limits>

namespace zomara {
namespace {

// Estimates change quickly at first, then slowly, and then only with the wander of load.
constexpr Duration evaluation_duration = 7000ms;
constexpr std::array fixed_round_times = {120ms, 320ms, 560ms, 880ms, 1280ms, 1800ms, 2500ms};

constexpr Duration first_slow_round_delay = 3s;
constexpr Duration recovery_deadline = 9s;
constexpr Duration min_recovery_horizon = 3s;
constexpr double max_slow_step_share = 0.01;

/// A cut through `position` that counts every lower rank.
LeadDecision make_tabled_cut(const ArmedPosition& position) {
  return {position.rank, position.preceding_mw + position.load_mw, false};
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
          (time.time_since_epoch() % slow_evaluation_period == 0s || !is_in_scope));
}

std::optional<LeadDecision> CutLeader::extend_cut(const LeadContext& context) const {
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
  local_cut.extend_unconditional_cut(time, policy);
  if (fleet.is_disconnected(time)) {
    local_cut.run_round(
        time, policy, fleet.get_opened_mw(),
        (options_.nominal_hz - frequency_hz_) / (options_.nominal_hz - options_.minimum_hz));
  } else {
    local_cut.stop_rounds();
  }

  const bool is_unconditional = position.is_latched &&
                                position.preceding_mw < local_cut.get_unconditional_mw() &&
                                !control_.has_run_late_since(estimate->last_onset);
  if (is_unconditional ||
      (local_cut.has_rounds() && position.get_threshold_mw() < local_cut.get_reach_mw())) {
    return make_tabled_cut(position);
  }
  if (const auto cut_mw = ConnectedCut(fleet).find_cut_mw(now, policy, local_cut, position)) {
    return LeadDecision{position.rank, *cut_mw};
  }
  if (const auto stalled =
          ConnectedCut(fleet).find_stalled_position(now, policy, local_cut, position)) {
    return LeadDecision{
        stalled->rank,
        ConnectedCut(fleet).find_cut_mw(now, policy, local_cut, *stalled).value_or(0)};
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
    local_cut.extend_reach(step_mw);
    if (position.get_threshold_mw() < local_cut.get_reach_mw()) {
      return make_tabled_cut(position);
    }
    return std::nullopt;
  }
  const DeficitEstimate* estimate = estimator_.get_estimate();
  const double limit_mw =
      estimate != nullptr ? ShedPolicy(*estimate, header, control_.get_sample_time()).get_limit_mw()
                          : std::numeric_limits<double>::infinity();
  if (const auto cut_mw = ConnectedCut(fleet).find_slow_cut_mw(now, step_mw, limit_mw, position)) {
    return LeadDecision{position.rank, *cut_mw};
  }
  return std::nullopt;
}

}  // namespace zomara
