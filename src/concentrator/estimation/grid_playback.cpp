#include "concentrator/estimation/grid_playback.hpp"

#include <algorithm>
#include <numeric>

namespace zomara {
namespace {

/// No measurement gives a unit's Mvar. This is the middle of its usual range, on its rating.
constexpr double reactive_pu = 0.3;
constexpr double reactive_sigma_pu = 0.12;

/// A model follows telemetry this slowly, so that the noise of a reading does not make it swing.
constexpr double setpoint_time_s = 2;

/// A rotor that is this far from its bus, in per unit of frequency, has slipped a pole.
constexpr double max_slip_pu = 0.1;

/// The longest fault, with a step before it and the samples that size it.
constexpr std::size_t max_checkpoint_count = 2 * ShedSchedule::max_fault_count;

/// One checkpoint in this many copies the machines.
constexpr int checkpoints_per_copy = 10;

/// The errors are those of the sum over all units, in which most of each unit's own cancels. The
/// value after the last `error` changes nothing.
Unit apply_error(Unit unit, MachineError error) {
  MachineData& machine = unit.machine;
  if (error == MachineError::reactance) {
    for (double* reactance_pu :
         {&machine.d_axis.synchronous_pu, &machine.d_axis.transient_pu,
          &machine.q_axis.synchronous_pu, &machine.q_axis.transient_pu, &machine.subtransient_pu,
          &machine.leakage_pu, &machine.transformer_pu}) {
      *reactance_pu *= 1.1;
    }
  } else if (error == MachineError::inertia) {
    unit.inertia_h_s *= 1 + inertia_relative_sigma;
  } else if (error == MachineError::winding_time) {
    for (MachineAxis* axis : {&machine.d_axis, &machine.q_axis}) {
      axis->transient_time_s *= 1.2;
      axis->subtransient_time_s *= 1.2;
    }
  } else if (error == MachineError::exciter_gain) {
    machine.exciter_gain = 0.6 * machine.exciter_gain.value();
  }
  return unit;
}

/// The phasor of a bus with no relay is interpolated from its neighbours, so its machines are
/// behind its lines. Returns, by bus, their reactance for each MVA of those machines, or 0 for a
/// measured bus.
std::vector<double> compute_line_reactances_per_mva(const Grid& grid) {
  std::vector<double> values(grid.buses.size());
  for (const Line& line : grid.lines) {
    for (const BusId bus : {line.from_bus, line.to_bus}) {
      values[to_index(bus)] += network_base_mva / std::abs(line.reactance_pu);
    }
  }
  for (double& value : values) {
    value = value > 0 ? 1 / value : 0;
  }
  for (const Feeder& feeder : grid.feeders) {
    values[to_index(feeder.bus)] = 0;
  }
  return values;
}

}  // namespace

GridPlayback::GridPlayback(const Grid& grid, const SystemOptions& options)
    : nominal_hz_(options.nominal_hz),
      undervoltage_pu_(options.undervoltage_pu),
      machines_(grid.units.size(), variant_count, nominal_hz_) {
  std::vector<double> ratings_mva(grid.buses.size());
  for (const Unit& unit : grid.units) {
    ratings_mva[to_index(unit.bus)] += unit.is_synchronous() ? unit.rating_mva : 0;
  }
  const std::vector<double> reactances_per_mva = compute_line_reactances_per_mva(grid);
  for (Unit unit : make_typical_ac_parameters(grid, nominal_hz_).units) {
    unit.machine.transformer_pu +=
        ratings_mva[to_index(unit.bus)] * reactances_per_mva[to_index(unit.bus)];
    units_.push_back({.governor = Governor<>(unit, nominal_hz_)});
    units_.back().unit = std::move(unit);
  }
}

void GridPlayback::set_model(const wire::GridModel& model, const std::vector<bool>& is_online) {
  for (int index = 0; index < model.units_size(); ++index) {
    units_[index].is_online = is_online[index];
    Unit& unit = units_[index].unit;
    if (unit.is_synchronous() && model.units(index).kinetic_energy_mw_s() > 0) {
      unit.inertia_h_s = model.units(index).kinetic_energy_mw_s() / unit.rating_mva;
    }
    for (int variant = 0; variant < variant_count; ++variant) {
      units_[index].kinetic_energies_mw_s[variant] =
          apply_error(unit, static_cast<MachineError>(variant)).get_kinetic_energy_mw_s();
    }
  }
}

void GridPlayback::set_outputs(const UnitStates& units) {
  const PlaybackPoint* point = find_point(to_sample_index(units.get_telemetry_time()));
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const UnitStates::State& state = units.get_states()[index];
    const Unit& unit = units_[index].unit;
    const double governor_mw = point == nullptr ? 0 : point->units[index].governor_mw;
    units_[index].output_mw = std::clamp(state.is_online ? state.output_mw - governor_mw : 0,
                                         unit.get_min_mw(), unit.max_mw);
    // A unit that comes online has had its output for a while, so its model does not ramp to it.
    units_[index].needs_restart |= state.is_online && !units_[index].has_output;
    units_[index].has_output = state.is_online;
  }
}

