#pragma once

#include <functional>
#include <memory>

#include "sim/plant/dynamics.hpp"

namespace zomara {

struct PlantSettings {
  std::uint64_t seed = 1;
  std::vector<double> output_mw;   ///< By unit; 0 is offline, except for `idle_units`.
  std::vector<UnitId> idle_units;  ///< Online at 0 MW.
  /// By bus, or empty: the sources of later `GenerationLoss` events. A loss beyond them acts as
  /// added load, like the loss of generation behind the meters.
  std::vector<double> source_mw;
  bool has_network_events = false;  ///< Short circuits or line events will be scheduled.
  double nominal_hz = 50;
  double model_error = 1;
  double frequency_noise_hz = 0.001;
  double load_voltage_exponent = 1;
  double voltage_noise_pu = 0.0005;
  double state_of_charge =
      0.5;  ///< Of each armed battery at the start, as a share of its capacity.

  /// The share of the lines whose positions reach the concentrators at each sample.
  double line_status_share = 0;

  // These take the plant outside of what the control centre assumes.
  double inertia_scale = 1;             ///< Multiplies every unit's true inertia.
  double line_reactance_scale = 1;      ///< Multiplies every line's true reactance.
  std::vector<std::size_t> open_lines;  ///< Out of service from the start. No node is told.
  double filter_cycles = 2;             ///< The length of the phasor filter.
  double sample_delay_ms = 0;           ///< Of frequency and voltage, behind the sample's time.
  double frequency_resolution_hz = 0;   ///< Readings are rounded to multiples of this, unless 0.
  double min_breaker_time_ms = 50;
  double max_breaker_time_ms = 80;
  double telemetry_period_s = 1;
  double telemetry_delay_s = 1;

  // Of PMUs between the plant and the relays. Only a study has them.
  double frames_per_s = 50;
  double frame_latency_ms = 0;  ///< The longest, from a frame's time stamp until its arrival.

  // Only tests turn these off. A scenario file cannot.
  bool has_load_noise = true;      ///< The feeders' wander.
  bool has_voltage_errors = true;  ///< The sensors' gain errors, and local switching.

  /// If it is empty, the plant uses `BuiltInDynamics`.
  std::function<std::unique_ptr<Dynamics>()> make_dynamics;

  UnitOutputs get_unit_outputs() const { return to_unit_outputs(output_mw, idle_units); }
};

}  // namespace zomara
