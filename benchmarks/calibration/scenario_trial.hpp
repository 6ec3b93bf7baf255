#pragma once

#include "relay/estimation/trial_draws.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"

namespace zomara {

/// A trial with the plant and the first incident of `scenario`. It has no faults of nodes and no
/// operator commands, and its ranks are in the order of the feeder ids.
inline TrialDraw make_scenario_trial(const Scenario& scenario) {
  constexpr double arming_time_s = 2;
  constexpr double max_loss_interval_s = 9.5;
  TrialDraw draw(scenario.plant);
  std::vector<FeederId> ranking(scenario.grid->feeders.size());
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    ranking[index] = to_id<FeederId>(index);
  }
  auto schedule = make_plant_schedule(scenario, select_relays(scenario, ranking), GridTime());
  std::ranges::stable_sort(schedule, {}, &SchedulePlantEvent::time);
  for (const auto& [time, event] : schedule) {
    const double time_s = arming_time_s + to_seconds(time.time_since_epoch());
    if (std::holds_alternative<UnitTrip>(event) || std::holds_alternative<GenerationLoss>(event)) {
      if (draw.last_loss_s == 0) {
        draw.first_loss_s = time_s;
      } else if (time_s - draw.last_loss_s > max_loss_interval_s) {
        break;
      }
      draw.last_loss_s = time_s;
    }
    // The trial's cut would not disarm the feeders that export.
    const auto* ramp = std::get_if<LoadRamp>(&event);
    if (!std::holds_alternative<BreakerStuck>(event) && (ramp == nullptr || ramp->factor > 0)) {
      draw.events.emplace_back(time_s, event);
    }
  }
  return draw;
}

}  // namespace zomara
