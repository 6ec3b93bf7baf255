#include "concentrator/decision/frequency_need.hpp"

namespace zomara {
namespace {

/// The swing equation needs this long to outlast a phase jump, and this long to outlast a swing.
constexpr int urgent_window_count = count_samples(300ms);
constexpr int swing_window_count = count_samples(1s);

/// The errors of inertia and governors leave at least this share of the measured imbalance.
constexpr double certain_share = 0.8;

/// After a step is shed, line losses can leave this share of it as imbalance.
constexpr double max_remainder_share = 0.25;

/// To keep a frequency limit, a risk of 1 in 10 of an over-shed is accepted.
constexpr double spare_sigmas = 1.3;

/// Governors swing with about twice this period.
constexpr int governor_swing_count = count_samples(6s);

/// Before this, the exciters still move the load more than a forecast can allow for.
constexpr int recovery_delay_count = count_samples(3500ms);

/// A cut is commanded this long before its deadline, so that failed relays can be replaced.
constexpr int completion_count = count_samples(500ms);

/// The present fall of frequency is measured over this long.
constexpr int fall_window_count = count_samples(200ms);

/// The share of the allowed fall that is a safety margin.
constexpr double safety_share = 0.15;

/// The swing equation sizes what a shed has left to this share of the shed.
constexpr double remainder_error_share = 0.03;

/// The first sample after the newest step that matters.
SampleIndex find_settled_index(const DeficitEstimator& estimator) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const auto step = std::find_if(steps.rbegin(), steps.rend(), [&](const PowerStep& item) {
    return item.kind == PowerStep::Kind::fault || item.kind == PowerStep::Kind::cleared ||
           std::abs(item.size.mean_mw) > 2 * estimator.get_resolution_mw();
  });
  return std::max(step == steps.rend() ? 0 : step->last_index + 1,
                  estimator.get_trips().empty() ? 0 : estimator.get_trips().back().index + 1);
}

}  // namespace

std::optional<SampleIndex> find_unseen_onset(const FleetTrace& trace,
                                             const ShedSchedule& schedule) {
  const Trace& means = trace.get_means();
  const SampleIndex now = means.get_newest_index();
  const double fall_hz_per_s = means.find_fall_hz_per_s(now - urgent_window_count, now).value_or(0);
  // A ramp of load is slower. Governors slow a fall, so this onset is early, which is safe.
  if (fall_hz_per_s < schedule.urgent_hz_per_s / 4) {
    return std::nullopt;
  }
  const SampleIndex onset =
      now - count_samples(from_seconds(-trace.get_sustained_deviation_hz() / fall_hz_per_s));
  return onset < trace.find_next_index(0) + schedule.confirmation_count ? std::optional(onset)
                                                                        : std::nullopt;
}

double get_safety_margin_hz(const SystemOptions& options) {
  return safety_share * (options.nominal_hz - options.minimum_hz);
}

double forecast_margin_hz(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                          double shed_mw, const SystemOptions& options) {
  const FleetTrace& trace = estimator.get_trace();
  const SampleIndex now = estimator.get_newest_index();
  // The measured fall lags the newest openings, and holds their phase jumps.
  const double max_imbalance_mw = incident.net.mean_mw + incident.held_mw - shed_mw +
                                  max_remainder_share / 2 * incident.released_mw;
  const double fall_hz_per_s =
      std::min(trace.get_means().find_fall_hz_per_s(now - fall_window_count, now).value_or(0),
               max_imbalance_mw / estimator.get_swing_model().get_inertia(now));
  return trace.get_lowest_deviation_hz() - response_time_s * std::max(fall_hz_per_s, 0.0) +
         options.nominal_hz - options.minimum_hz - get_safety_margin_hz(options);
}

