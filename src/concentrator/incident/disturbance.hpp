#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "model/bound/deficit_bound.hpp"
#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// A small step can begin this many samples before its jump is detected.
inline constexpr int onset_margin_count = 2;

/// A `Location::trip_margin` above this leaves no doubt that a unit has tripped.
inline constexpr double certain_trip_margin = 8;

/// An explanation within this of the best has odds of 1 in 20. A cost is twice the negative
/// logarithm of a probability.
inline constexpr double plausible_cost = 6;

/// Where a step of power happened, by the flows in the lines.
struct Location {
  std::size_t bus = 0;
  std::vector<std::size_t> zone;  ///< `bus`, and those that missing readings have merged with it.
  double flow_mw = 0;             ///< The loss. It is as uncertain as the lines' reactances.
  double rival_mw = 0;            ///< The largest unexplained flow at any other bus.
  double line_error_mw = 0;       ///< The part of that which wrong reactances may explain.
  double dropped_mw = 0;          ///< Load that dropped at another bus, together with a trip.
  double other_mw = 0;       ///< The part of `flow_mw` and `output` from a source that is no unit.
  double residual_mw = 0;    ///< The loss, if no unit had tripped.
  double absorbed_mvar = 0;  ///< The most that any bus draws, beyond what a tripped unit gave.
  std::vector<std::uint32_t> units;  ///< Those that have tripped.
  double trip_margin = 0;  ///< Twice the log odds of that against a source that is no unit.
  std::optional<PowerEstimate> output;  ///< Their sum, if telemetry gives each.

  /// What telemetry gives for the loss, less the dropped load if `measured_mw` is nearer to that.
  std::optional<PowerEstimate> get_net_output(double measured_mw) const {
    if (!output || measured_mw > output->mean_mw - dropped_mw / 3) {
      return output;
    }
    return PowerEstimate{output->mean_mw - dropped_mw,
                         std::hypot(output->sigma_mw, dropped_mw / 4)};
  }

  /// Call it when `output` holds only the units' telemetry.
  void add_other_to_output() {
    if (output) {
      output = {output->mean_mw + other_mw, std::hypot(output->sigma_mw, other_mw / 5)};
    }
  }

  /// Whether both steps may have been at the same bus.
  bool overlaps(const Location& other) const {
    return std::ranges::find_first_of(zone, other.zone) != zone.end();
  }

  /// Takes the step for the loss of a source that is no unit.
  void clear_trips() {
    units.clear();
    output.reset();
    other_mw = 0;
    flow_mw = residual_mw;
  }

  /// The errors of single lines give other buses up to half of a step.
  bool is_distinct() const {
    return rival_mw - std::min(line_error_mw, rival_mw / 2) < std::abs(flow_mw) / 2;
  }
};

/// One jump of the whole grid, or several within the duration of a line fault.
struct Disturbance {
  SampleIndex first_index = 0;
  SampleIndex last_index = 0;
  int tail_count = 0;                ///< The samples by which the last jump was longer than usual.
  std::optional<Location> location;  ///< Absent if a gap in the samples lost the angles.
  bool is_outage = false;            ///< It is the net effect of an outage of the samples.
  bool is_over = false;              ///< No fault is in progress, so it can be sized.
  bool is_confirmed = false;         ///< The flows show a step of power, and the playback agrees.
  /// The rise of the deficit, less any load that opened unseen. It is negative for a loss of load.
  std::optional<PowerEstimate> size;
  bool is_reported = false;      ///< Telemetry has shown its trip.
  bool is_trip_refuted = false;  ///< The balance contradicts the output of the unit at its bus.
  bool is_tabled = false;        ///< `size` includes the units' telemetry.
  bool may_reverse = false;      ///< It came with a fault.
  bool follows_surplus = false;  ///< Frequency was high, so it may be load that returns.
  /// Since it was confirmed, the flows have shown a fault or a further step with no detected jump.
  bool has_hidden_event = false;
  bool is_low = false;  ///< Frequency has fallen further than a forced oscillation takes it.
  bool is_final = false;
  /// The steps or openings just before it. Their swings can imitate a step of up to this size.
  double swing_mw = 0;
  /// The power that an oscillation imitates, if it could not be subtracted exactly.
  double oscillation_mw = 0;
  double unmetered_mw = 0;  ///< The most that a source that is no unit can have lost.
  /// The flows fit a step of power that no generation explains. It is a resistive fault, unless it
  /// outlasts the longest one.
  bool is_deferred = false;
  double fault_mva = 0;          ///< What the flows showed before its last jump, if it has several.
  bool has_drawn_power = false;  ///< That was a loss of power which no generation explains.
  /// The bus with the deepest dip, if its first jump was a line fault. A later loss can hide that.
  std::optional<std::size_t> fault_bus;
  double early_mw = 0;  ///< The loss that the flows showed before any fault.
  std::size_t early_bus = 0;
  double surplus_mw = 0;  ///< What the balance showed before it, if `follows_surplus`.
  double growth_mw = 0;   ///< The part of `size` that no step of the flows confirms.
  double present_mw = 0;  ///< What the balance alone now shows, if the size may drift.
  double hidden_mw = 0;   ///< Later trips that only telemetry has shown, and that `size` lacks.
  double drift_mw = 0;    ///< How fast its size changes, as in `BalanceStep`.
  /// By `DeficitTracker::measure_deficit`, when it became final. Load drifts in a later one.
  std::optional<PowerEstimate> measured;

