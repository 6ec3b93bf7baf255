#include "relay/estimation/deficit_estimator.hpp"

#include "common/core/prefetch.hpp"
#include "relay/estimation/disturbance.hpp"

namespace zomara {
namespace {

constexpr Duration max_gap_in_incident = 180ms;

/// After a start or a gap, the baseline and the noise need this long without a step.
constexpr Duration settling_time = 2 * NoiseMeter::block_size * sample_period;

/// Keeps ratios of voltages finite during a bolted fault.
constexpr double min_voltage_pu = 1e-3;

}  // namespace

class DeficitEstimator::Implementation {
 public:
  explicit Implementation(const SystemOptions& options)
      : options_(options), monitor_(options), detector_(options) {}

  void handle_sample(const Sample& sample) {
    if (!is_valid_sample(sample)) {
      monitor_.add_invalid_sample();
      disturbance_.reset();
      return;
    }
    if (previous_time_ && sample.time <= *previous_time_) {
      return;
    }
    const double voltage_pu = std::max(sample.voltage_pu, min_voltage_pu);
    const bool is_in_incident = disturbance_ && disturbance_->get_onsets().is_loss_confirmed;
    const Duration gap = previous_time_ ? sample.time - *previous_time_ - sample_period : 0s;
    const Observation observation{sample.time,
                                  sample.frequency_hz,
                                  voltage_pu,
                                  monitor_.get_frequency_noise_bound_hz(),
                                  monitor_.get_voltage_noise_bound_pu(),
                                  gap,
                                  table_.get_min_loss_mw() * StepLaw::min_coupling / 3};
    if (!previous_time_ || !can_bridge_gap(observation, is_in_incident)) {
      disturbance_.reset();
      detector_.reset_baseline(Baseline::from_observation(observation));
      ready_time_ = sample.time + settling_time;
    }
    previous_time_ = sample.time;
    detector_.update_governor_lag(sample.frequency_hz);
    const bool had_noise_estimate = monitor_.has_noise_estimate();
    monitor_.add_sample(sample.frequency_hz, voltage_pu, is_in_incident);
    if (sample.time < ready_time_ && had_noise_estimate &&
        detector_.has_voltage_step(observation)) {
      ready_time_ = sample.time + settling_time;
    }
    process_observation(observation);
  }

 private:
  friend class DeficitEstimator;

  bool is_valid_sample(const Sample& sample) const {
    return std::abs(sample.frequency_hz / options_.nominal_hz - 1) < 0.5 &&
           sample.voltage_pu >= 0 && sample.voltage_pu < 10;
  }

  bool can_bridge_gap(const Observation& observation, bool is_in_incident) const {
    const Duration gap = observation.gap;
    if (is_in_incident || gap <= Disturbance::max_gap_with_loss) {
      return gap <= max_gap_in_incident;
    }
    // An event-free stall of a whole host must not reset the estimators of all its relays.
    constexpr Duration max_quiet_gap = 1s;
    return gap <= max_quiet_gap && !disturbance_ && !detector_.has_voltage_step(observation) &&
           !detector_.has_frequency_departure(observation);
  }

  void process_observation(const Observation& observation) {
    const SensorHealth health = monitor_.get_health();
    if (health == SensorHealth::stuck || health == SensorHealth::wild ||
        observation.time < ready_time_) {
      disturbance_.reset();
    } else if (!disturbance_) {
      detect_onset(observation);
    }
    if (!disturbance_) {
      detector_.update_baseline(observation);
      return;
    }
    disturbance_->process_sample(observation);
    if (disturbance_->has_unexplained_fall()) {
      SystemOptions options = options_;
      options.use_step_evidence = false;
      start_disturbance(options, Baseline::from_observation(observation), observation);
    } else if (disturbance_->is_finished()) {
      detector_.reset_baseline(disturbance_->compute_baseline());
      disturbance_->correct_table(table_);
      if (disturbance_->has_failed()) {
        ready_time_ = observation.time + settling_time;
      }
      disturbance_.reset();
    }
  }

  void detect_onset(const Observation& observation) {
    const bool has_voltage_step = detector_.has_voltage_step(observation);
    if (has_voltage_step) {
      monitor_.record_voltage_step();
    }
    const bool has_onset = (has_voltage_step && options_.use_step_evidence) ||
                           detector_.has_frequency_departure(observation);
    if (has_onset) {
      start_disturbance(options_, detector_.compute_baseline(observation.frequency_noise_hz),
                        observation);
    }
  }

  void start_disturbance(const SystemOptions& options, const Baseline& baseline,
                         const Observation& first) {
    if (table_.is_usable()) {
      disturbance_ = std::make_unique<Disturbance>(options, OperatingPoint(options, table_, model_),
                                                   baseline, first);
    }
  }

  SystemOptions options_;
  SensorMonitor monitor_;
  OnsetDetector detector_;
  std::optional<GridTime> previous_time_;
  GridTime ready_time_;  ///< When the baseline has settled after a start or a gap.
  std::unique_ptr<Disturbance> disturbance_;
  TableSummary table_;
  std::shared_ptr<const ResponseModel> model_;
};

DeficitEstimator::DeficitEstimator(const SystemOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

DeficitEstimator::DeficitEstimator(DeficitEstimator&&) noexcept = default;
DeficitEstimator& DeficitEstimator::operator=(DeficitEstimator&&) noexcept = default;
DeficitEstimator::~DeficitEstimator() = default;

void DeficitEstimator::set_table(const wire::TableHeader& header) {
  implementation_->table_.read_header(header);
}

void DeficitEstimator::set_model(std::shared_ptr<const ResponseModel> model) {
  implementation_->model_ = std::move(model);
}

void DeficitEstimator::set_confirmed_shed(GridTime as_of, double shed_mw, double unseen_mw) {
  if (implementation_->disturbance_) {
    implementation_->disturbance_->set_confirmed_shed(as_of, shed_mw, unseen_mw);
  }
}

void DeficitEstimator::set_expected_shed(double expected_mw) {
  if (implementation_->disturbance_) {
    implementation_->disturbance_->set_expected_shed(expected_mw);
  }
}

void DeficitEstimator::set_fleet_step(const wire::FleetStep& step) {
  if (implementation_->disturbance_ && implementation_->options_.use_fleet_step) {
    implementation_->disturbance_->set_fleet_step(step);
  }
}

void DeficitEstimator::handle_sample(const Sample& sample) {
  prefetch_object(*implementation_);
  implementation_->handle_sample(sample);
}

const DeficitEstimate* DeficitEstimator::get_estimate() const {
  return implementation_->disturbance_ ? &implementation_->disturbance_->get_estimate() : nullptr;
}

const IncidentOnsets* DeficitEstimator::get_incident() const {
  return implementation_->disturbance_ ? &implementation_->disturbance_->get_onsets() : nullptr;
}

SensorHealth DeficitEstimator::get_sensor_health() const {
  return implementation_->monitor_.get_health();
}

double DeficitEstimator::get_noise_hz() const {
  return implementation_->monitor_.get_frequency_noise_hz();
}

}  // namespace zomara
