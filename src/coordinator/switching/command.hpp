#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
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
  std::string operator_subject;  ///< As in `Account`. Two people can share a name.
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

/// Ends every running program, except a rotating outage, which it suspends once that has begun.
struct AbortCommand {
  bool keeps_restore = false;  ///< The leader sets it if the restore was issued later.
};

struct ManualShedCommand {
  double mw = 0;  ///< With `feeders` or `substations`, 0 means all of them.
  /// The feeders that the operator confirmed, in ascending order.
  std::optional<std::vector<FeederId>> previewed_feeders;
  /// If either is set, only these open. Both are in ascending order.
  std::vector<FeederId> feeders;
  std::vector<BusId> substations;
  bool precedes_restore = false;  ///< The leader sets it if a starting restore was issued later.

  bool has_selection() const { return !feeders.empty() || !substations.empty(); }
};

/// Plans a rotating outage.
struct OutagePlanCommand {
  double mw = 0;
  std::optional<GridTime> start_time;    ///< The default is now.
  std::variant<GridTime, Duration> end;  ///< A time, or a duration from the start.
  Duration slot_duration{};
  std::vector<std::string> tariffs;      ///< Empty means all.
  std::vector<BusId> substations;        ///< Ascending. Empty means all.
  bool should_replace = false;           ///< It takes over the running plan's open feeders.
  std::optional<std::uint64_t> plan_id;  ///< Of the plan that the operator means to replace.
};

enum class OutageAction : std::uint8_t {
  suspend,
  resume,
  end,     ///< Closes its feeders now.
  cancel,  ///< Leaves its feeders open, for a restore.
};

/// Indexed by `OutageAction`.
inline constexpr std::array<std::string_view, 4> outage_action_names = {"suspend", "resume", "end",
                                                                        "cancel"};

struct OutageActionCommand {
  OutageAction action{};
  std::optional<std::uint64_t> plan_id;  ///< Of the plan that the operator saw.
};

/// Adds a do-not-close tag to each of `feeders`, beside any that it has, or removes tags.
struct TagCommand {
  std::vector<FeederId> feeders;
  bool is_tagged = true;
  std::string note;
  /// The tags to remove. If empty, each feeder's only tag, which the same operator must have added.
  std::vector<std::uint64_t> tag_ids;
  /// The tags that the operator expects to remain after a removal.
  std::vector<std::uint64_t> remaining_tag_ids;
};

/// States that every breaker of an unreachable substation was inspected on site.
struct FieldCheckCommand {
  SubstationId substation{};
  std::vector<FeederId> open_feeders;  ///< The others were found closed.
  std::string note;
};

using SwitchingCommand =
    std::variant<RestoreCommand, AbortCommand, ManualShedCommand, TagCommand, FieldCheckCommand,
                 DeadAreaCommand, OutagePlanCommand, OutageActionCommand>;

}  // namespace zomara
