#pragma once

#include <limits>

#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Load switching up to this size opens nothing and leaves the deficit unchanged.
inline constexpr double max_switching_mw = 5;

/// Returns the net deficit less the losses, for an incident with losses from `first_loss_s` to
/// `last_loss_s`: the lasting `load_step` events within 2 s of them, and no later than `until_s`.
double get_switched_load_mw(const Scenario& scenario, double first_loss_s, double last_loss_s,
                            double until_s = std::numeric_limits<double>::infinity());

}  // namespace zomara
