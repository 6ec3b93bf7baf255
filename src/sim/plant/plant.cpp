#include "sim/plant/plant.hpp"

#include <functional>
#include <map>

#include "sim/plant/sensors.hpp"
#include "sim/plant/step_effects.hpp"
#include "sim/plant/swing_model.hpp"

namespace zomara {
namespace {

constexpr Duration secondary_control_freeze = 10s;
constexpr Duration telemetry_period = 1s;
constexpr double telemetry_noise_ratio = 0.005;

// A unit's own protection: 47.5 and 52 Hz on a 50 Hz grid.
constexpr double unit_under_frequency_pu = -0.05;
constexpr double unit_over_frequency_pu = 0.04;
constexpr Duration unit_protection_delay = 200ms;

}  // namespace

class Plant::Implementation {
 public:
  Implementation(const Grid& grid, PlantSettings settings, GridTime start_time,
                 const std::vector<BreakerState>& breakers)
      : grid_(grid),
        settings_(std::move(settings)),
        parameters_(draw_true_parameters(grid, settings_)),
        loads_(grid, settings_),
        swing_(parameters_, settings_, compute_initial_bus_loads_mw()),
        steps_(parameters_.step_couplings, settings_.step_reference_mw),
        sensors_(grid, settings_, parameters_, loads_),
        telemetry_random_(make_plant_random(settings_, PlantStream::telemetry)),
        time_(start_time),
        is_stuck_(grid.feeders.size()),
        is_travelling_(grid.feeders.size()),
        last_in_band_times_(grid.units.size(), start_time) {
    for (std::size_t index = 0; index < breakers.size(); ++index) {
      const auto feeder = to_id<FeederId>(index);
      loads_.set_breaker(feeder, breakers[index]);
      swing_.change_dispatch(breakers[index].is_open ? -loads_.get_demand_mw(feeder) : 0);
    }
    // The plant was steady before the start, so a reading from then is already on its way.
    delayed_telemetry_ = measure_units(start_time + sample_period - telemetry_period);
    take_samples();
  }

  void schedule_event(GridTime time, PlantEvent event) {
    actions_.emplace(std::max(time, time_), [this, event = std::move(event)] {
      std::visit([this](const auto& alternative) { apply_event(alternative); }, event);
    });
  }

  void command_breaker(GridTime arrival_time, const BreakerCommand& command) {
    actions_.emplace(arrival_time, [=, this] { receive_command(arrival_time, command); });
  }

  void advance_sample() {
    const GridTime sample_time = time_ + sample_period;
    while (!actions_.empty() && actions_.begin()->first < sample_time) {
      const auto action = actions_.extract(actions_.begin());
      integrate_until(action.key());
      action.mapped()();
    }
    integrate_until(sample_time);
    advance_dispatch();
    apply_unit_protection();
    take_samples();
    telemetry_.reset();
    if (time_ >= to_grid_time(delayed_telemetry_.measured_ns()) + telemetry_period) {
      telemetry_ = std::exchange(delayed_telemetry_, measure_units(time_));
    }
  }

 private:
  friend class Plant;

  /// Without wander, so that the initial dispatch balances the mean load.
  Eigen::VectorXd compute_initial_bus_loads_mw() const {
    PlantSettings settings = settings_;
    settings.has_load_noise = false;
    return FeederLoads(grid_, settings).get_bus_loads_mw();
  }

  void integrate_until(GridTime end_time) {
    if (end_time <= time_) {
      return;
    }
    const double duration_s = to_seconds(end_time - time_);
    steps_.decay_voltage(duration_s / 2);
    Eigen::VectorXd load_mw = loads_.get_bus_loads_mw();
    for (std::size_t bus = 0; bus < grid_.buses.size(); ++bus) {
      load_mw[bus] *= std::pow(steps_.get_voltage_pu(bus), parameters_.load_voltage_exponent);
    }
    swing_.integrate(duration_s, load_mw);
    steps_.decay_voltage(duration_s / 2);
    time_ = end_time;
  }

  void advance_dispatch() {
    swing_.change_dispatch(loads_.advance_sample(time_));
    for (auto& [unit, ramp] : unit_ramps_) {
      swing_.shift_dispatch(unit, ramp.take_increment_mw(time_));
      if (ramp.is_finished()) {
        swing_.release_unit(unit);
      }
    }
    std::erase_if(unit_ramps_, [](const auto& entry) { return entry.second.is_finished(); });
    if (time_ >= secondary_control_resume_time_) {
      swing_.apply_secondary_control(to_seconds(sample_period), loads_.get_bus_loads_mw().sum());
    }
  }

  void apply_unit_protection() {
    for (std::size_t index = 0; index < grid_.units.size(); ++index) {
      const auto unit = to_id<UnitId>(index);
      const double deviation_pu = swing_.get_unit_deviation_hz(unit) / settings_.nominal_hz;
      if (deviation_pu >= unit_under_frequency_pu && deviation_pu <= unit_over_frequency_pu) {
        last_in_band_times_[index] = time_;
      } else if (time_ - last_in_band_times_[index] >= unit_protection_delay) {
        apply_event(UnitTrip{unit});
      }
    }
  }

