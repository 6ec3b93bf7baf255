#include "sim/simulator/comparison.hpp"

#include <numeric>
#include <set>

#include "sim/plant/built_in_dynamics.hpp"
#include "sim/plant/network_state.hpp"
#include "sim/simulator/external_dynamics.hpp"

namespace zomara {
namespace {

constexpr Duration step = 5ms;
constexpr Duration shed_delay = 250ms;
constexpr Duration trip_duration = 5s;
constexpr Duration fault_duration = 100ms;
/// No unit protection acts here, so an island's frequency soon leaves every range of interest.
constexpr Duration network_case_duration = 1s;
/// The angle of a faulted or dead bus means nothing.
constexpr double min_angle_voltage_pu = 0.1;

void update_maximum(double& maximum, const std::vector<double>& left,
                    const std::vector<double>& right) {
  for (std::size_t index = 0; index < left.size(); ++index) {
    maximum = std::max(maximum, std::abs(left[index] - right[index]));
  }
}

void scale_loads(DynamicsInputs& inputs, double factor) {
  for (double& load_mw : inputs.load_mw) {
    load_mw *= std::max(factor, 0.0);
  }
}

/// Changes the inputs for the step that starts at a time.
using Disturbance = std::function<void(Duration, DynamicsInputs&)>;

class Simulation {
 public:
  Simulation(std::unique_ptr<Dynamics> dynamics, const Grid& grid, const Dispatch& dispatch,
             double nominal_hz)
      : dynamics_(std::move(dynamics)) {
    const AcOperatingPoint point = make_operating_point(grid, dispatch);
    inputs_ = {point.load_mw, point.injection_mw, point.output_mw};
    scale_loads(inputs_, dynamics_->start_simulation(grid, 1, nominal_hz, inputs_));
  }

  const DynamicsOutputs& step_until(Duration time, const Disturbance& disturbance) {
    disturbance(time - step, inputs_);
    return dynamics_->step_until(to_seconds(time), inputs_);
  }

 private:
  std::unique_ptr<Dynamics> dynamics_;
  DynamicsInputs inputs_;
};

PlantComparison compare_plants(const std::filesystem::path& program, const Grid& grid,
                               const Dispatch& dispatch, double nominal_hz, Duration duration,
                               const Disturbance& disturbance) {
  PlantSettings settings{.model_error = 0};
  use_simulator(settings, program);
  Simulation built_in(std::make_unique<BuiltInDynamics>(settings), grid, dispatch, nominal_hz);
  Simulation external(settings.make_dynamics(), grid, dispatch, nominal_hz);
  PlantComparison result{nominal_hz, nominal_hz};
  for (Duration time = step; time <= duration; time += step) {
    const DynamicsOutputs& left = built_in.step_until(time, disturbance);
    const DynamicsOutputs& right = external.step_until(time, disturbance);
    result.built_in_nadir_hz = std::min(result.built_in_nadir_hz, left.coi_hz);
    result.external_nadir_hz = std::min(result.external_nadir_hz, right.coi_hz);
    update_maximum(result.difference.coi_hz, {left.coi_hz}, {right.coi_hz});
    update_maximum(result.difference.frequency_hz, left.frequency_hz, right.frequency_hz);
    update_maximum(result.difference.voltage_pu, left.voltage_pu, right.voltage_pu);
    for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
      if (left.voltage_pu[bus] > min_angle_voltage_pu) {
        update_maximum(result.difference.angle_rad, {left.angle_rad[bus]}, {right.angle_rad[bus]});
      }
    }
  }
  return result;
}

/// Whether opening `open_lines` leaves two islands that each have a machine.
bool splits_machines(const Grid& grid, const Dispatch& dispatch,
                     const std::vector<std::size_t>& open_lines) {
  const Islands islands = find_islands(grid, open_lines);
  std::set<std::size_t> energized_islands;
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (dispatch.output_mw[unit] > 0 && grid.units[unit].is_synchronous()) {
      energized_islands.insert(islands.get_island(grid.units[unit].bus));
    }
  }
  return energized_islands.size() > 1;
}

}  // namespace

PlantComparison compare_trip(const std::filesystem::path& program, const Grid& grid,
                             const Dispatch& dispatch, double nominal_hz, UnitId unit) {
  const auto trip_and_shed = [&](Duration time, DynamicsInputs& inputs) {
    inputs.setpoint_mw[to_index(unit)].reset();
    if (time == shed_delay) {
      scale_loads(inputs, 1 - dispatch.output_mw[to_index(unit)] /
                                  std::reduce(inputs.load_mw.begin(), inputs.load_mw.end()));
    }
  };
  return compare_plants(program, grid, dispatch, nominal_hz, trip_duration, trip_and_shed);
}

std::vector<NetworkCase> list_network_cases(const Grid& grid, const Dispatch& dispatch) {
  std::vector<NetworkCase> cases;
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    const std::size_t phases = bus % fault_phases_names.size();
    cases.push_back({fmt::format("{} at {}", fault_phases_names[phases], grid.buses[bus].name),
                     {{to_id<BusId>(bus), to_id<FaultPhases>(phases)}}});
  }
  for (std::size_t line = 0; line < grid.lines.size(); ++line) {
    cases.push_back({grid.lines[line].name, {}, {line}});
  }
  for (std::size_t first = 0; first < grid.lines.size(); ++first) {
    // The last line that completes a split tends to leave the largest island.
    for (std::size_t second = grid.lines.size() - 1; second > first; --second) {
      if (splits_machines(grid, dispatch, {first, second})) {
        cases.push_back(
            {fmt::format("split by {} and {}", grid.lines[first].name, grid.lines[second].name),
             {},
             {first, second}});
        break;
      }
    }
  }
  return cases;
}

PlantComparison compare_network_case(const std::filesystem::path& program, const Grid& grid,
                                     const Dispatch& dispatch, double nominal_hz,
                                     const NetworkCase& network_case) {
  const auto switch_network = [&](Duration time, DynamicsInputs& inputs) {
    inputs.short_circuits = time < fault_duration ? network_case.faults : std::vector<ShuntFault>();
    inputs.open_lines = network_case.open_lines;
  };
  return compare_plants(program, grid, dispatch, nominal_hz, network_case_duration, switch_network);
}

}  // namespace zomara