void GridPlayback::start_machines(std::size_t unit_index, const BusFrame& frame,
                                  double inertial_mw) {
  UnitModel& model = units_[unit_index];
  for (int variant = 0; variant < variant_count && model.unit.is_synchronous(); ++variant) {
    const Unit unit = apply_error(model.unit, static_cast<MachineError>(variant));
    const bool has_mvar_error = static_cast<MachineError>(variant) == MachineError::mvar;
    const double voltage_pu = frame.voltages_pu[to_index(unit.bus)];
    // The exciter keeps the terminal voltage at which it starts, so that must be the usual one.
    const double needed_pu = (1 - voltage_pu) / std::max(unit.machine.transformer_pu, 0.01);
    const double regulation_pu = std::clamp(needed_pu, -0.3, 0.7);
    model.has_started_in_fault = std::abs(needed_pu - regulation_pu) > reactive_sigma_pu;
    const Complex power_pu(
        model.setpoint_mw / unit.rating_mva + std::clamp(inertial_mw / unit.rating_mva, -0.5, 0.5),
        reactive_pu + regulation_pu + (has_mvar_error ? reactive_sigma_pu : 0));
    const double speed_pu = frame.deviations_hz[to_index(unit.bus)] / nominal_hz_;
    SynchronousMachine<double> machine(unit, voltage_pu, power_pu, speed_pu);
    machine.update_derivatives(voltage_pu, model.setpoint_mw / unit.rating_mva,
                               {.damping_speed_pu = speed_pu});
    machines_.set_machine(unit_index, variant, machine);
    has_unsaved_start_ = true;
  }
}

bool GridPlayback::has_slipped(std::size_t unit) const {
  for (int variant = 0; variant < variant_count && units_[unit].unit.is_synchronous(); ++variant) {
    const MachineBank::Output& machine = machines_.get_output(unit, variant);
    if (!(machine.real_emf_pu > 0 && std::abs(machine.speed_pu) < max_slip_pu)) {
      return true;
    }
  }
  return false;
}

void GridPlayback::advance_machines(const BusFrame& previous, const BusFrame& frame) {
  MachineInputs& inputs = unsaved_inputs_.emplace_back();
  inputs.reserve(units_.size());
  for (const UnitModel& model : units_) {
    const Unit& unit = model.unit;
    const std::size_t bus = to_index(unit.bus);
    inputs.push_back(
        {previous.voltages_pu[bus], frame.voltages_pu[bus], frame.deviations_hz[bus] / nominal_hz_,
         model.setpoint_mw / unit.rating_mva,
         model.is_online && unit.is_synchronous() ? unit.damping_pu * unit.rating_mva : 0});
  }
  machines_.advance_sample(inputs);
}

std::vector<UnitResponse> GridPlayback::read_units(const BusFrame& frame) const {
  std::vector<UnitResponse> responses(units_.size());
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const UnitModel& model = units_[index];
    UnitResponse& response = responses[index];
    response.setpoint_mw = model.setpoint_mw;
    response.governor_mw = model.governor.get_response_mw();
    response.deviation_hz = frame.deviations_hz[to_index(model.unit.bus)];
    if (!model.unit.is_synchronous()) {
      continue;
    }
    const auto get_inertial_mw = [&](int variant) {
      return -2 * model.kinetic_energies_mw_s[variant] *
             machines_.get_output(index, variant).acceleration_pu_per_s;
    };
    const MachineBank::Output& machine = machines_.get_output(index, machine_error_count);
    response.deviation_hz = nominal_hz_ * machine.speed_pu;
    const double voltage_pu = frame.voltages_pu[to_index(model.unit.bus)];
    response.mvar = model.unit.rating_mva * machine.susceptance_pu * voltage_pu *
                    (machine.real_emf_pu - voltage_pu);
    response.inertial_mw = get_inertial_mw(machine_error_count);
    for (int error = 0; error < machine_error_count; ++error) {
      response.errors_mw[error] = get_inertial_mw(error) - response.inertial_mw;
    }
  }
  return responses;
}

void GridPlayback::advance_governors(double deviation_hz) {
  for (UnitModel& model : units_) {
    model.setpoint_mw +=
        (model.output_mw - model.setpoint_mw) * to_seconds(sample_period) / setpoint_time_s;
    model.governor.update_derivatives(model.output_mw, deviation_hz, 0);
    model.governor.advance_time(to_seconds(sample_period));
  }
}

/// Interpolates the missing frames, because a restart would discard the power that the rotors give
/// for a loss. Returns the last frame before `frame`.
BusFrame GridPlayback::advance_through_gap(const FleetFrame& previous, const FleetFrame& frame) {
  BusFrame last = previous.phasors;
  while (last.index + 1 < frame.index) {
    BusFrame next = last;
    const float share = 1.0F / static_cast<float>(frame.index - next.index++);
    for (std::size_t bus = 0; bus < next.voltages_pu.size(); ++bus) {
      next.deviations_hz[bus] =
          std::lerp(last.deviations_hz[bus], frame.phasors.deviations_hz[bus], share);
      next.voltages_pu[bus] =
          std::lerp(last.voltages_pu[bus], frame.phasors.voltages_pu[bus], share);
    }
    advance_machines(last, next);
    advance_governors(std::midpoint(previous.median_hz, frame.median_hz));
    last = std::move(next);
  }
  return last;
}

