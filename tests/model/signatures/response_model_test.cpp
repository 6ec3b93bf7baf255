#include <cmath>

#include <gmock/gmock.h>

#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

TEST(ResponseModel, RoundTrips) {
  ResponseModel model = make_synthetic_model();
  model.signatures[3][5] = {-0.25F, ShortFloat::round_up(0.01F), ShortFloat::round_up(2), {-7, 9}};
  const std::string content = serialize_response_model(model);
  const auto parsed = parse_response_model(content);
  ASSERT_NE(parsed, nullptr);
  EXPECT_EQ(parsed->signatures[3][5].mean, -0.25F);
  EXPECT_EQ(serialize_response_model(*parsed), content);
}

TEST(ResponseModel, KeepsOneFiniteStepResponseForEachSource) {
  ResponseModel model = make_synthetic_model();
  *model.grid.add_sources() = model.grid.hypotheses(0);
  EXPECT_EQ(parse_response_model(serialize_response_model(model)), nullptr);
  float& mean = model.step_responses.emplace_back().shed.back().mean;
  mean = NAN;
  EXPECT_EQ(parse_response_model(serialize_response_model(model)), nullptr);
  mean = 0.5F;
  const auto parsed = parse_response_model(serialize_response_model(model));
  ASSERT_NE(parsed, nullptr);
  EXPECT_EQ(parsed->step_responses.at(0).shed.back().mean, 0.5F);
}

TEST(ResponseModel, RejectsAnotherFormatVersion) {
  wire::BusModel message;
  ASSERT_TRUE(message.ParseFromString(serialize_response_model(make_synthetic_model())));
  message.set_format_version(1);
  std::string error;
  EXPECT_EQ(parse_response_model(message.SerializeAsString(), &error), nullptr);
  EXPECT_THAT(error, testing::HasSubstr("format version 1, expected"));
}

TEST(ResponseModel, RejectsTruncatedContent) {
  const std::string content = serialize_response_model(make_synthetic_model());
  for (std::size_t size = 0; size < content.size(); size += 7) {
    ASSERT_EQ(parse_response_model(content.substr(0, size)), nullptr) << size;
  }
}

TEST(ResponseModel, RejectsImpossibleValues) {
  const std::vector<void (*)(ResponseModel&)> mutations = {
      [](auto& model) { model.signatures.pop_back(); },
      [](auto& model) { model.signatures[9].back().mean = NAN; },
      [](auto& model) { model.signatures[0][0].scale = ShortFloat::round_up(INFINITY); },
      [](auto& model) { model.grid.add_tabled_units(10); },
      [](auto& model) { model.grid.mutable_hypotheses(0)->set_unit(10); },
      [](auto& model) { model.grid.mutable_hypotheses(0)->set_sigma_mw(0); },
      [](auto& model) { model.grid.mutable_hypotheses(0)->set_mean_mw(INFINITY); },
      [](auto& model) { model.grid.mutable_hypotheses(0)->set_probability(-1); },
      [](auto& model) { model.grid.mutable_units(0)->set_kinetic_energy_mw_s(-1); },
      [](auto& model) { model.grid.mutable_units(0)->set_output_mw(NAN); },
      [](auto& model) { model.grid.mutable_units(0)->set_droop_pu(0); }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    ResponseModel model = make_synthetic_model();
    mutations[index](model);
    std::string error;
    EXPECT_EQ(parse_response_model(serialize_response_model(model), &error), nullptr) << index;
    EXPECT_FALSE(error.empty()) << index;
  }
}

}  // namespace
}  // namespace zomara
