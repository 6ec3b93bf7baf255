#pragma once

#include <filesystem>
#include <thread>

#include "devices/breakers/breaker_driver.hpp"
#include "devices/goose/goose_link.hpp"
#include "devices/goose/publisher.hpp"

namespace zomara {

/// Reads and operates all of a host's GOOSE breakers on one thread, which never waits for a device.
class GooseDriver : public BreakerDriver {
 public:
  /// The driver's thread takes over `link`, which has `configuration.breaker_subscriptions`. The
  /// first three arguments must outlive this object.
  GooseDriver(const GooseConfiguration& configuration, GooseLink& link, BreakerPort& port,
              const std::filesystem::path& runtime_directory);

  void notify_command() override { command_event_.set_event(); }
  std::optional<DeviceFault> find_fault(GridTime now) const override;

 private:
  void run_until_stopped(const std::stop_token& stop);
  /// Returns nothing, and sets `error`, if an input is invalid.
  std::optional<BreakerReading> read_breaker(const GooseBreaker& breaker, GridTime time,
                                             std::string& error) const;
  void report_change(GridTime arrival_time, const Subscriber::Change& change);
  void report_reading(const GooseBreaker& breaker, GridTime request_time);
  void begin_pulses();
  void end_pulses();
  void apply_write(const OutputWrite& write);
  void send_due_messages();

  const GooseConfiguration& configuration_;
  GooseLink& link_;
  BreakerPort& port_;
  std::vector<Publisher> publishers_;
  std::map<FeederId, const GooseBreaker*> breakers_;
  std::multimap<std::size_t, const GooseBreaker*> breakers_by_block_;
  bool is_sending_ = false;  ///< Whether a network took the newest frame.
  WakeEvent command_event_;
  std::jthread thread_;
};

}  // namespace zomara
