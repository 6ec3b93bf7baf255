#pragma once

#include <filesystem>
#include <memory>

#include "common/bus/layout.hpp"

namespace zomara {

/// The newest command that a gateway has passed to each breaker, in shared memory for its
/// successor. A backup trip is in no slot of the breaker's own relay.
class ForwardedCommands {
 public:
  explicit ForwardedCommands(const std::filesystem::path& runtime_directory);

  /// One thread of the active gateway calls it, before a driver can write `command`.
  void record_command(const PackedCommand& command);

  /// Returns the recorded command or the relay's own, whichever expires later.
  std::optional<PackedCommand> find_newest_command(FeederId feeder, const BusLayout& layout) const;

 private:
  struct Slots {
    static constexpr std::uint64_t current_version = 1;

    std::atomic<std::uint64_t> version;
    std::array<SharedSlot<PackedCommand>, max_feeder_count> commands;
  };

  std::shared_ptr<Slots> slots_;
};

}  // namespace zomara
