#pragma once

#include <variant>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "model/ac/shunt_fault.hpp"

namespace zomara {

struct UnitTrip {
  UnitId unit{};
};

struct GenerationLoss {
  BusId bus{};
  double mw = 0;
};

struct UnitStart {
  UnitId unit{};
  double mw = 0;
  double duration_s = 0;
};

/// A synchronous unit energizes its dead island, and takes the load that is connected there.
struct BlackStart {
  UnitId unit{};
};

/// A negative `factor` makes the feeders export.
struct LoadRamp {
  std::vector<FeederId> feeders;
  double factor = 1;
  double duration_s = 0;
};

/// Load switching: a step that dispatch does not follow. A negative `mw` removes load.
struct LoadStep {
  BusId bus{};
  double mw = 0;
};

struct VoltageSag {
  BusId bus{};
  double voltage_pu = 1;
  double phase_deg = 0;
  double duration_s = 0;
  /// Unless it is 0, part of the sag outlasts the fault and decays with this time constant.
  double recovery_s = 0;
};

struct ShortCircuit {
  ShuntFault fault;
  double duration_s = 0;
};

struct LineSwitching {
  std::size_t line = 0;  ///< An index of `Grid::lines`.
  bool is_open = true;
};

/// The line closes at once unless it joins two live islands, and otherwise once they are in phase.
struct Synchronization {
  std::size_t line = 0;
};

/// Measured frequency and voltage oscillate, most of all at `bus`.
struct ForcedOscillation {
  BusId bus{};
  double amplitude_hz = 0;
  double period_s = 1;
  double duration_s = 0;
};

/// The substation's measured voltage and frequency decay. At a rate of 0, both read 0 at once.
struct SupplyInterruption {
  BusId bus{};
  double decay_hz_per_s = 0;
  double duration_s = 0;
};

/// Starts or ends the fault.
struct BreakerStuck {
  std::vector<FeederId> feeders;
  bool is_stuck = true;
};

/// A field crew operates a breaker without its relay.
struct LocalSwitching {
  FeederId feeder{};
  bool is_open = true;
};

enum class SensorState : std::uint8_t {
  healthy,
  stuck,
  drifting,
  noisy,
  fuse_failure,
  zeros,
  repeated,
  nan,
  missing,
};

/// True for the faults that a relay can tell from its own samples alone.
constexpr bool is_detectable(SensorState state) { return state >= SensorState::fuse_failure; }

/// A fault of the frequency sensor. `magnitude` is the offset in Hz at which it sticks or loses its
/// fuse, its drift in Hz/s, or the standard deviation in Hz of its noise.
struct SensorFault {
  std::vector<FeederId> feeders;
  SensorState state = SensorState::healthy;
  double magnitude = 0;
};

enum class MeterState : std::uint8_t { healthy, silent, frozen, false_trip, gain };

/// With `gain`, the meter reads `magnitude` times the true MW and Mvar.
struct MeterFault {
  UnitId unit{};
  MeterState state = MeterState::healthy;
  double magnitude = 1;
  double duration_s = 0;
};

/// An armed unit delivers `share` of its commanded offset, and takes each command `delay_s` late.
/// With a `share` of 0 it ignores trips too.
struct ControlFault {
  UnitId unit{};
  double share = 0;
  double delay_s = 0;
  double duration_s = 0;
};

using PlantEvent =
    std::variant<UnitTrip, GenerationLoss, UnitStart, LoadRamp, LoadStep, VoltageSag, BreakerStuck,
                 LocalSwitching, SensorFault, SupplyInterruption, ForcedOscillation, ShortCircuit,
                 LineSwitching, MeterFault, ControlFault, BlackStart, Synchronization>;

/// Throws `InputError` if `event` names a unit, bus, line or feeder that `grid` lacks.
void check_event_ids(const PlantEvent& event, const Grid& grid);

}  // namespace zomara
