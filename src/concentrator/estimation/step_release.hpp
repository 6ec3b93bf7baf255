#pragma once

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {

/// What remains of a step of lost power, which no trip explains.
struct HeldStep {
  const PowerStep* step = nullptr;
  double mw = 0;
  double returned_mw = 0;     ///< What later steps have undone of it.
  bool is_remainder = false;  ///< A later step has undone much of it, as a clearing does.
};

/// What frequency says about the held steps together.
struct HeldTotal {
  double mw = 0;
  bool is_low = false;       ///< Frequency is at the edge of the steady band.
  bool is_shedding = false;  ///< An earlier loss is being shed, and its cut moves frequency too.
  bool is_urgent = false;    ///< It cannot wait for generation to return.
};

/// Whether no error of the playback can be as large as `held`.
bool is_step_sized(const HeldStep& held);

/// How fast frequency falls because of `trip`, which the flows leave in doubt.
double estimate_fall_hz_per_s(const DeficitEstimator& estimator, const TrippedUnit& trip);

/// Whether frequency shows `trip`, which the flows leave in doubt. `is_urgent` is as in
/// `HeldTotal`.
bool may_release_trip(const DeficitEstimator& estimator, const TrippedUnit& trip, bool is_urgent);

/// The size of `step`. One that no source explains may still be a candidate's trip, plus the
/// response of its running model. It then counts as that unit's output, until telemetry decides.
double estimate_loss_mw(const DeficitEstimator& estimator, const PowerStep& step);

/// Whether `held` may be shed now: no fault, switching or oscillation explains it, and it is not
/// generation that may still return.
bool may_release_step(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                      const HeldStep& held, const HeldTotal& total);

/// Whether a sag or an oscillation explains the inferred `trip` too, however well the flows fit it,
/// and frequency has not shown it yet.
bool may_be_imitation(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                      const TrippedUnit& trip);

}  // namespace zomara