  void take_samples() {
    const Eigen::VectorXd deviations_hz = swing_.get_bus_deviations_hz();
    const bool is_energized = swing_.is_energized();
    std::vector<BusState> buses(grid_.buses.size());
    for (std::size_t bus = 0; bus < buses.size(); ++bus) {
      buses[bus] = {deviations_hz[bus],
                    swing_.get_bus_phases_cycles()[bus] + steps_.get_phase_cycles(bus),
                    is_energized ? steps_.get_voltage_pu(bus) : 0};
    }
    sensors_.take_samples(time_, buses);
    const double nominal_hz = settings_.nominal_hz;
    record_.frequency.push_back({time_, nominal_hz + swing_.get_coi_deviation_hz(),
                                 nominal_hz + deviations_hz.minCoeff(),
                                 nominal_hz + deviations_hz.maxCoeff()});
  }

  wire::UnitTelemetry measure_units(GridTime time) {
    wire::UnitTelemetry telemetry;
    telemetry.set_measured_ns(to_nanoseconds(time));
    for (std::size_t index = 0; index < grid_.units.size(); ++index) {
      const auto unit = to_id<UnitId>(index);
      const double noise_factor = 1 + telemetry_noise_ratio * telemetry_random_.draw_normal();
      telemetry.add_is_online(swing_.is_online(unit));
      telemetry.add_output_mw(static_cast<float>(swing_.get_output_mw(unit) * noise_factor));
    }
    return telemetry;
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
    actions_.emplace(arrival_time + parameters_.breaker_travel_times[index], [=, this] {
      is_travelling_[index] = false;
      operate_breaker(arrival_time, command);
    });
  }

  void operate_breaker(GridTime command_time, const BreakerCommand& command) {
    const bool is_opening = command.operation == BreakerOperation::open;
    const BreakerState previous = loads_.get_breaker(command.feeder);
    if (previous.is_open == is_opening) {
      return;
    }
    const std::uint32_t operation_count = previous.operation_count + (is_opening ? 1 : 0);
    const double mw = loads_.get_demand_mw(command.feeder);
    loads_.set_breaker(command.feeder, {operation_count, is_opening});
    steps_.apply_step(is_opening ? -mw : mw);
    if (!is_opening) {
      swing_.change_dispatch(mw);
    }
    record_.breakers.push_back({time_, command_time, command.feeder, command.operation,
                                operation_count, mw, command.mode, command.table_version});
  }

  void record_loss(const std::string& source, double mw) {
    record_.losses.push_back({time_, source, mw});
    steps_.apply_step(mw);
    secondary_control_resume_time_ = time_ + secondary_control_freeze;
  }

  void apply_event(const UnitTrip& trip) {
    if (swing_.is_online(trip.unit)) {
      record_loss(grid_[trip.unit].name, swing_.get_output_mw(trip.unit));
      swing_.trip_unit(trip.unit);
      unit_ramps_.erase(trip.unit);
    }
  }

  void apply_event(const GenerationLoss& loss) {
    record_loss(grid_[loss.bus].name, loss.mw);
    swing_.add_constant_load(loss.bus, loss.mw);
  }

  void apply_event(const UnitStart& start) {
    if (!swing_.is_online(start.unit) && swing_.is_energized()) {
      swing_.synchronize_unit(start.unit);
      unit_ramps_.emplace(start.unit, Ramp(time_, start.duration_s, start.mw));
    }
  }

  void apply_event(const LoadRamp& ramp) { loads_.start_ramp(time_, ramp); }

  void apply_event(const LoadStep& step) {
    swing_.add_constant_load(step.bus, step.mw);
    steps_.apply_step(step.mw);
  }

  void apply_event(const VoltageSag& sag) { sensors_.start_sag(time_, sag); }

  void apply_event(const BreakerStuck& fault) {
    for (const FeederId feeder : fault.feeders) {
      is_stuck_[to_index(feeder)] = fault.is_stuck;
    }
  }

  void apply_event(const LocalSwitching& switching) {
    operate_breaker(time_, {switching.feeder,
                            switching.is_open ? BreakerOperation::open : BreakerOperation::close,
                            TripMode::operator_command});
  }

  void apply_event(const SensorFault& fault) { sensors_.set_fault(time_, fault); }

  const Grid& grid_;
  PlantSettings settings_;
  TrueParameters parameters_;
  FeederLoads loads_;
  SwingModel swing_;
  StepEffects steps_;
  Sensors sensors_;
  Random telemetry_random_;
  GridTime time_;
  GridTime secondary_control_resume_time_ = GridTime::min();
  std::multimap<GridTime, std::function<void()>> actions_;
  std::map<UnitId, Ramp> unit_ramps_;
  std::vector<bool> is_stuck_;
  std::vector<bool> is_travelling_;
  std::vector<GridTime> last_in_band_times_;
  wire::UnitTelemetry delayed_telemetry_;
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

void Plant::advance_sample() { implementation_->advance_sample(); }

GridTime Plant::get_time() const { return implementation_->time_; }

const std::vector<Sample>& Plant::get_samples() const {
  return implementation_->sensors_.get_samples();
}

const std::optional<wire::UnitTelemetry>& Plant::get_telemetry() const {
  return implementation_->telemetry_;
}

const std::vector<bool>& Plant::get_online_units() const {
  return implementation_->swing_.get_online_units();
}

const PlantRecord& Plant::get_record() const { return implementation_->record_; }

PlantRecord Plant::take_record() { return std::exchange(implementation_->record_, {}); }

}  // namespace zomara
