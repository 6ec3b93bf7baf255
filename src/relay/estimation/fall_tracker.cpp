#include "relay/estimation/fall_tracker.hpp"

#include "relay/estimation/fall_measures.hpp"

namespace zomara {
namespace {

/// Beside large machines, frequency follows a distant loss up to half of the slowest swing late.
constexpr int max_lag_count = swing_period_count / 2;

/// A fit dates an onset to within this many samples.
constexpr int onset_error_count = 4;

constexpr int deadline_count = ShedSchedule::standalone_count - onset_error_count;

/// A trace that is this many times farther from its best fit than expected is something else.
constexpr double max_error_ratio = 1.5;

/// The same limit for a shallow fall that began with no jump, as an oscillation does.
constexpr double smooth_error_ratio = 0.8;

constexpr double named_unit_probability = 0.9;

/// The trip of a unit that the model includes multiplies the error of a later fit by up to this.
constexpr double changed_grid_error_ratio = 2;

/// The swing of an earlier event spoils a fit of the whole trace by more than this ratio. The
/// short signature is then the better guide.
constexpr double swing_error_ratio = 1.2;

bool has_jump(const IdentifiedLoss& loss, const Trace& trace) {
  for (int offset = -onset_error_count; offset <= 2 * onset_error_count; ++offset) {
    if (trace.get_point(loss.onset_index + offset).is_jump) {
      return true;
    }
  }
  return false;
}

/// Whether the onset was a jump, with a nearly steady voltage, that no signature took for such a
/// loss.
bool is_rejected_jump(const IdentifiedLoss& loss, const Trace& trace, const FallEvidence& evidence,
                      int jump_count) {
  const SampleIndex first = loss.onset_index - ShedSchedule::max_fault_count;
  const auto find_pu = [&](SampleIndex start) {
    return trace.find_median(&TracePoint::voltage_pu, start, start + signature_length / 2)
        .value_or(0);
  };
  return has_jump(loss, trace) &&
         std::abs(find_pu(first) - find_pu(loss.onset_index)) < max_switching_pu &&
         !find_voltage_dip(trace, first, jump_count).is_fault() &&
         (evidence.signature.compute_quantile_mw(0.5) <=
              loss.posterior.compute_quantile_mw(0.5) / 2 ||
          !is_close_fit({loss.onset_index, evidence.signature},
                        loss.onset_index + signature_length - 1));
}

/// Whether samples are missing near `onset`, and frequency has been constant since. A loss and its
/// shed would leave a swing, whereas a change of the measurement's source leaves only a step.
/// It does not apply to a gap that an undervoltage causes, which can outlast that swing.
bool is_step_across_gap(const Trace& trace, SampleIndex onset, int jump_count) {
  SampleIndex gap_index = std::min(onset + signature_length, trace.get_newest_index());
  while (trace.get_point(gap_index).is_valid()) {
    if (--gap_index < onset - signature_length) {
      return false;
    }
  }
  double low_hz = std::nan("");
  double high_hz = low_hz;
  for (SampleIndex last = trace.get_newest_index(); last > gap_index + 2 * jump_count; --last) {
    const double level_hz = measure_level_hz(trace, last, jump_count);
    low_hz = std::fmin(low_hz, level_hz);
    high_hz = std::fmax(high_hz, level_hz);
  }
  return high_hz - low_hz < min_fall_hz;
}

/// Whether `signature` has named a unit in the swing of an earlier event, which spoils a longer
/// fit.
bool is_trip_in_swing(const LossPosterior& signature, SampleIndex onset, const Trace& trace,
                      const ShedSchedule& schedule) {
  const int jump_count = schedule.jump_count;
  return signature.evidence > min_standalone_evidence &&
         signature.compute_quantile_mw(0.5) >
             ShedSchedule::undersized_share * schedule.standalone_loss_mw &&
         signature.sum_probability(&LossComponent::is_tabled) > named_unit_probability &&
         measure_swing_hz(trace, onset - 1, jump_count) > min_fall_hz &&
         find_voltage_dip(trace, onset - ShedSchedule::max_fault_count, jump_count).depth_pu <
             VoltageDip::max_loss_pu;
}

/// Load that returns can pass for a trip, but no shed then advances the phase.
bool has_shed_pulse(const Trace& trace, SampleIndex onset, int jump_count) {
  for (int age = 2 * jump_count; age < swing_period_count / 2; ++age) {
    if (measure_pulse_hz(trace, onset + age, jump_count) > max_switching_pulse_hz) {
      return true;
    }
  }
  return false;
}

/// With no network, relays shed only a share of a loss near the smallest that needs a step. A fit
/// takes that for the shed or the partial return of a smaller loss, so a signature that ended
/// before those openings is the better guide.
bool is_undersized_by_partial_shed(const LossPosterior& fit, const LossPosterior& signature,
                                   const ShedSchedule& schedule) {
  const auto has_lasting_part = [](const LossComponent& loss) {
    return !loss.is_held ||
           (loss.returned_mw > 0 && loss.returned_mw < complete_return_share * loss.mean_mw);
  };
  const double signature_mw = signature.compute_quantile_mw(0.5);
  return signature.evidence > certain_evidence &&
         signature.sum_probability(&LossComponent::is_overdue) > certainty &&
         fit.sum_probability(has_lasting_part) > 0.5 &&
         fit.compute_quantile_mw(0.5) < signature_mw && signature_mw < schedule.standalone_loss_mw;
}

/// A fit presumes a loss. Switching, faults and oscillations leave no lasting fall.
bool is_confirmed(const IdentifiedLoss& loss, const LossIdentifier& identifier,
                  const FallEvidence& evidence, const ShedSchedule& schedule) {
  const Trace& trace = identifier.get_trace();
  const int jump_count = schedule.jump_count;
  const double error_ratio =
      loss.posterior.find_best_component().error_ratio /
      (identifier.has_trip_before(loss.onset_index) ? changed_grid_error_ratio : 1);
  // Nothing but a loss keeps frequency this low, however poorly the model describes it.
  if (measure_trough_hz(trace, loss.onset_index, jump_count) <
          -deep_fall_share * schedule.emergency_fall_hz &&
      error_ratio < 2 * max_error_ratio) {
    return true;
  }
  if (evidence.opening_index > loss.onset_index) {
    return error_ratio < max_error_ratio * max_error_ratio;
  }
  const double level_hz = measure_level_hz(trace, trace.get_newest_index(), jump_count);
  const SampleIndex before = loss.onset_index - 1;
  const double floor_hz = measure_floor_hz(trace, before, jump_count);
  const double trough_hz = std::fmin(level_hz < -schedule.low_fall_hz ? level_hz : std::nan(""),
                                     measure_trough_hz(trace, before, jump_count));
  if (!(trough_hz < -schedule.low_fall_hz) &&
      (is_rejected_jump(loss, trace, evidence, jump_count) ||
       (!evidence.has_undervoltage && is_step_across_gap(trace, loss.onset_index, jump_count)) ||
       (error_ratio > smooth_error_ratio && !has_jump(loss, trace) &&
        trace.get_point(loss.onset_index).is_valid()))) {
    return false;
  }
  // An oscillation that is still growing has a deep trough, but spends as long above its floor.
  const double median_hz =
      trace.find_median(&TracePoint::deviation_hz, before, trace.get_newest_index())
          .value_or(floor_hz);
  const double swing_hz = measure_swing_hz(trace, before, jump_count);
  return error_ratio < max_error_ratio &&
         floor_hz - median_hz > std::max(min_fall_hz / 4, swing_hz) &&
         floor_hz - trough_hz > min_fall_hz / 2 + swing_hz;
}

}  // namespace

void FallTracker::read_sample(const Trace& trace, SampleIndex last_opening_index,
                              SampleIndex last_undervoltage_index) {
  const SampleIndex now = trace.get_newest_index();
  const int jump_count = schedule_.jump_count;
  if (fall_ && now > fall_->evidence.last_onset_index + ShedSchedule::standalone_count) {
    fall_.reset();
  }
  if (fall_ && !fall_->evidence.opening_index &&
      last_opening_index > fall_->evidence.first_onset_index) {
    fall_->evidence.opening_index = last_opening_index;
  }
  if (fall_) {
    fall_->evidence.has_undervoltage = last_undervoltage_index > fall_->evidence.first_onset_index;
  }
  const SampleIndex last = now - jump_count;
  const SampleIndex first = last - jump_count - max_lag_count;
  // The swing after a load drop can start a fall, which must not claim the jump of a later loss.
  if (fall_ && !fall_->is_dated && last > fall_->evidence.last_onset_index &&
      measure_pulse_hz(trace, last, jump_count) < -max_switching_pulse_hz &&
      measure_level_hz(trace, last - jump_count, jump_count) >
          measure_level_hz(trace, fall_->evidence.first_onset_index, jump_count) + min_fall_hz) {
    fall_.emplace(Fall{});
    set_onset(last - 1);
  }
  // An opening in the substation shows that others have found a loss.
  const bool has_opening = !fall_ && last_opening_index > first;
  const double threshold_hz = has_opening ? min_fall_hz / 2 : min_fall_hz;
  const double change_hz =
      trace.get_point(last - signature_length).deviation_hz - trace.get_point(last).deviation_hz;
  if (change_hz < threshold_hz ||
      (fall_ && last <= fall_->evidence.last_onset_index + 2 * signature_length)) {
    return;
  }
  const double fall_hz = measure_fall_hz(trace, now, jump_count) - threshold_hz;
  if (fall_hz > 0 &&
      (has_opening || fall_hz > (fall_ ? 2 : 1) * min_swing_ratio *
                                    measure_swing_hz(trace, fall_ ? last - signature_length : first,
                                                     jump_count))) {
    fall_ = Fall{{first, now}, first + deadline_count};
  }
}

void FallTracker::set_onset(SampleIndex onset_index) {
  fall_->evidence.first_onset_index = onset_index - onset_error_count;
  fall_->evidence.last_onset_index = onset_index + onset_error_count;
  fall_->fit_index = onset_index + deadline_count;
  fall_->is_dated = true;
}

void FallTracker::add_signature(const IdentifiedLoss& loss, bool is_trusted, const Trace& trace) {
  if (is_trusted ||
      (!loss.has_fallen && is_trip_in_swing(loss.posterior, loss.onset_index, trace, schedule_))) {
    fall_.emplace(Fall{});
    set_onset(loss.onset_index);
  } else if (!fall_) {
    const SampleIndex first = loss.onset_index - signature_length;
    fall_ = Fall{{first, loss.onset_index + signature_length}, first + deadline_count};
  }
  FallEvidence& evidence = fall_->evidence;
  if (loss.onset_index >= evidence.first_onset_index &&
      loss.onset_index <= evidence.last_onset_index + schedule_.jump_count &&
      loss.posterior.evidence >= evidence.signature.evidence) {
    evidence.signature = loss.posterior;
    evidence.signature_onset_index = loss.onset_index;
  }
}

std::optional<IdentifiedLoss> FallTracker::size_fall(const LossIdentifier& identifier,
                                                     const SwingModel& model) {
  std::optional<IdentifiedLoss> loss = fit_steps(identifier, model, schedule_, fall_->evidence);
  if (loss && !fall_->is_dated) {
    fall_->fit_index = loss->onset_index + deadline_count;
    fall_->is_dated = true;
    if (!is_due(identifier.get_trace().get_newest_index())) {
      // Once others have shed a trip, waiting only lets frequency fall until they replace this
      // relay.
      const double shed_probability =
          loss->posterior.sum_probability([&](const LossComponent& item) {
            return !item.is_late && item.is_tabled && item.error_ratio < smooth_error_ratio;
          });
      return shed_probability > certainty &&
                     is_confirmed(*loss, identifier, fall_->evidence, schedule_)
                 ? loss
                 : std::nullopt;
    }
  }
  const FallEvidence evidence = std::exchange(fall_, std::nullopt)->evidence;
  const Trace& trace = identifier.get_trace();
  const SampleIndex onset = evidence.signature_onset_index;
  const bool has_opening = evidence.opening_index > onset;
  const bool is_fit_spoiled =
      !loss || loss->posterior.find_best_component().error_ratio > swing_error_ratio;
  if (is_trip_in_swing(evidence.signature, onset, trace, schedule_)
          ? has_opening || has_shed_pulse(trace, onset, schedule_.jump_count)
          : has_opening && is_fit_spoiled &&
                evidence.signature.evidence > min_standalone_evidence) {
    IdentifiedLoss shed_loss{onset, evidence.signature};
    for (LossComponent& component : shed_loss.posterior.components) {
      component.is_shed = true;
      component.is_overdue = false;
    }
    return shed_loss;
  }
  if (!loss || !is_confirmed(*loss, identifier, evidence, schedule_)) {
    return std::nullopt;
  }
  return is_undersized_by_partial_shed(loss->posterior, evidence.signature, schedule_)
             ? IdentifiedLoss{onset, evidence.signature}
             : loss;
}

std::optional<IdentifiedLoss> FallTracker::size_fall_early(const LossIdentifier& identifier,
                                                           const SwingModel& model) const {
  if (!fall_) {
    return std::nullopt;
  }
  std::optional<IdentifiedLoss> loss = fit_steps(identifier, model, schedule_, fall_->evidence);
  return loss && is_confirmed(*loss, identifier, fall_->evidence, schedule_) ? loss : std::nullopt;
}

}  // namespace zomara
