#include "devices/daemon/breaker_bank.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/transport/scheduling.hpp"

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

/// Gives the calling thread its own table of descriptors, with only the standard three. A thread
/// that waits for the disk cannot be killed, and would keep the gateway's lock and ports from the
/// standby.
void detach_descriptors() { ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE); }

/// Returns the cause of a failure, or an empty string.
std::string save_records(const std::filesystem::path& path, const CounterRecords& records) {
  try {
    std::filesystem::create_directories(path.parent_path());
    // A killed gateway's last write can still be in progress, and must not replace this one.
    const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    ::flock(directory.get(), LOCK_EX);
    write_durable_file(path, format_counter_file(records));
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace

BreakerBank::BreakerBank(const std::filesystem::path& data_directory,
                         const std::map<FeederId, double>& peak_loads_mw)
    : path_(data_directory / "breaker-counters.csv") {
  CounterRecords records = peak_loads_mw.empty() ? CounterRecords() : load_records(path_);
  for (const auto& [feeder, peak_mw] : peak_loads_mw) {
    trackers_.try_emplace(feeder, records[feeder], peak_mw);
  }
  thread_ = std::jthread(std::bind_front(&BreakerBank::save_changes, this), list_records());
}

void BreakerBank::update_tracker(FeederId feeder,
                                 const std::function<void(BreakerTracker&)>& update) {
  const std::scoped_lock lock(mutex_);
  BreakerTracker& tracker = trackers_.at(feeder);
  const CounterRecord previous = tracker.get_record();
  update(tracker);
  if (tracker.get_record() != previous) {
    change_condition_.notify_one();
  }
}

void BreakerBank::confirm_state(FeederId feeder, const BreakerState& fleet_state) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = trackers_.find(feeder); entry != trackers_.end()) {
    entry->second.confirm_state(fleet_state);
    change_condition_.notify_one();
  }
}

void BreakerBank::confirm_states(const wire::BreakerStates& response) {
  for (const wire::BreakerSummary& breaker : response.breakers()) {
    const FeederId feeder{breaker.feeder()};
    const auto match =
        std::ranges::find(response.counters(), breaker.feeder(), &wire::BreakerCounter::feeder);
    const wire::BreakerCounter& counter =
        match != response.counters().end() ? *match : wire::BreakerCounter::default_instance();
    if (trackers_.contains(feeder)) {
      update_tracker(feeder, [&](BreakerTracker& tracker) {
        tracker.inherit_baseline(
            counter.counter_id(),
            {static_cast<std::uint16_t>(counter.baseline_counter()), counter.baseline_count()});
      });
    }
    confirm_state(feeder, {breaker.operation_count(), breaker.is_open()});
  }
}

std::vector<wire::BreakerCounter> BreakerBank::list_counters(GridTime now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<wire::BreakerCounter> counters;
  for (const auto& [feeder, tracker] : trackers_) {
    // An earlier report would replace the baseline that the leader has yet to send.
    if (!tracker.needs_leader_answer()) {
      const BreakerStatus status = tracker.get_status(now, now);
      wire::BreakerCounter& counter = counters.emplace_back();
      counter.set_feeder(to_index(feeder));
      counter.set_operation_count(status.state.operation_count);
      counter.set_is_open(status.state.is_open);
      if (const CounterRecord& record = tracker.get_record(); record.baseline) {
        counter.set_counter_id(record.counter_id);
        counter.set_baseline_counter(record.baseline->counter);
        counter.set_baseline_count(record.baseline->operation_count);
      }
    }
  }
  return counters;
}

BreakerTracker BreakerBank::get_tracker(FeederId feeder) const {
  const std::scoped_lock lock(mutex_);
  return trackers_.at(feeder);
}

std::vector<FeederId> BreakerBank::list_unconfirmed_feeders() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FeederId> feeders;
  for (const auto& [feeder, tracker] : trackers_) {
    if (tracker.needs_leader_answer()) {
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
  // It holds `mutex_`, which the trip path needs, just when a shed has every core busy.
  set_thread_priority(ThreadPriority::process_bus);
  detach_descriptors();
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
