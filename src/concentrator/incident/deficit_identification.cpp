// The part of DeficitTracker that finds where a disturbance was, and whether it is a step of power.

#include <algorithm>

#include "concentrator/incident/deficit_tracker.hpp"
#include "concentrator/incident/loss_locator.hpp"

namespace zomara {
namespace {

/// Resistance and the lines' own Mvar make a step of MW look like up to this much Mvar.
constexpr double max_mvar_per_mw = 0.3;

/// After a step, bus frequency leads the rotors by the RoCoF times the first of these. After a
/// phase jump that moves no power, the playback's rotors slow down and the buses do not.
constexpr double typical_lead_s = 0.012;
constexpr double max_slip_s = 0.025;

/// A phase jump at a power station can move more than this many times its unit's output.
constexpr double max_flow_ratio = 1.5;

/// An opening raises bus frequency by its RoCoF times this, for a moment.
constexpr double opening_jump_s = 0.15;

/// Ten times what noise and load switching do to the mean voltage.
constexpr double min_decline_pu = 0.02;

/// Relief of load leaves at least this share of a loss to the rotors, once the voltage is steady.
constexpr double min_trip_fall_share = 0.3;
/// More is required of flows that match no unit.
constexpr double min_fall_share = 0.45;

/// A shallow fault lowers its own bus's voltage to this share at most.
constexpr double max_shallow_fault_ratio = 0.96;

/// In the first samples after its jump, no step of power has a larger slip.
constexpr double max_early_slip_s = 0.035;

/// A faster change of the mean voltage, in one sample, is the jump of a further loss.
constexpr double min_further_jump_pu = 0.015;

/// A step of power moves the mean frequency by more than its RoCoF times the first of these, or
/// changes the mean voltage in each sample by more than the second, as a share of its dip.
constexpr double min_early_fall_s = 0.01;
constexpr double min_early_change_share = 0.02;

/// With a smaller dip of the mean voltage, the fall of frequency confirms several trips in time.
constexpr double min_several_trips_dip_pu = 0.07;

double measure_range_hz(const Trace& trace, SampleIndex first, SampleIndex last) {
  float lowest_hz = std::nanf("");
  float highest_hz = lowest_hz;
  for (SampleIndex index = first; index <= last; ++index) {
    lowest_hz = std::fmin(lowest_hz, trace.get_point(index).deviation_hz);
    highest_hz = std::fmax(highest_hz, trace.get_point(index).deviation_hz);
  }
  return highest_hz - lowest_hz;
}

}  // namespace

/// Each machine takes what its bus exports in addition. One at the bus of the loss takes nothing.
void DeficitTracker::restart_playback(const Disturbance& disturbance) {
  const SampleIndex before = disturbance.get_before_index();
  const auto exports = trace_.compute_export_changes(before, get_newest_index());
  const PlaybackPoint* point = playback_.find_point(before);
  std::vector<double> inertial_mw(grid_->units.size());
  if (!exports.empty() && point != nullptr) {
    std::vector<double> ratings_mva(grid_->buses.size(), 1e-9);
    for (std::size_t index = 0; index < inertial_mw.size(); ++index) {
      const Unit& unit = grid_->units[index];
      ratings_mva[to_index(unit.bus)] +=
          is_online(index, before) && unit.is_synchronous() ? unit.rating_mva : 0;
    }
    const auto step_bus = static_cast<std::size_t>(
        std::ranges::max_element(exports[0].mw, {}, [](float mw) { return std::abs(mw); }) -
        exports[0].mw.begin());
    for (std::size_t index = 0; index < inertial_mw.size(); ++index) {
      const Unit& unit = grid_->units[index];
      const std::size_t bus = to_index(unit.bus);
      const double inertia_share = 2 * unit.get_kinetic_energy_mw_s() / options_.nominal_hz /
                                   swing_model_->get_inertia(before);
      const double squared_ratio =
          std::pow(trace_.find_frame(get_newest_index())->voltages_pu[bus] /
                       trace_.find_frame(before)->voltages_pu[bus],
                   2);
      const double change_mw =
          bus == step_bus || !is_online(index, before)
              ? -exports[0].mw[step_bus] * inertia_share
              : squared_ratio * exports[0].mw[bus] * unit.rating_mva / ratings_mva[bus] +
                    (squared_ratio - 1) * point->units[index].setpoint_mw;
      inertial_mw[index] = point->units[index].inertial_mw + change_mw;
    }
  }
  playback_.restart_machines(trace_, inertial_mw);
}

void DeficitTracker::set_location(Disturbance& disturbance, std::optional<Location> location) {
  const std::vector<std::uint32_t> previous = disturbance.get_location().units;
  disturbance.location = std::move(location);
  const std::vector<std::uint32_t> units = disturbance.get_location().units;
  if (units == previous) {
    return;
  }
  for (const std::uint32_t unit : previous) {
    set_trip(unit, std::nullopt);
  }
  for (const std::uint32_t unit : units) {
    set_trip(unit, disturbance.first_index);
  }
}

LocatorInputs DeficitTracker::make_locator_inputs(const Disturbance& disturbance) const {
  LocatorInputs inputs{{},
                       get_load_mw(),
                       get_resolution_mw(),
                       disturbance.get_before_index(),
                       disturbance.get_settled_index(schedule_),
                       !disturbance.is_single_jump()};
  for (std::uint32_t unit = 0; unit < grid_->units.size(); ++unit) {
    if (is_online(unit, disturbance.first_index - 1)) {
      inputs.outputs.emplace_back(
          unit, units_.predict_output(unit, to_sample_time(disturbance.first_index)));
    }
  }
  return inputs;
}

/// The jump of a trip just after a confirmed one is detected late, so the sample before it is no
/// baseline. Locates both from the baseline of the earlier trip, and returns the further trips.
std::optional<Location> DeficitTracker::locate_further_trips(const Disturbance& newest) const {
  if (disturbances_.size() < 2 || !newest.is_single_jump()) {
    return std::nullopt;
  }
  const Disturbance& earlier = disturbances_.end()[-2];
  if (!earlier.is_confirmed || !earlier.get_location().output ||
      newest.first_index - earlier.first_index >= schedule_.confirmation_count) {
    return std::nullopt;
  }
  LocatorInputs inputs = make_locator_inputs(earlier);
  inputs.settled_index = newest.get_settled_index(schedule_);
  std::optional<Location> location = locate_step(*grid_, trace_, playback_, inputs);
  const std::vector<std::uint32_t>& earlier_units = earlier.location->units;
  if (!location || !location->output || location->other_mw > 0 ||
      std::erase_if(location->units,
                    [&](std::uint32_t unit) {
                      return std::ranges::count(earlier_units, unit) > 0;
                    }) != earlier_units.size() ||
      location->units.empty()) {
    return std::nullopt;
  }
  const double share = 1 - earlier.location->output->mean_mw / location->output->mean_mw;
  location->flow_mw *= share;
  location->residual_mw = location->flow_mw;
  location->output->mean_mw *= share;
  location->dropped_mw = 0;
  location->bus = to_index(grid_->units[location->units.front()].bus);
  location->zone = {location->bus};
  return location->rival_mw < location->flow_mw / 4 ? location : std::nullopt;
}

void DeficitTracker::locate_disturbance(Disturbance& disturbance) {
  LocatorInputs inputs = make_locator_inputs(disturbance);
  std::optional<Location> location = locate_further_trips(disturbance);
  if (!location) {
    location = locate_step(*grid_, trace_, playback_, inputs);
  }
  // Votes can confirm a trip before a further loss inside its jump has reached the flows. A later
  // loss has had a jump of its own by now.
  if (location && disturbance.is_confirmed && !disturbance.size && disturbance.is_single_jump() &&
      get_newest_index() - disturbance.first_index == schedule_.jump_count + 2 &&
      !location->is_distinct() && location->rival_mw > 2 * get_resolution_mw()) {
    disturbance.is_confirmed = disturbance.is_over = disturbance.is_tabled = false;
  }
  disturbance.has_hidden_event |=
      disturbance.is_confirmed && disturbance.is_single_jump() && location &&
      (!location->is_distinct() || !location->overlaps(*disturbance.location));
  // A further trip inside the jump of the first has no jump of its own. Only the samples after it
  // show that its bus has stopped swinging.
  if (location && location->output && !location->is_distinct() && !disturbance.is_over &&
      disturbance.is_single_jump()) {
    const auto delay_count =
        static_cast<int>(get_newest_index() - min_swing_count + 1 - inputs.settled_index);
    inputs.settled_index += delay_count;
    std::optional<Location> later =
        delay_count > 0 ? locate_step(*grid_, trace_, playback_, inputs) : std::nullopt;
    if (later && later->units.size() > location->units.size()) {
      location = std::move(later);
      disturbance.tail_count += delay_count;
    }
  }
  // Restarted machines drift, so their later samples weaken the evidence of the first ones.
  if (location && !disturbance.is_single_jump() && disturbance.is_unit_trip() &&
      location->units == disturbance.location->units) {
    location->trip_margin = std::max(location->trip_margin, disturbance.location->trip_margin);
  }
  if (location && disturbance.is_trip_refuted && location->trip_margin < certain_trip_margin) {
    location->clear_trips();
  }
  if (location && location->is_distinct() && disturbance.is_single_jump() &&
      location->absorbed_mvar < max_mvar_per_mw * location->flow_mw &&
      std::ranges::min(trace_.find_frame(get_newest_index())->voltages_pu) > fault_voltage_ratio) {
    disturbance.early_mw = location->flow_mw;
    disturbance.early_bus = location->bus;
  }
  // A step is constant, so a later flow that is far from a confirmed one is a sensor's error, and
  // one that absorbs far more Mvar is the start of a fault.
  // The flow of a trip omits its unit's swing, so it changes with that explanation.
  const Location& previous = disturbance.get_location();
  const bool is_other_source =
      location && location->is_distinct() && location->units.empty() &&
      location->bus == previous.bus && previous.output && !disturbance.is_certain_trip() &&
      get_newest_index() - disturbance.first_index >= schedule_.confirmation_count &&
      previous.trip_margin < 0 && disturbance.present_mw > 1.1 * previous.output->mean_mw;
  if (!disturbance.is_confirmed || is_other_source ||
      (location && location->is_distinct() && (location->other_mw == 0 || previous.other_mw > 0) &&
       location->absorbed_mvar - disturbance.location->absorbed_mvar < 2 * get_resolution_mw() &&
       std::abs(location->flow_mw - disturbance.location->flow_mw) <
           std::abs(disturbance.location->flow_mw) / 2 + get_resolution_mw())) {
    set_location(disturbance, std::move(location));
  }
  if (!disturbance.fault_bus) {
    disturbance.fault_bus = find_fault_bus(disturbance);
  }
}

/// A shallow fault fits the flows of a step poorly, and slows the playback's rotors without their
/// buses or leaves both means constant. Only its first samples show that, because a loss during the
/// fault supplies the missing fall.
std::optional<std::size_t> DeficitTracker::find_fault_bus(const Disturbance& disturbance) const {
  const SampleIndex now = get_newest_index();
  const SampleIndex before = disturbance.get_before_index();
  const SampleIndex age = now - disturbance.get_settled_index(schedule_);
  const Location& location = disturbance.get_location();
  const FleetFrame* start = trace_.find_frame(before);
  if (disturbance.is_over || !disturbance.is_single_jump() || disturbance.swing_mw > 0 || age < 1 ||
      start == nullptr || location.flow_mw <= 0 || location.rival_mw < location.flow_mw / 7) {
    return std::nullopt;
  }
  const std::vector<float>& voltages_pu = trace_.find_frame(now)->voltages_pu;
  const auto get_ratio = [&](std::size_t bus) {
    return voltages_pu[bus] / start->voltages_pu[bus];
  };
  std::size_t bus = 0;
  for (std::size_t other = 1; other < voltages_pu.size(); ++other) {
    bus = get_ratio(other) < get_ratio(bus) ? other : bus;
  }
  const Trace& means = trace_.get_means();
  const TracePoint& point = means.get_point(now);
  const double change_pu = std::abs(point.voltage_pu - means.get_point(now - 1).voltage_pu);
  // The jump of a further trip also leaves a slip.
  const bool has_slip =
      age >= 2 && age < 4 && -point.deviation_hz < schedule_.hold_fall_hz / 2 &&
      change_pu < min_further_jump_pu &&
      measure_slip_mw_s(now) - measure_slip_mw_s(before) + typical_lead_s * location.flow_mw >
          max_early_slip_s * (location.flow_mw + 2 * get_resolution_mw() +
                              measure_activity_mw(disturbance.first_index));
  const bool is_constant =
      swing_model_->get_inertia(before) *
              std::abs(point.deviation_hz - means.get_point(before).deviation_hz) <
          min_early_fall_s * location.flow_mw &&
      change_pu < min_early_change_share * (means.get_point(before).voltage_pu - point.voltage_pu);
  return get_ratio(bus) < max_shallow_fault_ratio && (has_slip || is_constant) ? std::optional(bus)
                                                                               : std::nullopt;
}

/// Whether the voltage at `fault_bus` has not yet stepped up by half of its dip.
bool DeficitTracker::is_fault_uncleared(const Disturbance& disturbance) const {
  const SampleIndex now = get_newest_index();
  if (!disturbance.fault_bus || now - disturbance.first_index > ShedSchedule::max_fault_count) {
    return false;
  }
  const auto get_rise_pu = [&, bus = *disturbance.fault_bus](SampleIndex last) {
    const FleetFrame* start = trace_.find_frame(last - schedule_.jump_count);
    const FleetFrame* end = trace_.find_frame(last);
    return start == nullptr || end == nullptr ? std::nanf("")
                                              : end->voltages_pu[bus] - start->voltages_pu[bus];
  };
  const SampleIndex first = disturbance.first_index + schedule_.jump_count - 1;
  SampleIndex index = first;
  while (index <= now && get_rise_pu(index) < -get_rise_pu(first) / 2) {
    ++index;
  }
  return index > now;
}

/// The kinetic energy by which the playback's rotors are slower than their buses.
double DeficitTracker::measure_slip_mw_s(SampleIndex index) const {
  const FleetFrame& frame = *trace_.find_frame(index);
  const PlaybackPoint& point = *playback_.find_point(index);
  double slip_mw_s = 0;
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    const double slip_hz =
        frame.deviations_hz[to_index(grid_->units[unit].bus)] - point.units[unit].deviation_hz;
    slip_mw_s +=
        is_online(unit, get_newest_index())
            ? 2 * grid_->units[unit].get_kinetic_energy_mw_s() * slip_hz / options_.nominal_hz
            : 0;
  }
  return slip_mw_s;
}

