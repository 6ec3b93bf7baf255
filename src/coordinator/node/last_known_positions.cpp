#include "coordinator/node/last_known_positions.hpp"

#include <algorithm>

#include "coordinator/node/alarm_conditions.hpp"

namespace zomara {

std::vector<LastKnownPosition> list_last_known_positions(const Observations& node) {
  // This alarm lists the open feeders, also those that only a field check found.
  const auto& alarms = node.get_state().alarms.entries();
  const auto record = std::ranges::find(alarms, load_shed_alarm_id, &stored::AlarmRecord::alarm_id);
  const bool has_record = record != alarms.end() && record->cleared_ns() == 0;
  std::vector<LastKnownPosition> positions(node.fleet.get_feeders().size());
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const FeederStatus& status = node.fleet[feeder];
    const bool is_recorded_open = has_record && has_active_feeder(*record, feeder);
    // Another coordinator has read the breaker later if the log holds its next opening.
    const LogEntry* next =
        node.get_state().log.find_entry(feeder, status.breaker.operation_count + 1);
    if (status.read_time == GridTime()) {
      positions[index] = {is_recorded_open, status.read_time};
    } else if (next != nullptr && next->get_opening_time() > status.read_time) {
      positions[index] = {is_recorded_open, next->get_opening_time()};
    } else {
      positions[index] = {status.breaker.is_open, status.read_time};
    }
  }
  for (const wire::FieldCheck& check : node.switching.field_checks()) {
    const GridTime time = to_grid_time(check.checked_ns());
    for (const FeederId feeder : node.config.grid->substations[check.substation()].feeders) {
      LastKnownPosition& position = positions[to_index(feeder)];
      // The alarm includes a check from before the start, or the readings that followed it.
      if (time > std::max(position.time, node.alarms.get_start_time())) {
        position = {std::ranges::count(check.open_feeders(), to_index(feeder)) > 0, time};
      }
    }
  }
  return positions;
}

}  // namespace zomara
