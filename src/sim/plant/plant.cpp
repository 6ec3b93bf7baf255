#include "sim/plant/plant.hpp"

#include <functional>
#include <map>
#include <numeric>

#include "sim/plant/built_in_dynamics.hpp"
#include "sim/plant/dispatcher.hpp"
#include "sim/plant/island_frequency.hpp"
#include "sim/plant/network_state.hpp"
#include "sim/plant/sensors.hpp"
#include "sim/plant/synchronizer.hpp"
#include "sim/plant/telemetry_source.hpp"
#include "sim/plant/unit_actuators.hpp"
#include "sim/plant/unit_sensors.hpp"

namespace zomara {
namespace {

/// A change reaches the dynamics at the next multiple of `min_step`, or of `get_breaker_step`.
constexpr Duration min_step = 100us;
constexpr Duration max_step = 5ms;

/// Thousands of breakers can open in one sample period, and a step takes about 0.3 us for each bus.
/// With this resolution for them, the steps take a quarter of real time, up to 2,000 buses.
Duration get_breaker_step(const Grid& grid) {
  constexpr Duration step_per_bus = 1250ns;
  for (const Duration step : {min_step, Duration(250us), Duration(500us), Duration(1250us)}) {
    if (step >= step_per_bus * grid.buses.size()) {
      return step;
    }
  }
  return max_step / 2;
}

constexpr Duration secondary_control_freeze = 10s;

// A unit's own protection: 47.5 and 52 Hz on a 50 Hz grid.
constexpr double unit_under_frequency_pu = -0.05;
constexpr double unit_over_frequency_pu = 0.04;
constexpr Duration unit_protection_delay = 200ms;

GridTime round_up(GridTime time, Duration step) {
  return time + (step - time.time_since_epoch() % step) % step;
}

double sum_values(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

/// A state in which every bus and unit has the same voltage and frequency.
DynamicsOutputs make_uniform_state(const Grid& grid, double voltage_pu, double frequency_hz,
                                   std::vector<double> unit_mw) {
  return {.voltage_pu = std::vector(grid.buses.size(), voltage_pu),
          .angle_rad = std::vector(grid.buses.size(), 0.0),
          .frequency_hz = std::vector(grid.buses.size(), frequency_hz),
          .unit_mw = std::move(unit_mw),
          .unit_hz = std::vector(grid.units.size(), frequency_hz),
          .coi_hz = frequency_hz};
}

}  // namespace

class Plant::Implementation {
 public:
  Implementation(const Grid& grid, PlantSettings settings, GridTime start_time,
                 const std::vector<BreakerState>& breakers)
      : grid_(grid),
        settings_(std::move(settings)),
        dynamics_(settings_.make_dynamics ? settings_.make_dynamics()
                                          : std::make_unique<BuiltInDynamics>(settings_)),
        state_(make_uniform_state(grid, 1, settings_.nominal_hz, settings_.output_mw)),
        loads_(grid, settings_),
        network_(grid, settings_),
        dispatcher_(grid, network_.get_islands(), settings_.get_unit_outputs()),
        sensors_(grid, settings_, loads_, start_time),
        unit_sensors_(grid, settings_, sensors_.get_disturbances()),
        unit_actuators_(grid, settings_),
        telemetry_source_(settings_, start_time),
        start_time_(start_time),
        time_(start_time),
        state_time_(start_time),
        secondary_control_resume_times_(grid.buses.size(), GridTime::min()),
        is_stuck_(grid.feeders.size()),
        is_travelling_(grid.feeders.size()),
        last_in_band_times_(grid.units.size(), start_time) {
    Random random = make_plant_random(settings_, PlantStream::breakers);
    for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
      breaker_times_.push_back(from_seconds(
          random.draw_uniform(settings_.min_breaker_time_ms, settings_.max_breaker_time_ms) /
          1000));
    }
    start_dynamics(breakers);
    take_samples();
  }

  void schedule_event(GridTime time, PlantEvent event) {
    schedule_action(std::max(time, time_), [this, event = std::move(event)] {
      std::visit([this](const auto& alternative) { apply_event(alternative); }, event);
    });
  }

  void command_breaker(GridTime arrival_time, const BreakerCommand& command) {
    schedule_breaker_action(arrival_time, [=, this] { receive_command(arrival_time, command); });
  }

  void command_unit(GridTime arrival_time, const UnitCommand& command) {
    if (to_index(command.unit) < grid_.units.size()) {
      schedule_action(arrival_time + unit_actuators_.get_delay(arrival_time, command.unit),
                      [=, this] { receive_unit_command(command); });
    }
  }

