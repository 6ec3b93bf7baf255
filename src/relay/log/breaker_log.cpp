#include "relay/log/breaker_log.hpp"

#include <algorithm>
#include <utility>

#include "common/protocol/log_limits.hpp"

namespace zomara {
namespace {

/// Every relay of a substation with an opening has a cleanup to sync, so they take turns.
Duration get_cleanup_delay(FeederId reporter) {
  constexpr int turn_count = 128;
  constexpr Duration min_delay = BreakerLog::max_cleanup_delay / 3;
  return min_delay + (BreakerLog::max_cleanup_delay - min_delay) *
                         (to_index(reporter) % turn_count) / turn_count;
}

}  // namespace

BreakerLog::BreakerLog(FeederId feeder, FeederId reporter, BreakerOperation operation,
                       Duration write_delay, const DiskContents& disk, DiskWriter& writer)
    : feeder_(feeder), reporter_(reporter), write_delay_(write_delay), operation_(operation) {
  committed_count_ = read_integer(disk, get_committed_key());
  const std::string prefix = get_record_prefix();
  for (auto item = disk.lower_bound(prefix); item != disk.end() && item->first.starts_with(prefix);
       ++item) {
    wire::LogRecord record;
    if (record.ParseFromString(item->second) && record.feeder() == to_index(feeder_) &&
        record.reporter() == to_index(reporter_) && record.operation_count() > committed_count_ &&
        item->first == get_record_key(record.operation_count())) {
      // The process that wrote it may have ended before its sync, or after a failed one.
      writer.stage_change({item->first, item->second}, MonotonicTime::min());
      entries_[record.operation_count()] = {record, Stage::writing};
    } else {
      writer.stage_change({item->first, std::nullopt}, MonotonicTime::max());
    }
  }
}

void BreakerLog::add_record(MonotonicTime now, wire::LogRecord record) {
  const std::uint32_t count = record.operation_count();
  if (record.cause() != wire::CAUSE_UNKNOWN) {
    last_record_ = std::make_unique<wire::LogRecord>(record);
  }
  if (has_record(count) || (count - committed_count_ > recovery_window && is_full())) {
    return;
  }
  record.set_feeder(to_index(feeder_));
  record.set_reporter(to_index(reporter_));
  if (operation_ == BreakerOperation::close) {
    record.mutable_closing();
  }
  entries_.try_emplace(count, Entry{std::move(record), Stage::waiting, now + write_delay_});
}

void BreakerLog::hold_record(wire::LogRecord record) {
  if (held_records_.size() < max_entry_count) {
    held_records_.push_back(std::move(record));
  }
}

bool BreakerLog::release_records(MonotonicTime now, std::uint32_t count_offset) {
  const bool has_records = !held_records_.empty();
  for (wire::LogRecord& record : std::exchange(held_records_, {})) {
    record.set_operation_count(record.operation_count() + count_offset);
    // It replaces the record without details that `set_operation_count` has added.
    if (const auto item = entries_.find(record.operation_count());
        item != entries_.end() && item->second.stage == Stage::waiting) {
      entries_.erase(item);
    }
    add_record(now, std::move(record));
  }
  return has_records;
}

wire::OpeningCause BreakerLog::get_cause(std::uint32_t operation_count) const {
  if (last_record_ && last_record_->operation_count() == operation_count) {
    return last_record_->cause();
  }
  const Entry* entry = find_entry(operation_count);
  return entry == nullptr ? wire::CAUSE_UNKNOWN : entry->record.cause();
}

const BreakerLog::Entry* BreakerLog::find_entry(std::uint32_t operation_count) const {
  for (const auto* entries : {&entries_, &backlog_}) {
    if (const auto item = entries->find(operation_count); item != entries->end()) {
      return &item->second;
    }
  }
  return nullptr;
}

bool BreakerLog::is_full() const {
  // An entry leaves for the backlog only once it is synced.
  return feeder_ == reporter_
             ? entries_.size() >= 2 * max_entry_count || backlog_.size() >= max_backlog_count
             : entries_.size() >= max_entry_count;
}

void BreakerLog::rebalance_backlog() {
  while (!backlog_.empty() && (entries_.size() < max_entry_count ||
                               backlog_.begin()->first - committed_count_ <= recovery_window)) {
    entries_.insert(backlog_.extract(backlog_.begin()));
  }
  if (entries_.size() > max_entry_count) {
    for (auto item = std::next(entries_.begin(), max_entry_count); item != entries_.end();) {
      if (const auto current = item++; current->second.stage == Stage::synced) {
        backlog_.insert(entries_.extract(current));
      }
    }
  }
}

void BreakerLog::set_operation_count(MonotonicTime now, std::uint32_t operation_count) {
  operation_count_ = operation_count;
  committed_count_ = std::min(committed_count_, operation_count);  // The counter was reset.
  std::erase_if(entries_, [&](const auto& item) {
    return item.first > operation_count && item.second.stage == Stage::waiting;
  });
  const std::uint32_t window = std::min(operation_count - committed_count_, recovery_window);
  for (std::uint32_t offset = 1; offset <= window; ++offset) {
    wire::LogRecord record;
    record.set_operation_count(committed_count_ + offset);
    add_record(now, std::move(record));
  }
}

bool BreakerLog::is_write_due(MonotonicTime now) const {
  return is_counter_saved_ && std::ranges::any_of(entries_, [&](const auto& item) {
           return item.second.stage == Stage::waiting && now >= item.second.due_time;
         });
}

void BreakerLog::advance_entries(MonotonicTime now, bool starts_write, DiskWriter& writer,
                                 std::vector<const wire::LogRecord*>& records) {
  for (auto& [count, entry] : entries_) {
    if (entry.stage == Stage::waiting && !is_counter_saved_) {
      entry.due_time = now + write_delay_;
    } else if (entry.stage == Stage::waiting && starts_write) {
      writer.stage_change({get_record_key(count), entry.record.SerializeAsString()}, now);
      entry.stage = Stage::writing;
    }
    if (entry.stage == Stage::writing && !writer.is_pending(get_record_key(count))) {
      entry.stage = Stage::synced;
    }
  }
  rebalance_backlog();
  for (auto& [count, entry] : entries_) {
    if (entry.stage == Stage::synced && now >= entry.due_time) {
      records.push_back(&entry.record);
      entry.due_time = now + entry.resend_interval;
      entry.resend_interval = std::min(2 * entry.resend_interval, max_resend_interval);
    }
  }
}

void BreakerLog::handle_acknowledgement(MonotonicTime now, const wire::LogKey& key,
                                        DiskWriter& writer) {
  const auto item = entries_.find(key.operation_count());
  if (key.feeder() != to_index(feeder_) ||
      key.is_closing() != (operation_ == BreakerOperation::close) || item == entries_.end() ||
      item->second.stage == Stage::committed) {
    return;
  }
  const bool is_on_disk = item->second.stage == Stage::synced;
  // A neighbour's record lacks the details, so it does not replace the relay's own. Nor does a
  // record without a command replace that of a backup trip, or one without a time replace one with
  // it.
  const bool adds_details = feeder_ == reporter_ ||
                            (item->second.record.has_command_ns() && !key.has_command()) ||
                            (has_operation_time(item->second.record) && key.lacks_time());
  if (adds_details && !(is_on_disk && key.reporter() == to_index(reporter_))) {
    return;
  }
  const MonotonicTime cleanup_time = now + get_cleanup_delay(reporter_);
  if (is_on_disk) {
    writer.stage_change({get_record_key(item->first), std::nullopt}, cleanup_time);
  } else {
    writer.cancel_change(get_record_key(item->first));
  }
  item->second.stage = Stage::committed;
  while (!entries_.empty() && entries_.begin()->first == committed_count_ + 1 &&
         entries_.begin()->second.stage == Stage::committed) {
    entries_.erase(entries_.begin());
    ++committed_count_;
  }
  writer.stage_change({get_committed_key(), std::to_string(committed_count_)}, cleanup_time);
  set_operation_count(now, operation_count_);
}

bool BreakerLog::is_synced() const {
  const auto synced_count =
      std::count_if(entries_.begin(), entries_.upper_bound(operation_count_),
                    [](const auto& item) { return item.second.stage >= Stage::synced; });
  const std::size_t backlog_count =
      backlog_.size() - std::distance(backlog_.upper_bound(operation_count_), backlog_.end());
  return committed_count_ + backlog_count + synced_count >= operation_count_;
}

bool BreakerLog::has_active_record() const {
  return std::ranges::any_of(entries_, [](const auto& item) {
    const Entry& entry = item.second;
    return entry.stage == Stage::writing ||
           (entry.stage == Stage::synced && entry.resend_interval < max_resend_interval);
  });
}

std::string BreakerLog::get_record_prefix() const {
  return (operation_ == BreakerOperation::open ? "opening/" : "closing/") +
         std::to_string(to_index(feeder_)) + '/';
}

std::string BreakerLog::get_record_key(std::uint32_t operation_count) const {
  return get_record_prefix() + std::to_string(operation_count);
}

std::string BreakerLog::get_committed_key() const {
  return (operation_ == BreakerOperation::open ? "committed/" : "committed_closings/") +
         std::to_string(to_index(feeder_));
}

}  // namespace zomara
