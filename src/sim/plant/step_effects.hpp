#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace zomara {

/// What steps of power do to each bus's voltage and phase.
class StepEffects {
 public:
  /// `couplings` must outlive this object.
  StepEffects(const std::vector<double>& couplings, double reference_mw)
      : couplings_(couplings), reference_mw_(reference_mw) {}

  /// `deficit_mw` is positive for lost generation or added load, and negative for shed load.
  void apply_step(double deficit_mw) {
    const double size = deficit_mw / reference_mw_;
    voltage_change_pu_ -= (deficit_mw > 0 ? 0.03 : 0.015) * size;
    phase_cycles_ -= 5.0 / 360 * size;
  }

  void decay_voltage(double duration_s) {
    const bool is_negligible = std::abs(voltage_change_pu_) < 1e-18;
    voltage_change_pu_ *= is_negligible ? 0 : std::exp(-duration_s / 0.7);
  }

  double get_voltage_pu(std::size_t bus) const {
    return std::max(0.0, 1 + couplings_[bus] * voltage_change_pu_);
  }

  double get_phase_cycles(std::size_t bus) const { return couplings_[bus] * phase_cycles_; }

 private:
  const std::vector<double>& couplings_;
  double reference_mw_;
  double voltage_change_pu_ = 0;  ///< At a coupling of 1.
  double phase_cycles_ = 0;
};

}  // namespace zomara
