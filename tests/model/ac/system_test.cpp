#include "model/ac/system.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "support/inverter_grid.hpp"

namespace zomara {
namespace {

class AcSystemTest : public testing::Test {
 protected:
  AcSystem make_system() const { return {make_typical_ac_parameters(grid, 50), point}; }

  static void advance_by(AcSystem& system, double duration_s, double step_s = 0.01) {
    for (auto step = std::lround(duration_s / step_s); step > 0; --step) {
      system.advance_time(step_s);
    }
  }

  Grid grid = load_grid();
  AcOperatingPoint point = make_operating_point(grid, grid.dispatches[0]);
};

TEST_F(AcSystemTest, PerturbedSystemsStartInSteadyState) {
  grid = make_inverter_grid();
  point.injection_mw[7] = 60;
  point.load_mw[12] = -5;
  const AcParameterRanges ranges{.motor_share = {0, 0.6},
                                 .power_factor = {0.9, 0.99},
                                 .capacitor_share = {0, 0.8},
                                 .common_reactance_error = 0.4,
                                 .load_dependence_error = 0.5,
                                 .motor_error = 0.3,
                                 .machine_reactance_error = 0.2};
  Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    AcSystem system(draw_ac_parameters(grid, 60, ranges, random), point);
    advance_by(system, 2);
    ASSERT_NEAR(system.get_coi_frequency_hz(), 60, 1e-4);
    ASSERT_NEAR(std::abs(system.get_voltage_pu(BusId{7})), 1, 1e-4);  // The solver's tolerance.
  }
}

TEST_F(AcSystemTest, SourcePastTheNoseOfAWeakBusStaysInSteadyState) {
  const auto bus = to_id<BusId>(grid.buses.size());
  grid.buses.emplace_back();
  grid.lines.push_back({.from_bus = BusId{14}, .to_bus = bus, .reactance_pu = 0.9});
  point.load_mw.push_back(0);
  point.injection_mw.push_back(90);
  AcSystem system = make_system();
  system.set_injection_mw(BusId{0}, 0.01);
  advance_by(system, 1, 0.005);
  EXPECT_NEAR(system.get_coi_frequency_hz(), 50, 0.001);
  EXPECT_NEAR(std::abs(system.get_voltage_pu(bus)), 1, 0.001);
}

TEST_F(AcSystemTest, LongStepsAgreeWithShortSteps) {
  AcSystem coarse = make_system();
  coarse.trip_unit(UnitId{0});
  AcSystem fine = coarse;
  for (int sample = 0; sample < 50; ++sample) {
    advance_by(coarse, 0.02);
    advance_by(fine, 0.02, 0.0002);
    ASSERT_NEAR(coarse.get_coi_frequency_hz(), fine.get_coi_frequency_hz(), 0.0015);
    ASSERT_LT(std::abs(coarse.get_voltage_pu(BusId{0}) - fine.get_voltage_pu(BusId{0})), 0.003);
  }
}

TEST_F(AcSystemTest, RecoversFromBoltedFaultAtEveryBus) {
  grid = make_inverter_grid();
  for (std::size_t index = 0; index < grid.buses.size(); ++index) {
    const auto bus = to_id<BusId>(index);
    AcSystem system = make_system();
    system.set_fault_admittance(bus, {0, -1e4});
    advance_by(system, 0.1);
    ASSERT_LT(std::abs(system.get_voltage_pu(bus)), 0.01);
    system.set_fault_admittance(bus, 0);
    advance_by(system, 10);
    ASSERT_NEAR(std::abs(system.get_voltage_pu(bus)), 1, 0.02) << index;
    ASSERT_NEAR(system.get_bus_frequency_hz(bus), 50, 0.2) << index;
  }
}

TEST_F(AcSystemTest, ChargingBatteryFollowsItsDroop) {
  grid = make_inverter_grid();
  const auto battery = UnitId{7};
  point.output_mw[to_index(battery)] = -20;
  AcSystem system = make_system();
  system.set_injection_mw(BusId{5}, -15);
  advance_by(system, 120);
  const double error_hz = 50 - system.get_coi_frequency_hz() - 0.015;
  EXPECT_GT(error_hz, 0.03);
  EXPECT_NEAR(system.get_unit_mw(battery), -20 + error_hz * 40 / (0.05 * 50), 0.01);
}

TEST_F(AcSystemTest, SynchronizingCausesNoTransient) {
  point.output_mw[4].reset();
  AcSystem system = make_system();
  system.synchronize_unit(UnitId{4});
  advance_by(system, 1);
  EXPECT_TRUE(system.is_online(UnitId{4}));
  EXPECT_LT(std::abs(system.get_voltage_pu(grid.units[4].bus) - 1.0), 1e-6);
}

TEST_F(AcSystemTest, InvertersStopWithTheLastMachine) {
  grid = make_inverter_grid();
  AcSystem system = make_system();
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (grid.units[unit].is_synchronous()) {
      system.trip_unit(to_id<UnitId>(unit));
    }
  }
  advance_by(system, 0.1);
  EXPECT_FALSE(system.is_energized());
  EXPECT_EQ(system.get_unit_mw(UnitId{1}), 0);
  EXPECT_EQ(system.get_bus_frequency_hz(BusId{0}), 0);
}

