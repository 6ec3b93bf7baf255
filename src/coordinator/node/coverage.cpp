#include "coordinator/node/coverage.hpp"

#include <algorithm>
#include <numeric>

#include "common/core/battery.hpp"
#include "coordinator/tables/ranking.hpp"
#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {
namespace {

/// The prediction assumes that the whole cut opens at the slowest promised relief time.
constexpr double relief_time_s = 0.25;
constexpr double step_s = 0.05;
constexpr int step_count = 200;
constexpr double collapse_share = 0.95;

constexpr std::size_t max_listed_count = 64;

struct Governor {
  double gain_mw_per_pu = 0;
  double step_share = 0;  ///< Of the remaining change, in one step.
  double limit_mw = 0;
  double response_mw = 0;
};

/// Integrates the swing equation of one equivalent machine, with a first-order lag for each
/// governor and 1% of load relief for each 1% of frequency.
double predict_nadir_hz(const Grid& grid, const SystemOptions& options, const ModelInputs& state,
                        const UnitCoverage& trip) {
  std::vector<Governor> governors;
  double energy_mw_s = 0;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (state.output_mw[index] && to_id<UnitId>(index) != trip.unit) {
      const Unit& unit = grid.units[index];
      const double headroom_mw = std::max(0.0, unit.max_mw - *state.output_mw[index]);
      governors.push_back({unit.max_mw / unit.droop_pu,
                           step_s / (step_s + unit.servo_time_s + unit.turbine_time_s),
                           std::min(headroom_mw, unit.primary_response_mw)});
      energy_mw_s += unit.get_kinetic_energy_mw_s() * state.inertia_factor;
    }
  }
  const double collapse_hz = collapse_share * options.nominal_hz;
  if (energy_mw_s <= 0) {
    return collapse_hz;
  }
  const double load_mw = std::reduce(state.bus_load_mw.begin(), state.bus_load_mw.end());
  double fall_pu = 0;
  double largest_fall_pu = 0;
  for (int step = 0; step < step_count; ++step) {
    const bool is_relieved = (step + 0.5) * step_s > relief_time_s;
    const double shed_mw = is_relieved ? trip.cut.shed_mw : 0;
    double deficit_mw = trip.output_mw - shed_mw - (is_relieved ? trip.cut.battery_mw : 0) -
                        (load_mw - shed_mw) * fall_pu;
    for (Governor& governor : governors) {
      const double target_mw =
          std::clamp(governor.gain_mw_per_pu * fall_pu, 0.0, governor.limit_mw);
      governor.response_mw += (target_mw - governor.response_mw) * governor.step_share;
      deficit_mw -= governor.response_mw;
    }
    fall_pu += deficit_mw / (2 * energy_mw_s) * step_s;
    largest_fall_pu = std::max(largest_fall_pu, fall_pu);
  }
  return std::max(collapse_hz, options.nominal_hz * (1 - largest_fall_pu));
}

/// Shares up to `target_mw` among the island's remaining batteries by headroom, and returns the
/// sum.
double add_batteries(const Grid& grid, const CoverageInputs& inputs, const Islands& islands,
                     std::size_t island, double target_mw, Coverage& coverage) {
  std::vector<BatteryRelief> batteries = inputs.battery_headrooms;
  std::erase_if(batteries, [&](const BatteryRelief& battery) {
    return islands.get_island(grid[battery.unit].bus) != island ||
           std::ranges::binary_search(coverage.contingency.units, battery.unit);
  });
  const double headroom_mw = sum_relief_mw(batteries);
  const double mw = std::clamp(target_mw, 0.0, headroom_mw);
  for (const BatteryRelief& battery : batteries) {
    coverage.cut.batteries.push_back({battery.unit, mw > 0 ? battery.mw * mw / headroom_mw : 0});
  }
  coverage.cut.battery_mw += mw;
  return mw;
}

