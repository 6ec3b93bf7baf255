#include "protection/relay_account.hpp"

#include <gtest/gtest.h>

#include "protection/tables.hpp"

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
      account.update_state(times, false, 0s);
    }
  }

  RelayAccount account{true};
  FleetTimes times;
};

TEST_F(OverdueRelay, IsExcludedOnlyOnceARunningPeerAgrees) {
  account.merge_share(peer_index, {});
  run_until(300ms);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_AWAITED);
  account.merge_share(peer_index, {.has_failed = true});
  run_until(320ms);
  EXPECT_EQ(account.get_participation(), wire::PARTICIPATION_EXCLUDED);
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

}  // namespace
}  // namespace zomara
