#pragma once

#include "model/training/loss_simulation.hpp"

namespace zomara {

/// Changes each trace into what a relay gets from PMUs that send at least `frames_per_s`. Its
/// samples are interpolated between frames, which spreads a jump and can show it early.
void interpolate_between_frames(std::vector<SimulatedLoss>& losses, double frames_per_s,
                                Random& random);

}  // namespace zomara
