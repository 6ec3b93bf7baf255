#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "relay/decision/fleet_ledger.hpp"

namespace zomara {

/// Decides which relays a concentrator sends a status to. Each status wakes a relay's process,
/// which is the largest cost of an incident, so a relay gets one only when it can use it.
class StatusSchedule {
 public:
  /// The references must outlive the schedule.
  StatusSchedule(const FleetLedger& ledger, const std::vector<FeederId>& served_feeders,
                 std::uint32_t concentrator_index);

  /// The relay had no acknowledgement at the sample `time`.
  void record_request(FeederId feeder, GridTime time) {
    recipients_[to_index(feeder)].request_time = time;
  }

  void record_census(GridTime now) { census_time_ = change_time_ = now; }
  /// Another sample has become reported or complete.
  void record_sample_progress(GridTime now) { update_time_ = now; }
  void record_change(GridTime now) { change_time_ = now; }

  /// Sends the statuses that are due, the most urgent first. Calls `make_status` at most once.
  void send_statuses(GridTime now, const FleetTimes& times,
                     const std::function<wire::Message()>& make_status, Outbox& outbox);

 private:
  struct Recipient {
    GridTime sent_time = distant_past;
    GridTime request_time = distant_past;
    GridTime last_on_time = distant_past;  ///< When it last owed no signal.
    RelayStanding sent_standing;
  };

  /// Returns whether a status is due, and if so records it as sent.
  bool take_status(GridTime now, const FleetTimes& times, FeederId feeder,
                   const RelayStanding& standing);
  bool is_due(GridTime now, bool is_primary, const Recipient& recipient,
              const RelayStanding& standing) const;

  const FleetLedger& ledger_;
  const std::vector<FeederId>& served_feeders_;
  std::uint32_t concentrator_index_;
  std::vector<Recipient> recipients_;
  GridTime census_time_ = distant_past;
  GridTime update_time_ = distant_past;
  GridTime change_time_ = distant_past;
};

}  // namespace zomara
