#include "model/signatures/response_model.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

namespace zomara {
namespace {

constexpr std::uint32_t format_version = 100;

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
  return std::ranges::all_of(grid.units(), is_valid_unit) &&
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
         is_finite_signature({&response.surplus, 1});
}

}  // namespace

std::string serialize_response_model(const ResponseModel& model) {
  wire::BusModel message;
  message.set_format_version(format_version);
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
  if (!message.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    return reject("the response model is not a BusModel message");
  }
  if (message.format_version() != format_version) {
    return reject(fmt::format("the response model has format version {}, expected {}",
                              message.format_version(), format_version));
  }
  if (!is_valid_grid(message.grid()) ||
      message.incident_responses().size() !=
          message.grid().incident_sources_size() * sizeof(IncidentResponse)) {
    return reject("the response model has an invalid unit, source or response count");
  }
  auto model = std::make_shared<ResponseModel>();
  model->grid.Swap(message.mutable_grid());
  model->incident_responses.resize(model->grid.incident_sources_size());
  message.incident_responses().copy(reinterpret_cast<char*>(model->incident_responses.data()),
                                    message.incident_responses().size());
  if (!std::ranges::all_of(model->incident_responses, is_finite_incident)) {
    return reject("the response model has a response value that is not finite");
  }
  return model;
}

}  // namespace zomara
