#pragma once

#include <array>
#include <string_view>

#include "model/ac/parameters.hpp"
#include "model/ac/phasor_math.hpp"

namespace zomara {

enum class FaultPhases : std::uint8_t {
  three_phase,
  line_to_ground,
  line_to_line,
  double_line_to_ground,
};

/// Indexed by `FaultPhases`.
inline constexpr std::array<std::string_view, 4> fault_phases_names = {
    "three_phase", "line_to_ground", "line_to_line", "double_line_to_ground"};

/// A short circuit at a bus. Its impedance is on the network's base.
struct ShuntFault {
  BusId bus{};
  FaultPhases phases = FaultPhases::three_phase;
  double resistance_pu = 0;
  double reactance_pu = 0;

  bool operator==(const ShuntFault&) const = default;
};

/// The shunt that stands for `fault` in the positive-sequence network. The negative-sequence and
/// zero-sequence networks each have the impedance `sequence_pu` at the fault's bus.
template <typename Real>
std::complex<Real> compute_equivalent_admittance_pu(const ShuntFault& fault,
                                                    const std::complex<Real>& sequence_pu) {
  // A bolted fault has a finite admittance, and leaves about 0.001 pu at its bus.
  constexpr double min_impedance_pu = 1e-4;
  const bool is_bolted = std::hypot(fault.resistance_pu, fault.reactance_pu) < min_impedance_pu;
  std::complex<Real> fault_pu(fault.resistance_pu,
                              is_bolted ? min_impedance_pu : fault.reactance_pu);
  std::complex<Real> ground_path_pu = sequence_pu + Real{3} * fault_pu;
  switch (fault.phases) {
    case FaultPhases::line_to_ground:
      return invert_complex(sequence_pu + ground_path_pu);
    case FaultPhases::line_to_line:
      return invert_complex(sequence_pu + fault_pu);
    case FaultPhases::double_line_to_ground:
      return invert_complex(sequence_pu) + invert_complex(ground_path_pu);
    case FaultPhases::three_phase:
      break;
  }
  return invert_complex(fault_pu);
}

}  // namespace zomara
