#pragma once

#include "model/training/loss_simulation.hpp"

namespace zomara {

/// Fewer simulations than this cannot determine a signature.
inline constexpr std::size_t min_simulation_count = factor_count + 4;

/// Reduces the traces of `losses` at `bus` to their mean and their main factors.
Signature fit_signature(const wire::Hypothesis& hypothesis,
                        const std::vector<SimulatedLoss>& losses, std::size_t bus);

}  // namespace zomara
