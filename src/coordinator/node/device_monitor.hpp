#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "common/protocol/devices.pb.h"
#include "coordinator/node/alarms.hpp"
#include "coordinator/state/event_log.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

/// The device faults, breaker counters and open lines that hosts have lately reported.
class DeviceMonitor {
 public:
  /// Marks the feeders of a breaker device's fault in `fleet`. Returns false if `fault` is invalid.
  bool add_fault(GridTime now, const wire::DeviceFault& fault, FleetState& fleet);

  /// Adds one alarm for each kind of device that has a fault.
  void add_alarms(GridTime now, std::vector<Alarm>& alarms) const;

  /// Keeps the counters of `report`. Returns false if one names a feeder from `feeder_count` on.
  bool add_counters(const wire::BreakerStates& report, std::size_t feeder_count);

  /// Adds the counters of `stored::Settings::breaker_counters` that are ahead of the reported ones,
  /// or have no report.
  void load_counters(const std::string& bytes);

  /// Returns the value for `stored::Settings::breaker_counters`.
  std::string serialize_counters() const;

  /// Advances each breaker of `response` to its reported state, and adds its counter. A relay that
  /// is moving to another host is cut off, so only its gateway reports its last openings.
  void fill_counters(wire::BreakerStates& response) const;

  /// Ignores the lines from `line_count` on, which a later revision has added.
  void add_goose_report(GridTime now, NodeId sender, const wire::GooseReport& report,
                        std::size_t line_count);
  /// Returns the lines of which a gateway reports an open breaker, ascending.
  std::vector<std::uint32_t> list_open_lines(GridTime now) const;
  using EventCounts = std::map<NodeId, std::map<std::string, std::uint64_t>>;
  const EventCounts& get_event_counts() const { return event_counts_; }

 private:
  /// The values are expiry times.
  struct Faults {
    std::map<std::string, GridTime> descriptions;
    std::map<FeederId, GridTime> feeders;
  };

  std::array<Faults, wire::DeviceKind_ARRAYSIZE> faults_;
  std::map<std::uint32_t, wire::BreakerCounter> counters_;  ///< By feeder.
  std::map<std::uint32_t, GridTime> open_lines_;            ///< The values are expiry times.
  std::string loaded_counters_;
  EventCounts event_counts_;
};

using AlarmRecords = google::protobuf::RepeatedPtrField<stored::AlarmRecord>;

/// Fills `states` with the newest state of each breaker that `log` or `fleet` holds. `alarms` shows
/// the closings that preceded `fleet`'s readings. Returns false if `states` names an unknown
/// feeder.
bool fill_breaker_states(const EventLog& log, const FleetState& fleet, const AlarmRecords& alarms,
                         wire::BreakerStates& states);

}  // namespace zomara
