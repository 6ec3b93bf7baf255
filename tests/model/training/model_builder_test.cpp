#include <gtest/gtest.h>

#include "common/protocol/model_transfer.hpp"
#include "model/trace/swing_model.hpp"
#include "model/training/hypotheses.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

constexpr int last_frequency_row = 2 * incident_response_length - 2;

class ModelBuilder : public testing::Test {
 protected:
  ResponseModel build_first_model() const {
    std::string error;
    const auto model = parse_response_model(build_response_models(grid, {}, inputs).at(0), &error);
    return model ? *model : throw std::runtime_error(error);
  }

  Grid grid = load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island");
  ModelInputs inputs = make_model_inputs(grid);
};

TEST_F(ModelBuilder, IsIndependentOfThreadCountAndGivesEveryBusOneModelId) {
  const std::vector<std::string> contents = build_response_models(grid, {}, inputs);
  EXPECT_TRUE(contents == build_response_models(grid, {}, inputs, 3));
  ASSERT_EQ(contents.size(), grid.buses.size());
  const std::uint64_t id = build_first_model().grid.id();
  for (const std::string& content : contents) {
    const auto model = parse_response_model(content);
    ASSERT_NE(model, nullptr);
    EXPECT_EQ(model->grid.id(), id);
  }
  inputs.inertia_factor = 1.1;
  EXPECT_NE(build_first_model().grid.id(), id);
}

TEST_F(ModelBuilder, ResponsesFollowTheSwingEquationAndAShedCancelsItsLoss) {
  const ResponseModel model = build_first_model();
  UnitStates units;
  units.apply_header(model.grid, make_steady_header(grid, grid.dispatches[0].output_mw, {}));
  std::set<std::pair<bool, std::uint32_t>> sources;
  for (int index = 0; index < model.grid.incident_sources_size(); ++index) {
    const wire::Hypothesis& source = model.grid.incident_sources(index);
    if (!is_loss(source)) {
      continue;
    }
    sources.emplace(source.has_unit(), source.has_unit() ? source.unit() : source.bus());
    SwingModel swing(model.grid, units, {}, 0);
    if (source.has_unit()) {
      swing.set_trip(source.unit(), 0);
    }
    const double expected_hz =
        to_seconds(incident_response_length * sample_period) / swing.get_inertia(0);
    const IncidentResponse& response = model.incident_responses[index];
    // The load's response to voltage can only reduce the fall.
    EXPECT_GT(-response.loss[last_frequency_row].mean, 0.6 * expected_hz) << index;
    EXPECT_LT(-response.loss[last_frequency_row].mean, 1.1 * expected_hz) << index;
    EXPECT_NEAR(response.shed[last_frequency_row].mean / expected_hz, 1, 0.4) << index;
    EXPECT_NEAR(response.surplus.mean, 0, 0.2) << index;
  }
  EXPECT_EQ(sources.size(),
            grid.buses.size() +
                std::ranges::count_if(inputs.output_mw, [](auto mw) { return mw.has_value(); }));
}

TEST_F(ModelBuilder, TripEstimatesSetTheUncertaintyOfTheResponses) {
  // Of each last frequency sample, from every factor but the size.
  const auto compute_variance = [this] {
    double variance = 0;
    for (const IncidentResponse& response : build_first_model().incident_responses) {
      const SignatureRow& row = response.loss[last_frequency_row];
      for (int factor = 1; factor < factor_count; ++factor) {
        variance += std::pow(row.scale.get_value() * row.loadings[factor], 2);
      }
    }
    return variance;
  };
  const double default_variance = compute_variance();
  inputs.inertia_relative_sigma = 0.001;
  inputs.parameters = {{CommonParameter::motor_share, {0.3, 0.2}}};
  EXPECT_EQ(compute_variance(), default_variance);

  inputs.parameters = {{CommonParameter::motor_share, {0.3, 0.03}},
                       {CommonParameter::load_voltage_exponent, {1.2, 0.1}}};
  EXPECT_LT(compute_variance(), default_variance);

  inputs.parameters.clear();
  inputs.inertia_relative_sigma = 0.1;
  EXPECT_GT(compute_variance(), default_variance);
}

TEST_F(ModelBuilder, StateWithNoPowerFlowGivesAValidModelWithNoSource) {
  for (Line& line : grid.lines) {
    line.reactance_pu = 1000;
  }
  EXPECT_EQ(build_first_model().grid.incident_sources_size(), 0);
}

TEST_F(ModelBuilder, GivesAValidModelForDegenerateStates) {
  const std::vector<void (*)(ModelInputs&)> mutations = {
      [](auto& state) { state.output_mw.assign(4, std::nullopt); },
      [](auto& state) {
        state.output_mw = {20, std::nullopt, std::nullopt, std::nullopt};
      },
      [](auto& state) { state.output_mw.assign(4, 0); },
      [](auto& state) { state.bus_load_mw.assign(4, 0); },
      [](auto& state) { state.bus_load_mw[1] = -5; },
      [](auto& state) {
        state.open_lines = {0, 1, 2, 3};
      }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    inputs = make_model_inputs(grid);
    mutations[index](inputs);
    EXPECT_NO_THROW(build_first_model()) << index;
  }
}

TEST_F(ModelBuilder, ModelOfTheLargestGridFitsItsMessages) {
  // The built-in grid has as many regions and lines as a model keeps.
  grid = load_grid();
  inputs = make_model_inputs(grid);
  ResponseModel model = build_first_model();
  const auto count_units = [](const auto& sources, auto get_source) {
    return std::ranges::count_if(sources, &wire::Hypothesis::has_unit, get_source);
  };
  const auto unit_count = count_units(model.grid.incident_sources(), std::identity());
  grid.units.resize(max_unit_count, grid.units[0]);
  inputs.output_mw.resize(max_unit_count, 20);
  const auto max_count = count_units(list_sources(grid, inputs, 1, 1), &LossSource::hypothesis);
  for (auto count = unit_count; count < max_count; ++count) {
    *model.grid.add_incident_sources() = model.grid.incident_sources(0);
    model.incident_responses.emplace_back();
  }
  model.grid.mutable_bus_load_mw()->Resize(max_bus_count, 10);
  model.grid.mutable_tabled_units()->Resize(max_tabled_unit_count, max_unit_count - 1);
  model.grid.mutable_open_lines()->Resize(max_line_count / 10, max_line_count - 1);
  while (model.grid.units_size() < std::ssize(grid.units)) {
    *model.grid.add_units() = model.grid.units(0);
  }
  EXPECT_LE(serialize_response_model(model, ModelEncoding::plain).size(), max_model_size);
}

}  // namespace
}  // namespace zomara
