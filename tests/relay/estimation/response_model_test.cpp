#include <gmock/gmock.h>

#include "relay/estimation/estimator_fixture.hpp"
#include "relay/estimation/swing_modes.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t all_units = 0x3fff;

wire::BusResponse build_first_response() {
  return parse_response_model(build_response_models(get_builtin_grid(), all_units, {}).front())
      ->get_response();
}

std::string get_parse_error(std::string_view bytes) {
  std::string error;
  EXPECT_EQ(parse_response_model(bytes, &error), nullptr);
  return error;
}

TEST(ResponseModel, IsDeterministicAndValidForAnyCommitment) {
  for (const std::uint64_t online_units : std::vector<std::uint64_t>{0, 1, 0b110, all_units}) {
    const auto models = build_response_models(get_builtin_grid(), online_units, {});
    ASSERT_EQ(models.size(), get_builtin_grid().buses.size());
    EXPECT_EQ(models, build_response_models(get_builtin_grid(), online_units, {}));
    for (const std::string& model : models) {
      EXPECT_NE(parse_response_model(model), nullptr) << online_units;
    }
  }
}

TEST(ResponseModel, PredictsInitialRocofOfPlantAtEveryBus) {
  PlantSettings settings = make_peak_settings();
  settings.model_error = settings.frequency_noise_hz = settings.load_voltage_exponent = 0;
  settings.has_load_noise = false;
  EstimatorFixture fixture(settings);
  fixture.schedule_event(0.0199, UnitTrip{UnitId{0}});
  fixture.run_until(0.06);
  const std::vector<Sample> earlier = fixture.plant.get_samples();
  fixture.run_until(0.08);
  const double coi_hz_per_s =
      -170 * 25 /
      (fixture.header.kinetic_energy_mw_s() - fixture.grid.units[0].get_kinetic_energy_mw_s());
  for (std::size_t feeder = 0; feeder < earlier.size(); ++feeder) {
    const auto model =
        parse_response_model(fixture.models[to_index(fixture.grid.feeders[feeder].bus)]);
    const wire::SwingResponse& swing = model->get_response().units(0).trip();
    const double hz_per_s =
        (fixture.plant.get_samples()[feeder].frequency_hz - earlier[feeder].frequency_hz) / 0.02;
    EXPECT_NEAR(hz_per_s / coi_hz_per_s, 1 + swing.slow_mean() + swing.fast_mean(), 0.04);
  }
}

TEST(ResponseModel, RejectsUnknownVersion) {
  wire::BusResponse response = build_first_response();
  response.set_format_version(2);
  EXPECT_EQ(get_parse_error(response.SerializeAsString()),
            "response model has format_version 2, expected 1");
}

TEST(ResponseModel, RejectsMalformedContent) {
  wire::BusResponse response = build_first_response();
  EXPECT_THAT(get_parse_error(response.SerializeAsString().substr(0, 101)),
              testing::HasSubstr("not a valid"));
  EXPECT_THAT(get_parse_error(std::string(max_response_model_size + 1, 0)),
              testing::HasSubstr("limit"));
  response.mutable_shed()->set_slow_variance(std::nanf(""));
  EXPECT_THAT(get_parse_error(response.SerializeAsString()), testing::HasSubstr("out of range"));
}

TEST(SwingModes, RemovingUnitEqualsReducingWithoutIt) {
  const Grid& grid = get_builtin_grid();
  std::vector<bool> is_online(grid.units.size(), true);
  const ReducedNetwork actual =
      remove_unit(reduce_network(grid.buses.size(), grid.lines, grid.units, is_online), 2);
  is_online[2] = false;
  const ReducedNetwork expected =
      reduce_network(grid.buses.size(), grid.lines, grid.units, is_online);
  EXPECT_TRUE(actual.bus_weights.isApprox(expected.bus_weights, 1e-9));
  EXPECT_TRUE(actual.stiffness_mw_per_rad.isApprox(expected.stiffness_mw_per_rad, 1e-9));
}

}  // namespace
}  // namespace zomara
