#include "concentrator/facts/shed_ledger.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

/// Follows the first breaker of the first substation, which has rank 1.
class ShedLedgerTest : public testing::Test {
 protected:
  ShedLedgerTest() {
    auto slice = std::make_shared<wire::TableSlice>();
    slice->mutable_header()->add_orders()->set_order_id(order_id);
    wire::TableRow& row = *slice->add_rows();
    row.set_feeder(to_index(grid.substations[0].feeders[0]));
    row.set_state(wire::FEEDER_ARMED);
    row.set_load_mw(2);
    row.add_positions()->set_rank(1);
    ledger.add_rows(slice);
    armed_slice = slice;
    reading.set_reporters(1);
    reading.set_operable_breakers(1);
    report_for(100ms);
  }

  void report_for(Duration duration) {
    for (const GridTime end = now + duration; now < end;) {
      now += sample_period;
      reading.set_sample_index(to_sample_index(now));
      ledger.add_reading(now, reading);
    }
  }

  void send_round() {
    wire::IncidentSummary summary;
    summary.mutable_round()->set_order_id(order_id);
    summary.mutable_round()->set_rank(1);
    summary.mutable_round()->set_expiry_ns(to_nanoseconds(now + 60ms));
    ledger.add_round(now, summary);
  }

  LedgerEntry get_entry() const { return ledger.list_entries(now, order_id, 0).at(0); }

  static constexpr std::uint64_t order_id = 7;
  Grid grid = load_grid();
  ShedLedger ledger{grid, {}};
  GridTime now{100s};
  std::shared_ptr<const wire::TableSlice> armed_slice;
  wire::SubstationReading reading;
};

TEST_F(ShedLedgerTest, AFeederInARoundIsOpeningUntilItIsReadOpen) {
  EXPECT_EQ(get_entry().state, FeederState::available);
  send_round();
  report_for(60ms);
  EXPECT_EQ(get_entry().state, FeederState::opening);
  reading.set_open_breakers(1);
  report_for(20ms);
  EXPECT_EQ(get_entry().state, FeederState::open);
  EXPECT_THAT(ledger.list_entries(now, order_id, to_sample_index(now) + 1), testing::IsEmpty());
}

TEST_F(ShedLedgerTest, EntriesShowEachChangeThoughTheTimeIsTheSame) {
  EXPECT_FALSE(get_entry().is_missing);
  ledger.set_frame_index(to_sample_index(now) + 1);
  EXPECT_TRUE(get_entry().is_missing);
  send_round();
  EXPECT_EQ(get_entry().state, FeederState::opening);
  reading.set_open_breakers(1);
  reading.set_sample_index(to_sample_index(now) + 1);
  ledger.add_reading(now, reading);
  EXPECT_EQ(get_entry().state, FeederState::open);
}

TEST_F(ShedLedgerTest, AFeederInARoundCountsThoughATableDisarmsItBeforeItIsReadOpen) {
  send_round();
  now += 40ms;
  auto slice = std::make_shared<wire::TableSlice>();
  slice->mutable_header()->set_planned_ns(to_nanoseconds(now));
  slice->mutable_header()->add_orders()->set_order_id(order_id);
  wire::TableRow& row = *slice->add_rows();
  row.set_feeder(to_index(grid.substations[0].feeders[0]));
  row.add_positions()->set_rank(1);
  ledger.add_rows(slice);
  EXPECT_EQ(get_entry().state, FeederState::opening);
}

TEST_F(ShedLedgerTest, ASlowLinksFeederIsAvailableBetweenItsFrames) {
  ShedLedger slow_ledger(grid, {.link_kbit_s = 64});
  slow_ledger.add_rows(armed_slice);
  slow_ledger.add_reading(now, reading);
  EXPECT_EQ(slow_ledger.list_entries(now + 400ms, order_id, 0).at(0).state, FeederState::available);
  EXPECT_EQ(slow_ledger.list_entries(now + 600ms, order_id, 0).at(0).state, FeederState::late);
}

TEST_F(ShedLedgerTest, AnUnheardFeederIsLateAndThenSilent) {
  now += 200ms;
  EXPECT_EQ(get_entry().state, FeederState::late);
  now += 1s;
  EXPECT_EQ(get_entry().state, FeederState::silent);
  EXPECT_TRUE(get_entry().is_unread);
  EXPECT_FALSE(get_entry().was_in_round);
}

TEST_F(ShedLedgerTest, AFeederThatFallsSilentInARoundMayHaveOpened) {
  send_round();
  now += 500ms;
  EXPECT_EQ(get_entry().state, FeederState::silent);
  EXPECT_TRUE(get_entry().was_in_round);
}

TEST_F(ShedLedgerTest, ABreakerThatIgnoresItsCommandIsStuckThoughANeighbourListsIt) {
  send_round();
  reading.set_commanded_breakers(1);
  report_for(120ms);
  reading.set_commanded_breakers(0);
  report_for(100ms);
  EXPECT_EQ(get_entry().state, FeederState::stuck);
}

TEST_F(ShedLedgerTest, ARelayThatReceivesNoSummaryIsSilentThoughItReports) {
  ledger.set_summary_start(now);
  report_for(300ms);
  EXPECT_EQ(get_entry().state, FeederState::silent);
  reading.set_connected_breakers(1);
  report_for(20ms);
  EXPECT_EQ(get_entry().state, FeederState::available);
}

