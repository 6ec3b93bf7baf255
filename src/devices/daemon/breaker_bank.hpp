#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "common/protocol/devices.pb.h"
#include "devices/breakers/breaker_tracker.hpp"
#include "devices/breakers/counter_file.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {

/// The trackers of a host's breakers, and the thread that saves their records. It is thread-safe,
/// and no call waits for the disk.
class BreakerBank {
 public:
  /// `peak_loads_mw` has an entry for each feeder of the host.
  BreakerBank(const std::filesystem::path& data_directory,
              const std::map<FeederId, double>& peak_loads_mw);

  /// Calls `update` with the feeder's tracker, and starts to save any change of its record.
  void update_tracker(FeederId feeder, const std::function<void(BreakerTracker&)>& update);
  /// Ignores a feeder of another host.
  void confirm_state(FeederId feeder, const BreakerState& fleet_state);
  /// Applies the leader's `response`: each breaker's baseline, and then its state.
  void confirm_states(const wire::BreakerStates& response);

  /// Returns the records of the breakers whose counts are confirmed. The coordinators keep them, so
  /// a count that a failed disk has not saved outlasts a restart of the host.
  std::vector<wire::BreakerCounter> list_counters(GridTime now) const;
  /// Returns a copy.
  BreakerTracker get_tracker(FeederId feeder) const;
  /// Returns the feeders for which `BreakerTracker::needs_leader_answer` holds.
  std::vector<FeederId> list_unconfirmed_feeders() const;
  /// Returns the cause if the last write failed, and otherwise an empty string.
  std::string get_disk_error() const;

 private:
  CounterRecords list_records() const;
  void save_changes(const std::stop_token& stop, CounterRecords saved_records);

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::condition_variable_any change_condition_;
  std::map<FeederId, BreakerTracker> trackers_;
  std::string disk_error_;
  std::jthread thread_;
};

}  // namespace zomara
