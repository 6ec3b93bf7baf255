#pragma once

#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

/// The part of a modelled unit's swing that its model may lack, after a fault or with no reading.
double estimate_unknown_swing_mw(const Grid& grid, const BalanceSample& sample, std::size_t unit);

/// The standard error of each zone's MW in `residuals`, which were measured from sample `before`
/// to sample `last`. It is by bus, as `residuals.drawn_mva` is.
Eigen::VectorXd estimate_flow_errors_mw(const BalanceContext& context, const FleetTrace& trace,
                                        const BusResiduals& residuals, SampleIndex before,
                                        SampleIndex last);

/// How well the online units and one step at the likeliest bus explain the flows of all zones.
struct FlowFit {
  double log_likelihood = 0;
  double unexplained_mw = 0;           ///< The largest residual that is beyond its error.
  std::vector<std::size_t> step_zone;  ///< The buses that show the step, if any do.
};

FlowFit fit_flows(const BusResiduals& residuals, const Eigen::VectorXd& errors_mw,
                  const PowerEstimate& step);

/// The density of Student's distribution, up to a constant. Switching in a substation makes
/// outliers that a normal distribution would weigh too much.
double compute_log_density(double error, double variance);

}  // namespace zomara
