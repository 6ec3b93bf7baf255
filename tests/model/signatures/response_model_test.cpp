#include <cmath>

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "model/signatures/response_codec.hpp"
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

TEST(ResponseModel, BothEncodingsKeepEveryBitOfAnyRow) {
  ResponseModel model = make_synthetic_model();
  Random random(1);
  for (IncidentResponse& response : model.incident_responses) {
    for (SignatureRow& row : response.loss) {
      row = {static_cast<float>(random.draw_normal()),
             ShortFloat::round_up(std::exp(10 * random.draw_uniform(-1, 1))),
             ShortFloat::round_up(std::exp(10 * random.draw_uniform(-1, 1)))};
      std::ranges::generate(row.loadings, [&] { return static_cast<std::int8_t>(random()); });
    }
    for (SignatureRow& row : response.shed) {
      std::array<float, factor_count> loadings;
      std::ranges::generate(loadings, [&] { return random.draw_normal(); });
      row = quantize_row(static_cast<float>(random.draw_normal()), loadings, 0.1F,
                         RowPrecision::fine);
    }
  }
  const std::string plain = serialize_response_model(model, ModelEncoding::plain);
  for (const std::string& content : {plain, serialize_response_model(model)}) {
    const auto parsed = parse_response_model(content);
    ASSERT_NE(parsed, nullptr);
    EXPECT_TRUE(serialize_response_model(*parsed, ModelEncoding::plain) == plain);
    EXPECT_EQ(parse_grid_model(content).value().id(), model.grid.id());
  }
}

TEST(ResponseModel, QuantizationErrsByUnderOnePercentOfTheLargestLoading) {
  const std::array<float, factor_count> loadings{0.3F, -0.017F, 0.11F};
  for (const RowPrecision precision : {RowPrecision::fine, RowPrecision::coarse}) {
    const SignatureRow row = quantize_row(-2.345F, loadings, 0.02F, precision);
    EXPECT_NEAR(row.mean, -2.345, 0.003);
    EXPECT_NEAR(row.residual.get_value(), 0.02125, 0.00125);
    for (int factor = 0; factor < factor_count; ++factor) {
      EXPECT_NEAR(row.scale.get_value() * row.loadings[factor], loadings[factor], 0.003);
    }
  }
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
      serialize_response_model(model, ModelEncoding::plain) +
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
