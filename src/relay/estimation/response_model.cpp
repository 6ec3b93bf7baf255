#include "relay/estimation/response_model.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include <fmt/core.h>

#include "relay/estimation/unit_set.hpp"

namespace zomara {
namespace {

constexpr int max_region_count = 8;

/// False for NaN.
bool is_within(double value, double minimum, double maximum) {
  return value >= minimum && value <= maximum;
}

bool is_valid_swing(const wire::SwingResponse& swing) {
  constexpr double max_amplitude = 1e4;
  constexpr double max_variance = max_amplitude * max_amplitude;
  const double max_covariance =
      1.001 * std::sqrt(double{swing.slow_variance()} * swing.fast_variance());
  return std::abs(swing.slow_mean()) <= max_amplitude &&
         std::abs(swing.fast_mean()) <= max_amplitude &&
         is_within(swing.slow_variance(), 0, max_variance) &&
         is_within(swing.fast_variance(), 0, max_variance) &&
         std::abs(swing.covariance()) <= max_covariance;
}

bool is_valid_unit(const wire::UnitResponse& unit) {
  return std::ranges::all_of(
             std::array{unit.kinetic_energy_mw_s(), unit.max_mw(), unit.governor_mw_per_hz(),
                        unit.primary_response_mw(), unit.servo_time_s(), unit.turbine_time_s()},
             [](float value) { return is_within(value, 0, 1e12); }) &&
         is_valid_swing(unit.trip());
}

bool is_valid_region(const wire::RegionResponse& region) {
  return is_within(region.share(), 1e-6, 1) && is_valid_swing(region.loss());
}

/// Returns an empty string if `bytes` is a valid model.
std::string parse_response(std::string_view bytes, wire::BusResponse& response) {
  if (bytes.size() > max_response_model_size) {
    return fmt::format("response model has {} bytes, the limit is {}", bytes.size(),
                       max_response_model_size);
  }
  if (!response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return "response model is not a valid BusResponse message";
  }
  if (response.format_version() != response_model_format_version) {
    return fmt::format("response model has format_version {}, expected {}",
                       response.format_version(), response_model_format_version);
  }
  const bool is_valid = is_within(response.slow_mode_rad_per_s(), 0.1, 100) &&
                        is_within(response.fast_mode_rad_per_s(), 0.1, 100) &&
                        is_within(response.mode_decay_per_s(), 0, 1e6) &&
                        is_within(response.units_size(), 1, max_unit_count) &&
                        is_within(response.regions_size(), 1, max_region_count) &&
                        std::ranges::all_of(response.units(), is_valid_unit) &&
                        std::ranges::all_of(response.regions(), is_valid_region) &&
                        is_valid_swing(response.any_location()) && is_valid_swing(response.shed());
  return is_valid ? "" : "response model has a count or a parameter out of range";
}

/// The initial RoCoF of a typical bus over that of the centre of inertia. Units first share a step
/// by size, not by inertia, and weigh in the bus frequency by size too.
float compute_rocof_ratio(const wire::BusResponse& response, UnitSet online_units) {
  double size_mw = 0;
  double energy_mw_s = 0;
  double acceleration = 0;
  for (int index = 0; index < response.units_size(); ++index) {
    const wire::UnitResponse& unit = response.units(index);
    if (contains_unit(online_units, index) && unit.kinetic_energy_mw_s() > 0) {
      size_mw += unit.max_mw();
      energy_mw_s += unit.kinetic_energy_mw_s();
      acceleration += double{unit.max_mw()} * unit.max_mw() / unit.kinetic_energy_mw_s();
    }
  }
  constexpr double uneven_stiffness_ratio = 1.04;
  return static_cast<float>(uneven_stiffness_ratio *
                            (size_mw > 0 ? acceleration * energy_mw_s / (size_mw * size_mw) : 1));
}

wire::SwingResponse make_generic_swing(float rocof_ratio, float relative_sigma) {
  // The sum of the amplitudes sets the initial RoCoF. Their difference is less certain.
  const float total_mean = rocof_ratio - 1;
  const float total_sigma = relative_sigma * (rocof_ratio + total_mean);
  const float sum_variance = total_sigma * total_sigma;
  const float difference_variance = 4 * sum_variance;
  wire::SwingResponse swing;
  swing.set_slow_mean(total_mean / 2);
  swing.set_fast_mean(total_mean / 2);
  swing.set_slow_variance((sum_variance + difference_variance) / 4);
  swing.set_fast_variance(swing.slow_variance());
  swing.set_covariance((sum_variance - difference_variance) / 4);
  return swing;
}

}  // namespace

std::shared_ptr<const ResponseModel> parse_response_model(std::string_view bytes,
                                                          std::string* error) {
  wire::BusResponse response;
  std::string cause = parse_response(bytes, response);
  if (cause.empty()) {
    return std::make_shared<const ResponseModel>(std::move(response));
  }
  if (error != nullptr) {
    *error = std::move(cause);
  }
  return nullptr;
}

void set_generic_swings(wire::BusResponse& response) {
  constexpr float two_pi = 2 * std::numbers::pi_v<float>;
  constexpr float loss_relative_sigma = 0.125F;
  constexpr float shed_relative_sigma = 0.06F;
  response.set_format_version(response_model_format_version);
  response.set_slow_mode_rad_per_s(two_pi * 0.6F);
  response.set_fast_mode_rad_per_s(two_pi * 0.9F);
  response.set_mode_decay_per_s(0.3F);
  const float rocof_ratio = compute_rocof_ratio(response, response.online_units());
  *response.mutable_any_location() = make_generic_swing(rocof_ratio, loss_relative_sigma);
  *response.mutable_shed() = make_generic_swing(rocof_ratio, shed_relative_sigma);
  for (int unit = 0; unit < response.units_size(); ++unit) {
    *response.mutable_units(unit)->mutable_trip() = make_generic_swing(
        compute_rocof_ratio(response, response.online_units() & ~to_unit_set(unit)),
        loss_relative_sigma);
  }
  wire::RegionResponse& region = *response.add_regions();
  region.set_share(1);
  *region.mutable_loss() = response.any_location();
}

}  // namespace zomara
