#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// A feeder's index and its breaker's operation count.
using OpeningKey = std::pair<std::uint32_t, std::uint32_t>;

inline OpeningKey get_opening_key(const wire::LogRecord& record) {
  return {record.feeder(), record.operation_count()};
}

struct LogEntry {
  wire::LogRecord record;
  GridTime committed_time;  ///< Of the first record with this key.
  /// Of the batch that stores it, counted by this copy of the log.
  std::uint64_t batch_number = 0;
  GridTime updated_time;  ///< Of the last record that added details. The epoch if none did.

  GridTime get_last_change_time() const { return std::max(committed_time, updated_time); }

  /// Returns the time of the opening or, if that was lost, of the commit, which is later.
  GridTime get_opening_time() const;

  /// As `get_opening_time`, but prefers the time of the trip command to that of the commit.
  GridTime estimate_opening_time() const;

  stored::RetainedEntry encode_entry() const;
};

/// Combines two records of one opening: the more detailed one, with its absent fields taken from
/// the other. A relay's own record of its trip command outranks a neighbour's reading.
wire::LogRecord merge_records(const wire::LogRecord& candidate, const wire::LogRecord& existing);

/// What one trim deletes from a log.
struct LogTrim {
  std::vector<std::uint32_t> trimmed_counts;  ///< By feeder, after the trim.
  std::size_t entry_count = 0;
  std::size_t batch_count = 0;  ///< The oldest batches, which the checkpoint replaces.

  bool is_empty() const { return entry_count + batch_count == 0; }
};

struct LogTrimLimits {
  std::size_t max_entry_count = std::numeric_limits<std::size_t>::max();
  std::size_t max_batch_count = std::numeric_limits<std::size_t>::max();
  std::size_t max_retained_count = std::numeric_limits<std::size_t>::max();
};

/// The committed openings, or closings, each listed once under (feeder, operation count).
class EventLog {
 public:
  explicit EventLog(std::size_t feeder_count)
      : contiguous_counts_(feeder_count), trimmed_counts_(feeder_count) {}

  void apply_batch(const stored::LogBatch& batch);

  bool has_batches() const { return !batch_times_.empty(); }

  /// Selects the oldest entries that last changed before `before`. An entry stays if `is_needed`,
  /// or if an earlier one of its breaker stays or is missing. Entries are deleted independently of
  /// the batches that store them, so no limit prevents a later trim from continuing.
  LogTrim select_trim(GridTime before, const LogTrimLimits& limits,
                      const std::function<bool(const wire::LogRecord&)>& is_needed) const;

  stored::LogCheckpoint make_checkpoint(const LogTrim& trim) const;

  /// The store now holds only the newest `batch_count` batches.
  void trim_batches(std::size_t batch_count);

  /// Sets the commit time of the entries that the last batch added.
  void confirm_last_batch(GridTime committed_time);

  /// In commit order.
  const std::vector<LogEntry>& get_entries() const { return entries_; }

  /// Entries that a trim has deleted from the log and kept for their incidents.
  const std::vector<LogEntry>& get_incident_entries() const { return incident_entries_; }

  /// An incident that began by this time may have lost openings to a trim.
  GridTime get_incomplete_until() const {
    return incomplete_until_ ? *incomplete_until_ : batch_times_.front();
  }

  const LogEntry* find_entry(FeederId feeder, std::uint32_t operation_count) const;

  /// Returns true if `record` would add nothing.
  bool contains_record(const wire::LogRecord& record) const;

  /// Returns the count up to which every opening of `feeder` is committed.
  std::uint32_t get_contiguous_count(FeederId feeder) const {
    return contiguous_counts_[to_index(feeder)];
  }

  /// Returns the count up to which a trim has deleted the entries of `feeder`.
  std::uint32_t get_trimmed_count(FeederId feeder) const {
    return trimmed_counts_[to_index(feeder)];
  }

  /// Returns the operation count of the newest committed opening of `feeder`, or 0.
  std::uint32_t get_highest_count(FeederId feeder) const;

  /// Returns true if openings 1 to `operation_count` of `feeder` are all committed.
  bool is_complete(FeederId feeder, std::uint32_t operation_count) const {
    return get_contiguous_count(feeder) >= operation_count;
  }

 private:
  void apply_checkpoint(const stored::LogCheckpoint& checkpoint);
  void add_entry(LogEntry entry);
  /// Returns the number of the newest batch that the store no longer holds.
  std::uint64_t count_deleted_batches() const { return applied_batch_count_ - batch_times_.size(); }
  /// Returns how many of the oldest batches one checkpoint can replace.
  std::size_t count_replaceable_batches(const LogTrim& trim, GridTime before,
                                        const LogTrimLimits& limits) const;
  bool is_trimmed(const wire::LogRecord& record) const {
    return record.operation_count() <= trimmed_counts_[record.feeder()];
  }

  std::vector<LogEntry> entries_;
  std::vector<LogEntry> incident_entries_;
  std::optional<GridTime> incomplete_until_ =
      GridTime();  ///< Empty if the last checkpoint omits it.
  std::map<OpeningKey, std::size_t> entry_indexes_;
  std::vector<std::uint32_t> contiguous_counts_;
  std::vector<std::uint32_t> trimmed_counts_;
  std::deque<GridTime> batch_times_;  ///< Of the stored batches, oldest first.
  std::uint64_t applied_batch_count_ = 0;
  std::size_t last_batch_size_ = 0;
};

}  // namespace zomara
