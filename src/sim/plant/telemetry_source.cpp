#include "sim/plant/telemetry_source.hpp"

namespace zomara {

// The plant was steady before the start, so scans from then are already in transit.
TelemetrySource::TelemetrySource(const PlantSettings& settings, GridTime start_time)
    : random_(make_plant_random(settings, PlantStream::telemetry)),
      period_(from_seconds(settings.telemetry_period_s)),
      delay_(from_seconds(settings.telemetry_delay_s)),
      next_scan_time_(start_time + sample_period - delay_) {}

std::optional<wire::UnitTelemetry> TelemetrySource::scan_units(
    GridTime time, const UnitOutputs& setpoint_mw, const std::vector<double>& unit_mw,
    const std::vector<std::size_t>& open_lines) {
  constexpr double noise_ratio = 0.005;
  for (; next_scan_time_ <= time; next_scan_time_ += period_) {
    wire::UnitTelemetry& scan = scans_.emplace_back();
    scan.set_measured_ns(to_nanoseconds(next_scan_time_));
    scan.mutable_open_lines()->Assign(open_lines.begin(), open_lines.end());
    for (std::size_t unit = 0; unit < unit_mw.size(); ++unit) {
      const double measured_mw = unit_mw[unit] * (1 + noise_ratio * random_.draw_normal());
      scan.add_is_online(setpoint_mw[unit].has_value());
      scan.add_output_mw(setpoint_mw[unit] ? static_cast<float>(measured_mw) : 0);
    }
  }
  if (scans_.empty() || time < to_grid_time(scans_.front().measured_ns()) + delay_) {
    return std::nullopt;
  }
  wire::UnitTelemetry scan = std::move(scans_.front());
  scans_.pop_front();
  return scan;
}

}  // namespace zomara