void add_island_cut(const Grid& grid, const CoverageInputs& inputs,
                    const ContingencyBalance& balance, std::size_t island, Coverage& coverage) {
  PlannedCut& cut = coverage.cut;
  const double deficit_mw = balance.deficits_mw[island].value_or(0);
  const double target_mw = deficit_mw - (balance.islands.get_count() == 1 ? inputs.credit_mw : 0);
  const double battery_mw =
      add_batteries(grid, inputs, balance.islands, island, target_mw, coverage);
  double shed_mw = battery_mw;
  double armed_mw = battery_mw;
  bool is_complete = false;
  for (std::uint32_t index = 0;
       index < inputs.ranking.size() && !(is_complete && armed_mw >= deficit_mw); ++index) {
    const RankedFeeder& entry = inputs.ranking[index];
    const Feeder& feeder = grid[entry.feeder];
    if (entry.state != wire::FEEDER_ARMED || balance.islands.get_island(feeder.bus) != island) {
      continue;
    }
    armed_mw += entry.load_mw;
    is_complete |= shed_mw + entry.load_mw / 2 > target_mw ||
                   shed_mw + entry.load_mw > add_tolerance(target_mw);
    if (!is_complete) {
      cut.rank_indexes.push_back(index);
      shed_mw += entry.load_mw;
      cut.customer_count += feeder.customer_count;
    }
  }
  cut.deficit_mw += deficit_mw;
  cut.shed_mw += shed_mw - battery_mw;
  cut.is_short |= deficit_mw >= ShedSchedule::min_loss_mw && is_under_shed(shed_mw, target_mw);
  cut.lacks_armed_load |= armed_mw < min_shed_share * deficit_mw;
}

}  // namespace

std::string Coverage::describe_failure() const {
  if (cut.lacks_armed_load) {
    return "too little load is armed";
  }
  if (outcome && outcome->failure_count > 0) {
    return outcome->describe_failures();
  }
  if (cut.is_short) {
    return "the next feeder is too large for the tolerance";
  }
  return is_uncovered() ? "frequency passes its minimum" : "no simulation has a power flow";
}

double sum_armed_mw(const Ranking& ranking) {
  double armed_mw = 0;
  for (const RankedFeeder& entry : ranking) {
    armed_mw += entry.state == wire::FEEDER_ARMED ? entry.load_mw : 0;
  }
  return armed_mw;
}

std::vector<BatteryRelief> list_battery_headrooms(const Grid& grid, const ModelInputs& state) {
  std::vector<BatteryRelief> batteries;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const Unit& unit = grid.units[index];
    if (const std::optional<double>& output_mw = state.output_mw[index];
        output_mw && unit.control == UnitControl::relief) {
      batteries.push_back(
          {to_id<UnitId>(index), compute_battery_headroom_mw(unit, *output_mw, unit.energy_mwh)});
    }
  }
  return batteries;
}

double get_credit_mw(const wire::TableHeader& header) {
  return header.reserve_credit() * header.dependable_reserve_mw();
}

CoverageInputs make_coverage_inputs(const Grid& grid, const Dispatch& dispatch) {
  CoverageInputs inputs{make_dispatch_inputs(grid, dispatch)};
  const std::vector<double>& bus_load_mw = inputs.grid_state.bus_load_mw;
  double peak_mw = 0;
  for (const Feeder& feeder : grid.feeders) {
    peak_mw += feeder.peak_mw;
  }
  const double scale = std::reduce(bus_load_mw.begin(), bus_load_mw.end()) / peak_mw;
  stored::TableRows table;
  for (const Feeder& feeder : grid.feeders) {
    const bool is_armed = feeder.is_sheddable && feeder.peak_mw > 0;
    table.add_rows(encode_row({.state = is_armed ? wire::FEEDER_ARMED : wire::FEEDER_DISARMED,
                               .load_mw = feeder.peak_mw * scale}));
  }
  inputs.battery_headrooms = list_battery_headrooms(grid, inputs.grid_state);
  inputs.ranking = build_ranking(table, compute_order(grid, {}, {}));
  return inputs;
}

