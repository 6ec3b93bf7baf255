#pragma once

#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

/// The standard error of each zone's MW in `residuals`, which were measured from sample `before`
/// to sample `last`. It is by bus, as `residuals.drawn_mva` is.
Eigen::VectorXd estimate_flow_errors_mw(const BalanceContext& context, const FleetTrace& trace,
                                        const BusResiduals& residuals, SampleIndex before,
                                        SampleIndex last);

/// How well the online units and one step at the likeliest bus explain the flows of all zones.
struct FlowFit {
  double log_likelihood = 0;
  double unexplained_mw = 0;             ///< The largest residual that is beyond its error.
  std::optional<Eigen::Index> step_bus;  ///< It holds the total of the zone that shows the step.
};

FlowFit fit_flows(const BusResiduals& residuals, const Eigen::VectorXd& errors_mw,
                  const PowerEstimate& step);

/// The density of Student's distribution, up to a constant. Switching in a substation makes
/// outliers that a normal distribution would weigh too much.
double compute_log_density(double error, double variance);

}  // namespace zomara
