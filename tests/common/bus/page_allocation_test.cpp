#include <sys/stat.h>

#include "common/bus/bus_fixture.hpp"
#include "common/bus/envelope_queue.hpp"
#include "common/bus/layout.hpp"

namespace zomara {
namespace {

using PageAllocation = BusFixture;

std::int64_t count_allocated_blocks(const std::filesystem::path& directory) {
  std::int64_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    struct stat status {};
    EXPECT_EQ(stat(entry.path().c_str(), &status), 0);
    count += status.st_blocks;
  }
  return count;
}

TEST_F(PageAllocation, TripNeedsNoFurtherSpaceInTheRuntimeDirectory) {
  const NodeId relay{Role::relay, last_feeder};
  const FeederId feeder{last_feeder};
  const std::filesystem::path directory = nodes.make_config(relay).runtime_directory;
  const BusSubscriber subscriber = make_subscriber(last_feeder);
  const auto queues = map_relay_queues(directory, relay);
  const auto layout = map_bus_layout(directory);
  const std::int64_t block_count = count_allocated_blocks(directory);

  layout->post_command({.feeder = last_feeder});
  layout->backup_commands[last_feeder].back().write_value(1, {});
  queues->control_words[512] = 1;
  for (std::size_t lane = 0; lane < lane_count; ++lane) {
    layout->write_reading(feeder, sample_time, {}, lane);
    layout->publish_broadcast(lane, 2, sample_time, std::string(max_message_size, 's'), 1);
    layout->take_backup_commands(lane);
  }
  EXPECT_EQ(count_allocated_blocks(directory), block_count);
}

}  // namespace
}  // namespace zomara
