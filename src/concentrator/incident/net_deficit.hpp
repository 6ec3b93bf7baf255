#pragma once

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {

/// A smaller share of the deficit does not justify a round.
inline constexpr double min_round_share = 0.02;

/// Governors take the rest of a ramp, which allows for the error of their model.
inline constexpr double ramp_share = 0.8;

/// The losses that are less than 10 s apart, up to the newest, less the load that has dropped.
struct NetDeficit {
  const Disturbance* first = nullptr;
  const Disturbance* last = nullptr;
  SampleIndex onset_index = 0;  ///< Openings from this sample count against `deficit_mw`.
  double deficit_mw = 0;
  double shed_mw = 0;            ///< What has opened for it.
  double proven_mw = 0;          ///< The part that telemetry or an independent step shows.
  double tripped_mw = 0;         ///< The trips that telemetry has shown.
  double last_mw = 0;            ///< The part of that from `last`.
  double confirmed_mw = 0;       ///< The part that line flows confirm.
  double open_variance = 0;      ///< Of the sizes that are not final.
  double size_variance = 0;      ///< Of all sizes.
  double proven_variance = 0;    ///< The part of that from independent steps.
  double untabled_variance = 0;  ///< Of the sizes that no telemetry gives, final or not.
  double added_mw = 0;     ///< The part of `deficit_mw` that only the final measurement shows.
  double returned_mw = 0;  ///< What has been subtracted from `deficit_mw` since its losses.
  double held_mw = 0;      ///< Further losses that may yet return.
  std::optional<PowerEstimate> measured;  ///< By `DeficitTracker::measure_deficit`.

  /// Whether it is one step that the playback fits without a drift. Line losses and voltage can
  /// then make `measured` far larger than the loss.
  bool is_clean_step() const {
    return first == last && last->is_single_jump() && last->is_confirmed && last->drift_mw == 0 &&
           last->present_mw < 1.1 * last->size->mean_mw;
  }

  /// The last sample for an opening that frequency does not force. A step just after the first may
  /// be load, which does not extend the incident.
  SampleIndex get_shed_deadline() const {
    const bool may_be_load = last->first_index - first->first_index < count_samples(2200ms);
    return (may_be_load ? first : last)->first_index + ShedSchedule::incident_count -
           count_samples(200ms);
  }
};

/// Whether `loss` depresses the voltage of the whole grid so far that machines may lose synchronism
/// before frequency shows an emergency.
bool is_voltage_collapsing(const DeficitTracker& tracker, const Disturbance& loss);

NetDeficit sum_incident(const DeficitTracker& tracker, const ShedSchedule& schedule);

/// The load that has recently returned to the bus where it dropped, with no loss since.
double sum_returned_load_mw(const DeficitTracker& tracker);

/// The gradual loss that was not shed before `loss`.
double measure_earlier_mw(const DeficitTracker& tracker, const Disturbance& loss,
                          const SystemOptions& options);

}  // namespace zomara
