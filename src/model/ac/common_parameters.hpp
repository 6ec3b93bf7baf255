#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "model/ac/parameters.hpp"

namespace zomara {

/// A grid-wide mean that a recorded trip can measure. The numbers are stored, so never reuse one.
enum class CommonParameter : std::uint8_t {
  load_voltage_exponent = 1,  ///< Of the static MW, over the buses whose file states none.
  motor_share = 2,            ///< Over the buses whose file states none.
  line_reactance_factor = 3,  ///< The ratio of true to stated reactance.
};

inline constexpr std::array common_parameters{CommonParameter::load_voltage_exponent,
                                              CommonParameter::motor_share,
                                              CommonParameter::line_reactance_factor};

constexpr bool is_load_parameter(CommonParameter parameter) {
  return parameter != CommonParameter::line_reactance_factor;
}

struct ParameterEstimate {
  double value = 0;
  double sigma = 0;

  bool operator==(const ParameterEstimate&) const = default;
};

using ParameterEstimates = std::map<CommonParameter, ParameterEstimate>;

/// Returns the possible values that `estimate` does not exclude at 99% confidence.
UniformRange compute_confidence_range(CommonParameter parameter, const ParameterEstimate& estimate);

/// Returns nothing if the files state every value of `parameter`.
std::optional<double> get_common_parameter(const Grid& grid, CommonParameter parameter,
                                           const AcParameters& parameters);

/// Load values and line resistances that the files state do not change.
void set_common_parameter(const Grid& grid, CommonParameter parameter, double value,
                          AcParameters& parameters);

}  // namespace zomara
