#include "sim/plant/sensors.hpp"

#include <cmath>
#include <numbers>

#include "common/core/missing_sample.hpp"

namespace zomara {
namespace {

constexpr double load_noise_ratio = 0.01;
constexpr double open_fuse_gain = 0.002;
/// Below this, a phasor is the filter's rounding error and has no angle.
constexpr double min_voltage_pu = 1e-9;

}  // namespace

Sensors::Sensors(const Grid& grid, const PlantSettings& settings, const FeederLoads& loads,
                 GridTime start_time)
    : grid_(grid),
      settings_(settings),
      loads_(loads),
      noise_random_(make_plant_random(settings, PlantStream::sensor_noise)),
      fault_random_(make_plant_random(settings, PlantStream::sensor_faults)),
      disturbances_(grid, settings, start_time),
      filter_(grid.buses.size(), settings.filter_cycles / settings.nominal_hz,
              settings.sample_delay_ms / 1000),
      filter_time_(start_time),
      readings_(grid.buses.size()) {
  const double max_gain_error = settings.has_voltage_errors ? 0.01 : 0;
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    samples_.push_back({.breakers = loads.get_substation_breakers(to_id<FeederId>(feeder))});
    voltage_gains_.push_back(1 + noise_random_.draw_uniform(-max_gain_error, max_gain_error));
  }
}

void Sensors::set_fault(GridTime time, const SensorFault& fault) {
  for (const FeederId feeder : fault.feeders) {
    faults_[feeder] = {fault.state, fault.magnitude, time, samples_[to_index(feeder)]};
  }
}

void Sensors::record_voltages(GridTime time, const DynamicsOutputs& state) {
  disturbances_.update_factors(time);
  std::vector<Complex>& voltages_pu =
      filter_.append_voltages(to_seconds(time - std::exchange(filter_time_, time)));
  for (std::size_t bus = 0; bus < voltages_pu.size(); ++bus) {
    const auto& [fault, switching] = disturbances_.get_factors(bus);
    voltages_pu[bus] =
        state.voltage_pu[bus] * std::polar(1.0, state.angle_rad[bus]) * fault * switching;
  }
}

void Sensors::read_bus(std::size_t bus, Complex phasor_pu, const DynamicsOutputs& state) {
  BusReading& reading = readings_[bus];
  const double voltage_pu = std::sqrt(std::norm(phasor_pu));
  const double fault_factor = std::sqrt(std::norm(disturbances_.get_factors(bus).fault));
  if (voltage_pu < min_voltage_pu || fault_factor == 0) {
    reading = {};
    return;
  }
  const double angle_change_rad =
      reading.voltage_pu > 0 ? std::arg(phasor_pu * std::conj(reading.phasor_pu)) : 0;
  const double deviation_hz = angle_change_rad / (2 * std::numbers::pi * to_seconds(sample_period));
  const double exponent = settings_.load_voltage_exponent;
  const double load_factor = state.load_factor.empty()
                                 ? std::pow(state.voltage_pu[bus], exponent) *
                                       state.frequency_hz[bus] / settings_.nominal_hz
                                 : state.load_factor[bus];
  reading = {phasor_pu, settings_.nominal_hz + deviation_hz, voltage_pu,
             load_factor * std::pow(fault_factor, exponent)};
}

void Sensors::read_feeder(std::size_t index) {
  const Feeder& feeder = grid_.feeders[index];
  const BusReading& reading = readings_[to_index(feeder.bus)];
  double frequency_hz =
      reading.frequency_hz + settings_.frequency_noise_hz * noise_random_.draw_normal();
  if (const double resolution_hz = settings_.frequency_resolution_hz; resolution_hz > 0) {
    frequency_hz -= std::remainder(frequency_hz, resolution_hz);
  }
  const double voltage_pu = reading.voltage_pu * voltage_gains_[index] +
                            settings_.voltage_noise_pu * noise_random_.draw_normal();
  const double load_mw = loads_.get_demand_mw(to_id<FeederId>(index)) * reading.load_factor *
                         (1 + load_noise_ratio * noise_random_.draw_normal());
  const bool is_energized = reading.voltage_pu > 0;
  Sample& sample = samples_[index];
  sample.frequency_hz = is_energized ? frequency_hz : 0;
  sample.voltage_pu = is_energized ? std::max(0.0, voltage_pu) : 0;
  sample.load_mw = sample.breakers[feeder.breaker_index].is_open ? 0 : load_mw;
}

void Sensors::record_opening(FeederId feeder, bool is_commanded) {
  const std::uint64_t mask = std::uint64_t{1} << grid_[feeder].breaker_index;
  for (const FeederId reader : grid_[grid_[feeder].substation].feeders) {
    std::uint64_t& openings = samples_[to_index(reader)].unexplained_openings;
    openings = is_commanded ? openings & ~mask : openings | mask;
  }
}

void Sensors::take_samples(GridTime time, const DynamicsOutputs& state) {
  const std::vector<Complex>& phasors_pu =
      filter_.compute_phasors(settings_.sample_delay_ms / 1000);
  for (std::size_t bus = 0; bus < phasors_pu.size(); ++bus) {
    read_bus(bus, phasors_pu[bus], state);
  }
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    samples_[index].time = time;
    read_feeder(index);
  }
  apply_faults(time);
}

void Sensors::apply_faults(GridTime time) {
  for (const auto& [feeder, fault] : faults_) {
    Sample& sample = samples_[to_index(feeder)];
    double& frequency_hz = sample.frequency_hz;
    switch (fault.state) {
      case SensorState::healthy:
        break;
      case SensorState::stuck:
        frequency_hz = fault.start_sample.frequency_hz + fault.magnitude;
        break;
      case SensorState::drifting:
        frequency_hz += fault.magnitude * to_seconds(time - fault.start_time);
        break;
      case SensorState::noisy:
        frequency_hz += fault.magnitude * fault_random_.draw_normal();
        break;
      case SensorState::fuse_failure:
        frequency_hz = settings_.nominal_hz + fault.magnitude;
        sample.voltage_pu *= open_fuse_gain;
        break;
      case SensorState::zeros:
        frequency_hz = sample.voltage_pu = sample.load_mw = 0;
        break;
      case SensorState::repeated:
        frequency_hz = fault.start_sample.frequency_hz;
        sample.voltage_pu = fault.start_sample.voltage_pu;
        sample.load_mw = fault.start_sample.load_mw;
        break;
      case SensorState::nan:
        frequency_hz = sample.voltage_pu = sample.load_mw = std::nan("");
        break;
      case SensorState::missing:
        frequency_hz = missing_sample_hz;
        break;
    }
  }
}

}  // namespace zomara
