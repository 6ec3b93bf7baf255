#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

// With these lines open, S01 to S08 and S23 to S37 are one island and the rest is another.
constexpr std::array<std::size_t, 2> tie_lines = {7, 21};
constexpr BusId first_island_bus{0};
constexpr BusId second_island_bus{15};

class NetworkEventsTest : public testing::Test {
 protected:
  AcSystem make_system() const { return {make_typical_ac_parameters(grid, 50), point}; }

  template <typename System>
  static void advance_by(System& system, double duration_s, double step_s = 0.005) {
    for (auto step = std::lround(duration_s / step_s); step > 0; --step) {
      system.advance_time(step_s);
    }
  }

  Grid grid = load_grid();
  AcOperatingPoint point = make_operating_point(grid, grid.dispatches[0]);
};

// With Z2 = Z0 = Z1, a bolted fault leaves 0, 2/3, 1/2 and 1/3 of the positive-sequence voltage.
TEST_F(NetworkEventsTest, BoltedFaultsLeaveTheVoltagesOfSymmetricalComponents) {
  AcParameters parameters = make_typical_ac_parameters(grid, 50);
  for (LoadParameters& load : parameters.loads) {
    load.active_voltage_exponent = 2;  // The closed form is for a linear network.
  }
  const std::array expected_pu = {0.0, 2.0 / 3, 1.0 / 2, 1.0 / 3};
  for (const BusId bus : {BusId{0}, BusId{19}, BusId{36}}) {
    for (std::size_t phases = 0; phases < expected_pu.size(); ++phases) {
      AcSystem system(parameters, point);
      system.set_short_circuits(std::array{ShuntFault{bus, to_id<FaultPhases>(phases)}});
      system.advance_time(0);
      EXPECT_NEAR(std::abs(system.get_voltage_pu(bus)), expected_pu[phases], 0.002);
    }
  }
}

TEST_F(NetworkEventsTest, FaultResistanceCountsThreeTimesInTheGroundPath) {
  const Complex sequence_pu(0, 0.1);
  const auto compute_impedance_pu = [&](FaultPhases phases) {
    return 1.0 /
           compute_equivalent_admittance_pu({.phases = phases, .resistance_pu = 0.1}, sequence_pu);
  };
  EXPECT_LT(std::abs(compute_impedance_pu(FaultPhases::three_phase) - 0.1), 1e-12);
  EXPECT_LT(std::abs(compute_impedance_pu(FaultPhases::line_to_ground) - Complex(0.3, 0.2)), 1e-12);
  EXPECT_LT(std::abs(compute_impedance_pu(FaultPhases::line_to_line) - Complex(0.1, 0.1)), 1e-12);
  const Complex parallel_pu = sequence_pu * Complex(0.3, 0.1) / Complex(0.3, 0.2);
  EXPECT_LT(std::abs(compute_impedance_pu(FaultPhases::double_line_to_ground) - parallel_pu),
            1e-12);
}

TEST_F(NetworkEventsTest, MachineAcceleratesFreelyBehindBoltedFault) {
  AcParameters parameters = make_typical_ac_parameters(grid, 50);
  parameters.units[0].damping_pu = 0;
  AcSystem system(parameters, point);
  system.set_short_circuits(std::array{ShuntFault{grid.units[0].bus}});
  advance_by(system, 0.1);
  const double expected_hz = 0.1 * 50 * 170 / (2 * grid.units[0].get_kinetic_energy_mw_s());
  EXPECT_NEAR(system.get_unit_frequency_hz(UnitId{0}) - 50, expected_hz, 0.005 * expected_hz);
}

// Machines slip poles and motors stall in a fault of this length.
TEST_F(NetworkEventsTest, SustainedFaultsAgreeWithShortSteps) {
  for (const BusId bus : {BusId{0}, BusId{15}, BusId{33}}) {
    AcSystem coarse = make_system();
    coarse.set_short_circuits(std::array{ShuntFault{bus}});
    AcSystem fine = coarse;
    advance_by(coarse, 4);
    advance_by(fine, 4, 0.001);
    ASSERT_TRUE(coarse.is_energized());
    EXPECT_NEAR(coarse.get_coi_frequency_hz(), fine.get_coi_frequency_hz(), 0.05);
  }
}

TEST_F(NetworkEventsTest, VoltagesStayBoundedThroughPoleSlipsAtEveryBus) {
  for (std::size_t index = 0; index < grid.buses.size(); ++index) {
    AcSystem system = make_system();
    system.set_short_circuits(std::array{ShuntFault{to_id<BusId>(index)}});
    advance_by(system, 0.8);
    system.set_short_circuits({});
    for (int step = 0; step < 300; ++step) {
      system.advance_time(0.005);
      ASSERT_LT(std::abs(system.get_voltage_pu(to_id<BusId>(index))), 1.6) << index;
    }
    ASSERT_TRUE(system.is_energized()) << index;
  }
}

TEST_F(NetworkEventsTest, EachIslandFollowsItsOwnSwingEquation) {
  point = make_operating_point(grid, grid.dispatches[2]);
  AcParameters parameters = make_typical_ac_parameters(grid, 50);
  for (LoadParameters& load : parameters.loads) {
    load = {.mvar_per_mw = 0.2, .active_voltage_exponent = 0, .active_frequency_gain = 0};
  }
  AcSystem system(parameters, point);
  const std::array import_mw = {
      -system.compute_line_flow(7).from_mw - system.compute_line_flow(21).to_mw,
      -system.compute_line_flow(7).to_mw - system.compute_line_flow(21).from_mw};
  ASSERT_GT(import_mw[1], 30);
  system.set_open_lines(tie_lines);
  ASSERT_EQ(system.get_islands().get_count(), 2);
  advance_by(system, 0.2);
  std::array<double, 2> energy_change_mw_s{};
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const Unit& unit = grid.units[index];
    energy_change_mw_s.at(system.get_islands().get_island(unit.bus)) +=
        2 * unit.get_kinetic_energy_mw_s() *
        (system.get_unit_frequency_hz(to_id<UnitId>(index)) / 50 - 1);
  }
  // The change of line losses is the rest.
  EXPECT_NEAR(energy_change_mw_s[0] / 0.2, -import_mw[0], 0.08 * import_mw[1]);
  EXPECT_NEAR(energy_change_mw_s[1] / 0.2, -import_mw[1], 0.08 * import_mw[1]);
}

