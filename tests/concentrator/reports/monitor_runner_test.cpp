#include "concentrator/reports/monitor_runner.hpp"

#include <semaphore>

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

class MonitorRunnerTest : public testing::Test {
 protected:
  DecisionThreadHooks make_hooks(std::function<void()> prepare_thread = [] {}) {
    return {.prepare_thread = std::move(prepare_thread),
            .get_time = [] { return now; },
            .notify_output = [this] { output_signal.release(); }};
  }

  void deliver_sample(MonitorRunner& runner, Outbox& outbox) const {
    std::vector<MonitorRunner::AcceptedReport> reports;
    reports.reserve(grid.feeders.size());
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      reports.push_back({{.sample_time = now,
                          .feeder = to_id<FeederId>(index),
                          .frequency_hz = 50,
                          .voltage_pu = 1,
                          .protection = {.is_sample_valid = true}}});
    }
    runner.handle_reports(now, std::move(reports));
    runner.handle_update(now, 0, {}, outbox);  // A concentrator sends none to itself.
    runner.handle_timer(now, outbox);
  }

  static constexpr GridTime now{1000s};
  const Grid grid = load_grid();
  std::counting_semaphore<> output_signal{0};
};

TEST_F(MonitorRunnerTest, ThreadSendsTheSameMessagesAsADirectCall) {
  MonitorRunner direct(grid, {}, 0, 2, std::nullopt);
  Outbox expected;
  deliver_sample(direct, expected);
  ASSERT_FALSE(expected.empty());

  MonitorRunner threaded(grid, {}, 0, 2, make_hooks());
  Outbox outbox;
  deliver_sample(threaded, outbox);
  EXPECT_TRUE(outbox.empty());
  output_signal.acquire();
  threaded.take_output(outbox);
  ASSERT_EQ(outbox.size(), expected.size());
  for (std::size_t index = 0; index < outbox.size(); ++index) {
    EXPECT_EQ(outbox[index].destination, expected[index].destination);
    EXPECT_EQ(outbox[index].message->SerializeAsString(),
              expected[index].message->SerializeAsString());
  }
  EXPECT_EQ(direct.get_rejected_count(), 1);
  EXPECT_EQ(threaded.get_rejected_count(), 1);
}

TEST_F(MonitorRunnerTest, QueueOfAStalledThreadIsBounded) {
  std::binary_semaphore resumption(0);
  MonitorRunner runner(grid, {}, 0, 2, make_hooks([&] { resumption.acquire(); }));
  for (std::size_t count = 0; count < MonitorRunner::max_queued_count + 3; ++count) {
    runner.handle_reports(now, {});
  }
  EXPECT_EQ(runner.get_dropped_count(), 3);
  resumption.release();
}

}  // namespace
}  // namespace zomara
