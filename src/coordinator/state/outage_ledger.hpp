#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/state/event_log.hpp"

namespace zomara {

/// One opening and its closing, reduced to what outage accounting needs.
struct LedgerEntry {
  std::uint32_t feeder = 0;
  std::uint32_t operation_count = 0;
  GridTime start_time;  ///< If `is_start_lost`, the best estimate, which only selects a period.
  GridTime end_time;    ///< The epoch unless the log has the closing's time.
  std::optional<double> continuity_price;  ///< An operator's override at the opening.
  std::optional<float> load_mw;
  stored::OutageCause cause = stored::OUTAGE_UNKNOWN;
  bool is_start_lost = false;
  bool has_closing = false;
};

/// Every outage of the event log and of its archives. It follows each batch, so that a report is
/// one pass over contiguous memory.
class OutageLedger {
 public:
  explicit OutageLedger(std::size_t feeder_count)
      : logged_entries_(feeder_count), archived_indexes_(feeder_count) {}

  /// Call it after `batch` has been applied to `openings` or to `closings`.
  void apply_batch(const stored::LogBatch& batch, const EventLog& openings,
                   const EventLog& closings);
  void apply_archive(const stored::ArchivedOutages& archive);

  /// Returns the outages that `checkpoint` deletes from the log of openings.
  stored::ArchivedOutages make_archive(const stored::LogCheckpoint& checkpoint) const;

  /// By ascending operation count.
  std::span<const LedgerEntry> get_logged_entries(FeederId feeder) const {
    return logged_entries_[to_index(feeder)];
  }
  std::span<const LedgerEntry> get_archived_entries() const { return archived_entries_; }
  /// Returns null unless a trim has archived that outage.
  const LedgerEntry* find_archived_entry(FeederId feeder, std::uint32_t operation_count) const;

 private:
  void update_entry(const wire::LogRecord& key, const EventLog& openings, const EventLog& closings);
  /// A follower reads the streams of one write in any order, so the log's count can differ.
  std::uint32_t get_archived_count(std::size_t feeder) const;
  void erase_entries(std::size_t feeder, std::uint32_t last_count);

  std::vector<std::vector<LedgerEntry>> logged_entries_;  ///< By feeder.
  std::vector<LedgerEntry> archived_entries_;
  /// Into `archived_entries_`, by feeder and ascending operation count.
  std::vector<std::vector<std::uint32_t>> archived_indexes_;
};

}  // namespace zomara
