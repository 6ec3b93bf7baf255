#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "relay/node/relay.hpp"

namespace zomara::exploration {

inline constexpr std::uint32_t feeder_count = 3;
inline constexpr double feeder_load_mw = 3;  ///< So that each step has one feeder.

/// A true movement of a breaker.
struct Operation {
  std::uint32_t feeder = 0;
  BreakerState state;  ///< Afterward.
  wire::OpeningCause cause = wire::CAUSE_UNKNOWN;
  GridTime time;
};

/// Three breakers with real relays, and a concentrator that only forwards. Feeders 0 and 1 were
/// shed a minute ago, and their records are on their relays' disks.
class ExploredSubstation {
 public:
  ExploredSubstation(const SystemOptions& options, Now now);

  /// Moves the breakers, and gives each running relay a sample.
  void advance_time(Now now);
  void deliver_message(Now now, const wire::Message& message);
  /// Returns what the concentrator sends to the coordinators.
  std::vector<wire::Message> take_messages() { return std::exchange(messages_, {}); }

  /// A crew operates the breaker, unless it is already in that position or is moving.
  void operate_locally(std::uint32_t feeder, bool is_open, GridTime time);
  /// The breaker's own protection opens it as soon as it next closes.
  void add_line_fault(std::uint32_t feeder) { bays_[feeder].has_line_fault = true; }
  void stop_relay(std::uint32_t feeder, bool loses_disk);
  void start_relay(std::uint32_t feeder);

  void set_energized(bool is_energized) { is_energized_ = is_energized; }

  const std::vector<Operation>& get_operations() const { return operations_; }

 private:
  struct Bay {
    std::optional<Relay> relay;
    DiskContents disk;
    std::optional<GridTime> movement_time;  ///< Of a breaker that has accepted a command.
    bool has_line_fault = false;
  };

  void move_breaker(std::uint32_t feeder, wire::OpeningCause cause, GridTime time);
  void perform_output(Now now, std::uint32_t feeder, RelayOutput& output);
  void add_report(const Report& report);
  void add_reading(std::uint32_t feeder, const BreakerState& state, GridTime time);

  SystemOptions options_;
  std::array<BreakerState, feeder_count> breakers_;
  std::array<Bay, feeder_count> bays_;
  std::vector<Operation> operations_;
  std::array<std::optional<Report>, feeder_count> reports_;
  std::array<wire::BreakerSummary, feeder_count> readings_;
  std::vector<wire::Message> messages_;
  std::uint64_t boot_count_ = 0;
  bool is_energized_ = true;
};

}  // namespace zomara::exploration
