#include "model/signatures/response_model.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

#include "model/signatures/deflate.hpp"
#include "model/signatures/response_codec.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t format_version = 101;

// These limit the memory that malformed content can take. Each is over three times the real one.
constexpr std::size_t max_grid_size = 1 << 20;
constexpr int max_source_count = 256;

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(SignatureRow) == 8 + factor_count);

bool is_valid_unit(const wire::ModelUnit& unit) {
  return std::isfinite(unit.output_mw() + unit.kinetic_energy_mw_s() + unit.max_mw() +
                       unit.primary_response_mw()) &&
         unit.kinetic_energy_mw_s() >= 0 && unit.primary_response_mw() >= 0 &&
         unit.droop_pu() > 0 && unit.servo_time_s() > 0 && unit.turbine_time_s() > 0;
}

bool is_valid_grid(const wire::GridModel& grid) {
  const auto is_unit = [&](std::uint32_t unit) { return std::cmp_less(unit, grid.units_size()); };
  const auto is_valid_hypothesis = [&](const wire::Hypothesis& item) {
    return is_unit(item.unit()) && item.mean_mw() > 0 && item.sigma_mw() > 0 &&
           item.probability() > 0 &&
           std::isfinite(item.mean_mw() + item.sigma_mw() + item.probability());
  };
  return grid.incident_sources_size() <= max_source_count &&
         std::ranges::all_of(grid.units(), is_valid_unit) &&
         std::ranges::all_of(grid.tabled_units(), is_unit) &&
         std::ranges::all_of(grid.incident_sources(), is_valid_hypothesis);
}

bool is_finite_signature(std::span<const SignatureRow> signature) {
  return std::ranges::all_of(signature, [](const SignatureRow& row) {
    return std::isfinite(row.mean + row.residual.get_value() + row.scale.get_value());
  });
}

bool is_finite_incident(const IncidentResponse& response) {
  return is_finite_signature(response.loss) && is_finite_signature(response.shed) &&
         is_finite_signature({&response.surplus, 1}) && is_finite_signature(response.relief);
}

/// Leaves the grid in `message.grid()`. Returns the error, or an empty string.
std::string parse_message(std::string_view content, wire::BusModel& message) {
  if (!message.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    return "the response model is not a BusModel message";
  }
  if (message.format_version() != format_version) {
    return fmt::format("the response model has format version {}, expected {}",
                       message.format_version(), format_version);
  }
  if (!message.compressed_grid().empty()) {
    const std::optional<std::string> bytes =
        inflate_bytes(message.compressed_grid(), max_grid_size);
    if (!bytes || !message.mutable_grid()->ParseFromString(*bytes)) {
      return "the response model has an invalid compressed_grid";
    }
  }
  return is_valid_grid(message.grid()) ? "" : "the response model has an invalid unit or source";
}

std::optional<std::vector<IncidentResponse>> read_responses(const wire::BusModel& message) {
  const std::size_t count = message.grid().incident_sources_size();
  if (!message.compressed_grid().empty()) {
    return decode_responses(message.compressed_responses(), count);
  }
  const std::string& bytes = message.incident_responses();
  if (bytes.size() != count * sizeof(IncidentResponse)) {
    return std::nullopt;
  }
  std::vector<IncidentResponse> responses(count);
  bytes.copy(reinterpret_cast<char*>(responses.data()), bytes.size());
  return responses;
}

}  // namespace

std::string serialize_response_model(const ResponseModel& model, ModelEncoding encoding) {
  wire::BusModel message;
  message.set_format_version(format_version);
  if (encoding == ModelEncoding::compressed) {
    message.set_compressed_grid(
        deflate_bytes(model.grid.SerializeAsString(), DeflateMatching::strings));
    message.set_compressed_responses(encode_responses(model.incident_responses));
    return message.SerializeAsString();
  }
  *message.mutable_grid() = model.grid;
  if (!model.incident_responses.empty()) {
    message.set_incident_responses(model.incident_responses.data(),
                                   model.incident_responses.size() * sizeof(IncidentResponse));
  }
  return message.SerializeAsString();
}

std::shared_ptr<const ResponseModel> parse_response_model(std::string_view content,
                                                          std::string* error) {
  const auto reject = [error](std::string reason) {
    if (error != nullptr) {
      *error = std::move(reason);
    }
    return nullptr;
  };
  wire::BusModel message;
  if (std::string reason = parse_message(content, message); !reason.empty()) {
    return reject(std::move(reason));
  }
  std::optional<std::vector<IncidentResponse>> responses = read_responses(message);
  if (!responses) {
    return reject("the response model does not have one response for each source");
  }
  if (!std::ranges::all_of(*responses, is_finite_incident)) {
    return reject("the response model has a response value that is not finite");
  }
  return std::make_shared<ResponseModel>(
      ResponseModel{std::move(*message.mutable_grid()), std::move(*responses)});
}

std::optional<wire::GridModel> parse_grid_model(std::string_view content) {
  wire::BusModel message;
  return parse_message(content, message).empty() ? std::optional(std::move(*message.mutable_grid()))
                                                 : std::nullopt;
}

}  // namespace zomara
