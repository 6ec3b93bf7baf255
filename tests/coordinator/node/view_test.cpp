#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Views : ArmedCluster {
  std::optional<BreakerView> get_view() const {
    return nodes[2].coordinator->get_fleet().get_view(now.grid);
  }

  void expect_declined_then_complete() {
    EXPECT_FALSE(get_view());
    feeders[5].is_read = false;  // Its datagram of the first rounds is lost.
    run_for(300ms);
    EXPECT_FALSE(get_view());
    feeders[5].is_read = true;
    ASSERT_TRUE(run_until([&] { return get_view().has_value(); }, 500ms));
    EXPECT_THAT(get_view()->unknown, IsEmpty());
  }
};

TEST_F(Views, NeedNoStore) {
  set_store_links(StoreLink::loses_requests);
  run_for(5s);
  open_breaker(3);
  run_for(100ms);
  EXPECT_THAT(get_view().value().open, ElementsAre(FeederId{3}));
  EXPECT_LE(now.grid - get_view()->as_of, 100ms);
}

TEST_F(Views, ShowOnlyAnUnreadBreakerAsUnknown) {
  feeders[0].is_reporting = false;
  feeders[1].is_read = false;
  run_for(1s);
  EXPECT_GE(now.grid - get_view().value().as_of, 1s);
  run_for(600ms);
  EXPECT_THAT(get_view().value().unknown, ElementsAre(FeederId{1}));
}

TEST_F(Views, ContinueWhenEveryRelayIsCutOff) {
  feeders.assign(feeders.size(), {.is_reporting = false, .is_read = false});
  run_for(2s);
  EXPECT_EQ(get_view().value().unknown.size(), 12);
}

TEST_F(Views, AreDeclinedJustAfterARestart) {
  restart_node(2);
  expect_declined_then_complete();
}

TEST_F(Views, AreDeclinedJustAfterAPauseDespiteQueuedSummaries) {
  const GridTime pause_time = now.grid;
  nodes[2].is_paused = true;
  run_for(5s);
  nodes[2].is_paused = false;
  for (Duration offset = 0s; offset < 1s; offset += 100ms) {
    advance_clock(100ms);
    wire::Message queued;
    queued.mutable_fleet_summary()->set_sent_ns(to_nanoseconds(pause_time + offset));
    deliver_message({Role::concentrator, 0}, queued);
  }
  expect_declined_then_complete();
}

}  // namespace
}  // namespace zomara
