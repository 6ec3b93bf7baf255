#pragma once

#include <deque>

#include "concentrator/estimation/fleet_trace.hpp"
#include "model/ac/governor.hpp"
#include "model/ac/motor.hpp"

namespace zomara {

/// Each machine also runs with one of these changed by its standard error.
enum class MachineError : std::uint8_t { reactance, inertia, winding_time, exciter_gain, mvar };
inline constexpr int machine_error_count = 5;
inline constexpr double inertia_relative_sigma = 0.025;

/// What the nameplate model of one unit does at one sample.
struct UnitResponse {
  float setpoint_mw = 0;
  float governor_mw = 0;
  float inertial_mw = 0;  ///< The power that its rotor gives up.
  float mvar = 0;
  float deviation_hz = 0;
  std::array<float, machine_error_count> errors_mw{};  ///< The change of `inertial_mw` by each.

  float get_extra_mw() const { return governor_mw + inertial_mw; }
};

struct PlaybackPoint {
  SampleIndex index = 0;
  std::vector<UnitResponse> units;   ///< Offline ones too, as if they were online.
  float squared_voltage_change = 0;  ///< Its mean over the load.
  std::vector<float> motor_changes;  ///< By bus: the relative change of a motor's power.
  float motor_change = 0;            ///< Their mean over the load.
};

/// Drives a model of each unit, and of each bus's motors, with the measured voltage and frequency
/// of its bus. That gives their power at each sample without a model of the network.
class GridPlayback {
 public:
  /// `grid` must outlive the object.
  GridPlayback(const Grid& grid, const SystemOptions& options);

  /// Call both before the first frame. `is_online` is by unit.
  void set_model(const wire::GridModel& model, const std::vector<bool>& is_online);
  void set_outputs(const UnitStates& units);

  /// Advances to the newest frame of `trace`.
  void add_frame(const FleetTrace& trace);

  /// Discards the machines' states, which a fault has made meaningless, and starts each again at
  /// the newest frame with `inertial_mw`, by unit.
  void restart_machines(const FleetTrace& trace, const std::vector<double>& inertial_mw);

  /// Runs the machines again from the first of `frames`, with the others in place of the measured
  /// phasors. They are consecutive and end with the newest. Returns false, and changes nothing, if
  /// the first is too old.
  bool replay_machines(std::span<const BusFrame> frames);

  /// Returns null for a sample that is missing or no longer held.
  const PlaybackPoint* find_point(SampleIndex index) const;

 private:
  static constexpr int variant_count = machine_error_count + 1;

  struct UnitModel {
    std::array<Unit, variant_count> variants;          ///< The last has no error.
    std::vector<SynchronousMachine<double>> machines;  ///< By variant. Empty for an inverter.
    Governor<> governor;
    double output_mw = 0;
    double setpoint_mw = 0;
    bool is_online = false;
    bool has_output = false;  ///< The newest telemetry shows it online.
    bool needs_restart = false;
    bool has_started_in_fault = false;  ///< Its exciters then hold the wrong voltage.
  };

  /// The machines at one sample, by unit.
  struct Checkpoint {
    SampleIndex index = 0;
    std::vector<std::vector<SynchronousMachine<double>>> machines;
    std::vector<bool> has_started_in_fault;
  };

  void save_checkpoint(SampleIndex index);
  void start_machines(UnitModel& model, const BusFrame& frame, double inertial_mw) const;
  void advance_machines(const BusFrame& previous, const BusFrame& frame);
  FleetFrame advance_through_gap(const FleetFrame& previous, const FleetFrame& frame);
  void advance_governors(double deviation_hz);
  void advance_motors(const FleetFrame& previous, const FleetFrame& frame);
  void start_motors(const FleetFrame& frame, std::size_t bus);
  std::vector<UnitResponse> read_units(const BusFrame& frame) const;
  PlaybackPoint read_point(const FleetTrace& trace, const FleetFrame& frame) const;

  double nominal_hz_;
  double undervoltage_pu_;
  std::vector<UnitModel> units_;
  MotorModel<double> motor_;
  std::vector<MotorState<double>> motors_;  ///< By bus.
  std::deque<PlaybackPoint> points_;
  std::deque<Checkpoint> checkpoints_;
};

}  // namespace zomara
