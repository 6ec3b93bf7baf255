#include <array>
#include <numbers>

#include "sim/plant/built_in_dynamics.hpp"
#include "sim/plant/plant_fixture.hpp"

namespace zomara {
namespace {

using Calibration = PlantFixture;

struct ReferenceRow {
  int step_count;  ///< Of 5 ms.
  double coi_deviation_hz;
  std::array<double, 3> voltage_pu;
  std::array<double, 3> angle_deg;
};

// From a separate implementation, whose machines, exciters and network were checked against ANDES.
constexpr std::array<std::size_t, 3> reference_buses = {0, 9, 19};
constexpr std::array<ReferenceRow, 3> reference_rows = {
    {{20, -0.128, {0.921, 0.989, 0.987}, {-24.2, -3.8, -3.3}},
     {100, -0.637, {0.965, 0.954, 0.936}, {-101, -54, -50}},
     {200, -1.235, {0.977, 1.021, 1.020}, {-250, -225, -224}}}};

TEST_F(Calibration, LargestTripMatchesTheReference) {
  const AcOperatingPoint point = make_operating_point(grid, grid.dispatches[0]);
  DynamicsInputs inputs{point.load_mw, point.injection_mw, point.output_mw};
  BuiltInDynamics dynamics(settings);
  const double load_scale = dynamics.start_simulation(grid, 1, 50, inputs);
  for (double& load_mw : inputs.load_mw) {
    load_mw *= load_scale;
  }
  inputs.setpoint_mw[0].reset();
  int step = 0;
  for (const ReferenceRow& expected : reference_rows) {
    DynamicsOutputs state;
    while (step < expected.step_count) {
      state = dynamics.step_until(0.005 * ++step, inputs);
    }
    EXPECT_NEAR((state.coi_hz - 50) / expected.coi_deviation_hz, 1, 0.01);
    for (std::size_t index = 0; index < reference_buses.size(); ++index) {
      const std::size_t bus = reference_buses[index];
      EXPECT_NEAR(state.voltage_pu[bus], expected.voltage_pu[index], 0.002);
      EXPECT_NEAR(state.angle_rad[bus] * 180 / std::numbers::pi / expected.angle_deg[index], 1,
                  0.01);
    }
  }
}

TEST_F(Calibration, RecordMatchesTheReferenceFrequency) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time, UnitTrip{UnitId{0}});
  for (const ReferenceRow& expected : reference_rows) {
    advance_until(plant, expected.step_count * 5ms);
    EXPECT_NEAR(plant.get_record().frequency.back().coi_hz - 50, expected.coi_deviation_hz, 0.002);
  }
}

}  // namespace
}  // namespace zomara
