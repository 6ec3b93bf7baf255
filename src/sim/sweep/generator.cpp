#include "sim/sweep/generator.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "common/input/system_options.hpp"
#include "common/input/toml_table.hpp"
#include "sim/plant/plant.hpp"
#include "sim/scenario/assignments.hpp"
#include "sim/sweep/batteries_profile.hpp"
#include "sim/sweep/corner_cases_profile.hpp"
#include "sim/sweep/cut_off_profile.hpp"
#include "sim/sweep/events_profile.hpp"
#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/faulty_inputs_profile.hpp"
#include "sim/sweep/imitations_profile.hpp"
#include "sim/sweep/links_profile.hpp"
#include "sim/sweep/measurement_draws.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/scripted_profile.hpp"
#include "sim/sweep/short_circuits_profile.hpp"
#include "sim/sweep/splits_profile.hpp"
#include "sim/sweep/stress_profile.hpp"
#include "sim/sweep/substations_profile.hpp"

namespace zomara {
namespace {

/// The conditions that the fault budget allows besides failed relays.
void add_background_conditions(ScenarioDraft& draft, double loss_s) {
  if (draft.draw_bernoulli(0.6)) {
    add_load_swings(draft, 0, loss_s / 2);
  }
  if (draft.draw_bernoulli(0.3)) {
    add_lossy_network(draft, draft.draw_value(0, loss_s));
  }
  if (draft.draw_bernoulli(0.1)) {
    add_report_storm(draft, loss_s - draft.draw_value(0, 4));
  }
}

/// Returns the time of the last loss.
double add_later_losses(ScenarioDraft& draft, double loss_s) {
  if (draft.draw_bernoulli(0.25)) {
    loss_s += draft.draw_choice({draft.draw_value(0.2, 2), draft.draw_value(2, 10)});
    add_loss(draft, loss_s, {});
  }
  if (draft.draw_bernoulli(0.08)) {
    loss_s += draft.draw_value(10.2, 35);
    add_loss(draft, loss_s, {});
  }
  return loss_s;
}

void move_losses_to_sample_instants(Scenario& scenario) {
  for (ScenarioEvent& event : scenario.events) {
    if (event.is_loss()) {
      event.at_s = to_seconds(from_seconds(event.at_s) / sample_period * sample_period);
    }
  }
}

void draw_protection(ScenarioDraft& draft) {
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  draw_plant_settings(draft);
  const double loss_s =
      draft.draw_bernoulli(0.7)
          ? draft.draw_value(2, 4)
          : draft.draw_choice({draft.draw_value(10, 20), draft.draw_value(35, 38)});
  const double loss_mw = add_loss(draft, loss_s,
                                  {.unitless_probability = 0.25,
                                   .recent_start_probability = 0.08,
                                   .look_alike_probability = 0.2});
  draft.end_after_loss(add_later_losses(draft, loss_s));
  if (draft.draw_bernoulli(0.1)) {
    add_line_fault(draft, loss_s);
  }
  if (loss_s >= 10 && draft.draw_bernoulli(0.3)) {
    add_exporting_feeders(draft, loss_s - draft.draw_value(0, 4));
  }
  if (draft.draw_bernoulli(loss_s >= 35 ? 0.5 : 0.1)) {
    // A new ranking becomes active a little over 30 s after the change.
    add_price_change(draft, loss_s - (loss_s >= 35 ? 32 : 0) + draft.draw_value(-3, 2));
  }
  add_background_conditions(draft, loss_s);
  if (draft.draw_bernoulli(0.9)) {
    add_incident_relay_faults(draft, loss_s, loss_mw);
  }
  if (draft.draw_bernoulli(0.3)) {
    add_incident_server_faults(draft, loss_s);
  }
  if (draft.draw_bernoulli(1.0 / 3)) {
    draft.scenario.max_relay_lag_ms = draft.draw_value(5, 30);
  }
  if (draft.draw_bernoulli(0.1)) {
    move_losses_to_sample_instants(draft.scenario);
  }
}

void draw_blackout(ScenarioDraft& draft) {
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  draw_plant_settings(draft);
  const double loss_s = draft.draw_value(2, 4);
  add_loss(draft, loss_s,
           {.minimum_mw = get_blackout_loss_mw(draft.get_grid()), .look_alike_probability = 0.2});
  draft.end_after_loss(loss_s);
  add_load_swings(draft, 0, 0);
  add_blackout(draft, loss_s - draft.draw_value(0.01, 0.5));
}

/// Every table has expired before the loss.
void draw_fallback(ScenarioDraft& draft) {
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  draw_plant_settings(draft);
  if (draft.draw_bernoulli(0.5)) {
    draft.add_event(EventType::isolate, 0).relays.text = "all";
  } else {
    add_power_loss(draft, 0);
  }
  const double loss_s = table_max_age_s + draft.draw_value(0.5, 1.5);
  const double minimum_mw = draft.draw_choice({0.0, scale_mw(draft.get_grid(), relief_loss_mw)});
  const double loss_mw = add_loss(draft, loss_s, {minimum_mw});
  // Frequency can go on rising or falling for longer than an adaptive shed needs to recover.
  draft.end_after_loss(loss_s + loss_recovery_s);
  add_load_swings(draft, 0, loss_s / 2);
  if (draft.draw_bernoulli(0.1)) {
    add_line_fault(draft, loss_s + draft.draw_value(0, 1));
  }
  if (draft.draw_bernoulli(0.7)) {
    add_incident_relay_faults(draft, loss_s, loss_mw);
  }
}

void draw_line_outage(ScenarioDraft& draft) {
  draw_protection(draft);
  if (const std::size_t line_count = draft.get_grid().lines.size(); line_count > 0) {
    draft.scenario.plant.open_lines.push_back(draft.random.draw_index(line_count));
  }
}

void draw_quiet(ScenarioDraft& draft) {
  constexpr double duration_s = 300;
  constexpr int line_fault_count = 4;
  const double max_step_mw = get_max_switching_mw(draft.get_grid());
  draft.scenario.duration_s = duration_s;
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  draw_plant_settings(draft);
  add_load_swings(draft, 0, duration_s / 3, true);
  for (int count = 0; count < line_fault_count; ++count) {
    add_line_fault(draft, draft.draw_value(1, duration_s - 2));
  }
  double switched_mw = 0;
  for (double at_s = draft.draw_value(1, 20); at_s < duration_s;) {
    ScenarioEvent& step = draft.add_event(EventType::load_step, at_s);
    step.substation = draft.draw_bus();
    step.mw = (switched_mw > 0 ? -1 : 1) *
              draft.draw_choice({max_step_mw, draft.draw_value(0, max_step_mw)});
    switched_mw += step.mw;
    at_s += draft.draw_value(10, 30);
    if (at_s < duration_s - 10 && draft.draw_bernoulli(0.15)) {
      at_s = add_autoreclose(draft, at_s) + 10;
    }
  }
  add_measurement_disturbances(draft);
  if (draft.draw_bernoulli(0.5)) {
    add_sensor_fault(draft, draft.draw_value(0, duration_s - 60));
  }
}

void add_operator_commands(ScenarioDraft& draft, double loss_s) {
  if (draft.draw_bernoulli(0.4)) {
    add_price_change(draft, draft.draw_value(0, loss_s + 10));
  }
  if (draft.draw_bernoulli(0.3)) {
    const double mw = draft.draw_value(0.002, 0.015) * get_generation_mw(draft.scenario);
    draft.add_event(EventType::manual_shed, loss_s + draft.draw_value(12, 30)).mw = mw;
  }
  if (draft.draw_bernoulli(0.5)) {
    draft.add_event(EventType::restore, loss_s + draft.draw_value(1, 33));
  }
  draft.add_event(EventType::restore, loss_s + draft.draw_value(33, 42));
}

/// With every server down, no request can be committed, and its 35 s are not promised.
void postpone_price_changes(Scenario& scenario, double start_s, double end_s) {
  for (ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::set_price && start_s < event.at_s && event.at_s < end_s) {
      event.at_s = ScenarioDraft::round_value(end_s);
    }
  }
}

void draw_faults(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  const double loss_s = draft.draw_value(2, 12);
  const bool has_restore = draft.draw_bernoulli(0.5);
  const double duration_s = std::ceil(loss_s + (has_restore ? 58 : 12));
  draft.scenario.duration_s = duration_s;
  add_loss(draft, loss_s, {get_blackout_loss_mw(draft.get_grid())});
  add_background_conditions(draft, loss_s);
  if (draft.draw_bernoulli(0.4)) {
    add_report_storm(draft, draft.draw_value(0, loss_s));
  }
  if (has_restore) {
    add_operator_commands(draft, loss_s);
  }
  add_repeated_relay_faults(draft);
  if (draft.draw_bernoulli(0.15)) {
    // It follows the cut, because the promises combine it only with random relay crashes.
    const double start_s = draft.draw_choice(
        {loss_s + draft.draw_value(0.5, 3), draft.draw_value(loss_s + 3, duration_s)});
    const double outage_s = draft.draw_value(0.5, 8);
    add_repeated_server_faults(draft, 0, start_s - 5);
    add_power_loss(draft, start_s).duration_s = outage_s;
    postpone_price_changes(draft.scenario, start_s - 1, start_s + outage_s + 4);
    add_repeated_server_faults(draft, start_s + outage_s + 15, duration_s);
  } else {
    add_repeated_server_faults(draft, 0, duration_s);
  }
}

void add_relief_relay_faults(ScenarioDraft& draft, Profile profile, double loss_s) {
  const std::size_t budget = get_fault_budget(draft.get_grid());
  if (profile == Profile::relief_cheapest && budget > 0) {
    draft.add_event(EventType::crash, loss_s).relays.text = fmt::format("rank:1-{}", budget);
  } else if (profile == Profile::relief_pause && budget > 0) {
    ScenarioEvent& pause = draft.add_event(EventType::pause, loss_s + draft.draw_value(0.03, 0.12));
    pause.relays.text = fmt::format("random:{}", budget);
    pause.duration_s = draft.draw_value(0.2, 5);
  } else if (profile == Profile::relief_blackout) {
    add_blackout(draft, loss_s - draft.draw_value(0.01, 0.5));
  } else {
    add_random_relay_fault(draft, EventType::crash, loss_s, (budget + 2) / 3);
    add_random_relay_fault(draft, EventType::pause, loss_s, (budget + 1) / 3);
    add_random_relay_fault(draft, EventType::isolate, loss_s, budget / 3);
  }
}

void add_relief_wide_area_faults(ScenarioDraft& draft, Profile profile, double loss_s) {
  if (profile == Profile::relief_storm || profile == Profile::relief_servers) {
    add_report_storm(draft, 0);
  }
  if (profile == Profile::relief_servers) {
    const std::uint32_t concentrator =
        draft.random.draw_index(draft.scenario.server_counts.concentrator_count);
    draft.add_event(EventType::crash, loss_s).nodes = {
        {Role::store, NodeSelector::Kind::leader},
        {Role::coordinator, NodeSelector::Kind::leader},
        {Role::concentrator, NodeSelector::Kind::index, concentrator}};
  } else if (profile == Profile::relief_lossy) {
    ScenarioEvent& network = draft.add_event(EventType::network, 0);
    network.loss_percent = 5;
    network.delay_ms = 20;
  } else if (profile == Profile::relief_latency) {
    draft.add_event(EventType::network, 0).delay_ms = 50;
  }
}

void draw_relief(ScenarioDraft& draft, Profile profile) {
  const LossDistribution distribution{scale_mw(draft.get_grid(), relief_loss_mw)};
  draw_dispatch(draft, 0);
  const double loss_s = draft.draw_value(1.5, 2.5);
  add_loss(draft, loss_s, distribution);
  draft.end_after_loss(loss_s);
  if (profile == Profile::relief_second) {
    add_loss(draft, loss_s + 2, distribution);
    draft.end_after_loss(loss_s + 2);
  }
  add_load_swings(draft, 0, 0);
  add_relief_relay_faults(draft, profile, loss_s);
  add_relief_wide_area_faults(draft, profile, loss_s);
}

void draw_steady(ScenarioDraft& draft) {
  draft.scenario.duration_s = 15;
  draw_dispatch(draft, 0);
  add_load_swings(draft, 0, 0);
}

void draw_profile(ScenarioDraft& draft, Profile profile) {
  switch (profile) {
    case Profile::protection:
      return draw_protection(draft);
    case Profile::blackout:
      return draw_blackout(draft);
    case Profile::quiet:
      return draw_quiet(draft);
    case Profile::faults:
      return draw_faults(draft);
    case Profile::steady:
      return draw_steady(draft);
    case Profile::stress:
      return draw_stress(draft);
    case Profile::scripted:
      return draw_scripted(draft);
    case Profile::events:
      return draw_events(draft);
    case Profile::events_faults:
      return draw_events_with_faults(draft);
    case Profile::corner_cases:
      return draw_corner_case(draft);
    case Profile::line_outage:
      return draw_line_outage(draft);
    case Profile::events_extreme:
      return draw_extreme_events(draft);
    case Profile::imitations:
      return draw_imitation(draft);
    case Profile::fallback:
      return draw_fallback(draft);
    case Profile::cut_off:
      return draw_cut_off(draft);
    case Profile::substations:
      return draw_substations(draft);
    case Profile::short_circuits:
      return draw_short_circuits(draft);
    case Profile::splits:
      return draw_splits(draft);
    case Profile::links:
      return draw_links(draft, 256);
    case Profile::links_slow:
      return draw_links(draft, 64);
    case Profile::batteries:
      return draw_batteries(draft);
    case Profile::faulty_inputs:
      return draw_faulty_inputs(draft);
    default:
      return draw_relief(draft, profile);
  }
}

}  // namespace

