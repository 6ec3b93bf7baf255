#include "relay/log/event_log.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "common/core/prefetch.hpp"
#include "common/protocol/log_limits.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

/// Neighbours log an opening in turn, by their `distance` after the breaker in a ring. The
/// acknowledgement reaches the whole substation, so normally at most one of them writes. The gaps
/// grow, because an acknowledgement is also late under overload, which further writes would worsen.
Duration get_write_delay(std::size_t distance) {
  constexpr std::array delays = {0ms, 100ms, 200ms, 500ms, 900ms, 1200ms};
  return delays[std::min(distance, delays.size() - 1)];
}

}  // namespace

RelayEventLog::RelayEventLog(const std::vector<FeederId>& substation_feeders,
                             std::uint32_t breaker_index, const DiskContents& disk,
                             DiskWriter& writer)
    : breaker_index_(breaker_index),
      timer_(substation_feeders.size()),
      inherited_trip_(read_inherited_trip(disk)) {
  const std::size_t count = substation_feeders.size();
  logs_.reserve(2 * count);
  for (const BreakerOperation operation : {BreakerOperation::open, BreakerOperation::close}) {
    for (std::size_t index = 0; index < count; ++index) {
      logs_.emplace_back(substation_feeders[index], substation_feeders[breaker_index], operation,
                         get_write_delay((breaker_index + count - index) % count), disk, writer);
    }
  }
}

void RelayEventLog::observe_closing(MonotonicTime now, std::size_t index, const Sample& sample,
                                    const CommandTracker& commands) {
  const std::uint32_t count = count_operations(sample.breakers[index], BreakerOperation::close);
  // A breaker that closes onto a fault can be open again in the next sample.
  if (!states_[index].is_open || count != states_[index].operation_count) {
    return;
  }
  wire::LogRecord record;
  record.set_operation_count(count);
  if (index == breaker_index_) {
    *record.mutable_closing() = commands.describe_closing(count);
  }
  if (const std::optional<GridTime> time = timer_.find_closing_time(sample, index)) {
    record.mutable_closing()->set_closed_ns(to_nanoseconds(*time));
  }
  add_record(now, states_.size() + index, std::move(record));
}

void RelayEventLog::add_record(MonotonicTime now, std::size_t log_index, wire::LogRecord record) {
  if (((unknown_breakers_ & unsaved_counters_) >> log_index % states_.size() & 1) != 0) {
    logs_[log_index].hold_record(std::move(record));
  } else {
    logs_[log_index].add_record(now, std::move(record));
  }
}

bool RelayEventLog::release_records(MonotonicTime now, std::size_t index, const Sample& sample) {
  const std::uint32_t previous_count = count_movements(states_[index]);
  const std::uint32_t count = count_movements(sample.breakers[index]);
  const bool is_provisional = ((unknown_breakers_ & unsaved_counters_) >> index & 1) != 0;
  if (is_provisional && (count == previous_count || count == previous_count + 1)) {
    return false;
  }
  const std::uint32_t offset = (std::max(count, previous_count) - previous_count) / 2;
  const bool had_openings = logs_[index].release_records(now, offset);
  const bool had_closings = logs_[states_.size() + index].release_records(now, offset);
  has_entries_ = true;
  return (had_openings || had_closings) && offset > 0;
}

bool RelayEventLog::is_opened_by_inherited_trip(const Sample& sample) const {
  const std::uint64_t doubtful_breakers =
      sample.unexplained_openings | (sample.unknown_breakers & sample.unsaved_counters);
  return (doubtful_breakers >> breaker_index_ & 1) == 0 &&
         sample.breakers[breaker_index_].operation_count == inherited_trip_.operation_count() &&
         !logs_[breaker_index_].has_record(inherited_trip_.operation_count());
}

