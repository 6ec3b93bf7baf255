#pragma once

#include <span>
#include <vector>

#include "model/ac/machine.hpp"

namespace zomara {

/// Several variants of each unit's machine, which advance together in the lanes of vectors. Each
/// works in the frame of its own bus, where the voltage is real.
class MachineBank {
 public:
  /// What the machines of one unit see during one sample.
  struct Input {
    float start_voltage_pu = 0;
    float end_voltage_pu = 0;
    double bus_speed_pu = 0;
    double mechanical_pu = 0;
    double damping_mva = 0;  ///< Its weight in the mean speed against which damping acts.
  };

  struct Output {
    double real_emf_pu = 0;
    double speed_pu = 0;
    double acceleration_pu_per_s = 0;
    double susceptance_pu = 0;
  };

  /// A machine that is never set has no effect, if its `damping_mva` is 0.
  MachineBank(std::size_t unit_count, std::size_t variant_count, double nominal_hz);

  void set_machine(std::size_t unit, std::size_t variant,
                   const SynchronousMachine<double>& machine);

  /// `inputs` is by unit. The last variant sets the mean speed for all.
  void advance_sample(std::span<const Input> inputs);

  const Output& get_output(std::size_t unit, std::size_t variant) const {
    return outputs_[unit * variant_count_ + variant];
  }

 private:
  using Real = simd::Vector<double, 8>;
  using Batch = SynchronousMachine<Real>;
  static constexpr std::size_t lane_count = simd::lane_count<Real>;

  void advance_batches(std::span<const Input> inputs);

  std::size_t variant_count_;
  double nominal_rad_per_s_;
  std::vector<Batch> batches_;   ///< By group of `lane_count` units, and then by variant.
  std::vector<Output> outputs_;  ///< By unit, and then by variant.
};

}  // namespace zomara