Coverage screen_contingency(const Grid& grid, const CoverageInputs& inputs, Contingency contingency,
                            const ContingencyBalance& balance) {
  Coverage coverage{std::move(contingency)};
  PlannedCut& cut = coverage.cut;
  bool has_dead_island = false;
  for (std::size_t island = 0; island < balance.deficits_mw.size(); ++island) {
    if (const std::optional<double>& deficit_mw = balance.deficits_mw[island]; !deficit_mw) {
      has_dead_island = true;
    } else if (*deficit_mw > 0) {
      add_island_cut(grid, inputs, balance, island, coverage);
    } else {
      cut.surplus_mw -= *deficit_mw;
    }
  }
  std::ranges::sort(cut.rank_indexes);
  for (std::size_t index = 0; index < grid.feeders.size() && has_dead_island; ++index) {
    const Feeder& feeder = grid.feeders[index];
    cut.dark_customer_count += balance.is_live(feeder.bus) ? 0 : feeder.customer_count;
  }
  if (cut.is_short || cut.lacks_armed_load) {
    coverage.state = CoverageState::not_covered;
  }
  return coverage;
}

std::vector<UnitCoverage> screen_units(const Grid& grid, const SystemOptions& options,
                                       const CoverageInputs& inputs) {
  ContingencyBalance balance{Islands(grid.buses.size())};
  std::vector<UnitCoverage> units;
  for (const std::uint32_t index : list_tabled_units(grid)) {
    if (const std::optional<double>& output_mw = inputs.grid_state.output_mw[index]) {
      const auto unit = to_id<UnitId>(index);
      balance.deficits_mw = {output_mw};
      UnitCoverage coverage{screen_contingency(grid, inputs, {{unit}}, balance), unit, *output_mw};
      coverage.nadir_hz = predict_nadir_hz(grid, options, inputs.grid_state, coverage);
      if (coverage.nadir_hz <= options.minimum_hz) {
        coverage.state = CoverageState::not_covered;
      }
      units.push_back(std::move(coverage));
    }
  }
  std::ranges::stable_sort(units, std::greater(), &UnitCoverage::output_mw);
  return units;
}

std::vector<Coverage> screen_stations_and_lines(const Grid& grid, const CoverageInputs& inputs) {
  std::vector<Coverage> rows;
  for (const auto list_contingencies : {list_station_contingencies, list_splitting_lines}) {
    std::vector<Contingency> contingencies = list_contingencies(grid, inputs.grid_state);
    contingencies.resize(std::min(contingencies.size(), max_listed_count));
    for (const Contingency& contingency : contingencies) {
      rows.push_back(screen_contingency(grid, inputs, contingency,
                                        balance_contingency(grid, inputs.grid_state, contingency)));
    }
  }
  return rows;
}

std::shared_ptr<const ContingencyOutcome> simulate_cut(const Grid& grid,
                                                       const SystemOptions& options,
                                                       const CoverageInputs& inputs,
                                                       const Coverage& coverage) {
  std::vector<double> bus_shed_mw(grid.buses.size());
  for (const std::uint32_t index : coverage.cut.rank_indexes) {
    const RankedFeeder& entry = inputs.ranking[index];
    bus_shed_mw[to_index(grid[entry.feeder].bus)] += entry.load_mw;
  }
  return std::make_shared<const ContingencyOutcome>(
      simulate_contingency(grid, options, inputs.grid_state, coverage.contingency,
                           {bus_shed_mw, coverage.cut.batteries}));
}

void apply_outcome(std::shared_ptr<const ContingencyOutcome> outcome, Coverage& coverage) {
  if (outcome->draw_count == 0) {
    return;
  }
  coverage.nadir_hz = outcome->nadir_hz;
  coverage.state = outcome->failure_count > 0 || coverage.is_uncovered()
                       ? CoverageState::not_covered
                       : CoverageState::covered;
  coverage.outcome = std::move(outcome);
}

Coverage assess_contingency(const Grid& grid, const SystemOptions& options,
                            const CoverageInputs& inputs, const Contingency& contingency) {
  Coverage coverage = screen_contingency(grid, inputs, contingency,
                                         balance_contingency(grid, inputs.grid_state, contingency));
  apply_outcome(simulate_cut(grid, options, inputs, coverage), coverage);
  return coverage;
}

}  // namespace zomara
