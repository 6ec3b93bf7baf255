#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "common/protocol/routing.hpp"
#include "relay/log/backup_command_tracker.hpp"
#include "relay/log/breaker_log.hpp"
#include "relay/log/command_tracker.hpp"
#include "relay/log/movement_timer.hpp"

namespace zomara {

/// A relay's write-ahead log of the openings and closings in its substation; see docs/storage.md.
/// Every breaker position that the relay reports comes from here, once its opening is synced. A
/// closed position waits for no disk, because the feeder must be armed again at once.
class RelayEventLog {
 public:
  RelayEventLog(const std::vector<FeederId>& substation_feeders, std::uint32_t breaker_index,
                const DiskContents& disk, DiskWriter& writer);

  /// Finds openings and closings by comparing operation counts. `load_mw` is the relay's own
  /// filtered load, or 0 if it has none. `backup_commands` is null without backup trip.
  void observe_breakers(MonotonicTime now, const Sample& sample, const CommandTracker& commands,
                        double load_mw, const BackupCommandTracker* backup_commands = nullptr);

  /// Stages due writes, and sends the synced records that are due.
  void advance_entries(MonotonicTime now, DiskWriter& writer, const ConcentratorPair& concentrators,
                       Outbox& outbox);

  void handle_acknowledgement(MonotonicTime now, const wire::LogAcknowledgement& acknowledgement,
                              DiskWriter& writer);

  /// `BreakerLog::has_active_record` for any breaker.
  bool has_active_record() const;

  /// Returns nothing before the first sample, or while the breaker is unknown or unsynced.
  std::optional<BreakerState> get_synced_state(std::size_t breaker_index) const;
  /// `BreakerLog::get_cause` for the relay's own breaker.
  wire::OpeningCause get_own_cause(std::uint32_t operation_count) const {
    return logs_[breaker_index_].get_cause(operation_count);
  }
  /// Returns `Report::movement_count`.
  std::optional<std::uint16_t> count_synced_movements() const;

  /// Returns a `RelayStatus` for the last sample.
  std::shared_ptr<const wire::Message> make_status() const;

 private:
  // Call these two while `states_` has the previous state of breaker `index`.
  void observe_closing(MonotonicTime now, std::size_t index, const Sample& sample,
                       const CommandTracker& commands);
  /// Releases the held records once their counts are final. Returns true if `sample` renumbers
  /// them, so that its change of state is no movement.
  bool release_records(MonotonicTime now, std::size_t index, const Sample& sample);
  /// Holds `record` while its breaker is unknown and unsaved: a gateway with an old or empty disk
  /// may yet correct the count.
  void add_record(MonotonicTime now, std::size_t log_index, wire::LogRecord record);
  /// True if `inherited_trip_` caused the newest opening of the relay's own breaker in `sample`.
  bool is_opened_by_inherited_trip(const Sample& sample) const;
  /// The logs of openings, by breaker index.
  std::span<const BreakerLog> get_opening_logs() const { return {logs_.data(), logs_.size() / 2}; }

  std::uint32_t breaker_index_;
  bool has_entries_ = true;
  GridTime read_time_;
  MovementTimer timer_;
  wire::LogRecord inherited_trip_;
  std::uint64_t unsaved_counters_ = 0;
  std::uint64_t unknown_breakers_ = 0;
  std::vector<BreakerState> states_;  ///< By breaker index; empty before the first sample.
  std::vector<BreakerLog> logs_;      ///< Of openings by breaker index, then likewise of closings.
};

}  // namespace zomara
