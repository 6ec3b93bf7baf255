#include "sim/sweep/cut_off_profile.hpp"

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/relay_groups.hpp"
#include "sim/sweep/round_events.hpp"

namespace zomara {
namespace {

double add_standalone_loss(ScenarioDraft& draft, double at_s) {
  return add_round_loss(draft, at_s, get_blackout_loss_mw(draft.get_grid()));
}

/// The isolation of the fault budget starts, and may end, at any instant around the loss.
void add_isolated_loss(ScenarioDraft& draft, double loss_s) {
  const double loss_mw = add_standalone_loss(draft, loss_s);
  const double start_s =
      loss_s + draft.draw_choice({draft.draw_value(-2, 0), draft.draw_value(-0.2, 0.3)});
  std::optional<double> duration_s;
  if (draft.draw_bernoulli(0.3)) {
    duration_s =
        ScenarioDraft::round_value(std::max(0.0, loss_s - start_s) + draft.draw_value(0.02, 2.5));
  }
  const RelayGroupDistribution distribution{
      .random_probability = 0.15, .cheapest_probability = 0.45, .boundary_probability = 0.15};
  for (const std::string& group : draw_relay_groups(draft, loss_mw, distribution)) {
    ScenarioEvent& isolation = draft.add_event(EventType::isolate, start_s);
    isolation.relays.text = group;
    isolation.duration_s = duration_s;
  }
}

void add_isolated_loss_in_fault(ScenarioDraft& draft, double loss_s) {
  add_isolated_loss(draft, loss_s);
  add_line_fault(draft, loss_s);
}

void add_isolated_loss_after_manual_shed(ScenarioDraft& draft, double start_s) {
  add_round_manual_shed(draft, start_s);
  add_isolated_loss(draft, start_s + draft.draw_value(16, 34));
}

void add_blackout_loss(ScenarioDraft& draft, double loss_s) {
  add_blackout(draft, loss_s - draft.draw_value(0.01, 0.5));
  add_standalone_loss(draft, loss_s);
}

void add_blackout_loss_in_fault(ScenarioDraft& draft, double loss_s) {
  add_blackout_loss(draft, loss_s);
  add_line_fault(draft, loss_s);
}

void add_blackout_loss_after_manual_shed(ScenarioDraft& draft, double start_s) {
  add_round_manual_shed(draft, start_s);
  add_blackout_loss(draft, start_s + draft.draw_value(16, 34));
}

/// Every table is still fresh at the second loss.
void add_two_blackout_losses(ScenarioDraft& draft, double start_s) {
  add_blackout_loss(draft, start_s);
  add_standalone_loss(draft, start_s + draft.draw_value(10.5, 18));
}

}  // namespace

void draw_cut_off(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  draw_family(draft, {{"isolation", add_isolated_loss},
                      {"isolation_in_fault", add_isolated_loss_in_fault},
                      {"isolation_after_manual_shed", add_isolated_loss_after_manual_shed},
                      {"blackout_in_fault", add_blackout_loss_in_fault},
                      {"blackout_after_manual_shed", add_blackout_loss_after_manual_shed},
                      {"blackout_second_loss", add_two_blackout_losses}});
}

}  // namespace zomara
