#include "sim/plant/sensors.hpp"

#include <cmath>

namespace zomara {
namespace {

constexpr double frequency_window_s = to_seconds(2 * sample_period);
constexpr double sag_decay_distance_km = 30;
constexpr double load_noise_ratio = 0.01;

}  // namespace

Sensors::Sensors(const Grid& grid, const PlantSettings& settings, const TrueParameters& parameters,
                 const FeederLoads& loads)
    : grid_(grid),
      settings_(settings),
      parameters_(parameters),
      loads_(loads),
      noise_random_(make_plant_random(settings, PlantStream::sensor_noise)),
      fault_random_(make_plant_random(settings, PlantStream::sensor_faults)),
      readings_(grid.buses.size()) {
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    samples_.push_back({.breakers = loads.get_substation_breakers(to_id<FeederId>(feeder))});
  }
}

void Sensors::start_sag(GridTime time, const VoltageSag& sag) {
  sags_.push_back({sag, time + from_seconds(sag.duration_s)});
}

void Sensors::set_fault(GridTime time, const SensorFault& fault) {
  for (const FeederId feeder : fault.feeders) {
    faults_[feeder] = {fault.state, fault.magnitude, time, samples_[to_index(feeder)].frequency_hz};
  }
}

void Sensors::read_bus(std::size_t bus, BusState state) {
  const bool is_energized = state.voltage_pu > 0;
  for (const auto& [sag, end_time] : sags_) {
    const double distance_km = std::hypot(grid_.buses[bus].x_km - grid_[sag.bus].x_km,
                                          grid_.buses[bus].y_km - grid_[sag.bus].y_km);
    const double scale = std::exp(-distance_km / sag_decay_distance_km);
    state.voltage_pu *= 1 - (1 - sag.voltage_pu) * scale;
    state.phase_cycles += sag.phase_deg / 360 * scale;
  }
  BusReading& reading = readings_[bus];
  const double mean_deviation_hz =
      (state.phase_cycles - reading.phases_cycles[0]) / frequency_window_s;
  reading.phases_cycles = {reading.phases_cycles[1], state.phase_cycles};
  reading.frequency_hz = is_energized ? settings_.nominal_hz + mean_deviation_hz : 0;
  reading.voltage_pu = state.voltage_pu;
  const double frequency_factor =
      1 + parameters_.load_frequency_exponent * state.deviation_hz / settings_.nominal_hz;
  const double voltage_factor = std::pow(state.voltage_pu, parameters_.load_voltage_exponent);
  reading.load_factor = is_energized ? frequency_factor * voltage_factor : 0;
}

void Sensors::take_samples(GridTime time, const std::vector<BusState>& buses) {
  std::erase_if(sags_, [&](const ActiveSag& sag) { return sag.end_time <= time; });
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    read_bus(bus, buses[bus]);
  }
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    const Feeder& feeder = grid_.feeders[index];
    const BusReading& reading = readings_[to_index(feeder.bus)];
    Sample& sample = samples_[index];
    sample.time = time;
    sample.frequency_hz =
        reading.frequency_hz + settings_.frequency_noise_hz * noise_random_.draw_normal();
    sample.voltage_pu = reading.voltage_pu;
    if (settings_.voltage_noise_pu > 0) {
      sample.voltage_pu += settings_.voltage_noise_pu * fault_random_.draw_normal();
    }
    const double load_mw = loads_.get_demand_mw(to_id<FeederId>(index)) * reading.load_factor *
                           (1 + load_noise_ratio * noise_random_.draw_normal());
    sample.load_mw = sample.breakers[feeder.breaker_index].is_open ? 0 : load_mw;
  }
  apply_faults(time);
}

void Sensors::apply_faults(GridTime time) {
  for (const auto& [feeder, fault] : faults_) {
    double& frequency_hz = samples_[to_index(feeder)].frequency_hz;
    switch (fault.state) {
      case SensorState::healthy:
        break;
      case SensorState::stuck:
        frequency_hz = fault.start_frequency_hz + fault.magnitude;
        break;
      case SensorState::drifting:
        frequency_hz += fault.magnitude * to_seconds(time - fault.start_time);
        break;
      case SensorState::wild:
        frequency_hz += fault.magnitude * fault_random_.draw_normal();
        break;
    }
  }
}

}  // namespace zomara
