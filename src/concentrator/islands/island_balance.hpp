#pragma once

#include <array>

#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

/// The power balance of each of two sides of a grid.
class IslandBalance {
 public:
  /// `sides` is by bus, and `reference` is a sample from before the disturbance. All three
  /// arguments must outlive the object.
  IslandBalance(const BalanceContext& context, const std::vector<std::uint8_t>& sides,
                const BalanceSample& reference);

  /// By side: its units' electrical output, less its feeders and losses.
  std::array<PowerEstimate, 2> measure_exports(const BalanceSample& sample) const;

  /// By side: its losses and the feeders that were closed at sample `index`, less the setpoints of
  /// the units that still run. No sample of the disturbance sizes it.
  std::array<PowerEstimate, 2> estimate_deficits(SampleIndex index) const;

 private:
  std::size_t get_side(std::size_t unit) const {
    return sides_[to_index(context_.grid.units[unit].bus)];
  }

  const BalanceContext& context_;
  const std::vector<std::uint8_t>& sides_;
  const BalanceSample& reference_;
  /// By side: what its units gave at `reference_` beyond its feeders and exports. That is its line
  /// losses, less any unmetered generation.
  std::array<PowerEstimate, 2> losses_;
};

}  // namespace zomara
