#include "sim/fault_host/fault_injector.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr NodeId local_relay{Role::relay, 0};
constexpr NodeId remote_relay{Role::relay, 1};

class FaultInjection : public testing::Test {
 protected:
  /// The test's directory has no relay program, so each attempt to start one reports a failure.
  std::size_t count_start_attempts() { return processes.read_usage(false).failures.size(); }

  TemporaryDirectory directory;
  HostConfig config{.directory = directory.get_path(),
                    .nodes = {local_relay},
                    .runtime_directory = directory / "runtime"};
  HostClock clock{config.runtime_directory};
  NodeProcesses processes{config};
  FaultInjector injector{config, clock, processes};
};

TEST_F(FaultInjection, ReportsOnlyLocalActionsAndNeverAppliesOneEarly) {
  const GridTime due_time = clock.get_now().grid + 20ms;
  for (const NodeId node : {remote_relay, local_relay}) {
    injector.submit_action(ControlNode{.node = node,
                                       .operation = NodeOperation::set_isolation,
                                       .fault_index = node.index + 7,
                                       .time = due_time});
  }
  injector.heal_faults();
  const std::vector<ControlNode> actions = injector.take_applied_actions();
  ASSERT_EQ(actions.size(), 1);
  EXPECT_EQ(actions[0].fault_index, 7);
  EXPECT_GE(actions[0].time, due_time);
  EXPECT_TRUE(injector.take_applied_actions().empty());
}

TEST_F(FaultInjection, KillCancelsAPendingRestart) {
  processes.start_all();
  processes.kill_node(local_relay);
  const std::uint64_t kill_count = processes.get_kill_count(local_relay);
  processes.kill_node(local_relay);
  processes.restart_killed_node(local_relay, kill_count);
  processes.restart_failed_nodes();
  EXPECT_EQ(count_start_attempts(), 1);
  injector.heal_faults();
  EXPECT_EQ(count_start_attempts(), 2);
}

TEST_F(FaultInjection, HealStartsNoNodeOfAStoppedHost) {
  processes.start_all();
  processes.stop_all(0s);
  injector.submit_action(ControlNode{local_relay, NodeOperation::kill});
  injector.heal_faults();
  EXPECT_EQ(count_start_attempts(), 1);
}

}  // namespace
}  // namespace zomara
