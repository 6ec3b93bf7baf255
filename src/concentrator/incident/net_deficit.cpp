#include "concentrator/incident/net_deficit.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double min_loss_mw = ShedSchedule::min_loss_mw;

constexpr float min_hold_voltage_pu = 0.92F;

/// The longest dead time of an automatic recloser.
constexpr int max_return_count = count_samples(15s);

/// Until then, a later step is a return only if it has both the bus and the size of the drop.
constexpr int max_exact_return_count = count_samples(50s);

/// Governors have absorbed an older drop, so it is no part of a loss's net deficit.
constexpr int max_offset_count = count_samples(2s);

constexpr double contradiction_sigmas = 2.5;

/// The error of the playback that the variance of a size omits.
constexpr double size_bias_share = 0.03;

/// Telemetry shows a trip within this time.
constexpr int max_attribution_count = count_samples(4500ms);

/// Whether the flows at the bus of `loss` are only back at their level before a drop of load.
bool undoes_drop(const std::deque<Disturbance>& disturbances, const Disturbance& loss) {
  if (!loss.is_located() || loss.is_reported || loss.location->flow_mw < 0) {
    return false;
  }
  double net_mw = 0;
  double recent_mw = 0;
  for (const Disturbance& item : disturbances) {
    const SampleIndex age = loss.first_index - item.first_index;
    const bool is_drop_in_fault =
        item.is_confirmed && item.size && item.size->mean_mw < 0 && is_significant(*item.size);
    if (age >= 0 && age <= max_exact_return_count && (item.is_single_jump() || is_drop_in_fault) &&
        item.location && item.location->overlaps(*loss.location)) {
      // A slow recovery of voltage falsifies the flows after a fault.
      const double mw = item.is_single_jump() ? item.location->flow_mw : item.size->mean_mw;
      net_mw += mw;
      recent_mw += age <= max_return_count ? mw : 0;
    }
  }
  return loss.is_single_jump() &&
         std::min(recent_mw, std::abs(net_mw)) < loss.location->flow_mw / 3;
}

/// A surplus that neither the flows nor the lasting balance show is the crest of an oscillation.
bool may_be_load_drop(const Disturbance& step) {
  return !step.location || step.drift_mw == 0 ||
         std::min(step.location->flow_mw, step.present_mw) < step.size->mean_mw / 2;
}

/// Load that has dropped, and has neither returned nor offset a loss.
class Surplus {
 public:
  double get_mw(const Disturbance& later) const {
    return drop_ != nullptr && later.first_index - drop_->last_index <= max_return_count ? mw_ : 0;
  }

  void add_drop(const Disturbance& drop, double mw) {
    mw_ = get_mw(drop) + mw;
    drop_ = &drop;
  }

  /// Returns the part of `mw` that is not this load's return, which has the bus or the size of
  /// its drop.
  double subtract_returned_load(const Disturbance& loss, double mw) {
    if (get_mw(loss) <= 0 ||
        (loss.is_single_jump() &&
         (loss.is_reported ||
          (drop_->is_located() && drop_->location->flow_mw < 0 && loss.is_confirmed &&
           !drop_->location->overlaps(*loss.location) &&
           (!is_recent(loss) || (drop_->is_confirmed &&
                                 (loss.is_certain_trip() || std::abs(mw - mw_) > mw_ / 10))))))) {
      return mw;
    }
    const double returned_mw = mw < 1.2 * mw_ + min_loss_mw ? mw : mw_;
    mw_ = std::max(0.0, mw_ - returned_mw);
    return mw - returned_mw;
  }

  /// Returns the part of `mw` that can be shed without leaving more than `safe_mw` of surplus.
  double offset_loss(const Disturbance& loss, double mw, double safe_mw, bool is_frequency_high) {
    if (!is_recent(loss) && !is_frequency_high) {
      return mw;
    }
    const double offset_mw = std::clamp(get_mw(loss) - safe_mw, 0.0, mw);
    mw_ = offset_mw < mw ? 0 : mw_ - mw;
    return mw - offset_mw;
  }

