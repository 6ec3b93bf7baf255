#pragma once

#include <optional>
#include <string>

#include "common/core/grid.hpp"
#include "coordinator/node/alarms.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// An alarm was raised, has spread, or has cleared.
struct AlarmEvent {
  Alarm alarm;
  GridTime time;
  bool is_raised = false;
};

/// Returns the oldest event of the committed alarms that `progress` does not cover. It omits an
/// occurrence that is less severe than `min_severity`, or that cleared before `since`.
std::optional<AlarmEvent> find_next_event(const CommittedState& state,
                                          const stored::WebhookProgress& progress,
                                          AlarmSeverity min_severity, GridTime since);

/// Advances the mark of one alarm, unless it is already later.
void merge_mark(const stored::DeliveryMark& mark, stored::WebhookProgress& progress);

/// Returns the JSON body of a request.
std::string encode_event(const AlarmEvent& event, const Grid& grid,
                         std::uint32_t coordinator_index);

}  // namespace zomara