bool DeficitTracker::has_steady_baseline(const Disturbance& disturbance) const {
  const SampleIndex before = disturbance.get_before_index();
  return !trace_.get_oscillation().is_active() &&
         measure_range_hz(trace_.get_means(), before - baseline_count, before) <
             schedule_.surplus_hz / 4;
}

double DeficitTracker::measure_voltage_decline_pu(const Disturbance& disturbance) const {
  const Trace& means = trace_.get_means();
  return means.get_point(disturbance.get_settled_index(schedule_)).voltage_pu -
         means.get_point(get_newest_index()).voltage_pu;
}

/// A fault's dip is a step. A loss that overloads the lines keeps lowering the voltage.
bool DeficitTracker::is_voltage_declining(const Disturbance& disturbance) const {
  const Trace& means = trace_.get_means();
  const SampleIndex now = get_newest_index();
  // A phasor filter that is longer than its setting has settled by the second test.
  return measure_voltage_decline_pu(disturbance) > min_decline_pu &&
         now > disturbance.get_settled_index(schedule_) + schedule_.jump_count &&
         means.get_point(now - 2).voltage_pu - means.get_point(now).voltage_pu >
             min_decline_pu / 10;
}

/// On a compact grid a fault lowers every bus alike, so the lines carry no Mvar to it. A trip can
/// cause the same dip, but with a fall of frequency that matches its flows.
bool DeficitTracker::is_in_fault(const Disturbance& disturbance) const {
  const auto get_fall_hz = [&means = trace_.get_means()](SampleIndex index) {
    return means.get_point(index - 1).deviation_hz - means.get_point(index).deviation_hz;
  };
  const SampleIndex now = get_newest_index();
  const double fall_mw = swing_model_->get_inertia(now) *
                         std::min(get_fall_hz(now), get_fall_hz(now - 1)) /
                         to_seconds(sample_period);
  const Location& location = disturbance.get_location();
  const double min_mw =
      location.output ? min_trip_fall_share * std::max(location.flow_mw, location.output->mean_mw)
                      : min_fall_share * std::abs(location.flow_mw);
  return trace_.is_in_dip(disturbance.get_before_index()) && !(fall_mw > min_mw);
}

