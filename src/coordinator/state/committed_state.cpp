#include "coordinator/state/committed_state.hpp"

#include <algorithm>

namespace zomara {
namespace {

// `is_valid` checks every index and count on which readers of a record rely.

template <typename Record>
bool is_valid(const Record& /*record*/, std::size_t /*feeder_count*/) {
  return true;
}

template <typename Items, typename Projection = std::identity>
bool has_valid_feeders(const Items& items, std::size_t feeder_count, Projection get_feeder = {}) {
  return std::all_of(items.begin(), items.end(), [&](const auto& item) {
    return std::invoke(get_feeder, item) < feeder_count;
  });
}

bool is_valid(const stored::AuditEntry& entry, std::size_t feeder_count) {
  return has_valid_feeders(entry.feeders(), feeder_count) &&
         has_valid_feeders(entry.refusal_feeders(), feeder_count) &&
         std::ranges::all_of(entry.changes(), [&](const stored::ValueChange& change) {
           return has_valid_feeders(change.feeders(), feeder_count);
         });
}

bool is_valid(const stored::Settings& settings, std::size_t feeder_count) {
  return std::ranges::all_of(settings.proposals(),
                             [&](const stored::Proposal& proposal) {
                               return is_valid(proposal.entry(), feeder_count);
                             }) &&
         has_valid_feeders(settings.feeders(), feeder_count, &stored::FeederSettings::feeder) &&
         has_valid_feeders(settings.shadowed_feeders(), feeder_count) &&
         has_valid_feeders(settings.armed_feeders(), feeder_count);
}

bool is_valid(const stored::ShadowTrips& trips, std::size_t feeder_count) {
  return has_valid_feeders(trips.records(), feeder_count, &wire::LogRecord::feeder);
}

bool is_valid(const stored::Order& order, std::size_t feeder_count) {
  std::int64_t priced_count = 0;
  for (const stored::PriceLevel& level : order.price_levels()) {
    priced_count += level.feeder_count();
  }
  return priced_count == order.feeders_size() && has_valid_feeders(order.feeders(), feeder_count) &&
         has_valid_feeders(order.blocked_feeders(), feeder_count) &&
         has_valid_feeders(order.shadowed_feeders(), feeder_count);
}

bool is_valid(const stored::TableRecord& record, std::size_t /*feeder_count*/) {
  return record.header().orders_size() > 0;
}

bool is_valid(const stored::TableRows& table, std::size_t feeder_count) {
  const auto silent_count = std::ranges::count_if(
      table.rows(), [](std::int32_t row) { return decode_row(row).state == wire::FEEDER_SILENT; });
  return table.header().orders_size() > 0 && silent_count == table.silent_remaining_ms_size() &&
         static_cast<std::size_t>(table.rows_size()) <= feeder_count;
}

bool is_valid(const stored::PinnedTable& table, std::size_t feeder_count) {
  return is_valid(table.rows(), feeder_count) &&
         table.orders_size() == table.rows().header().orders_size() &&
         std::all_of(table.orders().begin(), table.orders().end(),
                     [&](const stored::Order& order) { return is_valid(order, feeder_count); });
}

bool is_valid(const stored::LogBatch& batch, std::size_t feeder_count) {
  const auto get_highest_feeder = [](const stored::RetainedEntry& entry) {
    return std::max(entry.record().feeder(), entry.record().reporter());
  };
  return static_cast<std::size_t>(batch.checkpoint().trimmed_counts_size()) <= feeder_count &&
         has_valid_feeders(batch.checkpoint().retained_entries(), feeder_count,
                           get_highest_feeder) &&
         has_valid_feeders(batch.checkpoint().incident_entries(), feeder_count,
                           get_highest_feeder) &&
         has_valid_feeders(batch.records(), feeder_count, &wire::LogRecord::feeder) &&
         has_valid_feeders(batch.records(), feeder_count, &wire::LogRecord::reporter);
}

bool is_valid(const stored::ArchivedOutages& archive, std::size_t feeder_count) {
  return std::ranges::all_of(archive.outages(), [&](const stored::ArchivedOutage& outage) {
    return outage.feeder() < feeder_count && stored::OutageCause_IsValid(outage.cause());
  });
}

bool is_valid(const stored::AlarmList& alarms, std::size_t feeder_count) {
  return std::ranges::all_of(alarms.entries(), [&](const stored::AlarmRecord& record) {
    return has_valid_feeders(record.feeders(), feeder_count) &&
           std::ranges::all_of(record.transitions(), [&](const stored::AlarmTransition& item) {
             return has_valid_feeders(item.feeders(), feeder_count);
           });
  });
}

bool is_valid(const stored::PendingRequests& requests, std::size_t feeder_count) {
  return std::ranges::all_of(requests.entries(), [&](const stored::AuditEntry& entry) {
    return is_valid(entry, feeder_count);
  });
}

template <typename Record>
bool parse_record(const std::string& bytes, std::size_t feeder_count, Record& result) {
  Record record;
  if (!record.ParseFromString(bytes) || !is_valid(record, feeder_count)) {
    return false;
  }
  result = record;  // Unlike a move, a copy releases the parser's spare capacity.
  return true;
}

template <typename Record>
bool parse_record(const std::string& bytes, std::size_t feeder_count, std::deque<Record>& records) {
  const bool is_parsed = parse_record(bytes, feeder_count, records.emplace_back());
  if (!is_parsed) {
    records.pop_back();
  }
  return is_parsed;
}

template <typename Record>
void trim_records(std::deque<Record>& records, std::size_t record_count) {
  while (records.size() > record_count) {
    records.pop_front();
  }
}

/// A table was committed before the next one was submitted.
void correct_commit_time(const stored::TableRecord& next, stored::TableRecord& record) {
  record.set_committed_ns(next.previous_committed_ns() != 0
                              ? next.previous_committed_ns()
                              : std::min(record.committed_ns(), next.committed_ns()));
}

bool append_table_record(const std::string& bytes, std::size_t feeder_count,
                         std::deque<stored::TableRecord>& records) {
  const bool is_parsed = parse_record(bytes, feeder_count, records);
  if (is_parsed && records.size() > 1) {
    correct_commit_time(records.back(), records.end()[-2]);
  }
  return is_parsed;
}

bool append_shadow_trips(const std::string& bytes, CommittedState& state) {
  if (!parse_record(bytes, state.feeder_count, state.shadow_trips)) {
    return false;
  }
  for (const wire::LogRecord& record : state.shadow_trips.back().records()) {
    state.shadow_trip_times[record.feeder()] = to_grid_time(record.command_ns());
  }
  return true;
}

}  // namespace

bool CommittedState::apply_record(Stream stream, const std::string& bytes) {
  const auto parse_into = [&](auto& result) { return parse_record(bytes, feeder_count, result); };
  switch (stream) {
    case Stream::settings:
      return parse_into(settings);
    case Stream::order:
      return parse_into(tables.orders);
    case Stream::table_record:
      return append_table_record(bytes, feeder_count, tables.records);
    case Stream::table_rows:
      return parse_into(tables.rows);
    case Stream::pinned_table:
      return parse_into(tables.pinned_tables);
    case Stream::log:
    case Stream::closings: {
      stored::LogBatch batch;
      if (!parse_into(batch)) {
        return false;
      }
      (stream == Stream::log ? log : closings).apply_batch(batch);
      outages.apply_batch(batch, log, closings);
      return true;
    }
    case Stream::outages: {
      stored::ArchivedOutages archive;
      if (!parse_into(archive)) {
        return false;
      }
      outages.apply_archive(archive);
      return true;
    }
    case Stream::audit:
      if (!parse_into(audit)) {
        return false;
      }
      audit_size_bytes += audit.back().ByteSizeLong();
      return true;
    case Stream::switching:
      switching = bytes;
      return true;
    case Stream::alarms:
      return parse_into(alarms);
    case Stream::alarm_history:
      return parse_into(alarm_history);
    case Stream::webhook:
      return parse_into(webhook);
    case Stream::inertia:
      return parse_into(inertia.emplace());
    case Stream::incident:
      return parse_into(incidents);
    case Stream::load_history:
      return parse_into(load_history.minutes);
    case Stream::pending_requests:
      return parse_into(pending_requests);
    case Stream::rollback:
      return parse_into(rollback);
    case Stream::shadow_trips:
      return append_shadow_trips(bytes, *this);
    case Stream::open_incident:
      return parse_into(open_incident);
  }
  return false;
}

std::string CommittedState::make_rollback_acknowledgement(GridTime now) const {
  stored::Rollback record;
  record.set_acknowledged_mark(loss_mark);
  record.set_acknowledged_ns(to_nanoseconds(now));
  record.set_acknowledged_version(tables.get_newest_version());
  return record.SerializeAsString();
}

void CommittedState::trim_stream(Stream stream, std::size_t record_count) {
  switch (stream) {
    case Stream::order:
      return trim_records(tables.orders, record_count);
    case Stream::table_record:
      return trim_records(tables.records, record_count);
    case Stream::table_rows:
      return trim_records(tables.rows, record_count);
    case Stream::pinned_table:
      return trim_records(tables.pinned_tables, record_count);
    case Stream::audit:
      for (; audit.size() > record_count; audit.pop_front()) {
        audit_size_bytes -= audit.front().ByteSizeLong();
      }
      return;
    case Stream::log:
      return log.trim_batches(record_count);
    case Stream::closings:
      return closings.trim_batches(record_count);
    case Stream::incident:
      return trim_records(incidents, record_count);
    case Stream::alarm_history:
      return trim_records(alarm_history, record_count);
    case Stream::load_history:
      return trim_records(load_history.minutes, record_count);
    case Stream::shadow_trips:
      return trim_records(shadow_trips, record_count);
    default:
      return;  // A record of any other stream replaces the last.
  }
}

}  // namespace zomara