 private:
  bool is_recent(const Disturbance& later) const {
    return drop_ != nullptr && later.first_index - drop_->last_index <= max_offset_count;
  }

  const Disturbance* drop_ = nullptr;
  double mw_ = 0;
};

/// Generation that returns cancels its loss. Returns the rest of `mw`, which is load that has
/// dropped.
double subtract_returned_generation(double mw, NetDeficit& incident) {
  const double held_mw = std::min(mw, incident.held_mw);
  const double returned_mw = std::min(mw - held_mw, incident.deficit_mw);
  incident.held_mw -= held_mw;
  incident.last_mw -= returned_mw;
  incident.confirmed_mw -= returned_mw;
  incident.deficit_mw -= returned_mw;
  incident.returned_mw += returned_mw;
  if (incident.deficit_mw < min_loss_mw / 3 + returned_mw / 10) {
    incident.deficit_mw = 0;
  }
  return mw - held_mw - returned_mw;
}

/// The fall of the median frequency since before `loss`, over what its size causes in a second.
/// Medians of `window_count` samples remove most of an oscillation.
double measure_fall_ratio(const Disturbance& loss, const DeficitTracker& tracker,
                          int window_count) {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = tracker.get_newest_index();
  const auto find_level_hz = [&](SampleIndex last) {
    return means.find_median(&TracePoint::deviation_hz, last - window_count, last)
        .value_or(std::nan(""));
  };
  return (find_level_hz(loss.get_before_index()) - find_level_hz(now)) *
         tracker.get_swing_model().get_inertia(now) / loss.size->mean_mw;
}

/// Whether frequency contradicts a loss that has been unshed for a second.
bool lacks_fall(const Disturbance& loss, const DeficitTracker& tracker) {
  constexpr int window_count = count_samples(1s);
  // The surplus of an opening, or the governors' swing after it, offsets the fall.
  if (loss.is_confirmed && loss.fits_closely() &&
      loss.first_index - tracker.get_last_shed_index() < ShedSchedule::overshoot_count) {
    return false;
  }
  return tracker.get_newest_index() - loss.last_index > window_count + window_count / 2 &&
         !loss.is_low && measure_fall_ratio(loss, tracker, window_count) < 1.0 / 3;
}

/// Whether frequency has been low for longer than the period of any subtracted oscillation.
bool has_lasting_fall(const Disturbance& loss, const DeficitTracker& tracker) {
  constexpr int window_count = count_samples(3500ms);
  return tracker.get_newest_index() - loss.last_index > window_count &&
         measure_fall_ratio(loss, tracker, window_count) > 2.0 / 3;
}

/// A loss waits, while frequency leaves time, if it may return, may be returning load whose drop
/// was not seen, or is small enough for an oscillation to imitate.
bool is_released(const Disturbance& disturbance, bool is_surplus_known,
                 const DeficitTracker& tracker, const ShedSchedule& schedule) {
  const bool is_small = disturbance.size->mean_mw <
                        (disturbance.oscillation_mw > 0 ? 5 : 2.5) * tracker.get_resolution_mw();
  const bool must_wait =
      disturbance.is_certain_trip()
          ? is_small && !disturbance.is_tabled
          : is_small || (disturbance.may_reverse && !is_voltage_collapsing(tracker, disturbance)) ||
                (disturbance.follows_surplus && !is_surplus_known &&
                 disturbance.size->mean_mw <
                     1.5 * schedule.urgent_hz_per_s *
                         tracker.get_swing_model().get_inertia(disturbance.first_index));
  // No cut-off relay acts on a small loss, so that can also wait for telemetry.
  const bool has_lasted = is_small ? disturbance.is_final
                                   : tracker.get_newest_index() - disturbance.first_index >=
                                         ShedSchedule::lasting_loss_count;
  const bool is_doubtful = !disturbance.is_certain_trip() && !disturbance.follows_surplus &&
                           lacks_fall(disturbance, tracker) &&
                           !is_voltage_collapsing(tracker, disturbance);
  const bool may_be_oscillation = disturbance.size->mean_mw < 1.5 * disturbance.oscillation_mw &&
                                  !disturbance.is_reported &&
                                  !(disturbance.is_certain_trip() && disturbance.is_tabled) &&
                                  !disturbance.is_low && !has_lasting_fall(disturbance, tracker);
  return ((!must_wait || has_lasted) && !is_doubtful && !may_be_oscillation) ||
         disturbance.round_index || is_past_hold(tracker.get_trace(), schedule);
}

