#pragma once

#include "model/trace/swing_model.hpp"
#include "relay/local/loss_belief.hpp"

namespace zomara {

/// The median frequency of the samples through `last` that one jump of phase cannot move. It is NaN
/// if none of them is valid.
double find_level_hz(const Trace& trace, SampleIndex last, const ShedSchedule& schedule);

/// The deficit that inertia, governors and load damping cover from `first` to `last`. A tapered
/// window suppresses swings. It is 0 if no sample is valid.
double average_imbalance_mw(const Trace& trace, const SwingModel& model, SampleIndex first,
                            SampleIndex last, const ShedSchedule& schedule);

/// What a relay knows of a shed besides the size of its loss.
struct ShedProgress {
  PowerEstimate opened;    ///< The load that should be open, by the relay's own position.
  double sized_mw = 0;     ///< The size of the loss on which the relay has acted.
  double measured_mw = 0;  ///< The imbalance that remains.
  double swing_share = 0;  ///< That measurement's error from swings, as a share of the loss.
};

/// The part of the loss that is still to be shed. The measurement misses what voltages and line
/// losses hide, so it corrects `belief` only as far as it is the more exact of the two.
double estimate_remainder_mw(const LossBelief& belief, const ShedProgress& progress);

}  // namespace zomara
