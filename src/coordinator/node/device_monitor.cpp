#include "coordinator/node/device_monitor.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "common/protocol/outbox.hpp"
#include "common/protocol/report.hpp"
#include "coordinator/node/alarm_conditions.hpp"
#include "coordinator/node/alarm_monitor.hpp"

namespace zomara {
namespace {

/// A host repeats a fault every 500 ms.
constexpr Duration fault_lifetime = 2s;
constexpr std::size_t max_description_count = 10'000;
constexpr std::size_t max_displayed_count = 3;

/// By `wire::DeviceKind`.
constexpr std::array<const char*, wire::DeviceKind_ARRAYSIZE> alarm_ids = {
    "stream_fault", "breaker_device_fault", "device_host_fault"};

template <typename Key>
std::vector<Key> list_unexpired_keys(const std::map<Key, GridTime>& expiries, GridTime now) {
  std::vector<Key> keys;
  for (const auto& [key, expiry] : expiries) {
    if (now < expiry) {
      keys.push_back(key);
    }
  }
  return keys;
}

BreakerState get_state(const wire::BreakerCounter& counter) {
  return {counter.operation_count(), counter.is_open()};
}

/// The event log has no closings, so the `load_shed` alarm is the only stored list of open feeders.
/// `entry` is the feeder's newest opening, or null if that is archived.
bool has_closed_since(const AlarmRecords& alarms, FeederId feeder, const LogEntry* entry) {
  const auto record = std::ranges::find(alarms, load_shed_alarm_id, &stored::AlarmRecord::alarm_id);
  if (record == alarms.end()) {
    return entry == nullptr;
  }
  const GridTime record_time = to_grid_time(std::max(record->raised_ns(), record->cleared_ns()));
  return (entry == nullptr || record_time >= entry->get_opening_time()) &&
         (record->cleared_ns() != 0 || !has_active_feeder(*record, feeder));
}

}  // namespace

bool DeviceMonitor::add_fault(GridTime now, const wire::DeviceFault& fault, FleetState& fleet) {
  if (!wire::DeviceKind_IsValid(fault.kind()) ||
      std::ranges::any_of(fault.feeders(), [&](std::uint32_t feeder) {
        return feeder >= fleet.get_feeders().size();
      })) {
    return false;
  }
  Faults& faults = faults_.at(fault.kind());
  if (faults.descriptions.size() >= max_description_count) {
    faults.descriptions.clear();
  }
  faults.descriptions[fault.description()] = now + fault_lifetime;
  for (const std::uint32_t feeder : fault.feeders()) {
    faults.feeders[FeederId{feeder}] = now + fault_lifetime;
    if (fault.kind() == wire::DEVICE_BREAKER) {
      fleet.set_device_fault(FeederId{feeder}, now + fault_lifetime);
    }
  }
  return true;
}

void DeviceMonitor::add_alarms(GridTime now, std::vector<Alarm>& alarms) const {
  for (std::size_t kind = 0; kind < faults_.size(); ++kind) {
    std::vector<std::string> descriptions = list_unexpired_keys(faults_[kind].descriptions, now);
    if (const std::size_t count = descriptions.size(); count > max_displayed_count) {
      descriptions.resize(max_displayed_count);
      descriptions.push_back(fmt::format("and {} more", count - max_displayed_count));
    }
    if (!descriptions.empty()) {
      const std::vector<FeederId> feeders = list_unexpired_keys(faults_[kind].feeders, now);
      alarms.push_back(
          {alarm_ids[kind], AlarmSeverity::warning,
           fmt::format("{}. Feeders affected: {}.", fmt::join(descriptions, "; "), feeders.size()),
           feeders});
    }
  }
}

bool DeviceMonitor::add_counters(const wire::BreakerStates& report, std::size_t feeder_count) {
  for (const wire::BreakerCounter& counter : report.counters()) {
    if (counter.feeder() >= feeder_count) {
      return false;
    }
    counters_[counter.feeder()] = counter;
  }
  return true;
}

void DeviceMonitor::load_counters(const std::string& bytes) {
  wire::BreakerStates states;
  if (bytes == loaded_counters_ || !states.ParseFromString(bytes)) {
    return;
  }
  loaded_counters_ = bytes;
  for (const wire::BreakerCounter& counter : states.counters()) {
    wire::BreakerCounter& known = counters_.try_emplace(counter.feeder(), counter).first->second;
    if (count_movements(get_state(counter)) > count_movements(get_state(known))) {
      known = counter;
    }
  }
}

std::string DeviceMonitor::serialize_counters() const {
  wire::BreakerStates states;
  for (const auto& [feeder, counter] : counters_) {
    *states.add_counters() = counter;
  }
  return states.SerializeAsString();
}

void DeviceMonitor::fill_counters(wire::BreakerStates& response) const {
  for (wire::BreakerSummary& breaker : *response.mutable_breakers()) {
    if (const auto entry = counters_.find(breaker.feeder()); entry != counters_.end()) {
      const wire::BreakerCounter& counter = entry->second;
      *response.add_counters() = counter;
      const BreakerState newest =
          std::ranges::max(BreakerState{breaker.operation_count(), breaker.is_open()},
                           get_state(counter), {}, count_movements);
      breaker.set_operation_count(newest.operation_count);
      breaker.set_is_open(newest.is_open);
    }
  }
}

void DeviceMonitor::add_goose_report(GridTime now, NodeId sender, const wire::GooseReport& report,
                                     std::size_t line_count) {
  for (const std::uint32_t line : report.open_lines()) {
    if (line < line_count) {
      open_lines_[line] = now + fault_lifetime;
    }
  }
  auto& counts = event_counts_[sender] = {};
  for (const auto& [cause, count] : report.rejection_counts()) {
    counts["goose_frames_" + cause] = count;
  }
}

std::vector<std::uint32_t> DeviceMonitor::list_open_lines(GridTime now) const {
  return list_unexpired_keys(open_lines_, now);
}

bool fill_breaker_states(const EventLog& log, const FleetState& fleet, const AlarmRecords& alarms,
                         wire::BreakerStates& states) {
  for (wire::BreakerSummary& breaker : *states.mutable_breakers()) {
    if (breaker.feeder() >= fleet.get_feeders().size()) {
      return false;
    }
    const FeederId feeder{breaker.feeder()};
    const std::uint32_t logged_count = log.get_highest_count(feeder);
    const bool is_open = logged_count > 0 &&
                         (fleet[feeder].read_time != GridTime() ||
                          !has_closed_since(alarms, feeder, log.find_entry(feeder, logged_count)));
    const BreakerState newest = std::ranges::max(BreakerState{logged_count, is_open},
                                                 fleet[feeder].breaker, {}, count_movements);
    breaker.set_operation_count(newest.operation_count);
    breaker.set_is_open(newest.is_open);
  }
  return true;
}

}  // namespace zomara
