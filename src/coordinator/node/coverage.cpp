#include "coordinator/node/coverage.hpp"

#include <algorithm>
#include <numeric>

#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/stored_inertia.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {
namespace {

/// The prediction assumes that the whole cut opens at the slowest promised relief time.
constexpr double relief_time_s = 0.25;
constexpr double step_s = 0.05;
constexpr int step_count = 200;
constexpr double collapse_share = 0.95;

struct Governor {
  double gain_mw_per_pu = 0;
  double step_share = 0;  ///< Of the remaining change, in one step.
  double limit_mw = 0;
  double response_mw = 0;
};

/// Integrates the swing equation of one equivalent machine, with a first-order lag for each
/// governor and 1% of load relief for each 1% of frequency.
double predict_nadir_hz(const Grid& grid, const SystemOptions& options,
                        const wire::TableHeader& header, const UnitState& state,
                        const UnitCoverage& trip) {
  std::vector<Governor> governors;
  double energy_mw_s = 0;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (state.is_online(index) && to_id<UnitId>(index) != trip.unit) {
      const Unit& unit = grid.units[index];
      const double headroom_mw = std::max(0.0, unit.max_mw - state.output_mw[index]);
      governors.push_back({unit.max_mw / unit.droop_pu,
                           step_s / (step_s + unit.servo_time_s + unit.turbine_time_s),
                           std::min(headroom_mw, unit.primary_response_mw)});
      energy_mw_s += unit.get_kinetic_energy_mw_s() * header.inertia_factor();
    }
  }
  const double collapse_hz = collapse_share * options.nominal_hz;
  if (energy_mw_s <= 0) {
    return collapse_hz;
  }
  double fall_pu = 0;
  double largest_fall_pu = 0;
  for (int step = 0; step < step_count; ++step) {
    const double shed_mw = (step + 0.5) * step_s > relief_time_s ? trip.shed_mw : 0;
    double deficit_mw = trip.output_mw - shed_mw - (header.load_mw() - shed_mw) * fall_pu;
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

void add_cut(const Grid& grid, const Ranking& ranking, double cut_mw, UnitCoverage& coverage) {
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    const RankedFeeder& entry = ranking[index];
    if (entry.state != wire::FEEDER_ARMED) {
      continue;
    }
    if (coverage.shed_mw + entry.load_mw / 2 > cut_mw ||
        coverage.shed_mw + entry.load_mw > add_tolerance(cut_mw)) {
      return;
    }
    coverage.last_rank = index + 1;
    ++coverage.feeder_count;
    coverage.shed_mw += entry.load_mw;
    coverage.customer_count += grid[entry.feeder].customer_count;
  }
}

}  // namespace

double sum_armed_mw(const Ranking& ranking) {
  double armed_mw = 0;
  for (const RankedFeeder& entry : ranking) {
    armed_mw += entry.state == wire::FEEDER_ARMED ? entry.load_mw : 0;
  }
  return armed_mw;
}

std::vector<UnitCoverage> compute_coverage(const Grid& grid, const SystemOptions& options,
                                           const wire::TableHeader& header, const UnitState& state,
                                           const Ranking& ranking) {
  const double armed_mw = sum_armed_mw(ranking);
  const double credit_mw = header.reserve_credit() * header.dependable_reserve_mw();
  std::vector<UnitCoverage> units;
  for (const std::uint32_t index : list_tabled_units(grid)) {
    if (state.is_online(index)) {
      UnitCoverage coverage{to_id<UnitId>(index), state.output_mw[index]};
      add_cut(grid, ranking, coverage.output_mw - credit_mw, coverage);
      coverage.nadir_hz = predict_nadir_hz(grid, options, header, state, coverage);
      coverage.is_short = coverage.output_mw >= ShedSchedule::min_loss_mw &&
                          is_under_shed(coverage.shed_mw, coverage.output_mw - credit_mw);
      coverage.is_covered = armed_mw >= min_shed_share * coverage.output_mw && !coverage.is_short &&
                            coverage.nadir_hz > options.minimum_hz;
      units.push_back(coverage);
    }
  }
  std::ranges::stable_sort(units, std::greater(), &UnitCoverage::output_mw);
  return units;
}

std::vector<UnitCoverage> compute_coverage(const Grid& grid, const SystemOptions& options,
                                           const Dispatch& dispatch) {
  UnitState units{.output_mw = dispatch.output_mw};
  for (const auto& output_mw : to_unit_outputs(dispatch.output_mw, dispatch.idle_units)) {
    units.online_units.push_back(output_mw.has_value());
  }
  const double generation_mw = std::accumulate(units.output_mw.begin(), units.output_mw.end(), 0.0);
  double peak_mw = 0;
  for (const Feeder& feeder : grid.feeders) {
    peak_mw += feeder.peak_mw;
  }
  stored::TableRows table;
  set_unit_fields(grid, options, units, get_inertia_or_prior(grid, {}), table);
  table.mutable_header()->set_load_mw(static_cast<float>(generation_mw));
  for (const Feeder& feeder : grid.feeders) {
    const bool is_armed = feeder.is_sheddable && feeder.peak_mw > 0;
    table.add_rows(encode_row({.state = is_armed ? wire::FEEDER_ARMED : wire::FEEDER_DISARMED,
                               .load_mw = feeder.peak_mw * generation_mw / peak_mw}));
  }
  return compute_coverage(grid, options, table.header(), units,
                          build_ranking(table, compute_order(grid, {}, {})));
}

}  // namespace zomara
