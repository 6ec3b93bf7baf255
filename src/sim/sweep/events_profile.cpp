#include "sim/sweep/events_profile.hpp"

#include <algorithm>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/measurement_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// `low_mw` and `high_mw` are for the built-in grid.
double draw_scaled_mw(ScenarioDraft& draft, double low_mw, double high_mw) {
  return draft.draw_value(scale_mw(draft.get_grid(), low_mw), scale_mw(draft.get_grid(), high_mw));
}

/// The imbalance that moves frequency by `deviation_pu` in `duration_s`, with no governor.
double get_imbalance_mw(const Scenario& scenario, double deviation_pu, double duration_s) {
  return ScenarioDraft::round_value(2 * get_kinetic_energy_mw_s(scenario) * deviation_pu /
                                    duration_s);
}

void add_power_step(ScenarioDraft& draft, EventType type, double at_s, BusId bus, double mw) {
  ScenarioEvent& event = draft.add_event(type, at_s);
  event.substation = bus;
  event.mw = ScenarioDraft::round_value(mw);
}

void add_last_loss(ScenarioDraft& draft, double at_s) {
  add_loss(draft, at_s,
           {.minimum_mw = scale_mw(draft.get_grid(), draft.draw_choice({10, 40, 100}))});
  draft.end_after_loss(at_s);
}

/// Loses `total_mw` in equal steps at up to three buses. Returns the time of the last step.
double add_generation_ramp(ScenarioDraft& draft, double start_s, double total_mw) {
  const double duration_s = draft.draw_choice(
      {draft.draw_value(1, 5), draft.draw_value(5, 20), draft.draw_value(20, 60)});
  const double interval_s = draft.draw_choice({0.05, 0.1, 0.25});
  const std::array buses = {draft.draw_bus(), draft.draw_bus(), draft.draw_bus()};
  const std::size_t bus_count = draft.draw_count(1, buses.size());
  const int step_count = static_cast<int>(duration_s / interval_s) + 1;
  for (int step = 0; step < step_count; ++step) {
    add_power_step(draft, EventType::generation_loss, start_s + step * interval_s,
                   buses[step % bus_count], std::max(0.001, total_mw / step_count));
  }
  return draft.scenario.events.back().at_s;
}

void add_ramp(ScenarioDraft& draft, double start_s) {
  draft.end_after_loss(add_generation_ramp(draft, start_s, draw_scaled_mw(draft, 20, 150)));
  draft.scenario.duration_s += draft.draw_choice({0, 15});
}

void add_ramp_then_trip(ScenarioDraft& draft, double start_s) {
  const double end_s = add_generation_ramp(draft, start_s, draw_scaled_mw(draft, 10, 70));
  add_last_loss(draft,
                end_s + draft.draw_choice({draft.draw_value(0, 0.5), draft.draw_value(0.5, 6)}));
}

void add_load_loss_then_trip(ScenarioDraft& draft, double start_s) {
  const double delay_s = draft.draw_value(0, 1.99);
  add_last_loss(draft, start_s + delay_s);
  const double mw =
      std::min(draw_scaled_mw(draft, 10, 70), get_imbalance_mw(draft.scenario, 0.016, delay_s));
  add_power_step(draft, EventType::load_step, start_s, draft.draw_bus(), -mw);
}

/// A relay cannot foresee the step, so it is small enough for the governors to absorb.
void add_trip_then_load_step(ScenarioDraft& draft, double start_s) {
  add_last_loss(draft, start_s);
  const double delay_s = draft.draw_choice({draft.draw_value(0, 0.2), draft.draw_value(0.2, 1.99)});
  double mw = draw_scaled_mw(draft, 6, 25);
  mw *= draft.draw_choice({-1, 1});
  add_power_step(draft, EventType::load_step, start_s + delay_s, draft.draw_bus(), mw);
}

void add_autoreclose_alone(ScenarioDraft& draft, double start_s) {
  draft.end_after_loss(add_autoreclose(draft, start_s) + 5);
}

void add_autoreclose_then_trip(ScenarioDraft& draft, double start_s) {
  const double return_s = add_autoreclose(draft, start_s);
  add_last_loss(draft, return_s + draft.draw_value(0, 5));
}

/// Inverters stop in a line fault, and `returning_share` of their output returns within 1.5 s.
/// With no shed and a full return, frequency falls by at most `max_deviation_pu`.
void add_cessation(ScenarioDraft& draft, double start_s, double returning_share,
                   double max_deviation_pu = 0.011) {
  ScenarioEvent& sag = add_line_fault(draft, start_s);
  sag.voltage_pu = draft.draw_value(0.2, 0.85);
  const BusId bus = sag.substation;
  const double loss_s = sag.at_s + draft.draw_value(0, 0.03);
  const double first_delay_s = draft.draw_value(*sag.duration_s, 1.2);
  const double last_delay_s = draft.draw_value(first_delay_s, 1.49);
  const int step_count = draft.draw_choice({1, 5, 10});
  const double mean_delay_s = (first_delay_s + last_delay_s) / 2;
  const double mw = std::min(draw_scaled_mw(draft, 15, 150),
                             get_imbalance_mw(draft.scenario, max_deviation_pu, mean_delay_s));
  add_power_step(draft, EventType::generation_loss, loss_s, bus, mw);
  for (int step = 0; step < step_count && returning_share > 0; ++step) {
    const double delay_s = std::lerp(first_delay_s, last_delay_s, (step + 0.5) / step_count);
    add_power_step(draft, EventType::load_step, loss_s + delay_s, bus,
                   -returning_share * mw / step_count);
  }
  draft.end_after_loss(loss_s + 5);
}