TEST_F(ShedLedgerTest, ARelayIsStoppedUntilItMaySizeALossOrNoMissedRoundApplies) {
  reading.set_reporters(2);
  reading.set_operable_breakers(0);
  report_for(280ms);
  EXPECT_EQ(get_entry().state, FeederState::late);
  reading.set_stopped_breakers(1);
  report_for(20ms);
  reading.set_stopped_breakers(0);
  report_for(480ms);
  EXPECT_EQ(get_entry().state, FeederState::silent);
  EXPECT_TRUE(get_entry().is_stopped);
  report_for(20ms);
  EXPECT_FALSE(get_entry().is_stopped);

  reading.set_stopped_breakers(1);
  reading.set_reporters(3);
  report_for(20ms);
  reading.set_stopped_breakers(0);
  report_for(600ms);
  EXPECT_EQ(get_entry().state, FeederState::silent);
  EXPECT_TRUE(get_entry().is_stopped);
  reading.set_operable_breakers(1);
  report_for(1s);
  EXPECT_EQ(get_entry().state, FeederState::available);
  EXPECT_TRUE(get_entry().is_stopped);
  report_for(240ms);
  EXPECT_FALSE(get_entry().is_stopped);
}

TEST_F(ShedLedgerTest, AnOperatorsOpeningIsNoPartOfTheCut) {
  reading.set_switched_breakers(1);
  reading.set_open_breakers(1);
  report_for(20ms);
  EXPECT_THAT(ledger.list_entries(now, order_id, 0), testing::IsEmpty());
}

TEST_F(ShedLedgerTest, AnOlderReadingDoesNotUndoAnOpening) {
  wire::SubstationReading older = reading;
  reading.set_open_breakers(1);
  report_for(20ms);
  ledger.add_reading(now, older);
  EXPECT_EQ(get_entry().state, FeederState::open);
}

TEST_F(ShedLedgerTest, ACommandThatIsReportedWithAnOldSampleIsNotStuck) {
  send_round();
  wire::SubstationReading lagging = reading;
  lagging.set_sample_index(to_sample_index(now - 80ms));
  lagging.set_commanded_breakers(1);
  ledger.add_reading(now, lagging);
  report_for(60ms);
  EXPECT_EQ(get_entry().state, FeederState::opening);
}

TEST_F(ShedLedgerTest, ACommandedFeederThatFallsSilentCountsAsOpenUntilItIsRead) {
  send_round();
  reading.set_commanded_breakers(1);
  report_for(20ms);
  const SampleIndex command_index = to_sample_index(now);
  now += 15s;
  EXPECT_EQ(get_entry().state, FeederState::open);
  EXPECT_THAT(ledger.list_entries(now, order_id, command_index + 10), testing::IsEmpty());
  reading.set_commanded_breakers(0);
  report_for(20ms);
  EXPECT_EQ(get_entry().state, FeederState::available);
}

TEST_F(ShedLedgerTest, AnUnheardFeederIsOverdueOnceItsFirstRoundHasExpired) {
  now += 200ms;
  send_round();
  now += 40ms;
  send_round();
  EXPECT_FALSE(get_entry().is_overdue);
  now += 40ms;
  EXPECT_EQ(get_entry().state, FeederState::pending);
  EXPECT_TRUE(get_entry().is_overdue);
}

TEST_F(ShedLedgerTest, AnOpeningThatACrewReclosesStillCountsTowardItsCut) {
  reading.set_open_breakers(1);
  report_for(20ms);
  reading.set_open_breakers(0);
  report_for(200ms);
  EXPECT_THAT(ledger.list_entries(now, order_id, 0),
              testing::ElementsAre(testing::Field(&LedgerEntry::state, FeederState::open),
                                   testing::Field(&LedgerEntry::state, FeederState::available)));
  EXPECT_THAT(ledger.list_entries(now, order_id, to_sample_index(now)), testing::SizeIs(1));
}

TEST_F(ShedLedgerTest, AnUnreadOpeningBelongsToTheFirstShedThatPassedItsRank) {
  now += 2s;
  send_round();
  const SampleIndex first_index = to_sample_index(now);
  now += 12s;
  send_round();
  reading.set_open_breakers(1);
  report_for(20ms);
  EXPECT_EQ(get_entry().opening_index, first_index);
}

TEST_F(ShedLedgerTest, ARelayThatIsHeardAgainCorrectsItsLoad) {
  reading.set_voltage_pu(1);
  reading.add_loads_mw(2);
  report_for(20ms);
  const double first_correction_mw = ledger.get_correction_mw(SubstationId{0});
  now += 11s;
  EXPECT_NEAR(get_entry().change_mw, 0.4, 0.01);
  reading.set_loads_mw(0, -1);
  report_for(20ms);
  EXPECT_EQ(get_entry().load_mw, -1);
  EXPECT_EQ(get_entry().change_mw, 0);
  EXPECT_EQ(ledger.get_correction_mw(SubstationId{0}) - first_correction_mw, 3);
}

}  // namespace
}  // namespace zomara
