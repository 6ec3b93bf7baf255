#pragma once

#include <optional>

#include "concentrator/estimation/step_filter.hpp"

namespace zomara {

/// An oscillation of the measured phase drives the playback, whose power then oscillates in the
/// balance. Returns the oscillation that best explains `equations` with `jumps`, if its logarithmic
/// likelihood exceeds `min_log_likelihood` and that of a ramp. It tries `current` too.
std::optional<Oscillation> fit_oscillation(std::span<const BalanceEquation> equations,
                                           std::span<const LevelJump> jumps, double load_mw,
                                           const std::optional<Oscillation>& current,
                                           double min_log_likelihood);

}  // namespace zomara