/// A step that is not significant counts once frequency is low, unless it may be load switching.
bool changes_deficit(const Disturbance& step, double resolution_mw) {
  const double mw = step.size->mean_mw;
  const bool exceeds_switching =
      mw > 2 * resolution_mw || (step.is_final && (step.is_reported || mw > 0.8 * min_loss_mw));
  return step.round_index || step.hidden_mw > 0 || is_significant(*step.size) ||
         (step.is_low && (step.is_confirmed || step.is_outage) && exceeds_switching);
}

/// The part of the size of `loss` that needs no further measurement.
double compute_proven_mw(const Disturbance& loss, const DeficitTracker& tracker) {
  const std::optional<PowerEstimate>& output = loss.get_location().output;
  StepEvidence step = tracker.describe_step(loss);
  step.size_mw = loss.is_independent_step() ? loss.size->mean_mw - loss.growth_mw : 0;
  double mw = bound_step_mw(step);
  if (loss.is_reported && output) {
    mw = std::max(mw, output->mean_mw - loss.location->other_mw);
  }
  return std::max(0.0, mw) + (loss.hidden_mw > 0 ? loss.hidden_mw + loss.growth_mw : 0);
}

/// A loss that is no independent step may have happened at an earlier jump, and been shed since.
SampleIndex find_earliest_onset(const std::deque<Disturbance>& disturbances,
                                const Disturbance& loss) {
  return loss.is_independent_step()
             ? loss.first_index
             : std::ranges::lower_bound(disturbances, loss.first_index - max_attribution_count, {},
                                        &Disturbance::first_index)
                   ->first_index;
}

