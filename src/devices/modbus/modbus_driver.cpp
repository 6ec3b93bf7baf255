#include "devices/modbus/modbus_driver.hpp"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "common/transport/scheduling.hpp"
#include "devices/points/host_points.hpp"

namespace zomara {
namespace {

using std::chrono::steady_clock;

constexpr Duration poll_period = sample_period;
constexpr Duration min_connection_interval = 200ms;

int count_trip_coils(const std::vector<FeederPoints>& rows) {
  return static_cast<int>(std::ranges::count_if(
      rows, [](const FeederPoints& row) { return row.breaker.trip_coil.has_value(); }));
}

}  // namespace

ModbusDriver::ModbusDriver(std::vector<FeederPoints> rows, BreakerPort& port,
                           Connector connect_device)
    : rows_(std::move(rows)),
      port_(port),
      connect_device_(std::move(connect_device)),
      blocks_(plan_poll(rows_)),
      queue_monitor_(count_trip_coils(rows_)) {
  for (const FeederPoints& row : rows_) {
    port_.add_breaker(row.feeder, {compute_counter_id(row), row.breaker.trip_coil.has_value(),
                                   row.breaker.is_close_supervised});
  }
  thread_ = std::jthread(std::bind_front(&ModbusDriver::run_until_stopped, this));
}

void ModbusDriver::notify_command() {
  {
    const std::scoped_lock lock(mutex_);
    has_notification_ = true;
  }
  command_condition_.notify_one();
}

std::optional<DeviceFault> ModbusDriver::find_fault(GridTime now) const {
  std::vector<FeederId> feeders;
  for (const FeederPoints& row : rows_) {
    if (!port_.is_reachable(row.feeder, now)) {
      feeders.push_back(row.feeder);
    }
  }
  const std::scoped_lock lock(mutex_);
  std::string cause = fault_cause_.empty() ? "responses are too slow" : fault_cause_;
  if (feeders.size() < rows_.size() && queue_monitor_.is_too_slow(now)) {
    cause = (feeders.empty() ? "" : cause + "; ") +
            fmt::format(
                "requests take over {:.1f} ms, so the last of its {} trip coils can be written too "
                "late to keep the order",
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

void ModbusDriver::run_until_stopped(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  while (!stop.stop_requested()) {
    const MonotonicTime attempt_time = steady_clock::now();
    try {
      serve_connection(stop, *connect_device_(rows_.front().breaker_device));
    } catch (const ModbusError& error) {
      set_fault_cause(error.what());
      // A trip waits for the failed request and for the next connection too.
      record_response_time(response_timeout);
      record_response_time(min_connection_interval);
      std::this_thread::sleep_until(attempt_time + min_connection_interval);
    }
  }
}

void ModbusDriver::serve_connection(const std::stop_token& stop, ModbusConnection& connection) {
  MonotonicTime poll_time;
  while (!stop.stop_requested() || port_.has_recent_pulse()) {
    begin_pulses(connection);
    if (const MonotonicTime now = steady_clock::now(); now >= poll_time) {
      poll_time = now + poll_period;
      const GridTime start_time = port_.get_time();
      poll_breakers(connection);
      begin_pulses(connection);
      end_pulses(connection, start_time);
    }
    std::unique_lock lock(mutex_);
    command_condition_.wait_until(lock, poll_time,
                                  [&] { return std::exchange(has_notification_, false); });
  }
}

void ModbusDriver::poll_breakers(ModbusConnection& connection) {
  const GridTime request_time = port_.get_time();
  for (PollBlock& block : blocks_) {
    const GridTime start_time = port_.get_time();
    connection.read_block(block);
    record_response_time(port_.get_time() - start_time);
    port_.add_response();
    begin_pulses(connection);
  }
  const GridTime response_time = port_.get_time();
  std::string error;
  for (const FeederPoints& row : rows_) {
    port_.add_reading(row.feeder, decode_breaker(blocks_, row.breaker, error), request_time,
                      response_time);
  }
  set_fault_cause(std::move(error));
}

void ModbusDriver::begin_pulses(ModbusConnection& connection) {
  while (const std::optional<OutputWrite> write = port_.begin_pulse()) {
    write_output(connection, *write);
  }
}

void ModbusDriver::end_pulses(ModbusConnection& connection, GridTime time) {
  for (const FeederPoints& row : rows_) {
    for (const BreakerOperation operation : {BreakerOperation::open, BreakerOperation::close}) {
      if (port_.is_pulse_complete(row.feeder, operation, time)) {
        write_output(connection, {row.feeder, operation, false});
        begin_pulses(connection);
      }
    }
  }
}

void ModbusDriver::write_output(ModbusConnection& connection, const OutputWrite& write) {
  const BreakerPoints& points =
      std::ranges::find(rows_, write.feeder, &FeederPoints::feeder)->breaker;
  const std::uint16_t coil =
      (write.operation == BreakerOperation::open ? points.trip_coil : points.close_coil).value();
  // The thread can have lost its core since the interlocks were checked.
  if (port_.get_time() > write.expiry) {
    return port_.finish_write(write, WriteResponse::refused, "withheld, because it has expired");
  }
  const auto [response, exception] = connection.write_coil(coil, write.is_on);
  port_.add_response();
  port_.finish_write(write, response, exception.empty() ? "acknowledged" : exception);
}

void ModbusDriver::record_response_time(Duration response_time) {
  const std::scoped_lock lock(mutex_);
  queue_monitor_.add_response_time(port_.get_time(), response_time);
}

void ModbusDriver::set_fault_cause(std::string cause) {
  const std::scoped_lock lock(mutex_);
  fault_cause_ = std::move(cause);
}

}  // namespace zomara
