#include "coordinator/node/capacity.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/core/time_format.hpp"
#include "common/protocol/log_limits.hpp"
#include "coordinator/state/incidents.hpp"

namespace zomara {
namespace {

/// For each stream. It keeps the write short and below the size limit of a transaction.
constexpr std::size_t max_record_count = 10'000;
/// About 900 kB, which fits into one transaction.
constexpr std::size_t max_archived_outage_count = 20'000;

/// The store also keeps the cursor of a master that has been removed.
constexpr Duration max_master_absence = 30 * 24h;

/// Returns the cursor of the IEC 104 master that is furthest behind, or null if none limits a trim.
/// A full log would refuse new openings, so it is trimmed regardless.
const wire::EventCursor* find_limiting_cursor(const StoreMirror& mirror, GridTime now) {
  const wire::EventCursor* oldest = nullptr;
  for (const wire::EventCursor& cursor : mirror.get_head().event_cursors()) {
    if (now - to_grid_time(cursor.write_ns()) < max_master_absence &&
        (oldest == nullptr || cursor.write_ns() < oldest->write_ns())) {
      oldest = &cursor;
    }
  }
  return get_used_capacity_share(mirror.get_state()) < capacity_alarm_share ? oldest : nullptr;
}

std::size_t count_audit_entries_before(const CommittedState& state, GridTime time) {
  // An archive that was read while a request was pending lacks its entry.
  const auto is_later = [&](const auto& entry) {
    return to_grid_time(std::max(entry.time_ns(), entry.resolved_ns())) >= time;
  };
  return std::ranges::find_if(state.audit, is_later) - state.audit.begin();
}

/// Returns the record that replaces the oldest `batch_count` batches of closings. A closing stays
/// for as long as its opening does after `openings`.
stored::LogBatch make_closings_checkpoint(const EventLog& closings, std::size_t batch_count,
                                          const stored::LogCheckpoint& openings, GridTime now) {
  stored::LogBatch batch;
  batch.set_committed_ns(to_nanoseconds(now));
  *batch.mutable_checkpoint() =
      closings.make_checkpoint(batch_count, [&](const wire::LogRecord& record) {
        return record.operation_count() >
               openings.trimmed_counts(static_cast<int>(record.feeder()));
      });
  batch.mutable_checkpoint()->set_has_archived_outages(true);
  return batch;
}

}  // namespace

double get_used_capacity_share(const CommittedState& state) {
  const std::size_t entry_count =
      std::max(state.log.get_entries().size(), state.closings.get_entries().size());
  return std::max(static_cast<double>(entry_count) / max_log_entry_count,
                  static_cast<double>(state.audit_size_bytes) / max_audit_size_bytes);
}

TrimPlan plan_trim(const TrimCommand& command, const StoreMirror& mirror, const FleetState& fleet,
                   GridTime now) {
  if (command.before > now - min_trim_age) {
    return {"invalid_request",
            fmt::format("before_s must be at least {:g} s in the past.", to_seconds(min_trim_age))};
  }
  const CommittedState& state = mirror.get_state();
  const wire::EventCursor* cursor = find_limiting_cursor(mirror, now);
  const GridTime delivered_time =
      cursor != nullptr ? to_grid_time(cursor->write_ns()) - max_clock_skew : GridTime::max();
  // Both logs are trimmed to one time, so that few entries wait for their counterparts.
  const GridTime before =
      std::min({command.before, delivered_time,
                state.log.get_time_limit(max_record_count, max_archived_outage_count),
                state.closings.get_time_limit(max_record_count, max_log_entry_count)});
  const std::size_t batch_count = state.log.count_batches_before(before);
  const std::size_t audit_count =
      std::min(count_audit_entries_before(state, command.before), max_record_count);
  const std::size_t closing_batch_count = state.closings.count_batches_before(before);
  if (batch_count + closing_batch_count + audit_count == 0) {
    if (cursor != nullptr && state.log.count_batches_before(command.before) +
                                     state.closings.count_batches_before(command.before) >
                                 0) {
      return {"events_undelivered",
              fmt::format("The IEC 104 master {} has not acknowledged the events since {}, so "
                          "they stay in the store.",
                          cursor->master(), format_utc(to_grid_time(cursor->write_ns())))};
    }
    return {"nothing_to_trim", "No log batch or audit entry is that old."};
  }
  // A restore needs the cause and the load of an opening that may not have been undone, and a
  // closing that remains needs its opening for the duration of the outage. So does a breaker's
  // last closing, if it is not logged yet.
  const auto is_needed = [&](const wire::LogRecord& record) {
    const FeederId feeder{record.feeder()};
    const LogEntry* closing = state.closings.find_entry(feeder, record.operation_count());
    return record.operation_count() >
               count_operations(fleet[feeder].breaker, BreakerOperation::close) ||
           (closing != nullptr
                ? closing->record.closing().has_closed_ns() && closing->committed_time >= before
                : record.operation_count() == fleet[feeder].breaker.operation_count &&
                      record.operation_count() > state.closings.get_trimmed_count(feeder));
  };
  stored::LogBatch batch;
  batch.set_committed_ns(to_nanoseconds(now));
  *batch.mutable_checkpoint() = state.log.make_checkpoint(batch_count, is_needed);
  batch.mutable_checkpoint()->set_has_archived_outages(true);
  const std::size_t retained_count = batch.checkpoint().retained_entries_size();
  const stored::LogBatch closings =
      make_closings_checkpoint(state.closings, closing_batch_count, batch.checkpoint(), now);
  const std::size_t largest_count =
      std::max<std::size_t>(retained_count, closings.checkpoint().retained_entries_size());
  if (largest_count > max_record_count) {
    return {"too_many_open_feeders",
            fmt::format("{} log entries must be retained; the limit is {}.", largest_count,
                        max_record_count)};
  }
  retain_incident_openings(state, max_record_count - retained_count, *batch.mutable_checkpoint());
  WriteBatch records = {{Stream::log, batch.SerializeAsString(), batch_count}};
  if (closing_batch_count > 0) {
    records.push_back({Stream::closings, closings.SerializeAsString(), closing_batch_count});
  }
  if (const auto archive = state.outages.make_archive(batch.checkpoint());
      archive.outages_size() > 0) {
    records.push_back({Stream::outages, archive.SerializeAsString()});
  }
  return {.message = fmt::format("Log batches deleted: {}. Their entries retained for open "
                                 "feeders: {}. Audit entries deleted: {}.",
                                 batch_count + closing_batch_count, retained_count, audit_count),
          .log_records = std::move(records),
          .audit_entry_count = audit_count};
}

}  // namespace zomara
