#include "relay/estimation/operating_point.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/protocol/table.pb.h"

namespace zomara {
namespace {

/// Typical units, each with inertia in proportion to its output.
std::shared_ptr<const ResponseModel> make_default_model(const TableSummary& table,
                                                        double nominal_hz) {
  constexpr double typical_loading = 0.9;
  constexpr double typical_droop_pu = 0.05;
  wire::BusResponse response;
  response.set_online_units(table.online_units);
  for (const double output_mw : table.output_mw) {
    wire::UnitResponse& unit = *response.add_units();
    unit.set_max_mw(std::max(output_mw, 0.0) / typical_loading);
    unit.set_kinetic_energy_mw_s(4 * unit.max_mw());
    unit.set_governor_mw_per_hz(unit.max_mw() / (typical_droop_pu * nominal_hz));
    unit.set_primary_response_mw(0.1F * unit.max_mw());
    unit.set_servo_time_s(0.4F);
    unit.set_turbine_time_s(4);
  }
  set_generic_swings(response);
  return std::make_shared<const ResponseModel>(std::move(response));
}

}  // namespace

void TableSummary::read_header(const wire::TableHeader& header) {
  const std::size_t unit_count =
      std::min<std::size_t>(header.unit_output_mw_size(), max_unit_count);
  const GridTime time = to_grid_time(header.telemetry_ns());
  const bool has_history = output_mw.size() == unit_count && time > telemetry_time;
  output_mw.resize(unit_count);
  ramp_mw_per_s.resize(unit_count);
  for (std::size_t unit = 0; unit < unit_count; ++unit) {
    const double previous_mw = std::exchange(output_mw[unit], header.unit_output_mw(unit));
    if (has_history) {
      ramp_mw_per_s[unit] = (output_mw[unit] - previous_mw) / to_seconds(time - telemetry_time);
    }
  }
  telemetry_time = time;
  online_units = header.online_units();
  load_mw = header.load_mw();
  openable_export_mw = header.openable_export_mw();
  kinetic_energy_mw_s = header.kinetic_energy_mw_s();
  inertia_relative_sigma = header.inertia_relative_sigma();
}

bool TableSummary::is_usable() const {
  const double generation_mw = std::accumulate(output_mw.begin(), output_mw.end(), 0.0);
  return kinetic_energy_mw_s > 0 && generation_mw > 0 && load_mw > 0 &&
         std::isfinite(generation_mw + load_mw + kinetic_energy_mw_s + inertia_relative_sigma);
}

void TableSummary::subtract_incident(double lost_mw, double lost_inertia_share) {
  // The source may be misidentified, and too much inertia would overstate the next loss.
  const double share = std::min(std::max(lost_inertia_share, lost_mw / load_mw), 0.9);
  kinetic_energy_mw_s *= 1 - share;
  inertia_relative_sigma = std::hypot(inertia_relative_sigma, share / 4);
  load_mw -= lost_mw;
}

OperatingPoint::OperatingPoint(const SystemOptions& options, TableSummary table,
                               std::shared_ptr<const ResponseModel> model)
    : table_(std::move(table)),
      model_(std::move(model)),
      step_law_(options),
      nominal_hz_(options.nominal_hz) {
  if (!model_ || get_response().units_size() != std::ssize(table_.output_mw)) {
    model_ = make_default_model(table_, options.nominal_hz);
  }
  // Too much inertia turns any switching step into a large loss, so one bad table could shed load.
  constexpr double max_nameplate_ratio = 1.5;
  nameplate_mw_s_ = sum_kinetic_energy_mw_s(table_.online_units);
  if (nameplate_mw_s_ > 0 && table_.kinetic_energy_mw_s > max_nameplate_ratio * nameplate_mw_s_) {
    table_.kinetic_energy_mw_s = nameplate_mw_s_;
  }
  for (const wire::UnitResponse& unit : get_response().units()) {
    largest_unit_mw_ = std::max<double>(largest_unit_mw_, unit.max_mw());
  }
  find_starting_units();
}

void OperatingPoint::find_starting_units() {
  constexpr double low_output_share = 0.3;
  constexpr double fast_ramp_share_per_s = 0.03;
  double max_offline_mw = 0;
  for (int unit = 0; unit < get_response().units_size(); ++unit) {
    const double max_mw = get_response().units(unit).max_mw();
    if (!contains_unit(table_.online_units, unit)) {
      max_offline_mw = std::max(max_offline_mw, max_mw);
    } else if (table_.output_mw[unit] < low_output_share * max_mw ||
               table_.ramp_mw_per_s[unit] > fast_ramp_share_per_s * max_mw) {
      starting_units_.push_back({to_id<UnitId>(unit), max_mw});
    }
  }
  if (max_offline_mw > 0) {
    starting_units_.push_back({std::nullopt, max_offline_mw});
  }
}

double OperatingPoint::sum_kinetic_energy_mw_s(UnitSet units) const {
  double sum_mw_s = 0;
  for (; units != 0 && std::countr_zero(units) < get_response().units_size(); units &= units - 1) {
    sum_mw_s += get_response().units(std::countr_zero(units)).kinetic_energy_mw_s();
  }
  return sum_mw_s;
}

double OperatingPoint::compute_inertia_share(UnitSet units) const {
  return nameplate_mw_s_ > 0 ? sum_kinetic_energy_mw_s(units) / nameplate_mw_s_ : 0;
}

double OperatingPoint::compute_commitment_sigma(UnitSet tripped_units) const {
  const UnitSet differing = (table_.online_units & ~tripped_units) ^ get_response().online_units();
  return swing_sigma_per_inertia_share * std::min(compute_inertia_share(differing), 1.0);
}

}  // namespace zomara
