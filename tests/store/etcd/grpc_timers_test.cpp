#include "store/etcd/grpc_timers.hpp"

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>
#include <gtest/gtest.h>

#include "support/wall_clock_step.hpp"

namespace zomara {
namespace {

gpr_timespec make_deadline(int delay_ms) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_millis(delay_ms, GPR_TIMESPAN));
}

TEST(GrpcTimersRealTime, ExpireAfterTheWallClockStepsBackward) {
  // The kernel's wall clock is now an hour behind every wall-clock deadline of this process.
  const WallClockStep step(std::chrono::hours(1));
  initialize_grpc();
  grpc::CompletionQueue queue;
  grpc::Alarm alarm(&queue, make_deadline(50), nullptr);
  void* tag = nullptr;
  bool has_expired = false;
  queue.AsyncNext(&tag, &has_expired, make_deadline(10'000));
  EXPECT_TRUE(has_expired);
}

}  // namespace
}  // namespace zomara
