#include "sim/verdict/net_deficit.hpp"

#include <algorithm>
#include <cmath>

#include "sim/verdict/island_history.hpp"

#include "common/core/dependable_reserve.hpp"

namespace zomara {
namespace {

constexpr double switching_window_s = 2;

}  // namespace

double sum_load_steps_mw(const Scenario& scenario, const IslandRow* island, double start_s,
                         double end_s) {
  double sum_mw = 0;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::load_step && start_s <= event.at_s && event.at_s <= end_s &&
        contains_bus(island, event.substation)) {
      sum_mw += event.mw;
    }
  }
  return sum_mw;
}

double get_switched_load_mw(const Scenario& scenario, const RecordedIncident& incident,
                            double last_loss_s, double until_s) {
  const double start_s = incident.start_s - switching_window_s;
  const double end_s = std::min(last_loss_s + switching_window_s, until_s);
  // A step that is reversed within `loss_recovery_s` of the window is not lasting.
  const double net_mw = sum_load_steps_mw(scenario, incident.island, start_s - loss_recovery_s,
                                          end_s + loss_recovery_s);
  const double lasting_mw = std::clamp(sum_load_steps_mw(scenario, incident.island, start_s, end_s),
                                       std::min(0.0, net_mw), std::max(0.0, net_mw));
  return std::abs(lasting_mw) > max_switching_mw ? lasting_mw : 0;
}

double get_reserve_credit_mw(const Scenario& scenario, const RecordedIncident& incident) {
  // A change is in every table within this time.
  constexpr double activation_s = 2;
  double credit = 0;
  UnitOutputs outputs_mw = scenario.plant.get_unit_outputs();
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::set_reserve_credit && event.at_s < incident.end_s) {
      credit = event.at_s < incident.start_s - activation_s ? event.factor
                                                            : std::max(credit, event.factor);
    } else if (event.type == EventType::unit_trip && credit > 0 &&
               event.at_s < incident.start_s - activation_s) {
      outputs_mw.at(to_index(event.unit)).reset();
    }
  }
  const bool is_whole_grid =
      incident.island == nullptr || incident.island->buses.size() == scenario.grid->buses.size();
  return credit > 0 && is_whole_grid
             ? credit * compute_dependable_reserve_mw(*scenario.grid, scenario.options, outputs_mw)
             : 0;
}

}  // namespace zomara
