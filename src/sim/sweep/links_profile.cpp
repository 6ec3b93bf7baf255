#include "sim/sweep/links_profile.hpp"

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

void add_links(ScenarioDraft& draft, double kbit_s) {
  draft.scenario.options.link_kbit_s = kbit_s;
  ScenarioEvent& network = draft.add_event(EventType::network, 0);
  network.delay_ms = 20;
  network.link = {.kbit_s = kbit_s, .loss_percent = 1, .burst_ms = draft.draw_choice({0.0, 30.0})};
}

void fail_substations(ScenarioDraft& draft, double at_s) {
  std::vector<Substation> substations = draft.get_grid().substations;
  draft.random.shuffle(substations);
  for (const std::string& group : select_substations(draft.get_grid(), substations)) {
    const EventType type =
        draft.draw_choice({EventType::crash, EventType::pause, EventType::isolate});
    draft.add_event(type, at_s).relays.text = group;
  }
}

/// The centre has the leaders, and one concentrator.
void fail_control_centre(ScenarioDraft& draft, double at_s) {
  const std::uint32_t concentrator =
      draft.random.draw_index(draft.scenario.server_counts.concentrator_count);
  draft.add_event(EventType::crash, at_s).nodes = {
      {Role::store, NodeSelector::Kind::leader},
      {Role::coordinator, NodeSelector::Kind::leader},
      {Role::concentrator, NodeSelector::Kind::index, concentrator}};
}

}  // namespace

void draw_links(ScenarioDraft& draft, double kbit_s) {
  draw_dispatch(draft, 0);
  // The links have carried two tables by then.
  const double loss_s = draft.draw_value(2.5, 3.5);
  add_loss(draft, loss_s, {scale_mw(draft.get_grid(), relief_loss_mw)});
  draft.end_after_loss(loss_s);
  add_load_swings(draft, 0, 0);
  add_links(draft, kbit_s);
  fail_substations(draft, loss_s);
  fail_control_centre(draft, loss_s);
  if (draft.draw_bernoulli(0.25)) {
    draft.add_event(EventType::report_storm, 0).factor = 10;
  }
}

}  // namespace zomara
