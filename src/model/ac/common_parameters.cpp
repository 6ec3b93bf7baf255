#include "model/ac/common_parameters.hpp"

#include <algorithm>
#include <limits>

namespace zomara {
namespace {

/// A normal error is within this many standard deviations 99% of the time.
constexpr double range_sigmas = 2.58;

/// A smaller factor would short-circuit the network.
constexpr double min_reactance_factor = 0.1;

/// Where a load parameter is in the files and in the model.
struct LoadMembers {
  std::optional<double> Bus::*stated;
  double LoadParameters::*modelled;
};

LoadMembers get_load_members(CommonParameter parameter) {
  if (parameter == CommonParameter::motor_share) {
    return {&Bus::motor_share, &LoadParameters::motor_share};
  }
  return {&Bus::load_voltage_exponent, &LoadParameters::active_voltage_exponent};
}

double compute_reactance_factor(const Grid& grid, const AcParameters& parameters) {
  double factor = 0;
  for (std::size_t line = 0; line < grid.lines.size(); ++line) {
    factor +=
        parameters.lines[line].reactance_pu / grid.lines[line].reactance_pu / grid.lines.size();
  }
  return factor;
}

}  // namespace

UniformRange compute_confidence_range(CommonParameter parameter,
                                      const ParameterEstimate& estimate) {
  const double minimum = is_load_parameter(parameter) ? 0 : min_reactance_factor;
  const double maximum =
      parameter == CommonParameter::motor_share ? 1 : std::numeric_limits<double>::infinity();
  const double value = std::clamp(estimate.value, minimum, maximum);
  const double margin = range_sigmas * estimate.sigma;
  return {std::max(value - margin, minimum), std::min(value + margin, maximum)};
}

std::optional<double> get_common_parameter(const Grid& grid, CommonParameter parameter,
                                           const AcParameters& parameters) {
  if (!is_load_parameter(parameter)) {
    return grid.lines.empty() ? std::nullopt
                              : std::optional(compute_reactance_factor(grid, parameters));
  }
  const LoadMembers members = get_load_members(parameter);
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (!(grid.buses[bus].*members.stated)) {
      return parameters.loads[bus].*members.modelled;
    }
  }
  return std::nullopt;
}

void set_common_parameter(const Grid& grid, CommonParameter parameter, double value,
                          AcParameters& parameters) {
  if (!is_load_parameter(parameter)) {
    const double previous_factor = compute_reactance_factor(grid, parameters);
    for (std::size_t line = 0; line < grid.lines.size(); ++line) {
      parameters.lines[line].reactance_pu *= value / previous_factor;
      if (!grid.lines[line].resistance_pu) {
        parameters.lines[line].resistance_pu *= value / previous_factor;
      }
    }
    return;
  }
  const LoadMembers members = get_load_members(parameter);
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (!(grid.buses[bus].*members.stated)) {
      parameters.loads[bus].*members.modelled = value;
    }
  }
}

}  // namespace zomara
