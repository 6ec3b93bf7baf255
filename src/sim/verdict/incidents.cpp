#include "sim/verdict/incidents.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "sim/verdict/island_history.hpp"

namespace zomara {
namespace {

BusId find_loss_bus(const Grid& grid, const LossRow& loss) {
  const std::optional<UnitId> unit = find_by_name<UnitId>(grid.units, loss.source);
  return unit ? grid[*unit].bus : find_by_name<BusId>(grid.buses, loss.source).value_or(BusId{});
}

/// A negative `load_step` at the bus of an earlier `generation_loss` is that generation's return.
double find_repeated_mw(const Scenario& scenario, const RecordedIncident& incident,
                        const LossRow& loss) {
  double first_s = infinite_s;
  double lost_mw = 0;
  double repeated_mw = 0;
  for (std::size_t index = 0; index < incident.losses.size(); ++index) {
    if (const LossRow& earlier = incident.losses[index]; earlier.source == loss.source) {
      first_s = std::min(first_s, earlier.time_s);
      lost_mw += earlier.mw;
      repeated_mw += incident.repeated_mw[index];
    }
  }
  double returned_mw = 0;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::load_step && first_s < event.at_s && event.at_s < loss.time_s &&
        (*scenario.grid)[event.substation].name == loss.source) {
      returned_mw -= event.mw;
    }
  }
  return std::max(0.0, std::min(std::min(returned_mw, lost_mw) - repeated_mw, loss.mw));
}

class IncidentGrouper {
 public:
  IncidentGrouper(const Scenario& scenario, const RunRecord& record)
      : scenario_(scenario), record_(record), history_(record) {}

  std::vector<RecordedIncident> group_rows() {
    auto island = record_.islands.begin();
    const auto add_islands_until = [&](double time_s) {
      for (; island != record_.islands.end() && island->time_s <= time_s; ++island) {
        add_island(*island);
      }
    };
    for (const LossRow& loss : record_.losses) {
      add_islands_until(loss.time_s);
      add_loss(loss);
    }
    add_islands_until(infinite_s);
    for (const BreakerRow& row : record_.breakers) {
      if (row.operation == BreakerOperation::open && row.mode != TripMode::operator_command) {
        if (RecordedIncident* incident =
                find_incident((*scenario_.grid)[row.feeder].bus, row.time_s)) {
          incident->openings.push_back(&row);
        }
      }
    }
    return std::move(incidents_);
  }

 private:
  RecordedIncident* find_incident(BusId bus, double time_s) {
    const auto match = std::ranges::find_if(incidents_, [&](const RecordedIncident& incident) {
      return incident.start_s <= time_s && time_s < incident.end_s &&
             contains_bus(incident.island, bus);
    });
    return match == incidents_.end() ? nullptr : &*match;
  }

  void append_loss(RecordedIncident& incident, const LossRow& loss) const {
    incident.repeated_mw.push_back(find_repeated_mw(scenario_, incident, loss));
    incident.losses.push_back(loss);
    incident.deficit_mw += loss.mw - incident.repeated_mw.back();
  }

  void add_loss(const LossRow& loss) {
    const BusId bus = find_loss_bus(*scenario_.grid, loss);
    if (!history_.is_energized(bus, loss.time_s)) {
      return;  // An inverter stops with its island, where no shed can help.
    }
    RecordedIncident* incident = find_incident(bus, loss.time_s);
    if (incident == nullptr || loss.time_s - incident->get_last_loss_s() >= loss_recovery_s) {
      if (incident != nullptr) {
        incident->end_s = loss.time_s;
      }
      incident = &incidents_.emplace_back(RecordedIncident{
          .start_s = loss.time_s, .island = history_.find_island(bus, loss.time_s)});
    }
    append_loss(*incident, loss);
    for (const UnitCommandRow& row : record_.unit_commands) {
      if (row.is_trip && row.time_s == loss.time_s &&
          (*scenario_.grid)[row.unit].name == loss.source) {
        incident->commanded_trips.push_back(row.unit);
      }
    }
  }

  /// Ends the incidents of the buses of `island`. Returns whether that interrupts one.
  bool end_incidents(const IslandRow& island) {
    bool is_interrupted = false;
    for (RecordedIncident& incident : incidents_) {
      const auto is_shared = [&](BusId bus) { return contains_bus(incident.island, bus); };
      if (incident.end_s >= island.time_s && std::ranges::any_of(island.buses, is_shared)) {
        incident.end_s = island.time_s;
        incident.is_interrupted = island.time_s - incident.get_last_loss_s() < loss_recovery_s;
        is_interrupted |= incident.is_interrupted;
      }
    }
    return is_interrupted;
  }

  void add_island(const IslandRow& island) {
    const IslandRow* previous = history_.find_earlier_island(island.buses.front(), island.time_s);
    if (previous != nullptr && previous->buses == island.buses) {
      return;
    }
    const bool is_split =
        std::ranges::all_of(island.buses, [&](BusId bus) { return contains_bus(previous, bus); });
    // An import omits what an unfinished incident has left, and a rejoined island has none.
    const bool uses_import = !end_incidents(island) && is_split;
    double mw = uses_import ? island.import_mw : island.imbalance_mw;
    for (const LossRow& loss : record_.losses) {
      if (!uses_import && loss.time_s == island.time_s &&
          contains_bus(&island, find_loss_bus(*scenario_.grid, loss))) {
        mw -= loss.mw;  // `add_loss` counts it.
      }
    }
    if (island.is_energized) {
      incidents_.push_back(
          {.start_s = island.time_s, .island = &island, .starts_with_import = true});
      append_loss(incidents_.back(), {island.time_s, std::string(import_source), mw});
    }
  }

  const Scenario& scenario_;
  const RunRecord& record_;
  IslandHistory history_;
  std::vector<RecordedIncident> incidents_;
};

}  // namespace

std::optional<BusId> RecordedIncident::get_bus() const {
  return island == nullptr ? std::nullopt : std::optional(island->buses.front());
}

double RecordedIncident::get_shed_mw(double before_s) const {
  double shed_mw = 0;
  for (const BreakerRow* opening : openings) {
    shed_mw += opening->time_s < before_s ? opening->mw : 0;
  }
  return shed_mw;
}

double RecordedIncident::sum_repeated_mw() const {
  return std::accumulate(repeated_mw.begin(), repeated_mw.end(), 0.0);
}

bool RecordedIncident::has_unscheduled_trip(const Scenario& scenario) const {
  return std::ranges::any_of(losses, [&](const LossRow& loss) {
    const std::optional<UnitId> unit = find_by_name<UnitId>(scenario.grid->units, loss.source);
    return unit && std::ranges::count(commanded_trips, *unit) == 0 &&
           std::ranges::none_of(scenario.events, [&](const ScenarioEvent& event) {
             return event.type == EventType::unit_trip && event.unit == *unit &&
                    std::abs(loss.time_s - event.at_s) < loss_tolerance_s;
           });
  });
}

std::vector<RecordedIncident> group_incidents(const Scenario& scenario, const RunRecord& record) {
  return IncidentGrouper(scenario, record).group_rows();
}

}  // namespace zomara