  void advance_sample() {
    const GridTime sample_time = time_ + sample_period;
    while (!actions_.empty() && actions_.begin()->first < sample_time) {
      const auto action = actions_.extract(actions_.begin());
      integrate_until(action.key(), action.mapped().resolution);
      action.mapped().apply();
    }
    integrate_until(sample_time, min_step);
    advance_dispatch();
    advance_synchronizers();
    apply_unit_protection();
    take_samples();
  }

 private:
  friend class Plant;

  struct Action {
    std::function<void()> apply;
    Duration resolution;
  };

  void schedule_action(GridTime time, std::function<void()> apply, Duration resolution = min_step) {
    actions_.emplace(time, Action{std::move(apply), resolution});
  }

  void schedule_breaker_action(GridTime time, std::function<void()> apply) {
    schedule_action(time, std::move(apply), get_breaker_step(grid_));
  }

  void start_dynamics(const std::vector<BreakerState>& breakers) {
    inputs_.injection_mw = settings_.source_mw;
    inputs_.injection_mw.resize(grid_.buses.size());
    loads_.scale_demand((sum_values(settings_.output_mw) + sum_values(inputs_.injection_mw)) /
                        sum_values(loads_.compute_mean_bus_loads_mw()));
    double open_mw = 0;
    for (std::size_t index = 0; index < breakers.size(); ++index) {
      const auto feeder = to_id<FeederId>(index);
      loads_.set_breaker(feeder, breakers[index]);
      open_mw += breakers[index].is_open ? loads_.get_demand_mw(feeder) : 0;
    }
    dispatcher_.change_dispatch(0, -open_mw);
    inputs_.open_lines = network_.get_open_lines();
    inputs_.load_mw = loads_.compute_mean_bus_loads_mw();
    inputs_.setpoint_mw = dispatcher_.get_setpoints_mw();
    loads_.scale_demand(
        dynamics_->start_simulation(grid_, settings_.seed, settings_.nominal_hz, inputs_));
    line_loss_ratio_ =
        (sum_values(settings_.output_mw) - open_mw + sum_values(inputs_.injection_mw)) /
            sum_values(loads_.compute_mean_bus_loads_mw()) -
        1;
  }

  void integrate_until(GridTime end_time, Duration resolution) {
    time_ = std::max(time_, end_time);
    while (state_time_ < time_) {
      // A short step after a loss shows the phasor filter the jump of the voltages.
      const Duration step = std::exchange(has_power_step_, false) ? min_step : max_step;
      const GridTime previous_time = state_time_;
      state_time_ = std::min(round_up(time_, resolution), round_up(state_time_ + min_step, step));
      inputs_.load_mw = loads_.get_bus_loads_mw();
      inputs_.setpoint_mw = dispatcher_.get_setpoints_mw();
      update_network();
      if (trip_dead_islands()) {
        inputs_.setpoint_mw = unit_actuators_.apply_offsets(
            state_time_, state_time_ - previous_time, dispatcher_.get_setpoints_mw());
        state_ = dynamics_->step_until(to_seconds(state_time_ - start_time_), inputs_);
      } else {
        state_ = make_uniform_state(grid_, 0, 0, std::vector<double>(grid_.units.size()));
      }
      record_measurements();
    }
  }

  std::size_t get_island(BusId bus) const { return network_.get_islands().get_island(bus); }

  void update_network() {
    inputs_.open_lines = network_.get_open_lines();
    inputs_.short_circuits = network_.get_faults();
    for (IslandRecord& island :
         network_.update_islands(inputs_, state_.unit_mw, line_loss_ratio_)) {
      if (island.import_mw != 0) {
        freeze_secondary_control(island.island);
      }
      record_.islands.push_back(std::move(island));
    }
  }

  /// Trips the units whose bus is dead. Inverters follow the grid, so they stop with the last
  /// machine of their island. Returns whether any unit is still online.
  bool trip_dead_islands() {
    bool has_online_unit = false;
    for (std::size_t index = 0; index < grid_.units.size(); ++index) {
      const auto unit = to_id<UnitId>(index);
      if (dispatcher_.is_online(unit) && !is_energized(grid_[unit].bus)) {
        apply_event(UnitTrip{unit});
      }
      has_online_unit |= dispatcher_.is_online(unit);
    }
    return has_online_unit;
  }