TEST_F(AcSystemTest, SelfExcitationEndsInBlackout) {
  for (Bus& bus : grid.buses) {
    bus.power_factor = 0.6;
    bus.capacitor_share = 1;
  }
  AcSystem system = make_system();
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    system.set_load_mw(to_id<BusId>(bus), 0);
  }
  advance_by(system, 20);
  EXPECT_FALSE(system.is_energized());
  EXPECT_EQ(system.get_voltage_pu(BusId{0}), 0.0);
}

TEST_F(AcSystemTest, ParallelLinesActAsOne) {
  const double expected_scale = make_system().get_load_scale();
  Line& line = grid.lines.front();
  line.charging_pu = 0.0125 * line.reactance_pu / 2;
  line.reactance_pu *= 2;
  grid.lines.push_back(Line(line));
  EXPECT_NEAR(make_system().get_load_scale(), expected_scale, 1e-9);
}

TEST_F(AcSystemTest, RejectsIslandsAndOverloadedLines) {
  for (std::size_t line = 0; line < 20; ++line) {
    point.open_lines.push_back(line);
  }
  EXPECT_THROW(make_system(), PowerFlowError);
  point.open_lines.clear();
  for (Line& line : grid.lines) {
    line.reactance_pu *= 100;
  }
  EXPECT_THROW(make_system(), PowerFlowError);
}

class AcLaneTest : public AcSystemTest {
 protected:
  /// Lane 1 has no power flow, and one line of each lane is nearly a short circuit.
  AcLaneTest() {
    grid = make_inverter_grid();
    grid.lines[3].reactance_pu = 1e-6;
    Random random(1);
    for (int lane = 0; lane < 16; ++lane) {
      cases.push_back({draw_ac_parameters(grid, 50,
                                          {.motor_share = {0, 0.6},
                                           .exciter_gain = {50, 400},
                                           .common_reactance_error = 0.2,
                                           .motor_error = 0.3,
                                           .time_constant_error = 0.3},
                                          random),
                       point});
    }
    for (LineParameters& line : cases[1].parameters.lines) {
      line.reactance_pu *= 100;
    }
  }

  /// The voltage of `lane` 0.5 s after a trip, or 0 if it is not energized.
  template <typename Real>
  static Complex simulate_trip(std::span<const AcCase> lanes, std::size_t lane) {
    BasicAcSystem<Real> system(lanes.first(std::min(lanes.size(), simd::lane_count<Real>)));
    system.trip_unit(UnitId{3});
    for (int step = 0; step < 50; ++step) {
      system.advance_time(0.01);
    }
    return system.is_energized(lane) ? simd::get_lane(system.get_voltage_pu(BusId{9}), lane) : 0;
  }

  std::vector<AcCase> cases;
};

TEST_F(AcLaneTest, LanesAgreeWithDoublePrecision) {
  for (const std::size_t lane : {0, 2, 3}) {
    const Complex expected_pu = simulate_trip<double>(std::span(cases).subspan(lane), 0);
    ASSERT_GT(std::abs(expected_pu - 1.0), 0.1);
    EXPECT_LT(std::abs(simulate_trip<simd::Float4>(cases, lane) - expected_pu), 2e-5) << lane;
  }
  EXPECT_EQ(simulate_trip<simd::Float4>(cases, 1), 0.0);
}

TEST_F(AcLaneTest, LaneIsIndependentOfOtherLanesAndInstructionSet) {
  const Complex expected_pu = simulate_trip<simd::Float4>(std::span(cases).subspan(2, 1), 0);
  EXPECT_EQ(simulate_trip<simd::Float4>(cases, 2), expected_pu);
  if (simd::get_native_lane_count() >= 8) {
    EXPECT_EQ(simulate_trip<simd::Float8>(cases, 2), expected_pu);
  }
  if (simd::get_native_lane_count() >= 16) {
    EXPECT_EQ(simulate_trip<simd::Float16>(cases, 2), expected_pu);
  }
}

TEST(PhasorMath, AgreesWithStandardLibrary) {
  for (double angle_rad = -3; angle_rad < 3; angle_rad += 0.01) {
    EXPECT_NEAR(compute_angle_rad(std::polar(0.8, angle_rad)), angle_rad, 1e-6);
    EXPECT_LT(std::abs(make_rotation(angle_rad / 10) - std::polar(1.0, angle_rad / 10)), 3e-9);
  }
}

}  // namespace
}  // namespace zomara
