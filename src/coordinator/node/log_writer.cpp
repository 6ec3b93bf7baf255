#include "coordinator/node/log_writer.hpp"

#include <map>

#include "common/protocol/log_limits.hpp"
#include "common/protocol/routing.hpp"
#include "coordinator/node/capacity.hpp"
#include "coordinator/node/setting_changes.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/tables/ranking.hpp"

namespace zomara {
namespace {

/// Much longer than a relay's resend interval.
constexpr Duration recovery_delay = 10s;
constexpr Duration scan_period = 1s;
/// A larger difference between a breaker's counter and the log is a faulty counter.
constexpr std::uint32_t max_recovered_count = 1'000;

/// An opening whose load was lost with its relay takes it from the table of that time.
TableVersion get_version_to_pin(const TableArchive& tables, const LogEntry& entry) {
  return entry.record.has_table_version() || entry.record.has_load_mw()
             ? TableVersion{entry.record.table_version()}
             : tables.find_version(entry.get_opening_time());
}

/// A table whose orders are too large to copy in one write keeps only that of `version`.
stored::PinnedTable make_pinned_table(const TableArchive& tables, const stored::TableRows& rows,
                                      TableVersion version) {
  std::size_t size_bytes = 0;
  for (const wire::OrderHeader& order : rows.header().orders()) {
    size_bytes += tables.find_order(order.order_id())->ByteSizeLong();
  }
  stored::PinnedTable pinned;
  *pinned.mutable_rows() = rows;
  if (size_bytes > max_part_bytes) {
    wire::TableHeader& header = *pinned.mutable_rows()->mutable_header();
    header.clear_orders();
    *header.add_orders() =
        rows.header().orders(static_cast<int>(to_index(version) - header.version()));
    header.set_version(to_index(version));
  }
  for (const wire::OrderHeader& order : pinned.rows().header().orders()) {
    *pinned.add_orders() = *tables.find_order(order.order_id());
  }
  return pinned;
}

/// Returns the price to store with `opening`. A record can arrive long after its opening, and the
/// first that dates the opening sets the price.
std::optional<double> find_opening_price(const CommittedState& state, const LogEntry& opening) {
  const auto is_dated = [](const wire::LogRecord& record) {
    return record.has_opened_ns() || record.has_command_ns();
  };
  const FeederId feeder{opening.record.feeder()};
  const LogEntry* logged = state.log.find_entry(feeder, opening.record.operation_count());
  if (logged != nullptr && (is_dated(logged->record) || !is_dated(opening.record))) {
    return std::nullopt;
  }
  if (const auto price =
          find_replaced_price(state.audit, feeder, opening.estimate_opening_time())) {
    return price;
  }
  const stored::FeederSettings& overrides = get_overrides(state.settings, feeder);
  return overrides.has_continuity_price() ? std::optional(overrides.continuity_price())
                                          : std::nullopt;
}

/// The switching state keeps an opening's order until the log has the cause of that opening.
void add_accounting_fields(const Observations& node, GridTime now, wire::LogRecord& record) {
  const FeederId feeder{record.feeder()};
  record.set_is_rotating_outage(record.cause() == wire::CAUSE_OPERATOR &&
                                is_ordered_only_by(node.switching.rotating_outage(), feeder,
                                                   record.operation_count(),
                                                   node.switching.orders()));
  record.clear_continuity_price();
  if (const std::optional<double> price = find_opening_price(node.get_state(), {record, now})) {
    record.set_continuity_price(*price);
  }
  record.clear_tabled_load_mw();
  if (record.has_opened_ns() && !record.has_load_mw()) {
    if (const auto load = find_opening_load(node.get_state().tables, {record})) {
      record.set_tabled_load_mw(static_cast<float>(load->mw));
    }
  }
}

}  // namespace

LogWriter::LogWriter(Observations& node, BreakerOperation operation)
    : node_(node), operation_(operation) {
  if (logs_closings()) {
    return;
  }
  // The previous leader may have failed between an entry and the pinning of its table.
  for (const LogEntry& entry : node.get_state().log.get_entries()) {
    versions_to_pin_.insert(get_version_to_pin(node.get_state().tables, entry));
  }
}

EventLog& LogWriter::get_log() const {
  CommittedState& state = node_.replica.get_state();
  return logs_closings() ? state.closings : state.log;
}

std::uint32_t LogWriter::get_expected_count(FeederId feeder) const {
  return count_operations(node_.fleet[feeder].breaker, operation_);
}

void LogWriter::queue_missing_records(FeederId feeder, std::uint32_t operation_count) {
  wire::LogRecord record;
  record.set_feeder(to_index(feeder));
  record.set_reporter(to_index(feeder));
  if (logs_closings()) {
    record.mutable_closing();
  }
  for (auto count = get_log().get_contiguous_count(feeder); count < operation_count; ++count) {
    record.set_operation_count(count + 1);
    get_queue().add_record(record, false);
  }
}

/// A store restored from a backup lacks records that relays have deleted. Without this, the log
/// would never again be complete and every restore would be refused.
void LogWriter::recover_lost_records(GridTime now) {
  const EventLog& log = get_log();
  scan_time_ = now;
  std::erase_if(incomplete_breakers_, [&](const auto& item) {
    const auto& [feeder, breaker] = item;
    const bool is_due = now - breaker.time >= recovery_delay;
    if (is_due) {
      queue_missing_records(feeder, std::min(breaker.operation_count, get_expected_count(feeder)));
    }
    return is_due || log.is_complete(feeder, breaker.operation_count);
  });
  for (std::size_t index = 0; index < node_.fleet.get_feeders().size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const std::uint32_t count = get_expected_count(feeder);
    if (!log.is_complete(feeder, count) &&
        count - log.get_contiguous_count(feeder) <= max_recovered_count) {
      incomplete_breakers_.try_emplace(feeder, IncompleteBreaker{count, now});
    }
  }
}

void LogWriter::prepare_write(Now now, WriteBatch& batch) {
  if (std::exchange(is_first_write_, false) && logs_closings()) {
    if (std::optional<StreamRecord> record = make_closings_start(node_.get_state(), now.grid)) {
      return batch.push_back(std::move(*record));
    }
  }
  if (now.grid - scan_time_ >= scan_period) {
    recover_lost_records(now.grid);
  }
  const std::size_t entry_count =
      get_queue().is_empty() ? 0 : count_limited_entries(node_.get_state(), operation_);
  stored::LogBatch records;
  while (!get_queue().is_empty() && in_flight_.size() < max_batch_count &&
         entry_count + in_flight_.size() < max_log_entry_count) {
    QueuedRecord pending = get_queue().take_record();
    if (get_log().contains_record(pending.record)) {
      acknowledge_record(pending);
      continue;
    }
    wire::LogRecord& record = *records.add_records() = pending.record;
    if (!logs_closings()) {
      add_accounting_fields(node_, now.grid, record);
      versions_to_pin_.insert(
          get_version_to_pin(node_.get_state().tables, {pending.record, now.grid}));
    }
    in_flight_.push_back(std::move(pending));
  }
  // A batch without records still gives followers the commit time of the previous one.
  if (!in_flight_.empty() || last_commit_time_ != GridTime()) {
    records.set_committed_ns(to_nanoseconds(now.grid));
    records.set_previous_committed_ns(to_nanoseconds(std::exchange(last_commit_time_, {})));
    batch.push_back(
        {logs_closings() ? Stream::closings : Stream::log, records.SerializeAsString()});
  }
  pin_table(batch);
}

void LogWriter::pin_table(WriteBatch& batch) {
  const TableArchive& tables = node_.get_state().tables;
  while (!versions_to_pin_.empty()) {
    const TableVersion version = versions_to_pin_.extract(versions_to_pin_.begin()).value();
    const stored::TableRows* rows = tables.find_recent_rows(version);
    if (rows != nullptr && tables.find_pinned_table(version) == nullptr) {
      return batch.push_back(
          {Stream::pinned_table, make_pinned_table(tables, *rows, version).SerializeAsString()});
    }
  }
}

void LogWriter::handle_commit() {
  if (in_flight_.empty()) {
    return;
  }
  last_commit_time_ = node_.replica.get_commit_time();
  get_log().confirm_last_batch(last_commit_time_);
  for (const QueuedRecord& pending : std::exchange(in_flight_, {})) {
    acknowledge_record(pending);
  }
}

void LogWriter::acknowledge_record(const QueuedRecord& pending) {
  for (const std::uint32_t reporter : pending.reporters) {
    acknowledgements_.emplace(pending.record.feeder(), pending.record.operation_count(), reporter);
  }
}

void LogWriter::send_acknowledgements(Outbox& outbox) {
  const Grid& grid = *node_.config.grid;
  std::map<NodeId, wire::LogAcknowledgement*> open_messages;
  for (const auto& [feeder, operation_count, reporter] : acknowledgements_) {
    for (const NodeId concentrator :
         get_concentrators(grid[grid.feeders[feeder].substation],
                           node_.config.server_counts.concentrator_count)) {
      wire::LogAcknowledgement*& keys = open_messages[concentrator];
      if (keys == nullptr || keys->keys_size() == max_keys_per_acknowledgement) {
        auto message = std::make_shared<wire::Message>();
        keys = message->mutable_log_acknowledgement();
        outbox.push_back({concentrator, std::move(message)});
      }
      wire::LogKey& key = *keys->add_keys();
      key.set_feeder(feeder);
      key.set_operation_count(operation_count);
      key.set_reporter(reporter);
      key.set_is_closing(logs_closings());
      // A trimmed entry takes no further record.
      const LogEntry* entry = get_log().find_entry(FeederId{feeder}, operation_count);
      key.set_has_command(entry == nullptr || entry->record.has_command_ns());
      key.set_lacks_time(entry != nullptr && !has_operation_time(entry->record));
    }
  }
  acknowledgements_.clear();
}

}  // namespace zomara
