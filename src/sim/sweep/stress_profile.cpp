#include "sim/sweep/stress_profile.hpp"

#include <algorithm>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// Most cuts are complete this long after their loss.
constexpr double cut_duration_s = 0.6;

struct Cut {
  double start_s = 0;
  double cumulative_mw = 0;  ///< Of this loss and all earlier ones.
};

/// Draws two dispatches and keeps the one with less generation, whose frequency falls faster.
void draw_light_dispatch(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  const Scenario first = draft.scenario;
  draw_dispatch(draft, draft.draw_choice({0.0, 0.15}));
  if (get_generation_mw(first) < get_generation_mw(draft.scenario)) {
    draft.scenario = first;
  }
}

/// Most losses are small enough that the faulty relays carry most of the cut.
double add_stress_loss(ScenarioDraft& draft, double at_s, double earlier_mw) {
  const double small_mw = scale_mw(draft.get_grid(), 60);
  const double available_mw =
      std::max(small_mw, get_generation_mw(draft.scenario) / 2 - earlier_mw);
  LossDistribution distribution{.minimum_mw = scale_mw(draft.get_grid(), 8),
                                .maximum_mw = draft.draw_choice({small_mw / 2, small_mw}),
                                .unitless_probability = 0.35,
                                .recent_start_probability = at_s > 0.5 ? 0.05 : 0,
                                .look_alike_probability = 0.2};
  if (draft.draw_bernoulli(0.4)) {
    distribution.unitless_probability = 0.5;
    distribution.minimum_mw = scale_mw(draft.get_grid(), 40);
    distribution.maximum_mw = available_mw;
  }
  return add_loss(draft, at_s, distribution);
}

/// The next loss falls in a cut, in the slow round or at the end of the incident.
double draw_loss_interval_s(ScenarioDraft& draft) {
  return draft.draw_choice({draft.draw_value(0, 0.2), draft.draw_value(0.2, cut_duration_s),
                            draft.draw_value(0.2, 1), draft.draw_value(cut_duration_s, 2),
                            draft.draw_value(2, 6), draft.draw_value(9, 11)});
}

std::vector<Cut> add_losses(ScenarioDraft& draft) {
  // By 3 s, a table has marked the relays that failed at time 0 as silent.
  Cut cut{.start_s = draft.draw_choice({draft.draw_value(0, 1.5), draft.draw_value(1, 3.5)})};
  std::vector<Cut> cuts;
  for (int count = draft.draw_choice({1, 1, 1, 1, 1, 1, 2, 2, 2, 3}); count > 0; --count) {
    cut.cumulative_mw += add_stress_loss(draft, cut.start_s, cut.cumulative_mw);
    cuts.push_back(cut);
    cut.start_s += draw_loss_interval_s(draft);
  }
  return cuts;
}

/// A time after a loss, more often in the first round than in later ones.
double draw_cut_offset_s(ScenarioDraft& draft) {
  return draft.draw_value(0.03, draft.draw_choice({0.15, 0.3, cut_duration_s}));
}

/// Adds a fault that is in progress at some time in `cut`. Most start or heal in it.
ScenarioEvent& add_cut_fault(ScenarioDraft& draft, Role role, const Cut& cut) {
  const double offset_s =
      draft.draw_choice({0.0, draft.draw_value(0.02, 0.12), draw_cut_offset_s(draft),
                         draft.draw_value(-0.3, 0), draft.draw_value(-4, 0)});
  ScenarioEvent& event = add_node_fault(draft, role, cut.start_s + offset_s);
  // An isolated relay is the hardest case, because it is silent and may still act.
  if (role == Role::relay && draft.draw_bernoulli(0.5)) {
    using enum IsolationDirection;
    event.type = EventType::isolate;
    event.direction = draft.draw_choice({both, inbound, outbound, outbound});
  }
  if (draft.draw_bernoulli(event.type == EventType::isolate ? 0.45 : 0.75)) {
    const double delay_s =
        draft.draw_bernoulli(0.85) ? draw_cut_offset_s(draft) : draft.draw_value(cut_duration_s, 5);
    event.duration_s =
        ScenarioDraft::round_value(std::max(0.0, cut.start_s - event.at_s) + delay_s);
  }
  return event;
}

const Cut& draw_cut(ScenarioDraft& draft, const std::vector<Cut>& cuts) {
  return cuts[draft.random.draw_index(cuts.size())];
}

void add_relay_faults(ScenarioDraft& draft, const std::vector<Cut>& cuts) {
  const RelayGroupDistribution distribution{
      .random_probability = 0.08, .cheapest_probability = 0.55, .boundary_probability = 0.33};
  const double cut_mw = draw_cut(draft, cuts).cumulative_mw;
  for (const std::string& group : draw_relay_groups(draft, cut_mw, distribution)) {
    for (int count = draft.draw_choice({1, 1, 1, 1, 1, 2}); count > 0; --count) {
      add_cut_fault(draft, Role::relay, draw_cut(draft, cuts)).relays.text = group;
    }
  }
}

void add_wide_area_faults(ScenarioDraft& draft, const std::vector<Cut>& cuts) {
  for (const Role role : server_roles) {
    if (draft.draw_bernoulli(role == Role::concentrator ? 0.5 : 0.25)) {
      add_cut_fault(draft, role, draw_cut(draft, cuts));
    }
  }
  if (draft.draw_bernoulli(0.5)) {
    add_worst_network(draft, draft.draw_value(-1, cuts.front().start_s));
  }
  if (draft.draw_bernoulli(0.1)) {
    add_report_storm(draft, 0);
  }
}

}  // namespace

void draw_stress(ScenarioDraft& draft) {
  draw_light_dispatch(draft);
  draw_plant_settings(draft);
  const std::vector<Cut> cuts = add_losses(draft);
  draft.end_after_loss(cuts.back().start_s);
  if (draft.draw_bernoulli(0.35)) {
    const double loss_s = draw_cut(draft, cuts).start_s;
    add_line_fault(draft, loss_s + draft.draw_choice({0.0, 0.0, draft.draw_value(-0.1, 0.3)}));
  }
  if (draft.draw_bernoulli(0.3)) {
    add_load_swings(draft, 0, 0);
  }
  add_relay_faults(draft, cuts);
  add_wide_area_faults(draft, cuts);
  if (draft.draw_bernoulli(0.4)) {
    make_isolation_two_way(draft.scenario);
  } else if (draft.draw_bernoulli(0.6)) {
    draft.scenario.max_relay_lag_ms = draft.draw_value(10, 30);
  }
}

}  // namespace zomara
