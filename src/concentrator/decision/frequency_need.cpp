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

/// After a fault, the imbalance must exceed this many standard errors of the fault's own step.
constexpr double fault_error_sigmas = 2.5;

/// The present fall of frequency is measured over this long.
constexpr int fall_window_count = count_samples(200ms);

/// After this long, exciters have stopped most dips above this mean voltage.
constexpr int exciter_count = count_samples(440ms);
constexpr double critical_voltage_pu = 0.9;

/// The swing between machines is turning if their speeds converge by this share in 100 ms.
constexpr double turning_share = 0.15;

/// Five times the noise of one bus's voltage.
constexpr double min_decline_pu = 0.005;

/// The share of the allowed fall that is a safety margin.
constexpr double safety_share = 0.15;

/// The swing equation sizes what a shed has left to this share of the shed.
constexpr double remainder_error_share = 0.03;

/// The first sample after the newest step that matters.
SampleIndex find_settled_index(const DeficitEstimator& estimator) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const auto step = std::find_if(steps.rbegin(), steps.rend(), [&](const PowerStep& item) {
    return item.kind == PowerStep::Kind::fault || item.kind == PowerStep::Kind::cleared ||
           item.kind == PowerStep::Kind::split ||
           std::abs(item.size.mean_mw) > 2 * estimator.get_resolution_mw();
  });
  return std::max(step == steps.rend() ? 0 : step->last_index + 1,
                  estimator.get_trips().empty() ? 0 : estimator.get_trips().back().index + 1);
}

/// Whether the mean voltage is critical and still falls, with no fault to explain it.
bool is_voltage_collapsing(const DeficitEstimator& estimator, const ShedSchedule& schedule) {
  const SampleIndex now = estimator.get_newest_index();
  const Trace& means = estimator.get_trace().get_means();
  const double voltage_pu = means.get_point(now).voltage_pu;
  // A step that has not been classified yet may be a fault.
  if (!(voltage_pu < critical_voltage_pu) ||
      (!estimator.get_steps().empty() && estimator.get_steps().back().last_index >= now)) {
    return false;
  }
  const SampleIndex first =
      std::max(find_settled_index(estimator) + schedule.jump_count, means.get_oldest_index());
  // The lines of a split can open in turn, which makes the exciters' oscillation grow at first.
  const double max_crest_pu =
      estimator.follows_split(now, recovery_delay_count) ? 1 : 2 - critical_voltage_pu;
  // The exciters' own oscillation has deep troughs too, but each is shallower than the last. One
  // that grows takes longer to become critical, and no shed damps it.
  for (SampleIndex index = first; index <= now - fall_window_count / 2; ++index) {
    const double earlier_pu = means.get_point(index).voltage_pu;
    if (earlier_pu < voltage_pu + min_decline_pu || earlier_pu > max_crest_pu) {
      return false;
    }
  }
  return now - first >= exciter_count && now - first < recovery_delay_count;
}

/// Whether the machines' swing, which lowers the voltage as it widens, is about to turn back.
bool is_swing_turning(const FleetTrace& trace) {
  const auto measure_range_hz = [&](SampleIndex index) {
    const auto [lowest_hz, highest_hz] =
        std::ranges::minmax(trace.find_frame(trace.find_next_index(index))->deviations_hz);
    return highest_hz - lowest_hz;
  };
  const SampleIndex now = trace.get_means().get_newest_index();
  return measure_range_hz(now) <
         (1 - turning_share) * measure_range_hz(now - fall_window_count / 2);
}

/// Measures what frequency needs at the newest sample.
class NeedMeasurement {
 public:
  NeedMeasurement(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                  const ShedSoFar& shed, const ShedSchedule& schedule)
      : estimator_(estimator),
        trace_(estimator.get_trace()),
        incident_(incident),
        shed_(shed),
        schedule_(schedule),
        now_(estimator.get_newest_index()),
        settled_count_(now_ - find_settled_index(estimator) - schedule.jump_count) {}