void GridPlayback::add_frame(const FleetTrace& trace) {
  const FleetFrame& frame = *trace.find_frame(trace.get_means().get_newest_index());
  const FleetFrame* previous =
      points_.empty() || frame.index - points_.back().index > ShedSchedule::max_fault_count + 1
          ? nullptr
          : trace.find_frame(points_.back().index);
  if (previous != nullptr) {
    advance_machines(advance_through_gap(*previous, frame), frame.phasors);
  } else if (!points_.empty()) {
    // The machines restart, but the governors' response outlasts the gap.
    const FleetFrame* last = trace.find_frame(points_.back().index);
    const SampleIndex count = frame.index - points_.back().index;
    for (int step = 1; count <= max_outage_count && step < count; ++step) {
      advance_governors(std::lerp(last->median_hz, frame.median_hz, 1.0 * step / count));
    }
  }
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    UnitModel& model = units_[unit];
    const double voltage_pu = frame.phasors.voltages_pu[to_index(model.unit.bus)];
    if (previous == nullptr || (has_slipped(unit) && voltage_pu > undervoltage_pu_) ||
        (model.has_started_in_fault && std::abs(voltage_pu - 1) < 0.02)) {
      model.setpoint_mw = model.output_mw;
      start_machines(unit, frame.phasors, 0);
    } else if (model.needs_restart) {
      model.setpoint_mw = model.output_mw;
      start_machines(unit, frame.phasors, points_.back().units[unit].inertial_mw);
    }
    model.needs_restart = false;
  }
  // Governors see the rotors, which a phase jump does not move.
  advance_governors(trace.get_sustained_deviation_hz());
  points_.push_back({frame.index, read_units(frame.phasors)});
  if (points_.size() > FleetTrace::max_frame_count) {
    points_.pop_front();
  }
  save_checkpoint(frame.index);
}

void GridPlayback::save_checkpoint(SampleIndex index) {
  const auto has_machines = [](const Checkpoint& item) { return item.machines.has_value(); };
  const auto newest_copy = std::find_if(checkpoints_.rbegin(), checkpoints_.rend(), has_machines);
  Checkpoint checkpoint{.index = index, .inputs = std::exchange(unsaved_inputs_, {})};
  if (std::exchange(has_unsaved_start_, false) || checkpoints_.empty() ||
      newest_copy - checkpoints_.rbegin() + 1 >= checkpoints_per_copy) {
    checkpoint.machines = machines_;
  }
  for (const UnitModel& model : units_) {
    checkpoint.has_started_in_fault.push_back(model.has_started_in_fault);
  }
  checkpoints_.push_back(std::move(checkpoint));
  if (checkpoints_.size() > max_checkpoint_count) {
    if (const auto oldest = checkpoints_.end() - max_checkpoint_count; has_machines(*oldest)) {
      checkpoints_.erase(checkpoints_.begin(), oldest);
    }
  }
}

/// Discards the later checkpoints. A fault is replayed several times from the same one, so that one
/// keeps a copy.
void GridPlayback::restore_checkpoint(std::size_t position) {
  checkpoints_.resize(position + 1);
  while (!checkpoints_[position].machines) {
    --position;
  }
  machines_ = checkpoints_[position].machines.value();
  while (++position < checkpoints_.size()) {
    for (const MachineInputs& inputs : checkpoints_[position].inputs) {
      machines_.advance_sample(inputs);
    }
  }
  Checkpoint& checkpoint = checkpoints_.back();
  if (!checkpoint.machines) {
    checkpoint.machines = machines_;
  }
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    units_[unit].has_started_in_fault = checkpoint.has_started_in_fault[unit];
  }
}

bool GridPlayback::replay_machines(std::span<const BusFrame> frames) {
  if (frames.size() > std::min(checkpoints_.size(), max_checkpoint_count) ||
      checkpoints_[checkpoints_.size() - frames.size()].index != frames.front().index) {
    return false;
  }
  restore_checkpoint(checkpoints_.size() - frames.size());
  for (std::ptrdiff_t index = 1; index < std::ssize(frames); ++index) {
    advance_machines(frames[index - 1], frames[index]);
    std::vector<UnitResponse>& responses = points_.end()[index - std::ssize(frames)].units;
    for (std::size_t unit = 0; UnitResponse & response : read_units(frames[index])) {
      response.setpoint_mw = responses[unit].setpoint_mw;
      response.governor_mw = responses[unit].governor_mw;
      responses[unit++] = response;
    }
    save_checkpoint(frames[index].index);
  }
  return true;
}

const PlaybackPoint* GridPlayback::find_point(SampleIndex index) const {
  return find_by_index(points_, index);
}

}  // namespace zomara
