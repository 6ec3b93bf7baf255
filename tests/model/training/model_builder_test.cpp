#include <gtest/gtest.h>

#include "common/protocol/model_transfer.hpp"
#include "model/signatures/vote_format.hpp"
#include "model/training/hypotheses.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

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

TEST_F(ModelBuilder, EverySourceHasASignatureThatFollowsTheSwingEquation) {
  const ResponseModel model = build_first_model();
  UnitStates units;
  units.apply_header(model.grid, make_steady_header(grid, grid.dispatches[0].output_mw, {}));
  std::set<std::pair<bool, std::uint32_t>> sources;
  for (int index = 0; index < model.grid.hypotheses_size(); ++index) {
    const wire::Hypothesis& hypothesis = model.grid.hypotheses(index);
    sources.emplace(hypothesis.has_unit(), hypothesis.bus());
    const double inertial_fall_hz = hypothesis.mean_mw() *
                                    compute_rocof_per_mw(model.grid, units, hypothesis, 50) *
                                    to_seconds(signature_length * sample_period);
    // The load's response to voltage can only reduce the fall.
    const double fall_hz = -model.signatures[index][2 * signature_length - 2].mean;
    EXPECT_GT(fall_hz, 0.25 * inertial_fall_hz) << index;
    EXPECT_LT(fall_hz, 1.1 * inertial_fall_hz) << index;
  }
  EXPECT_EQ(sources.size(), grid.units.size() + grid.buses.size());
}

TEST_F(ModelBuilder, StepResponsesFollowTheSwingEquationAndAShedCancelsItsLoss) {
  const ResponseModel model = build_first_model();
  UnitStates units;
  units.apply_header(model.grid, make_steady_header(grid, grid.dispatches[0].output_mw, {}));
  ASSERT_GT(model.grid.sources_size(), grid.buses.size());
  for (int index = 0; index < model.grid.sources_size(); ++index) {
    const double expected_hz =
        compute_rocof_per_mw(model.grid, units, model.grid.sources(index), 50) *
        to_seconds(get_step_age(signature_length - 1) * sample_period);
    const StepResponse& response = model.step_responses[index];
    EXPECT_NEAR(response.loss[2 * signature_length - 2].mean / expected_hz, -1, 0.4) << index;
    EXPECT_NEAR(response.shed[2 * signature_length - 2].mean / expected_hz, 1, 0.4) << index;
    EXPECT_NEAR(model.grid.sources(index).surplus_share(), 0, 0.2) << index;
  }
}

TEST_F(ModelBuilder, TripEstimatesSetTheUncertaintyOfTheSignatures) {
  // Of each last frequency sample, from every factor but the size.
  const auto compute_variance = [this] {
    double variance = 0;
    for (const Signature& signature : build_first_model().signatures) {
      const SignatureRow& row = signature[2 * signature_length - 2];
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

  inputs.inertia_relative_sigma = 0.1;
  EXPECT_GT(compute_variance(), default_variance);
}

TEST_F(ModelBuilder, StateWithNoPowerFlowGivesAValidModelWithNoHypothesis) {
  for (Line& line : grid.lines) {
    line.reactance_pu = 1000;
  }
  EXPECT_EQ(build_first_model().grid.hypotheses_size(), 0);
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

TEST_F(ModelBuilder, ModelAndVoteOfTheLargestGridFitTheirMessages) {
  ResponseModel model = build_first_model();
  grid.buses.resize(max_bus_count);
  grid.units.resize(max_unit_count, grid.units[0]);
  inputs.output_mw.resize(max_unit_count, 20);
  inputs.bus_load_mw.resize(max_bus_count, 10);
  model.grid.mutable_bus_load_mw()->Resize(max_bus_count, 10);
  model.grid.mutable_tabled_units()->Resize(max_tabled_unit_count, max_unit_count - 1);
  model.grid.mutable_open_lines()->Resize(max_line_count / 10, max_line_count - 1);
  while (model.grid.units_size() < std::ssize(grid.units)) {
    *model.grid.add_units() = model.grid.units(0);
  }
  // The last hypothesis is of no unit, so it has every other field.
  const std::size_t hypothesis_count = list_hypotheses(grid, inputs).size();
  const wire::Hypothesis hypothesis = *model.grid.hypotheses().rbegin();
  model.signatures.resize(hypothesis_count);
  while (model.grid.hypotheses_size() < std::ssize(model.signatures)) {
    *model.grid.add_hypotheses() = hypothesis;
  }
  EXPECT_LE(serialize_response_model(model).size(), max_model_chunk_count * model_chunk_size);

  wire::Message message;
  wire::LossVote& vote = *message.mutable_loss_vote();
  vote.set_model_id(1);
  vote.set_onset_index(1);
  vote.set_sample_index(1);
  vote.set_evidence(1);
  vote.mutable_entries()->resize(count_vote_entries(model.grid) * sizeof(VoteEntry));
  EXPECT_LE(message.ByteSizeLong(), max_message_size);
}

}  // namespace
}  // namespace zomara
