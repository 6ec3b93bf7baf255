#include "relay/decision/local_rounds.hpp"

#include <map>
#include <vector>

#include <gtest/gtest.h>

#include "relay/decision/local_cut.hpp"
#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

/// A relay that hears nothing, unless it `is_connected`.
struct LocalRelay {
  /// Returns whether it opens.
  bool handle_sample(Duration elapsed, double shed_share) {
    const ShedPolicy policy = loss.make_policy(elapsed, shed_share);
    cut.unconditional.update_loss(policy);
    cut.unconditional.record_own_reach(policy, position);
    return (cut.rounds.advance_schedule({policy, position, cut.unconditional, !is_connected}) &&
            position.get_threshold_mw() < cut.rounds.get_reach_mw()) ||
           cut.unconditional.covers_position(policy, position, is_connected);
  }

  GaussianLoss loss;
  ArmedPosition position;
  bool is_connected = false;
  bool is_open = false;
  LocalCut cut;
};

/// Every tenth relay is dead, and the medians of the others are up to 12% wrong.
std::vector<LocalRelay> run_blackout(double deficit_mw) {
  std::vector<LocalRelay> relays;
  for (std::uint32_t rank = 1; rank < 150; ++rank) {
    if (rank % 10 != 0) {
      const double mean_mw = deficit_mw * (0.88 + 0.04 * (rank * 3 % 7));
      relays.push_back({{mean_mw, 0.1 * mean_mw}, make_position(rank)});
    }
  }
  double shed_mw = 0;
  std::map<Duration, double> opening_mw;
  for (Duration elapsed = 40ms; elapsed < 3s; elapsed += sample_period) {
    shed_mw += opening_mw[elapsed];
    const double shed_share = shed_mw / deficit_mw;
    for (LocalRelay& relay : relays) {
      if (!relay.is_open && relay.handle_sample(elapsed, shed_share)) {
        relay.is_open = true;
        opening_mw[elapsed + (relay.position.rank % 3 == 0 ? 60ms : 80ms)] += feeder_mw;
      }
    }
  }
  return relays;
}

TEST(LocalRounds, ShedTheDeficitInOrderAlthoughEstimatesDisagree) {
  for (int deficit_mw = 45; deficit_mw <= 170; deficit_mw += 5) {
    const std::vector<LocalRelay> relays = run_blackout(deficit_mw);
    const auto open_count = std::ranges::count_if(relays, &LocalRelay::is_open);
    EXPECT_NEAR(feeder_mw * static_cast<double>(open_count), deficit_mw, 0.08 * deficit_mw);
    EXPECT_TRUE(std::ranges::is_partitioned(relays, &LocalRelay::is_open)) << deficit_mw << " MW";
  }
}

TEST(LocalRounds, LeaveASmallLossToTheGovernors) {
  EXPECT_TRUE(std::ranges::none_of(run_blackout(15), &LocalRelay::is_open));
}

TEST(LocalRounds, DoNotBeginWhileAConnectedFleetIsShedding) {
  LocalRelay relay{{100, 1}, make_position(40)};
  for (Duration elapsed = 40ms; elapsed < 1s; elapsed += LocalRounds::tick_period) {
    EXPECT_FALSE(relay.handle_sample(elapsed, elapsed < 400ms ? 0.6 : 0.7));
  }
}

TEST(LocalRounds, EndIfLoadIsShedBeforeTheProbeCanShedAny) {
  for (const double later_share : {0.6, 0.7}) {
    LocalRelay relay{{45, 1}, make_position(17)};
    for (Duration elapsed = 40ms; elapsed < 1200ms; elapsed += sample_period) {
      relay.is_open |= relay.handle_sample(elapsed, elapsed < 500ms ? 0.6 : later_share);
    }
    EXPECT_EQ(relay.is_open, later_share == 0.6);
  }
}

TEST(LocalRounds, DelayAConnectedRelayOnlyAroundTheSlotOfASilentRelay) {
  LocalRelay silent{{100, 1}, make_position(40)};
  Duration slot = 40ms;
  while (slot < 1s && !silent.handle_sample(slot, 0.6)) {
    slot += sample_period;
  }
  LocalRelay relay{{100, 1}, make_position(90), true};
  for (Duration elapsed = 40ms; elapsed < 1100ms; elapsed += sample_period) {
    relay.handle_sample(elapsed, 0.6);
    const RankingRange range = relay.cut.rounds.get_uncertain_range(
        relay.loss.make_policy(elapsed, 0.6), start_time + elapsed - breaker_confirmation_time);
    const double position_mw = silent.position.preceding_mw;
    const Duration distance = std::chrono::abs(elapsed - slot);
    if (distance < breaker_confirmation_time || distance > 160ms) {
      EXPECT_EQ(range.begin_mw < position_mw && position_mw < range.end_mw,
                distance < breaker_confirmation_time)
          << elapsed / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace zomara
