#include "devices/daemon/breaker_bank.hpp"

#include <functional>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

constexpr Duration retry_interval = 200ms;

CounterRecords load_records(const std::filesystem::path& path) {
  try {
    return parse_counter_file(read_file(path), path);
  } catch (const InputError& error) {
    spdlog::info("operation counts will continue from the event log: {}", error.what());
    return {};
  }
}

/// Returns the cause of a failure, or an empty string.
std::string save_records(const std::filesystem::path& path, const CounterRecords& records) {
  try {
    std::filesystem::create_directories(path.parent_path());
    write_durable_file(path, format_counter_file(records));
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace

BreakerBank::BreakerBank(const std::filesystem::path& data_directory,
                         const std::vector<FeederId>& feeders)
    : path_(data_directory / "breaker-counters.csv") {
  CounterRecords records = feeders.empty() ? CounterRecords() : load_records(path_);
  for (const FeederId feeder : feeders) {
    trackers_.emplace(feeder, records[feeder]);
  }
  thread_ = std::jthread(std::bind_front(&BreakerBank::save_changes, this), list_records());
}

void BreakerBank::add_reading(FeederId feeder, GridTime now, const BreakerReading& reading,
                              Duration poll_duration) {
  const std::scoped_lock lock(mutex_);
  BreakerTracker& tracker = trackers_.at(feeder);
  const CounterRecord previous = tracker.get_record();
  tracker.add_reading(now, reading, poll_duration);
  if (tracker.get_record() != previous) {
    change_condition_.notify_one();
  }
}

void BreakerBank::add_response(FeederId feeder, GridTime now) {
  const std::scoped_lock lock(mutex_);
  trackers_.at(feeder).add_response(now);
}

void BreakerBank::add_command(GridTime now, const BreakerCommand& command) {
  const std::scoped_lock lock(mutex_);
  trackers_.at(command.feeder).add_command(now, command);
}

void BreakerBank::set_write_result(FeederId feeder, GridTime now, WriteResult result) {
  const std::scoped_lock lock(mutex_);
  trackers_.at(feeder).set_write_result(now, result);
}

void BreakerBank::confirm_state(FeederId feeder, const BreakerState& fleet_state) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = trackers_.find(feeder); entry != trackers_.end()) {
    entry->second.confirm_state(fleet_state);
    change_condition_.notify_one();
  }
}

BreakerTracker BreakerBank::get_tracker(FeederId feeder) const {
  const std::scoped_lock lock(mutex_);
  return trackers_.at(feeder);
}

std::vector<FeederId> BreakerBank::list_unconfirmed_feeders() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FeederId> feeders;
  for (const auto& [feeder, tracker] : trackers_) {
    if (!tracker.is_confirmed()) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

std::string BreakerBank::get_disk_error() const {
  const std::scoped_lock lock(mutex_);
  return disk_error_;
}

CounterRecords BreakerBank::list_records() const {
  CounterRecords records;
  for (const auto& [feeder, tracker] : trackers_) {
    records.emplace_hint(records.end(), feeder, tracker.get_record());
  }
  return records;
}

void BreakerBank::save_changes(const std::stop_token& stop, CounterRecords saved_records) {
  std::unique_lock lock(mutex_);
  while (change_condition_.wait(lock, stop, [&] { return list_records() != saved_records; })) {
    CounterRecords records = list_records();
    lock.unlock();
    std::string error = save_records(path_, records);
    lock.lock();
    disk_error_ = std::move(error);
    if (disk_error_.empty()) {
      for (const auto& [feeder, record] : records) {
        trackers_.at(feeder).mark_saved(record);
      }
      saved_records = std::move(records);
    } else if (change_condition_.wait_for(lock, stop, retry_interval,
                                          [&] { return stop.stop_requested(); })) {
      return;
    }
  }
}

}  // namespace zomara
