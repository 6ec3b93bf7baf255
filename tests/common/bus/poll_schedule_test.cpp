#include "common/bus/poll_schedule.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

namespace zomara {
namespace {

constexpr MonotonicTime start_time{1000s};
constexpr int sample_count = 100;

/// A host whose relays report `relay_lag` after each sample. Lane 0 stops at `stop_time`.
struct HostSimulation {
  Duration relay_lag = 500us;
  MonotonicTime stop_time = MonotonicTime::max();
  int poll_count = 0;
  std::vector<Duration> report_waits;  ///< By sample, from its reports until a poll takes them.

  void run_polls() {
    std::array<MonotonicTime, 2> due_times{start_time, start_time + 1ms};
    std::array<MonotonicTime, 2> poll_times{start_time, start_time};
    for (; std::ssize(report_waits) < sample_count; ++poll_count) {
      const std::size_t lane = due_times[0] < std::min(due_times[1], stop_time) ? 0 : 1;
      const MonotonicTime now = poll_times[lane] = due_times[lane];
      const auto get_report_time = [&] {
        return start_time + std::ssize(report_waits) * sample_period + relay_lag;
      };
      while (get_report_time() <= now) {
        report_waits.push_back(now - get_report_time());
      }
      const Duration age = (now - start_time) % sample_period;
      due_times[lane] +=
          PollSchedule(lane, 3).get_delay({.now = now,
                                           .sample_time = GridTime((now - age).time_since_epoch()),
                                           .announcement_time = now - age,
                                           .other_poll_time = poll_times[1 - lane],
                                           .has_pending_reports = age < relay_lag});
    }
  }
};

TEST(PollSchedule, AQuietHostHasOnePollForEachSample) {
  HostSimulation host;
  host.run_polls();
  EXPECT_LE(host.poll_count, sample_count + 3);
  EXPECT_LE(std::ranges::max(host.report_waits), PollSchedule::report_delay);
}

TEST(PollSchedule, LateReportsWaitAtMostOneActivePeriod) {
  for (const Duration lag : {2ms, 7ms, 12ms, 19ms}) {
    HostSimulation host{.relay_lag = lag};
    host.run_polls();
    EXPECT_LE(std::ranges::max(host.report_waits), PollSchedule::active_period) << lag.count();
  }
}

TEST(PollSchedule, AStoppedLaneDelaysOneSampleByOnePeriod) {
  for (Duration offset = 0s; offset < 2 * sample_period; offset += 1ms) {
    HostSimulation host{.stop_time = start_time + 1s + offset};
    host.run_polls();
    EXPECT_LE(
        std::ranges::count_if(host.report_waits,
                              [](Duration wait) { return wait > PollSchedule::report_delay; }),
        1);
    EXPECT_LE(std::ranges::max(host.report_waits), sample_period + PollSchedule::report_delay);
  }
}

TEST(PollSchedule, PollsOftenAfterANotificationOrAMessage) {
  const PollSchedule schedule(0, 3);
  const PollInputs quiet{.now = start_time + 2ms, .announcement_time = start_time};
  EXPECT_GT(schedule.get_delay(quiet), sample_period / 2);
  PollInputs inputs = quiet;
  inputs.notification_time = start_time;
  EXPECT_LT(schedule.get_delay(inputs), 2ms);
  inputs = quiet;
  inputs.message_time = start_time - 900ms;
  EXPECT_LE(schedule.get_delay(inputs), 2 * PollSchedule::active_period);
}

}  // namespace
}  // namespace zomara
