#include "devices/daemon/forwarded_commands.hpp"

#include <gtest/gtest.h>

#include "common/runtime/clock_status.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(ForwardedCommands, SuccessorInheritsTheNewerOfABackupTripAndTheRelaysCommand) {
  const TemporaryDirectory directory;
  const std::shared_ptr<BusLayout> layout = map_bus_layout(directory / "bus");
  const auto find_command = [&] {
    return ForwardedCommands(directory / "bus").find_newest_command(FeederId{3}, *layout);
  };
  const PackedCommand backup_trip{.feeder = 3, .expiry_ns = 2000};
  const PackedCommand own_trip{.feeder = 3, .expiry_ns = 3000};
  EXPECT_EQ(find_command(), std::nullopt);
  ForwardedCommands(directory / "bus").record_command(backup_trip);
  layout->post_command({.feeder = 3, .expiry_ns = 1000});
  EXPECT_EQ(find_command(), backup_trip);
  layout->post_command(own_trip);
  EXPECT_EQ(find_command(), own_trip);

  ForwardedCommands(directory / "bus").record_command({.feeder = 3, .expiry_ns = 9000});
  reset_clock(directory / "bus");
  EXPECT_EQ(find_command(), own_trip);
}

}  // namespace
}  // namespace zomara
