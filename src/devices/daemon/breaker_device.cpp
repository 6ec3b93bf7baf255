#include "devices/daemon/breaker_device.hpp"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "common/transport/scheduling.hpp"
#include "devices/points/host_points.hpp"

namespace zomara {
namespace {

constexpr Duration poll_period = sample_period;
constexpr Duration min_connection_interval = 200ms;
/// Longer than a breaker needs to latch, and than a relay repeats its command.
constexpr Duration pulse_duration = 250ms;

std::optional<std::uint16_t> find_coil(const BreakerPoints& points, BreakerOperation operation) {
  return operation == BreakerOperation::open ? points.trip_coil : points.close_coil;
}

int count_trip_coils(const std::vector<FeederPoints>& rows) {
  return static_cast<int>(std::ranges::count_if(
      rows, [](const FeederPoints& row) { return row.breaker.trip_coil.has_value(); }));
}

}  // namespace

BreakerDevice::BreakerDevice(std::vector<FeederPoints> rows, const Grid& grid,
                             const UtcClock& clock, BreakerBank& bank)
    : rows_(std::move(rows)),
      grid_(grid),
      clock_(clock),
      bank_(bank),
      blocks_(plan_poll(rows_)),
      queue_monitor_(count_trip_coils(rows_)),
      thread_(std::bind_front(&BreakerDevice::run_until_stopped, this)) {}

void BreakerDevice::queue_command(const QueuedCommand& queued) {
  const GridTime now = clock_.get_now().grid;
  bank_.update_tracker(queued.command.feeder,
                       [&](BreakerTracker& tracker) { tracker.add_command(now, queued.command); });
  {
    const std::scoped_lock lock(mutex_);
    commands_[queued.command.feeder] = queued;
  }
  command_condition_.notify_one();
}

std::optional<DeviceFault> BreakerDevice::find_fault(GridTime now) const {
  std::vector<FeederId> feeders;
  for (const FeederPoints& row : rows_) {
    if (!bank_.get_tracker(row.feeder).is_reachable(now)) {
      feeders.push_back(row.feeder);
    }
  }
  const std::scoped_lock lock(mutex_);
  std::string cause = fault_cause_.empty() ? "responses are too slow" : fault_cause_;
  if (feeders.size() < rows_.size() && queue_monitor_.is_too_slow(now)) {
    cause = (feeders.empty() ? "" : cause + "; ") +
            fmt::format(
                "requests take over {:.1f} ms, so the last of its {} trip coils can be written too "
                "late "
                "to keep the order",
                1e3 * to_seconds(TripQueueMonitor::max_delay) / count_trip_coils(rows_),
                count_trip_coils(rows_));
    feeders = list_feeders(rows_);
  }
  if (feeders.empty()) {
    return std::nullopt;
  }
  return DeviceFault{fmt::format("Device {}: {}", to_string(rows_.front().breaker_device), cause),
                     feeders};
}

void BreakerDevice::inherit_pulses() {
  const GridTime end_time = clock_.get_now().grid + pulse_duration;
  for (const FeederPoints& row : rows_) {
    const CounterRecord record = bank_.get_tracker(row.feeder).get_record();
    for (const BreakerOperation operation : {BreakerOperation::open, BreakerOperation::close}) {
      const std::optional<std::uint16_t> coil = find_coil(row.breaker, operation);
      if (coil && record.is_coil_on.at(to_index(operation))) {
        pulses_[*coil] = {row.feeder, operation, end_time};
      }
    }
  }
}

void BreakerDevice::run_until_stopped(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  for (const FeederPoints& row : rows_) {
    bank_.update_tracker(row.feeder, [&](BreakerTracker& tracker) {
      tracker.set_counter_id(compute_counter_id(row));
    });
  }
  inherit_pulses();
  while (!stop.stop_requested()) {
    const MonotonicTime attempt_time = clock_.get_now().monotonic;
    try {
      ModbusConnection connection(rows_.front().breaker_device);
      serve_connection(stop, connection);
    } catch (const ModbusError& error) {
      set_fault_cause(error.what());
      // A trip waits for the failed request and for the next connection too.
      record_response_time(response_timeout);
      record_response_time(min_connection_interval);
      std::this_thread::sleep_until(attempt_time + min_connection_interval);
    }
  }
}

void BreakerDevice::serve_connection(const std::stop_token& stop, ModbusConnection& connection) {
  MonotonicTime poll_time;
  const auto is_recent = [this](const auto& item) {
    return clock_.get_now().grid < item.second.end_time + device_timeout;
  };
  while (!stop.stop_requested() || std::ranges::any_of(pulses_, is_recent)) {
    send_commands(connection);
    if (const Now now = clock_.get_now(); now.monotonic >= poll_time) {
      poll_time = now.monotonic + poll_period;
      poll_breakers(connection);
      end_pulses(connection, now.grid);
    }
    std::unique_lock lock(mutex_);
    command_condition_.wait_until(lock, poll_time, [&] { return !commands_.empty(); });
  }
}

void BreakerDevice::poll_breakers(ModbusConnection& connection) {
  const GridTime request_time = clock_.get_now().grid;
  for (PollBlock& block : blocks_) {
    const MonotonicTime start_time = clock_.get_now().monotonic;
    connection.read_block(block);
    record_response_time(clock_.get_now().monotonic - start_time);
    record_response();
    send_commands(connection);
  }
  const GridTime now = clock_.get_now().grid;
  std::string error;
  for (const FeederPoints& row : rows_) {
    const std::optional<BreakerReading> reading = decode_breaker(blocks_, row.breaker, error);
    has_invalid_reading_[row.feeder] = !reading;
    if (reading && debouncers_[row.feeder].accept_position(now, reading->is_open)) {
      bank_.update_tracker(row.feeder, [&](BreakerTracker& tracker) {
        tracker.add_reading(now, *reading, now - request_time);
      });
    }
  }
  set_fault_cause(std::move(error));
}

void BreakerDevice::send_commands(ModbusConnection& connection) {
  std::unique_lock lock(mutex_);
  while (!commands_.empty()) {
    const QueuedCommand queued =
        commands_
            .extract(std::ranges::min_element(
                commands_, {}, [](const auto& item) { return item.second.command.expiry; }))
            .mapped();
    lock.unlock();
    send_command(connection, queued);
    lock.lock();
  }
}

void BreakerDevice::send_command(ModbusConnection& connection, const QueuedCommand& queued) {
  const BreakerCommand& command = queued.command;
  const BreakerPoints& points =
      std::ranges::find(rows_, command.feeder, &FeederPoints::feeder)->breaker;
  const std::optional<std::uint16_t> coil = find_coil(points, command.operation);
  const GridTime now = clock_.get_now().grid;
  if (!coil || !bank_.get_tracker(command.feeder).accepts_command(now, command) ||
      pulses_[*coil].is_acknowledged) {
    return;
  }
  Pulse& pulse = pulses_[*coil] = {command.feeder, command.operation, now + pulse_duration};
  bank_.update_tracker(command.feeder, [&](BreakerTracker& tracker) {
    tracker.add_command(now, command);  // A poll may have ended an earlier one since its arrival.
    tracker.set_write_result(now, WriteResult::unanswered);
    tracker.set_coil_state(command.operation, true);
  });
  const std::string exception = write_coil(connection, *coil, true);
  pulse.is_acknowledged = exception.empty();
  if (pulse.is_acknowledged || is_refusal(exception)) {
    bank_.update_tracker(command.feeder, [&](BreakerTracker& tracker) {
      tracker.set_write_result(clock_.get_now().grid, pulse.is_acknowledged
                                                          ? WriteResult::acknowledged
                                                          : WriteResult::unsent);
    });
  }
  spdlog::info("{}: {} command sent {:.3f} ms after sample {:.3f}: {}", grid_[command.feeder].name,
               to_string(command.operation), 1e3 * to_seconds(now - queued.sample_time),
               to_seconds(queued.sample_time.time_since_epoch()),
               exception.empty() ? "acknowledged" : exception);
}

std::string BreakerDevice::write_coil(ModbusConnection& connection, std::uint16_t coil,
                                      bool value) {
  std::string exception = connection.write_coil(coil, value);
  record_response();
  return exception;
}

void BreakerDevice::record_response() {
  const GridTime now = clock_.get_now().grid;
  for (const FeederPoints& row : rows_) {
    if (!has_invalid_reading_[row.feeder]) {
      bank_.update_tracker(row.feeder, [&](BreakerTracker& tracker) { tracker.add_response(now); });
    }
  }
}

void BreakerDevice::end_pulses(ModbusConnection& connection, GridTime time) {
  for (auto pulse = pulses_.begin(); pulse != pulses_.end();) {
    if (pulse->second.end_time > time) {
      ++pulse;
      continue;
    }
    // A device whose coils reset themselves may refuse this. Any other exception is retried.
    const std::string exception = write_coil(connection, pulse->first, false);
    if (exception.empty() || is_permanent_refusal(exception)) {
      bank_.update_tracker(pulse->second.feeder, [&](BreakerTracker& tracker) {
        tracker.set_coil_state(pulse->second.operation, false);
      });
      pulse = pulses_.erase(pulse);
    } else {
      ++pulse;
    }
    send_commands(connection);
  }
}

void BreakerDevice::record_response_time(Duration response_time) {
  const std::scoped_lock lock(mutex_);
  queue_monitor_.add_response_time(clock_.get_now().grid, response_time);
}

void BreakerDevice::set_fault_cause(std::string cause) {
  const std::scoped_lock lock(mutex_);
  fault_cause_ = std::move(cause);
}

}  // namespace zomara
