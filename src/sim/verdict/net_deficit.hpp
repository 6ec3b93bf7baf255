#pragma once

#include "sim/verdict/incidents.hpp"

namespace zomara {

/// Load switching up to this size opens nothing and leaves the deficit unchanged.
inline constexpr double max_switching_mw = 5;

/// Returns the sum of the `load_step` events of `island` in [start_s, end_s].
double sum_load_steps_mw(const Scenario& scenario, const IslandRow* island, double start_s,
                         double end_s);

/// Returns the net deficit less the sum of the incident's losses until `last_loss_s`: its island's
/// lasting `load_step` events within 2 s of them, and no later than `until_s`.
double get_switched_load_mw(const Scenario& scenario, const RecordedIncident& incident,
                            double last_loss_s, double until_s = infinite_s);

/// How much `set_reserve_credit` events let the incident leave to the governors, by the dispatch at
/// time 0. An island has no credit.
double get_reserve_credit_mw(const Scenario& scenario, const RecordedIncident& incident);

}  // namespace zomara