  /// What stops a fall that cannot wait.
  double size_emergency_mw() const {
    const double fall_hz_per_s =
        trace_.get_means().find_fall_hz_per_s(now_ - urgent_window_count, now_).value_or(0);
    if (settled_count_ < urgent_window_count || fall_hz_per_s <= 0 ||
        !is_frequency_urgent(trace_, schedule_, fall_hz_per_s)) {
      return 0;
    }
    // With no loss, the trough of an oscillation or of a swing ends by itself.
    if (((!is_shedding() && (trace_.is_in_trough() || may_be_in_fault())) ||
         follows_lossless_fault()) &&
        !schedule_.threatens_minimum(trace_.get_sustained_deviation_hz(), 0)) {
      return 0;
    }
    const double inertia = estimator_.get_swing_model().get_inertia(now_);
    const double unseen_mw = sum_unseen_mw(urgent_window_count);
    const double inertial_mw = inertia * fall_hz_per_s - unseen_mw;
    const double imbalance_mw = estimator_.measure_imbalance_mw(urgent_window_count) - unseen_mw;
    const double lowest_hz = trace_.get_lowest_deviation_hz();
    const double fall_share = (response_time_s * fall_hz_per_s - lowest_hz) /
                              (schedule_.urgent_hz_per_s * ShedSchedule::urgent_time_s);
    double mw = bound_imbalance_mw(urgent_window_count);
    // Exciters raise the load for a second after a shed, which is no imbalance at nominal voltage.
    // What is shed for that stays as a surplus.
    if (imbalance_mw > 0 ? schedule_.threatens_minimum(lowest_hz, fall_hz_per_s / 2)
                         : fall_share > 1 - safety_share) {
      const double safe_mw = incident_.net.mean_mw + schedule_.get_safe_surplus_mw(inertia) -
                             shed_.mw - shed_.shortfall_mw;
      mw = std::max(mw, std::min({inertial_mw, compute_spare_mw() - shed_.shortfall_mw, safe_mw}));
    }
    // At the minimum, fixed stages would shed more, and out of order.
    if (fall_share > 1 - safety_share / 4) {
      mw = std::max(mw,
                    std::min(inertial_mw, certain_share * imbalance_mw - measure_fault_error_mw()));
    }
    return mw > estimator_.get_resolution_mw() / 4 ? mw : 0;
  }

  /// A voltage collapse relieves so much load that frequency does not fall until machines slip.
  /// That load is shed, as far as the island survives it as a surplus. A second step would be too
  /// late, so the one step waits until the swing has failed to turn.
  double size_voltage_mw() const {
    // An island with a surplus sheds nothing.
    if (incident_.released_mw <= 0 || !is_voltage_collapsing(estimator_, schedule_) ||
        is_swing_turning(trace_)) {
      return 0;
    }
    const double dip_pu = 1 - trace_.get_means().get_point(now_).voltage_pu;
    const double mw = dip_pu * estimator_.get_header().load_mw();
    // The voltage has not answered the newest openings, which may be enough.
    const double unseen_mw = sum_unseen_mw(urgent_window_count);
    const double survivable_mw =
        incident_.net.mean_mw - shed_.mw - shed_.shortfall_mw +
        schedule_.get_survivable_surplus_mw(estimator_.get_swing_model().get_inertia(now_));
    return unseen_mw > mw / 2 ? 0 : std::min(mw - unseen_mw, survivable_mw);
  }

