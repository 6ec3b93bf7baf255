#include <set>

#include <gmock/gmock.h>

#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Breaker i has rank i + 1, and the relay is that of breaker 1.
class BackupTripTest : public RelayFixture {
 protected:
  BackupTripTest() {
    config.options.backup_trip = true;
    restart_relay();
    run_steady_grid(1200ms);
  }

  /// A repeated reading would look like a frozen meter.
  void run_steady_grid(Duration duration) {
    for (; duration > 0s; duration -= sample_period) {
      frequency_hz = frequency_hz > 50 ? 49.9995 : 50.0005;
      run_for(sample_period);
    }
  }

  wire::TableSlice make_substation_slice() {
    wire::TableSlice slice = make_slice(++version);
    const wire::TableRow own_row = slice.rows(0);
    slice.clear_rows();
    for (std::uint32_t index = 0; index < breakers.size(); ++index) {
      wire::TableRow& row = *slice.add_rows() = own_row;
      row.set_feeder(first_feeder + index);
      row.mutable_positions(0)->set_rank(index + 1);
      row.mutable_positions(0)->set_preceding_mw(2.0F * static_cast<float>(index));
    }
    return slice;
  }

  void deliver_table(const wire::TableSlice& slice) {
    deliver_message(sign_slice(slice));
    run_steady_grid(100ms);
  }

  /// The amount is too small for the relay's own trace to contradict it.
  wire::Message make_round(std::uint32_t rank) const {
    wire::Message message;
    message.mutable_incident_summary()->set_sent_ns(to_nanoseconds(now.grid));
    wire::ShedRound& round = *message.mutable_incident_summary()->mutable_round();
    round.set_rank(rank);
    round.set_amount_mw(6);
    round.set_onset_ns(to_nanoseconds(now.grid - 100ms));
    round.set_issued_ns(to_nanoseconds(now.grid));
    round.set_expiry_ns(to_nanoseconds(now.grid + 60ms));
    return message;
  }

  /// Returns the indexes of the other breakers that `round` makes the relay trip.
  std::set<std::uint32_t> follow_round(const wire::Message& round) {
    backup_commands.clear();
    deliver_message(round);
    std::set<std::uint32_t> indexes;
    for (const BackupCommand& command : backup_commands) {
      indexes.insert(to_index(command.feeder) - first_feeder);
    }
    return indexes;
  }

  const ProtectionStatus& get_status() const { return reports.back().report.protection; }

  std::uint64_t version = 0;
};

TEST_F(BackupTripTest, TripsTheClosedNeighboursThatARoundCovers) {
  breakers[0].operation_count = 4;
  open_breaker(2);
  deliver_table(make_substation_slice());
  EXPECT_EQ(get_status().operable_breakers, 0b1011);
  EXPECT_THAT(follow_round(make_round(3)), ElementsAre(0));
  const BackupCommand command = backup_commands.at(0);
  EXPECT_EQ(command.relay, FeederId{own_feeder});
  EXPECT_EQ(command.evidence, BackupEvidence::checked_round);
  EXPECT_EQ(command.operation_count, 4);
  EXPECT_EQ(command.table_version, TableVersion{version});
  EXPECT_EQ(command.expiry, now.grid + 80ms);
  EXPECT_EQ(commands.size(), 1);
}

TEST_F(BackupTripTest, TripsOnlyItsOwnBreakerWithTheOptionOff) {
  config.options.backup_trip = false;
  restart_relay();
  run_steady_grid(1s);
  deliver_table(make_substation_slice());
  EXPECT_EQ(get_status().operable_breakers, 0b0010);
  EXPECT_THAT(follow_round(make_round(4)), IsEmpty());
  EXPECT_THAT(station_keys, IsEmpty());
}

TEST_F(BackupTripTest, RepeatsACommandTwiceAndThenReportsAStuckBreakerAsNotOperable) {
  deliver_table(make_substation_slice());
  deliver_message(make_round(1));
  run_steady_grid(100ms);
  EXPECT_EQ(backup_commands.size(), 3);
  EXPECT_EQ(get_status().commanded_breakers, 0b0001);
  run_steady_grid(sample_period);
  EXPECT_EQ(get_status().commanded_breakers, 0);
  EXPECT_EQ(get_status().operable_breakers, 0b1110);
  EXPECT_THAT(follow_round(make_round(1)), IsEmpty());
  run_steady_grid(10s);
  EXPECT_EQ(get_status().operable_breakers, 0b1111);
}