void add_momentary_cessation(ScenarioDraft& draft, double start_s) {
  add_cessation(draft, start_s, 1);
}

void add_lasting_cessation(ScenarioDraft& draft, double start_s) {
  add_cessation(draft, start_s, draft.draw_choice({0.0, draft.draw_value(0.2, 0.8)}));
}

void add_interruption_alone(ScenarioDraft& draft, double start_s) {
  draft.scenario.duration_s =
      std::ceil(start_s + *add_supply_interruption(draft, start_s).duration_s + 5);
}

/// The two do not overlap: a substation without supply must stay closed, which breaks the order.
void add_interruption_then_trip(ScenarioDraft& draft, double start_s) {
  const double end_s = start_s + *add_supply_interruption(draft, start_s).duration_s;
  add_last_loss(draft, end_s + draft.draw_value(0.3, 4));
}

void add_dropout_during_loss(ScenarioDraft& draft, double start_s) {
  add_last_loss(draft, start_s);
  add_dropout(draft, start_s + draft.draw_value(-0.1, 0.3), 0.5);
}

void add_interruption_during_loss(ScenarioDraft& draft, double start_s) {
  add_last_loss(draft, start_s);
  add_supply_interruption(draft, start_s + draft.draw_value(-0.3, 1));
}

void add_trip_then_large_load_step(ScenarioDraft& draft, double start_s) {
  add_last_loss(draft, start_s);
  const double delay_s = draft.draw_value(0, 1.99);
  double mw = draw_scaled_mw(draft, 25, 70);
  mw *= draft.draw_choice({-1, 1});
  add_power_step(draft, EventType::load_step, start_s + delay_s, draft.draw_bus(), mw);
}

void add_deep_cessation(ScenarioDraft& draft, double start_s) {
  add_cessation(draft, start_s, 1, 0.025);
}

void add_outage_during_shed(ScenarioDraft& draft, double start_s) {
  add_loss(draft, start_s, {get_blackout_loss_mw(draft.get_grid())});
  draft.end_after_loss(start_s);
  add_blackout(draft, start_s + draft.draw_value(0, 0.5));
}

/// The smallest loss for which the cut is promised with no network.
void add_smallest_loss_in_blackout(ScenarioDraft& draft, double start_s) {
  add_blackout(draft, start_s - draft.draw_value(0, 1));
  const double mw = draw_scaled_mw(draft, 40, 42);
  add_power_step(draft, EventType::generation_loss, start_s, draft.draw_bus(), mw);
  draft.end_after_loss(start_s);
}

}  // namespace

double add_autoreclose(ScenarioDraft& draft, double at_s) {
  const double dead_time_s = draft.draw_choice({draft.draw_value(0.2, 1), draft.draw_value(1, 3)});
  const double mw =
      std::min(draw_scaled_mw(draft, 6, 70), get_imbalance_mw(draft.scenario, 0.016, dead_time_s));
  const BusId bus = draft.draw_feeder().bus;
  add_power_step(draft, EventType::load_step, at_s, bus, -mw);
  add_power_step(draft, EventType::load_step, at_s + dead_time_s, bus, mw);
  return at_s + dead_time_s;
}

void draw_events(ScenarioDraft& draft) {
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  draw_plant_settings(draft);
  draw_family(draft, {{"ramp", add_ramp},
                      {"ramp_then_trip", add_ramp_then_trip},
                      {"load_loss_then_trip", add_load_loss_then_trip},
                      {"trip_then_load_step", add_trip_then_load_step},
                      {"autoreclose", add_autoreclose_alone},
                      {"autoreclose_then_trip", add_autoreclose_then_trip},
                      {"momentary_cessation", add_momentary_cessation},
                      {"lasting_cessation", add_lasting_cessation},
                      {"interruption", add_interruption_alone},
                      {"interruption_then_trip", add_interruption_then_trip},
                      {"dropout_during_loss", add_dropout_during_loss}});
}

void draw_extreme_events(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  draw_family(draft, {{"interruption_during_loss", add_interruption_during_loss},
                      {"trip_then_large_load_step", add_trip_then_large_load_step},
                      {"deep_cessation", add_deep_cessation},
                      {"outage_during_shed", add_outage_during_shed},
                      {"smallest_loss_in_blackout", add_smallest_loss_in_blackout}});
}

void draw_events_with_faults(ScenarioDraft& draft) {
  draw_events(draft);
  const auto get_step_mw = [&](const ScenarioEvent& event) {
    return event.type == EventType::unit_trip ? draft.scenario.plant.output_mw[to_index(event.unit)]
                                              : event.mw;
  };
  std::vector<ScenarioEvent> events = draft.scenario.events;
  draft.random.shuffle(events);  // The steps of a ramp are equal.
  const ScenarioEvent largest = std::ranges::max(events, {}, get_step_mw);
  add_incident_relay_faults(draft, largest.at_s, get_step_mw(largest));
  if (draft.draw_bernoulli(0.5)) {
    add_incident_server_faults(draft, largest.at_s);
  }
  if (draft.draw_bernoulli(0.5)) {
    add_lossy_network(draft, draft.draw_value(0, largest.at_s));
  }
  if (draft.draw_bernoulli(0.2)) {
    add_report_storm(draft, draft.draw_value(0, largest.at_s));
  }
}

}  // namespace zomara
