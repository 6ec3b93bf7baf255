#include "coordinator/node/coverage_monitor.hpp"

#include <algorithm>
#include <numeric>

#include "coordinator/node/model_library.hpp"
#include "coordinator/tables/line_status.hpp"

namespace zomara {

struct CoverageResults {
  /// A contingency and the state in which it was simulated.
  struct Simulation {
    Coverage coverage;
    std::shared_ptr<const ModelInputs> grid_state;
    GridTime time;
  };

  GridTime time;
  std::vector<Coverage> stations_and_lines;  ///< Screened at `time`.
  std::vector<Simulation> simulations;
  bool is_complete = false;

  const Simulation* find_simulation(const Contingency& contingency) const {
    const auto entry = std::ranges::find_if(simulations, [&](const Simulation& simulation) {
      return simulation.coverage.contingency == contingency;
    });
    return entry == simulations.end() ? nullptr : &*entry;
  }
};

namespace {

using Simulation = CoverageResults::Simulation;

/// Tables change this often.
constexpr Duration job_period = 1s;

/// The cuts of stations and lines are planned in a job, and are unknown once it is this old.
constexpr Duration max_screening_age = 10s;

/// Rotation and changes of load move a cut between substations without changing its size.
constexpr Duration refresh_period = 60s;

/// A job simulates this many buses in all, which takes about a third of a core-second.
constexpr std::size_t job_bus_count = 320;

/// A simulation applies while the deficit and the shed have each moved by less than half of the
/// tolerance, or by less than this share of the load. It is repeated at half of that.
constexpr double max_moved_share = 0.05;
constexpr double max_moved_load_share = 0.005;

bool is_applicable(const Simulation* simulation, const CoverageInputs& inputs,
                   const PlannedCut& cut, double limit_factor = 1) {
  const ModelInputs& state = inputs.grid_state;
  if (simulation == nullptr || inputs.is_split || !has_same_plant(*simulation->grid_state, state) ||
      !has_similar_loading(*simulation->grid_state, state)) {
    return false;
  }
  const PlannedCut& simulated = simulation->coverage.cut;
  const double load_mw = std::reduce(state.bus_load_mw.begin(), state.bus_load_mw.end());
  return std::max({std::abs(cut.deficit_mw - simulated.deficit_mw),
                   std::abs(cut.surplus_mw - simulated.surplus_mw),
                   std::abs(cut.battery_mw - simulated.battery_mw),
                   std::abs(cut.shed_mw - simulated.shed_mw)}) <=
         limit_factor * std::max(max_moved_share * cut.deficit_mw, max_moved_load_share * load_mw);
}

void apply_results(const CoverageResults& results, const CoverageInputs& inputs,
                   Coverage& coverage) {
  const Simulation* simulation = results.find_simulation(coverage.contingency);
  if (is_applicable(simulation, inputs, coverage.cut) && simulation->coverage.outcome) {
    apply_outcome(simulation->coverage.outcome, coverage);
  }
}

/// A table has only the sum of the headrooms, which allows for each state of charge.
std::vector<BatteryRelief> read_battery_headrooms(const Grid& grid, const ModelInputs& state,
                                                  const wire::TableHeader& header) {
  std::vector<BatteryRelief> batteries = list_battery_headrooms(grid, state);
  std::erase_if(batteries, [&](const BatteryRelief& battery) {
    return std::ranges::count(header.armed_units(), to_index(battery.unit)) == 0;
  });
  const double full_mw = sum_relief_mw(batteries);
  for (BatteryRelief& battery : batteries) {
    battery.mw *= header.battery_mw() < full_mw ? header.battery_mw() / full_mw : 1;
  }
  return batteries;
}

/// A part with no load and no unit is only unsupplied.
bool is_split_by_lines(const Grid& grid, const ModelInputs& state, const LineIndexes& open_lines) {
  if (open_lines == state.open_lines) {
    return false;
  }
  const Islands islands = balance_contingency(grid, state, {.lines = open_lines}).islands;
  std::vector<bool> is_used(islands.get_count());
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (state.bus_load_mw[bus] != 0) {
      is_used[islands.get_island(to_id<BusId>(bus))] = true;
    }
  }
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (state.output_mw[unit]) {
      is_used[islands.get_island(grid.units[unit].bus)] = true;
    }
  }
  return std::ranges::count(is_used, true) > 1;
}

}  // namespace

CoverageInputs read_coverage_inputs(const Grid& grid, const CommittedState& state,
                                    Ranking ranking) {
  CoverageInputs inputs{read_model_inputs(grid, state), std::move(ranking),
                        get_credit_mw(state.tables.rows.back().header())};
  inputs.battery_headrooms =
      read_battery_headrooms(grid, inputs.grid_state, state.tables.rows.back().header());
  inputs.is_split =
      is_split_by_lines(grid, inputs.grid_state, list_out_of_service_lines(grid, state.settings));
  return inputs;
}

