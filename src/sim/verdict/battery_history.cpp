#include "sim/verdict/battery_history.hpp"

#include "common/core/battery.hpp"
#include "common/core/meter_link.hpp"
#include "common/core/promises.hpp"
#include "sim/verdict/island_history.hpp"

namespace zomara {
namespace {

/// The onset that the system counts from is up to this much earlier than the record's.
constexpr double hand_back_lead_s = 0.3;

/// From a decrease of relief until a feeder has replaced it, also after a stuck breaker.
constexpr double replacement_time_s = 2;

/// The unit's state at `time_s`.
UnitCommandRow find_row(const RecordIndex& run, UnitId unit, double time_s) {
  UnitCommandRow newest{
      .unit = unit, .energy_mwh = run.scenario.plant.state_of_charge * run.grid[unit].energy_mwh};
  for (const UnitCommandRow& row : run.record.unit_commands) {
    if (row.unit == unit && row.time_s <= time_s && !row.is_trip) {
      newest = row;
    }
  }
  return newest;
}

std::vector<UnitId> list_batteries(const Grid& grid, const IslandRow* island) {
  std::vector<UnitId> batteries;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (grid.units[index].control == UnitControl::relief &&
        contains_bus(island, grid.units[index].bus)) {
      batteries.push_back(to_id<UnitId>(index));
    }
  }
  return batteries;
}

bool has_unit_event(const RecordIndex& run, EventType type, UnitId unit, double end_s) {
  return std::ranges::any_of(run.scenario.events, [&](const ScenarioEvent& event) {
    return event.type == type && event.unit == unit && event.at_s <= end_s;
  });
}

/// Whether an event has kept the unit from delivering by `end_s`.
bool has_delivery_fault(const RecordIndex& run, UnitId unit, double end_s) {
  return has_unit_event(run, EventType::control_fault, unit, end_s) ||
         has_unit_event(run, EventType::unit_trip, unit, end_s);
}

/// Whether an event has affected the unit or its meter by `end_s`, or its link has failed since
/// `start_s`.
bool has_battery_fault(const RecordIndex& run, UnitId unit, double start_s, double end_s) {
  const std::vector<FeederId> relays = list_link_relays(run.grid, unit);
  return has_delivery_fault(run, unit, end_s) ||
         has_unit_event(run, EventType::meter_fault, unit, end_s) ||
         (!relays.empty() && std::ranges::all_of(relays, [&](FeederId relay) {
           return run.has_fault(relay, start_s, end_s);
         }));
}

}  // namespace

double get_battery_relief_mw(const RecordIndex& run, const RecordedIncident& incident,
                             double time_s) {
  double mw = 0;
  for (const UnitId unit : list_batteries(run.grid, incident.island)) {
    mw += find_row(run, unit, time_s).delivered_mw -
          find_row(run, unit, incident.start_s).delivered_mw;
  }
  return mw;
}

double get_settled_time_s(const RecordedIncident& incident) {
  return std::min(incident.end_s, incident.get_last_loss_s() + loss_recovery_s - hand_back_lead_s);
}

double sum_battery_headroom_mw(const RecordIndex& run, const RecordedIncident& incident,
                               bool is_dependable) {
  const SystemOptions& options = run.scenario.options;
  if (!options.unit_meters || options.start_in_shadow || options.scheme != Scheme::adaptive) {
    return 0;
  }
  const UnitOutputs outputs_mw = run.scenario.plant.get_unit_outputs();
  double mw = 0;
  for (const UnitId unit : list_batteries(run.grid, incident.island)) {
    const std::optional<double>& output_mw = outputs_mw[to_index(unit)];
    if (output_mw && !(is_dependable && has_battery_fault(run, unit, incident.start_s,
                                                          get_settled_time_s(incident)))) {
      const UnitCommandRow row = find_row(run, unit, incident.start_s);
      mw += compute_battery_headroom_mw(
          run.grid[unit], *output_mw + row.delivered_mw,
          find_row(run, unit, is_dependable ? get_settled_time_s(incident) : incident.start_s)
              .energy_mwh);
    }
  }
  return mw;
}

bool is_battery_giving_up(const RecordIndex& run, BusId bus, double time_s) {
  const UnitOutputs outputs_mw = run.scenario.plant.get_unit_outputs();
  return std::ranges::any_of(
      list_batteries(run.grid, run.islands.find_island(bus, time_s)), [&](UnitId unit) {
        const UnitCommandRow newest = find_row(run, unit, time_s);
        const UnitCommandRow earlier = find_row(run, unit, time_s - replacement_time_s);
        const double output_mw =
            outputs_mw[to_index(unit)].value_or(0) +
            find_row(run, unit, time_s - replacement_time_s - to_seconds(exchange_duration))
                .delivered_mw;
        return newest.delivered_mw < earlier.delivered_mw &&
               (has_delivery_fault(run, unit, time_s) ||
                compute_sustained_mw(run.grid[unit], newest.energy_mwh, min_relief_duration / 2) <
                    output_mw);
      });
}

}  // namespace zomara