TEST_F(NetworkEventsTest, IslandDoesNotAffectAnother) {
  AcSystem system = make_system();
  system.set_open_lines(tie_lines);
  AcSystem disturbed = system;
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (system.get_islands().get_island(grid.units[unit].bus) == 1) {
      disturbed.trip_unit(to_id<UnitId>(unit));
    }
  }
  advance_by(system, 2);
  advance_by(disturbed, 2);
  EXPECT_LT(std::abs(system.get_voltage_pu(first_island_bus) -
                     disturbed.get_voltage_pu(first_island_bus)),
            0.001);
  EXPECT_EQ(disturbed.get_voltage_pu(second_island_bus), Complex());
  EXPECT_EQ(disturbed.get_bus_frequency_hz(second_island_bus), 0);
}

TEST_F(NetworkEventsTest, RejoiningKeepsEachRotorAngleAndResynchronizes) {
  AcSystem system = make_system();
  system.set_open_lines(tie_lines);
  advance_by(system, 0.3);
  AcSystem reopened = system;
  reopened.set_open_lines({});
  reopened.set_open_lines(tie_lines);
  reopened.advance_time(0);
  EXPECT_LT(std::abs(reopened.get_voltage_pu(second_island_bus) -
                     system.get_voltage_pu(second_island_bus)),
            1e-4);
  system.set_open_lines({});
  advance_by(system, 30);
  EXPECT_NEAR(system.get_bus_frequency_hz(first_island_bus),
              system.get_bus_frequency_hz(second_island_bus), 0.001);
}

TEST_F(NetworkEventsTest, DeadBusIsReenergizedAndItsMotorsRestart) {
  constexpr BusId radial_bus{33};
  AcSystem system = make_system();
  system.set_open_lines(std::array<std::size_t, 1>{32});
  advance_by(system, 10);
  EXPECT_EQ(system.get_voltage_pu(radial_bus), Complex());
  EXPECT_GT(system.get_coi_frequency_hz(), 50.05);
  system.set_open_lines({});
  advance_by(system, 20);
  EXPECT_NEAR(std::abs(system.get_voltage_pu(radial_bus)), 1, 0.01);
  EXPECT_NEAR(system.compute_load_factor(radial_bus), 1, 0.01);
}

TEST_F(NetworkEventsTest, ReconnectedCapacitorsStayConnectedAfterShed) {
  constexpr BusId radial_bus{33};
  AcSystem uninterrupted = make_system();
  AcSystem reenergized = uninterrupted;
  reenergized.set_open_lines(std::array<std::size_t, 1>{32});
  reenergized.set_open_lines({});
  for (AcSystem* system : {&uninterrupted, &reenergized}) {
    advance_by(*system, 10);
    system->set_load_mw(radial_bus, 0);
    advance_by(*system, 5);
  }
  EXPECT_NEAR(std::abs(reenergized.get_voltage_pu(radial_bus)),
              std::abs(uninterrupted.get_voltage_pu(radial_bus)), 1e-4);
}

TEST_F(NetworkEventsTest, BlackStartGovernorRevertsWhenAnotherMachineSynchronizes) {
  const auto identical_unit = to_id<UnitId>(grid.units.size());
  AcParameters parameters = make_typical_ac_parameters(grid, 50);
  parameters.units.push_back(parameters.units[0]);
  point.output_mw.emplace_back();
  AcSystem system(parameters, point);
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    system.trip_unit(to_id<UnitId>(index));
  }
  for (std::size_t index = 0; index < grid.buses.size(); ++index) {
    system.set_load_mw(to_id<BusId>(index), 0);
  }
  system.black_start_unit(UnitId{0});
  system.advance_time(0);
  system.synchronize_unit(identical_unit);
  system.set_load_mw(grid.units[0].bus, 10);
  advance_by(system, 1);
  const double expected_mw = system.get_unit_mw(identical_unit);
  ASSERT_GT(expected_mw, 0.1);
  EXPECT_NEAR(system.get_unit_mw(UnitId{0}), expected_mw, 0.05 * expected_mw);
}

TEST_F(NetworkEventsTest, VectorLanesAgreeWithScalarSystem) {
  AcSystem scalar = make_system();
  BasicAcSystem<simd::Float4> vector(make_typical_ac_parameters(grid, 50), point);
  const auto apply_events = [](auto& system) {
    system.set_short_circuits(std::array{ShuntFault{BusId{7}, FaultPhases::line_to_line, 0.05}});
    advance_by(system, 0.1);
    system.set_short_circuits({});
    system.set_open_lines(std::array<std::size_t, 3>{7, 21, 32});
    advance_by(system, 0.5);
  };
  apply_events(scalar);
  apply_events(vector);
  for (const BusId bus : {first_island_bus, second_island_bus, BusId{33}}) {
    EXPECT_LT(std::abs(simd::get_lane(vector.get_voltage_pu(bus), 3) - scalar.get_voltage_pu(bus)),
              0.001);
  }
}

}  // namespace
}  // namespace zomara
