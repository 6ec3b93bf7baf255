#include "sim/sweep/scripted_profile.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/round_events.hpp"

namespace zomara {
namespace {

// Each of these adds one sequence of events from `start_s`.

void add_two_losses(ScenarioDraft& draft, double start_s) {
  const double second_s = start_s + draft.draw_choice({0.0, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 2.0, 3.0,
                                                       5.0, 9.0, 10.0, 11.0, 15.0});
  if (draft.draw_bernoulli(0.7)) {
    add_loss_with_faults(draft, start_s);
    add_round_loss(draft, second_s);
  } else {
    add_round_loss(draft, start_s);
    add_loss_with_faults(draft, second_s);
  }
}

/// Four or five losses 8 s apart form an incident that outlasts its first table.
void add_cascade(ScenarioDraft& draft, double start_s) {
  const double interval_s = draft.draw_choice({0.5, 1.0, 2.0, 2.0, 3.0, 5.0, 8.0, 12.0});
  const int loss_count = draft.draw_choice({3, 3, 4, 5});
  // These change the dispatch, so the first loss is drawn after them.
  for (int index = 1; index < loss_count; ++index) {
    add_loss(draft, start_s + index * interval_s,
             {.maximum_mw = get_generation_mw(draft.scenario) / 5 / (loss_count - 1)});
  }
  add_loss_with_faults(draft, start_s);
  draft.end_after_loss(start_s + (loss_count - 1) * interval_s);
}

/// Little inertia is left, so the governors overshoot and frequency swings for tens of seconds.
void add_trips_of_largest_units(ScenarioDraft& draft, double start_s) {
  const double interval_s = draft.draw_choice({0.5, 1.0, 2.0});
  add_largest_trips(draft, start_s, interval_s, draft.draw_count(2, 3));
  add_faults(draft, start_s, get_largest_unit_mw(draft.get_grid()), start_s);
}

/// The outage is around the 25 to 30 s at which tables expire.
double draw_outage_s(ScenarioDraft& draft) {
  return draft.draw_choice({10, 20, 24, 26, 27, 28, 29, 30, 31, 35});
}

void add_loss_after_relay_outage(ScenarioDraft& draft, double start_s) {
  add_loss_with_faults(draft, start_s + draw_outage_s(draft), start_s);
}

/// The budget applies at each instant, so other relays may fail as soon as the first ones heal.
void add_loss_after_rolling_faults(ScenarioDraft& draft, double start_s) {
  const double outage_s = draft.draw_choice({1.0, 3.0, 5.0, draw_outage_s(draft)});
  for (const std::string& group : draw_relay_groups(draft, get_largest_unit_mw(draft.get_grid()))) {
    ScenarioEvent& event = add_node_fault(draft, Role::relay, start_s);
    event.relays.text = group;
    event.duration_s = outage_s;
  }
  const double fault_s = start_s + outage_s + draft.draw_choice({0.5, 1.0, 2.0, 3.0});
  add_loss_with_faults(draft, fault_s + draft.draw_choice({0.0, 0.1, 1.0}), fault_s);
}

/// The first concentrator misses the onset, and later serves some relays alone.
void add_loss_between_concentrator_faults(ScenarioDraft& draft, double start_s) {
  const double loss_s = start_s + 2;
  add_node_fault(draft, Role::concentrator, start_s).duration_s =
      draft.draw_choice({1.9, 2.0, 2.1, 3.0});
  add_node_fault(draft, Role::concentrator, loss_s + draft.draw_choice({4, 6}));
  add_round_loss(draft, loss_s);
  if (draft.draw_bernoulli(0.3)) {
    add_round_loss(draft, loss_s + draft.draw_choice({4, 6, 7}));
  }
}

/// The promises combine a wide-area outage only with random relay crashes and a large loss.
void add_loss_in_blackout(ScenarioDraft& draft, double start_s) {
  const double loss_s =
      start_s + draft.draw_choice({0.0, 0.1, 1.0, 5.0, draw_outage_s(draft), draw_outage_s(draft)});
  add_random_relay_fault(draft, EventType::crash, draft.draw_choice({start_s, loss_s}),
                         get_fault_budget(draft.get_grid()));
  ScenarioEvent& outage = add_power_loss(draft, start_s);
  outage.type = draft.draw_choice({EventType::crash, EventType::pause, EventType::isolate});
  if (outage.type == EventType::isolate) {
    outage.nodes.clear();
    outage.relays.text = "all";
  }
  if (draft.draw_bernoulli(0.4)) {
    outage.duration_s =
        ScenarioDraft::round_value(loss_s - start_s + draft.draw_choice({0.2, 0.5, 1.0, 2.0, 5.0}));
  }
  const double minimum_mw = get_blackout_loss_mw(draft.get_grid());
  add_round_loss(draft, loss_s, minimum_mw);
  if (draft.draw_bernoulli(0.2)) {
    add_round_loss(draft, loss_s + 2, minimum_mw);
  }
}

/// A new ranking becomes active a little over 30 s after the change.
void add_loss_after_price_change(ScenarioDraft& draft, double start_s) {
  add_price_change(draft, start_s);
  add_loss_with_faults(draft, start_s + draft.draw_choice({0, 1, 5, 30, 31, 32, 33, 36}));
}

void add_loss_after_manual_shed(ScenarioDraft& draft, double start_s) {
  add_round_manual_shed(draft, start_s);
  add_loss_with_faults(draft, start_s + draft.draw_choice({0.0, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0}));
}

void add_manual_shed_between_losses(ScenarioDraft& draft, double start_s) {
  add_loss_with_faults(draft, start_s);
  add_round_manual_shed(draft, start_s + draft.draw_choice({0.5, 1.0, 3.0, 4.0}));
  add_round_loss(draft, start_s + draft.draw_choice({5, 7, 9}));
}

void add_loss_during_restore(ScenarioDraft& draft, double start_s) {
  const double restore_s = start_s + draft.draw_choice({35, 40});
  add_round_loss(draft, start_s);
  draft.add_event(EventType::restore, start_s + draft.draw_choice({0, 5, 30}));
  draft.add_event(EventType::restore, restore_s);
  const double loss_s = restore_s + draft.draw_choice({0, 1, 2, 3, 5, 10, 20});
  // Relays that fail early in the restore keep a table that omits the reclosed feeders.
  add_loss_with_faults(
      draft, loss_s,
      draft.draw_bernoulli(0.3) ? restore_s + 1 : loss_s + draw_fault_offset_s(draft));
}

void add_loss_after_load_ramp(ScenarioDraft& draft, double start_s) {
  const double duration_s = draft.draw_choice({10, 20, 30});
  add_loss_with_faults(draft, start_s + duration_s + draft.draw_choice({-5.0, 0.0, 0.5}));
  add_cheapest_load_ramp(draft, start_s, duration_s, draft.draw_choice({0.7, 1.35}));
}

void add_loss_after_unit_start(ScenarioDraft& draft, double start_s) {
  add_loss_with_faults(draft, start_s + draft.draw_choice({0, 1, 2, 5, 10, 12}));
  add_unit_start(draft, start_s);
}

void add_loss_near_line_fault(ScenarioDraft& draft, double start_s) {
  const double loss_s = start_s + 1;
  add_round_line_fault(
      draft, loss_s + draft.draw_choice({-1.0, -0.5, -0.2, -0.1, -0.05, 0.0, 0.0, 0.1, 0.5, 2.0}));
  add_loss_with_faults(draft, loss_s);
}

/// Line faults in quick succession, as when a line recloses onto a fault, and load switching.
void add_disturbances_without_loss(ScenarioDraft& draft, double start_s) {
  const double interval_s = draft.draw_choice({0.1, 0.3, 0.5, 1.0, 2.0});
  const int line_fault_count = draft.draw_choice({2, 3, 5, 10});
  for (int index = 0; index < line_fault_count; ++index) {
    add_round_line_fault(draft, start_s + index * interval_s);
  }
  ScenarioEvent& step =
      draft.add_event(EventType::load_step, start_s + draft.draw_choice({0, 1, 2}));
  step.substation = draft.draw_bus();
  step.mw = get_max_switching_mw(draft.get_grid()) * draft.draw_choice({-1.0, 0.4, 1.0});
  draft.scenario.duration_s = std::ceil(start_s + line_fault_count * interval_s + 4);
}

/// The sizes at which a promise begins or changes, with the noisiest sensors.
void add_loss_at_threshold(ScenarioDraft& draft, double start_s) {
  const double loss_mw = ScenarioDraft::round_value(
      scale_mw(draft.get_grid(), draft.draw_choice({5, 10, 10, 30, 40, 40})));
  set_if_default(draft.scenario.plant, &PlantSettings::frequency_noise_hz, 0.003);
  ScenarioEvent& loss = draft.add_event(EventType::generation_loss, start_s);
  loss.substation = draft.draw_bus();
  loss.mw = loss_mw;
  draft.end_after_loss(start_s);
  add_faults(draft, start_s, loss_mw, start_s + draw_fault_offset_s(draft));
}

void add_single_loss(ScenarioDraft& draft, double start_s) { add_loss_with_faults(draft, start_s); }

void draw_extreme_plant(ScenarioDraft& draft) {
  PlantSettings& plant = draft.scenario.plant;
  set_if_default(plant, &PlantSettings::frequency_noise_hz,
                 draft.draw_choice({0.0, 0.002, 0.003, 0.003}));
  set_if_default(plant, &PlantSettings::load_voltage_exponent,
                 draft.draw_choice({0.5, 1.0, 1.5, 2.0}));
  set_if_default(plant, &PlantSettings::model_error, draft.draw_choice({0, 1, 1, 1}));
  set_if_default(plant, &PlantSettings::voltage_noise_pu, draft.draw_choice({0.0, 0.001}));
}

}  // namespace

void draw_scripted(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  if (draft.draw_bernoulli(0.4)) {
    draw_extreme_plant(draft);
  }
  const auto add_sequence = draft.draw_choice(
      {add_single_loss, add_single_loss, add_two_losses, add_two_losses, add_cascade,
       add_loss_after_relay_outage, add_loss_in_blackout, add_loss_after_price_change,
       add_loss_after_manual_shed, add_loss_during_restore, add_loss_after_load_ramp,
       add_loss_after_unit_start, add_loss_near_line_fault, add_loss_after_rolling_faults,
       add_disturbances_without_loss, add_loss_at_threshold, add_trips_of_largest_units,
       add_loss_between_concentrator_faults, add_manual_shed_between_losses});
  add_sequence(draft, draft.draw_choice({0, 1, 2, 3, 5}));
  // A late swing of frequency can leave the band, or cause an opening, after the incident.
  draft.scenario.duration_s += draft.draw_choice({0, 0, 15});
  make_isolation_two_way(draft.scenario);
}

}  // namespace zomara
