#include "coordinator/switching/attribution.hpp"

#include "coordinator/switching/switching_fixture.hpp"

namespace zomara {
namespace {

constexpr GridTime cut_time{940s};

struct Attribution : testing::Test, SwitchingFixture {
  Attribution() {
    for (std::uint32_t index = 0; index < 6; ++index) {
      log_opening(index, cut_time, wire::CAUSE_ADAPTIVE);
    }
  }

  /// Leaves a committed order to open feeder 6, which has not obeyed it yet.
  void order_opening() {
    stuck_feeders = {6};
    apply_command(ManualShedCommand{1.5});
    advance_time(100ms);
  }

  RestoreExclusion attribute_and_find_exclusion(std::uint32_t index,
                                                bool is_presumed_shed = false) {
    attribute_openings(state, context);
    EXPECT_EQ(context.feeders[index].is_presumed_shed, is_presumed_shed) << index;
    return find_exclusion(FeederId{index}, context, state);
  }
};

TEST_F(Attribution, OpeningDuringItsOrderIsManual) {
  order_opening();
  log_opening(6, context.now + 100ms, wire::CAUSE_UNKNOWN);
  advance_time(5s);
  EXPECT_EQ(attribute_and_find_exclusion(6, true), RestoreExclusion::cause_unknown);
  EXPECT_EQ(context.last_automatic_opening, cut_time);
}

TEST_F(Attribution, OpeningStaysManualWhenItsFeederIsOrderedAgain) {
  order_opening();
  log_opening(6, context.now + 100ms, wire::CAUSE_UNKNOWN);
  advance_time(10s);
  context.feeders[6].breaker.is_open = false;
  order_opening();
  attribute_openings(state, context);
  EXPECT_EQ(context.last_automatic_opening, cut_time);
  EXPECT_GT(find_order_deadline(state, FeederId{6}), context.now);
}

TEST_F(Attribution, OpeningAfterItsOrderExpiredStaysUnknown) {
  order_opening();
  log_opening(6, context.now + 2s, wire::CAUSE_UNKNOWN);
  EXPECT_EQ(attribute_and_find_exclusion(6), RestoreExclusion::cause_unknown);
  EXPECT_EQ(context.last_automatic_opening, context.now + 2s);
}

TEST_F(Attribution, OrderedOpeningWithoutATimeIsNeitherAutomaticNorRestored) {
  order_opening();
  log_opening(6, context.now + 1500ms, wire::CAUSE_UNKNOWN);
  context.feeders[6].is_opening_timed = false;
  EXPECT_EQ(attribute_and_find_exclusion(6), RestoreExclusion::cause_unknown);
  EXPECT_EQ(context.last_automatic_opening, cut_time);
}

TEST_F(Attribution, OrderedOpeningDuringAnIncidentRestartsTheHoldTime) {
  order_opening();
  log_opening(7, context.now, wire::CAUSE_ADAPTIVE);
  log_opening(6, context.now + 500ms, wire::CAUSE_UNKNOWN);
  attribute_openings(state, context);
  EXPECT_EQ(context.last_automatic_opening, context.now + 500ms);
}

TEST_F(Attribution, KeepsNoOrderOnceTheCauseIsLogged) {
  apply_command(ManualShedCommand{4.5});
  advance_time(5s);
  ASSERT_EQ(switched_feeders.size(), 3);
  EXPECT_TRUE(state.orders().empty());
}

TEST_F(Attribution, OpeningBelongsToACutOnlyBelowARankOfAnotherSubstation) {
  for (std::uint32_t index = 0; index < 6; ++index) {
    log_opening(index, cut_time, wire::CAUSE_UNKNOWN);
  }
  log_opening(0, cut_time + 1s, wire::CAUSE_UNKNOWN);
  log_opening(1, cut_time, wire::CAUSE_EXTERNAL);
  EXPECT_EQ(attribute_and_find_exclusion(0), RestoreExclusion::cause_unknown);
  EXPECT_EQ(attribute_and_find_exclusion(1), RestoreExclusion::opened_externally);
  EXPECT_EQ(attribute_and_find_exclusion(3, true), RestoreExclusion::cause_unknown);
  EXPECT_EQ(attribute_and_find_exclusion(4), RestoreExclusion::cause_unknown);
}

TEST_F(Attribution, OrderForAPresumedCauseNeedsTheRelaysOwnRecord) {
  log_opening(3, cut_time, wire::CAUSE_UNKNOWN);
  attribute_openings(state, context);
  stuck_feeders = {3};  // As a relay without the record behaves.
  apply_command(RestoreCommand{});
  int order_count = 0;
  for (int period = 0; period < 100; ++period) {
    advance_time(100ms);
    for (const wire::SwitchOrder& order : get_switch_orders(state, context)) {
      EXPECT_TRUE(order.is_cause_unconfirmed());
      ++order_count;
    }
  }
  EXPECT_GT(order_count, 0);
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
  apply_command(RestoreCommand{.feeders = to_feeders({3})});
  advance_time(100ms);
  EXPECT_FALSE(get_switch_orders(state, context).at(0).is_cause_unconfirmed());
}

TEST_F(Attribution, UnobservedFeederIsOrderedClosedOnlyByName) {
  stuck_feeders = {5};
  apply_command(RestoreCommand{});
  advance_time(100ms);
  ASSERT_EQ(get_switch_orders(state, context).at(0).feeder(), 5);
  EXPECT_EQ(get_switch_orders(state, context).at(0).named_ns(), 0);
  context.feeders[5].is_unobserved = true;
  stuck_feeders.clear();
  advance_time(20s);
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
  ASSERT_EQ(list_open_feeders(context, state).size(), 1);
  EXPECT_EQ(list_open_feeders(context, state)[0].exclusion, RestoreExclusion::unobserved);
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "nothing_to_restore");
  stuck_feeders = {5};
  const GridTime named_time = context.now;
  apply_command(RestoreCommand{.feeders = to_feeders({5})});
  advance_time(100ms);
  EXPECT_EQ(get_switch_orders(state, context).at(0).named_ns(), to_nanoseconds(named_time));
}

}  // namespace
}  // namespace zomara
