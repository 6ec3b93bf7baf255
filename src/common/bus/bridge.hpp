#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "common/bus/clock.hpp"
#include "common/bus/clock_filter.hpp"
#include "common/bus/frame.hpp"
#include "common/bus/unit_bus.hpp"
#include "common/transport/secure_channel.hpp"

namespace zomara {

inline constexpr Duration clock_request_period = 100ms;

/// Extends the process bus to a host other than the plant's: frames and the clock go into shared
/// memory, and commands go to the plant. Each lane's bridge does all of this by itself.
/// It runs on its own threads until it is destroyed.
class BusBridge {
 public:
  explicit BusBridge(const NodeConfig& config);

  CounterTotals get_counters() const;

 private:
  void receive_from_plant(const std::stop_token& stop);
  void request_clock();
  bool handle_clock_response(NodeId sender, std::string_view payload);
  bool handle_frame_part(NodeId sender, std::string_view payload);
  void receive_frames();
  void forward_commands(const std::stop_token& stop);
  void forward_unit_commands(const std::stop_token& stop);
  void send_commands(const std::vector<PackedCommand>& commands);

  std::shared_ptr<BusLayout> layout_;
  UnitBus unit_bus_;
  std::size_t lane_;
  HostClock clock_;
  ClockFilter clock_filter_;
  SecureChannel clock_channel_;
  bool has_clock_response_ = false;
  GridTime announced_time_;
  bool is_announcement_due_ = false;

  std::mutex frame_channel_mutex_;
  /// Accepts nothing before the first clock response, because replay protection needs the time.
  SecureChannel frame_channel_;

  std::jthread command_thread_;
  std::jthread unit_command_thread_;
  std::jthread receive_thread_;
};

}  // namespace zomara
