#include "devices/daemon/breaker_group.hpp"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace zomara {

BreakerGroup::BreakerGroup(const Grid& grid, std::function<GridTime()> read_clock,
                           BreakerBank& bank, const DriverFactory& make_driver)
    : grid_(grid), read_clock_(std::move(read_clock)), bank_(bank), driver_(make_driver(*this)) {}

void BreakerGroup::add_breaker(FeederId feeder, const BreakerWiring& wiring) {
  const std::scoped_lock lock(mutex_);
  bank_.update_tracker(feeder, [&](BreakerTracker& tracker) {
    tracker.set_counter_id(wiring.counter_id);
    tracker.set_close_supervised(wiring.is_close_supervised);
    breakers_[feeder] = {wiring.has_outputs, wiring.has_outputs
                                                 ? PulseController(get_time(), tracker.get_record())
                                                 : PulseController()};
  });
}

void BreakerGroup::queue_command(const QueuedCommand& queued) {
  {
    const std::scoped_lock lock(mutex_);
    Breaker& breaker = breakers_.at(queued.command.feeder);
    if (!breaker.has_outputs) {
      return;
    }
    breaker.queued_sample_time = queued.sample_time;
    bank_.update_tracker(queued.command.feeder, [&](BreakerTracker& tracker) {
      breaker.pulses.queue_command(get_time(), queued.command, tracker);
    });
  }
  driver_->notify_command();
}

void BreakerGroup::add_reading(FeederId feeder, const std::optional<BreakerReading>& reading,
                               GridTime request_time, GridTime response_time) {
  const std::scoped_lock lock(mutex_);
  Breaker& breaker = breakers_.at(feeder);
  breaker.has_invalid_reading = !reading;
  if (reading && breaker.debouncer.accept_position(response_time, reading->is_open)) {
    bank_.update_tracker(feeder, [&](BreakerTracker& tracker) {
      tracker.add_reading(response_time, *reading, response_time - request_time);
    });
  }
}

void BreakerGroup::add_response() {
  const std::scoped_lock lock(mutex_);
  const GridTime now = get_time();
  for (const auto& [feeder, breaker] : breakers_) {
    if (!breaker.has_invalid_reading) {
      bank_.update_tracker(feeder, [&](BreakerTracker& tracker) { tracker.add_response(now); });
    }
  }
}

bool BreakerGroup::is_reachable(FeederId feeder, GridTime now) const {
  return bank_.get_tracker(feeder).is_reachable(now);
}

std::optional<OutputWrite> BreakerGroup::begin_pulse() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::pair<GridTime, FeederId>> expiries;
  for (const auto& [feeder, breaker] : breakers_) {
    if (const std::optional<BreakerCommand>& command = breaker.pulses.get_queued_command()) {
      expiries.emplace_back(command->expiry, feeder);
    }
  }
  std::ranges::sort(expiries);
  std::optional<OutputWrite> write;
  for (auto entry = expiries.begin(); entry != expiries.end() && !write; ++entry) {
    Breaker& breaker = breakers_.at(entry->second);
    breaker.sample_time = breaker.queued_sample_time;
    bank_.update_tracker(entry->second, [&](BreakerTracker& tracker) {
      // The wait for either lock must count against the command's expiry.
      breaker.write_time = get_time();
      write = breaker.pulses.begin_pulse(breaker.write_time, tracker);
    });
  }
  return write;
}

bool BreakerGroup::is_pulse_complete(FeederId feeder, BreakerOperation operation,
                                     GridTime time) const {
  const std::scoped_lock lock(mutex_);
  return breakers_.at(feeder).pulses.is_pulse_complete(operation, time);
}

void BreakerGroup::finish_write(const OutputWrite& write, WriteResponse response,
                                std::string_view detail) {
  std::unique_lock lock(mutex_);
  Breaker& breaker = breakers_.at(write.feeder);
  bank_.update_tracker(write.feeder, [&](BreakerTracker& tracker) {
    breaker.pulses.finish_write(get_time(), write, response, tracker);
  });
  const GridTime sample_time = breaker.sample_time;
  const Duration delay = breaker.write_time - sample_time;
  lock.unlock();
  if (write.is_on) {
    spdlog::info("{}: {} command sent {:.3f} ms after sample {:.3f}: {}", grid_[write.feeder].name,
                 to_string(write.operation), 1e3 * to_seconds(delay),
                 to_seconds(sample_time.time_since_epoch()), detail);
  }
}

bool BreakerGroup::has_recent_pulse() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(breakers_, [now = get_time()](const auto& entry) {
    return entry.second.pulses.has_recent_pulse(now);
  });
}

}  // namespace zomara
