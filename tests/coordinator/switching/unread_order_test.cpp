// An order stays in flight until its breaker has been read after the order's expiry and travel
// time.

#include "coordinator/switching/switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

struct UnreadOrder : testing::Test, SwitchingFixture {
  /// Leaves a committed order to close feeder 5, which has not obeyed it yet.
  void order_closing(const RestoreCommand& command = {.feeders = to_feeders({5})}) {
    stuck_feeders = {5};
    ASSERT_TRUE(apply_command(command).is_pending);
    advance_time(100ms);
    ASSERT_EQ(get_switch_orders(state, context).size(), 1);
  }

  void set_reachable(std::uint32_t index, bool is_reachable) {
    context.feeders[index].is_known = context.feeders[index].is_relay_reachable = is_reachable;
  }

  std::string add_tag() { return apply_command(TagCommand{to_feeders({5})}).reason; }

  GridTime request_time = context.now;
};

TEST_F(UnreadOrder, RefusesATagWhileTheBreakerMayTravel) {
  order_closing();
  apply_command(AbortCommand{});
  advance_time(900ms);
  EXPECT_EQ(add_tag(), "close_in_progress");
  advance_time(300ms);
  EXPECT_EQ(add_tag(), "");
  EXPECT_FALSE(is_switching_active(state));
}

TEST_F(UnreadOrder, RefusesATagUntilAReadingOrAFieldCheck) {
  order_closing();
  set_reachable(5, false);
  apply_command(AbortCommand{});
  advance_time(30s);
  EXPECT_EQ(add_tag(), "close_in_progress");
  apply_command(FieldCheckCommand{SubstationId{1}, to_feeders({4, 5})});
  EXPECT_EQ(add_tag(), "");
}

TEST_F(UnreadOrder, LeavesTheOutcomeOfItsRestoreUnknown) {
  order_closing();
  set_reachable(5, false);
  advance_time(30s);
  EXPECT_FALSE(find_answer(request_time));
  set_reachable(5, true);
  context.feeders[5].breaker.is_open = false;
  advance_time(100ms);
  EXPECT_TRUE(find_answer(request_time).value().is_accepted);
}

TEST_F(UnreadOrder, IsObeyedIfAFieldCheckFindsTheBreakerClosed) {
  order_closing();
  set_reachable(5, false);
  advance_time(30s);
  apply_command(FieldCheckCommand{SubstationId{1}, to_feeders({4})});
  advance_time(100ms);
  EXPECT_TRUE(find_answer(request_time).value().is_accepted);
}

TEST_F(UnreadOrder, KeepsARestoreWithinItsAmount) {
  order_closing({.mw = 2});
  set_reachable(5, false);
  advance_time(10s);
  EXPECT_TRUE(switched_feeders.empty());
}

TEST_F(UnreadOrder, CountsTowardAManualShed) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{4.5});
  advance_time(100ms);
  set_reachable(6, false);
  advance_time(10s);
  set_reachable(6, true);
  log_opening(6, request_time + 200ms, wire::CAUSE_OPERATOR);
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(7, 8));
  EXPECT_EQ(state.manual_shed().switched_count(), 3);
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(UnreadOrder, IsReplacedOnceItsBreakerIsReadClosed) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{1.5});
  advance_time(100ms);
  set_reachable(6, false);
  advance_time(10s);
  EXPECT_TRUE(switched_feeders.empty());
  context.feeders[6].is_known = true;
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(7));
}

TEST_F(UnreadOrder, IsNotRepeatedOnceTheOpeningIsKnownToBeExternal) {
  order_closing();
  stuck_feeders.clear();
  context.feeders[5].cause = wire::CAUSE_EXTERNAL;
  EXPECT_TRUE(get_switch_orders(state, context).empty());
  advance_time(10s);
  EXPECT_TRUE(switched_feeders.empty());
}

TEST_F(UnreadOrder, IsNotRepeatedOnceItsFeederIsProtected) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{1.5});
  advance_time(100ms);
  stuck_feeders.clear();
  context.feeders[6].is_blocked = true;
  EXPECT_TRUE(get_switch_orders(state, context).empty());
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(7));
  EXPECT_TRUE(state.manual_shed().failed_feeders().empty());
}

TEST_F(UnreadOrder, DoesNotSuspendAManualShedBeyondItsRestore) {
  apply_command(ManualShedCommand{3});
  order_closing();
  set_reachable(5, false);
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7));
}

TEST_F(UnreadOrder, CountsAgainstTheAmountIfAFieldCheckFindsItClosed) {
  order_closing({.mw = 2});
  set_reachable(5, false);
  advance_time(3s);
  apply_command(FieldCheckCommand{SubstationId{1}, to_feeders({4})});
  advance_time(10s);
  EXPECT_TRUE(switched_feeders.empty());
  EXPECT_EQ(state.restore().switched_count(), 1);
}

}  // namespace
}  // namespace zomara