TEST_F(BackupTripTest, SkipsDisarmedBlockedShadowedAndUnsheddableFeeders) {
  const std::vector<std::function<void(wire::TableRow&)>> changes = {
      [](auto& row) { row.set_state(wire::FEEDER_DISARMED); },
      [](auto& row) { row.mutable_positions(0)->set_is_blocked(true); },
      [](auto& row) { row.mutable_positions(0)->set_is_shadowed(true); },
      [](auto& row) { row.set_is_unsheddable(true); }};
  for (const auto& change_row : changes) {
    restart_relay();
    run_steady_grid(1s);
    deliver_table(make_substation_slice());
    wire::TableSlice slice = make_substation_slice();
    change_row(*slice.mutable_rows(2));
    deliver_table(slice);
    EXPECT_THAT(follow_round(make_round(4)), ElementsAre(0, 3));
  }
}

TEST_F(BackupTripTest, SkipsAnUnknownBreakerAndAnExcludedFeeder) {
  unknown_breakers = 0b0001;
  deliver_table(make_substation_slice());
  wire::Message round = make_round(4);
  round.mutable_incident_summary()->add_excluded_feeders(first_feeder + 2);
  EXPECT_THAT(follow_round(round), ElementsAre(3));
}

TEST_F(BackupTripTest, TripsAReservedFeederUnlessItIsStuck) {
  deliver_table(make_substation_slice());
  wire::Message round = make_round(4);
  wire::IncidentSummary& summary = *round.mutable_incident_summary();
  summary.mutable_round()->set_reserved_mw(1000);
  summary.add_excluded_feeders(first_feeder + 2);
  summary.add_excluded_feeders(1);
  summary.add_stuck_feeders(first_feeder + 2);
  EXPECT_THAT(follow_round(round), ElementsAre(0, 3));
}

TEST_F(BackupTripTest, RelayInShadowModeTripsNoNeighbour) {
  wire::TableSlice slice = make_substation_slice();
  slice.mutable_rows(own_index)->mutable_positions(0)->set_is_shadowed(true);
  deliver_table(slice);
  EXPECT_EQ(get_status().operable_breakers & 0b1101, 0);
  EXPECT_THAT(follow_round(make_round(4)), IsEmpty());
}

TEST_F(BackupTripTest, TripsNoNeighbourOnAnExpiredTableOrRound) {
  deliver_table(make_substation_slice());
  const wire::Message round = make_round(4);
  run_steady_grid(60ms);
  EXPECT_THAT(follow_round(round), IsEmpty());
  run_steady_grid(28s);
  EXPECT_EQ(get_status().operable_breakers, 0);
  EXPECT_THAT(follow_round(make_round(4)), IsEmpty());
}

TEST_F(BackupTripTest, RefusesALargeRoundOnAQuietGrid) {
  deliver_table(make_substation_slice());
  run_steady_grid(3s);
  wire::Message round = make_round(4);
  round.mutable_incident_summary()->mutable_round()->set_amount_mw(150);
  EXPECT_THAT(follow_round(round), IsEmpty());
}

TEST_F(BackupTripTest, RelayThatCannotCheckARoundNeedsASecondAndWithASensorAlarmTripsNoNeighbour) {
  deliver_table(make_substation_slice());
  frequency_hz = std::nan("");
  run_for(sample_period);
  EXPECT_THAT(follow_round(make_round(1)), ElementsAre(0));
  EXPECT_EQ(backup_commands.at(0).evidence, BackupEvidence::unchecked_round);
  run_for(5s);
  ASSERT_NE(reports.back().report.alarms & wire::RELAY_ALARM_SENSOR, 0);
  EXPECT_THAT(follow_round(make_round(4)), IsEmpty());
}

TEST_F(BackupTripTest, ResetsItsWatchdogOnlyWithAFreshTableAndAValidSample) {
  const auto resets_watchdog = [&](double sample_hz) {
    advance_clock(sample_period);
    RelayOutput output;
    relay->handle_sample(now, {now.grid, sample_hz, 1, 2, breakers}, output);
    return output.resets_watchdog;
  };
  EXPECT_FALSE(resets_watchdog(50.001));
  deliver_table(make_substation_slice());
  EXPECT_TRUE(resets_watchdog(50.001));
  EXPECT_FALSE(resets_watchdog(std::nan("")));
}

