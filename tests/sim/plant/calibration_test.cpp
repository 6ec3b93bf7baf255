#include <numbers>

#include <Eigen/Eigenvalues>

#include "sim/plant/feeder_loads.hpp"
#include "sim/plant/plant_fixture.hpp"
#include "sim/plant/swing_model.hpp"

namespace zomara {
namespace {

class Calibration : public PlantFixture {
 protected:
  SwingModel simulate_largest_trip(double duration_s) {
    settings.has_governors = false;
    const Eigen::VectorXd load_mw = FeederLoads(grid, settings).get_bus_loads_mw();
    SwingModel model(parameters, settings, load_mw);
    model.trip_unit(UnitId{0});
    model.integrate(duration_s, load_mw);
    return model;
  }

  const TrueParameters parameters = draw_true_parameters(grid, settings);
};

TEST_F(Calibration, KineticEnergyMatches) {
  double energy_mw_s = 0;
  for (const Unit& unit : parameters.units) {
    energy_mw_s += unit.get_kinetic_energy_mw_s();
  }
  EXPECT_NEAR(energy_mw_s, 3392, 0.5);
}

TEST_F(Calibration, RocofOverFirst100MillisecondsMatches) {
  const SwingModel model = simulate_largest_trip(0.1);
  const Eigen::VectorXd ratios = model.get_bus_deviations_hz() / model.get_coi_deviation_hz();
  EXPECT_NEAR(model.get_coi_deviation_hz() / 0.1, -1.60, 0.005);
  EXPECT_NEAR(ratios.minCoeff(), 0.98, 0.005);
  EXPECT_NEAR(ratios.maxCoeff(), 1.44, 0.005);
}

TEST_F(Calibration, RocofSpreadOverFirst200MillisecondsMatches) {
  const SwingModel model = simulate_largest_trip(0.2);
  const Eigen::VectorXd ratios = model.get_bus_deviations_hz() / model.get_coi_deviation_hz();
  EXPECT_NEAR(ratios.maxCoeff() - ratios.minCoeff(), 0.41, 0.005);
}

TEST_F(Calibration, SwingModesMatch) {
  std::vector<bool> is_online(grid.units.size(), true);
  is_online[0] = false;
  Eigen::VectorXd scale(grid.units.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    scale[unit] = 1 / std::sqrt(2 * grid.units[unit].get_kinetic_energy_mw_s() / 50);
  }
  const Eigen::MatrixXd system =
      scale.asDiagonal() *
      reduce_network(grid.buses.size(), grid.lines, grid.units, is_online).stiffness_mw_per_rad *
      scale.asDiagonal();
  const Eigen::VectorXd eigenvalues = system.selfadjointView<Eigen::Lower>().eigenvalues();
  // The two zero eigenvalues are the offline unit and the common motion.
  const Eigen::VectorXd modes_hz = (eigenvalues.tail(12) / (2 * std::numbers::pi)).cwiseSqrt();
  EXPECT_NEAR(modes_hz.minCoeff(), 0.56, 0.005);
  EXPECT_NEAR(modes_hz.maxCoeff(), 0.98, 0.005);
}

// The reference value excludes unit protection, which would trip the first unit just before 2 s.
TEST_F(Calibration, FrequencyAfterTwoSecondsMatches) {
  EXPECT_NEAR(50 + simulate_largest_trip(2).get_coi_deviation_hz(), 47.21, 0.005);
}

TEST_F(Calibration, CrossingTimesWithGovernorsMatch) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time, UnitTrip{UnitId{0}});
  const auto find_crossing_s = [&](double frequency_hz) {
    while (plant.get_record().frequency.back().coi_hz > frequency_hz &&
           plant.get_time() < start_time + 5s) {
      plant.advance_sample();
    }
    return to_seconds(plant.get_time() - start_time);
  };
  // These two reference values are approximate; the tolerance is 10%.
  EXPECT_NEAR(find_crossing_s(48.8), 0.9, 0.09);
  EXPECT_NEAR(find_crossing_s(47.5), 2.2, 0.22);
}

}  // namespace
}  // namespace zomara
