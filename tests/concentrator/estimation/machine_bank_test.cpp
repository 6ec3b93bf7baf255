#include "concentrator/estimation/machine_bank.hpp"

#include <numbers>

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(MachineBank, EachLaneEqualsASingleMachine) {
  constexpr std::size_t unit_count = 11;  // One full batch and a part of another.
  constexpr double nominal_hz = 50;
  constexpr double step_s = 0.005;
  const Grid grid = load_grid();
  MachineBank bank(unit_count, 2, nominal_hz);
  std::vector<SynchronousMachine<double>> machines;
  std::vector<MachineBank::Input> inputs;
  for (std::size_t unit = 0; unit < unit_count; ++unit) {
    for (const std::size_t variant : {0, 1}) {
      machines.emplace_back(grid.units.at(unit), 1, Complex(0.5, variant == 0 ? 0.2 : 0.3), 0);
      bank.set_machine(unit, variant, machines.back());
    }
    inputs.push_back({0.875F, 0.875F, -0.001 * static_cast<double>(unit), 0.5});
  }
  bank.advance_sample(inputs);
  for (std::size_t index = 0; index < machines.size(); ++index) {
    SynchronousMachine<double>& machine = machines[index];
    for (int step = 0; step < 4; ++step) {
      machine.advance_time(step_s, 2 * std::numbers::pi * nominal_hz,
                           inputs[index / 2].bus_speed_pu);
      machine.update_derivatives(0.875, 0.5, {.slope_gain_per_s = 1 / step_s});
    }
    const MachineBank::Output& output = bank.get_output(index / 2, index % 2);
    EXPECT_NE(output.speed_pu, 0);
    EXPECT_EQ(output.speed_pu, machine.get_speed_pu());
    EXPECT_EQ(output.acceleration_pu_per_s, machine.get_acceleration_pu_per_s());
    EXPECT_EQ(output.real_emf_pu, machine.get_emf_pu().real());
  }
}

}  // namespace
}  // namespace zomara
