#pragma once

#include "relay/local/loss_belief.hpp"

namespace zomara {

/// What a relay knows of a shed besides the size of its loss.
struct ShedProgress {
  PowerEstimate opened;    ///< The load that should be open, by the relay's own position.
  double sized_mw = 0;     ///< The size of the loss on which the relay has acted.
  PowerEstimate measured;  ///< The imbalance that remains, with its error from swings.
  double error_share = 0;  ///< That measurement's other errors, as a share of the loss.
  /// That a tenth of `opened` is closed after all: stuck, or at buses that have missed the loss.
  double shortfall_probability = 0;
};

/// The part of the loss that is still to be shed. The measurement misses what voltages and line
/// losses hide, so it corrects `belief` only as far as it is the more exact of the two.
double estimate_remainder_mw(const LossBelief& belief, const ShedProgress& progress);

}  // namespace zomara
