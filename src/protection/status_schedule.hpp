#pragma once

#include <cstdint>
#include <vector>

#include "protection/fleet_ledger.hpp"

namespace zomara {

/// Decides which relays a concentrator sends a status to. Each status wakes a relay's process,
/// which is the largest cost of an incident, so a relay gets one only when it can use it.
class StatusSchedule {
 public:
  StatusSchedule(std::size_t feeder_count, std::uint32_t concentrator_index);

  /// Concentrator `peer_index` also serves `feeder`, and had its signals up to the sample `as_of`.
  void record_peer(FeederId feeder, std::uint32_t peer_index, GridTime as_of);

  /// The relay had no acknowledgement at the sample `time`.
  void record_request(FeederId feeder, GridTime time) {
    recipients_[to_index(feeder)].request_time = time;
  }

  void record_census(GridTime now) { census_time_ = change_time_ = now; }
  void record_new_sample(GridTime now);
  void record_change(GridTime now) { change_time_ = now; }

  /// Returns whether a status is due, and if so records it as sent.
  bool take_status(GridTime now, GridTime as_of, FeederId feeder, const RelayStanding& standing);

 private:
  struct Recipient {
    GridTime sent_time = distant_past;
    GridTime request_time = distant_past;
    RelayStanding sent_standing;
    GridTime peer_time = distant_past;
    bool is_peer_primary = false;
  };

  bool is_due(GridTime now, bool is_primary, const Recipient& recipient,
              const RelayStanding& standing) const;

  std::uint32_t concentrator_index_;
  std::vector<Recipient> recipients_;
  GridTime census_time_ = distant_past;
  GridTime update_time_ = distant_past;
  GridTime change_time_ = distant_past;
};

}  // namespace zomara