double size_frequency_need_mw(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                              const ShedSoFar& shed, const ShedSchedule& schedule) {
  const FleetTrace& trace = estimator.get_trace();
  const SampleIndex now = estimator.get_newest_index();
  const SampleIndex settled_count =
      now - std::max(shed.last_opening_index, find_settled_index(estimator)) - schedule.jump_count;
  if (settled_count < urgent_window_count) {
    return 0;
  }
  const auto bound_imbalance_mw = [&](int window_count) {
    return certain_share * estimator.measure_imbalance_mw(window_count) -
           max_remainder_share * incident.released_mw - incident.returned_mw - shed.shortfall_mw;
  };
  const double fall_hz_per_s =
      trace.get_means().find_fall_hz_per_s(now - urgent_window_count, now).value_or(0);
  const bool is_shedding = incident.phase == IncidentDeficit::Phase::shedding;
  double spare_mw = 0;
  if (is_shedding) {
    const double optional_mw = std::max(
        {0.0, incident.optional_mw, estimator.measure_earlier_imbalance_mw(incident.first_index)});
    spare_mw = add_tolerance(incident.released_mw + optional_mw) - incident.released_mw +
               incident.net.mean_mw - spare_sigmas * incident.net.sigma_mw - max_excess_mw / 2 -
               shed.mw;
  }
  // The shortfall is measured with the rest, and will open anyway.
  spare_mw -= shed.shortfall_mw;
  if (fall_hz_per_s > 0 && is_frequency_urgent(trace, schedule, fall_hz_per_s)) {
    const double inertial_mw =
        estimator.get_swing_model().get_inertia(now) * fall_hz_per_s - shed.shortfall_mw;
    const bool threatens_minimum =
        schedule.threatens_minimum(trace.get_lowest_deviation_hz(), fall_hz_per_s / 2);
    if (const double mw = std::max(bound_imbalance_mw(urgent_window_count),
                                   threatens_minimum ? std::min(spare_mw, inertial_mw) : 0);
        mw > estimator.get_resolution_mw() / 4) {
      return mw;
    }
  }
  if (settled_count < swing_window_count || incident.held_mw > 0) {
    return 0;
  }
  // Only a loss may be answered before frequency is low, and only until the end of its incident.
  std::optional<SampleIndex> onset;
  if (is_shedding) {
    onset = incident.last_index;
  } else if (shed.unseen_onset) {
    onset = shed.unseen_onset;
    const double deficit_mw = shed.mw + estimator.measure_imbalance_mw(swing_window_count);
    spare_mw = add_tolerance((1 - remainder_error_share) * deficit_mw) - shed.mw;
  }
  if (incident.unreleased.mw > 0) {
    // Any amount up to the loss is right, and a small one damps the governors' swing.
    onset = std::max(onset.value_or(0), incident.unreleased.index);
    spare_mw += std::min(incident.unreleased.mw / 2, 2 * estimator.get_resolution_mw()) -
                (is_shedding ? 0 : shed.mw);
  }
  if (onset && now - *onset > ShedSchedule::incident_count) {
    onset.reset();
  }
  // A fault leaves the governors swinging, and they return by themselves.
  const bool is_low = is_frequency_low(trace, schedule) &&
                      now - find_settled_index(estimator) > governor_swing_count &&
                      bound_imbalance_mw(swing_window_count) > estimator.get_resolution_mw();
  if (!is_low && (!onset || now - *onset < recovery_delay_count)) {
    return 0;
  }
  RecoveryGoal goal{
      .deadline = onset ? *onset + ShedSchedule::incident_count : now + governor_swing_count / 2,
      .max_mw = std::max(spare_mw + shed.shortfall_mw,
                         is_low ? bound_imbalance_mw(swing_window_count) : 0),
      .margin_hz = std::min(trace.measure_spread_hz(), schedule.surplus_hz) / 2};
  goal.last_shed_index = onset ? goal.deadline - completion_count : 0;
  goal.horizon = goal.deadline + governor_swing_count;
  return onset && now > goal.deadline - schedule.get_settling_count()
             ? 0
             : estimator.get_swing_model().compute_recovery_mw(trace.get_means(),
                                                               now - swing_window_count, goal) -
                   shed.shortfall_mw;
}

}  // namespace zomara
