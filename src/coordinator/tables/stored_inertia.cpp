#include "coordinator/tables/stored_inertia.hpp"

#include <algorithm>

#include "model/ac/common_parameters.hpp"

namespace zomara {
namespace {

constexpr double nameplate_relative_sigma = 0.03;

/// A revision may have corrected the nameplates, which must not be scaled again. It may also have
/// replaced a machine, so the factor only moves towards 1.
double rescale_factor(const Grid& grid, const stored::Inertia& inertia) {
  double previous_mw_s = 0;
  double current_mw_s = 0;
  for (int unit = 0;
       unit < std::min<int>(inertia.unit_energies_mw_s_size(), std::ssize(grid.units)); ++unit) {
    previous_mw_s += inertia.unit_energies_mw_s(unit);
    current_mw_s += static_cast<float>(grid.units[unit].get_kinetic_energy_mw_s());
  }
  const double factor = inertia.factor();
  return std::clamp(current_mw_s > 0 ? factor * (previous_mw_s / current_mw_s) : factor,
                    std::min(factor, 1.0), std::max(factor, 1.0));
}

bool has_changed_line(const Grid& grid, const stored::Inertia& inertia) {
  const auto& reactances_pu = inertia.line_reactances_pu();
  const auto [stored_pu, line] =
      std::ranges::mismatch(reactances_pu, grid.lines, {}, {},
                            [](const Line& item) { return static_cast<float>(item.reactance_pu); });
  return stored_pu != reactances_pu.end() && line != grid.lines.end();
}

}  // namespace

stored::Inertia get_inertia_or_prior(const Grid& grid,
                                     const std::optional<stored::Inertia>& inertia) {
  stored::Inertia result = inertia.value_or(stored::Inertia());
  result.set_factor(rescale_factor(grid, result));
  // A load step can have falsified an unchecked factor. Too high a factor causes an over-shed,
  // whereas later rounds correct most of an under-shed.
  if (!inertia || (!result.has_step_check() && result.factor() > 1)) {
    result.set_factor(1);
    result.set_relative_sigma(nameplate_relative_sigma);
  }
  auto& parameters = *result.mutable_parameters();
  const auto reactance =
      std::ranges::find(parameters, to_index(CommonParameter::line_reactance_factor),
                        &stored::Inertia::Parameter::id);
  if (reactance != parameters.end() && has_changed_line(grid, result)) {
    parameters.erase(reactance);
  }
  return result;
}

void set_nameplates(const Grid& grid, stored::Inertia& inertia) {
  inertia.clear_unit_energies_mw_s();
  for (const Unit& unit : grid.units) {
    inertia.add_unit_energies_mw_s(static_cast<float>(unit.get_kinetic_energy_mw_s()));
  }
  inertia.clear_line_reactances_pu();
  for (const Line& line : grid.lines) {
    inertia.add_line_reactances_pu(static_cast<float>(line.reactance_pu));
  }
}

}  // namespace zomara