  bool is_energized(BusId bus) const {
    return state_.coi_hz > 0 && state_.frequency_hz[to_index(bus)] > 0 &&
           dispatcher_.has_online_machine(get_island(bus));
  }

  void freeze_secondary_control(std::size_t island) {
    for (std::size_t bus = 0; bus < grid_.buses.size(); ++bus) {
      if (get_island(to_id<BusId>(bus)) == island) {
        secondary_control_resume_times_[bus] = time_ + secondary_control_freeze;
      }
    }
  }

  void advance_dispatch() {
    const Islands& islands = network_.get_islands();
    const std::vector<double> changes_mw = loads_.advance_sample(time_, islands);
    std::vector<double> loads_mw(islands.get_count());
    std::vector<GridTime> resume_times(islands.get_count(), GridTime::min());
    for (std::size_t bus = 0; bus < grid_.buses.size(); ++bus) {
      const std::size_t island = get_island(to_id<BusId>(bus));
      loads_mw[island] += loads_.get_bus_loads_mw()[bus];
      resume_times[island] = std::max(resume_times[island], secondary_control_resume_times_[bus]);
    }
    for (std::size_t island = 0; island < islands.get_count(); ++island) {
      dispatcher_.change_dispatch(island, changes_mw[island]);
    }
    dispatcher_.advance_ramps(time_);
    for (const auto& [island, frequency] : measure_islands(islands)) {
      if (time_ >= resume_times[island]) {
        dispatcher_.apply_secondary_control(island, frequency.coi_hz, settings_.nominal_hz,
                                            loads_mw[island]);
      }
    }
  }

  /// A closing changes the islands, so the other lines wait for the next sample.
  void advance_synchronizers() {
    for (auto& [line, synchronizer] : synchronizers_) {
      if (synchronizer.match_phase(*dynamics_, state_)) {
        return apply_event(LineSwitching{line, /*is_open=*/false});
      }
    }
  }

  std::vector<IslandFrequencyRecord> measure_islands(const Islands& islands) const {
    return measure_island_frequencies(time_, grid_, islands, dispatcher_.get_setpoints_mw(),
                                      state_);
  }

  void apply_unit_protection() {
    for (const UnitId unit : unit_actuators_.drain_energy(state_.unit_mw)) {
      apply_event(UnitTrip{unit});
    }
    for (std::size_t index = 0; index < grid_.units.size(); ++index) {
      const double deviation_pu = state_.unit_hz[index] / settings_.nominal_hz - 1;
      if (deviation_pu >= unit_under_frequency_pu && deviation_pu <= unit_over_frequency_pu) {
        last_in_band_times_[index] = time_;
      } else if (time_ - last_in_band_times_[index] >= unit_protection_delay) {
        apply_event(UnitTrip{to_id<UnitId>(index)});
      }
    }
  }

  void record_measurements() {
    sensors_.record_voltages(state_time_, state_);
    unit_sensors_.record_outputs(state_time_, state_, dispatcher_.get_setpoints_mw());
  }

  void take_samples() {
    sensors_.take_samples(time_, state_);
    unit_sensors_.take_samples(time_);
    unit_actuators_.complete_samples(time_, unit_sensors_.get_samples());
    unit_actuators_.record_changes(time_, record_.unit_commands);
    telemetry_ = telemetry_source_.scan_units(time_, dispatcher_.get_setpoints_mw(), state_.unit_mw,
                                              network_.get_tripped_lines());
    record_.frequency.push_back(measure_islands(Islands(grid_.buses.size())).front().frequency);
    if (network_.get_islands().get_count() > 1) {
      std::ranges::copy(measure_islands(network_.get_islands()),
                        std::back_inserter(record_.island_frequency));
    }
  }

  void receive_unit_command(const UnitCommand& command) {
    const UnitId unit = command.unit;
    if (!unit_actuators_.add_command(time_, command,
                                     state_.frequency_hz[to_index(grid_[unit].bus)])) {
      return;
    }
    schedule_action(time_ + from_seconds(settings_.min_breaker_time_ms / 1000), [=, this] {
      if (dispatcher_.is_online(unit)) {
        record_.unit_commands.push_back({time_, unit, /*is_trip=*/true});
        apply_event(UnitTrip{unit});
      }
    });
  }

