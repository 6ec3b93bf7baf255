#include "devices/daemon/gateway_lock.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "devices/daemon/breaker_bank.hpp"
#include "support/temporary_directory.hpp"
#include "support/wait_until.hpp"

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

TEST_F(GatewayLockTest, KilledHolderExitsAtTheStandbysPriority) {
  const int own_policy = ::sched_getscheduler(0);
  const sched_param parameters{};
  ASSERT_EQ(::sched_setscheduler(holder_pid, own_policy == SCHED_BATCH ? SCHED_OTHER : SCHED_BATCH,
                                 &parameters),
            0);
  ASSERT_EQ(stall_holder(GatewayLock::startup_timeout), CLD_KILLED);
  EXPECT_EQ(::sched_getscheduler(holder_pid), own_policy);
}

// The holder's main thread exits alone. That leaves it as a SIGKILL does during a slow fsync.
TEST(GatewayLock, IsReleasedWhileTheThreadThatSavesCountersRemains) {
  const TemporaryDirectory directory;
  GatewayLock standby(directory / "runtime");
  const pid_t holder_pid = ::fork();
  ASSERT_GE(holder_pid, 0);
  if (holder_pid == 0) {
    GatewayLock lock(directory / "runtime");
    BreakerBank bank(directory / "data", {{FeederId{0}, 1}});
    bank.confirm_state(FeederId{0}, {1, true});
    if (lock.try_acquire() &&
        wait_until([&] { return exists(directory / "data/breaker-counters.csv"); })) {
      ::syscall(SYS_exit, 0);
    }
    ::pause();
  }
  EXPECT_TRUE(wait_until([&] {
    return read_file(fmt::format("/proc/{}/stat", holder_pid)).find(") Z ") != std::string::npos;
  }));
  EXPECT_TRUE(standby.try_acquire());
  ::kill(holder_pid, SIGKILL);
  ::waitpid(holder_pid, nullptr, 0);
}

}  // namespace
}  // namespace zomara
