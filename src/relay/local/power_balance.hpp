#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

// The power balance as one bus sees it, with no explanation of the event. Each term is a share of
// the load, so it holds in an island of any size. One bus errs by a quarter, but the balance is
// linear, so those errors cancel in the load that all relays open.

/// The share of its load that voltage and motors have removed from the relay's feeder from `first`
/// to `last`, against the samples before `onset`. It is negative in an overvoltage.
double measure_relief_share(const RuleContext& context, SampleIndex onset, SampleIndex first,
                            SampleIndex last);

/// `imbalance_mw` of the incident's model as a share of the generation that remains. Units have
/// about the same inertia and governors for each MW, so the share does not depend on which remain.
double compute_generation_share(const RuleContext& context, double imbalance_mw);

/// How much further the position must reach to balance the grid, by the samples from `first` to
/// `last`. The first and the last three should have no jump. It is NaN if they are blocked.
double measure_deficit_mw(const RuleContext& context, const Disturbance& disturbance,
                          SampleIndex first, SampleIndex last);

/// The largest deficit since the clearing of `disturbance` over at least one swing, or over all
/// samples if they are fewer. Other relays may have shed a part of it since.
double measure_peak_deficit_mw(const RuleContext& context, const Disturbance& disturbance);

}  // namespace zomara
