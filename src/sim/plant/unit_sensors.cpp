#include "sim/plant/unit_sensors.hpp"

namespace zomara {
namespace {

constexpr double noise_ratio = 0.005;
constexpr double max_gain_error = 0.005;

}  // namespace

UnitSensors::UnitSensors(const Grid& grid, const PlantSettings& settings,
                         const VoltageDisturbances& disturbances)
    : grid_(grid),
      disturbances_(disturbances),
      random_(make_plant_random(settings, PlantStream::unit_sensors)),
      window_(from_seconds(settings.filter_cycles / settings.nominal_hz)),
      delay_(from_seconds(settings.sample_delay_ms / 1000)),
      filter_(grid.units.size(), to_seconds(window_), to_seconds(delay_)),
      channels_(grid.units.size()),
      samples_(grid.units.size()) {
  for (Channel& channel : channels_) {
    channel.gain = 1 + random_.draw_uniform(-max_gain_error, max_gain_error);
  }
}

void UnitSensors::start_fault(GridTime time, const MeterFault& fault) {
  faults_.push_back({fault, time + from_seconds(fault.duration_s), samples_[to_index(fault.unit)]});
}

void UnitSensors::record_outputs(GridTime time, const DynamicsOutputs& state,
                                 const UnitOutputs& setpoints_mw) {
  if (!start_time_) {
    if (state.terminal_mva.empty()) {
      return;
    }
    start_time_ = filter_time_ = time;
  }
  std::vector<Complex>& powers_mva =
      filter_.append_voltages(to_seconds(time - std::exchange(filter_time_, time)));
  for (std::size_t unit = 0; unit < channels_.size(); ++unit) {
    Channel& channel = channels_[unit];
    if (channel.is_online != setpoints_mw[unit].has_value()) {
      channel.is_online = !channel.is_online;
      channel.change_time = time;
    }
    powers_mva[unit] =
        channel.is_online && !state.terminal_mva.empty()
            ? state.terminal_mva[unit] * disturbances_.compute_power_scale(grid_.units[unit].bus)
            : 0;
  }
}

void UnitSensors::take_samples(GridTime time) {
  if (!start_time_ || time < *start_time_ + window_ + delay_) {
    return;
  }
  const std::vector<Complex>& powers_mva = filter_.compute_phasors(to_seconds(delay_));
  for (std::size_t unit = 0; unit < channels_.size(); ++unit) {
    const Channel& channel = channels_[unit];
    const auto add_errors = [&](double value) {
      return static_cast<float>(value * channel.gain * (1 + noise_ratio * random_.draw_normal()));
    };
    const bool is_change_visible = time >= channel.change_time + delay_;
    samples_[unit] = {
        channel.is_online == is_change_visible ? UnitStatus::online : UnitStatus::offline,
        add_errors(powers_mva[unit].real()), add_errors(powers_mva[unit].imag())};
  }
  apply_faults(time);
}

void UnitSensors::apply_faults(GridTime time) {
  std::erase_if(faults_, [&](const ActiveFault& fault) { return fault.end_time < time; });
  for (const ActiveFault& fault : faults_) {
    UnitSample& sample = samples_[to_index(fault.event.unit)];
    if (sample.status == UnitStatus::missing) {
      continue;
    }
    switch (fault.event.state) {
      case MeterState::healthy:
        break;
      case MeterState::silent:
        sample = {};
        break;
      case MeterState::frozen:
        sample = fault.start_sample;
        break;
      case MeterState::false_trip:
        sample = {UnitStatus::offline, 0, 0};
        break;
      case MeterState::gain:
        sample.output_mw *= static_cast<float>(fault.event.magnitude);
        sample.output_mvar *= static_cast<float>(fault.event.magnitude);
        break;
    }
  }
}

}  // namespace zomara
