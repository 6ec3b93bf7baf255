#include "coordinator/node/capacity.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/core/time_format.hpp"
#include "common/protocol/log_limits.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/state/write_gaps.hpp"

namespace zomara {
namespace {

/// For each stream. It keeps the write short and below the size limit of a transaction.
constexpr std::size_t max_record_count = 10'000;
/// About 900 kB, which fits into one transaction.
constexpr std::size_t max_archived_outage_count = 20'000;

constexpr Duration max_master_absence = 30 * 24h;

/// Returns the cursor of the IEC 104 master that is furthest behind, or null if none limits a trim.
/// A full log would refuse new openings, so it is trimmed regardless.
const wire::EventCursor* find_limiting_cursor(const CoordinatorConfig& config,
                                              const StoreMirror& mirror, GridTime now) {
  const wire::EventCursor* oldest = nullptr;
  for (const wire::EventCursor& cursor : mirror.get_head().event_cursors()) {
    const bool is_configured =
        !config.master_names || std::ranges::count(*config.master_names, cursor.master()) > 0;
    if (is_configured && now - to_grid_time(cursor.write_ns()) < max_master_absence &&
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

/// A restore needs the cause and the load of an opening that may not have been undone, and a recent
/// closing needs its opening for the duration of the outage. So does a breaker's last closing, if
/// it is not logged yet. `breaker` has the count 0 if it is retired or has not been read.
bool is_opening_needed(const CommittedState& state, const BreakerState& breaker,
                       const wire::LogRecord& opening, GridTime before) {
  const FeederId feeder{opening.feeder()};
  const std::uint32_t count = opening.operation_count();
  if (breaker.is_open && count == breaker.operation_count) {
    return true;
  }
  if (const LogEntry* closing = state.closings.find_entry(feeder, count)) {
    return closing->record.closing().has_closed_ns() && closing->get_last_change_time() >= before;
  }
  return count >= std::max(breaker.operation_count, state.log.get_highest_count(feeder)) &&
         count > state.closings.get_trimmed_count(feeder);
}

struct LogTrims {
  LogTrim openings;
  LogTrim closings;

  bool is_empty() const { return openings.is_empty() && closings.is_empty(); }
};

LogTrims select_trims(const CommittedState& state, const FleetState& fleet, GridTime before,
                      bool should_trim_closings) {
  LogTrimLimits limits{.max_entry_count = max_archived_outage_count,
                       .max_batch_count = max_record_count,
                       .max_retained_count = max_record_count};
  LogTrims trims;
  trims.openings = state.log.select_trim(before, limits, [&](const wire::LogRecord& record) {
    return is_opening_needed(state, fleet[FeederId{record.feeder()}].breaker, record, before);
  });
  if (should_trim_closings) {
    // A closing stays for as long as its opening does.
    trims.closings = state.closings.select_trim(before, limits, [&](const wire::LogRecord& record) {
      return record.operation_count() > trims.openings.trimmed_counts[record.feeder()];
    });
  }
  return trims;
}

stored::LogBatch make_checkpoint_batch(const EventLog& log, const LogTrim& trim, GridTime now) {
  stored::LogBatch batch;
  batch.set_committed_ns(to_nanoseconds(now));
  *batch.mutable_checkpoint() = log.make_checkpoint(trim);
  batch.mutable_checkpoint()->set_has_archived_outages(true);
  return batch;
}

}  // namespace

std::size_t count_limited_entries(const CommittedState& state, BreakerOperation operation) {
  if (operation != BreakerOperation::close) {
    return state.log.get_entries().size();
  }
  std::size_t count = state.closings.get_entries().size();
  for (std::size_t index = 0; index < state.feeder_count; ++index) {
    const auto feeder = to_id<FeederId>(index);
    const std::uint32_t trimmed_count = state.closings.get_trimmed_count(feeder);
    count -= std::clamp(state.log.get_trimmed_count(feeder), trimmed_count,
                        state.closings.get_contiguous_count(feeder)) -
             trimmed_count;
  }
  return count;
}

double get_used_capacity_share(const CommittedState& state) {
  const std::size_t entry_count = std::max(state.log.get_entries().size(),
                                           count_limited_entries(state, BreakerOperation::close));
  return std::max(static_cast<double>(entry_count) / max_log_entry_count,
                  static_cast<double>(state.audit_size_bytes) / max_audit_size_bytes);
}

std::optional<StreamRecord> make_closings_start(const CommittedState& state, GridTime now) {
  LogTrim trim;
  for (std::size_t index = 0; index < state.feeder_count; ++index) {
    trim.trimmed_counts.push_back(state.log.get_trimmed_count(to_id<FeederId>(index)));
  }
  if (state.closings.has_batches() || std::ranges::none_of(trim.trimmed_counts, std::identity())) {
    return std::nullopt;
  }
  return {{Stream::closings, make_checkpoint_batch(state.closings, trim, now).SerializeAsString()}};
}

TrimPlan plan_trim(const TrimCommand& command, const CoordinatorConfig& config,
                   const StoreMirror& mirror, const FleetState& fleet, GridTime now) {
  if (command.before > now - min_trim_age) {
    return {"invalid_request",
            fmt::format("before_s must be at least {:g} s in the past.", to_seconds(min_trim_age))};
  }
  const CommittedState& state = mirror.get_state();
  const GridTime before = exclude_delayed_write(mirror.get_head(), command.before, now);
  const wire::EventCursor* cursor = find_limiting_cursor(config, mirror, now);
  const GridTime delivered_time =
      cursor != nullptr ? to_grid_time(cursor->write_ns()) - max_clock_skew : GridTime::max();
  const LogTrims trims =
      select_trims(state, fleet, std::min(before, delivered_time), command.should_trim_closings);
  const std::size_t audit_count =
      std::min(count_audit_entries_before(state, before), max_record_count);
  if (trims.is_empty() && audit_count == 0) {
    if (cursor != nullptr &&
        !select_trims(state, fleet, before, command.should_trim_closings).is_empty()) {
      return {"events_undelivered",
              fmt::format("The IEC 104 master {} has not acknowledged the events since {}, so "
                          "they stay in the store.",
                          cursor->master(), format_utc(to_grid_time(cursor->write_ns())))};
    }
    return {"nothing_to_trim", "No log batch or audit entry is that old."};
  }
  stored::LogBatch batch = make_checkpoint_batch(state.log, trims.openings, now);
  const std::size_t retained_count = batch.checkpoint().retained_entries_size();
  retain_incident_openings(state, max_record_count - retained_count, *batch.mutable_checkpoint());
  WriteBatch records = {{Stream::log, batch.SerializeAsString(), trims.openings.batch_count}};
  if (!trims.closings.is_empty()) {
    records.push_back(
        {Stream::closings,
         make_checkpoint_batch(state.closings, trims.closings, now).SerializeAsString(),
         trims.closings.batch_count});
  }
  if (const auto archive = state.outages.make_archive(batch.checkpoint());
      archive.outages_size() > 0) {
    records.push_back({Stream::outages, archive.SerializeAsString()});
  }
  return {.message = fmt::format("Log batches deleted: {}. Their entries retained for open "
                                 "feeders: {}. Audit entries deleted: {}.",
                                 trims.openings.batch_count + trims.closings.batch_count,
                                 retained_count, audit_count),
          .log_records = std::move(records),
          .audit_entry_count = audit_count};
}

}  // namespace zomara