Profile parse_profile(std::string_view name) {
  const auto* match = std::ranges::find(profile_names, name);
  if (match == profile_names.end()) {
    throw InputError("profile must be one of {}, got \"{}\"", fmt::join(profile_names, ", "), name);
  }
  return to_id<Profile>(match - profile_names.begin());
}

Scenario make_base_scenario(const SystemUnderTest& system) {
  std::string text = format_assignments(system.assignments);
  if (text.find("nominal_hz") == std::string::npos) {
    text += fmt::format("system.nominal_hz = {}\n", read_grid_nominal_hz(system.grid_directory));
  }
  text += fmt::format("duration_s = 1\nscheme = {}\n", quote_toml_string(system.scheme));
  if (!system.grid_directory.empty()) {
    text += fmt::format("grid = {}\n", quote_toml_string(system.grid_directory.string()));
  }
  if (system.relay_count != 0) {
    text += fmt::format("relay_count = {}\n", system.relay_count);
  }
  try {
    return parse_scenario(text, "options");
  } catch (const InputError& error) {
    // The user never saw `text`, so its line number is dropped.
    const std::string_view message = error.what();
    throw InputError("bad option{}", message.substr(message.find(':')));
  }
}

Scenario generate_scenario(Profile profile, const Scenario& base, std::uint64_t seed) {
  constexpr std::uint64_t first_stream = 0x53ee9;
  constexpr int max_draw_count = 100;
  const std::string name = fmt::format("{}-{}.toml", profile_names.at(to_index(profile)), seed);
  ScenarioDraft draft{base, Random(seed, first_stream + to_index(profile))};
  for (int draw_count = 1;; ++draw_count) {
    draft.scenario = base;
    draft.scenario.seed = seed;
    draw_profile(draft, profile);
    // Parsing the text makes the result exactly what a saved copy of it gives.
    Scenario scenario = parse_scenario(format_scenario(draft.scenario), name, base.grid);
    try {
      const Plant plant(*scenario.grid, scenario.plant, GridTime());
      return scenario;
    } catch (const InputError& error) {
      if (draw_count == max_draw_count) {
        throw InputError("{}: none of {} draws has a steady state: {}", name, max_draw_count,
                         error.what());
      }
    }
  }
}

}  // namespace zomara
