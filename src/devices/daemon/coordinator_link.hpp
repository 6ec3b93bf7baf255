#pragma once

#include <set>

#include "common/protocol/line_positions.hpp"
#include "common/runtime/clock_status.hpp"
#include "common/transport/control_channel.hpp"
#include "devices/daemon/breaker_bank.hpp"
#include "devices/daemon/clock_confirmation.hpp"

namespace zomara {

/// Reports device faults to the coordinators, and has the leader confirm the operation counts.
class CoordinatorLink {
 public:
  static constexpr Duration report_period = 500ms;

  CoordinatorLink(const NodeConfig& config, GridTime now);

  /// Adds `fault` to the next report.
  void add_fault(wire::DeviceKind kind, DeviceFault fault);
  /// Adds `counters` to the next report, for a gateway that takes over their breakers.
  void add_counters(const std::vector<wire::BreakerCounter>& counters);
  /// Adds `message` to the next report.
  void add_message(const std::shared_ptr<const wire::Message>& message) {
    send_to_each(coordinators_, message, outbox_);
  }
  /// Sends a heartbeat, and the added faults and counters. Logs each fault's start and end.
  void send_report(Now now);
  /// Call it for each sample. It sends to the concentrators.
  void send_line_positions(Now now, std::vector<std::uint32_t> open_lines);
  void request_confirmations(Now now, const BreakerBank& bank);
  void receive_confirmations(Now now, BreakerBank& bank);

  /// See `ClockConfirmation`.
  void confirm_clock() { clock_confirmation_.record_confirmation(); }
  /// Whether the sample clock is the fleet's, and a PMU has agreed with it. A UTC that is far from
  /// such a clock is taken to be the wrong one.
  bool is_clock_established() const {
    return clock_agreement_.is_recorded() && clock_confirmation_.is_confirmed();
  }

 private:
  const NodeConfig& config_;
  ControlChannel control_;
  ClockAgreement clock_agreement_{config_};
  ClockConfirmation clock_confirmation_{config_};
  std::vector<NodeId> coordinators_;
  LinePositionSender line_positions_{config_.server_counts.concentrator_count};
  Outbox outbox_;
  std::size_t counter_index_ = 0;  ///< Of the last one that was reported.
  std::set<std::string> descriptions_;
  std::set<std::string> previous_descriptions_;
};

}  // namespace zomara