bool DeficitTracker::is_power_step(const Disturbance& disturbance) const {
  const SampleIndex now = get_newest_index();
  const auto sample_count = static_cast<int>(now - disturbance.last_index + 1);
  if (!disturbance.location || !disturbance.location->is_distinct()) {
    return false;
  }
  const Location& location = *disturbance.location;
  const double opened_mw =
      sum_automatic_mw(disturbance.first_index - schedule_.get_settling_count());
  const double activity_mw = measure_activity_mw(disturbance.first_index);
  const SampleIndex before = disturbance.get_before_index();
  // Several large trips lower the voltage as a fault does, and the relief of load hides their fall.
  // On a compact grid, one trip and a fault fit two trips exactly, so three are required.
  // The jump of a further trip can also set `fault_bus`, which only a very close fit overrides.
  if (disturbance.fits_several_trips() && location.units.size() > 2 &&
      (!disturbance.fault_bus || location.rival_mw < location.flow_mw / 12) &&
      trace_.get_means().get_point(before).voltage_pu -
              trace_.get_means().get_point(now).voltage_pu >
          min_several_trips_dip_pu) {
    return true;
  }
  if (is_in_fault(disturbance) || is_fault_uncleared(disturbance)) {
    return false;
  }
  // No fault imitates the outputs of several units, together with such a fall.
  const double fall_hz =
      trace_.get_means().get_point(before).deviation_hz - trace_.get_sustained_deviation_hz();
  if (disturbance.is_certain_trip() &&
      now - disturbance.first_index >= schedule_.confirmation_count &&
      (is_voltage_declining(disturbance) ||
       (location.units.size() > 1 && fall_hz > schedule_.low_fall_hz))) {
    return true;
  }
  // Lines that a loss overloads absorb Mvar themselves.
  const double mvar_per_mw = (is_voltage_declining(disturbance) && fall_hz > schedule_.surplus_hz &&
                                      location.rival_mw < location.flow_mw / 7
                                  ? 2
                                  : 1) *
                             max_mvar_per_mw;
  if (!disturbance.is_evident_trip() &&
      (trace_.find_frame(now)->undervoltage_count > trace_.find_frame(before)->undervoltage_count ||
       location.absorbed_mvar >
           mvar_per_mw * (std::abs(location.flow_mw) + opened_mw + activity_mw / 2) +
               get_resolution_mw())) {
    return false;
  }
  // A fault at a power station can pass the test of Mvar as a trip, but fits the flows worse.
  if (disturbance.is_unit_trip() && !disturbance.is_evident_trip() && !disturbance.is_reported &&
      location.rival_mw > (location.flow_mw + 2 * activity_mw) / 10 + get_resolution_mw() / 2 &&
      trace_.has_dip(location.bus, before, now)) {
    return false;
  }
  if (sample_count < schedule_.confirmation_count) {
    // Frequency has hardly fallen yet, so only the relays' signatures can rule out a fault.
    const auto model = std::ranges::find(models_, votes_.find_model_id(disturbance.last_index),
                                         &wire::GridModel::id);
    // Their baseline cannot follow an oscillation, unless it is the slow swing after a shed.
    const bool is_baseline_valid = now - get_last_shed_index() < ShedSchedule::overshoot_count ||
                                   has_steady_baseline(disturbance);
    return is_baseline_valid && location.output && location.other_mw == 0 &&
           location.flow_mw < max_flow_ratio * location.output->mean_mw &&
           location.units.size() == 1 && disturbance.is_single_jump() && model != models_.end() &&
           votes_.supports_trip(*model, location.units[0], disturbance.last_index, sample_count);
  }
  if (!disturbance.is_single_jump()) {
    // The playback has restarted from the flows, so it cannot check them.
    // The phase jump of a shallow fault that has not cleared fits a step nearly as well.
    const bool has_cleared = now - disturbance.first_index > ShedSchedule::max_fault_count ||
                             trace_.has_fault(disturbance.first_index, now, std::nullopt);
    // A late confirmation has had many samples in which to pass by chance.
    const double noise_mw = get_resolution_mw() / (disturbance.is_over ? 8 : 1);
    return disturbance.is_certain_trip() ||
           location.rival_mw < std::abs(location.flow_mw) / (has_cleared ? 4 : 10) + noise_mw;
  }
  if (location.flow_mw > 0 && is_voltage_declining(disturbance)) {
    return true;
  }
  // Later, the rotors of the playback have swung back from a phase jump.
  return sample_count < schedule_.confirmation_count + schedule_.jump_count &&
         std::abs(measure_slip_mw_s(now) - measure_slip_mw_s(before) +
                  typical_lead_s * location.flow_mw) <
             max_slip_s * (std::abs(location.flow_mw) + activity_mw / 2 +
                           (location.output ? location.flow_mw : 0) + 2 * get_resolution_mw()) +
                 opening_jump_s * opened_mw;
}

}  // namespace zomara
