#include "coordinator/inertia/trip_model.hpp"

#include <algorithm>
#include <numbers>
#include <numeric>

#include "model/dynamics/governor.hpp"
#include "model/dynamics/network.hpp"

namespace zomara {
namespace {

using Eigen::ArrayXd;

constexpr double sample_period_s = to_seconds(sample_period);
constexpr int window_sample_count = 2;  // A relay averages frequency over 40 ms.

constexpr int load_noise_interval = 14;  // In samples.
constexpr Eigen::Index load_noise_term_count = 1 + trip_sample_count / load_noise_interval;
constexpr Eigen::Index common_parameter_count = 11 + load_noise_term_count;
constexpr Eigen::Index parameters_per_unit = 3;

/// Later samples add nothing: load noise then exceeds the effect of the decaying voltage dip.
constexpr int load_ratio_sample_count = 6;
constexpr double load_ratio_sigma = 0.001;

constexpr double initial_rocof_sigma_hz_per_s = 0.003;

/// A trace averages whichever buses reported, so its error grows with the signal.
double get_frequency_sigma_hz(double loss_mw, double step_mw) {
  return 3e-4 + 7e-6 * loss_mw + 6e-5 * std::abs(step_mw);
}

double interpolate_load_noise(const ArrayXd& terms, int sample) {
  const int term = 1 + sample / load_noise_interval;
  return terms.head(term).sum() +
         terms[term] * (sample % load_noise_interval) / load_noise_interval;
}

std::vector<double> average_voltages(const RecordedTrip& trip) {
  std::vector<double> deviations_pu;
  double mean_pu = 0;
  for (int sample = 0; sample < trip_sample_count; ++sample) {
    int count = 0;
    for (const RecordedTrace& trace : trip.traces) {
      if (trace.samples[sample]) {
        mean_pu += (trace.samples[sample]->voltage_pu - mean_pu) / ++count;
      }
    }
    deviations_pu.push_back(mean_pu);
  }
  return deviations_pu;
}

}  // namespace

struct TripModel::Values {
  double loss_mw = 0;
  double imbalance_mw = 0;  ///< Before the trip.
  ArrayXd load_noise;  ///< A random walk in relative load: its start, then an increment for each
                       ///< interval.
  double loss_lead_s = 0;  ///< From the trip to sample 0.
  double shed_scale = 1;
  double shed_lead_s = 0;  ///< The mean time from an opening to the sample that shows it.
  double voltage_exponent = 1;
  double frequency_exponent = 1;
  double stiffness_scale = 1;
  double damping_scale = 1;
  double governor_time_scale = 1;
  ArrayXd kinetic_energy_mw_s;
  ArrayXd coupling_scales;  ///< By unit: its synchronizing coefficient and nearby lines.
  ArrayXd loss_shares;
  ArrayXd spike_hz_per_mw;  ///< By trace: the phase jump of a step, as a relay measures it.
};

TripModel::TripModel(const Grid& grid, double nominal_hz, const RecordedTrip& trip)
    : grid_(grid),
      trip_(trip),
      nominal_hz_(nominal_hz),
      load_mw_(std::accumulate(trip.output_mw.begin(), trip.output_mw.end(), 0.0)),
      voltage_deviation_pu_(average_voltages(trip)) {
  const ReducedNetwork network =
      reduce_network(grid.buses.size(), grid.lines, grid.units, trip.is_online);
  const auto get_weights = [&](BusId bus) { return network.bus_weights.row(to_index(bus)); };
  const auto unit_count = std::ssize(grid.units);
  stiffness_mw_per_rad_ = network.stiffness_mw_per_rad;
  loss_shares_ = get_weights(grid[trip.unit].bus).transpose();

  trace_weights_.setZero(std::ssize(trip.traces), unit_count);
  for (Eigen::Index trace = 0; trace < trace_weights_.rows(); ++trace) {
    for (const BusId bus : trip.traces[trace].buses) {
      trace_weights_.row(trace) += get_weights(bus);
    }
  }
  load_shares_.setZero(unit_count);
  for (const Feeder& feeder : grid.feeders) {
    load_shares_ += std::abs(feeder.peak_mw) * get_weights(feeder.bus).transpose().array();
  }
  kinetic_energy_mw_s_ = damping_mw_per_hz_ = servo_time_s_ = turbine_time_s_ =
      ArrayXd::Zero(unit_count);
  for (Eigen::Index index = 0; index < unit_count; ++index) {
    const Unit& unit = grid.units[index];
    servo_time_s_[index] = unit.servo_time_s;
    turbine_time_s_[index] = unit.turbine_time_s;
    if (trip.is_online[index]) {
      kinetic_energy_mw_s_[index] = unit.get_kinetic_energy_mw_s();
      damping_mw_per_hz_[index] = unit.damping_pu * unit.rating_mva / nominal_hz;
    }
  }
}

Eigen::Index TripModel::get_parameter_count() const {
  return common_parameter_count + parameters_per_unit * trace_weights_.cols() +
         trace_weights_.rows();
}

TripModel::Values TripModel::decode_parameters(const Eigen::VectorXd& parameters) const {
  Eigen::Index offset = 0;
  const auto take_value = [&](double mean, double sigma) {
    return mean + sigma * parameters[offset++];
  };
  const auto take_scale = [&](double sigma) { return std::exp(take_value(0, sigma)); };
  const auto take_array = [&](Eigen::Index count, double sigma) -> ArrayXd {
    return sigma * parameters.segment(std::exchange(offset, offset + count), count);
  };
  const Eigen::Index unit_count = trace_weights_.cols();
  const double inertia_scale = take_scale(0.5);
  return {
      .loss_mw = trip_.output_mw[to_index(trip_.unit)] * take_scale(0.005),
      .imbalance_mw = take_value(0, 5e-4 * load_mw_),
      .load_noise = take_array(load_noise_term_count, 2.5e-4),
      .loss_lead_s = take_value(sample_period_s / 2, 0.3 * sample_period_s),
      .shed_scale = take_scale(0.05),  // The log can still lack a cut-off substation.
      .shed_lead_s = take_value(sample_period_s / 2, 0.1 * sample_period_s),
      .voltage_exponent = take_value(1, 0.7),
      .frequency_exponent = take_value(1, 0.25),
      .stiffness_scale = take_scale(0.05),
      .damping_scale = take_scale(0.15),
      .governor_time_scale = take_scale(0.1),
      .kinetic_energy_mw_s =
          inertia_scale * kinetic_energy_mw_s_ * take_array(unit_count, 0.06).exp(),
      .coupling_scales = take_array(unit_count, 0.08).exp(),
      .loss_shares = loss_shares_ * take_array(unit_count, 0.04).exp(),
      .spike_hz_per_mw = take_array(trace_weights_.rows(), 0.005),
  };
}

ArrayXd TripModel::compute_governor_demand_mw(const ArrayXd& speed_hz) const {
  ArrayXd demand_mw = ArrayXd::Zero(speed_hz.size());
  for (Eigen::Index index = 0; index < speed_hz.size(); ++index) {
    const Unit& unit = grid_.units[index];
    const double error_hz = compute_governor_error_hz(speed_hz[index]);
    const double headroom_mw = std::max(0.0, unit.max_mw - trip_.output_mw[index]);
    demand_mw[index] =
        std::clamp(error_hz * unit.max_mw / (unit.droop_pu * nominal_hz_),
                   -unit.primary_response_mw, std::min(unit.primary_response_mw, headroom_mw));
  }
  return demand_mw;
}

/// Leapfrog integration: each step applies the energy of the interval centred on one sample.
Eigen::MatrixXd TripModel::simulate_phases(const Values& values) const {
  const auto normalize = [](const ArrayXd& shares) -> ArrayXd {
    return shares / std::max(shares.sum(), 1e-12);
  };
  const ArrayXd loss_shares = normalize(values.loss_shares * values.coupling_scales);
  const ArrayXd load_shares = normalize(load_shares_ * values.coupling_scales);
  const ArrayXd damping_shares = normalize(damping_mw_per_hz_);
  const ArrayXd hz_per_mw_s =
      (values.kinetic_energy_mw_s > 0).select(nominal_hz_ / (2 * values.kinetic_energy_mw_s), 0);
  const double governor_step_s = sample_period_s / values.governor_time_scale;
  const ArrayXd servo_gain = 1 - (-governor_step_s / servo_time_s_).exp();
  const ArrayXd turbine_gain = 1 - (-governor_step_s / turbine_time_s_).exp();
  const Eigen::VectorXd scales = values.coupling_scales;
  Eigen::MatrixXd mw_per_cycle = 2 * std::numbers::pi * values.stiffness_scale *
                                 stiffness_mw_per_rad_.cwiseProduct(scales * scales.transpose());
  mw_per_cycle.diagonal() -= mw_per_cycle.rowwise().sum().eval();

  // The state half a period before sample 0, such that the first step completes the trip's energy.
  const ArrayXd acceleration = -hz_per_mw_s * loss_shares * values.loss_mw;
  ArrayXd speed_hz = acceleration * (values.loss_lead_s - sample_period_s / 2);
  Eigen::VectorXd phase = acceleration * values.loss_lead_s * values.loss_lead_s / 2;
  ArrayXd servo_mw = ArrayXd::Zero(phase.size());
  ArrayXd turbine_mw = servo_mw;
  double shed_mw = 0;
  Eigen::MatrixXd phases(phase.size(), trip_sample_count);
  for (int sample = 0; sample < trip_sample_count; ++sample) {
    phases.col(sample) = phase;
    const double opened_mw = values.shed_scale * trip_.shed_mw[sample];
    shed_mw += opened_mw;
    const double mean_shed_mw = shed_mw + opened_mw * (values.shed_lead_s / sample_period_s - 0.5);
    const ArrayXd load_change_mw =
        (load_mw_ - shed_mw) * (interpolate_load_noise(values.load_noise, sample) +
                                values.voltage_exponent * voltage_deviation_pu_[sample] +
                                values.frequency_exponent / nominal_hz_ * speed_hz) -
        mean_shed_mw + values.imbalance_mw;
    turbine_mw += turbine_gain * (servo_mw - turbine_mw);
    servo_mw += servo_gain * (compute_governor_demand_mw(speed_hz) - servo_mw);
    const double mean_speed_hz = (damping_shares * speed_hz).sum();
    speed_hz += sample_period_s * hz_per_mw_s *
                (turbine_mw - loss_shares * values.loss_mw - load_shares * load_change_mw -
                 (mw_per_cycle * phase).array() -
                 values.damping_scale * damping_mw_per_hz_ * (speed_hz - mean_speed_hz));
    phase += sample_period_s * speed_hz.matrix();
  }
  return phases;
}

Eigen::VectorXd TripModel::compute_residuals(const Eigen::VectorXd& parameters) const {
  const Values values = decode_parameters(parameters);
  const Eigen::MatrixXd rotor_phases = simulate_phases(values);
  const double loss_mw = trip_.output_mw[to_index(trip_.unit)];
  std::vector<double> residuals;
  for (Eigen::Index trace = 0; trace < trace_weights_.rows(); ++trace) {
    const Eigen::VectorXd weights =
        trace_weights_.row(trace).transpose().array() * values.coupling_scales;
    const Eigen::VectorXd phases = rotor_phases.transpose() * weights / weights.sum();
    const double initial_rocof_hz_per_s = -(values.imbalance_mw + load_mw_ * values.load_noise[0]) *
                                          nominal_hz_ / (2 * values.kinetic_energy_mw_s.sum());
    residuals.push_back((initial_rocof_hz_per_s - trip_.traces[trace].initial_rocof_hz_per_s) /
                        initial_rocof_sigma_hz_per_s);
    for (int sample = 0; sample < trip_sample_count; ++sample) {
      const std::optional<TraceDeviation>& recorded = trip_.traces[trace].samples[sample];
      if (!recorded) {
        continue;
      }
      const bool spans_trip = sample < window_sample_count;
      const double speed_hz =
          (phases[sample] - (spans_trip ? 0 : phases[sample - window_sample_count])) /
          (window_sample_count * sample_period_s);
      const double step_mw =
          spans_trip ? -loss_mw : trip_.shed_mw[sample] + trip_.shed_mw[sample - 1];
      const double spike_hz =
          values.spike_hz_per_mw[trace] * step_mw * (spans_trip ? 1 : values.shed_scale);
      residuals.push_back((speed_hz + spike_hz - recorded->frequency_hz) /
                          get_frequency_sigma_hz(loss_mw, step_mw));
      if (sample < load_ratio_sample_count) {
        const double load_ratio = interpolate_load_noise(values.load_noise, sample) +
                                  values.voltage_exponent * recorded->voltage_pu +
                                  values.frequency_exponent * speed_hz / nominal_hz_;
        residuals.push_back((load_ratio - recorded->load_ratio) / load_ratio_sigma);
      }
    }
  }
  return Eigen::Map<Eigen::VectorXd>(residuals.data(), std::ssize(residuals));
}

double TripModel::compute_inertia_factor(const Eigen::VectorXd& parameters) const {
  return decode_parameters(parameters).kinetic_energy_mw_s.sum() / kinetic_energy_mw_s_.sum();
}

}  // namespace zomara
