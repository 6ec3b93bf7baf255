#include "common/protocol/relay_watch.hpp"

#include <set>

#include <gmock/gmock.h>

#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The relay is that of breaker 1 of 4.
class RelayWatchTest : public RelayFixture {
 protected:
  /// The breakers that the relay reports as stopped, if each watchdog has its age in `ages`.
  std::set<std::size_t> list_stopped_breakers(const std::vector<Duration>& ages) {
    std::set<std::size_t> stopped;
    for (std::size_t count = 1; count < breakers.size(); ++count) {
      std::ranges::transform(ages, watchdog_times.begin(),
                             [this](Duration age) { return now.grid + sample_period - age; });
      run_for(sample_period);
      if (const Report& report = reports.back().report;
          (report.alarms & wire::RELAY_ALARM_NEIGHBOUR_STOPPED) != 0) {
        stopped.insert(get_watched_breaker(own_index, breakers.size(), report.sample_time));
      }
    }
    return stopped;
  }

  void set_backup_trip(bool is_enabled) {
    config.options.backup_trip = is_enabled;
    restart_relay();
  }
};

TEST_F(RelayWatchTest, ReportsANeighbourOnlyOnceItsStallIsAPause) {
  set_backup_trip(false);
  EXPECT_THAT(list_stopped_breakers({280ms, 20ms, 260ms, 5s}), ElementsAre(0, 3));
  EXPECT_THAT(list_stopped_breakers({1s, 1s, 1s, 1s}), IsEmpty()) << "the whole host has resumed";
}

TEST_F(RelayWatchTest, DoesNotReportAnEarlierReleaseThatNeverResetsItsWatchdog) {
  set_backup_trip(false);
  EXPECT_THAT(list_stopped_breakers({now.grid.time_since_epoch(), 0s, 1min, 0s}), IsEmpty());
}

TEST_F(RelayWatchTest, ReportsNothingWithBackupTripWhoseWatchdogAlsoStopsInAFault) {
  set_backup_trip(true);
  EXPECT_THAT(list_stopped_breakers({1s, 20ms, 1s, 1s}), IsEmpty());
}

TEST_F(RelayWatchTest, ResetsItsWatchdogAtABlockedSampleWithNoTable) {
  set_backup_trip(false);
  advance_clock(sample_period);
  RelayOutput output;
  relay->handle_sample(now, {now.grid, std::nan(""), 1, 2, breakers}, output);
  EXPECT_TRUE(output.resets_watchdog);
}

}  // namespace
}  // namespace zomara
