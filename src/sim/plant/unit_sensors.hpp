#pragma once

#include <optional>
#include <vector>

#include "common/core/unit_sample.hpp"
#include "model/ac/phasor_filter.hpp"
#include "sim/plant/voltage_disturbances.hpp"

namespace zomara {

/// Turns the true state into the sample of each unit's meter. A disturbance of measurements changes
/// the measured voltage and not the current, so it scales the power, and a phase jump rotates it.
class UnitSensors {
 public:
  /// `grid` and `disturbances` must outlive this object.
  UnitSensors(const Grid& grid, const PlantSettings& settings,
              const VoltageDisturbances& disturbances);

  /// Overlapping faults of one meter apply in the order of their starts.
  void start_fault(GridTime time, const MeterFault& fault);

  /// Call after each `Sensors::record_voltages`. A unit is online if it has a setpoint.
  void record_outputs(GridTime time, const DynamicsOutputs& state, const UnitOutputs& setpoints_mw);

  /// Call once for each sample instant, after `record_outputs`.
  void take_samples(GridTime time);

  /// By unit. Each is missing until the dynamics have given terminal power for one filter window.
  const std::vector<UnitSample>& get_samples() const { return samples_; }
  std::vector<UnitSample>& get_samples() { return samples_; }

 private:
  struct Channel {
    double gain = 1;
    bool is_online = false;
    GridTime change_time;  ///< Of `is_online`.
  };

  struct ActiveFault {
    MeterFault event;
    GridTime end_time;
    UnitSample start_sample;
  };

  void apply_faults(GridTime time);

  const Grid& grid_;
  const VoltageDisturbances& disturbances_;
  Random random_;
  Duration window_;
  Duration delay_;
  PhasorFilter<> filter_;
  std::optional<GridTime> start_time_;  ///< Of the first terminal power.
  GridTime filter_time_;                ///< Of the newest.
  std::vector<Channel> channels_;
  std::vector<ActiveFault> faults_;
  std::vector<UnitSample> samples_;
};

}  // namespace zomara
