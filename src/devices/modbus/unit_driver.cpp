#include "devices/modbus/unit_driver.hpp"

#include <utility>

#include <fmt/core.h>

#include "common/transport/scheduling.hpp"

namespace zomara {
namespace {

constexpr Duration min_connection_interval = 200ms;

/// Three refreshes have failed by then. The battery then counts as empty.
constexpr Duration fault_timeout = 3 * UnitDriver::refresh_period + response_timeout;

/// Twice the error of a class 0.5 transducer.
constexpr double stopped_share = 0.01;

void check_response(const std::string& exception) {
  if (!exception.empty()) {
    throw ModbusError(exception);
  }
}

std::uint16_t read_register(ModbusConnection& connection, ModbusTable table,
                            std::uint16_t address) {
  PollBlock block{table, address, {0}};
  connection.read_block(block);
  check_response(block.error);
  return block.values.front();
}

}  // namespace

UnitDriver::UnitDriver(Unit unit, double nominal_hz, ControlPoints points,
                       std::function<GridTime()> get_time, Connector connect_device)
    : unit_(std::move(unit)),
      points_(std::move(points)),
      get_time_(std::move(get_time)),
      connect_device_(std::move(connect_device)),
      latch_(unit_, nominal_hz),
      success_time_(get_time_()),
      thread_(std::bind_front(&UnitDriver::run_until_stopped, this)) {}

void UnitDriver::add_command(const UnitCommand& command) {
  {
    const std::scoped_lock lock(mutex_);
    latch_.add_command(get_time_(), command, frequency_hz_);
    has_new_command_ = true;
  }
  command_condition_.notify_one();
}

void UnitDriver::complete_sample(UnitSample& sample) {
  const GridTime now = get_time_();
  const std::scoped_lock lock(mutex_);
  frequency_hz_ = sample.frequency_hz;
  // A failed contact alone must not stop the relief.
  if (sample.status == UnitStatus::offline &&
      std::abs(sample.output_mw) < stopped_share * unit_.max_mw) {
    latch_.clear_offset();
  }
  sample.offset_mw = static_cast<float>(latch_.get_offset_mw(now));
  sample.has_trip_command = latch_.has_trip_command(now);
  sample.energy_mwh = now - success_time_ <= fault_timeout ? static_cast<float>(energy_mwh_) : NAN;
}

std::optional<DeviceFault> UnitDriver::find_fault() const {
  const std::scoped_lock lock(mutex_);
  if (get_time_() - success_time_ <= fault_timeout) {
    return std::nullopt;
  }
  return DeviceFault{fmt::format("Device {}: unit {} takes no command: {}",
                                 to_string(points_.device), unit_.name, fault_cause_)};
}

void UnitDriver::run_until_stopped(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  while (!stop.stop_requested()) {
    const MonotonicTime attempt_time = std::chrono::steady_clock::now();
    try {
      serve_connection(stop, *connect_device_(points_.device));
    } catch (const ModbusError& error) {
      {
        const std::scoped_lock lock(mutex_);
        fault_cause_ = error.what();
      }
      std::this_thread::sleep_until(attempt_time + min_connection_interval);
    }
  }
}

/// The previous gateway may have left an offset, and to clear it at once would be a loss.
void UnitDriver::inherit_offset(ModbusConnection& connection) {
  const auto count = static_cast<std::int16_t>(
      read_register(connection, ModbusTable::holding, points_.offset_register));
  const std::scoped_lock lock(mutex_);
  if (const GridTime now = get_time_(); latch_.get_offset_mw(now) == 0) {
    latch_.resume_offset(now, count * points_.offset_scale);
  }
  has_inherited_offset_ = true;
}

void UnitDriver::read_charge(ModbusConnection& connection) {
  double percent = NAN;
  if (const auto& point = points_.charge_point) {
    percent = points_.charge_scale * read_register(connection, point->table, point->address);
    // The tolerance is for the rounding of the product.
    if (percent > 100.001) {
      throw ModbusError(fmt::format("charge_point reads {:g}%; check charge_scale", percent));
    }
  }
  const std::scoped_lock lock(mutex_);
  energy_mwh_ = percent / 100 * unit_.energy_mwh;
  success_time_ = get_time_();
}

void UnitDriver::serve_connection(const std::stop_token& stop, ModbusConnection& connection) {
  if (!has_inherited_offset_) {
    inherit_offset(connection);
  }
  std::optional<std::int16_t> written_count;
  std::optional<bool> written_trip;
  for (GridTime refresh_time; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    command_condition_.wait_for(lock, sample_period,
                                [&] { return std::exchange(has_new_command_, false); });
    const GridTime now = get_time_();
    const bool is_tripping = latch_.is_tripping(now);
    const auto count =
        static_cast<std::int16_t>(std::lround(latch_.get_offset_mw(now) / points_.offset_scale));
    lock.unlock();
    if (points_.trip_coil && std::exchange(written_trip, is_tripping) != is_tripping) {
      check_response(connection.write_coil(*points_.trip_coil, is_tripping).exception);
    }
    if (std::exchange(written_count, count) != count || now >= refresh_time) {
      check_response(
          connection.write_register(points_.offset_register, static_cast<std::uint16_t>(count)));
    }
    if (now >= refresh_time) {
      refresh_time = now + refresh_period;
      read_charge(connection);
    }
  }
}

}  // namespace zomara
