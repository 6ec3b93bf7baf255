#include "relay/decision/table_latch.hpp"

#include <gtest/gtest.h>

#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

class TableLatchTest : public testing::Test {
 protected:
  TableLatchTest() { latch.set_table(make_header(1, 0s), make_row(0, 101), MonotonicTime(28s)); }

  /// A version planned after 170 MW has opened.
  void set_later_table(Duration elapsed) {
    wire::TableRow row = make_row(0, 101);
    row.mutable_positions(0)->set_preceding_mw(30);
    latch.set_table(make_header(2, elapsed), row, MonotonicTime(elapsed + 28s));
  }

  ArmedPosition get_position(Duration elapsed) const {
    return latch.find_position(MonotonicTime(elapsed)).value();
  }

  TableLatch latch;
};

TEST_F(TableLatchTest, IgnoresATablePlannedDuringTheIncident) {
  latch.begin_incident(start_time + 1s);
  set_later_table(2s);
  EXPECT_EQ(get_position(3s).version, TableVersion{1});
  EXPECT_EQ(get_position(3s).preceding_mw, 200);
}

TEST_F(TableLatchTest, ExpiresTheLatchedTable) {
  latch.begin_incident(start_time + 27s);
  EXPECT_TRUE(latch.find_position(MonotonicTime(27999ms)));
  EXPECT_FALSE(latch.find_position(MonotonicTime(28s)));
}

TEST_F(TableLatchTest, MovesOnlyToATableThatAccountsForTheCut) {
  latch.begin_incident(start_time + 25s);
  latch.record_cut(start_time + 25100ms, 170);
  set_later_table(25120ms);
  EXPECT_GT(get_position(29s).preceding_mw, 780);
  set_later_table(27s);
  EXPECT_EQ(get_position(29s).version, TableVersion{2});
  EXPECT_EQ(get_position(29s).preceding_mw, 200);
}

TEST_F(TableLatchTest, KeepsTheTableOfAFurtherLossOnceTheFirstHasExpired) {
  latch.begin_incident(start_time + 25s);
  latch.record_cut(start_time + 25100ms, 170);
  set_later_table(27s);
  latch.begin_further_loss(170);
  latch.record_cut(start_time + 27900ms, 190);
  EXPECT_EQ(get_position(27950ms).version, TableVersion{1});
  EXPECT_EQ(get_position(28s).version, TableVersion{2});
  EXPECT_EQ(get_position(28s).preceding_mw, 200);
  EXPECT_TRUE(get_position(28s).is_latched);
}

TEST_F(TableLatchTest, ResumesAfterAnExpiryOnlyOnATableThatArmsIt) {
  wire::TableRow row = make_row(0, 101);
  row.set_state(wire::FEEDER_SILENT);
  latch.set_table(make_header(2, 1s), row, MonotonicTime(29s));
  EXPECT_TRUE(latch.has_fresh_table(MonotonicTime(28500ms)));
  latch.set_table(make_header(3, 35s), row, MonotonicTime(63s));
  EXPECT_FALSE(latch.has_fresh_table(MonotonicTime(35s)));
  set_later_table(36s);
  EXPECT_TRUE(latch.has_fresh_table(MonotonicTime(36s)));
}

TEST_F(TableLatchTest, SubtractsAnEarlierCutFromATableThatPredatesIt) {
  latch.begin_incident(start_time + 1s);
  latch.record_cut(start_time + 2s, 170);
  latch.end_incident(170);
  latch.begin_incident(start_time + 15s);
  EXPECT_EQ(get_position(15s).preceding_mw, 30);
}

TEST_F(TableLatchTest, DoesNotSubtractTheCutOfAConnectedFleet) {
  latch.begin_incident(start_time + 1s);
  latch.record_cut(start_time + 2s, 170);
  latch.end_incident(0);
  latch.begin_incident(start_time + 15s);
  EXPECT_EQ(get_position(15s).preceding_mw, 200);
}

TEST_F(TableLatchTest, AdoptsAnOrderThatTheNewestTableOmits) {
  const auto header = make_header(9, 2s);
  header->mutable_orders(0)->set_order_id(2);
  latch.set_table(header, make_row(0, 5), MonotonicTime(30s));
  latch.begin_incident(start_time + 3s);
  EXPECT_EQ(get_position(3s).order_id, 2);
  latch.adopt_order(1);
  EXPECT_EQ(get_position(3s).order_id, 1);
  EXPECT_EQ(get_position(3s).preceding_mw, 200);
}

TEST_F(TableLatchTest, KeepsTheOrderOfTheOnsetUnlessAConcentratorNamesAnother) {
  const auto header = make_header(5, 0s);
  wire::OrderHeader& pending = *header->add_orders();
  pending.set_order_id(2);
  pending.set_version(6);
  pending.set_activation_ns(to_nanoseconds(start_time + 1020ms));
  wire::TableRow row = make_row(0, 101);
  row.add_positions()->set_rank(7);
  latch.set_table(header, row, MonotonicTime(28s));
  latch.begin_incident(start_time + 1s);
  EXPECT_EQ(get_position(2s).rank, 101);
  latch.adopt_order(2);
  EXPECT_EQ(get_position(2s).rank, 7);
  EXPECT_EQ(get_position(2s).version, TableVersion{6});
}

}  // namespace
}  // namespace zomara
