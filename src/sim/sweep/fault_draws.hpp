#pragma once

#include <array>

#include "sim/sweep/relay_groups.hpp"

namespace zomara {

inline constexpr std::array<Role, 3> server_roles = {Role::store, Role::coordinator,
                                                     Role::concentrator};

/// Adds a lasting fault of any type on one server of `role`. For relays, the caller sets `relays`.
ScenarioEvent& add_node_fault(ScenarioDraft& draft, Role role, double at_s);

void make_isolation_two_way(Scenario& scenario);

/// Adds a lasting fault on `count` random relays, or nothing if `count` is 0.
void add_random_relay_fault(ScenarioDraft& draft, EventType type, double at_s, std::size_t count);

/// Spends the fault budget around the loss at `loss_s`: on random relays, the cheapest, those at
/// the boundary of a cut of `loss_mw`, or whole substations.
void add_incident_relay_faults(ScenarioDraft& draft, double loss_s, double loss_mw);

/// Fails at most one server of each role around the loss at `loss_s`.
void add_incident_server_faults(ScenarioDraft& draft, double loss_s);

/// Fails one set of 10% of the relays again and again throughout the run.
void add_repeated_relay_faults(ScenarioDraft& draft);

/// Fails servers from `start_s` to `end_s`, one of each role at a time.
void add_repeated_server_faults(ScenarioDraft& draft, double start_s, double end_s);

/// Crashes every server.
ScenarioEvent& add_power_loss(ScenarioDraft& draft, double at_s);

/// Crashes a random tenth of the relays, and then isolates every relay or crashes every server.
void add_blackout(ScenarioDraft& draft, double at_s);

/// The largest loss and delay in the fault budget.
void add_worst_network(ScenarioDraft& draft, double at_s);

void add_lossy_network(ScenarioDraft& draft, double at_s);
void add_report_storm(ScenarioDraft& draft, double at_s);
void add_sensor_fault(ScenarioDraft& draft, double at_s);
void add_price_change(ScenarioDraft& draft, double at_s);

}  // namespace zomara
