#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/time.hpp"
#include "common/core/unit_command.hpp"
#include "common/core/unit_sample.hpp"

// The units' samples and commands on the process bus. docs/process-bus.md specifies the wire
// format.

namespace zomara {

/// The samples of some units at one instant.
struct UnitFrame {
  struct Entry {
    UnitId unit{};
    UnitSample sample;
  };

  GridTime time;
  std::vector<Entry> entries;
};

/// Returns the datagrams that carry `frame`. Each is usable alone, and none is a valid `FramePart`.
std::vector<std::string> encode_unit_frame(const UnitFrame& frame);
std::optional<UnitFrame> parse_unit_frame(std::string_view payload);

/// One datagram, which is no valid batch of breaker commands.
std::string encode_unit_command(const UnitCommand& command);
std::optional<UnitCommand> parse_unit_command(std::string_view payload);

struct ReceivedUnitCommand {
  UnitCommand command;
  GridTime arrival_time;
};

/// A host's newest unit samples in shared memory. Nothing blocks a source.
class UnitBus {
 public:
  explicit UnitBus(const std::filesystem::path& runtime_directory);

  /// Stores the samples that are not missing, and wakes their meters. Each lane has one writer.
  void publish_frame(const UnitFrame& frame, std::size_t lane = 0);

  /// Waits up to `timeout` for a sample of `unit` that is later than `after`, or until a signal.
  /// Returns the time of the newest.
  GridTime wait_for_sample(UnitId unit, GridTime after, Duration timeout) const;

  /// Returns a missing sample if no lane has one of `time`.
  UnitSample read_sample(UnitId unit, GridTime time) const;

  /// Replaces the command of its unit, and wakes the readers. Only the unit's meter calls it.
  void post_command(GridTime now, const UnitCommand& command);

  /// Returns the newest command of each unit that has one since the previous call on this object.
  /// If there is none, it first waits up to `timeout`.
  std::vector<ReceivedUnitCommand> take_commands(Duration timeout);

  /// Ends the wait of every `take_commands` on the host.
  void interrupt_waits();

 private:
  struct Layout;
  std::shared_ptr<Layout> layout_;
  std::uint32_t command_count_ = 0;         ///< At the previous `take_commands`.
  std::vector<std::int64_t> taken_stamps_;  ///< By unit.
};

}  // namespace zomara
