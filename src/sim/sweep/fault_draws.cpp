#include "sim/sweep/fault_draws.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

constexpr double max_loss_percent = 5;
constexpr double max_delay_ms = 20;

/// The fault starts from 35 s before the loss to the middle of the incident, and may heal in it.
ScenarioEvent& add_incident_fault(ScenarioDraft& draft, Role role, double loss_s) {
  const double offset_s = draft.draw_choice(
      {0.0, draft.draw_value(-0.1, 0.1), draft.draw_value(0, 0.5), draft.draw_value(-2, 0),
       draft.draw_value(-std::min(loss_s, 35.0), 0), draft.draw_value(-35, -20)});
  ScenarioEvent& event = add_node_fault(draft, role, loss_s + offset_s);
  if (draft.draw_bernoulli(0.4)) {
    const double end_s = std::max(event.at_s, loss_s) +
                         draft.draw_choice({draft.draw_value(0.02, 0.5), draft.draw_value(0.5, 5)});
    event.duration_s = ScenarioDraft::round_value(end_s - event.at_s);
  }
  return event;
}

}  // namespace

ScenarioEvent& add_node_fault(ScenarioDraft& draft, Role role, double at_s) {
  using enum EventType;
  const EventType type = role == Role::relay && draft.draw_bernoulli(0.15)
                             ? breaker_stuck
                             : draft.draw_choice({crash, pause, isolate});
  ScenarioEvent& event = draft.add_event(type, at_s);
  event.disk = draft.draw_choice({RestartDisk::keep, RestartDisk::old, RestartDisk::empty});
  event.direction = draft.draw_choice({IsolationDirection::both, IsolationDirection::both,
                                       IsolationDirection::inbound, IsolationDirection::outbound});
  if (role != Role::relay) {
    NodeSelector& node = event.nodes.emplace_back(NodeSelector{role});
    node.index = draft.random.draw_index(get_server_count(draft.scenario.server_counts, role));
    if (role != Role::concentrator && draft.draw_bernoulli(0.6)) {
      node.kind = NodeSelector::Kind::leader;
    }
  }
  return event;
}

void make_isolation_two_way(Scenario& scenario) {
  for (ScenarioEvent& event : scenario.events) {
    event.direction = IsolationDirection::both;
  }
}

void add_random_relay_fault(ScenarioDraft& draft, EventType type, double at_s, std::size_t count) {
  if (count > 0) {
    draft.add_event(type, at_s).relays.text = fmt::format("random:{}", count);
  }
}

void add_incident_relay_faults(ScenarioDraft& draft, double loss_s, double loss_mw) {
  for (const std::string& group : draw_relay_groups(draft, loss_mw)) {
    add_incident_fault(draft, Role::relay, loss_s).relays.text = group;
  }
}

void add_incident_server_faults(ScenarioDraft& draft, double loss_s) {
  for (const Role role : server_roles) {
    if (draft.draw_bernoulli(0.7)) {
      add_incident_fault(draft, role, loss_s);
    }
  }
}

void add_repeated_relay_faults(ScenarioDraft& draft) {
  const double cut_mw = draft.draw_value(0, get_largest_unit_mw(draft.get_grid()));
  for (const std::string& group : draw_relay_groups(draft, cut_mw)) {
    for (double at_s = draft.draw_value(0, 15); at_s < draft.scenario.duration_s;) {
      ScenarioEvent& event = add_node_fault(draft, Role::relay, at_s);
      event.relays.text = group;
      event.duration_s = draft.draw_choice({draft.draw_value(0.05, 3), draft.draw_value(3, 60)});
      at_s += *event.duration_s + draft.draw_value(0.05, 15);
    }
  }
}

void add_repeated_server_faults(ScenarioDraft& draft, double start_s, double end_s) {
  // A restarted server needs this long before the next of its role may fail within the budget.
  constexpr double recovery_s = 8;
  for (const Role role : server_roles) {
    for (double at_s = start_s + draft.draw_value(0, 15); at_s + 0.1 < end_s;) {
      ScenarioEvent& event = add_node_fault(draft, role, at_s);
      event.duration_s = draft.draw_value(0.05, std::min(12.0, end_s - at_s));
      at_s += *event.duration_s + recovery_s + draft.draw_value(0, 10);
    }
  }
}

ScenarioEvent& add_power_loss(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& event = draft.add_event(EventType::crash, at_s);
  for (const Role role : server_roles) {
    event.nodes.push_back({role, NodeSelector::Kind::all});
  }
  return event;
}

void add_blackout(ScenarioDraft& draft, double at_s) {
  add_random_relay_fault(draft, EventType::crash, at_s - draft.draw_value(0, 0.2),
                         get_fault_budget(draft.get_grid()));
  if (draft.draw_bernoulli(0.5)) {
    draft.add_event(EventType::isolate, at_s).relays.text = "all";
  } else {
    add_power_loss(draft, at_s);
  }
}

void add_lossy_network(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& event = draft.add_event(EventType::network, at_s);
  event.loss_percent = draft.draw_choice({max_loss_percent, draft.draw_value(0, max_loss_percent)});
  event.duplicate_percent = draft.draw_value(0, 5);
  event.delay_ms = draft.draw_choice({max_delay_ms, draft.draw_value(0, max_delay_ms)});
  event.jitter_ms = draft.draw_value(0, max_delay_ms - event.delay_ms);
}

void add_worst_network(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& event = draft.add_event(EventType::network, at_s);
  event.loss_percent = max_loss_percent;
  event.duplicate_percent = draft.draw_choice({0, 5});
  event.jitter_ms = draft.draw_choice({0.0, 0.0, max_delay_ms / 2, max_delay_ms});
  event.delay_ms = max_delay_ms - event.jitter_ms;
}

void add_report_storm(ScenarioDraft& draft, double at_s) {
  draft.add_event(EventType::report_storm, at_s).factor = 10;
}

void add_sensor_fault(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& event = draft.add_event(EventType::sensor_fault, at_s);
  event.relays.text = "random:1";
  std::tie(event.state, event.magnitude) =
      draft.draw_choice({std::pair(SensorState::stuck, draft.draw_value(-3, 0.5)),
                         std::pair(SensorState::drifting, draft.draw_value(-0.05, 0.05)),
                         std::pair(SensorState::drifting, draft.draw_value(-2, -0.05)),
                         std::pair(SensorState::noisy, draft.draw_value(0.02, 2))});
  event.duration_s = draft.draw_value(5, 60);
}

void add_price_change(ScenarioDraft& draft, double at_s) {
  const std::size_t relay_count = draft.get_grid().feeders.size();
  const std::size_t count = draft.draw_count(1, relay_count / 10);
  const std::size_t first_rank = draft.draw_count(1, relay_count / 2);
  ScenarioEvent& event = draft.add_event(EventType::set_price, at_s);
  event.relays.text =
      draft.draw_choice({fmt::format("rank:1-{}", count),
                         fmt::format("rank:{}-{}", first_rank, first_rank + count - 1)});
  event.continuity_price = draft.draw_choice({0.0, draft.draw_feeder().continuity_price + 0.5});
}

}  // namespace zomara
