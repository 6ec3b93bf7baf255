#include "devices/daemon/gateway_lock.hpp"

#include <sys/wait.h>

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

/// A child process holds the lock, and records progress once each time it is resumed.
struct GatewayLockTest : testing::Test {
  void SetUp() override {
    holder_pid = ::fork();
    ASSERT_GE(holder_pid, 0);
    if (holder_pid == 0) {
      GatewayLock lock(directory / "runtime");
      for (lock.try_acquire();; lock.record_progress()) {
        ::raise(SIGSTOP);
      }
    }
    ASSERT_EQ(wait_for_holder(), CLD_STOPPED);
  }

  void TearDown() override {
    if (holder_pid > 0) {
      ::kill(holder_pid, SIGKILL);
      ::waitpid(holder_pid, nullptr, 0);
    }
  }

  int wait_for_holder() const {
    siginfo_t information{};
    ::waitid(P_PID, holder_pid, &information, WEXITED | WSTOPPED | WNOWAIT);
    return information.si_code;
  }

  /// Polls for `duration`, resumes the holder, and returns its next state.
  int stall_holder(Duration duration) {
    for (; duration >= 0s; duration -= GatewayLock::poll_period) {
      EXPECT_FALSE(standby.try_acquire());
    }
    ::kill(holder_pid, SIGCONT);
    return wait_for_holder();
  }

  TemporaryDirectory directory;
  GatewayLock standby{directory / "runtime"};
  pid_t holder_pid = 0;
};

TEST_F(GatewayLockTest, StandbyKillsOnlyAStalledHolderAndThenAcquires) {
  ASSERT_EQ(stall_holder(GatewayLock::startup_timeout - GatewayLock::poll_period), CLD_STOPPED);
  ASSERT_EQ(stall_holder(GatewayLock::stall_timeout - GatewayLock::poll_period), CLD_STOPPED);
  ASSERT_EQ(stall_holder(GatewayLock::stall_timeout), CLD_KILLED);
  EXPECT_TRUE(standby.try_acquire());
}

TEST_F(GatewayLockTest, StandbyKillsAHolderThatNeverStarts) {
  ASSERT_EQ(stall_holder(GatewayLock::startup_timeout), CLD_KILLED);
  EXPECT_TRUE(standby.try_acquire());
}

}  // namespace
}  // namespace zomara
