#include "model/contingency/contingency_simulation.hpp"

#include <numeric>

#include <fmt/format.h>

#include "model/ac/system.hpp"
#include "model/training/loss_simulation.hpp"

namespace zomara {
namespace {

/// One vector of the widest processor.
constexpr std::size_t draw_count = 16;

constexpr double step_s = 0.01;
constexpr int steps_per_value = 4;
constexpr int step_count = 1000;
constexpr int relief_step = 25;
static_assert(steps_per_value * step_s == envelope_period_s);

/// Beyond these deviations, units trip on their own protection.
constexpr double min_deviation_pu = -0.05;
constexpr double max_deviation_pu = 0.04;

/// A swing between substations is too large if, in the last 2 s, it exceeds both of these.
struct SwingLimit {
  double growth_ratio = 0;  ///< On its size in the 2 s before.
  double spread_hz = 0;
};

/// That is under 1% of damping at 1 Hz, where grids are operated with 3%. Less may be rounding.
constexpr SwingLimit undamped_limit{0.9, 1e-3};
/// Operators have minutes to correct a smaller swing that has only just begun to grow.
constexpr SwingLimit unstable_limit{1, 0.1};
constexpr int spread_step_count = 200;

/// A step of this share of the load, at the largest unit, excites the swings, and changes the
/// operating point little.
constexpr double probe_load_share = 0.01;

struct Simulation {
  const SystemOptions& options;
  const Contingency& contingency;
  const Relief& relief;
  ContingencyBalance balance;
};

/// The extremes of one draw.
struct Draw {
  bool has_power_flow = false;
  bool has_collapsed = false;
  double nadir_hz = std::numeric_limits<double>::max();
  double peak_hz = 0;
  std::array<double, 2> spreads_hz{};  ///< In the last two periods of `spread_step_count`.