  void receive_command(GridTime arrival_time, const BreakerCommand& command) {
    const std::size_t index = to_index(command.feeder);
    if (index >= grid_.feeders.size() || is_stuck_[index] || is_travelling_[index] ||
        arrival_time > command.expiry) {
      return;
    }
    const BreakerState expected{command.operation_count,
                                command.operation == BreakerOperation::close};
    if (loads_.get_breaker(command.feeder) != expected) {
      return;
    }
    is_travelling_[index] = true;
    schedule_breaker_action(arrival_time + breaker_times_[index], [=, this] {
      is_travelling_[index] = false;
      operate_breaker(arrival_time, command, /*is_commanded=*/true);
    });
  }

  void operate_breaker(GridTime command_time, const BreakerCommand& command, bool is_commanded) {
    const bool is_opening = command.operation == BreakerOperation::open;
    const BreakerState previous = loads_.get_breaker(command.feeder);
    if (previous.is_open == is_opening) {
      return;
    }
    const std::uint32_t operation_count = previous.operation_count + (is_opening ? 1 : 0);
    const double mw = loads_.get_demand_mw(command.feeder);
    loads_.set_breaker(command.feeder, {operation_count, is_opening});
    if (is_opening) {
      sensors_.record_opening(command.feeder, is_commanded);
    } else {
      dispatcher_.change_dispatch(get_island(grid_[command.feeder].bus), mw);
    }
    record_.breakers.push_back({time_, command_time, command.feeder, command.operation,
                                operation_count, mw, command.mode, command.table_version});
  }

  void record_loss(const std::string& source, BusId bus, double mw) {
    record_.losses.push_back({time_, source, mw});
    has_power_step_ = true;
    freeze_secondary_control(get_island(bus));
  }

  void apply_event(const UnitTrip& trip) {
    if (dispatcher_.is_online(trip.unit)) {
      record_loss(grid_[trip.unit].name, grid_[trip.unit].bus, state_.unit_mw[to_index(trip.unit)]);
      dispatcher_.trip_unit(trip.unit);
    }
  }

  void apply_event(const GenerationLoss& loss) {
    record_loss(grid_[loss.bus].name, loss.bus, loss.mw);
    inputs_.injection_mw[to_index(loss.bus)] -= loss.mw;
  }

  void apply_event(const UnitStart& start) {
    if (!dispatcher_.is_online(start.unit) && is_energized(grid_[start.unit].bus)) {
      dispatcher_.start_unit(time_, start);
    }
  }

  void apply_event(const LoadRamp& ramp) { loads_.start_ramp(time_, ramp); }

  void apply_event(const LoadStep& step) {
    inputs_.injection_mw[to_index(step.bus)] -= step.mw;
    has_power_step_ = true;
  }

  void apply_event(const ShortCircuit& event) {
    network_.start_fault(event.fault, *dynamics_);
    has_power_step_ = true;
    schedule_action(time_ + from_seconds(event.duration_s), [this, fault = event.fault] {
      network_.clear_fault(fault);
      has_power_step_ = true;
    });
  }

  void apply_event(const BlackStart& start) {
    const BusId bus = grid_[start.unit].bus;
    update_network();
    inputs_.setpoint_mw = dispatcher_.get_setpoints_mw();
    if (dispatcher_.has_online_machine(get_island(bus)) ||
        !dynamics_->black_start_unit(start.unit, inputs_)) {
      return;
    }
    double load_mw = 0;
    for (std::size_t index = 0; index < grid_.buses.size(); ++index) {
      if (get_island(to_id<BusId>(index)) == get_island(bus)) {
        load_mw += loads_.get_bus_loads_mw()[index] - inputs_.injection_mw[index];
      }
    }
    dispatcher_.start_unit(time_, {start.unit, load_mw, 0});
    state_.coi_hz = state_.frequency_hz[to_index(bus)] = settings_.nominal_hz;
    has_power_step_ = true;
  }

  void apply_event(const Synchronization& event) {
    synchronizers_.try_emplace(event.line, grid_, network_.get_islands(), dispatcher_,
                               grid_.lines[event.line], settings_.nominal_hz);
  }

  void apply_event(const LineSwitching& switching) {
    if (auto entry = synchronizers_.extract(switching.line)) {
      entry.mapped().remove_bias();
    }
    network_.switch_line(time_, switching, *dynamics_);
    has_power_step_ = true;
  }

  void apply_event(const VoltageSag& sag) {
    sensors_.get_disturbances().start_sag(time_, sag);
    record_disturbance_edges(sag.duration_s);
  }

  void apply_event(const SupplyInterruption& interruption) {
    sensors_.get_disturbances().start_interruption(time_, interruption);
    record_disturbance_edges(interruption.duration_s);
  }

