#include "concentrator/decision/cut_planner.hpp"

#include <numeric>

#include "common/protocol/table_orders.hpp"
#include "concentrator/decision/frequency_need.hpp"

namespace zomara {
namespace {

using Phase = IncidentDeficit::Phase;

/// The lower bound is this many standard deviations under the estimate, a risk of 1 in 160.
constexpr double bound_sigmas = 2.5;

/// Governors that have responded before the cut overshoot and swing back, which a later opening
/// damps. Up to this share of the cut therefore waits, until this long before the incident ends.
constexpr double max_postponed_share = 0.07;
constexpr int completion_count = count_samples(2200ms);

/// A cut-off relay opens within this share of the deficit.
constexpr double cut_off_reach_share = 0.8;

/// A smaller shortfall than this share of the deficit is worth no further round.
constexpr double min_shortfall_share = 0.03;

/// An order that becomes active does not apply to a loss that is being shed.
constexpr Duration order_hold_time = 2s;

/// With the rest of a summary, this fills a datagram.
constexpr std::size_t max_excluded_count = 500;

/// The fall of frequency is measured over this long.
constexpr int fall_window_count = count_samples(200ms);

constexpr int evaluation_period_count = count_samples(100ms);

}  // namespace

void CutPlanner::update_incident(const DeficitEstimator& estimator) {
  incident_ = account_.advance_incident(estimator);
  if (top_up_ && estimator.get_newest_index() - top_up_->index > ShedSchedule::incident_count) {
    top_up_.reset();
  }
}

bool CutPlanner::is_disturbed(const DeficitEstimator& estimator) const {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  return incident_.phase != Phase::steady || top_up_ ||
         (!steps.empty() && !steps.back().is_final) ||
         estimator.get_trace().get_sustained_deviation_hz() < -schedule_.low_fall_hz / 2;
}

CutRequest CutPlanner::request_deficit(const DeficitEstimator& estimator) const {
  const SampleIndex now = estimator.get_newest_index();
  const PowerEstimate& net = incident_.net;
  CutRequest request{.order_limit_mw = add_tolerance(net.mean_mw + incident_.held_mw)};
  if (incident_.phase != Phase::shedding ||
      now - incident_.last_index > ShedSchedule::incident_count - schedule_.get_settling_count() ||
      incident_.released_mw < estimator.get_resolution_mw()) {
    return request;
  }
  // What has opened unread is part of the cut, and the tolerance applies to all of it.
  const double offset_mw = incident_.released_mw - net.mean_mw;
  const wire::TableHeader& header = estimator.get_header();
  const bool may_postpone =
      incident_.release_index - incident_.last_index > ShedSchedule::max_fault_count &&
      now - incident_.last_index < ShedSchedule::incident_count - completion_count;
  const double postponed_mw = may_postpone ? max_postponed_share * incident_.released_mw : 0;
  request.target_mw = incident_.released_mw - offset_mw - postponed_mw -
                      header.reserve_credit() * header.dependable_reserve_mw();
  request.limit_mw = add_tolerance(incident_.released_mw - bound_sigmas * net.sigma_mw) - offset_mw;
  const bool may_relays_open =
      now - incident_.last_index <= ShedSchedule::standalone_count + schedule_.get_settling_count();
  const FleetTrace& trace = estimator.get_trace();
  const double fall_hz_per_s =
      trace.get_means().find_fall_hz_per_s(now - fall_window_count, now).value_or(0);
  const bool can_wait = trace.get_lowest_deviation_hz() - 0.3 * std::max(fall_hz_per_s, 0.0) >
                        0.85 * (options_.minimum_hz - options_.nominal_hz);
  request.reach_mw = !may_relays_open || !can_wait ? 0
                     : incident_.released_mw >= schedule_.get_standalone_mw(header.load_mw()) / 2
                         ? cut_off_reach_share * incident_.released_mw
                         : 1e-3;
  return request;
}

std::optional<wire::IncidentSummary> CutPlanner::plan_round(GridTime now,
                                                            const DeficitEstimator& estimator,
                                                            const ShedLedger& ledger) {
  const SampleIndex newest = estimator.get_newest_index();
  const GridTime onset = to_sample_time(incident_.last_index);
  const std::uint64_t order_id =
      get_active_order(estimator.get_header(), now - onset < order_hold_time ? onset : now)
          .order_id();
  SampleIndex first_index = incident_.first_index;
  if (top_up_ && incident_.phase != Phase::shedding) {
    first_index = std::min(first_index, top_up_->first_index);
  }
  const std::vector<LedgerEntry> entries = ledger.list_entries(now, order_id, first_index);
  CutRequest request = request_deficit(estimator);
  CutProgress progress = sum_progress(entries, request.reach_mw);
  const double reach_mw = request.reach_mw;
  // To replace silent load in advance risks an over-shed, and gains nothing unless it gives relief.
  if (is_under_shed(request.limit_mw - progress.reserved_mw, request.target_mw) &&
      progress.reserved_mw > 0) {
    request.limit_mw = std::min(request.limit_mw, request.target_mw);
    request.reach_mw = incident_.released_mw;
    progress = sum_progress(entries, request.reach_mw);
  }
  unread_mw_ = progress.unread_mw + progress.error_mw;
  request.limit_mw -=
      std::min(progress.error_mw, add_tolerance(incident_.released_mw) - incident_.released_mw);
  if (progress.expected_mw > 0 &&
      request.target_mw - progress.expected_mw < min_shortfall_share * incident_.released_mw) {
    request.target_mw = 0;
  }
  if (newest >= evaluated_index_ + evaluation_period_count &&
      progress.moving_mw + progress.reserved_mw == 0) {
    evaluated_index_ = newest - newest % evaluation_period_count;
    const ShedSoFar shed{progress.expected_mw,
                         std::max(0.0, request.target_mw - progress.expected_mw),
                         ledger.get_last_opening_index()};
    if (const double mw = size_frequency_need_mw(estimator, incident_, shed, schedule_); mw > 0) {
      top_up_ = {first_index, newest, progress.expected_mw + mw};
    }
  }
  const bool is_top_up = top_up_ && top_up_->first_index == first_index &&
                         newest - top_up_->index < ShedSchedule::max_fault_count &&
                         top_up_->total_mw > request.target_mw;
  if (is_top_up) {
    request.target_mw = top_up_->total_mw;
    request.limit_mw = std::max(request.limit_mw, top_up_->total_mw + max_excess_mw / 2 +
                                                      progress.possible_mw - progress.expected_mw);
  }
  std::optional<CutSelection> selection = select_rank(entries, request);
  if (!selection) {
    return std::nullopt;
  }
  wire::IncidentSummary summary;
  wire::ShedRound& round = *summary.mutable_round();
  round.set_order_id(order_id);
  round.set_rank(selection->rank);
  round.set_is_top_up(is_top_up || newest - incident_.last_index > signature_length);
  round.set_onset_ns(to_nanoseconds(onset));
  round.set_amount_mw(static_cast<float>(selection->expected_mw));
  if (incident_.unit) {
    round.set_unit(*incident_.unit);
  }
  round.set_reserved_mw(
      static_cast<float>(reach_mw * ShedSchedule::cut_off_share / cut_off_reach_share));
  selection->excluded.resize(std::min(selection->excluded.size(), max_excluded_count));
  std::uint32_t previous_index = 0;
  for (const FeederId feeder : selection->excluded) {
    summary.add_excluded_feeders(to_index(feeder) -
                                 std::exchange(previous_index, to_index(feeder)));
  }
  return summary;
}

}  // namespace zomara
