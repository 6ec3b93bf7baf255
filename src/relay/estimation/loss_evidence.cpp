#include "relay/estimation/loss_evidence.hpp"

#include <algorithm>

#include "relay/estimation/fall_measures.hpp"

namespace zomara {
namespace {

// The signatures of 98% of trips on a steady grid fit within this ratio of their expected error
// (journal/measured-bound.md).
constexpr double max_signature_error_ratio = 1.35;

// No fault fitted a trip's whole trace within the first ratio. 98% of trips fit within the second,
// and few faults last for `long_fault_count` samples.
constexpr double max_trace_error_ratio = 0.45;
constexpr double max_late_trace_error_ratio = 0.72;

/// Only backup clearing takes this long.
constexpr int long_fault_count = count_samples(320ms);

/// An automatic recloser waits at least this long, so an earlier jump is no reclosing.
constexpr int min_dead_time_count = count_samples(300ms);

/// A loss is at least this share of the size that one bus gives it.
constexpr double min_size_share = 0.6;

/// Voltage relief and swings leave at least this share of a loss in one bus's fall.
constexpr double min_fall_share = 0.25;

bool is_signature(const LossPosterior& posterior) { return std::isfinite(posterior.evidence); }

/// Whether the phase advances from `first` to `last`, as when breakers open or a fault clears.
bool has_pulse(const Trace& trace, SampleIndex first, SampleIndex last, int jump_count) {
  for (SampleIndex index = first; index <= last; ++index) {
    if (measure_pulse_hz(trace, index, jump_count) > max_switching_pulse_hz) {
      return true;
    }
  }
  return false;
}

/// Whether a fall has ended with no jump of phase, and frequency has stayed low. Cut-off relays
/// open one after another, whereas a fault clears at once and the swing of a line opening returns.
bool has_gradual_shed(const IdentifiedLoss& loss, const Trace& trace, double inertia,
                      int jump_count) {
  const SampleIndex onset = loss.onset_index;
  const int delay_count = loss.posterior.find_best_component().shed_sample;
  const auto find_level_hz = [&](SampleIndex first, SampleIndex last) {
    return trace.find_median(&TracePoint::deviation_hz, first, last).value_or(std::nan(""));
  };
  const double fall_hz = find_level_hz(onset - signature_length, onset - 1) -
                         find_level_hz(onset + delay_count, trace.get_newest_index());
  return delay_count > long_fault_count &&
         !has_pulse(trace, onset - 1, onset + delay_count + jump_count, jump_count) &&
         inertia * fall_hz > 2 * min_fall_share * loss.posterior.compute_quantile_mw(0.5) *
                                 to_seconds(delay_count * sample_period);
}

/// Whether frequency has fallen most of the way to an emergency, which few faults take it.
bool is_deep_fall(const Trace& trace, const ShedSchedule& schedule) {
  return measure_floor_hz(trace, trace.get_newest_index(), schedule.jump_count) <
         -deep_fall_share * schedule.emergency_fall_hz;
}

/// Whether frequency went on falling after any fault had cleared, until the newest sample or a
/// shed.
bool has_fall_after_faults(const IdentifiedLoss& loss, const Trace& trace, double inertia,
                           const ShedSchedule& schedule) {
  const int jump_count = schedule.jump_count;
  const LossComponent& best = loss.posterior.find_best_component();
  const bool has_second_step = best.shed_sample > 0;
  const SampleIndex last =
      has_second_step ? loss.onset_index + best.shed_sample - 2 : trace.get_newest_index();
  const VoltageDip dip = find_voltage_dip(trace, loss.onset_index - ShedSchedule::max_fault_count,
                                          jump_count, last - jump_count);
  const SampleIndex outlasted = loss.onset_index + long_fault_count;
  const SampleIndex first =
      dip.is_fault() ? std::clamp(dip.end, loss.onset_index + jump_count, outlasted) : outlasted;
  // The swing after a fault falls for half of its period, but ends with no jump of phase.
  const bool is_sustained =
      last - first > swing_period_count / 2 ||
      (has_second_step && has_pulse(trace, last - 1, last + 2 * jump_count, jump_count)) ||
      (last - first > signature_length / 2 && (!has_second_step || is_deep_fall(trace, schedule)));
  return is_sustained && last - first >= jump_count &&
         inertia * trace.find_fall_hz_per_s(first, last).value_or(0) >
             min_fall_share * loss.posterior.compute_quantile_mw(0.5);
}

/// Whether a loss that needs a step lowered frequency between the clearing of a fault and a shed.
/// It does not rely on the times of the fit, which a deep fault can falsify.
bool has_shed_after_clearing(SampleIndex onset, const Trace& trace, double inertia,
                             const ShedSchedule& schedule) {
  const int jump_count = schedule.jump_count;
  const VoltageDip dip = find_voltage_dip(trace, onset - ShedSchedule::max_fault_count, jump_count);
  for (SampleIndex index = dip.end + 2 * jump_count;
       dip.is_fault() && index < dip.end + min_dead_time_count; ++index) {
    // Local switching rarely falls into so short a window, so a smaller pulse counts.
    if (measure_pulse_hz(trace, index, jump_count) > max_switching_pulse_hz / 2) {
      return inertia * trace.find_fall_hz_per_s(dip.end, index - 2).value_or(0) >
             ShedSchedule::undersized_share * schedule.standalone_loss_mw;
    }
  }
  return false;
}

/// Whether a signature has ended at a jump that is no shed, such as the clearing of a fault. Later
/// jumps can be the first openings of other cut-off relays. `age` counts the samples since the
/// onset.
bool is_interrupted(const LossPosterior& posterior, SampleIndex age, const ShedSchedule& schedule) {
  return posterior.sum_probability([&](const LossComponent& loss) {
    const bool is_early =
        loss.shed_sample < schedule.confirmation_count + schedule.min_breaker_count;
    return loss.shed_sample > 0 && loss.shed_sample < age && !loss.is_shed &&
           (loss.is_scheduled || is_early);
  }) > 0.5;
}

bool is_close_trip(const LossPosterior& posterior, double max_error_ratio) {
  const double probability =
      posterior.sum_probability([](const LossComponent& item) { return item.unit.has_value(); });
  return probability > 0.5 && posterior.find_best_component().error_ratio < max_error_ratio;
}

}  // namespace

bool is_loss_within_bound(const IdentifiedLoss& loss, const LossIdentifier& identifier,
                          const SwingModel& model, const ShedSchedule& schedule,
                          bool has_second_signal) {
  const LossPosterior& posterior = loss.posterior;
  const Trace& trace = identifier.get_trace();
  StepEvidence step{.size_mw = min_size_share * posterior.compute_quantile_mw(0.5),
                    .unmetered_mw = identifier.get_unmetered_mw(),
                    .suspected_mw = model.get_largest_rating_mw(),
                    .is_urgent = has_second_signal};
  if (!is_signature(posterior)) {
    double max_error_ratio = max_trace_error_ratio;
    if (is_deep_fall(trace, schedule)) {
      max_error_ratio = max_signature_error_ratio;
    } else if (posterior.find_best_component().shed_sample > long_fault_count) {
      max_error_ratio = max_late_trace_error_ratio;
    }
    step.tripped_mw = is_close_trip(posterior, max_error_ratio) ? step.size_mw : 0;
    const double inertia = model.get_inertia(loss.onset_index);
    if (has_fall_after_faults(loss, trace, inertia, schedule) ||
        has_shed_after_clearing(loss.onset_index, trace, inertia, schedule) ||
        has_gradual_shed(loss, trace, inertia, schedule.jump_count)) {
      step.exposure = FaultExposure::none;
    } else if (posterior.find_best_component().error_ratio < max_error_ratio) {
      // The fit that suffices for a trip suffices for the unmetered generation too.
      step.exposure = FaultExposure::possible;
    }
  } else if (!is_interrupted(posterior, trace.get_newest_index() - loss.onset_index, schedule)) {
    step.tripped_mw = is_close_trip(posterior, max_signature_error_ratio) ? step.size_mw : 0;
    step.exposure = FaultExposure::possible;
  }
  return bound_step_mw(step) >= step.size_mw;
}

}  // namespace zomara