  /// What returns frequency to the steady band in time, and keeps the governors' swing in it.
  double size_recovery_mw() const {
    if (settled_count_ < swing_window_count || incident_.held_mw > 0 ||
        sum_unseen_mw(swing_window_count) > shed_.shortfall_mw + max_excess_mw) {
      return 0;
    }
    // A fault leaves the governors swinging, and they return by themselves.
    // Every bus that opens must be low itself.
    const double spread_hz = std::min(trace_.measure_spread_hz(), schedule_.surplus_hz);
    const bool is_low = is_frequency_low(trace_, schedule_) &&
                        -trace_.get_sustained_deviation_hz() >
                            schedule_.low_fall_hz + std::min(spread_hz, schedule_.surplus_hz / 5);
    // A fall from above the band is a swing between machines, which no shed answers.
    const bool is_swing = trace_.measure_crest_hz() > schedule_.surplus_hz;
    const double lasting_mw = is_low && !is_swing && settled_count_ > governor_swing_count
                                  ? bound_imbalance_mw(swing_window_count)
                                  : 0;
    const bool is_lasting = lasting_mw > estimator_.get_resolution_mw();
    // Only a loss may be answered before frequency is low, and only until the end of its incident.
    const std::optional<SampleIndex> onset = find_onset();
    if (!is_lasting && (!onset || now_ - *onset < recovery_delay_count)) {
      return 0;
    }
    const SampleIndex end_index =
        onset ? *onset + ShedSchedule::incident_count : now_ + governor_swing_count;
    RecoveryGoal goal{
        .deadline = is_lasting ? std::min(end_index, now_ + governor_swing_count / 2) : end_index,
        .max_mw = std::max(onset ? compute_spare_mw() : 0, is_lasting ? lasting_mw : 0),
        .margin_hz = spread_hz / 2};
    // The error of a forecast grows with the rise that it predicts. That of a lasting imbalance
    // also lacks what a ramp will add, so it aims for the middle of the band's lower half.
    goal.margin_hz +=
        is_lasting
            ? schedule_.low_fall_hz / 2
            : 2 * inertia_relative_sigma *
                  std::max(0.0, -trace_.get_sustained_deviation_hz() - schedule_.low_fall_hz);
    if (now_ > goal.deadline - schedule_.get_settling_count()) {
      return 0;
    }
    goal.last_shed_index = is_lasting ? 0 : goal.deadline - completion_count;
    goal.horizon = goal.deadline + governor_swing_count;
    return estimator_.get_swing_model().compute_recovery_mw(trace_.get_means(),
                                                            now_ - swing_window_count, goal) -
           sum_unseen_mw(swing_window_count);
  }

 private:
  /// What has opened in the newest `window_count` samples, or will open anyway.
  double sum_unseen_mw(int window_count) const {
    double mw = shed_.shortfall_mw;
    for (const LedgerEntry& entry : shed_.entries) {
      const bool is_recent = entry.opening_index > now_ - window_count - schedule_.jump_count;
      mw += is_recent || entry.is_moving ? std::max(entry.load_mw, 0.0F) : 0;
    }
    return mw;
  }

  /// A lower bound of the imbalance that no released loss explains.
  double bound_imbalance_mw(int window_count) const {
    return certain_share * estimator_.measure_imbalance_mw(window_count) -
           max_remainder_share * incident_.released_mw - incident_.returned_mw -
           sum_unseen_mw(window_count) - measure_fault_error_mw();
  }

  /// The swing that follows a fault misleads the swing equation as it does the balance.
  double measure_fault_error_mw() const {
    const std::deque<PowerStep>& steps = estimator_.get_steps();
    const auto step =
        std::ranges::find(steps.rbegin(), steps.rend(), PowerStep::Kind::cleared, &PowerStep::kind);
    return step == steps.rend() || step->is_final ? 0 : fault_error_sigmas * step->size.sigma_mw;
  }

  /// Whether a step that no source and no likely trip explains has yet to outlast the longest
  /// fault.
  bool may_be_in_fault() const {
    return std::ranges::any_of(estimator_.get_steps(), [&](const PowerStep& step) {
      const bool is_unexplained =
          step.has_trip ? !step.has_certain_trip && step.trip_log_odds < certain_trip_log_odds
                        : step.size.mean_mw > std::max(step.supply_mw + step.size.sigma_mw,
                                                       2 * estimator_.get_resolution_mw());
      return is_unexplained && step.kind <= PowerStep::Kind::located &&
             now_ - step.first_index <= ShedSchedule::max_fault_count;
    });
  }