/// Sizes from samples among jumps and openings have errors far beyond their variance. So a deficit
/// above the proven one must also show in the course of frequency since the newest jump.
/// That measurement is too low by the surplus of a manual shed.
void reconcile_deficit(NetDeficit& incident, const DeficitTracker& tracker) {
  const double claimed_mw = incident.deficit_mw;
  const double proven_mw = std::min(claimed_mw, (1 + min_round_share) * incident.proven_mw);
  // The swing equation also measures a resistive fault that has not cleared.
  const StepEvidence newest = tracker.describe_step(tracker.get_disturbances().back());
  const bool is_clear = newest.exposure != FaultExposure::possible || newest.is_urgent;
  double mw = std::max(proven_mw, bound_deficit_mw(claimed_mw, incident.proven_mw,
                                                   is_clear ? incident.measured : std::nullopt));
  double variance = proven_mw < claimed_mw ? incident.proven_variance : incident.open_variance;
  if (const auto& measured = incident.measured) {
    if (mw > proven_mw) {
      // The playback of a clean step keeps its own accuracy, once that measurement agrees.
      const double sigma_mw = incident.is_clean_step() && mw == claimed_mw
                                  ? std::min(measured->sigma_mw, size_bias_share * mw)
                                  : measured->sigma_mw;
      variance = incident.open_variance > 0
                     ? std::max(mw < claimed_mw ? 0 : incident.open_variance, sigma_mw * sigma_mw)
                     : 0;
    }
    // Two steps can each claim the same loss.
    if (incident.last->swing_mw > 0) {
      mw = std::min(mw, std::max(0.0, measured->mean_mw + tracker.sum_manual_mw() +
                                          bound_sigmas * measured->sigma_mw));
    }
    // What the playback leaves of generation that has returned is its own error.
    const PowerEstimate settled = incident.last->measured.value_or(*measured);
    if (incident.last == incident.first && incident.last->may_reverse &&
        !incident.last->round_index && !incident.last->is_certain_trip() &&
        settled.mean_mw + settled.sigma_mw < mw / 2) {
      mw = 0;
    }
    // After openings that nobody has read, the remainder is the difference of two rough sizes.
    if (incident.first->unobserved_mw > 0 && incident.deficit_mw < incident.proven_mw) {
      mw = std::clamp(measured->mean_mw - proof_sigmas * measured->sigma_mw -
                          size_bias_share * incident.proven_mw,
                      0.0, mw);
    }
    // A tripped unit does not return, so only a measured surplus offsets it. That surplus needs no
    // proof if breakers that nobody reads may have opened.
    const double sigmas = incident.first->unobserved_mw > 0 ? -proof_sigmas : proof_sigmas;
    mw = std::max(mw,
                  std::min(incident.tripped_mw, measured->mean_mw + sigmas * measured->sigma_mw));
    // If nothing shows a reported trip at this step, it was earlier, and has been shed.
    if (incident.first == incident.last && !incident.last->round_index &&
        std::max({incident.last->get_location().flow_mw, incident.last->present_mw,
                  measured->mean_mw + bound_sigmas * measured->sigma_mw}) <
            incident.tripped_mw / 3) {
      mw = 0;
    }
  }
  incident.last_mw = std::max(0.0, incident.last_mw + mw - incident.deficit_mw);
  incident.deficit_mw = mw;
  incident.confirmed_mw = std::min(incident.confirmed_mw, mw);
  incident.open_variance = variance;
}

/// If the final measurement contradicts sizes that no telemetry gives, a step was missed or
/// misread. The cut is then completed to a lower bound of that measurement.
void apply_final_measurement(const DeficitTracker& tracker, NetDeficit& incident) {
  const Disturbance& newest = tracker.get_disturbances().back();
  if (!newest.is_final || !newest.measured || incident.untabled_variance == 0 ||
      incident.deficit_mw == 0 || incident.is_clean_step() ||
      newest.first_index - incident.last->last_index > max_offset_count) {
    return;
  }
  const double earlier_mw =
      tracker.sum_automatic_mw(incident.onset_index) - tracker.sum_automatic_mw(newest.first_index);
  const double sigma_mw = newest.measured->sigma_mw + size_bias_share * earlier_mw;
  const double error_mw = newest.measured->mean_mw + earlier_mw - incident.deficit_mw;
  // Load switching is no missed loss.
  if (error_mw > min_loss_mw + sigma_mw &&
      error_mw >
          contradiction_sigmas * std::sqrt(incident.untabled_variance + sigma_mw * sigma_mw)) {
    incident.added_mw = error_mw - proof_sigmas * sigma_mw;
    incident.deficit_mw += incident.added_mw;
  }
}

