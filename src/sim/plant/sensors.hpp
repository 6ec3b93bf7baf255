#pragma once

#include <array>
#include <map>
#include <vector>

#include "sim/plant/feeder_loads.hpp"

namespace zomara {

/// The true state of one bus at a sample instant.
struct BusState {
  double deviation_hz = 0;
  double phase_cycles = 0;
  double voltage_pu = 1;  ///< 0 in a blackout.
};

/// Turns the true state into each relay's sample, with line faults, noise and sensor faults.
class Sensors {
 public:
  /// Every argument must outlive this object.
  Sensors(const Grid& grid, const PlantSettings& settings, const TrueParameters& parameters,
          const FeederLoads& loads);

  void start_sag(GridTime time, const VoltageSag& sag);
  void set_fault(GridTime time, const SensorFault& fault);

  /// Call once for each sample instant.
  void take_samples(GridTime time, const std::vector<BusState>& buses);

  const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  struct ActiveSag {
    VoltageSag sag;
    GridTime end_time;
  };

  struct ActiveFault {
    SensorState state;
    double magnitude;
    GridTime start_time;
    double start_frequency_hz;
  };

  struct BusReading {
    std::array<double, 2> phases_cycles{};  ///< At the two previous samples, oldest first.
    double frequency_hz = 0;
    double voltage_pu = 0;
    double load_factor = 0;
  };

  void read_bus(std::size_t bus, BusState state);
  void apply_faults(GridTime time);

  const Grid& grid_;
  const PlantSettings& settings_;
  const TrueParameters& parameters_;
  const FeederLoads& loads_;
  Random noise_random_;
  Random fault_random_;
  std::vector<ActiveSag> sags_;
  std::map<FeederId, ActiveFault> faults_;
  std::vector<BusReading> readings_;
  std::vector<Sample> samples_;
};

}  // namespace zomara
