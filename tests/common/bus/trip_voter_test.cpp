#include "common/core/trip_voter.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

using enum BackupEvidence;

class TripVoterTest : public testing::Test {
 protected:
  std::optional<BreakerCommand> add_vote(std::uint32_t relay, BackupEvidence evidence,
                                         std::uint32_t operation_count = 3) {
    return voter.add_command(
        now, {FeederId{7}, FeederId{relay}, evidence, operation_count, TableVersion{9}, now + 80ms},
        watchdog_time);
  }

  TripVoter voter;
  GridTime now{1000s};
  GridTime watchdog_time = now;
};

TEST_F(TripVoterTest, PassesACheckedRoundAsAnAdaptiveOpening) {
  const BreakerCommand command = add_vote(1, checked_round).value();
  EXPECT_EQ(command.feeder, FeederId{7});
  EXPECT_EQ(command.operation, BreakerOperation::open);
  EXPECT_EQ(command.mode, TripMode::adaptive);
  EXPECT_EQ(command.operation_count, 3);
  EXPECT_EQ(command.table_version, TableVersion{9});
  EXPECT_EQ(command.expiry, now + 80ms);
}

TEST_F(TripVoterTest, CountsEachRelayOnce) {
  for (int index = 0; index < 5; ++index) {
    now += sample_period;
    EXPECT_FALSE(add_vote(1, unchecked_round));
  }
  EXPECT_TRUE(add_vote(2, unchecked_round));
}

TEST_F(TripVoterTest, CountsNoVoteOfAnotherOperationOrIncident) {
  EXPECT_FALSE(add_vote(1, unchecked_round, 2));
  EXPECT_FALSE(add_vote(2, unchecked_round));
  now += TripVoter::vote_lifetime + 1ms;
  EXPECT_FALSE(add_vote(3, unchecked_round));
  now += TripVoter::vote_lifetime;
  EXPECT_TRUE(add_vote(4, unchecked_round));
}

TEST_F(TripVoterTest, PassesTwoEstimatesOnlyOnceTheBreakersOwnRelayHasFailed) {
  now += TripVoter::watchdog_timeout;
  EXPECT_FALSE(add_vote(1, own_estimate));
  EXPECT_FALSE(add_vote(2, own_estimate));
  now += 1ms;
  EXPECT_TRUE(add_vote(2, own_estimate));
  now += sample_period;
  EXPECT_FALSE(add_vote(2, own_estimate, 4));
}

TEST_F(TripVoterTest, IgnoresAnExpiredCommand) {
  EXPECT_FALSE(
      voter.add_command(now, {FeederId{7}, FeederId{1}, checked_round, 3, {}, now - 1ms}, {}));
  EXPECT_FALSE(add_vote(2, unchecked_round));
}

TEST_F(TripVoterTest, PassesOneCommandOfASubstationAtEachSample) {
  EXPECT_TRUE(add_vote(1, checked_round));
  EXPECT_FALSE(add_vote(2, checked_round));
  now += sample_period;
  EXPECT_TRUE(add_vote(2, checked_round));
}

}  // namespace
}  // namespace zomara
