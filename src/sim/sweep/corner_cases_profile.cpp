#include "sim/sweep/corner_cases_profile.hpp"

#include <algorithm>
#include <numeric>

#include <fmt/core.h>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/round_events.hpp"

namespace zomara {
namespace {

/// Selects the ranks from `first_share` to `last_share` of the fault budget, and at least one.
std::string format_cheap_ranks(const Grid& grid, double first_share = 0, double last_share = 1) {
  const auto budget = static_cast<double>(get_fault_budget(grid));
  const int first_rank = static_cast<int>(first_share * budget) + 1;
  return fmt::format("rank:{}-{}", first_rank,
                     std::max(first_rank, static_cast<int>(last_share * budget)));
}

void isolate_cheapest_relays(ScenarioDraft& draft, double at_s) {
  draft.add_event(EventType::isolate, at_s).relays.text = format_cheap_ranks(draft.get_grid());
}

double get_dispatch_mw(const Dispatch& dispatch) {
  return std::accumulate(dispatch.output_mw.begin(), dispatch.output_mw.end(), 0.0);
}

/// `low_mw` and `high_mw` are for the built-in grid.
void add_unitless_loss(ScenarioDraft& draft, double at_s, double low_mw, double high_mw) {
  add_loss(draft, at_s,
           {scale_mw(draft.get_grid(), low_mw), scale_mw(draft.get_grid(), high_mw), 1});
  draft.end_after_loss(at_s);
}

/// Adds a loss that leaves headroom, and the request to restore it. Returns the request's time.
double add_restorable_loss(ScenarioDraft& draft, double at_s) {
  add_unitless_loss(draft, at_s, 20, 60);
  return draft.add_event(EventType::restore, at_s + draft.draw_value(36, 40)).at_s;
}

void add_loss_after_server_restart(ScenarioDraft& draft, double start_s) {
  const double outage_s = draft.draw_value(0.5, 6);
  ScenarioEvent& crash = add_power_loss(draft, start_s);
  crash.duration_s = outage_s;
  if (draft.draw_bernoulli(0.3)) {
    std::erase_if(crash.nodes,
                  [](const NodeSelector& node) { return node.role == Role::coordinator; });
  }
  add_round_loss(draft, start_s + outage_s + draft.draw_value(2.01, 3));
}

void add_unit_start_in_isolation(ScenarioDraft& draft, double start_s) {
  isolate_cheapest_relays(draft, start_s - draft.draw_value(0, 1));
  add_unitless_loss(
      draft, start_s + draft.draw_choice({draft.draw_value(0.2, 2), draft.draw_value(2, 15)}), 42,
      170);
  add_unit_start(draft, start_s);
}

void add_load_rise_in_isolation(ScenarioDraft& draft, double start_s) {
  const double duration_s = draft.draw_value(10, 20);
  isolate_cheapest_relays(draft, start_s);
  add_round_loss(draft, start_s + duration_s + draft.draw_value(-2, 2));
  add_cheapest_load_ramp(draft, start_s, duration_s, draft.draw_value(1.3, 1.35));
}

void add_loss_at_manual_step(ScenarioDraft& draft, double start_s) {
  add_round_manual_shed(draft, start_s);
  add_unitless_loss(
      draft, start_s + draft.draw_choice({draft.draw_value(0.04, 0.2), draft.draw_value(0, 3)}), 10,
      16);
}

void add_blackout_in_restore(ScenarioDraft& draft, double start_s) {
  const double restore_s = add_restorable_loss(draft, start_s);
  const double loss_s = restore_s + draft.draw_value(0.7, 6);
  add_blackout(draft, loss_s - draft.draw_value(0.01, 0.5));
  add_round_loss(draft, loss_s, get_blackout_loss_mw(draft.get_grid()));
}

void add_loss_at_restore_step(ScenarioDraft& draft, double start_s) {
  const double restore_s = add_restorable_loss(draft, start_s);
  const double loss_s = restore_s + draft.draw_value(0, draft.draw_choice({0.6, 3.0}));
  add_round_loss(draft, loss_s);
  add_node_fault(draft, Role::relay, loss_s).relays.text = format_cheap_ranks(draft.get_grid());
}

/// It runs long enough for the verdict to judge the amount restored.
void add_complete_restore(ScenarioDraft& draft, double start_s) {
  add_round_loss(draft, start_s);
  draft.add_event(EventType::restore, start_s + 42);
  draft.scenario.duration_s = 130;
}

void add_three_trips(ScenarioDraft& draft, double start_s) {
  set_dispatch(draft.scenario, std::ranges::min(draft.get_grid().dispatches, {}, get_dispatch_mw));
  add_largest_trips(draft, start_s, draft.draw_value(0, 0.05), 3);
}

void add_loss_beyond_capacity(ScenarioDraft& draft, double start_s) {
  set_dispatch(draft.scenario, std::ranges::max(draft.get_grid().dispatches, {}, get_dispatch_mw));
  const double duration_s = draft.draw_value(15, 30);
  ScenarioEvent& ramp = draft.add_event(EventType::load_ramp, start_s);
  ramp.relays.text = "all";
  ramp.factor =
      ScenarioDraft::round_value(draft.draw_value(1, 1.02) + get_headroom_mw(draft.scenario) /
                                                                 get_generation_mw(draft.scenario));
  ramp.duration_s = duration_s;
  add_round_loss(draft, start_s + duration_s + draft.draw_value(0, 5));
}

/// The fleet's table disarms the first block while the second holds a table that counts it.
void add_two_absent_blocks(ScenarioDraft& draft, double start_s) {
  const double loss_s = start_s + draft.draw_value(28, 36);
  add_node_fault(draft, Role::relay, start_s).relays.text =
      format_cheap_ranks(draft.get_grid(), 0, 0.5);
  draft.add_event(EventType::isolate, loss_s - draft.draw_value(3, 24)).relays.text =
      format_cheap_ranks(draft.get_grid(), 0.5, 1);
  add_round_loss(draft, loss_s);
}

void add_returning_block(ScenarioDraft& draft, double start_s) {
  const double outage_s = draft.draw_value(18, 36);
  const double loss_s = start_s + outage_s +
                        draft.draw_choice({draft.draw_value(-0.3, 0.3), draft.draw_value(-3, 3)});
  ScenarioEvent& fault = add_node_fault(draft, Role::relay, start_s);
  fault.relays.text = format_cheap_ranks(draft.get_grid());
  fault.duration_s = outage_s;
  if (draft.draw_bernoulli(0.5)) {
    add_round_loss(draft, loss_s - draft.draw_value(0.5, 9.9));
  }
  add_round_loss(draft, loss_s);
  if (draft.draw_bernoulli(0.2)) {
    add_price_change(draft, loss_s - draft.draw_value(30, 33));
  }
}

}  // namespace

void draw_corner_case(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  draw_family(draft, {{"server_restart", add_loss_after_server_restart},
                      {"unit_start_in_isolation", add_unit_start_in_isolation},
                      {"load_rise_in_isolation", add_load_rise_in_isolation},
                      {"loss_at_manual_step", add_loss_at_manual_step},
                      {"blackout_in_restore", add_blackout_in_restore},
                      {"loss_at_restore_step", add_loss_at_restore_step},
                      {"complete_restore", add_complete_restore},
                      {"three_trips", add_three_trips},
                      {"beyond_capacity", add_loss_beyond_capacity},
                      {"two_absent_blocks", add_two_absent_blocks},
                      {"returning_block", add_returning_block}});
}

}  // namespace zomara
