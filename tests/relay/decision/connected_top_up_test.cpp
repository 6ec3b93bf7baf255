#include <gtest/gtest.h>

#include "relay/decision/connected_cut.hpp"
#include "relay/decision/load_profile.hpp"
#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

/// A loss of 100 MW in a fleet with ten feeders for each MW.
class ConnectedTopUp : public testing::Test {
 protected:
  static constexpr std::uint32_t rank_count = 2000;
  static constexpr double small_feeder_mw = 0.1;

  /// Delivers a status for the sample at `elapsed`, whose notice covers the first 80 MW.
  /// `overdue_share` of the load at every rank is overdue.
  void deliver_status(Duration elapsed, double opened_mw, double overdue_share = 0) {
    wire::IncidentStatus status;
    wire::FleetLoad& load = *status.mutable_load();
    LoadProfileBuilder following(rank_count, 1);
    LoadProfileBuilder awaited(rank_count, 1);
    LoadProfileBuilder overdue(rank_count, small_feeder_mw);
    for (std::uint32_t index = 0; index < rank_count; ++index) {
      const double position_mw = (index + 0.5) * small_feeder_mw;
      following.add_load(index, position_mw > opened_mw ? small_feeder_mw : 0);
      awaited.add_load(index, overdue_share * small_feeder_mw);
      overdue.add_load(position_mw, overdue_share * small_feeder_mw);
    }
    following.write_profile(*load.mutable_following());
    awaited.write_profile(*load.mutable_awaited());
    overdue.write_profile(*load.mutable_overdue());
    load.set_complete_ns(to_nanoseconds(start_time + elapsed));
    load.set_reported_ns(load.complete_ns());
    load.set_settled_ns(to_nanoseconds(start_time + elapsed - breaker_confirmation_time));
    wire::OpenedLoad& opened = *load.add_opened();
    opened.set_last_opened_ns(load.complete_ns());
    opened.set_load_mw(static_cast<float>(opened_mw));
    status.set_as_of_ns(load.complete_ns());
    status.mutable_notice()->set_rank(800);
    fleet_.set_onsets(start_time, start_time);
    fleet_.handle_status(start_time + elapsed, status);
  }

  /// The cut is valid until the next call.
  ConnectedCut evaluate_sample(Duration elapsed, double shed_share) {
    policy_.emplace(loss_.make_policy(elapsed, shed_share));
    history_.record_estimate(start_time + elapsed, loss_.estimate);
    local_cut_.unconditional.update_loss(*policy_);
    return {fleet_, *policy_, local_cut_, history_, rank_count * small_feeder_mw};
  }

  static double find_reach_mw(const ConnectedCut& cut) {
    return small_feeder_mw * cut.find_last_rank(0, rank_count).value_or(0);
  }

  GaussianLoss loss_{100, 2};
  FleetKnowledge fleet_;
  LocalCut local_cut_;
  ShedHistory history_;
  std::optional<ShedPolicy> policy_;
};

TEST_F(ConnectedTopUp, IsTheSameIfTheStatusArrivesAfterTheNextSample) {
  deliver_status(100ms, 20);
  const double reach_mw = find_reach_mw(evaluate_sample(100ms, 0.2));
  EXPECT_NEAR(reach_mw, 97, 0.2);
  EXPECT_NEAR(find_reach_mw(evaluate_sample(120ms, 0.6)), reach_mw, 0.2);
}

TEST_F(ConnectedTopUp, SubtractsOpeningsThatTheNoticeCannotExplain) {
  deliver_status(140ms, 80);
  EXPECT_NEAR(find_reach_mw(evaluate_sample(140ms, 0.8)), 97, 0.2);
  EXPECT_NEAR(find_reach_mw(evaluate_sample(160ms, 0.95)), 85, 0.4);
}

TEST_F(ConnectedTopUp, PassesTheLimitOnlyForOverdueLoadAndOnlyTo110Percent) {
  const double lower_mw = loss_.make_policy(40ms).compute_total().lower_mw;
  deliver_status(20ms, 0, 0.05);
  EXPECT_NEAR(find_reach_mw(evaluate_sample(40ms, 0)), 1.065 * lower_mw + 0.05 * (lower_mw - 62),
              0.2);
  deliver_status(20ms, 0, 0.3);
  EXPECT_NEAR(find_reach_mw(evaluate_sample(40ms, 0)), 1.1 * lower_mw, 0.2);
}

TEST_F(ConnectedTopUp, LetsOneBusExtendANoticeOnlyALittle) {
  deliver_status(100ms, 20);
  const ConnectedCut cut = evaluate_sample(100ms, 0.2);
  EXPECT_FALSE(cut.needs_support(825, small_feeder_mw));
  EXPECT_TRUE(cut.needs_support(840, small_feeder_mw));
}

}  // namespace
}  // namespace zomara
