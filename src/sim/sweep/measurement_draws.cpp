#include "sim/sweep/measurement_draws.hpp"

#include <fmt/core.h>

#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/relay_groups.hpp"

namespace zomara {
namespace {

ScenarioEvent& add_detectable_fault(ScenarioDraft& draft, SensorState state, double at_s) {
  const Grid& grid = draft.get_grid();
  ScenarioEvent& event = draft.add_event(EventType::sensor_fault, at_s);
  event.state = state;
  event.relays.text = draft.draw_choice<std::string>(
      {"random:1", "substation:" + escape_selector_name(grid[draft.draw_feeder().substation].name),
       fmt::format("random:{}", std::max<std::size_t>(1, get_fault_budget(grid)))});
  return event;
}

}  // namespace

ScenarioEvent& add_supply_interruption(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& event = draft.add_event(EventType::supply_interruption, at_s);
  event.substation = draft.draw_feeder().bus;
  event.decay_hz_per_s =
      draft.draw_choice({0.0, draft.draw_value(0.3, 3), draft.draw_value(3, 20)});
  event.duration_s = draft.draw_choice({draft.draw_value(0.05, 1), draft.draw_value(1, 8)});
  return event;
}

void add_dropout(ScenarioDraft& draft, double at_s, double max_duration_s) {
  const SensorState state = draft.draw_choice(
      {SensorState::zeros, SensorState::repeated, SensorState::nan, SensorState::missing});
  ScenarioEvent& event = add_detectable_fault(draft, state, at_s);
  event.duration_s = draft.draw_choice(
      {0.02, draft.draw_value(0.02, 0.2), draft.draw_value(0.02, max_duration_s)});
}

void add_measurement_disturbances(ScenarioDraft& draft) {
  const auto draw_time_s = [&] { return draft.draw_value(1, draft.scenario.duration_s - 10); };
  add_supply_interruption(draft, draw_time_s());
  add_dropout(draft, draw_time_s(), 5);

  ScenarioEvent& fuse = add_detectable_fault(draft, SensorState::fuse_failure, draw_time_s());
  fuse.magnitude = draft.draw_choice({0.0, draft.draw_value(-3, 0), draft.draw_value(-20, 10)});
  fuse.duration_s = draft.draw_value(1, 60);

  ScenarioEvent& oscillation = draft.add_event(EventType::forced_oscillation, draw_time_s());
  oscillation.substation = draft.draw_bus();
  oscillation.amplitude_hz = draft.draw_value(0.01, 0.1);
  oscillation.period_s = draft.draw_choice({draft.draw_value(0.3, 1.5), draft.draw_value(1.5, 10)});
  oscillation.duration_s = draft.draw_value(20, 60);

  ScenarioEvent& sag = add_line_fault(draft, draw_time_s());
  sag.recovery_s = draft.draw_value(0.3, 5);
}

}  // namespace zomara
