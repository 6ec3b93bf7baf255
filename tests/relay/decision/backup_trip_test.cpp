#include "relay/decision/backup_trip.hpp"

#include <gtest/gtest.h>

#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

/// The first relay of a substation whose feeder i has 2 MW and follows 10 i MW.
struct TestSubstation {
  explicit TestSubstation(std::uint32_t size) : breakers(size), backup(make_settings(size)) {
    latched = deliver_table(10);
    take_sample();
  }

  static ProtectionSettings make_settings(std::uint32_t size) {
    ProtectionSettings settings{.options = {.backup_trip = true}};
    for (std::uint32_t index = 0; index < size; ++index) {
      settings.substation_feeders.push_back(FeederId{index});
    }
    return settings;
  }

  RelayTable deliver_table(float spacing_mw) {
    now.grid += 1s;
    RelayTable table{.header = std::make_shared<wire::TableHeader>(make_synthetic_header(now.grid)),
                     .expiry = now.monotonic + 28s};
    backup.set_table(table);
    for (std::uint32_t index = 0; index < breakers.size(); ++index) {
      backup.add_row(index, table.header->planned_ns(),
                     make_armed_row(index, index + 1, spacing_mw * static_cast<float>(index)));
    }
    return table;
  }

  void take_sample() {
    backup.handle_sample(now, {.time = now.grid, .breakers = breakers}, latched, false);
  }

  std::vector<BackupDecision> vote_within(double amount_mw) const {
    std::vector<BackupDecision> decisions;
    backup.trip_within_amount(now, now.grid, amount_mw, decisions);
    return decisions;
  }

  Now now{MonotonicTime(500s), GridTime(1000s)};
  std::vector<BreakerState> breakers;
  BackupTrip backup;
  RelayTable latched;
};

TEST(BackupTrip, VotesForTheNeighboursWithinItsAmountAndNeverDecidesAlone) {
  for (const std::uint32_t size : {3, 64}) {
    const TestSubstation substation(size);
    const std::vector<BackupDecision> decisions = substation.vote_within(20.9);
    ASSERT_EQ(decisions.size(), 1);
    EXPECT_EQ(decisions[0].trip.command.feeder, FeederId{1});
    EXPECT_EQ(decisions[0].evidence, BackupEvidence::own_estimate);
    EXPECT_EQ(substation.vote_within(1000).size(), size - 1);
    EXPECT_EQ(substation.backup.get_commanded_breakers(), 0);
  }
}

TEST(BackupTrip, VotesByTheLatchedTable) {
  TestSubstation substation(12);
  const RelayTable table_after_shed = substation.deliver_table(1);
  substation.take_sample();
  EXPECT_EQ(substation.vote_within(25).size(), 2);
  substation.latched = table_after_shed;
  substation.take_sample();
  EXPECT_EQ(substation.vote_within(25).size(), 11);
}

}  // namespace
}  // namespace zomara
