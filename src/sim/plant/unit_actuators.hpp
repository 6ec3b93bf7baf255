#pragma once

#include <vector>

#include "common/core/unit_command.hpp"
#include "common/core/unit_sample.hpp"
#include "sim/plant/events.hpp"
#include "sim/plant/record.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

/// The controllers of the armed units: how a commanded offset becomes output, and what it takes
/// from a battery's energy.
class UnitActuators {
 public:
  /// `grid` must outlive this object.
  UnitActuators(const Grid& grid, const PlantSettings& settings);

  /// From a command's arrival at `time` until the unit's controller takes it.
  Duration get_delay(GridTime time, UnitId unit) const;

  /// Returns whether the unit has accepted a trip.
  bool add_command(GridTime time, const UnitCommand& command, double frequency_hz);

  void start_fault(GridTime time, const ControlFault& fault);

  /// Advances by `step` until `time`, and returns `setpoints_mw` with each unit's offset.
  UnitOutputs apply_offsets(GridTime time, Duration step, UnitOutputs setpoints_mw);

  /// Call once for each sample with the mechanical powers. Returns the batteries that are empty
  /// and still discharge.
  std::vector<UnitId> drain_energy(const std::vector<double>& unit_mw);

  /// Adds the controller's state to the sample of each armed unit.
  void complete_samples(GridTime time, std::vector<UnitSample>& samples) const;

  /// Appends a row for each unit whose offset has changed since its last.
  void record_changes(GridTime time, std::vector<UnitCommandRecord>& rows);

 private:
  struct Actuator {
    UnitId unit{};
    UnitCommandLatch latch;
    double servo_time_s = 0;
    double turbine_time_s = 0;
    double energy_mwh = 0;
    double servo_mw = 0;
    double turbine_mw = 0;
    double delivered_mw = 0;  ///< It keeps its value when the unit trips, as the loss includes it.
    UnitCommandRecord row;    ///< The newest.
  };

  struct ActiveFault {
    ControlFault event;
    GridTime end_time;
  };

  /// The smallest share and the longest delay of the faults of `unit` at `time`.
  ControlFault merge_faults(GridTime time, UnitId unit) const;

  const Grid& grid_;
  std::vector<Actuator> actuators_;
  std::vector<ActiveFault> faults_;
};

}  // namespace zomara
