#include "concentrator/estimation/step_release.hpp"

namespace zomara {
namespace {

/// Two switchings of load add up to this multiple of the resolution.
constexpr double double_switching_ratio = 4.0 / 3;

/// The errors after a fault swing for a second, in which they reach 3 standard deviations often.
constexpr double min_swing_sigmas = 5;

}  // namespace

bool may_release_step(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                      const HeldStep& held, const HeldTotal& total) {
  const PowerStep& step = *held.step;
  const SampleIndex age = estimator.get_newest_index() - step.first_index;
  const double prompt_mw =
      ShedSchedule::undersized_share * schedule.get_standalone_mw(estimator.get_header().load_mw());
  const bool is_large = held.mw > prompt_mw;
  const bool exceeds_switching = held.mw > estimator.get_resolution_mw();
  const bool exceeds_two_switchings =
      held.mw > double_switching_ratio * estimator.get_resolution_mw();
  const bool has_fallen = estimator.has_frequency_fallen(step.before_index, held.mw);
  const bool is_located = !step.zone.empty() && !held.is_remainder;
  const bool outlasts_fault = age > ShedSchedule::max_fault_count;
  const bool outlasts_return = age >= ShedSchedule::lasting_loss_count;

  // What a doubtful trip leaves may be a part of one fault.
  if (step.has_trip && !step.has_certain_trip && !outlasts_fault) {
    return false;
  }
  // More than the unmetered sources gave is a resistive fault, load, or a trip that was missed.
  if (held.mw > step.supply_mw + step.size.sigma_mw) {
    return outlasts_fault && exceeds_switching &&
           (step.may_be_trip || (is_large && !step.follows_fault && has_fallen &&
                                 (total.is_urgent || (is_located && total.is_low))));
  }
  // The swings after a fault can pass for a step, and frequency may be low for another loss.
  if (total.is_urgent &&
      (!step.follows_fault || is_located || held.mw > min_swing_sigmas * step.size.sigma_mw)) {
    return true;
  }
  // A switched line changes the losses, and an oscillation moves only the playback.
  if (step.has_switched_line || step.is_gradual) {
    return outlasts_fault && (outlasts_return || !step.follows_fault) && has_fallen && total.is_low;
  }
  if (step.follows_fault || held.is_remainder) {
    return has_fallen &&
           (outlasts_return ? exceeds_two_switchings || (exceeds_switching && total.is_low)
                            : is_located && is_large && !step.may_return);
  }
  if (step.kind == PowerStep::Kind::gap) {
    return exceeds_switching && has_fallen && step.size.sigma_mw < held.mw / 5;
  }
  if (step.has_pickup && is_large &&
      (is_located || (age >= schedule.confirmation_count && !step.may_return))) {
    return true;
  }
  return outlasts_fault && ((is_located && step.has_pickup && exceeds_switching) ||
                            (has_fallen && (total.mw > prompt_mw || total.is_low ||
                                            (outlasts_return && exceeds_two_switchings))));
}

}  // namespace zomara