TEST_F(BackupTripTest, AssemblesOneTableFromSlicesInEitherOrder) {
  for (const bool is_own_first : {true, false}) {
    restart_relay();
    run_steady_grid(1s);
    wire::TableSlice own = make_substation_slice();
    wire::TableSlice other = own;
    own.mutable_rows()->DeleteSubrange(2, 2);
    other.mutable_rows()->DeleteSubrange(0, 2);
    station_keys.clear();
    deliver_table(is_own_first ? own : other);
    EXPECT_EQ(get_status().operable_breakers, is_own_first ? 0b0011 : 0);
    deliver_table(is_own_first ? other : own);
    EXPECT_EQ(get_status().operable_breakers, 0b1111);
    ASSERT_EQ(station_keys.size(), 2);
    EXPECT_EQ(station_keys[is_own_first ? 1 : 0].topic, StationKey::first_slice_topic + 2);
  }
}

TEST_F(BackupTripTest, UsesNoRowWithAWrongSignatureOrOfAnotherTable) {
  wire::TableSlice other = make_substation_slice();
  other.mutable_rows()->DeleteSubrange(0, 2);
  deliver_table(other);
  wire::TableSlice own = make_substation_slice();
  other = own;
  own.mutable_rows()->DeleteSubrange(2, 2);
  other.mutable_rows()->DeleteSubrange(0, 2);
  deliver_table(own);
  wire::Message forged = sign_slice(other);
  forged.mutable_table_slice()->mutable_signature()->front() ^= 1;
  deliver_message(forged);
  run_steady_grid(100ms);
  EXPECT_EQ(get_status().operable_breakers, 0b0011);
  EXPECT_EQ(relay->get_counters().rejected_messages, 1);
}

TEST_F(BackupTripTest, FollowsARoundFromTheStationBusAndDoesNotPassItOn) {
  deliver_table(make_substation_slice());
  RelayOutput output;
  relay->handle_station_message(now, 1, make_round(2), output);
  EXPECT_TRUE(output.command);
  EXPECT_FALSE(output.station_key);
  run_steady_grid(sample_period);
  EXPECT_TRUE(get_status().is_connected);
}

TEST_F(BackupTripTest, KeepsItsRecordOfABackupTripUntilTheLogHasACommand) {
  deliver_table(make_substation_slice());
  deliver_message(make_round(1));
  run_steady_grid(60ms);
  open_breaker(0);
  run_steady_grid(sample_period);
  wire::LogRecord owners_record;
  owners_record.set_feeder(first_feeder);
  owners_record.set_reporter(first_feeder);
  owners_record.set_operation_count(1);
  acknowledge_record(owners_record);
  run_steady_grid(120ms);
  const wire::LogRecord record = list_sent_records().at(0);
  EXPECT_EQ(record.feeder(), first_feeder);
  EXPECT_EQ(record.reporter(), own_feeder);
  EXPECT_EQ(record.cause(), wire::CAUSE_ADAPTIVE);
  EXPECT_EQ(record.table_version(), version);
  EXPECT_EQ(record.reason().rank(), 1);

  wire::Message acknowledgement;
  wire::LogKey& key = *acknowledgement.mutable_log_acknowledgement()->add_keys();
  key.set_feeder(first_feeder);
  key.set_reporter(first_feeder + 2);
  key.set_operation_count(1);
  key.set_has_command(true);
  deliver_message(acknowledgement);
  messages.clear();
  run_steady_grid(2s);
  EXPECT_THAT(list_sent_records(), IsEmpty());
}

TEST_F(BackupTripTest, ClaimsNoOpeningThatItsCommandDoesNotExplain) {
  deliver_table(make_substation_slice());
  deliver_message(make_round(1));
  unexplained_openings = 0b0001;
  open_breaker(0);
  run_steady_grid(140ms);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_UNKNOWN);
}

TEST_F(BackupTripTest, ClosesItsBreakerAfterANeighboursTripButNotAfterAnExternalOne) {
  for (const bool is_external : {false, true}) {
    breakers[own_index].is_open = false;
    run_steady_grid(1s);
    messages.clear();
    commands.clear();
    unexplained_openings = is_external ? 0b0010 : 0;
    open_breaker(own_index);
    run_steady_grid(2s);
    const wire::LogRecord record = list_sent_records().back();
    EXPECT_EQ(record.cause(), is_external ? wire::CAUSE_EXTERNAL : wire::CAUSE_UNKNOWN);
    acknowledge_record(record);
    deliver_message(make_order(true, breakers[own_index].operation_count, now.grid));
    EXPECT_EQ(commands.empty(), is_external);
  }
}

}  // namespace
}  // namespace zomara