  void apply_event(const ForcedOscillation& oscillation) {
    sensors_.get_disturbances().start_oscillation(time_, oscillation);
  }

  void record_disturbance_edges(double duration_s) {
    record_measurements();
    schedule_action(time_ + from_seconds(duration_s), [this] {
      sensors_.get_disturbances().remove_finished(time_);
      record_measurements();
    });
  }

  void apply_event(const BreakerStuck& fault) {
    for (const FeederId feeder : fault.feeders) {
      is_stuck_[to_index(feeder)] = fault.is_stuck;
    }
  }

  void apply_event(const LocalSwitching& switching) {
    operate_breaker(
        time_,
        {switching.feeder, switching.is_open ? BreakerOperation::open : BreakerOperation::close,
         TripMode::operator_command},
        /*is_commanded=*/false);
  }

  void apply_event(const SensorFault& fault) { sensors_.set_fault(time_, fault); }

  void apply_event(const MeterFault& fault) { unit_sensors_.start_fault(time_, fault); }

  void apply_event(const ControlFault& fault) { unit_actuators_.start_fault(time_, fault); }

  const Grid& grid_;
  PlantSettings settings_;
  std::unique_ptr<Dynamics> dynamics_;
  DynamicsInputs inputs_;
  DynamicsOutputs state_;
  FeederLoads loads_;
  NetworkState network_;
  Dispatcher dispatcher_;
  std::map<std::size_t, Synchronizer> synchronizers_;  ///< By line.
  Sensors sensors_;
  UnitSensors unit_sensors_;
  UnitActuators unit_actuators_;
  TelemetrySource telemetry_source_;
  GridTime start_time_;
  GridTime time_;
  GridTime state_time_;  ///< `time_`, rounded up to an action's resolution.
  bool has_power_step_ = false;
  double line_loss_ratio_ = 0;                            ///< To the load, at the start.
  std::vector<GridTime> secondary_control_resume_times_;  ///< By bus.
  std::multimap<GridTime, Action> actions_;
  std::vector<Duration> breaker_times_;
  std::vector<bool> is_stuck_;
  std::vector<bool> is_travelling_;
  std::vector<GridTime> last_in_band_times_;
  std::optional<wire::UnitTelemetry> telemetry_;
  PlantRecord record_;
};

Plant::Plant(const Grid& grid, const PlantSettings& settings, GridTime start_time,
             const std::vector<BreakerState>& breakers)
    : implementation_(std::make_unique<Implementation>(grid, settings, start_time, breakers)) {}

Plant::~Plant() = default;

void Plant::schedule_event(GridTime time, PlantEvent event) {
  implementation_->schedule_event(time, std::move(event));
}

void Plant::command_breaker(GridTime arrival_time, const BreakerCommand& command) {
  implementation_->command_breaker(arrival_time, command);
}

void Plant::command_unit(GridTime arrival_time, const UnitCommand& command) {
  implementation_->command_unit(arrival_time, command);
}

void Plant::advance_sample() { implementation_->advance_sample(); }

std::vector<std::uint32_t> Plant::list_reported_lines() const {
  return implementation_->network_.list_reported_lines();
}

GridTime Plant::get_time() const { return implementation_->time_; }

const std::vector<Sample>& Plant::get_samples() const {
  return implementation_->sensors_.get_samples();
}

const std::vector<UnitSample>& Plant::get_unit_samples() const {
  return implementation_->unit_sensors_.get_samples();
}

const std::optional<wire::UnitTelemetry>& Plant::get_telemetry() const {
  return implementation_->telemetry_;
}

std::vector<bool> Plant::get_online_units() const {
  std::vector<bool> is_online;
  for (const std::optional<double>& setpoint_mw : implementation_->dispatcher_.get_setpoints_mw()) {
    is_online.push_back(setpoint_mw.has_value());
  }
  return is_online;
}

NetworkStatus Plant::get_network_status() const {
  NetworkStatus status{.open_lines = implementation_->network_.get_open_lines()};
  for (const double frequency_hz : implementation_->state_.frequency_hz) {
    status.is_energized.push_back(frequency_hz > 0);
  }
  return status;
}

double Plant::get_feeder_mw(FeederId feeder) const {
  return implementation_->loads_.get_demand_mw(feeder);
}

const PlantRecord& Plant::get_record() const { return implementation_->record_; }

PlantRecord Plant::take_record() { return std::exchange(implementation_->record_, {}); }

}  // namespace zomara