/// The swings and openings of an earlier loss can leave a small one unconfirmed, or hide its fall.
/// Once final, it counts as the least of its flows, its lasting balance and the measured excess.
void complete_small_loss(const DeficitTracker& tracker, NetDeficit& incident) {
  const Disturbance& newest = tracker.get_disturbances().back();
  if (!newest.is_final || !incident.measured || &newest == incident.first || newest.swing_mw == 0 ||
      !newest.is_single_jump() || !newest.is_located() || newest.is_unit_trip() ||
      newest.may_reverse || newest.drift_mw > 0 || newest.oscillation_mw > 0 ||
      incident.added_mw > 0 || incident.first->unobserved_mw > 0 ||
      newest.first_index - incident.first->last_index > max_offset_count) {
    return;
  }
  const double counted_mw = incident.last == &newest ? incident.last_mw : 0;
  const double excess_mw = incident.measured->mean_mw - (incident.deficit_mw - counted_mw);
  const double step_mw = std::min(newest.location->flow_mw, newest.present_mw);
  const double mw = std::min(step_mw, excess_mw + incident.measured->sigma_mw);
  if (step_mw > min_loss_mw && step_mw < 3 * min_loss_mw &&
      excess_mw > step_mw / 2 + incident.measured->sigma_mw / 2 &&
      newest.location->flow_mw < 2 * step_mw && mw > counted_mw + max_excess_mw) {
    incident.added_mw = mw - counted_mw;
    incident.deficit_mw += incident.added_mw;
  }
}

}  // namespace

bool is_voltage_collapsing(const DeficitTracker& tracker, const Disturbance& loss) {
  const float voltage_pu =
      tracker.get_trace().get_means().get_point(tracker.get_newest_index()).voltage_pu;
  return tracker.measure_voltage_decline_pu(loss) >
         (voltage_pu < min_hold_voltage_pu ? 0 : (1 - min_hold_voltage_pu) * 0.6);
}

NetDeficit sum_incident(const DeficitTracker& tracker, const ShedSchedule& schedule) {
  const SampleIndex now = tracker.get_newest_index();
  const double safe_surplus_mw = ShedSchedule::safe_surplus_share * schedule.urgent_hz_per_s *
                                 tracker.get_swing_model().get_inertia(now);
  NetDeficit incident;
  Surplus surplus;
  for (const Disturbance& disturbance : tracker.get_disturbances()) {
    if (!disturbance.size || !changes_deficit(disturbance, tracker.get_resolution_mw())) {
      continue;
    }
    if (incident.last != nullptr &&
        disturbance.first_index - incident.last->first_index >= ShedSchedule::incident_count) {
      incident = {};
    }
    double mw = disturbance.size->mean_mw;
    if (mw < 0) {
      const double dropped_mw = subtract_returned_generation(-mw, incident);
      if (may_be_load_drop(disturbance)) {
        surplus.add_drop(disturbance, dropped_mw);
      }
      mw = 0;
    } else {
      // The drop of load may have been hidden by a fault.
      const bool ends_surplus = !disturbance.is_certain_trip() &&
                                surplus.get_mw(disturbance) < mw / 2 &&
                                std::abs(mw - disturbance.surplus_mw) < mw / 3;
      mw = surplus.subtract_returned_load(disturbance, mw);
      mw = ends_surplus || undoes_drop(tracker.get_disturbances(), disturbance) ? 0 : mw;
    }
    if (mw > 0 &&
        !is_released(disturbance, surplus.get_mw(disturbance) > mw / 2, tracker, schedule)) {
      incident.held_mw += std::exchange(mw, 0);
    }
    mw += disturbance.hidden_mw;
    if (mw > 0) {
      incident.first = incident.first == nullptr ? &disturbance : incident.first;
      incident.last = &disturbance;
      incident.last_mw = surplus.offset_loss(
          disturbance, mw, safe_surplus_mw,
          tracker.get_trace().get_means().get_point(disturbance.get_before_index()).deviation_hz >
              1.25 * schedule.hold_fall_hz);
      incident.deficit_mw += incident.last_mw;
      incident.confirmed_mw += disturbance.is_confirmed ? incident.last_mw : 0;
      const double proven_mw = std::min(incident.last_mw, compute_proven_mw(disturbance, tracker));
      incident.proven_mw += proven_mw;
      incident.tripped_mw += disturbance.is_reported ? proven_mw : 0;
      const double variance = disturbance.is_final ? 0 : std::pow(disturbance.size->sigma_mw, 2);
      incident.open_variance += variance;
      incident.size_variance += std::pow(disturbance.size->sigma_mw, 2);
      if (!disturbance.is_tabled || disturbance.growth_mw > 0) {
        incident.untabled_variance +=
            std::pow(disturbance.size->sigma_mw, 2) + std::pow(size_bias_share * mw, 2);
      }
      incident.proven_variance += disturbance.is_independent_step() ? variance : 0;
    }
  }
  if (incident.last == nullptr ||
      now - incident.last->first_index >= ShedSchedule::incident_count) {
    return {.held_mw = incident.held_mw};
  }
  incident.onset_index = find_earliest_onset(tracker.get_disturbances(), *incident.first);
  incident.measured = tracker.measure_deficit(incident.onset_index);
  reconcile_deficit(incident, tracker);
  apply_final_measurement(tracker, incident);
  complete_small_loss(tracker, incident);
  incident.shed_mw = tracker.sum_automatic_mw(incident.onset_index);
  if (incident.last->is_independent_step()) {
    // Whatever opened beyond the earlier losses was for a deficit that no step explains, unless
    // the course of frequency shows none.
    double unexplained_mw = incident.shed_mw -
                            tracker.sum_automatic_mw(incident.last->first_index) -
                            add_tolerance(incident.deficit_mw - incident.last_mw);
    if (incident.measured) {
      unexplained_mw = std::min(unexplained_mw, incident.measured->mean_mw - incident.deficit_mw);
    }
    incident.shed_mw -= std::max(0.0, unexplained_mw);
  }
  return incident;
}

