#include "common/bus/command_reader.hpp"

#include "common/bus/layout.hpp"

namespace zomara {

std::vector<PackedCommand> CommandReader::take_commands(Duration timeout) {
  std::vector<PackedCommand> commands = layout_->take_commands(timeout, lane_);
  for (const BackupCommand& backup : layout_->take_backup_commands(lane_)) {
    const GridTime watchdog_time =
        to_grid_time(layout_->watchdog_times_ns[to_index(backup.feeder)]);
    if (const auto command = voter_.add_command(clock_.get_now().grid, backup, watchdog_time)) {
      commands.push_back(pack_command(*command, to_grid_time(layout_->newest_sample_ns)));
    }
  }
  return commands;
}

}  // namespace zomara
