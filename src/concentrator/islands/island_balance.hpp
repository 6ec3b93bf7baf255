#pragma once

#include <array>

#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

/// A side's exchange is compared with that of this many samples earlier, before any line opened.
inline constexpr int reference_count = count_samples(2500ms);

const BalanceSample& get_reference(const BalanceHistory& history);

/// The power balance of each of two sides of a grid.
class IslandBalance {
 public:
  /// `sides` is by bus, and `reference` is a sample from before the disturbance. `context` and
  /// `reference` must outlive the object.
  IslandBalance(const BalanceContext& context, std::vector<std::uint8_t> sides,
                const BalanceSample& reference);

  /// By side: its units' electrical output, less its feeders and losses.
  std::array<PowerEstimate, 2> measure_exports(const BalanceSample& sample) const;

  /// By side: what it receives from the other, by the export of `measured_side`.
  std::array<PowerEstimate, 2> measure_imports(const BalanceSample& sample,
                                               std::size_t measured_side) const;

  /// By side: its losses and the feeders that were closed at sample `index`, less the setpoints of
  /// the units that still run. No sample of the disturbance sizes it.
  std::array<PowerEstimate, 2> estimate_imbalances(SampleIndex index) const;

  /// By side: the setpoints of the units that have tripped after sample `index`.
  std::array<double, 2> sum_tripped_mw(SampleIndex index) const;

  /// An upper bound of the unmetered generation of both sides.
  double get_supply_mw() const { return supply_mw_; }

  const std::vector<std::uint8_t>& get_sides() const { return sides_; }
  SampleIndex get_reference_index() const { return reference_.index; }

 private:
  std::size_t get_side(std::size_t unit) const {
    return sides_[to_index(context_.grid.units[unit].bus)];
  }
  /// The first sample from `index` on.
  const BalanceSample& find_sample(SampleIndex index) const;
  double get_setpoint_mw(std::size_t unit, const BalanceSample& sample) const;

  const BalanceContext& context_;
  std::vector<std::uint8_t> sides_;
  const BalanceSample& reference_;
  /// By side: what its units gave at `reference_` beyond its feeders and exports. That is its line
  /// losses, less any unmetered generation.
  std::array<PowerEstimate, 2> losses_;
  double supply_mw_ = 0;
  double tie_losses_mw_ = 0;  ///< Of the lines between the sides, at `reference_`.
};

}  // namespace zomara
