#include "concentrator/decision/cut_planner.hpp"

#include <numeric>

#include "common/protocol/table_orders.hpp"
#include "concentrator/decision/shed_bound.hpp"
#include "concentrator/decision/silent_reservation.hpp"
#include "concentrator/decision/split_rules.hpp"

namespace zomara {
namespace {

using Phase = IncidentDeficit::Phase;

/// The lower bound is this many standard deviations under the estimate, a risk of 1 in 160.
constexpr double bound_sigmas = 2.5;

/// Once the estimate no longer improves, an under-shed is final too, and a risk of 1 in 6 is taken.
constexpr double final_bound_sigmas = 1;
constexpr int final_estimate_count = count_samples(4s);

/// Relief is 90% of the true loss. This share of the estimate leaves half of the rest for its
/// error.
constexpr double relief_share = 0.95;

/// Governors that have responded before the cut overshoot and swing back, which a later opening
/// damps. Up to this share of the cut therefore waits, until this long before the incident ends.
constexpr double max_postponed_share = 0.07;
constexpr int completion_count = count_samples(2200ms);

/// A smaller shortfall than this share of the deficit is worth no further round.
constexpr double min_shortfall_share = 0.03;

/// An order that becomes active does not apply to a loss that is being shed.
constexpr Duration order_hold_time = 2s;

/// The balance needs about this long to halve a wide error.
constexpr double correction_time_s = 1.2;

/// A feeder that a round has excluded as unheard is added if it is heard within this time.
constexpr int readmission_count = count_samples(200ms);

/// Unread breakers open over about this many samples.
constexpr int unread_spread_count = count_samples(500ms);

constexpr int evaluation_period_count = count_samples(100ms);

/// How much more than its tabled load a cut of `cut_mw` may remove.
double sum_error_mw(std::span<const LedgerEntry> entries, double cut_mw, bool has_reservation) {
  double error_mw = 0;
  for (const LedgerEntry& entry : entries) {
    if (entry.state == FeederState::silent && !has_reservation) {
      continue;
    }
    error_mw += cut_mw > 0 ? entry.error_mw : 0;
    cut_mw -= entry.load_mw;
  }
  return error_mw;
}

/// A load's error shows within the few samples of its opening, and an unread opening at any time.
UnreadLoad sum_unread_load(std::span<const LedgerEntry> entries, std::optional<double> reach_mw) {
  UnreadLoad load;
  double unread_mw = 0;
  double change_mw = 0;
  visit_cut(entries, reach_mw, [&](const LedgerEntry& entry, bool /*is_reserved*/) {
    change_mw += entry.is_moving ? entry.change_mw : 0;
    if (entry.is_unread && entry.load_mw > 0) {
      unread_mw += entry.load_mw;
      load.bus_mw[to_index(entry.bus)] += entry.load_mw;
    }
  });
  load.drift_mw = std::hypot(unread_mw / std::sqrt(unread_spread_count), change_mw / 2);
  return load;
}

/// The load that a cut leaves to relays that may not open it: the late and the reserved.
double sum_uncertain_mw(std::span<const LedgerEntry> entries, std::optional<double> reach_mw) {
  const CutProgress progress = sum_progress(entries, reach_mw);
  double uncertain_mw = progress.possible_mw - progress.expected_mw;
  for (const LedgerEntry& entry : entries) {
    uncertain_mw += entry.state == FeederState::late ? std::max(entry.load_mw, 0.0F) : 0;
  }
  return uncertain_mw;
}

/// Adjacent ranks can share a cause of failure. Returns the load of the stuck breakers at the end
/// of the cut, beyond the one that chance explains, because as much again may be stuck after them.
double sum_stuck_run_mw(std::span<const LedgerEntry> entries) {
  double run_mw = 0;
  bool is_in_run = false;
  for (const LedgerEntry& entry : entries) {
    if (entry.state == FeederState::stuck) {
      run_mw += std::exchange(is_in_run, true) ? entry.load_mw : 0;
    } else if (entry.state == FeederState::open || entry.state == FeederState::opening) {
      run_mw = 0;
      is_in_run = false;
    }
  }
  return run_mw;
}

/// The change of an unheard load is about one standard deviation, so this is two.
double sum_load_error_mw(std::span<const LedgerEntry> entries) {
  double error_mw = 0;
  for (const LedgerEntry& entry : entries) {
    error_mw += entry.state == FeederState::open ? 2 * entry.change_mw : 0;
  }
  return error_mw;
}

}  // namespace

void CutPlanner::update_incident(const DeficitEstimator& estimator) {
  const double released_mw = incident_.released_mw;
  incident_ = account_.advance_incident(estimator, load_error_mw_);
  if (incident_.released_mw > released_mw + estimator.get_resolution_mw()) {
    release_index_ = estimator.get_newest_index();
  }
  if (top_up_ && estimator.get_newest_index() - top_up_->index > ShedSchedule::incident_count) {
    top_up_.reset();
  }
}

bool CutPlanner::is_disturbed(const DeficitEstimator& estimator) const {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  return incident_.phase != Phase::steady || top_up_ || incident_.unreleased.mw > 0 ||
         (!steps.empty() && !steps.back().is_final) ||
         estimator.get_trace().get_sustained_deviation_hz() < -schedule_.low_fall_hz / 2;
}

bool CutPlanner::has_new_loss(const DeficitEstimator& estimator) const {
  return estimator.get_newest_index() == release_index_;
}

bool CutPlanner::is_deficit_due(const DeficitEstimator& estimator) const {
  const double min_mw = begins_with_split(estimator, incident_)
                            ? get_min_import_mw(estimator, schedule_)
                            : estimator.get_resolution_mw() / (incident_.unit ? 1 : 2);
  return incident_.phase == Phase::shedding && incident_.released_mw >= min_mw &&
         estimator.get_newest_index() + round_trip_count_ - incident_.last_index <=
             ShedSchedule::incident_count - schedule_.get_settling_count();
}

void CutPlanner::adjust_batteries(const DeficitEstimator& estimator, double shed_mw,
                                  BatteryRelief& batteries) {
  const bool is_due = is_deficit_due(estimator);
  const bool has_top_up = top_up_ && top_up_->first_index == get_first_index();
  double target_mw = has_top_up ? top_up_->total_mw : 0;
  if (is_due) {
    const wire::TableHeader& header = estimator.get_header();
    target_mw = std::max(target_mw, incident_.net.mean_mw -
                                        header.reserve_credit() * header.dependable_reserve_mw());
  } else if (batteries.get_lost_mw() > 0) {
    target_mw = has_top_up && incident_.phase != Phase::shedding
                    ? target_mw
                    : std::max(target_mw, shed_mw + batteries.get_lost_mw());
    top_up_ = {get_first_index(), estimator.get_newest_index(), target_mw};
  } else if (!has_fresh_top_up(estimator.get_newest_index())) {
    return;
  }
  // The estimate's noise and the size of the last feeder move no battery.
  if (target_mw - shed_mw > min_shortfall_share / 3 * target_mw) {
    batteries.raise_relief(target_mw - shed_mw);
    return;
  }
  // Any amount up to the loss is right after a drop of load, so only a high frequency gives way to
  // one.
  const bool is_high = estimator.get_trace().get_sustained_deviation_hz() >
                       options_.steady_maximum_hz - options_.nominal_hz;
  target_mw += is_high ? 0 : std::max(0.0, incident_.released_mw - incident_.read_net.mean_mw);
  if (const double high_mw = target_mw + final_bound_sigmas * incident_.net.sigma_mw;
      is_due && shed_mw > std::max(high_mw, std::midpoint(target_mw, add_tolerance(target_mw)))) {
    batteries.lower_relief(shed_mw - high_mw, get_first_index());
  }
}

CutRequest CutPlanner::request_deficit(const DeficitEstimator& estimator,
                                       std::span<const LedgerEntry> entries) const {
  const SampleIndex age = estimator.get_newest_index() - incident_.last_index;
  const double deficit_mw = incident_.released_mw;
  CutRequest request{.order_limit_mw =
                         incident_.phase == Phase::steady
                             ? 0
                             : add_tolerance(incident_.net.mean_mw + incident_.held_mw)};
  // Any amount up to a loss that has partly returned is right. It is spent only to keep the order
  // behind a cut-off relay, and only as far as its surplus is safe.
  request.order_limit_mw += std::min(
      incident_.recovered_mw, schedule_.get_safe_surplus_mw(estimator.get_swing_model().get_inertia(
                                  estimator.get_newest_index())) /
                                  2);
  if (!is_deficit_due(estimator)) {
    // Relief that batteries hand back is negative progress, and no shortfall.
    request.target_mw = std::min(0.0, sum_progress(entries, std::nullopt).expected_mw);
    return request;
  }
  // The nearer frequency is to its minimum, the less of the cut can wait for a better estimate.
  const double margin_hz = forecast_margin_hz(
      estimator, incident_, sum_progress(entries, std::nullopt).expected_mw, options_);
  const double tolerable_mw =
      estimator.get_swing_model().get_inertia(estimator.get_newest_index()) *
      std::max(margin_hz, 0.0) / correction_time_s;
  const SilentReservation reservation =
      reserve_silent_load(estimator.get_newest_index(), estimator.get_header().load_mw(), incident_,
                          entries, schedule_);
  // Relays that run may still open after they have been replaced.
  const bool may_postpone =
      (incident_.release_index - incident_.last_index > ShedSchedule::max_fault_count ||
       reservation.is_block_running) &&
      age < ShedSchedule::incident_count - completion_count;
  const wire::TableHeader& header = estimator.get_header();
  // Once frequency shows what an island lacks, the rule for recovery adds that instead.
  const double extra_mw = age < final_estimate_count ? incident_.extra_mw : 0;
  request.target_mw = incident_.net.mean_mw + extra_mw -
                      std::clamp(tolerable_mw - incident_.net.sigma_mw, 0.0,
                                 may_postpone ? max_postponed_share * deficit_mw : 0) -
                      header.reserve_credit() * header.dependable_reserve_mw();
  // Packet loss makes a few relays late, and to exclude those breaks the order for no gain.
  // Late relays may be cut off and open too, and the rest of the cut slows the fall without them.
  if (margin_hz <= 0 &&
      forecast_margin_hz(estimator, incident_,
                         incident_.net.mean_mw - sum_uncertain_mw(entries, reservation.reach_mw),
                         options_) <= 0) {
    request.max_late_mw = min_shortfall_share * deficit_mw;
  }
  // To replace relays that run is a certain over-shed, which justifies half of the safety margin.
  if (margin_hz > (reservation.is_block_running ? -get_safety_margin_hz(options_) / 2 : 0)) {
    request.reach_mw = reservation.reach_mw;
  }
  if (is_replacement_unsafe(estimator, incident_, entries, schedule_)) {
    request.reach_mw = deficit_mw;
  }
  const CutProgress progress = sum_progress(entries, request.reach_mw);
  // While unread load is reserved, that covers what it has opened. The tolerance applies to all of
  // the cut.
  const PowerEstimate& net = request.reach_mw ? incident_.read_net : incident_.net;
  const double sigmas = std::clamp(tolerable_mw / (net.sigma_mw + 1e-9) - 1, final_bound_sigmas,
                                   age < final_estimate_count ? bound_sigmas : final_bound_sigmas);
  const auto compute_limit_mw = [&](double sigma_count) {
    return add_tolerance(deficit_mw - sigma_count * net.sigma_mw) - (deficit_mw - net.mean_mw);
  };
  request.limit_mw = compute_limit_mw(sigmas);
  // Unheard load passes this limit only if the estimate is too high, and its relays all run, and
  // they oversize the loss too.
  request.relief_mw = relief_share * net.mean_mw;
  request.relief_limit_mw = compute_limit_mw(final_bound_sigmas);
  // To replace silent load in advance risks an over-shed, and gains only relief or needed time.
  if (progress.reserved_mw > 0 && reservation.is_block_running) {
    request.limit_mw = net.mean_mw - sigmas * net.sigma_mw;
    request.relief_mw = 0;
  } else if (progress.reserved_mw > 0 && progress.reserved_mw < 2 * tolerable_mw &&
             is_under_shed(request.relief_limit_mw - progress.reserved_mw, net.mean_mw)) {
    request.limit_mw = std::min(request.limit_mw, net.mean_mw);
    request.relief_mw = 0;
  }
  const double error_mw = std::min(sum_error_mw(entries, deficit_mw, request.reach_mw.has_value()),
                                   add_tolerance(deficit_mw) - deficit_mw);
  request.limit_mw -= error_mw;
  request.relief_limit_mw -= error_mw;
  if (threatens_collapse(estimator, incident_, entries, schedule_)) {
    request.target_mw = net.mean_mw + get_survivable_surplus_mw(estimator, schedule_);
  }
  if (progress.expected_mw > 0 &&
      request.target_mw - progress.expected_mw < min_shortfall_share * deficit_mw) {
    request.target_mw = 0;
  } else {
    request.target_mw += sum_stuck_run_mw(entries);
  }
  // Where neighbours report the relays that have stopped, the reserved ones run, and will open.
  if (progress.reserved_mw > 0 && progress.reserved_mw < 2 * tolerable_mw &&
      request.relief_mw > 0 && std::ranges::any_of(entries, &LedgerEntry::is_stopped)) {
    request.target_mw = std::min(
        request.target_mw, std::max(request.relief_mw, request.target_mw - progress.reserved_mw));
  }
  return request;
}

void CutPlanner::measure_top_up(const DeficitEstimator& estimator, ShedSoFar shed) {
  shed.unseen_onset = top_up_ ? top_up_->unseen_onset : std::nullopt;
  if (const double mw = size_frequency_need_mw(estimator, incident_, shed, schedule_); mw > 0) {
    top_up_ = {get_first_index(), estimator.get_newest_index(), shed.mw + shed.shortfall_mw + mw,
               top_up_ ? shed.unseen_onset : find_unseen_onset(estimator.get_trace(), schedule_)};
  }
}

bool CutPlanner::has_fresh_top_up(SampleIndex now) const {
  return top_up_ && top_up_->first_index == get_first_index() &&
         now - top_up_->index < ShedSchedule::max_fault_count;
}

/// Raises `request` to what frequency needs. Returns whether that is more.
bool CutPlanner::request_top_up(SampleIndex now, CutRequest& request) const {
  if (!has_fresh_top_up(now) || top_up_->total_mw < request.target_mw) {
    return false;
  }
  request.target_mw = top_up_->total_mw;
  request.limit_mw = std::max(request.limit_mw, top_up_->total_mw + max_excess_mw / 2);
  return true;
}

SampleIndex CutPlanner::get_first_index() const {
  return top_up_ && incident_.phase != Phase::shedding
             ? std::min(incident_.first_index, top_up_->first_index)
             : incident_.first_index;
}

std::optional<wire::IncidentSummary> CutPlanner::plan_round(GridTime now,
                                                            const DeficitEstimator& estimator,
                                                            const ShedLedger& ledger,
                                                            const std::vector<bool>& has_feeder,
                                                            BatteryRelief& batteries) {
  round_trip_count_ =
      2 * std::max<SampleIndex>(to_sample_index(now) - estimator.get_newest_index(), 0);
  const GridTime onset = to_sample_time(incident_.last_index);
  const GridTime order_time = now - onset < order_hold_time ? onset : now;
  const std::uint64_t order_id = get_active_order(estimator.get_header(), order_time).order_id();
  const auto list_feeders = [&](SampleIndex first_index) {
    std::vector<LedgerEntry> entries = ledger.list_entries(now, order_id, first_index);
    std::erase_if(entries,
                  [&](const LedgerEntry& entry) { return !has_feeder[to_index(entry.feeder)]; });
    return entries;
  };
  const auto add_batteries = [&](SampleIndex first_index, std::vector<LedgerEntry> entries) {
    const std::vector<LedgerEntry> battery_entries = batteries.list_entries(first_index);
    entries.insert(entries.begin(), battery_entries.begin(), battery_entries.end());
    return entries;
  };
  std::vector<LedgerEntry> feeders = list_feeders(get_first_index());
  adjust_batteries(
      estimator,
      sum_progress(batteries.list_entries(get_first_index()), std::nullopt).expected_mw +
          sum_progress(feeders, std::nullopt).expected_mw,
      batteries);
  const std::vector<LedgerEntry> entries = add_batteries(get_first_index(), std::move(feeders));
  CutRequest request = request_deficit(estimator, entries);
  unread_load_ = sum_unread_load(entries, request.reach_mw);
  load_error_mw_ = sum_load_error_mw(entries);
  const SampleIndex newest = estimator.get_newest_index();
  const CutProgress progress = sum_progress(entries, request.reach_mw);
  // The next feeder is so large that the cut would pass the tolerance with it, and misses it
  // without.
  const bool is_blocked =
      is_under_shed(progress.possible_mw, std::min(request.target_mw, request.limit_mw)) &&
      !select_rank(entries, request);
  if (newest >= evaluated_index_ + evaluation_period_count) {
    // Every concentrator evaluates the same samples.
    evaluated_index_ = newest - newest % evaluation_period_count;
    const double shed_mw = progress.expected_mw;
    measure_top_up(estimator, {shed_mw, is_blocked ? 0 : std::max(0.0, request.target_mw - shed_mw),
                               add_batteries(newest - max_need_window_count,
                                             list_feeders(newest - max_need_window_count))});
  }
  bool is_top_up = request_top_up(newest, request);
  if (is_blocked && has_fresh_top_up(newest)) {
    const double inertia = estimator.get_swing_model().get_inertia(newest);
    request.limit_mw =
        std::max(request.limit_mw, incident_.net.mean_mw + schedule_.get_safe_surplus_mw(inertia));
    is_top_up = true;
  }
  // After a fault, a split or an earlier loss, cut-off relays keep less well to their reach.
  const bool is_reach_reliable = incident_.is_clear && !begins_with_split(estimator, incident_);
  if (excluding_round_ && newest - excluding_round_->index <= readmission_count) {
    request.excluding_rank = excluding_round_->rank;
  } else if (progress.expected_mw < request.relief_mw && request.reach_mw && is_reach_reliable &&
             is_relief_blocked(entries, request, incident_.net)) {
    request.excluding_rank = 0;
  }
  // Most samples need no round, and so no bound.
  if (!select_rank(entries, request)) {
    return std::nullopt;
  }
  ShedBound bound(estimator.get_trace().get_means(), estimator.get_swing_model(), schedule_);
  bound.add_openings(list_feeders(bound.get_first_index()));
  for (const TrippedUnit& trip : estimator.get_trips()) {
    bound.add_trip(trip);
  }
  if (begins_with_split(estimator, incident_)) {
    bound.add_split(estimator.get_steps().front());
  }
  std::optional<CutSelection> selection = bound.select_bounded_rank(entries, request);
  // The wider limit is worth its risk only if it brings relief.
  if (selection && request.relief_mw > 0 &&
      is_under_shed(selection->expected_mw, incident_.net.mean_mw)) {
    request.relief_mw = 0;
    selection = bound.select_bounded_rank(entries, request);
  }
  if (!selection) {
    return std::nullopt;
  }
  if (request.excluding_rank) {
    excluding_round_ = {std::max(selection->rank, *request.excluding_rank),
                        *request.excluding_rank > 0 ? excluding_round_.value().index : newest};
  }
  wire::IncidentSummary summary = make_summary(*selection);
  wire::ShedRound& round = *summary.mutable_round();
  round.set_order_id(order_id);
  round.set_is_top_up(is_top_up);
  round.set_onset_ns(to_nanoseconds(onset));
  if (incident_.unit) {
    round.set_unit(*incident_.unit);
  }
  // Later, an unheard relay that receives tables has latched one that omits the opened feeders.
  if (request.reach_mw && newest - incident_.first_index < ShedSchedule::standalone_count) {
    round.set_reserved_mw(static_cast<float>(ShedSchedule::cut_off_share * incident_.released_mw));
  }
  return summary;
}

}  // namespace zomara