void RelayEventLog::observe_breakers(MonotonicTime now, const Sample& sample,
                                     const CommandTracker& commands, double load_mw,
                                     const BackupCommandTracker* backup_commands) {
  prefetch_range(states_);
  const bool is_first_sample = states_.empty();
  timer_.add_sample(sample);
  read_time_ = sample.time;
  const std::uint64_t unconfirmed_breakers =
      std::exchange(unknown_breakers_, sample.unknown_breakers) & unsaved_counters_;
  states_.resize(get_opening_logs().size());
  if (std::exchange(unsaved_counters_, sample.unsaved_counters) != sample.unsaved_counters) {
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      logs_[index].set_counter_saved((unsaved_counters_ >> index % states_.size() & 1) == 0);
    }
  }
  if (is_first_sample && is_opened_by_inherited_trip(sample)) {
    add_record(now, breaker_index_, inherited_trip_);
  }
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const BreakerState& state = sample.breakers[index];
    const bool was_unconfirmed = (unconfirmed_breakers >> index & 1) != 0;
    const bool is_correction = was_unconfirmed && release_records(now, index, sample);
    if (states_[index] == state && !is_first_sample) {
      continue;
    }
    const std::uint32_t previous_count = states_[index].operation_count;
    if (!is_correction) {
      observe_closing(now, index, sample, commands);
    }
    if (state.operation_count == previous_count + 1 && !is_first_sample && !is_correction) {
      wire::LogRecord record;
      const bool is_explained = (sample.unexplained_openings >> index & 1) == 0;
      if (index == breaker_index_) {
        record = commands.describe_opening(previous_count, is_explained);
        if (record.cause() == wire::CAUSE_UNKNOWN && !was_unconfirmed &&
            is_opened_by_inherited_trip(sample)) {
          record = inherited_trip_;
        }
        // A neighbour's record has the cause of its command. A gateway with an empty disk shows
        // count 0 until it has read the breaker, so its first opening can be an old one.
        if (record.cause() == wire::CAUSE_EXTERNAL &&
            ((backup_commands != nullptr && is_explained) || was_unconfirmed)) {
          record.clear_cause();
        }
        // Without a measurement, the coordinators take the load from their tables.
        if (load_mw != 0) {
          record.set_load_mw(static_cast<float>(load_mw));
        }
      } else if (backup_commands != nullptr) {
        record = backup_commands->describe_opening(index, previous_count, is_explained);
      }
      if (const std::optional<GridTime> time = timer_.find_opening_time(sample, index)) {
        record.set_opened_ns(to_nanoseconds(*time));
      }
      record.set_operation_count(state.operation_count);
      add_record(now, index, std::move(record));
    }
    timer_.finish_movement(sample, index);
    states_[index] = state;
    logs_[index].set_operation_count(now, state.operation_count);
    logs_[states_.size() + index].set_operation_count(
        now, count_operations(state, BreakerOperation::close));
    has_entries_ = true;
  }
}

void RelayEventLog::advance_entries(MonotonicTime now, DiskWriter& writer,
                                    const ConcentratorPair& concentrators, Outbox& outbox) {
  if (!has_entries_) {
    return;
  }
  has_entries_ = false;
  // Records that are not yet due share the sync of one that is.
  const bool starts_write =
      std::ranges::any_of(logs_, [&](const BreakerLog& log) { return log.is_write_due(now); });
  std::vector<const wire::LogRecord*> records;
  for (BreakerLog& log : logs_) {
    log.advance_entries(now, starts_write, writer, records);
    has_entries_ |= log.has_entries();
  }
  for (std::size_t first = 0; first < records.size(); first += max_records_per_append) {
    auto message = std::make_shared<wire::Message>();
    const std::size_t end = std::min(first + max_records_per_append, records.size());
    for (std::size_t index = first; index < end; ++index) {
      *message->mutable_log_append()->add_records() = *records[index];
    }
    send_to_each(concentrators, message, outbox);
  }
  // Until the store acknowledges it, only the few neighbours that have logged a failed relay's
  // opening can report its breaker, and their regular turns are too rare for a fresh view.
  if (std::ranges::any_of(records, [](const auto* record) {
        return record->feeder() != record->reporter() && !record->has_closing();
      })) {
    send_to_each(concentrators, make_status(), outbox);
  }
}

void RelayEventLog::handle_acknowledgement(MonotonicTime now,
                                           const wire::LogAcknowledgement& acknowledgement,
                                           DiskWriter& writer) {
  if (states_.empty()) {
    return;
  }
  for (const wire::LogKey& key : acknowledgement.keys()) {
    for (BreakerLog& log : logs_) {
      log.handle_acknowledgement(now, key, writer);
    }
  }
}

bool RelayEventLog::has_active_record() const {
  return has_entries_ && std::ranges::any_of(logs_, &BreakerLog::has_active_record);
}

std::optional<BreakerState> RelayEventLog::get_synced_state(std::size_t breaker_index) const {
  if (states_.empty() || (unknown_breakers_ >> breaker_index & 1) != 0 ||
      (has_entries_ && !logs_[breaker_index].is_synced())) {
    return std::nullopt;
  }
  return states_[breaker_index];
}

std::optional<std::uint16_t> RelayEventLog::count_synced_movements() const {
  if (states_.empty() || unknown_breakers_ != 0 ||
      (has_entries_ && !std::ranges::all_of(get_opening_logs(), &BreakerLog::is_synced))) {
    return std::nullopt;
  }
  std::uint16_t movement_count = 0;
  for (const BreakerState& state : states_) {
    movement_count += count_movements(state);
  }
  return movement_count;
}

std::shared_ptr<const wire::Message> RelayEventLog::make_status() const {
  auto message = std::make_shared<wire::Message>();
  wire::RelayStatus& status = *message->mutable_relay_status();
  status.set_read_ns(to_nanoseconds(read_time_));
  status.mutable_operation_counts()->Resize(static_cast<int>(get_opening_logs().size()), 0);
  for (int index = 0; index < status.operation_counts_size(); ++index) {
    if (const std::optional<BreakerState> state = get_synced_state(index)) {
      status.set_synced_mask(status.synced_mask() | std::uint64_t{1} << index);
      status.set_open_mask(status.open_mask() | std::uint64_t{state->is_open} << index);
      status.set_operation_counts(index, state->operation_count);
    }
  }
  return message;
}

}  // namespace zomara
