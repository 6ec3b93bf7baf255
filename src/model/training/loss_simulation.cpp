#include "model/training/loss_simulation.hpp"

#include <numbers>
#include <numeric>

#include "common/core/time.hpp"
#include "model/training/loss_measurement.hpp"

namespace zomara {
namespace {

constexpr const AcParameterRanges& uncertainty = planning_uncertainty;

/// From nearly constant power to constant impedance.
constexpr UniformRange load_voltage_exponent{0.4, 2.1};

/// Outputs move this far, as a share, before the models are rebuilt.
constexpr double output_error = 0.1;
constexpr double reactive_error = 0.2;

constexpr double period_s = to_seconds(sample_period);

double sum_outputs_mw(const UnitOutputs& output_mw) {
  return std::transform_reduce(output_mw.begin(), output_mw.end(), 0.0, std::plus(),
                               [](std::optional<double> mw) { return mw.value_or(0); });
}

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

/// Draws from `uncertainty`, and from the range of a recorded trip where that is narrower.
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

/// The source of the loss produces `size_mw`, and the other units keep the load unchanged.
/// Unmetered generation that the source does not account for is at `unmetered_bus`, or else follows
/// the load.
AcOperatingPoint make_point(const Grid& grid, const ModelInputs& inputs,
                            const wire::Hypothesis& hypothesis, double size_mw,
                            std::optional<std::size_t> unmetered_bus) {
  AcOperatingPoint point{inputs.bus_load_mw,
                         std::vector<double>(grid.buses.size()),
                         inputs.output_mw,
                         {inputs.open_lines.begin(), inputs.open_lines.end()}};
  const double load_mw = std::reduce(point.load_mw.begin(), point.load_mw.end());
  const double supply_mw = load_mw / (1 - typical_line_loss_share);
  double unmetered_mw = supply_mw - sum_outputs_mw(point.output_mw);
  if (hypothesis.has_unit()) {
    point.output_mw[hypothesis.unit()].reset();
  } else {
    point.injection_mw[hypothesis.bus()] = size_mw;
    unmetered_mw -= size_mw;
  }
  unmetered_mw = std::max(unmetered_mw, 0.0);
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    point.injection_mw[unmetered_bus.value_or(bus)] += unmetered_mw * point.load_mw[bus] / load_mw;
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

}  // namespace

std::vector<SimulatedLoss> simulate_losses(const Grid& grid, const SystemOptions& options,
                                           const ModelInputs& inputs,
                                           const wire::Hypothesis& hypothesis, int count,
                                           Random& random) {
  // Sizes and delays are stratified, since they cause most of the variation.
  std::vector<int> delay_indexes(count);
  std::iota(delay_indexes.begin(), delay_indexes.end(), 0);
  random.shuffle(delay_indexes);
  std::vector<AcCase> cases;
  std::vector<SimulatedLoss> losses;
  for (int index = 0; index < count; ++index) {
    const double size_mw = hypothesis.mean_mw() + hypothesis.sigma_mw() * std::numbers::sqrt3 *
                                                      ((2.0 * index + 1) / count - 1);
    const double delay_s = period_s * (delay_indexes[index] + 0.5) / count;
    AcParameters parameters = draw_parameters(grid, options, inputs, random);
    ModelInputs moved = inputs;
    for (std::optional<double>& output_mw : moved.output_mw) {
      if (output_mw) {
        *output_mw *= random.draw_uniform(1 - output_error, 1 + output_error);
      }
    }
    std::optional<std::size_t> unmetered_bus;
    if (hypothesis.has_unit() && index % 2 == 0) {
      unmetered_bus = random.draw_index(grid.buses.size());
    }
    AcOperatingPoint point = make_point(grid, moved, hypothesis, size_mw, unmetered_bus);
    // A unit that has just started supplies fewer Mvar than its schedule.
    const double source_share = index % 4 == 1 ? random.draw_uniform(0, 0.5) : 1;
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      const bool is_source = hypothesis.has_unit() && hypothesis.unit() == unit;
      const double share = random.draw_uniform(1 - reactive_error, 1 + reactive_error) *
                           (is_source ? source_share : 1);
      point.reactive_shares.push_back(grid.units[unit].is_synchronous() ? share : 1);
    }
    cases.push_back({std::move(parameters), std::move(point)});
    losses.push_back({size_mw, delay_s});
  }
  measure_losses(cases, hypothesis, options.measurement_window_cycles / options.nominal_hz, losses);
  // The real grid is running, so it is not one that has no power flow.
  std::erase_if(losses, [](const SimulatedLoss& loss) { return loss.values.size() == 0; });
  return losses;
}

AcCase draw_case(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const wire::Hypothesis& hypothesis, double size_mw, Random& random) {
  return {draw_parameters(grid, options, inputs, random),
          make_point(grid, inputs, hypothesis, size_mw, std::nullopt)};
}

}  // namespace zomara
