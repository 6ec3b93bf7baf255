#include <cmath>

#include <gmock/gmock.h>

#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

TEST(ResponseModel, RoundTrips) {
  ResponseModel model = make_synthetic_model();
  model.incident_responses[3].loss[5] = {
      -0.25F, ShortFloat::round_up(0.01F), ShortFloat::round_up(2), {-7, 9}};
  const std::string content = serialize_response_model(model);
  const auto parsed = parse_response_model(content);
  ASSERT_NE(parsed, nullptr);
  EXPECT_EQ(parsed->incident_responses[3].loss[5].mean, -0.25F);
  EXPECT_EQ(serialize_response_model(*parsed), content);
}

// Relays and concentrators cache their models on disk.
TEST(ResponseModel, ReadsTheUnitsOfAModelWithSignaturesAndStepResponses) {
  const auto encode_field = [](const std::string& key, const std::string& value) {
    return key + static_cast<char>(value.size()) + value;
  };
  ResponseModel model = make_synthetic_model();
  const std::string source = model.grid.incident_sources(0).SerializeAsString();
  model.grid.clear_incident_sources();
  model.incident_responses.clear();
  // Fields 4 and 12 of `GridModel`, and fields 17 and 18 of `BusModel`.
  const std::string content =
      serialize_response_model(model) +
      encode_field("\x82\x01",
                   encode_field({4 << 3 | 2}, source) + encode_field({12 << 3 | 2}, source)) +
      encode_field("\x8a\x01", std::string(100, 1)) + encode_field("\x92\x01", std::string(100, 1));
  const auto parsed = parse_response_model(content);
  ASSERT_NE(parsed, nullptr);
  EXPECT_EQ(parsed->grid.units_size(), 10);
  EXPECT_TRUE(parsed->incident_responses.empty());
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
      [](auto& model) { model.incident_responses.pop_back(); },
      [](auto& model) { model.incident_responses[9].loss.back().mean = NAN; },
      [](auto& model) { model.incident_responses[9].shed.back().mean = NAN; },
      [](auto& model) { model.incident_responses[9].surplus.mean = NAN; },
      [](auto& model) {
        model.incident_responses[0].loss[0].scale = ShortFloat::round_up(INFINITY);
      },
      [](auto& model) { model.grid.add_tabled_units(10); },
      [](auto& model) { model.grid.mutable_incident_sources(0)->set_unit(10); },
      [](auto& model) { model.grid.mutable_incident_sources(0)->set_sigma_mw(0); },
      [](auto& model) { model.grid.mutable_incident_sources(0)->set_mean_mw(INFINITY); },
      [](auto& model) { model.grid.mutable_incident_sources(0)->set_probability(-1); },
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
