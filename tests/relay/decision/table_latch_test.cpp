#include "relay/decision/table_latch.hpp"

#include <gtest/gtest.h>

#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};
constexpr MonotonicTime now{500s};

RelayTable make_table(Duration planned, float preceding_mw) {
  return {std::make_shared<wire::TableHeader>(make_synthetic_header(start_time + planned)),
          make_armed_row(0, 30, preceding_mw), now + 28s + planned};
}

class TableLatchTest : public testing::Test {
 protected:
  TableLatchTest() { offer_table(0s, 60); }

  /// Returns the `preceding_mw` of the latched table.
  double offer_table(Duration planned, float preceding_mw, std::optional<GridTime> onset = {}) {
    latch.set_table(make_table(planned, preceding_mw));
    latch.update_latch(onset);
    return latch.get_latched().row.positions(0).preceding_mw();
  }

  TableLatch latch;
};

TEST_F(TableLatchTest, TakesATablePlannedBeforeTheOnsetAndNoLaterOne) {
  EXPECT_EQ(offer_table(1s, 61, start_time + 1500ms), 61);
  EXPECT_EQ(offer_table(2s, 20, start_time + 1500ms), 61);
}

TEST(TableLatch, CountsAsOpenedOnlyARecentFallOfBothLowerRanksAndTheTotalLoad) {
  const auto measure_opened_mw = [](float preceding_fall_mw, float load_fall_mw, Duration age) {
    TableLatch latch;
    latch.set_table(make_table(0s, 60));
    for (const Duration planned : {Duration(1s), 1s + age}) {
      RelayTable table = make_table(planned, 60 - preceding_fall_mw);
      auto header = std::make_shared<wire::TableHeader>(*table.header);
      header->set_load_mw(header->load_mw() - load_fall_mw);
      table.header = header;
      latch.set_table(table);
    }
    return latch.get_opened_mw();
  };
  EXPECT_NEAR(measure_opened_mw(40, 40, 1s), 40, 1);
  EXPECT_NEAR(measure_opened_mw(40, 40, 300s), 0, 1);
  EXPECT_NEAR(measure_opened_mw(40, 0, 1s), 0, 1);
  EXPECT_NEAR(measure_opened_mw(4, 40, 1s), 4, 1);
}

TEST_F(TableLatchTest, KeepsItsAmountUntilATableAccountsForTheOpenings) {
  latch.add_shed_amount(start_time + 900ms, 30);
  latch.add_shed_amount(start_time + 950ms, 10);
  EXPECT_EQ(offer_table(1s, 45), 60);
  EXPECT_EQ(latch.get_shed_amount_mw(), 40);
  EXPECT_EQ(offer_table(4s, 20), 20);
  EXPECT_EQ(latch.get_shed_amount_mw(), 0);
}

TEST_F(TableLatchTest, NewerTableDoesNotExtendTheLatchedOne) {
  offer_table(27s, 20, start_time + 26s);
  EXPECT_TRUE(latch.get_latched().find_position(now + 28s - 1ns, 1));
  EXPECT_FALSE(latch.get_latched().find_position(now + 28s, 1));
}

TEST(RelayTable, HasNoPositionIfDisarmedBlockedOrInAnotherOrder) {
  EXPECT_FALSE(RelayTable().find_active_position(now, start_time));
  RelayTable table = make_table(0s, 60);
  EXPECT_EQ(table.find_position(now, 1).value().get_threshold_mw(), 61);
  EXPECT_FALSE(table.find_position(now, 2));
  table.row.set_state(wire::FEEDER_DISARMED);
  EXPECT_FALSE(table.find_position(now, 1));
  table.row.set_state(wire::FEEDER_SILENT);
  EXPECT_TRUE(table.find_position(now, 1));
  table.row.mutable_positions(0)->set_is_blocked(true);
  EXPECT_FALSE(table.find_position(now, 1));
}

TEST(RelayTable, UsesTheOrderThatWasActiveAtTheOnset) {
  RelayTable table = make_table(0s, 60);
  const auto header = std::make_shared<wire::TableHeader>(*table.header);
  wire::OrderHeader& order = *header->add_orders();
  order.set_order_id(2);
  order.set_activation_ns(to_nanoseconds(start_time + 5s));
  table.header = header;
  table.row.add_positions()->set_rank(7);
  EXPECT_EQ(table.find_active_position(now, start_time + 5s - 1ns).value().rank, 30);
  EXPECT_EQ(table.find_active_position(now, start_time + 5s).value().rank, 7);
}

}  // namespace
}  // namespace zomara
