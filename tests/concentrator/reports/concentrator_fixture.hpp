#pragma once

#include <algorithm>
#include <functional>

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/reports/concentrator.hpp"

namespace zomara {

/// One of two concentrators, so it serves the whole built-in grid.
class ConcentratorFixture : public testing::Test {
 protected:
  static constexpr NodeId leader{Role::coordinator, 1};
  static constexpr BootId boot_id{~0ULL};

  void run_for(Duration duration) {
    constexpr Duration step = Concentrator::timer_period;
    for (; duration > 0s; duration -= step) {
      now = {now.monotonic + step, now.grid + step};
      if (now.grid.time_since_epoch() % sample_period == 0s) {
        concentrator.handle_reports(now, make_batch());
      }
      concentrator.handle_timer(now, outbox);
    }
  }

  /// Returns the messages of one type that were sent to `destination`.
  std::vector<wire::Message> list_sent(NodeId destination, wire::Message::BodyCase type) const {
    std::vector<wire::Message> messages;
    for (const OutgoingMessage& item : outbox) {
      if (item.destination == destination && item.message->body_case() == type) {
        EXPECT_LE(item.message->ByteSizeLong(), max_message_size);
        messages.push_back(*item.message);
      }
    }
    return messages;
  }

  const Grid grid = load_grid();
  Concentrator concentrator{grid, {}, {.concentrator_count = 2}, 0};
  Now now{MonotonicTime(5s), GridTime(1'000'000s)};
  Outbox outbox;
  /// May change each report. Returning false drops it.
  std::function<bool(Report&)> filter_report = [](Report&) { return true; };

 private:
  ReportBatch make_batch() const {
    ReportBatch batch;
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      const Feeder& feeder = grid.feeders[index];
      const ConcentratorPair pair = get_concentrators(grid[feeder.substation], 2);
      Report report{.sample_time = now.grid,
                    .boot_id = boot_id,
                    .monotonic_time = now.monotonic,
                    .feeder = to_id<FeederId>(index),
                    .frequency_hz = 50,
                    .voltage_pu = 1,
                    .load_mw = 2,
                    .sampled_load_mw = 2,
                    .breaker = BreakerState{}};
      if (get_report_destination(pair, feeder.breaker_index, now.grid).index == 0 &&
          filter_report(report)) {
        batch.reports.push_back(report);
      }
    }
    return batch;
  }
};

}  // namespace zomara
