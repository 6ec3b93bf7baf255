#include "devices/daemon/forwarded_commands.hpp"

#include "common/runtime/clock_status.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

ForwardedCommands::ForwardedCommands(const std::filesystem::path& runtime_directory)
    : slots_(map_shared_file<Slots>(runtime_directory / forwarded_commands_file_name)) {}

void ForwardedCommands::record_command(const PackedCommand& command) {
  slots_->commands.at(command.feeder)
      .write_value(to_nanoseconds(std::chrono::steady_clock::now()), command);
}

std::optional<PackedCommand> ForwardedCommands::find_newest_command(FeederId feeder,
                                                                    const BusLayout& layout) const {
  const SharedSlot<PackedCommand>& slot = slots_->commands.at(to_index(feeder));
  const std::optional<PackedCommand> recorded = slot.read_value(slot.get_stamp());
  const std::optional<PackedCommand> posted = layout.read_command(feeder);
  return recorded && (!posted || recorded->expiry_ns > posted->expiry_ns) ? recorded : posted;
}

}  // namespace zomara
