#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/core/unit_command.hpp"
#include "common/core/unit_sample.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// One unit's meter, which also passes on commands to the unit. It does no I/O and stores nothing.
class Meter {
 public:
  /// `max_mva` is `get_max_terminal_mva` of the unit.
  Meter(double max_mva, std::uint32_t concentrator_count);

  /// Sends a `wire::MeterReading` to every concentrator. An unknown status repeats the last known
  /// one with NaN values, so it never reads as a trip. Nothing is sent before the first known
  /// status, or for a `time` that is not after the previous one.
  void handle_sample(GridTime time, const UnitSample& sample, Outbox& outbox);

  /// Returns what to command the unit now: the largest of each concentrator's newest unexpired
  /// command. Returns nothing for a message that is stale, malformed or not from a concentrator.
  std::optional<UnitCommand> handle_command(GridTime now, NodeId sender,
                                            const wire::UnitCommand& command);

 private:
  float limit_value(float value) const;

  double max_mva_;
  std::vector<NodeId> concentrators_;
  std::vector<UnitCommand> commands_;  ///< By concentrator.
  std::optional<bool> is_online_;
  std::int64_t sample_index_ = 0;
  std::array<UnitSample, meter_history_length> history_;  ///< Newest first.
};

}  // namespace zomara
