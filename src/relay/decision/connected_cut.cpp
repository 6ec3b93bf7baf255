#include "relay/decision/connected_cut.hpp"

#include <algorithm>
#include <limits>

#include "relay/decision/load_profile.hpp"
#include "relay/decision/promise_odds.hpp"
#include "relay/decision/scope.hpp"

namespace zomara {
namespace {

/// Early in a census most awaited relays are healthy, and their signals are in transit.
constexpr double max_awaited_share = 0.08;
/// A top-up is proposed by relays within this share of the load past its end, unless it is late.
constexpr double proposer_load_share = 0.04;
constexpr Duration stall_delay = 400ms;
// If this share is still missing after this long, those relays may all have failed unnoticed.
constexpr double slow_missing_share = 0.12;
constexpr Duration slow_cut_delay = 180ms;
/// Unconditional cuts reach this share of the deficit if most relays overestimate it.
constexpr double overestimated_reach_share = 1.05;
/// A local round seldom opens every silent relay, so it may pass the limit, up to 110%.
constexpr double round_margin_share = 0.035;
// With more than the first share of the deficit in doubt, relief must wait anyway. The cut then
// leaves the second share for late openings.
constexpr double blocking_share = 0.14;
constexpr double late_opening_share = 0.04;
/// Tabled load can be this many times what a calibrated trace shows shed.
constexpr double max_shed_error_ratio = 1.1;
/// More than a cut-off relay takes, and within the limit even if the median is 50% too high.
constexpr double uncalibrated_share = 0.72;
/// Up to this share of its deficit, one bus may extend a notice whose breakers have yet to open.
constexpr double unsupported_share = 0.94;

double get_load_in_range_mw(const wire::LoadProfile& profile, const RankingRange& range) {
  return std::max(
      0.0, get_load_below_mw(profile, range.end_mw) - get_load_below_mw(profile, range.begin_mw));
}

double get_unobserved_mw(const wire::FleetLoad& load, const RankingRange& range) {
  if (range.is_empty()) {
    return 0;
  }
  const wire::LoadProfile& unobserved = load.silent_unobserved();
  // An unobserved relay that had a lease is listed at 0, whatever its rank.
  return std::min(get_load_below_mw(unobserved, range.end_mw),
                  get_load_below_mw(unobserved, unobserved.bin_width()) +
                      get_load_in_range_mw(unobserved, range));
}

/// The silent load in `range` that can open only on its own estimate.
double get_unleased_mw(const wire::FleetLoad& load, const RankingRange& range) {
  const wire::LoadProfile& unobserved = load.silent_unobserved();
  return get_load_in_range_mw(load.silent_closed(), range) +
         get_load_in_range_mw(unobserved,
                              range.intersect_with({unobserved.bin_width(), range.end_mw}));
}

/// How far a cut may pass the limit because whole substations are unheard. Their load beyond the
/// promised share opens only if they reconnect at once, or are cut off and overestimate the loss.
double get_lost_substation_margin_mw(const wire::FleetLoad& load, const ShedPolicy& policy,
                                     const RankingRange& uncertain) {
  const double lower_mw = policy.compute_total().lower_mw;
  if (lower_mw < policy.get_large_loss_mw() || policy.get_estimate().loss_count > 1) {
    return 0;
  }
  const double promised_mw = promised_share * policy.get_deficit_mw();
  const RankingRange unobserved{std::max(promised_mw, uncertain.begin_mw), uncertain.end_mw};
  return std::min(round_margin_share * lower_mw,
                  get_load_in_range_mw(load.overdue(), {promised_mw, lower_mw}) +
                      get_load_in_range_mw(load.silent_unobserved(), unobserved));
}

/// Limits the first cut for a small loss, until breaker positions have calibrated its estimate.
double get_max_uncalibrated_mw(const FleetKnowledge& fleet, const ShedPolicy& policy) {
  const double opened_mw = fleet.get_opened_after_mw(policy.get_estimate().last_onset +
                                                     breaker_confirmation_time - sample_period);
  const double loss_mw = policy.get_deficit_mw() - policy.get_estimate().shed_mw + opened_mw;
  const bool is_limited = loss_mw < policy.get_large_loss_mw() &&
                          opened_mw < calibrating_share * loss_mw &&
                          policy.get_elapsed_time() < stall_delay;
  return is_limited ? uncalibrated_share * loss_mw - opened_mw
                    : std::numeric_limits<double>::infinity();
}

/// The closed load that the notice in the newest status tells to open.
double get_notified_mw(const FleetKnowledge& fleet) {
  return get_load_below_mw(fleet.get_load().following(), fleet.get_notice_rank());
}

/// The load under the notice that the trace shows open, but the status still lists as following.
double get_unreported_mw(const FleetKnowledge& fleet, const ShedPolicy& policy,
                         const ShedHistory& history) {
  const GridTime reported = fleet.get_reported_time();
  const double later_mw = history.get_share_after(reported) * policy.compute_total().lower_mw;
  return std::max(0.0, std::min({later_mw - fleet.get_opened_after_mw(reported),
                                 policy.get_estimate().shed_mw - fleet.get_opened_mw(),
                                 get_notified_mw(fleet)}));
}

}  // namespace

ConnectedCut::ConnectedCut(const FleetKnowledge& fleet, const ShedPolicy& policy,
                           const LocalCut& local_cut, const ShedHistory& history,
                           double own_preceding_mw)
    : fleet_(fleet), policy_(policy), cut_mw_(fleet.get_opened_mw() - fleet.get_switched_mw()) {
  const GridTime time = policy.get_estimate().last_onset + policy.get_elapsed_time();
  const double opened_mw = fleet.get_opened_mw();
  // An operator sheds load for another reason, so the cut still has to cover the whole loss.
  const Shortfall missing = policy.compute_missing().subtract_load(-fleet.get_switched_mw(), 0);
  missing_mw_ = missing.median_mw;
  // The edge of a sag can hide openings from the trace for a few samples.
  const double unseen_mw =
      std::max(fleet.get_opened_after_mw(time),
               opened_mw - max_shed_error_ratio * policy.get_estimate().shed_mw);
  const double correction_mw = unseen_mw - get_unreported_mw(fleet, policy, history);
  max_pending_mw_ =
      std::min(missing_mw_ + 2 * policy.get_estimate().missing_mw.get_sigma_mw() - correction_mw,
               get_max_uncalibrated_mw(fleet, policy));
  subtract_silent_load(local_cut, missing.subtract_load(correction_mw, 0), own_preceding_mw);
}

void ConnectedCut::subtract_silent_load(const LocalCut& local_cut, const Shortfall& missing,
                                        double own_preceding_mw) {
  const wire::FleetLoad& load = fleet_.get_load();
  const GridTime settled_time = fleet_.get_settled_time();
  const Shortfall total = policy_.compute_total();
  // The limit binds at the lower bound of the deficit, so silent relays are predicted there too.
  // Until openings have raised that bound, it is far enough below their estimates.
  const double usual_end_mw = max_unconditional_share * total.lower_mw;
  const bool is_calibrated = fleet_.get_opened_mw() > calibrating_share * policy_.get_deficit_mw();
  const RankingRange unconditional = local_cut.unconditional.get_uncertain_range(
      policy_, is_calibrated ? overestimated_reach_share * total.lower_mw : usual_end_mw,
      settled_time);
  const RankingRange rounds = local_cut.rounds.get_uncertain_range(policy_, settled_time);
  // To wait for a higher rank would break the order if that rank opened.
  const RankingRange uncertain =
      unconditional.join_with(rounds).intersect_with({0, own_preceding_mw});
  const RankingRange unobserved =
      unconditional.intersect_with({0, usual_end_mw}).join_with(rounds).intersect_with(uncertain);
  const double closed_mw = get_load_in_range_mw(load.silent_closed(), uncertain);
  const double lost_margin_mw = get_lost_substation_margin_mw(load, policy_, unobserved);
  // Only the trace shows whether unobserved breakers have opened.
  by_breakers_ = total.subtract_load(
      cut_mw_ + get_load_below_mw(load.silent_unobserved(), policy_.get_deficit_mw()),
      closed_mw - lost_margin_mw);
  const double first_ranks_mw = get_unleased_mw(
      load, uncertain.intersect_with({0, UnconditionalCut::certain_share * total.lower_mw}));
  const double margin_mw = round_margin_share * total.lower_mw;
  const double absent_mw =
      unconditional.is_empty()
          ? margin_mw
          : local_cut.unconditional.get_absent_mw(policy_, first_ranks_mw,
                                                  fleet_.get_traced_time()) +
                std::min(margin_mw, get_load_in_range_mw(load.silent_closed(),
                                                         {usual_end_mw, uncertain.end_mw}));
  const double silent_mw = closed_mw + get_unobserved_mw(load, unobserved);
  const double doubtful_mw = silent_mw - std::max(lost_margin_mw, std::min(absent_mw, silent_mw));
  const double reserved_mw = is_calibrated && doubtful_mw > blocking_share * total.lower_mw
                                 ? late_opening_share * total.lower_mw
                                 : 0;
  by_breakers_ = by_breakers_.subtract_load(0, reserved_mw);
  by_trace_ = missing.subtract_load(0, doubtful_mw + reserved_mw);
}

bool ConnectedCut::includes_rank(std::uint32_t rank, double feeder_mw) const {
  const CutSize cut = get_pending_size(fleet_, rank, feeder_mw);
  const double tolerance_mw = policy_.get_tolerance_mw(feeder_mw);
  // Each account is a check on the other, in case a status or the trace is wrong.
  if (cut_mw_ + cut.expected_mw > policy_.get_deficit_mw() + tolerance_mw ||
      cut.expected_mw > max_pending_mw_) {
    return false;
  }
  // A relay that was cut off as it opened could send no notice, but its neighbours see its breaker.
  if (is_overtaken(rank) && cut.expected_mw < by_breakers_.median_mw &&
      cut.highest_mw < by_breakers_.lower_mw + tolerance_mw) {
    return true;
  }
  return policy_.allows_cut(by_trace_, cut) || (policy_.allows_cut(by_breakers_, cut) &&
                                                missing_mw_ > policy_.get_discount_mw(feeder_mw));
}

bool ConnectedCut::includes_other_rank(std::uint32_t rank) const {
  const wire::LoadProfile& following = fleet_.get_load().following();
  return includes_rank(rank,
                       get_load_below_mw(following, rank) - get_load_below_mw(following, rank - 1));
}

bool ConnectedCut::needs_support(std::uint32_t rank, double feeder_mw) const {
  const CutSize cut = get_pending_size(fleet_, rank, 0);
  const bool is_far_from_limit =
      fleet_.get_opened_mw() + cut.expected_mw < unsupported_share * policy_.get_deficit_mw();
  const double supported_mw = is_far_from_limit ? get_notified_mw(fleet_) : 0;
  return cut.highest_mw - supported_mw > policy_.get_tolerance_mw(feeder_mw) / 2;
}

bool ConnectedCut::needs_proposal_from(std::uint32_t own_rank) const {
  const bool is_slow = policy_.get_elapsed_time() >= slow_cut_delay &&
                       missing_mw_ > slow_missing_share * policy_.get_deficit_mw();
  const double load_share = proposer_load_share + (is_slow ? failed_load_share : 0);
  // The first cut must reach as far as the best-informed bus allows a cut-off relay to.
  return fleet_.get_opened_mw() == 0 || policy_.get_elapsed_time() > stall_delay ||
         get_load_below_mw(fleet_.get_load().following(), own_rank) <
             missing_mw_ + load_share * policy_.get_header().load_mw();
}

std::optional<std::uint32_t> ConnectedCut::find_last_rank(std::uint32_t known_rank,
                                                          std::uint32_t own_rank) const {
  const std::uint32_t last_rank = find_last_rank_if(
      known_rank, own_rank, [&](std::uint32_t rank) { return includes_other_rank(rank); });
  const wire::LoadProfile& following = fleet_.get_load().following();
  return get_load_below_mw(following, last_rank) > get_load_below_mw(following, known_rank)
             ? std::optional(last_rank)
             : std::nullopt;
}

CutSize get_pending_size(const FleetKnowledge& fleet, std::uint32_t rank, double feeder_mw) {
  const wire::FleetLoad& load = fleet.get_load();
  const double following_mw = get_load_below_mw(load.following(), rank - 1);
  const double awaited_mw = get_load_below_mw(load.awaited(), rank - 1);
  // The overdue load among the opened ranks keeps its allowance as their breakers open.
  const double opened_mw = fleet.get_opened_mw();
  const double overdue_mw =
      std::min(get_load_below_mw(load.overdue(), opened_mw), max_awaited_share * opened_mw);
  const double silent_mw = std::min(awaited_mw, max_awaited_share * following_mw + overdue_mw);
  return {following_mw - silent_mw + feeder_mw / 2, following_mw + feeder_mw, feeder_mw};
}

}  // namespace zomara
