#include "concentrator/estimation/zone_fit.hpp"

#include <Eigen/Cholesky>
#include <numbers>
#include <set>

#include "common/core/median.hpp"
#include "concentrator/estimation/flow_fit.hpp"

namespace zomara {
namespace {

// Standard errors of the lines: of the reactances together and of each one, as shares; of R/X; and
// of the angle across a line before the step, or after a sample that lacks it.
constexpr double common_reactance_sigma = 0.13;
constexpr double line_reactance_sigma = 0.1;
constexpr double resistance_ratio_sigma = 0.07;
constexpr double start_angle_sigma_rad = 0.05;
constexpr double lost_angle_sigma_rad = 0.3;

/// This share of those errors' effect varies from sample to sample.
constexpr double line_remainder_share = 0.3;

/// The noise of the angles is measured, and this allows for that of the voltages too.
constexpr double noise_scale = 1.5;

/// A bus's load reading has this share of noise, and may lead or lag the phasors by this share of
/// a sample.
constexpr double load_noise_share = 0.004;
constexpr double load_timing_share = 0.4;

/// A load with no reading moves by about this share in a sample.
constexpr double estimated_load_share = 0.01;

/// The difference of two readings of a meter has this share of noise.
constexpr double meter_noise_share = 0.007;

/// One machine's errors are this multiple of those of the sum over all machines.
constexpr double single_machine_scale = 1.5;

// What those errors leave of a model's change in one sample: shares of that change and of its
// swing.
constexpr double change_error_share = 0.1;
constexpr double swing_error_share = 0.005;

/// A machine swings against its bus at up to 2 Hz, so this share of an unknown swing passes in one
/// sample.
constexpr double swing_rate_share = 0.2;

// A machine whose model is unusable changes its output by about this share of its rating in a
// sample, and keeps this share of that change for the next.
constexpr double unknown_rate_share = 0.04;
constexpr double rate_retention = 0.9;

// A faulty frequency sensor has errors of about these sizes, and this is the logarithm of the odds
// against one.
constexpr double bias_sigma_hz = 0.05;
constexpr double drift_sigma_hz_per_s = 0.2;
constexpr double sensor_defect_log_odds = 4;

/// The stated error of an upset model is a bound, and the real one may be this share of it.
constexpr double excess_error_scale = 0.25;

/// The logarithm of the odds against the unmetered generation being in one given zone.
constexpr double source_log_odds = 2;

/// A model is unusable if it may be wrong by this share of its rating.
constexpr double max_model_error_share = 0.1;

/// An innovation of this many standard deviations has half of its weight.
constexpr double outlier_sigmas = 2;

/// The errors of a zone with up to 11 lines. A larger zone has this many combinations of them.
constexpr Eigen::Index max_error_count = 24;

/// The Mvar are fitted for this many samples after the jump. Later, the exciters' errors dominate.
constexpr Eigen::Index max_mvar_count = 4;

/// Of Student's distribution, because switching in a substation makes outliers.
constexpr double mvar_degrees_of_freedom = 4;

/// The error of the change of a model's Mvar, as a share of that change.
constexpr double mvar_change_error_share = 0.4;

/// The standard deviation of the third difference of the flow that `values` drive on `lines`, in
/// the samples until `last`. Third differences remove the swings, and their median removes the
/// jumps.
double measure_noise_mva(const BalanceHistory& history, SampleIndex last,
                         std::span<const LineNetwork::Branch> lines,
                         Eigen::VectorXd BalanceSample::*values) {
  constexpr int window_count = count_samples(1s);
  constexpr double sigmas_per_median = 1.48;
  std::vector<double> flows_mw;
  for (auto sample =
           std::ranges::lower_bound(history, last - window_count, {}, &BalanceSample::index);
       sample != history.end() && sample->index <= last; ++sample) {
    double& mw = flows_mw.emplace_back();
    for (const LineNetwork::Branch& line : lines) {
      mw += line.mw_per_rad * ((*sample.*values)[line.from_bus] - (*sample.*values)[line.to_bus]);
    }
  }
  std::vector<double> differences_mw;
  for (std::size_t index = 3; index < flows_mw.size(); ++index) {
    differences_mw.push_back(std::abs(flows_mw[index] - 3 * flows_mw[index - 1] +
                                      3 * flows_mw[index - 2] - flows_mw[index - 3]));
  }
  return differences_mw.empty() ? 0 : sigmas_per_median * select_middle(differences_mw);
}

}  // namespace

ZoneFit::ZoneFit(const BalanceContext& context, const std::deque<PowerStep>& steps,
                 const PowerStep& step)
    : context_(&context), supply_mw_(std::max(0.0, step.supply_mw)) {
  auto sample =
      std::ranges::lower_bound(context.history, step.before_index, {}, &BalanceSample::index);
  const BalanceSample& start = *sample;
  std::vector samples{&start};
  std::vector<bool> is_missing(start.is_missing.size());
  std::vector<bool> has_lost_angle = is_missing;
  for (++sample; sample != context.history.end(); ++sample) {
    const bool is_in_jump = std::ranges::any_of(steps, [&](const PowerStep& item) {
      return sample->index > item.before_index && sample->index <= item.last_index;
    });
    std::vector<bool>& flags = is_in_jump ? has_lost_angle : is_missing;
    std::transform(flags.begin(), flags.end(), sample->is_missing.begin(), flags.begin(),
                   std::logical_or());
    if (!is_in_jump) {
      samples.push_back(&*sample);
    }
  }
  const Window window{
      std::move(samples), context.graph.list_zones(is_missing), std::move(has_lost_angle),
      context.network.solve_angles_rad(sum_injections_mva(context, start).real(), start.loads_mw) -
          start.angles_rad,
      step.follows_fault};
  std::set<std::size_t> fitted_ids;
  for (const std::uint32_t candidate : step.candidates) {
    const std::size_t bus = to_index(context.grid.units[candidate].bus);
    if (fitted_ids.insert(window.zone_ids[bus]).second) {
      zones_.push_back(read_zone(window, static_cast<Eigen::Index>(bus)));
    }
  }
}

ZoneFit::Zone ZoneFit::read_zone(const Window& window, Eigen::Index unit_bus) const {
  const BalanceContext& context = *context_;
  const std::vector<std::size_t>& zone_ids = window.zone_ids;
  const Eigen::VectorXd& offsets_rad = window.offsets_rad;
  const std::size_t id = zone_ids[unit_bus];
  Zone zone;
  for (std::size_t unit = 0; unit < context.grid.units.size(); ++unit) {
    if (zone_ids[to_index(context.grid.units[unit].bus)] == id) {
      zone.units.push_back(unit);
    }
  }
  std::vector<Eigen::Index> buses;
  for (std::size_t bus = 0; bus < zone_ids.size(); ++bus) {
    if (zone_ids[bus] == id) {
      buses.push_back(static_cast<Eigen::Index>(bus));
    }
  }
  std::vector<LineNetwork::Branch> lines;  // Each leaves the zone from its first bus.
  for (LineNetwork::Branch line : context.network.get_branches()) {
    if (zone_ids[line.to_bus] == id) {
      std::swap(line.from_bus, line.to_bus);
    }
    if (zone_ids[line.from_bus] == id && zone_ids[line.to_bus] != id) {
      lines.push_back(line);
      zone.mw_per_rad += line.mw_per_rad;
    }
  }
  const auto measure_noise = [&](Eigen::VectorXd BalanceSample::*values) {
    return measure_noise_mva(context.history, window.samples.front()->index, lines, values);
  };
  // The noise of an angle accumulates, and that of a voltage does not.
  zone.noise_mw = measure_noise(&BalanceSample::angles_rad) / std::sqrt(6.0);
  if (buses.size() == 1 && !window.follows_fault) {
    zone.noise_mvar = measure_noise(&BalanceSample::voltages_pu) / std::sqrt(20.0);
  }
  for (const BalanceSample* item : window.samples) {
    Point point{item, 1 / std::pow(std::max(item->voltages_pu[unit_bus], 0.1), 2)};
    for (const Eigen::Index bus : buses) {
      point.load_mw += point.scale * item->loads_mw[bus];
      point.estimated_mw += item->is_missing[bus] ? point.scale * item->loads_mw[bus] : 0;
    }
    point.errors_mw.setZero(2 + 2 * std::ssize(lines));
    point.flows_mva.resize(std::ssize(lines));
    for (Eigen::Index term = 2; const auto& [from, to, mw_per_rad, resistance_ratio] : lines) {
      const double angle_rad =
          item->angles_rad[from] + offsets_rad[from] - item->angles_rad[to] - offsets_rad[to];
      const std::complex<double> product_pu =
          std::polar(item->voltages_pu[from] * item->voltages_pu[to], angle_rad);
      const std::complex<double> flow_mva = point.scale * mw_per_rad *
                                            (std::pow(item->voltages_pu[from], 2) - product_pu) /
                                            std::complex<double>(resistance_ratio, -1);
      point.flows_mva[term / 2 - 1] = flow_mva;
      point.export_mw += flow_mva.real();
      point.errors_mw[0] += common_reactance_sigma * flow_mva.real();
      point.errors_mw[1] += resistance_ratio_sigma * flow_mva.imag();
      point.errors_mw[term++] = line_reactance_sigma * flow_mva.real();
      point.errors_mw[term++] =
          (window.has_lost_angle[from] || window.has_lost_angle[to] ? lost_angle_sigma_rad
                                                                    : start_angle_sigma_rad) *
          point.scale * mw_per_rad * product_pu.real();
    }
    zone.points.push_back(std::move(point));
  }
  reduce_errors(zone.points);
  return zone;
}

/// Silent substations join into zones with hundreds of lines, and a fit takes time with the square
/// of their errors. But the lines all follow a few swings, so a few combinations of errors suffice.
void ZoneFit::reduce_errors(std::vector<Point>& points) {
  if (points.front().errors_mw.size() <= max_error_count || points.size() < 3) {
    return;
  }
  Eigen::MatrixXd changes_mw(points.front().errors_mw.size(), std::ssize(points) - 2);
  for (Eigen::Index index = 0; index < changes_mw.cols(); ++index) {
    const Point* point = &points[index + 1];
    const bool is_fitted = point[1].sample->index == point->sample->index + 1;
    changes_mw.col(index) = (is_fitted ? 1.0 : 0.0) * (point[1].errors_mw - point->errors_mw);
  }
  // Gram-Schmidt, in which the change that is least explained comes next.
  Eigen::MatrixXd basis =
      Eigen::MatrixXd::Zero(changes_mw.rows(), std::min(max_error_count, changes_mw.cols()));
  const double min_norm_mw = 1e-6 * changes_mw.norm();
  for (Eigen::Index column = 0, largest = 0;
       column < basis.cols() && changes_mw.colwise().norm().maxCoeff(&largest) > min_norm_mw;
       ++column) {
    basis.col(column) = changes_mw.col(largest).normalized();
    changes_mw -= basis.col(column) * (basis.col(column).transpose() * changes_mw).eval();
  }
  for (Point& point : points) {
    point.errors_mw = basis.transpose() * point.errors_mw;
  }
}

/// A Bayesian regression of the changes from sample to sample on the errors of lines and machines.
double ZoneFit::fit_zone(const Zone& zone, Defect defect) const {
  std::vector<std::size_t> units;
  double rate_variance = 0;
  for (const std::size_t unit : zone.units) {
    const BalanceSample& first = *zone.points[zone.points.size() > 1 ? 1 : 0].sample;
    const double rating_mva = context_->grid.units[unit].rating_mva;
    if (defect == Defect::model &&
        context_->units.get_output(first, unit).source > UnitOutput::Source::meter &&
        estimate_unknown_swing_mw(context_->grid, first, unit) >
            max_model_error_share * rating_mva) {
      rate_variance += std::pow(unknown_rate_share * rating_mva, 2);
    } else {
      units.push_back(unit);
    }
  }
  const auto sum_residual_mw = [&](const Point& point) {
    double mw = 0;
    for (const std::size_t unit : units) {
      const UnitOutput output = context_->units.get_output(*point.sample, unit);
      const UnitValues& values = point.sample->units[unit];
      mw += output.source > UnitOutput::Source::meter
                ? output.mva.real() - values.get_inertial_mw() + values.model.inertial_mw
                : output.mva.real();
    }
    return point.scale * mw - point.load_mw - point.export_mw;
  };
  const Eigen::Index line_count = zone.points.front().errors_mw.size();
  const Eigen::Index size = line_count + machine_error_count + 4;
  const Eigen::Index bias_state = size - 4;
  const Eigen::Index drift_state = size - 3;
  const Eigen::Index rate_state = size - 2;
  const double mw_per_hz = defect == Defect::sensor
                               ? zone.mw_per_rad * 2 * std::numbers::pi * to_seconds(sample_period)
                               : 0;
  Eigen::VectorXd means = Eigen::VectorXd::Zero(size);
  Eigen::MatrixXd covariance = Eigen::MatrixXd::Identity(size, size);
  double log_likelihood = 0;
  for (auto point = zone.points.begin() + 1; point < zone.points.end() - 1; ++point) {
    const Point& next = point[1];
    means[rate_state] *= rate_retention;
    covariance.row(rate_state) *= rate_retention;
    covariance.col(rate_state) *= rate_retention;
    covariance(rate_state, rate_state) += 1 - std::pow(rate_retention, 2);
    if (next.sample->index > point->sample->index + 1) {
      continue;
    }
    Eigen::VectorXd loadings = Eigen::VectorXd::Zero(size);
    loadings.head(line_count) = next.errors_mw - point->errors_mw;
    loadings[bias_state] = mw_per_hz * bias_sigma_hz;
    loadings[drift_state] =
        mw_per_hz * drift_sigma_hz_per_s *
        to_seconds((next.sample->index - zone.points[1].sample->index) * sample_period);
    double swing_variance = 0;
    // What the zone draws may be a constant power or a constant impedance.
    loadings[size - 1] = std::hypot(sum_residual_mw(*point) - sum_residual_mw(zone.points.front()),
                                    defect == Defect::source ? supply_mw_ : 0) *
                         (next.scale / point->scale - 1);
    double variance = std::pow(noise_scale * zone.noise_mw, 2) +
                      std::pow(line_remainder_share, 2) * loadings.head(line_count).squaredNorm() +
                      std::pow(load_noise_share * next.load_mw, 2) +
                      std::pow(load_timing_share * (next.load_mw - point->load_mw), 2) +
                      std::pow(estimated_load_share * next.estimated_mw, 2);
    for (const std::size_t unit : units) {
      const UnitOutput output = context_->units.get_output(*next.sample, unit);
      const UnitOutput earlier = context_->units.get_output(*point->sample, unit);
      const UnitValues& values = next.sample->units[unit];
      const UnitResponse& previous = point->sample->units[unit].model;
      if ((output.source > UnitOutput::Source::meter) !=
          (earlier.source > UnitOutput::Source::meter)) {
        variance += std::pow(context_->grid.units[unit].rating_mva, 2);
      } else if (output.source > UnitOutput::Source::meter) {
        for (int error = 0; error < machine_error_count; ++error) {
          loadings[line_count + error] +=
              single_machine_scale * (values.model.errors_mw[error] - previous.errors_mw[error]);
        }
        swing_variance +=
            std::pow(swing_rate_share * (defect == Defect::excess_error ? excess_error_scale : 1) *
                         estimate_unknown_swing_mw(context_->grid, *next.sample, unit),
                     2);
        variance +=
            std::pow(change_error_share * (values.model.inertial_mw - previous.inertial_mw), 2) +
            std::pow(swing_error_share * values.swing_mw, 2);
      } else {
        variance += std::pow(meter_noise_share * output.mva.real(), 2);
      }
    }
    loadings[rate_state] = std::sqrt(rate_variance + swing_variance);
    const Eigen::VectorXd gains = covariance * loadings;
    variance += loadings.dot(gains);
    const double innovation_mw =
        sum_residual_mw(next) - sum_residual_mw(*point) - loadings.dot(means);
    const double excess = 1 + std::pow(innovation_mw / outlier_sigmas, 2) / variance;
    log_likelihood += compute_log_density(innovation_mw, variance);
    means += gains * (innovation_mw / variance / excess);
    covariance -= gains * gains.transpose() / (variance * excess);
  }
  return log_likelihood;
}

/// A running machine's Mvar grow for some samples after a dip, as its exciter answers. This is the
/// density of their changes since the first sample after the jump.
double ZoneFit::fit_mvar(const Zone& zone) const {
  if (!zone.noise_mvar || zone.points.size() < 3) {
    return 0;
  }
  const Point& first = zone.points[1];
  Eigen::Index count = 0;
  while (count + 1 < max_mvar_count && count + 2 < std::ssize(zone.points) &&
         zone.points[count + 2].sample->index == first.sample->index + count + 1) {
    ++count;
  }
  if (count == 0) {
    return 0;
  }
  const auto list_changes = [&](const auto& get_value) {
    Eigen::VectorXd changes(count);
    for (Eigen::Index index = 0; index < count; ++index) {
      changes[index] = get_value(zone.points[index + 2]) - get_value(first);
    }
    return changes;
  };
  Eigen::VectorXd residuals_mvar = Eigen::VectorXd::Zero(count);
  Eigen::MatrixXd covariance = Eigen::MatrixXd::Zero(count, count);
  const auto add_error = [&](const Eigen::VectorXd& mvar) {
    covariance += mvar * mvar.transpose();
  };
  double noise_variance =
      std::pow(*zone.noise_mvar, 2) + std::pow(estimated_load_share * first.load_mw, 2) + 1e-6;
  for (Eigen::Index line = 0; line < first.flows_mva.size(); ++line) {
    const Eigen::VectorXd flow_mvar =
        list_changes([&](const Point& point) { return point.flows_mva[line].imag(); });
    residuals_mvar -= flow_mvar;
    add_error(std::hypot(common_reactance_sigma, line_reactance_sigma) * flow_mvar);
    add_error(std::hypot(resistance_ratio_sigma, start_angle_sigma_rad) *
              list_changes([&](const Point& point) { return point.flows_mva[line].real(); }));
  }
  // No relay measures Mvar, so those of the load may be a constant power or a constant impedance.
  add_error(first.load_mw / first.scale * list_changes(std::mem_fn(&Point::scale)) / 2);
  add_error(list_changes(std::mem_fn(&Point::load_mw)) / 2);
  for (const std::size_t unit : zone.units) {
    const Eigen::VectorXd unit_mvar = list_changes([&](const Point& point) {
      return point.scale * context_->units.get_output(*point.sample, unit).mva.imag();
    });
    residuals_mvar += unit_mvar;
    if (const UnitOutput output = context_->units.get_output(*first.sample, unit);
        output.source > UnitOutput::Source::meter) {
      add_error(mvar_change_error_share * unit_mvar);
    } else {
      noise_variance += std::norm(meter_noise_share * output.mva);
    }
  }
  covariance.array() += noise_variance;
  covariance.diagonal().array() += noise_variance;
  const Eigen::LDLT<Eigen::MatrixXd> factors(covariance);
  return -(factors.vectorD().array().log().sum() +
           (mvar_degrees_of_freedom + static_cast<double>(count)) *
               std::log1p(residuals_mvar.dot(factors.solve(residuals_mvar)) /
                          mvar_degrees_of_freedom)) /
         2;
}

bool ZoneFit::are_in_one_zone(std::size_t first_unit, std::size_t second_unit) const {
  return std::ranges::any_of(zones_, [&](const Zone& zone) {
    return std::ranges::binary_search(zone.units, first_unit) &&
           std::ranges::binary_search(zone.units, second_unit);
  });
}

double ZoneFit::compute_log_likelihood() const {
  double log_likelihood = 0;
  for (const Zone& zone : zones_) {
    std::vector<SampleIndex> trip_indexes;
    trip_indexes.reserve(zone.units.size());
    for (const std::size_t unit : zone.units) {
      trip_indexes.push_back(context_->units.get_trip_index(unit));
    }
    const auto [entry, is_new] = zone.log_likelihoods.try_emplace(std::move(trip_indexes));
    if (is_new) {
      entry->second =
          std::max({fit_zone(zone, Defect::none), fit_zone(zone, Defect::excess_error),
                    fit_zone(zone, Defect::model), fit_zone(zone, Defect::source) - source_log_odds,
                    fit_zone(zone, Defect::sensor) - sensor_defect_log_odds}) +
          fit_mvar(zone);
    }
    log_likelihood += entry->second;
  }
  return log_likelihood;
}

}  // namespace zomara
