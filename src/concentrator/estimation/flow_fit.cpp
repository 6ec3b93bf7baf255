#include "concentrator/estimation/flow_fit.hpp"

namespace zomara {
namespace {

// Standard errors, as shares of the change of a line's flow and of a model's inertial power.
constexpr double line_error_share = 0.16;
constexpr double machine_error_share = 0.16;

/// The model at a bus with no reading lacks this share of the machine's swing.
constexpr double interpolated_swing_share = 0.4;

/// The error of a bus's load reading, and of a unit's steady output.
constexpr double reading_error_share = 0.01;

/// The logarithm of the odds from which a zone shows a step.
constexpr double min_location_log_odds = 2;

constexpr double unexplained_sigmas = 3;
constexpr double degrees_of_freedom = 4;

}  // namespace

double compute_log_density(double error, double variance) {
  return -(std::log(variance) +
           (degrees_of_freedom + 1) * std::log1p(error * error / variance / degrees_of_freedom)) /
         2;
}

double estimate_unknown_swing_mw(const Grid& grid, const BalanceSample& sample, std::size_t unit) {
  const UnitValues& values = sample.units[unit];
  return values.upset_mw + (sample.is_missing[to_index(grid.units[unit].bus)]
                                ? interpolated_swing_share * values.swing_mw
                                : 0);
}

Eigen::VectorXd estimate_flow_errors_mw(const BalanceContext& context, const FleetTrace& trace,
                                        const BusResiduals& residuals, SampleIndex before,
                                        SampleIndex last) {
  const BalanceSample& start = *find_by_index(context.history, before);
  const BalanceSample& end = *find_by_index(context.history, last);
  Eigen::VectorXd variances = Eigen::VectorXd::Zero(residuals.drawn_mva.size());
  const auto add_error = [&](std::size_t bus, double mw) {
    variances[static_cast<Eigen::Index>(residuals.zones[bus])] += mw * mw;
  };
  const Eigen::VectorXd angles_rad = end.angles_rad - start.angles_rad;
  const Eigen::VectorXd rises_pu = end.voltages_pu - start.voltages_pu;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : context.network.get_branches()) {
    if (residuals.zones[from] != residuals.zones[to]) {
      const double change_mw =
          mw_per_rad * std::hypot(angles_rad[from] - angles_rad[to], rises_pu[from] - rises_pu[to]);
      add_error(from, line_error_share * change_mw);
      add_error(to, line_error_share * change_mw);
    }
  }
  for (Eigen::Index bus = 0; bus < variances.size(); ++bus) {
    // The noise of frequency accumulates in the angle.
    add_error(bus, trace.estimate_export_noise_mw(bus) * std::sqrt(last - before) / 2);
    add_error(bus, end.loads_mw[bus] * (reading_error_share + std::abs(rises_pu[bus]) / 2));
  }
  for (std::size_t unit = 0; unit < end.units.size(); ++unit) {
    const std::size_t bus = to_index(context.grid.units[unit].bus);
    const UnitValues& values = end.units[unit];
    if (context.units.is_online(unit, before)) {
      add_error(bus, reading_error_share * values.get_mechanical_mw());
      add_error(bus, context.units.get_output_sigma_mw(unit));
    }
    if (context.units.get_output(end, unit).source > UnitOutput::Source::meter) {
      add_error(bus,
                values.upset_mw + values.swing_mw * (end.is_missing[bus] ? interpolated_swing_share
                                                                         : machine_error_share));
    }
  }
  return variances.cwiseSqrt();
}

FlowFit fit_flows(const BusResiduals& residuals, const Eigen::VectorXd& errors_mw,
                  const PowerEstimate& step) {
  FlowFit fit;
  double best_gain = 0;
  Eigen::Index step_bus = -1;
  for (Eigen::Index bus = 0; bus < errors_mw.size(); ++bus) {
    if (std::cmp_equal(residuals.zones[bus], bus)) {
      const double drawn_mw = residuals.drawn_mva[bus].real();
      const double variance = std::pow(errors_mw[bus], 2) + 1e-6;
      const double density = compute_log_density(drawn_mw, variance);
      const double gain =
          compute_log_density(drawn_mw - step.mean_mw, variance + std::pow(step.sigma_mw, 2)) -
          density;
      fit.log_likelihood += density;
      if (gain > best_gain) {
        best_gain = gain;
        step_bus = bus;
      }
    }
  }
  fit.log_likelihood += best_gain;
  if (best_gain > min_location_log_odds) {
    fit.step_zone = residuals.list_zone(step_bus);
  }
  for (Eigen::Index bus = 0; bus < errors_mw.size(); ++bus) {
    const double mw =
        std::abs(residuals.drawn_mva[bus].real() - (bus == step_bus ? step.mean_mw : 0));
    if (mw > unexplained_sigmas * std::hypot(errors_mw[bus], bus == step_bus ? step.sigma_mw : 0)) {
      fit.unexplained_mw = std::max(fit.unexplained_mw, mw);
    }
  }
  return fit;
}

}  // namespace zomara
