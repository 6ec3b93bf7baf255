#pragma once

#include <map>
#include <vector>

#include "model/ac/parameters.hpp"
#include "model/ac/phasor_filter.hpp"
#include "sim/plant/feeder_loads.hpp"
#include "sim/plant/voltage_disturbances.hpp"

namespace zomara {

/// Turns the true state into each relay's sample, with disturbances, noise and sensor faults.
class Sensors {
 public:
  /// Every argument must outlive this object.
  Sensors(const Grid& grid, const PlantSettings& settings, const FeederLoads& loads,
          GridTime start_time);

  VoltageDisturbances& get_disturbances() { return disturbances_; }
  void set_fault(GridTime time, const SensorFault& fault);

  /// Call after each step of the dynamics, and again after a disturbance starts or ends.
  void record_voltages(GridTime time, const DynamicsOutputs& state);

  /// Call once for each sample instant, after `record_voltages`.
  void take_samples(GridTime time, const DynamicsOutputs& state);

  /// Sets the feeder's bit of `Sample::unexplained_openings`, as a device gateway does.
  void record_opening(FeederId feeder, bool is_commanded);

  const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  struct ActiveFault {
    SensorState state;
    double magnitude;
    GridTime start_time;
    Sample start_sample;
  };

  /// Without noise. Every field is 0 for a dead bus.
  struct BusReading {
    Complex phasor_pu;
    double frequency_hz = 0;
    double voltage_pu = 0;
    double load_factor = 0;
  };

  void read_bus(std::size_t bus, Complex phasor_pu, const DynamicsOutputs& state);
  void read_feeder(std::size_t index);
  void apply_faults(GridTime time);

  const Grid& grid_;
  const PlantSettings& settings_;
  const FeederLoads& loads_;
  Random noise_random_;
  Random fault_random_;
  VoltageDisturbances disturbances_;
  PhasorFilter<> filter_;
  GridTime filter_time_;  ///< Of the newest voltages.
  std::map<FeederId, ActiveFault> faults_;
  std::vector<BusReading> readings_;
  std::vector<double> voltage_gains_;
  std::vector<Sample> samples_;
};

}  // namespace zomara