  /// When the first round for it was issued, and through which rank.
  std::optional<SampleIndex> round_index;
  std::uint32_t round_rank = 0;
  double governor_mw = 0;    ///< The governors' response by then.
  double unobserved_mw = 0;  ///< Within that rank.
  double shed_mw = 0;        ///< Automatically, since it began.

  SampleIndex get_before_index() const { return first_index - onset_margin_count - 1; }
  const Location& get_location() const {
    static const Location unknown;
    return location ? *location : unknown;
  }
  bool is_located() const { return location && location->is_distinct(); }
  bool is_single_jump() const { return first_index == last_index; }
  FaultExposure get_fault_exposure(SampleIndex now) const {
    if (!is_single_jump()) {
      return FaultExposure::in_or_after;
    }
    return now - first_index > ShedSchedule::max_fault_count ? FaultExposure::none
                                                             : FaultExposure::possible;
  }
  /// The first sample that the playback describes again. After several jumps it is restarted, which
  /// needs a frequency that they have left.
  SampleIndex get_settled_index(const ShedSchedule& schedule) const {
    return last_index + schedule.jump_count + tail_count - (is_single_jump() ? 1 : 0);
  }
  double get_magnitude_mw() const {
    return std::max(size ? std::abs(size->mean_mw) : 0, location ? std::abs(location->flow_mw) : 0);
  }
  /// No fault imitates a trip this well.
  bool is_evident_trip() const {
    return is_unit_trip() && location->output && location->trip_margin > 25;
  }
  bool is_certain_trip() const {
    return is_unit_trip() && (is_reported || location->trip_margin > certain_trip_margin);
  }
  /// Whether one jump has left flows that only a loss at its bus explains.
  bool fits_closely() const {
    return location && is_single_jump() && location->rival_mw < location->flow_mw / 8;
  }
  /// Whether the outputs of several units explain every flow. A trip and a fault at another
  /// power station fit worse.
  bool fits_several_trips() const {
    return fits_closely() && location->units.size() > 1 && location->output && is_certain_trip() &&
           location->absorbed_mvar < location->flow_mw / 3;
  }
  /// Whether the flows alone show that it is a new step.
  bool is_independent_step() const {
    if (!is_confirmed || !size || size->sigma_mw > std::abs(size->mean_mw) / 3) {
      return false;
    }
    // Beside another large step, a size that drifts may be a fault and its clearing.
    if (swing_mw > std::abs(size->mean_mw) / 2 && drift_mw > 0 && !is_reported) {
      return false;
    }
    const double flow_mw = location->flow_mw;
    return swing_mw == 0 || std::min(size->mean_mw, flow_mw) > swing_mw ||
           (fits_closely() && size->mean_mw > flow_mw / 2) ||
           (is_single_jump() && is_certain_trip());
  }
  /// Such a loss is not of inverters that a fault has stopped.
  bool precedes_fault() const {
    return is_located() && early_bus == location->bus &&
           early_mw > 0.6 * std::abs(location->flow_mw);
  }
  bool is_unit_trip() const { return location && !location->units.empty(); }
};

}  // namespace zomara