  bool exceeds_limit(const SwingLimit& limit) const {
    return has_collapsed ||
           spreads_hz[0] > std::max(limit.growth_ratio * spreads_hz[1], limit.spread_hz);
  }
};

template <typename Real>
void apply_contingency(const Contingency& contingency, std::vector<std::size_t> open_lines,
                       BasicAcSystem<Real>& system) {
  for (const UnitId unit : contingency.units) {
    if (system.is_online(unit)) {
      system.trip_unit(unit);
    }
  }
  open_lines.insert(open_lines.end(), contingency.lines.begin(), contingency.lines.end());
  std::ranges::sort(open_lines);
  system.set_open_lines(open_lines);
}

/// A battery's two lags are taken as one.
template <typename Real>
void apply_relief(int step, const Relief& relief, const AcCase& first_case,
                  BasicAcSystem<Real>& system) {
  for (std::size_t index = 0; index < relief.bus_shed_mw.size() && step == relief_step; ++index) {
    const auto bus = to_id<BusId>(index);
    system.set_load_mw(bus, system.get_load_mw(bus) - relief.bus_shed_mw[index]);
  }
  for (const auto& [id, mw] : relief.batteries) {
    const Unit& unit = first_case.parameters.units[to_index(id)];
    const double share = 1 - std::exp(-std::max(0, step - relief_step) * step_s /
                                      (unit.servo_time_s + unit.turbine_time_s));
    system.set_setpoint_mw(id, first_case.point.output_mw[to_index(id)].value_or(0) + share * mw);
  }
}

/// Returns the lowest and highest frequency of each island.
template <typename Real>
std::vector<std::array<Real, 2>> measure_islands(const Simulation& simulation,
                                                 const BasicAcSystem<Real>& system) {
  const Islands& islands = simulation.balance.islands;
  std::vector<std::array<Real, 2>> ranges_hz(islands.get_count(), {Real(1e3), Real(0)});
  for (std::size_t index = 0; index < simulation.relief.bus_shed_mw.size(); ++index) {
    const auto bus = to_id<BusId>(index);
    auto& [min_hz, max_hz] = ranges_hz[islands.get_island(bus)];
    min_hz = simd::min(min_hz, system.get_bus_frequency_hz(bus));
    max_hz = simd::max(max_hz, system.get_bus_frequency_hz(bus));
  }
  return ranges_hz;
}

void add_range(int step, double min_hz, double max_hz, double nominal_hz, Draw& draw,
               FrequencyEnvelope& envelope) {
  const double lowest_hz = nominal_hz * (1 + min_deviation_pu);
  const double highest_hz = nominal_hz * (1 + max_deviation_pu);
  draw.has_collapsed = !(lowest_hz < min_hz && min_hz <= max_hz && max_hz < highest_hz);
  min_hz = std::fmax(min_hz, lowest_hz);
  max_hz = std::fmin(std::fmax(max_hz, lowest_hz), highest_hz);
  draw.nadir_hz = std::min(draw.nadir_hz, min_hz);
  draw.peak_hz = std::max(draw.peak_hz, max_hz);
  if (const int period = (step_count - step) / spread_step_count; period < 2) {
    draw.spreads_hz.at(period) = std::max(draw.spreads_hz.at(period), max_hz - min_hz);
  }
  const std::size_t index = step / steps_per_value;
  if (index == envelope.min_hz.size()) {
    envelope.min_hz.push_back(static_cast<float>(min_hz));
    envelope.max_hz.push_back(static_cast<float>(max_hz));
  }
  envelope.min_hz[index] = std::min(envelope.min_hz[index], static_cast<float>(min_hz));
  envelope.max_hz[index] = std::max(envelope.max_hz[index], static_cast<float>(max_hz));
}

/// Throws `PowerFlowError`.
template <typename Real>
void simulate_batch(const Simulation& simulation, std::span<const AcCase> cases,
                    std::span<Draw> draws, FrequencyEnvelope& envelope) {
  BasicAcSystem<Real> system(cases);
  for (std::size_t lane = 0; lane < draws.size(); ++lane) {
    draws[lane].has_power_flow = system.is_energized(lane);
  }
  const auto is_running = [](const Draw& draw) {
    return draw.has_power_flow && !draw.has_collapsed;
  };
  for (int step = 0; step <= step_count && std::ranges::any_of(draws, is_running); ++step) {
    const auto ranges_hz = step % steps_per_value == 0 ? measure_islands(simulation, system)
                                                       : std::vector<std::array<Real, 2>>();
    for (std::size_t island = 0; island < ranges_hz.size(); ++island) {
      for (std::size_t lane = 0; lane < draws.size(); ++lane) {
        if (simulation.balance.deficits_mw[island] && is_running(draws[lane])) {
          const double factor = system.is_energized(lane) ? 1 : 0;
          add_range(step, factor * simd::get_lane(ranges_hz[island][0], lane),
                    factor * simd::get_lane(ranges_hz[island][1], lane),
                    simulation.options.nominal_hz, draws[lane], envelope);
        }
      }
    }
    if (step == 0) {
      apply_contingency(simulation.contingency, cases.front().point.open_lines, system);
    }
    apply_relief(step, simulation.relief, cases.front(), system);
    system.advance_time(step_s);
  }
}

std::vector<Draw> simulate_cases(const Simulation& simulation, std::span<const AcCase> cases,
                                 FrequencyEnvelope& envelope) {
  std::vector<Draw> draws(cases.size());
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      simd::run_vectorized<Real>([&] {
        simulate_batch<Real>(simulation, cases.subspan(first, count),
                             std::span(draws).subspan(first, count), envelope);
      });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
  return draws;
}

/// The real grid is running, which refutes a draw that has no power flow or is undamped with no
/// contingency. If that is most of them, the state itself is at its limit, and all count.
std::vector<AcCase> draw_stable_cases(const Grid& grid, const SystemOptions& options,
                                      const ModelInputs& inputs) {
  Random random(0);
  std::vector<AcCase> cases;
  while (cases.size() < draw_count) {
    cases.push_back(draw_case(grid, options, inputs, {}, 0, random));
  }
  const std::vector<double>& load_mw = inputs.bus_load_mw;
  const auto largest = std::ranges::max_element(inputs.output_mw) - inputs.output_mw.begin();
  std::vector<double> probe_mw(load_mw.size());
  probe_mw[to_index(grid.units[largest].bus)] =
      -probe_load_share * std::reduce(load_mw.begin(), load_mw.end());
  FrequencyEnvelope envelope;
  const std::vector<Draw> draws = simulate_cases(
      {options, {}, {probe_mw}, balance_contingency(grid, inputs, {})}, cases, envelope);
  std::vector<AcCase> stable_cases;
  for (std::size_t index = 0; index < draw_count; ++index) {
    if (draws[index].has_power_flow && !draws[index].exceeds_limit(undamped_limit)) {
      stable_cases.push_back(cases[index]);
    }
  }
  return stable_cases.size() < draw_count / 2 ? cases : stable_cases;
}

}  // namespace

double sum_relief_mw(const std::vector<BatteryRelief>& batteries) {
  return std::transform_reduce(batteries.begin(), batteries.end(), 0.0, std::plus(),
                               std::mem_fn(&BatteryRelief::mw));
}

std::string ContingencyOutcome::describe_failures() const {
  return fmt::format("{} in {} of {} simulations",
                     collapse_count > 0 ? "collapses the grid" : "passes a frequency limit",
                     collapse_count > 0 ? collapse_count : failure_count, draw_count);
}

ContingencyOutcome simulate_contingency(const Grid& grid, const SystemOptions& options,
                                        const ModelInputs& inputs, const Contingency& contingency,
                                        const Relief& relief) {
  const Simulation simulation{options, contingency, relief,
                              balance_contingency(grid, inputs, contingency)};
  ContingencyOutcome outcome{.nadir_hz = options.nominal_hz, .peak_hz = options.nominal_hz};
  const std::vector<Draw> draws =
      simulate_cases(simulation, draw_stable_cases(grid, options, inputs), outcome.envelope);
  const bool is_dead =
      std::ranges::none_of(simulation.balance.deficits_mw, &std::optional<double>::has_value);
  for (const Draw& draw : draws) {
    if (draw.has_power_flow) {
      const bool has_collapsed = is_dead || draw.exceeds_limit(unstable_limit);
      const double nadir_hz = is_dead ? options.nominal_hz * (1 + min_deviation_pu) : draw.nadir_hz;
      ++outcome.draw_count;
      outcome.collapse_count += has_collapsed ? 1 : 0;
      outcome.failure_count +=
          has_collapsed || nadir_hz <= options.minimum_hz || draw.peak_hz >= options.maximum_hz ? 1
                                                                                                : 0;
      outcome.nadir_hz = std::min(outcome.nadir_hz, nadir_hz);
      outcome.peak_hz = std::max(outcome.peak_hz, draw.peak_hz);
    }
  }
  return outcome;
}

}  // namespace zomara
