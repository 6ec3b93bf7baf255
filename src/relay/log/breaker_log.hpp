#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/core/process_bus.hpp"
#include "common/protocol/field.pb.h"
#include "relay/log/disk_writer.hpp"

namespace zomara {

/// One relay's log of the openings, or of the closings, of one breaker: its own or a neighbour's.
/// Each operation count up to `count_operations` is either committed in the store, or is written,
/// sent and resent from here.
class BreakerLog {
 public:
  /// Counts found by comparison are logged this many at a time.
  static constexpr std::uint32_t recovery_window = 16;
  /// At most this many records are resent. The later ones of the relay's own breaker wait, on disk,
  /// in a backlog. A neighbour's later records are dropped, and the counter recovers them.
  static constexpr std::size_t max_entry_count = 256;
  /// It exceeds the 10,000 operations for which a breaker of extended endurance is rated.
  static constexpr std::size_t max_backlog_count = 16'384;

  static constexpr Duration first_resend_interval = 100ms;
  static constexpr Duration max_resend_interval = 800ms;
  /// Deleting acknowledged records is not urgent, and waits until the incident is over.
  static constexpr Duration max_cleanup_delay = 30s;

  /// `reporter` is the relay. It sends an opening once `write_delay` has passed unacknowledged.
  BreakerLog(FeederId feeder, FeederId reporter, BreakerOperation operation, Duration write_delay,
             const DiskContents& disk, DiskWriter& writer);

  /// `record` has its operation count and the details that the relay knows.
  void add_record(MonotonicTime now, wire::LogRecord record);

  /// Adds a record without details for each count up to `operation_count` that has none, and
  /// drops the unwritten records above it.
  void set_operation_count(MonotonicTime now, std::uint32_t operation_count);

  /// As `add_record`, for a provisional count, which may be that of an older record.
  void hold_record(wire::LogRecord record);
  /// Adds the held records, with `count_offset` added to each count. Returns false if it had none.
  bool release_records(MonotonicTime now, std::uint32_t count_offset);

  /// True if the record of `operation_count` is committed, or has been added.
  bool has_record(std::uint32_t operation_count) const {
    return operation_count <= committed_count_ || find_entry(operation_count) != nullptr;
  }

  /// Returns the cause that this relay recorded for `operation_count`, in memory or on disk.
  wire::OpeningCause get_cause(std::uint32_t operation_count) const;

  /// No record is written while the counter is unsaved. After a roll-back, its key would be reused.
  void set_counter_saved(bool is_saved) { is_counter_saved_ = is_saved; }

  bool is_write_due(MonotonicTime now) const;

  /// Stages every unwritten record if `starts_write`, and appends each synced record that is due to
  /// be sent to `records`.
  void advance_entries(MonotonicTime now, bool starts_write, DiskWriter& writer,
                       std::vector<const wire::LogRecord*>& records);

  void handle_acknowledgement(MonotonicTime now, const wire::LogKey& key, DiskWriter& writer);

  /// True if every counted opening is on this disk or committed, so the relay may report it.
  bool is_synced() const;

  /// True while a record is being written, or is in its first few transmissions.
  bool has_active_record() const;

  bool has_entries() const { return !entries_.empty() || !backlog_.empty(); }

 private:
  enum class Stage : std::uint8_t { waiting, writing, synced, committed };

  struct Entry {
    wire::LogRecord record;
    Stage stage = Stage::waiting;
    MonotonicTime due_time = MonotonicTime::min();  ///< Of the write or the next transmission.
    Duration resend_interval = first_resend_interval;
  };

  const Entry* find_entry(std::uint32_t operation_count) const;
  bool is_full() const;
  /// Keeps the oldest records in `entries_`, so that the work for each sample stays bounded.
  void rebalance_backlog();

  std::string get_record_prefix() const;
  std::string get_record_key(std::uint32_t operation_count) const;
  std::string get_committed_key() const;

  FeederId feeder_;
  FeederId reporter_;
  Duration write_delay_;
  BreakerOperation operation_;
  bool is_counter_saved_ = true;
  /// The newest record with a cause. It outlasts its entry.
  std::unique_ptr<wire::LogRecord> last_record_;
  std::vector<wire::LogRecord> held_records_;
  std::uint32_t operation_count_ = 0;
  std::uint32_t committed_count_ = 0;       ///< The store holds every count up to this one.
  std::map<std::uint32_t, Entry> entries_;  ///< By operation count, above `committed_count_`.
  std::map<std::uint32_t, Entry> backlog_;  ///< Synced entries that are not sent yet.
};

}  // namespace zomara
