#include "common/process/child_process.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

MonotonicTime get_deadline() { return std::chrono::steady_clock::now() + 30s; }

TEST(ChildProcess, ReportsExitStatus) {
  const ChildProcess child({"/bin/sh", "-c", "exit 3"});
  ASSERT_TRUE(child.wait_for_exit(get_deadline()));
  EXPECT_EQ(child.poll_exit_status(), 3);
}

TEST(ChildProcess, MissingProgramIsAnError) {
  EXPECT_INPUT_ERROR(const ChildProcess child({"/nonexistent"}), "/nonexistent: cannot start");
}

TEST(ChildProcess, StoppedChildObeysStopRequest) {
  const ChildProcess child(std::vector<std::string>{"/bin/sleep", "600"});
  child.signal_group(SIGSTOP);
  child.request_stop();
  ASSERT_TRUE(child.wait_for_exit(get_deadline()));
  EXPECT_EQ(child.poll_exit_status(), 128 + SIGTERM);
}

TEST(ChildProcess, DestructionLeavesNoProcessInTheGroup) {
  const pid_t pid = ChildProcess({"/bin/sh", "-c", "sleep 600 & sleep 600"}).get_pid();
  EXPECT_EQ(::kill(-pid, 0), -1);
}

}  // namespace
}  // namespace zomara
