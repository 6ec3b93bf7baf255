#include "common/bus/bridge.hpp"
#include "common/bus/bus_fixture.hpp"

namespace zomara {
namespace {

class BackupCommandTest : public BusFixture {
 protected:
  /// The first two relays of a substation vote for its last breaker and for that of a running
  /// relay, and one of them for another.
  void send_votes(std::uint32_t first_feeder) {
    const GridTime expiry = publisher->get_now().grid + 1h;
    const FeederId target{first_feeder + std::uint32_t{max_feeders_per_substation} - 1};
    make_subscriber(first_feeder + 3).reset_watchdog(expiry);
    for (const std::uint32_t relay : {first_feeder, first_feeder + 1}) {
      std::vector<BackupCommand> commands{
          {target, FeederId{relay}, BackupEvidence::own_estimate, 7, TableVersion{5}, expiry}};
      commands.push_back({FeederId{first_feeder + 3},
                          FeederId{relay},
                          BackupEvidence::own_estimate,
                          0,
                          {},
                          expiry});
      if (relay == first_feeder) {
        commands.push_back({FeederId{first_feeder + 2},
                            FeederId{relay},
                            BackupEvidence::own_estimate,
                            0,
                            {},
                            expiry});
      }
      make_subscriber(relay).send_backup_commands(commands);
    }
  }
};

TEST_F(BackupCommandTest, ReachesARemotePlantOnceTwoRelaysAgreeAndItsOwnHasFailed) {
  const BusBridge bridge(nodes.make_config(bridge_id));
  const HostClock clock(nodes.make_config(bridge_id).runtime_directory);
  wait_until([&] { return clock.is_synchronized(); });
  send_votes(max_feeders_per_substation);
  const std::vector<ReceivedCommand> commands = wait_for_commands();
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].command.feeder, FeederId{2 * max_feeders_per_substation - 1});
  EXPECT_EQ(commands[0].command.operation, BreakerOperation::open);
  EXPECT_EQ(commands[0].command.operation_count, 7);
  EXPECT_EQ(commands[0].command.table_version, TableVersion{5});
}

TEST_F(BackupCommandTest, ReachesALocalPlant) {
  const BackupCommand command{
      .feeder = FeederId{3}, .relay = FeederId{0}, .expiry = publisher->get_now().grid + 1h};
  make_subscriber(0).send_backup_commands({&command, 1});
  EXPECT_EQ(wait_for_commands().at(0).command.feeder, FeederId{3});
}

}  // namespace
}  // namespace zomara
