#include "coordinator/state/outage_ledger.hpp"

#include <algorithm>

namespace zomara {
namespace {

stored::OutageCause classify_cause(const wire::LogRecord& opening) {
  switch (opening.cause()) {
    case wire::CAUSE_ADAPTIVE:
    case wire::CAUSE_FALLBACK:
      return stored::OUTAGE_AUTOMATIC;
    case wire::CAUSE_OPERATOR:
      return opening.is_rotating_outage() ? stored::OUTAGE_ROTATING : stored::OUTAGE_MANUAL;
    case wire::CAUSE_EXTERNAL:
      return stored::OUTAGE_EXTERNAL;
    default:
      return stored::OUTAGE_UNKNOWN;
  }
}

LedgerEntry make_entry(const LogEntry& opening, const LogEntry* closing) {
  const wire::LogRecord& record = opening.record;
  LedgerEntry entry{
      .feeder = record.feeder(),
      .operation_count = record.operation_count(),
      .start_time = opening.estimate_opening_time(),
      .end_time = to_grid_time(closing != nullptr ? closing->record.closing().closed_ns() : 0),
      .cause = classify_cause(record),
      .is_start_lost = !record.has_opened_ns(),
      .has_closing = closing != nullptr};
  if (entry.is_start_lost && entry.end_time != GridTime()) {
    entry.start_time = std::min(entry.start_time, entry.end_time);
  }
  if (record.has_continuity_price()) {
    entry.continuity_price = record.continuity_price();
  }
  if (record.has_load_mw() || record.has_tabled_load_mw()) {
    entry.load_mw = record.has_load_mw() ? record.load_mw() : record.tabled_load_mw();
  }
  return entry;
}

void encode_entry(const LedgerEntry& entry, stored::ArchivedOutage& outage) {
  outage.set_feeder(entry.feeder);
  outage.set_operation_count(entry.operation_count);
  outage.set_cause(entry.cause);
  outage.set_start_ns(to_nanoseconds(entry.start_time));
  outage.set_is_start_lost(entry.is_start_lost);
  outage.set_end_ns(to_nanoseconds(entry.end_time));
  if (entry.load_mw) {
    outage.set_load_mw(*entry.load_mw);
  }
  if (entry.continuity_price) {
    outage.set_continuity_price(*entry.continuity_price);
  }
}

LedgerEntry decode_entry(const stored::ArchivedOutage& outage) {
  return {.feeder = outage.feeder(),
          .operation_count = outage.operation_count(),
          .start_time = to_grid_time(outage.start_ns()),
          .end_time = to_grid_time(outage.end_ns()),
          .continuity_price = outage.has_continuity_price()
                                  ? std::optional(outage.continuity_price())
                                  : std::nullopt,
          .load_mw = outage.has_load_mw() ? std::optional(outage.load_mw()) : std::nullopt,
          .cause = outage.cause(),
          .is_start_lost = outage.is_start_lost(),
          .has_closing = true};
}

}  // namespace

void OutageLedger::apply_batch(const stored::LogBatch& batch, const EventLog& openings,
                               const EventLog& closings) {
  for (const wire::LogRecord& record : batch.records()) {
    update_entry(record, openings, closings);
  }
  for (const stored::RetainedEntry& retained : batch.checkpoint().retained_entries()) {
    update_entry(retained.record(), openings, closings);
  }
  if (batch.has_checkpoint() && !batch.checkpoint().has_archived_outages()) {
    for (std::size_t feeder = 0; feeder < logged_entries_.size(); ++feeder) {
      erase_entries(feeder, openings.get_trimmed_count(to_id<FeederId>(feeder)));
    }
  }
}

void OutageLedger::apply_archive(const stored::ArchivedOutages& archive) {
  for (const stored::ArchivedOutage& outage : archive.outages()) {
    archived_indexes_[outage.feeder()].push_back(archived_entries_.size());
    archived_entries_.push_back(decode_entry(outage));
  }
  for (std::size_t feeder = 0; feeder < logged_entries_.size(); ++feeder) {
    erase_entries(feeder, get_archived_count(feeder));
  }
}

std::uint32_t OutageLedger::get_archived_count(std::size_t feeder) const {
  const std::vector<std::uint32_t>& indexes = archived_indexes_[feeder];
  return indexes.empty() ? 0 : archived_entries_[indexes.back()].operation_count;
}

const LedgerEntry* OutageLedger::find_archived_entry(FeederId feeder,
                                                     std::uint32_t operation_count) const {
  const std::vector<std::uint32_t>& indexes = archived_indexes_[to_index(feeder)];
  const auto get_count = [&](std::uint32_t index) {
    return archived_entries_[index].operation_count;
  };
  const auto match = std::ranges::lower_bound(indexes, operation_count, {}, get_count);
  return match != indexes.end() && get_count(*match) == operation_count ? &archived_entries_[*match]
                                                                        : nullptr;
}

stored::ArchivedOutages OutageLedger::make_archive(const stored::LogCheckpoint& checkpoint) const {
  stored::ArchivedOutages archive;
  for (int feeder = 0; feeder < checkpoint.trimmed_counts_size(); ++feeder) {
    for (const LedgerEntry& entry : logged_entries_[feeder]) {
      if (entry.operation_count > checkpoint.trimmed_counts(feeder)) {
        break;
      }
      encode_entry(entry, *archive.add_outages());
    }
  }
  return archive;
}

void OutageLedger::update_entry(const wire::LogRecord& key, const EventLog& openings,
                                const EventLog& closings) {
  const FeederId feeder{key.feeder()};
  const std::uint32_t count = key.operation_count();
  const LogEntry* opening = openings.find_entry(feeder, count);
  if (opening == nullptr || count <= get_archived_count(key.feeder())) {
    return;
  }
  std::vector<LedgerEntry>& entries = logged_entries_[key.feeder()];
  auto entry = std::ranges::lower_bound(entries, count, {}, &LedgerEntry::operation_count);
  if (entry == entries.end() || entry->operation_count != count) {
    entry = entries.emplace(entry);
  }
  *entry = make_entry(*opening, closings.find_entry(feeder, count));
}

void OutageLedger::erase_entries(std::size_t feeder, std::uint32_t last_count) {
  std::vector<LedgerEntry>& entries = logged_entries_[feeder];
  entries.erase(entries.begin(),
                std::ranges::upper_bound(entries, last_count, {}, &LedgerEntry::operation_count));
}

}  // namespace zomara