  /// A resistive fault slows the rotors, and the buses follow them for one swing after its
  /// clearing. The balance shows meanwhile that nothing is lost.
  bool follows_lossless_fault() const {
    const std::deque<PowerStep>& steps = estimator_.get_steps();
    return incident_.phase == IncidentDeficit::Phase::steady && !steps.empty() &&
           steps.back().kind == PowerStep::Kind::cleared &&
           now_ - steps.back().last_index < swing_window_count;
  }

  /// Of the newest loss, if its incident has not ended.
  std::optional<SampleIndex> find_onset() const {
    std::optional<SampleIndex> onset = is_shedding() ? incident_.last_index : shed_.unseen_onset;
    if (incident_.unreleased.mw > 0) {
      onset = std::max(onset.value_or(0), incident_.unreleased.index);
    }
    return onset > now_ - ShedSchedule::incident_count ? onset : std::nullopt;
  }

  /// How much more can open within the tolerance.
  double compute_spare_mw() const {
    // An island with a surplus has no tolerance.
    if (is_shedding() && incident_.released_mw <= 0) {
      return 0;
    }
    // Any amount up to a loss that has returned is right, and a small one damps the swing.
    const double returned_mw = std::max(incident_.unreleased.mw, incident_.recovered_mw);
    double limit_mw = std::min(returned_mw / 2, 2 * estimator_.get_resolution_mw());
    if (is_shedding()) {
      const double optional_mw = std::max(incident_.optional_mw, incident_.earlier_mw);
      limit_mw += add_tolerance(incident_.released_mw + optional_mw) - incident_.released_mw +
                  incident_.net.mean_mw - spare_sigmas * incident_.net.sigma_mw - max_excess_mw / 2;
    }
    // Frequency has shown more than the balance, so the swing equation sizes the rest too.
    if (shed_.unseen_onset || (is_shedding() && shed_.mw > add_tolerance(incident_.released_mw) &&
                               trace_.get_sustained_deviation_hz() < schedule_.surplus_hz)) {
      const double deficit_mw = shed_.mw + estimator_.measure_imbalance_mw(swing_window_count) -
                                sum_unseen_mw(swing_window_count) - incident_.returned_mw;
      limit_mw = std::max(limit_mw, add_tolerance((1 - remainder_error_share) * deficit_mw));
    }
    // Half of the smallest tolerance is left for the last feeder, which may be smaller.
    const double feeders_mw =
        is_shedding() ? sum_next_feeders_mw(limit_mw + max_excess_mw / 2 - shed_.mw) : 0;
    return feeders_mw > 0 ? std::max(limit_mw - shed_.mw, feeders_mw) : limit_mw - shed_.mw;
  }

  /// The load of as many of the next ranks as fit in `limit_mw`.
  double sum_next_feeders_mw(double limit_mw) const {
    double mw = 0;
    for (const LedgerEntry& entry : shed_.entries) {
      const double load_mw = entry.state == FeederState::available ? entry.load_mw : 0;
      if (mw + load_mw > limit_mw) {
        break;
      }
      mw += load_mw;
    }
    return mw;
  }

  bool is_shedding() const { return incident_.phase == IncidentDeficit::Phase::shedding; }

  const DeficitEstimator& estimator_;
  const FleetTrace& trace_;
  const IncidentDeficit& incident_;
  const ShedSoFar& shed_;
  const ShedSchedule& schedule_;
  SampleIndex now_;
  SampleIndex settled_count_;  ///< Since the newest step that matters has left the phasor filter.
};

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
  // A loss that has been held has used the time for which the lines can carry it.
  if (is_voltage_collapsing(estimator, ShedSchedule(options)) ||
      (!incident.is_clear && estimator.is_voltage_collapsing())) {
    return -get_safety_margin_hz(options);
  }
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
  const NeedMeasurement need(estimator, incident, shed, schedule);
  const double mw = std::max(need.size_emergency_mw(), need.size_voltage_mw());
  return mw > 0 ? mw : need.size_recovery_mw();
}

}  // namespace zomara
