#include "relay/decision/relay_account.hpp"

#include <gtest/gtest.h>

#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

/// A served relay whose reply to the census at `start_time` is overdue.
class OverdueRelay : public testing::Test {
 protected:
  static constexpr std::uint32_t peer_index = 1;

  OverdueRelay() {
    account.reset_state(start_time, true);
    account.request_signal(start_time, 0s);
    times.is_peer_current.assign(peer_index + 1, true);
    times.as_of = start_time;
  }

  void run_until(Duration elapsed) {
    while (times.as_of < start_time + elapsed) {
      times.as_of += sample_period;
      times.complete = times.as_of;
      account.update_state(times, is_covered, 0s);
    }
  }

  RelayAccount account{true};
  FleetTimes times;
  bool is_covered = false;
};

TEST_F(OverdueRelay, IsExcludedOnlyOnceARunningPeerAgrees) {
  account.merge_share(peer_index, {});
  run_until(300ms);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_AWAITED);
  account.merge_share(peer_index, {.has_failed = true});
  run_until(320ms);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_EXCLUDED);
}

TEST_F(OverdueRelay, IsOverdueOnlyWhileNoNeighbourReadsItsBreaker) {
  EXPECT_FALSE(account.is_overdue(times));
  run_until(sample_period);
  EXPECT_TRUE(account.is_overdue(times));
  account.merge_share(peer_index, {.read_time = start_time});
  EXPECT_FALSE(account.is_overdue(times));
}

TEST_F(OverdueRelay, IsReplaceableOnlyAfterItsLastLeaseAndTheBreakerTime) {
  constexpr Duration lease_end = 200ms;
  account.merge_share(peer_index, {.lease_expiry = start_time + lease_end, .has_failed = true});
  run_until(lease_end + breaker_confirmation_time - sample_period);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_EXCLUDED);
  EXPECT_FALSE(account.is_replaceable(times));
  run_until(lease_end + breaker_confirmation_time);
  EXPECT_TRUE(account.is_replaceable(times));
}

TEST_F(OverdueRelay, IsObservedOnlyByAReadingAfterItsLastLeaseAndTheBreakerTime) {
  constexpr Duration lease_end = 100ms;
  account.observation.merge_with(
      {.read_time = start_time + lease_end, .lease_expiry = start_time + lease_end});
  run_until(lease_end + breaker_confirmation_time);
  EXPECT_FALSE(account.is_observed(times));
  account.observation.merge_with({.read_time = times.complete});
  EXPECT_TRUE(account.is_observed(times));
}

TEST_F(OverdueRelay, GetsNoLeaseWhileItReportsThatItCannotOpen) {
  account.observation.merge_with({.heard_time = start_time, .readiness = wire::READINESS_UNABLE});
  is_covered = true;
  run_until(sample_period);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_AWAITED);
}

/// The relay reported a trip command at `command_time`, and a notice covers it.
class CommandedRelay : public OverdueRelay {
 protected:
  static constexpr Duration command_time = 40ms;

  CommandedRelay() {
    is_covered = true;
    run_until(command_time);
    record_signal(wire::READINESS_OPENING);
  }

  void record_signal(wire::Readiness readiness) {
    account.observation.merge_with({.heard_time = times.as_of, .readiness = readiness});
  }
};

TEST_F(CommandedRelay, GetsNoLeaseAndIsReplaceableOnceItsCommandHasExpired) {
  run_until(command_time + opening_timeout);
  EXPECT_EQ(account.observation.lease_expiry, distant_past);
  EXPECT_FALSE(account.is_replaceable(times));
  run_until(command_time + opening_timeout + 2 * sample_period);
  EXPECT_TRUE(account.is_replaceable(times));
}

TEST_F(CommandedRelay, IsReplaceableAsSoonAsItReportsAStuckBreaker) {
  run_until(command_time + 160ms);
  record_signal(wire::READINESS_OPENING);
  run_until(command_time + 200ms);
  EXPECT_FALSE(account.is_replaceable(times));
  record_signal(wire::READINESS_UNABLE);
  run_until(command_time + 220ms);
  EXPECT_TRUE(account.is_replaceable(times));
}

TEST_F(CommandedRelay, IsNotReplaceableIfItRestartsWhileItsBreakerTravels) {
  run_until(command_time + 40ms);
  record_signal(wire::READINESS_UNABLE);
  run_until(command_time + breaker_confirmation_time);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_EXCLUDED);
  EXPECT_FALSE(account.is_replaceable(times));
}

TEST_F(CommandedRelay, IsNotExcludedForACommandInAnEarlierIncident) {
  times.as_of = start_time + 60s;
  account.reset_state(times.as_of, true);
  run_until(60s + sample_period);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_AWAITED);
}

}  // namespace
}  // namespace zomara
