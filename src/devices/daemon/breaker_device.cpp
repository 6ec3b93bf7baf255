#include "devices/daemon/breaker_device.hpp"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "common/transport/scheduling.hpp"

namespace zomara {
namespace {

constexpr Duration poll_period = sample_period;
constexpr Duration min_connection_interval = 200ms;
/// Longer than a breaker needs to latch, and than a relay repeats its command.
constexpr Duration pulse_duration = 250ms;

}  // namespace

BreakerDevice::BreakerDevice(std::vector<FeederPoints> rows, const Grid& grid,
                             const UtcClock& clock, BreakerBank& bank)
    : rows_(std::move(rows)),
      grid_(grid),
      clock_(clock),
      bank_(bank),
      blocks_(plan_poll(rows_)),
      thread_(std::bind_front(&BreakerDevice::run_until_stopped, this)) {}

void BreakerDevice::queue_command(const QueuedCommand& queued) {
  {
    const std::scoped_lock lock(mutex_);
    QueuedCommand& entry = commands_[queued.command.feeder];
    entry = {queued.command, queued.sample_time, queued.is_inherited || entry.is_inherited};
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
  if (feeders.empty()) {
    return std::nullopt;
  }
  return DeviceFault{fmt::format("Device {}: {}", to_string(rows_.front().breaker_device),
                                 fault_cause_.empty() ? "responses are too slow" : fault_cause_),
                     feeders};
}

void BreakerDevice::run_until_stopped(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  while (!stop.stop_requested()) {
    const MonotonicTime attempt_time = clock_.get_now().monotonic;
    try {
      ModbusConnection connection(rows_.front().breaker_device);
      serve_connection(stop, connection);
    } catch (const ModbusError& error) {
      set_fault_cause(error.what());
      std::this_thread::sleep_until(attempt_time + min_connection_interval);
    }
  }
}

void BreakerDevice::serve_connection(const std::stop_token& stop, ModbusConnection& connection) {
  MonotonicTime poll_time;
  while (!stop.stop_requested() || !pulses_.empty()) {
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
  for (PollBlock& block : blocks_) {
    connection.read_block(block);
    send_commands(connection);
  }
  const GridTime now = clock_.get_now().grid;
  std::string error;
  for (const FeederPoints& row : rows_) {
    if (const std::optional<BreakerReading> reading = decode_breaker(blocks_, row.breaker, error)) {
      bank_.add_reading(row.feeder, now, *reading);
    }
  }
  set_fault_cause(std::move(error));
}

void BreakerDevice::send_commands(ModbusConnection& connection) {
  std::unique_lock lock(mutex_);
  while (!commands_.empty()) {
    const QueuedCommand queued = commands_.extract(commands_.begin()).mapped();
    lock.unlock();
    send_command(connection, queued);
    lock.lock();
  }
}

void BreakerDevice::send_command(ModbusConnection& connection, const QueuedCommand& queued) {
  const BreakerCommand& command = queued.command;
  const BreakerPoints& points =
      std::ranges::find(rows_, command.feeder, &FeederPoints::feeder)->breaker;
  const auto coil =
      command.operation == BreakerOperation::open ? points.trip_coil : points.close_coil;
  const GridTime now = clock_.get_now().grid;
  if (coil && queued.is_inherited) {
    pulses_.try_emplace(*coil, Pulse{std::min(now, command.expiry) + pulse_duration});
  }
  if (!coil || !bank_.get_tracker(command.feeder).accepts_command(now, command) ||
      pulses_[*coil].is_acknowledged) {
    return;
  }
  Pulse& pulse = pulses_[*coil];
  pulse.end_time = now + pulse_duration;
  const std::string exception = connection.write_coil(*coil, true);
  pulse.is_acknowledged = exception.empty();
  spdlog::info("{}: {} command sent {:.3f} ms after sample {:.3f}: {}", grid_[command.feeder].name,
               to_string(command.operation), 1e3 * to_seconds(now - queued.sample_time),
               to_seconds(queued.sample_time.time_since_epoch()),
               exception.empty() ? "acknowledged" : exception);
}

void BreakerDevice::end_pulses(ModbusConnection& connection, GridTime time) {
  for (auto pulse = pulses_.begin(); pulse != pulses_.end();) {
    if (pulse->second.end_time > time) {
      ++pulse;
      continue;
    }
    // A device whose coils reset themselves may refuse this.
    connection.write_coil(pulse->first, false);
    pulse = pulses_.erase(pulse);
    send_commands(connection);
  }
}

void BreakerDevice::set_fault_cause(std::string cause) {
  const std::scoped_lock lock(mutex_);
  fault_cause_ = std::move(cause);
}

}  // namespace zomara
