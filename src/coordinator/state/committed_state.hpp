#pragma once

#include <deque>
#include <optional>
#include <string>

#include "coordinator/state/event_log.hpp"
#include "coordinator/state/load_history.hpp"
#include "coordinator/state/outage_ledger.hpp"
#include "coordinator/state/stored.pb.h"
#include "coordinator/state/stream.hpp"
#include "coordinator/state/table_archive.hpp"

namespace zomara {

/// The parsed content of the store. Every coordinator holds a copy.
struct CommittedState {
  explicit CommittedState(std::size_t count)
      : feeder_count(count),
        log(count),
        closings(count),
        outages(count),
        shadow_trip_times(count) {}

  /// Applies the next record of `stream`. Returns false if `bytes` is not a valid record.
  bool apply_record(Stream stream, const std::string& bytes);

  /// Drops all but the newest `record_count` records of `stream`.
  void trim_stream(Stream stream, std::size_t record_count);

  /// True if confirmed writes may have been lost, and no operator has acknowledged that.
  bool is_rolled_back() const {
    return rollback.fleet_version() != 0 || loss_mark != rollback.acknowledged_mark();
  }

  /// True unless `rollback` already accounts for the loss of the table `version`.
  bool is_unrecorded_loss(std::uint64_t version) const {
    return version > std::max(rollback.acknowledged_version(), rollback.fleet_version());
  }
  /// Returns the record of `Stream::rollback` that ends `is_rolled_back()`.
  std::string make_rollback_acknowledgement(GridTime now) const;

  std::size_t feeder_count;
  stored::Settings settings;
  TableArchive tables;
  EventLog log;       ///< Of openings.
  EventLog closings;  ///< Each under the key of the opening that it ended.
  OutageLedger outages;
  std::deque<stored::AuditEntry> audit;  ///< Oldest first.
  std::size_t audit_size_bytes = 0;
  stored::Rollback rollback;
  std::string loss_mark;  ///< The value of `loss_mark_key`.
  stored::PendingRequests pending_requests;
  std::string switching;     ///< The serialized state of src/coordinator/switching.
  stored::AlarmList alarms;  ///< The newest occurrence of each.
  std::deque<stored::AlarmList> alarm_history;  ///< Earlier occurrences.
  stored::WebhookProgress webhook;
  std::optional<stored::Inertia> inertia;  ///< Empty until a trip has been recorded.
  std::deque<stored::Incident> incidents;  ///< Those that have ended, oldest first.
  stored::Incident open_incident;          ///< The one in progress. Its id is 0 if there is none.
  LoadHistory load_history;
  std::deque<stored::ShadowTrips> shadow_trips;  ///< Oldest first.
  std::vector<GridTime> shadow_trip_times;       ///< Of each feeder's newest shadow trip.
};

}  // namespace zomara
