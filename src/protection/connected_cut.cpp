#include "protection/connected_cut.hpp"

#include <algorithm>
#include <numeric>

#include "protection/load_profile.hpp"

namespace zomara {
namespace {

constexpr Duration stall_delay = 400ms;

constexpr Duration min_evidence_time = 40ms;

/// Early in a census most awaited relays are healthy, and their signals are in transit.
constexpr double max_awaited_share = 0.08;

}  // namespace

std::optional<double> ConnectedCut::find_cut_mw(GridTime now, const ShedPolicy& policy,
                                                const LocalCut& local_cut,
                                                const ArmedPosition& position) const {
  if (!fleet_.has_current_load(now)) {
    return std::nullopt;
  }
  CutSize pending = get_pending_size(position);
  const double opened_mw = fleet_.get_opened_mw();
  if (opened_mw + pending.expected_mw > policy.get_limit_mw() ||
      policy.contradicts_top_up(pending.expected_mw)) {
    return std::nullopt;
  }
  pending.highest_mw += get_unsettled_mw(load_.silent_closed(), policy, local_cut);
  const double unobserved_mw =
      get_load_below_mw(load_.silent_unobserved(), policy.get_unconditional_bound_mw(0s));
  const CutSize whole = {opened_mw + pending.expected_mw + unobserved_mw,
                         opened_mw + pending.highest_mw + unobserved_mw};
  // A relay that was cut off as it opened could send no notice, but its neighbours see its breaker.
  const bool restores_order = position.rank < load_.newly_opened_rank() &&
                              whole.expected_mw < policy.get_deficit_mw() &&
                              whole.highest_mw < policy.get_limit_mw();
  // Only the trace shows whether unobserved breakers have opened.
  pending.highest_mw += get_unsettled_mw(load_.silent_unobserved(), policy, local_cut);
  const double unseen_mw =
      fleet_.get_opened_after_mw(fleet_.get_last_onset() + policy.get_elapsed_time());
  pending.expected_mw += unseen_mw;
  pending.highest_mw += unseen_mw;
  if (restores_order || policy.allows_cut(whole) || policy.allows_top_up(pending)) {
    return whole.expected_mw + position.load_mw / 2;
  }
  return std::nullopt;
}

std::optional<ArmedPosition> ConnectedCut::find_stalled_position(GridTime now,
                                                                 const ShedPolicy& policy,
                                                                 const LocalCut& local_cut,
                                                                 ArmedPosition position) const {
  if (policy.get_elapsed_time() < stall_delay || !policy.is_under_shed()) {
    return std::nullopt;
  }
  std::optional<ArmedPosition> stalled;
  std::uint32_t low_rank = 0;
  for (std::uint32_t high_rank = position.rank; high_rank - low_rank > 1;) {
    position.rank = std::midpoint(low_rank, high_rank);
    const double following_mw = get_load_below_mw(load_.following(), position.rank);
    position.load_mw = following_mw - get_load_below_mw(load_.following(), position.rank - 1);
    if (find_cut_mw(now, policy, local_cut, position)) {
      low_rank = position.rank;
      stalled = following_mw > 0 ? std::optional(position) : std::nullopt;
    } else {
      high_rank = position.rank;
    }
  }
  return stalled;
}

std::optional<double> ConnectedCut::find_slow_cut_mw(GridTime now, double step_mw, double limit_mw,
                                                     const ArmedPosition& position) const {
  const double pending_mw = get_pending_size(position).highest_mw;
  const double cut_mw = fleet_.get_opened_mw() + pending_mw;
  if (fleet_.has_current_load(now) && pending_mw - position.load_mw < step_mw &&
      cut_mw < limit_mw) {
    return cut_mw;
  }
  return std::nullopt;
}

CutSize ConnectedCut::get_pending_size(const ArmedPosition& position) const {
  const double following_mw = get_load_below_mw(load_.following(), position.rank - 1);
  const double awaited_mw = get_load_below_mw(load_.awaited(), position.rank - 1);
  const double silent_mw = std::min(awaited_mw, max_awaited_share * following_mw);
  return {following_mw - silent_mw + position.load_mw / 2, following_mw + position.load_mw};
}

double ConnectedCut::get_unsettled_mw(const wire::LoadProfile& silent, const ShedPolicy& policy,
                                      const LocalCut& local_cut) const {
  const Duration elapsed = fleet_.get_settled_time() - fleet_.get_last_onset();
  // A relay that stayed closed for an earlier loss may still open for this one.
  const double settled_mw =
      elapsed < min_evidence_time
          ? 0
          : local_cut.get_unconditional_mw_at(fleet_.get_last_onset() + elapsed);
  return std::max(
      0.0, get_load_below_mw(silent, local_cut.scale_to_newest_loss(
                                         policy.get_unconditional_bound_mw(elapsed), policy)) -
               get_load_below_mw(silent, settled_mw));
}

}  // namespace zomara