double sum_returned_load_mw(const DeficitTracker& tracker) {
  double mw = 0;
  for (const Disturbance& item : tracker.get_disturbances()) {
    if (item.size &&
        tracker.get_newest_index() - item.first_index < ShedSchedule::overshoot_count &&
        undoes_drop(tracker.get_disturbances(), item)) {
      mw += std::max(0.0, item.size->mean_mw - item.growth_mw);
    } else if (item.size && is_significant(*item.size) && item.size->mean_mw > 0) {
      mw = 0;
    }
  }
  return mw;
}

/// What governors supplied before a loss is a gradual loss, and part of the deficit.
double measure_earlier_mw(const DeficitTracker& tracker, const Disturbance& loss,
                          const SystemOptions& options) {
  const ShedSchedule schedule(options);
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex start =
      std::max<SampleIndex>(0, loss.first_index - means.get_oldest_index() - schedule.jump_count);
  const double deviation_hz = means.get_point(means.get_oldest_index() + start).deviation_hz;
  // After a step, governors swing for much longer than this window.
  const bool follows_step =
      std::ranges::any_of(tracker.get_disturbances(), [&](const Disturbance& item) {
        const SampleIndex age = loss.first_index - item.first_index;
        return age > 0 && age < ShedSchedule::overshoot_count && item.size &&
               std::abs(item.size->mean_mw) > 2 * min_loss_mw && item.drift_mw == 0;
      });
  if (follows_step || !(deviation_hz < -schedule.surplus_hz / 2)) {
    return 0;
  }
  const std::vector<float> response_mw = tracker.get_swing_model().replay_governors(means);
  // A swing of the governors does not last for half of its period.
  const float lasting_mw =
      2 *
      *std::min_element(response_mw.begin() + std::max<SampleIndex>(0, start - count_samples(3s)),
                        response_mw.begin() + start + 1);
  const bool is_low = deviation_hz < options.steady_minimum_hz - options.nominal_hz;
  const double inertial_mw =
      tracker.get_swing_model().get_inertia(loss.get_before_index()) *
      means
          .find_fall_hz_per_s(loss.get_before_index() - ShedSchedule::max_fault_count,
                              loss.get_before_index())
          .value_or(0);
  return std::max(
      0.0, (is_low ? response_mw[start] + inertial_mw : std::min(response_mw[start], lasting_mw)) -
               min_loss_mw / 2);
}

}  // namespace zomara
