#include "concentrator/decision/cut_planner.hpp"

#include <numeric>

#include "common/protocol/table_orders.hpp"

namespace zomara {
namespace {

using Phase = IncidentDeficit::Phase;

/// The lower bound is this many standard deviations under the estimate, a risk of 1 in 160.
constexpr double bound_sigmas = 2.5;

/// Customers lose slightly less than the deficit on average.
constexpr double target_share = 0.99;

/// A cut-off relay opens within this share of the deficit.
constexpr double cut_off_reach_share = 0.8;

/// A smaller shortfall than this share of the deficit is worth no further round.
constexpr double min_shortfall_share = 0.03;

/// An order that becomes active does not apply to a loss that is being shed.
constexpr Duration order_hold_time = 2s;

/// With the rest of a summary, this fills a datagram.
constexpr std::size_t max_excluded_count = 500;

/// A fall that nothing explains is measured over this long, and this share of it is shed.
constexpr int fall_window_count = count_samples(400ms);
constexpr double fall_share = 0.8;

/// After a step is shed, line losses and voltage can leave this share of it as imbalance.
constexpr double max_remainder_share = 0.25;

constexpr int recovery_window_count = count_samples(1s);
constexpr int evaluation_period_count = count_samples(100ms);

/// Frequency that has recovered can swing back within this time.
constexpr int swing_count = count_samples(6s);

/// A lower bound of the load that would have to open for frequency to settle at nominal.
double measure_imbalance_mw(const DeficitEstimator& estimator, int window_count) {
  const Trace& means = estimator.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const SwingModel& model = estimator.get_swing_model();
  const std::optional<double> fall_hz_per_s = means.find_fall_hz_per_s(now - window_count, now);
  if (!fall_hz_per_s) {
    return 0;
  }
  const std::vector<float> governors_mw = model.replay_governors(means);
  return model.get_inertia(now) * *fall_hz_per_s +
         governors_mw.end()[-std::min<SampleIndex>(window_count / 2, std::ssize(governors_mw))];
}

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
  if (incident_.phase != Phase::shedding || incident_.released_mw < estimator.get_resolution_mw()) {
    return request;
  }
  // What has opened unread is part of the cut, and the tolerance applies to all of it.
  const double offset_mw = incident_.released_mw - net.mean_mw;
  const wire::TableHeader& header = estimator.get_header();
  request.target_mw = target_share * incident_.released_mw - offset_mw -
                      header.reserve_credit() * header.dependable_reserve_mw();
  request.limit_mw = add_tolerance(incident_.released_mw - bound_sigmas * net.sigma_mw) - offset_mw;
  const bool may_relays_open =
      incident_.released_mw >= schedule_.get_standalone_mw(header.load_mw()) / 2 &&
      now - incident_.last_index <= ShedSchedule::standalone_count + schedule_.get_settling_count();
  const FleetTrace& trace = estimator.get_trace();
  const double fall_hz_per_s =
      trace.get_means().find_fall_hz_per_s(now - fall_window_count / 2, now).value_or(0);
  const bool can_wait = trace.get_lowest_deviation_hz() - 0.3 * std::max(fall_hz_per_s, 0.0) >
                        0.85 * (options_.minimum_hz - options_.nominal_hz);
  request.reach_mw = may_relays_open && can_wait ? cut_off_reach_share * incident_.released_mw : 0;
  return request;
}

/// How much more frequency needs than the deficit has given. It is measured after the last opening.
double CutPlanner::size_top_up(const DeficitEstimator& estimator, const CutRequest& request,
                               const CutProgress& progress, SampleIndex last_opening_index) const {
  const FleetTrace& trace = estimator.get_trace();
  const SampleIndex now = estimator.get_newest_index();
  const SampleIndex settled_count = now - last_opening_index - schedule_.jump_count;
  const bool is_urgent = is_frequency_urgent(
      trace, schedule_,
      trace.get_means().find_fall_hz_per_s(now - fall_window_count, now).value_or(0));
  if (progress.moving_mw + progress.reserved_mw > 0 || settled_count < fall_window_count ||
      (incident_.held_mw > 0 && !is_urgent)) {
    return 0;
  }
  double mw = 0;
  if (is_urgent || (incident_.phase != Phase::holding && is_frequency_low(trace, schedule_))) {
    // A swing or a forced oscillation does not last for the longer window.
    const double allowance_mw = max_remainder_share * incident_.released_mw +
                                incident_.returned_mw +
                                std::max(0.0, request.target_mw - progress.expected_mw);
    mw = fall_share * measure_imbalance_mw(estimator, fall_window_count) - allowance_mw;
    if (!is_urgent) {
      mw = std::min(mw, 2 * (fall_share * measure_imbalance_mw(estimator, 3 * fall_window_count) -
                             allowance_mw) -
                            estimator.get_resolution_mw());
    }
    mw = mw > estimator.get_resolution_mw() / 2 ? mw : 0;
  }
  const SampleIndex last_index =
      std::max(incident_.phase == Phase::shedding ? incident_.last_index : 0,
               top_up_ ? top_up_->first_index : 0);
  if (now - last_index < ShedSchedule::incident_count - evaluation_period_count &&
      std::min(settled_count, now - last_index - ShedSchedule::lasting_loss_count) >=
          recovery_window_count) {
    const double earlier_mw =
        std::max(0.0, estimator.measure_earlier_imbalance_mw(incident_.first_index));
    const double spare_mw =
        add_tolerance(incident_.released_mw + std::max(earlier_mw, incident_.optional_mw)) -
        incident_.released_mw + incident_.net.mean_mw - 1.3 * incident_.net.sigma_mw -
        max_excess_mw / 2 - progress.possible_mw;
    RecoveryGoal goal = make_incident_goal(last_index, now, spare_mw);
    goal.last_shed_index = goal.deadline - count_samples(500ms);
    goal.horizon = goal.deadline + swing_count;
    goal.margin_hz = std::min(trace.measure_spread_hz(), schedule_.surplus_hz) / 2;
    mw = std::max(mw, estimator.get_swing_model().compute_recovery_mw(
                          trace.get_means(), now - recovery_window_count, goal));
  }
  return mw;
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
  if (newest >= evaluated_index_ + evaluation_period_count) {
    evaluated_index_ = newest - newest % evaluation_period_count;
    if (const double mw =
            size_top_up(estimator, request, progress, ledger.get_last_opening_index());
        mw > 0) {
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
