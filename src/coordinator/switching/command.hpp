#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

inline constexpr std::size_t max_tag_count = 1'000;
inline constexpr std::size_t max_note_size = 200;

struct CommandOrigin {
  std::string operator_name;
  GridTime issue_time;  ///< Of the first attempt. A failover can delay a command for seconds.
};

/// With no field set, restores every shed feeder. Each field narrows that.
struct RestoreCommand {
  std::optional<double> mw;
  std::vector<FeederId> feeders;
  std::vector<BusId> buses;         ///< Ascending.
  std::optional<BusId> island_bus;  ///< Any bus of the island.
};

/// Opens the feeders of dead buses, so that those can be energized without their load.
struct DeadAreaCommand {
  std::vector<BusId> buses;  ///< Ascending. If empty, every bus of an isolated dead island.
};

/// Ends every running program.
struct AbortCommand {
  bool keeps_restore = false;  ///< The leader sets it if the restore was issued later.
};

struct ManualShedCommand {
  double mw = 0;
  /// The feeders that the operator confirmed, in ascending order.
  std::optional<std::vector<FeederId>> previewed_feeders;
};

/// Adds a do-not-close tag to each of `feeders`, beside any that it has, or removes tags.
struct TagCommand {
  std::vector<FeederId> feeders;
  bool is_tagged = true;
  std::string note;
  /// The tags to remove. If empty, each feeder's only tag, which the same operator must have added.
  std::vector<std::uint64_t> tag_ids;
};

/// States that every breaker of an unreachable substation was inspected on site.
struct FieldCheckCommand {
  SubstationId substation{};
  std::vector<FeederId> open_feeders;  ///< The others were found closed.
  std::string note;
};

using SwitchingCommand = std::variant<RestoreCommand, AbortCommand, ManualShedCommand, TagCommand,
                                      FieldCheckCommand, DeadAreaCommand>;

}  // namespace zomara
