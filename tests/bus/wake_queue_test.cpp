#include "bus/wake_queue.hpp"

#include <unistd.h>

#include <fstream>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "bus/wake_source.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

constexpr GridTime sample_time = GridTime{} + 100 * sample_period;
constexpr int relay_count = 20;
constexpr int window_size = WakeQueue::window_size_per_core;

bool is_thread_sleeping(pid_t thread_id) {
  std::string id;
  std::string name;
  char state = 0;
  std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat") >> id >> name >> state;
  return state == 'S';
}

/// Threads stand for the relays of a host with one core. Each waits for one wake-up.
class WakeQueueTest : public testing::Test {
 protected:
  WakeQueueTest() { queue.set_core_count(1); }
  ~WakeQueueTest() override { queue.wake_all_relays(); }

  void start_relays(WakeClass wake_class, bool propagates_wake) {
    for (int index = 0; index < relay_count; ++index) {
      std::atomic<pid_t> thread_id = 0;
      relays.emplace_back([=, this, &thread_id] {
        const Futex& futex = queue.get_futex(wake_class);
        const std::uint32_t count = futex.get_count();
        thread_id = gettid();
        futex.wait_for_change(count, std::nullopt, get_wake_bit(sample_time));
        ++wake_counts.at(to_index(wake_class));
        if (propagates_wake) {
          queue.propagate_wake(wake_class);
        }
      });
      ASSERT_TRUE(wait_until([&] { return is_thread_sleeping(thread_id); }));
    }
  }

  bool wait_for_wake_counts(int urgent_count, int deferred_count) {
    return wait_until(
        [&] { return wake_counts[0] == urgent_count && wake_counts[1] == deferred_count; });
  }

  /// Returns the number of relays that the queue had left sleeping.
  int wake_remaining_relays(WakeClass wake_class) {
    return queue.get_futex(wake_class).wake_sleepers();
  }

  WakeQueue queue;
  std::array<std::atomic<int>, 2> wake_counts;  ///< By `WakeClass`.
  std::vector<std::jthread> relays;
};

TEST_F(WakeQueueTest, RelaysCompleteARoundWithoutTheSource) {
  start_relays(WakeClass::urgent, true);
  start_relays(WakeClass::deferred, true);
  queue.start_round(sample_time);
  EXPECT_TRUE(wait_for_wake_counts(relay_count, relay_count));
  EXPECT_TRUE(wait_until([&] { return queue.is_round_complete(); }));
}

TEST_F(WakeQueueTest, WakesOneWindowAndThenOneUrgentRelayForEachThatFinishes) {
  start_relays(WakeClass::deferred, false);
  start_relays(WakeClass::urgent, false);
  queue.start_round(sample_time - sample_period);
  queue.start_round(sample_time);
  queue.propagate_wake(WakeClass::urgent);
  queue.propagate_wake(WakeClass::deferred);
  EXPECT_EQ(wake_remaining_relays(WakeClass::urgent), relay_count - window_size - 1);
  EXPECT_EQ(wake_remaining_relays(WakeClass::deferred), relay_count);
}

TEST_F(WakeQueueTest, UrgentRelaysCannotStarveDeferredOnes) {
  start_relays(WakeClass::urgent, false);
  start_relays(WakeClass::deferred, false);
  queue.start_round(sample_time);
  queue.start_round(sample_time + WakeQueue::max_deferred_wait);
  EXPECT_EQ(wake_remaining_relays(WakeClass::deferred), 0);
}

TEST_F(WakeQueueTest, WatchdogCompletesARoundThatNoRelayPropagates) {
  WakeSource source(queue);
  queue.set_core_count(1);
  start_relays(WakeClass::urgent, false);
  start_relays(WakeClass::deferred, false);
  source.wake_relays(sample_time);
  EXPECT_TRUE(wait_for_wake_counts(relay_count, relay_count));
}

TEST_F(WakeQueueTest, RepeatedSampleWakesRelaysThatHaveSeenIt) {
  WakeSource source(queue);
  source.wake_relays(sample_time - sample_period);
  start_relays(WakeClass::urgent, false);
  source.wake_relays(sample_time - sample_period);
  EXPECT_EQ(wake_remaining_relays(WakeClass::urgent), 0);
}

}  // namespace
}  // namespace zomara
