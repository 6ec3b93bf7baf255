#include "common/core/trip_voter.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class TripVoterTest : public testing::Test {
 protected:
  std::optional<BreakerCommand> add_vote(std::uint32_t relay, std::uint32_t quorum,
                                         std::uint32_t operation_count = 3) {
    return voter.add_command(
        now, {FeederId{7}, FeederId{relay}, quorum, operation_count, TableVersion{9}, now + 80ms});
  }

  TripVoter voter;
  GridTime now{1000s};
};

TEST_F(TripVoterTest, PassesAQuorumOfOneAsAnAdaptiveOpening) {
  const BreakerCommand command = add_vote(1, 1).value();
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
    EXPECT_FALSE(add_vote(1, 2));
  }
  EXPECT_TRUE(add_vote(2, 2));
}

TEST_F(TripVoterTest, CountsNoVoteOfAnotherOperationOrIncident) {
  EXPECT_FALSE(add_vote(1, 2, 2));
  EXPECT_FALSE(add_vote(2, 2));
  now += TripVoter::vote_lifetime + 1ms;
  EXPECT_FALSE(add_vote(3, 2));
  now += TripVoter::vote_lifetime;
  EXPECT_TRUE(add_vote(4, 2));
}

TEST_F(TripVoterTest, IgnoresAnExpiredCommand) {
  EXPECT_FALSE(voter.add_command(now, {FeederId{7}, FeederId{1}, 1, 3, {}, now - 1ms}));
  EXPECT_FALSE(add_vote(2, 2));
}

TEST_F(TripVoterTest, PassesOneCommandOfASubstationAtEachSample) {
  EXPECT_TRUE(add_vote(1, 1));
  EXPECT_FALSE(add_vote(2, 1));
  now += sample_period;
  EXPECT_TRUE(add_vote(2, 1));
}

}  // namespace
}  // namespace zomara
