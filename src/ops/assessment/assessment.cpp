#include "ops/assessment/assessment.hpp"

#include "common/core/parallel.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

void check_steady_states(const Grid& grid, double nominal_hz) {
  const AcParameters parameters = make_typical_ac_parameters(grid, nominal_hz);
  for (const Dispatch& dispatch : grid.dispatches) {
    try {
      const AcSystem system(parameters, make_operating_point(grid, dispatch));
    } catch (const PowerFlowError& error) {
      throw InputError("dispatch.csv: dispatch \"{}\": {}", dispatch.name, error.what());
    }
  }
}

}  // namespace

Assessment assess_grid(const Grid& grid, const SystemOptions& options) {
  check_steady_states(grid, options.nominal_hz);
  Assessment assessment;
  for (const Dispatch& dispatch : grid.dispatches) {
    const CoverageInputs inputs = make_coverage_inputs(grid, dispatch);
    DispatchAssessment result{dispatch.name, screen_units(grid, options, inputs),
                              screen_stations_and_lines(grid, inputs)};
    const std::size_t unit_count = result.units.size();
    run_in_parallel(unit_count + result.stations_and_lines.size(), get_available_core_count(),
                    [&](std::size_t index) {
                      Coverage& row = index < unit_count
                                          ? result.units[index]
                                          : result.stations_and_lines[index - unit_count];
                      apply_outcome(simulate_cut(grid, options, inputs, row), row);
                    });
    const auto is_failed = [](const Coverage& row) { return !row.is_covered(); };
    assessment.uncovered_unit_count += std::ranges::count_if(result.units, is_failed);
    assessment.uncovered_other_count += std::ranges::count_if(result.stations_and_lines, is_failed);
    assessment.dispatches.push_back(std::move(result));
  }
  return assessment;
}

}  // namespace zomara
