#include "model/training/loss_simulation.hpp"

#include <Eigen/Core>
#include <numeric>

namespace zomara {
namespace {

constexpr const AcParameterRanges& uncertainty = planning_uncertainty;

/// From nearly constant power to constant impedance.
constexpr UniformRange load_voltage_exponent{0.4, 2.1};

/// The width of the range of `parameter` when no trip has measured it.
double get_default_width(CommonParameter parameter) {
  switch (parameter) {
    case CommonParameter::load_voltage_exponent:
      return load_voltage_exponent.high * (1 + uncertainty.load_dependence_error) -
             load_voltage_exponent.low * (1 - uncertainty.load_dependence_error);
    case CommonParameter::motor_share:
      return uncertainty.motor_share.high - uncertainty.motor_share.low;
    case CommonParameter::line_reactance_factor:
      return 2 * uncertainty.common_reactance_error;
  }
  return 0;
}

/// Returns the common error that, with each unit's own, gives total inertia its measured sigma.
double compute_common_inertia_error(const Grid& grid, const ModelInputs& inputs) {
  Eigen::VectorXd energies_mw_s(grid.units.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    energies_mw_s[unit] = inputs.output_mw[unit] ? grid.units[unit].get_kinetic_energy_mw_s() : 0;
  }
  const double units_error =
      uncertainty.inertia_error * energies_mw_s.norm() / std::max(energies_mw_s.sum(), 1e-3);
  // A uniform error of at most e has a variance of e^2 / 3.
  const double squared_error =
      3 * std::pow(inputs.inertia_relative_sigma, 2) - std::pow(units_error, 2);
  return std::max(std::sqrt(std::max(squared_error, 0.0)), uncertainty.common_inertia_error);
}

}  // namespace

AcParameters draw_parameters(const Grid& grid, const SystemOptions& options,
                             const ModelInputs& inputs, Random& random) {
  AcParameterRanges ranges = uncertainty;
  ranges.common_inertia_error = compute_common_inertia_error(grid, inputs);
  ranges.load_voltage_exponent =
      random.draw_uniform(load_voltage_exponent.low, load_voltage_exponent.high);
  AcParameters parameters = draw_ac_parameters(grid, options.nominal_hz, ranges, random);
  for (Unit& unit : parameters.units) {
    unit.inertia_h_s *= inputs.inertia_factor;
  }
  for (const auto& [parameter, estimate] : inputs.parameters) {
    const UniformRange range = compute_confidence_range(parameter, estimate);
    if (range.high - range.low < get_default_width(parameter)) {
      set_common_parameter(grid, parameter, random.draw_uniform(range.low, range.high), parameters);
    }
  }
  return parameters;
}

AcOperatingPoint make_point(const Grid& grid, const ModelInputs& inputs,
                            const wire::Hypothesis& hypothesis, double size_mw) {
  AcOperatingPoint point{inputs.bus_load_mw,
                         std::vector<double>(grid.buses.size()),
                         inputs.output_mw,
                         {inputs.open_lines.begin(), inputs.open_lines.end()}};
  const double load_mw = std::reduce(point.load_mw.begin(), point.load_mw.end());
  double unmetered_mw = compute_unmetered_mw(load_mw, sum_outputs_mw(point.output_mw));
  const double supply_mw = unmetered_mw + sum_outputs_mw(point.output_mw);
  if (hypothesis.has_unit()) {
    point.output_mw[hypothesis.unit()].reset();
  } else {
    point.injection_mw[hypothesis.bus()] = size_mw;
    unmetered_mw -= size_mw;
  }
  unmetered_mw = std::max(unmetered_mw, 0.0);
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    point.injection_mw[bus] += unmetered_mw * point.load_mw[bus] / load_mw;
  }
  const double scale = std::max(0.0, supply_mw - unmetered_mw - size_mw) /
                       std::max(sum_outputs_mw(point.output_mw), 1e-3);
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (std::optional<double>& output_mw = point.output_mw[unit]) {
      output_mw =
          std::clamp(scale * *output_mw, grid.units[unit].get_min_mw(), grid.units[unit].max_mw);
    }
  }
  if (hypothesis.has_unit()) {
    point.output_mw[hypothesis.unit()] = size_mw;
  }
  return point;
}

AcCase draw_case(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const wire::Hypothesis& hypothesis, double size_mw, Random& random) {
  return {draw_parameters(grid, options, inputs, random),
          make_point(grid, inputs, hypothesis, size_mw)};
}

}  // namespace zomara