bool has_unmodelled_split(const Grid& grid, const IslandMap& islands, const CommittedState& state) {
  if (!islands.is_divided()) {
    return false;
  }
  // An area with no voltage that is not isolated may only have failed inputs.
  const auto is_confirmed = [&](BusId bus) {
    return !islands.is_dead(bus) || islands.get_island(bus).is_isolated;
  };
  const LineIndexes open_lines = list_out_of_service_lines(grid, state.settings);
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (const Line& line = grid.lines[index];
        islands.get_index(line.from_bus) != islands.get_index(line.to_bus) &&
        is_confirmed(line.from_bus) && is_confirmed(line.to_bus) &&
        !std::ranges::binary_search(open_lines, index)) {
      return true;
    }
  }
  return false;
}

std::shared_ptr<const CoverageResults> run_coverage_job(const Grid& grid,
                                                        const SystemOptions& options,
                                                        const CoverageJob& job) {
  auto results = std::make_shared<CoverageResults>();
  results->time = job.time;
  results->stations_and_lines = screen_stations_and_lines(grid, job.inputs);
  const std::vector<UnitCoverage> units = screen_units(grid, options, job.inputs);
  std::vector<Coverage> rows(units.begin(), units.end());
  std::ranges::copy(results->stations_and_lines, std::back_inserter(rows));
  // Those with no applicable simulation come first, in the order of `rows`, and then the oldest.
  std::vector<std::pair<GridTime, const Coverage*>> due_rows;
  for (const Coverage& row : rows) {
    const Simulation* simulation =
        job.previous ? job.previous->find_simulation(row.contingency) : nullptr;
    if (simulation != nullptr) {
      results->simulations.push_back(*simulation);
    }
    if (!is_applicable(simulation, job.inputs, row.cut, 0.5) ||
        job.time - simulation->time > refresh_period) {
      due_rows.emplace_back(
          is_applicable(simulation, job.inputs, row.cut) ? simulation->time : GridTime::min(),
          &row);
    }
  }
  std::ranges::stable_sort(due_rows, {}, [](const auto& entry) { return entry.first; });
  const std::size_t max_count =
      job.inputs.is_split ? 0 : std::max<std::size_t>(1, job_bus_count / grid.buses.size());
  results->is_complete = due_rows.size() <= max_count || job.inputs.is_split;
  due_rows.resize(std::min(due_rows.size(), max_count));
  const auto grid_state = std::make_shared<const ModelInputs>(job.inputs.grid_state);
  for (const auto& [time, row] : due_rows) {
    Simulation simulation{*row, grid_state, job.time};
    apply_outcome(simulate_cut(grid, options, job.inputs, *row), simulation.coverage);
    std::erase_if(results->simulations, [&](const Simulation& other) {
      return other.coverage.contingency == simulation.coverage.contingency;
    });
    results->simulations.push_back(std::move(simulation));
  }
  return results;
}

bool CoverageMonitor::is_job_due(GridTime now) const {
  return !is_job_running_ && (!results_ || !results_->is_complete ||
                              std::chrono::abs(now - results_->time) >= job_period);
}

CoverageJob CoverageMonitor::start_job(GridTime now, CoverageInputs inputs) {
  is_job_running_ = true;
  return {now, std::move(inputs), results_};
}

void CoverageMonitor::add_results(std::shared_ptr<const CoverageResults> results) {
  is_job_running_ = false;
  results_ = std::move(results);
}

std::vector<UnitCoverage> CoverageMonitor::list_units(const Grid& grid,
                                                      const SystemOptions& options,
                                                      const CoverageInputs& inputs) const {
  std::vector<UnitCoverage> units = screen_units(grid, options, inputs);
  for (std::size_t index = 0; results_ && index < units.size(); ++index) {
    apply_results(*results_, inputs, units[index]);
  }
  return units;
}

std::vector<Coverage> CoverageMonitor::list_stations_and_lines(GridTime now,
                                                               const CoverageInputs& inputs) const {
  std::vector<Coverage> rows = results_ ? results_->stations_and_lines : std::vector<Coverage>();
  for (Coverage& row : rows) {
    if (now - results_->time > max_screening_age || inputs.is_split) {
      row.state = CoverageState::unknown;
    } else {
      apply_results(*results_, inputs, row);
    }
  }
  return rows;
}

const ContingencyOutcome* CoverageMonitor::find_newest_outcome(UnitId unit) const {
  const Simulation* simulation = results_ ? results_->find_simulation({{unit}}) : nullptr;
  return simulation != nullptr ? simulation->coverage.outcome.get() : nullptr;
}

}  // namespace zomara
