#include "sim/plant/voltage_disturbances.hpp"

#include <numbers>

namespace zomara {
namespace {

constexpr double rad_per_deg = std::numbers::pi / 180;
constexpr double sag_decay_distance_km = 30;
constexpr double oscillation_decay_distance_km = 100;
constexpr double oscillation_pu_per_hz = 0.05;
/// The share of a sag that a delayed recovery starts from, and its length in time constants.
constexpr double recovery_share = 0.4;
constexpr double recovery_length = 12;
constexpr double interruption_time_constant_s = 0.2;
constexpr double mean_switching_interval_s = 60;
constexpr double max_switching_step_pu = 0.01;
constexpr double max_switching_step_deg = 0.3;
/// A step that would take the sum of all steps beyond this is reversed, as a tap changer would.
constexpr double max_switching_offset_pu = 0.02;

}  // namespace

VoltageDisturbances::VoltageDisturbances(const Grid& grid, const PlantSettings& settings,
                                         GridTime start_time)
    : grid_(grid),
      random_(make_plant_random(settings, PlantStream::local_switching)),
      next_switching_times_(grid.buses.size()),
      factors_(grid.buses.size()) {
  for (GridTime& time : next_switching_times_) {
    time = settings.has_voltage_errors ? start_time + draw_switching_interval() : GridTime::max();
  }
}

Duration VoltageDisturbances::draw_switching_interval() {
  return from_seconds(-mean_switching_interval_s * std::log1p(-random_.draw_uniform()));
}

void VoltageDisturbances::apply_switching_step(Complex& factor) {
  const double step_pu = max_switching_step_pu * random_.draw_uniform(-1, 1);
  const double step_deg = max_switching_step_deg * random_.draw_uniform(-1, 1);
  const bool is_reversed = std::abs(std::abs(factor) * (1 + step_pu) - 1) > max_switching_offset_pu;
  factor *= std::polar(is_reversed ? 1 - step_pu : 1 + step_pu, step_deg * rad_per_deg);
}

std::vector<double> VoltageDisturbances::compute_distance_scales(BusId origin,
                                                                 double decay_distance_km) const {
  std::vector<double> scales;
  for (const Bus& bus : grid_.buses) {
    const double distance_km =
        std::hypot(bus.x_km - grid_[origin].x_km, bus.y_km - grid_[origin].y_km);
    scales.push_back(std::exp(-distance_km / decay_distance_km));
  }
  return scales;
}

void VoltageDisturbances::start_sag(GridTime time, const VoltageSag& sag) {
  sags_.push_back({time + from_seconds(sag.duration_s), sag});
  for (const double scale : compute_distance_scales(sag.bus, sag_decay_distance_km)) {
    sags_.back().factors.push_back(
        std::polar(1 - (1 - sag.voltage_pu) * scale, sag.phase_deg * rad_per_deg * scale));
  }
}

void VoltageDisturbances::start_recovery(GridTime time, const VoltageSag& sag) {
  const auto get_change = [sag](double elapsed_s) {
    const double share = recovery_share * std::exp(-elapsed_s / sag.recovery_s);
    return std::pair(share * (sag.voltage_pu - 1), share * sag.phase_deg * rad_per_deg);
  };
  waveforms_.push_back({time, time + from_seconds(recovery_length * sag.recovery_s),
                        compute_distance_scales(sag.bus, sag_decay_distance_km), get_change});
}

void VoltageDisturbances::start_oscillation(GridTime time, const ForcedOscillation& oscillation) {
  const auto get_change = [oscillation](double elapsed_s) {
    // It grows and fades over two periods, so that the phase has no jump.
    const double edge_s = std::min(elapsed_s, oscillation.duration_s - elapsed_s);
    const double amplitude_hz =
        oscillation.amplitude_hz * std::min(1.0, edge_s / (2 * oscillation.period_s));
    const double phase_rad = 2 * std::numbers::pi * elapsed_s / oscillation.period_s;
    return std::pair(oscillation_pu_per_hz * amplitude_hz * std::cos(phase_rad),
                     amplitude_hz * oscillation.period_s * std::sin(phase_rad));
  };
  waveforms_.push_back({time, time + from_seconds(oscillation.duration_s),
                        compute_distance_scales(oscillation.bus, oscillation_decay_distance_km),
                        get_change});
}

void VoltageDisturbances::start_interruption(GridTime time,
                                             const SupplyInterruption& interruption) {
  interruptions_.push_back({time, time + from_seconds(interruption.duration_s), interruption});
}

void VoltageDisturbances::remove_finished(GridTime time) {
  const auto is_finished = [&](const auto& disturbance) { return disturbance.end_time <= time; };
  for (const ActiveSag& sag : sags_) {
    if (is_finished(sag) && sag.event.recovery_s > 0) {
      start_recovery(time, sag.event);
    }
  }
  std::erase_if(sags_, is_finished);
  std::erase_if(interruptions_, is_finished);
}

Complex VoltageDisturbances::compute_power_scale(BusId bus) const {
  double phase_rad = 0;
  for (const ActiveSag& sag : sags_) {
    phase_rad += std::arg(sag.factors[to_index(bus)]);
  }
  return std::polar(std::sqrt(std::norm(factors_[to_index(bus)].fault)), phase_rad);
}

void VoltageDisturbances::update_factors(GridTime time) {
  for (std::size_t bus = 0; bus < factors_.size(); ++bus) {
    if (time >= next_switching_times_[bus]) {
      apply_switching_step(factors_[bus].switching);
      next_switching_times_[bus] += draw_switching_interval();
    }
    factors_[bus].fault = 1;
    for (const ActiveSag& sag : sags_) {
      factors_[bus].fault *= sag.factors[bus];
    }
  }
  std::erase_if(waveforms_,
                [&](const ActiveWaveform& waveform) { return waveform.end_time <= time; });
  for (const ActiveWaveform& waveform : waveforms_) {
    const auto [change_pu, change_rad] =
        waveform.get_change(to_seconds(time - waveform.start_time));
    for (std::size_t bus = 0; bus < factors_.size(); ++bus) {
      const double scale = waveform.scales[bus];
      factors_[bus].fault *= std::polar(1 + scale * change_pu, scale * change_rad);
    }
  }
  for (const auto& [start_time, end_time, event] : interruptions_) {
    const double elapsed_s = to_seconds(time - start_time);
    const double magnitude =
        event.decay_hz_per_s > 0 ? std::exp(-elapsed_s / interruption_time_constant_s) : 0;
    factors_[to_index(event.bus)].fault *=
        std::polar(magnitude, -std::numbers::pi * event.decay_hz_per_s * elapsed_s * elapsed_s);
  }
}

}  // namespace zomara
