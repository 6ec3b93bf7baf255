#include "concentrator/decision/silent_reservation.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

/// Feeders of 10 MW, of which the first `silent_count` are silent, and a clear loss of 100 MW.
struct SilentFleet {
  explicit SilentFleet(std::uint32_t silent_count) {
    for (std::uint32_t index = 0; index < 20; ++index) {
      entries.push_back(
          {.feeder = FeederId{index},
           .rank = index + 1,
           .state = index < silent_count ? FeederState::silent : FeederState::available,
           .load_mw = 10});
    }
  }

  SilentReservation reserve_at(Duration age) const {
    return reserve_silent_load(count_samples(age), 780, incident, entries, ShedSchedule({}));
  }

  /// From the onset until silent load may be replaced.
  Duration find_replacement_time() const {
    Duration age{};
    while (reserve_at(age).reach_mw) {
      age += sample_period;
    }
    return age;
  }

  IncidentDeficit incident{.phase = IncidentDeficit::Phase::shedding,
                           .net = {100, 1},
                           .read_net = {100, 1},
                           .released_mw = 100,
                           .is_clear = true};
  std::vector<LedgerEntry> entries;
};

TEST(SilentReservation, AFewSilentRelaysAreAwaitedLongerIfTheLossIsNotClear) {
  SilentFleet fleet(2);
  EXPECT_EQ(fleet.reserve_at(0s).reach_mw, 85);
  EXPECT_EQ(fleet.find_replacement_time(), 1160ms);
  fleet.incident.is_clear = false;
  EXPECT_EQ(fleet.find_replacement_time(), 1880ms);
}

TEST(SilentReservation, RelaysReachTheWholeLossIfTheFleetShedsLate) {
  SilentFleet fleet(2);
  EXPECT_EQ(fleet.reserve_at(300ms).reach_mw, 100);
  for (LedgerEntry& entry : std::span(fleet.entries).subspan(2, 8)) {
    entry.state = FeederState::open;
    entry.opening_index = count_samples(200ms);
  }
  EXPECT_EQ(fleet.reserve_at(300ms).reach_mw, 85);
}

TEST(SilentReservation, ALargeBlockOfWhichNoRelayOpensHasFailed) {
  const SilentFleet fleet(7);
  EXPECT_EQ(fleet.reserve_at(0s).reach_mw, 100);
  EXPECT_EQ(fleet.find_replacement_time(), 700ms);
}

TEST(SilentReservation, AFewWholeSubstationsAreNotTakenForFailedEarly) {
  SilentFleet fleet(7);
  for (LedgerEntry& entry : fleet.entries) {
    entry.is_unread = entry.state == FeederState::silent;
  }
  EXPECT_EQ(fleet.find_replacement_time(), 1160ms);
}

TEST(SilentReservation, ALargeBlockThatRunsIsAwaitedUntilAfterItsFirstTopUp) {
  SilentFleet reporting(7);
  reporting.entries[3].is_reporting = true;
  SilentFleet opened(7);
  opened.entries[0].state = FeederState::open;
  opened.entries[0].has_acted_alone = true;
  SilentFleet unread(7);
  unread.incident.net.mean_mw = 80;
  for (const SilentFleet& fleet : {reporting, opened, unread}) {
    EXPECT_TRUE(fleet.reserve_at(0s).is_block_running);
    EXPECT_EQ(fleet.find_replacement_time(), 2260ms);
  }
}

TEST(SilentReservation, RelaysMayOversizeASmallLoss) {
  SilentFleet fleet(7);
  fleet.incident.released_mw = 15;
  EXPECT_GT(fleet.reserve_at(0s).reach_mw, 20);
  EXPECT_EQ(fleet.find_replacement_time(), 1160ms);
}

}  // namespace
}  // namespace zomara
