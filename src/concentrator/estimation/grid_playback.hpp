#pragma once

#include <deque>

#include "concentrator/estimation/fleet_trace.hpp"
#include "concentrator/estimation/machine_bank.hpp"
#include "model/ac/governor.hpp"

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
};

struct PlaybackPoint {
  SampleIndex index = 0;
  std::vector<UnitResponse> units;  ///< Offline ones too, as if they were online.
};

/// Drives a model of each unit with the measured voltage and frequency
/// of its bus. That gives its power at each sample without a model of the network.
class GridPlayback {
 public:
  /// `grid` must outlive the object.
  GridPlayback(const Grid& grid, const SystemOptions& options);

  /// Call both before the first frame. `is_online` is by unit.
  void set_model(const wire::GridModel& model, const std::vector<bool>& is_online);
  void set_outputs(const UnitStates& units);

  /// Advances to the newest frame of `trace`.
  void add_frame(const FleetTrace& trace);

  /// Runs the machines again from the first of `frames`, with the others in place of the measured
  /// phasors. They are consecutive and end with the newest. Returns false, and changes nothing, if
  /// the first is too old.
  bool replay_machines(std::span<const BusFrame> frames);

  /// Returns null for a sample that is missing or no longer held.
  const PlaybackPoint* find_point(SampleIndex index) const;

 private:
  static constexpr int variant_count = machine_error_count + 1;

  struct UnitModel {
    Unit unit;  ///< With no error, as is the last variant.
    std::array<double, variant_count> kinetic_energies_mw_s{};
    Governor<> governor;
    double output_mw = 0;
    double setpoint_mw = 0;
    bool is_online = false;
    bool has_output = false;  ///< The newest telemetry shows it online.
    bool needs_restart = false;
    bool has_started_in_fault = false;  ///< Its exciters then hold the wrong voltage.
  };

  using MachineInputs = std::vector<MachineBank::Input>;

  /// The machines at one sample. A copy of them has 3 KB for each unit, so most checkpoints have
  /// only the inputs that lead to them from the previous one.
  struct Checkpoint {
    SampleIndex index = 0;
    std::optional<MachineBank> machines;
    std::vector<MachineInputs> inputs;
    std::vector<bool> has_started_in_fault;  ///< By unit.
  };

  void save_checkpoint(SampleIndex index);
  void restore_checkpoint(std::size_t position);
  void start_machines(std::size_t unit_index, const BusFrame& frame, double inertial_mw);
  bool has_slipped(std::size_t unit) const;
  void advance_machines(const BusFrame& previous, const BusFrame& frame);
  BusFrame advance_through_gap(const FleetFrame& previous, const FleetFrame& frame);
  void advance_governors(double deviation_hz);
  std::vector<UnitResponse> read_units(const BusFrame& frame) const;

  double nominal_hz_;
  double undervoltage_pu_;
  std::vector<UnitModel> units_;
  MachineBank machines_;
  std::deque<PlaybackPoint> points_;
  std::deque<Checkpoint> checkpoints_;  ///< The first has its machines.
  // What has changed `machines_` since the newest checkpoint.
  std::vector<MachineInputs> unsaved_inputs_;
  bool has_unsaved_start_ = false;
};

}  // namespace zomara
