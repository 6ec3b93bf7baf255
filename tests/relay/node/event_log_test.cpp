#include <algorithm>
#include <set>

#include <gtest/gtest-spi.h>

#include "relay/log/breaker_log.hpp"
#include "relay/log/command_tracker.hpp"
#include "relay/node/relay_fixture.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

class EventLogTest : public RelayFixture {
 protected:
  /// Acts as the store for `duration`: commits and acknowledges each record. Returns the keys.
  std::set<std::pair<std::uint32_t, std::uint32_t>> commit_records(Duration duration) {
    std::set<std::pair<std::uint32_t, std::uint32_t>> keys;
    for (; duration > 0s; duration -= sample_period) {
      run_for(sample_period);
      const std::vector<wire::LogRecord> records = list_sent_records();
      messages.clear();
      for (const wire::LogRecord& record : records) {
        keys.emplace(record.feeder(), record.operation_count());
        acknowledge_record(record);
      }
    }
    return keys;
  }

  std::size_t count_stored_records() const {
    return std::ranges::count_if(
        disk, [](const auto& item) { return item.first.starts_with("opening/"); });
  }

  bool has_alarm(wire::RelayAlarm alarm) const {
    return (reports.back().report.alarms & alarm) != 0;
  }
};

TEST_F(EventLogTest, RecordsCauseTimesAndLoad) {
  run_until_trip();
  const GridTime command_time = now.grid;
  run_for(40ms);
  open_breaker(own_index);
  run_for(20ms);
  const wire::LogRecord record = list_sent_records().at(0);
  EXPECT_EQ(record.feeder(), own_feeder);
  EXPECT_EQ(record.operation_count(), 1);
  EXPECT_EQ(record.cause(), wire::CAUSE_FALLBACK);
  EXPECT_EQ(record.command_ns(), to_nanoseconds(command_time));
  EXPECT_EQ(record.opened_ns(), to_nanoseconds(now.grid));
  EXPECT_NEAR(record.load_mw(), 2, 0.001);
  EXPECT_EQ(list_sent_records().size(), 2) << "one copy for each concentrator";
}

TEST_F(EventLogTest, AttributesUncommandedOpeningToExternalCause) {
  open_breaker(own_index);
  run_for(20ms);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_EXTERNAL);
}

TEST_F(EventLogTest, ReportsNothingUntilSlowWriteCompletes) {
  disk_mode = DiskMode::stalled;
  open_breaker(own_index);
  run_for(sample_period);
  open_breaker(0);
  run_for(3s);
  EXPECT_FALSE(has_reported_opening(own_index));
  EXPECT_FALSE(has_reported_opening(0));
  EXPECT_FLOAT_EQ(reports.back().report.sampled_load_mw, 2);
  EXPECT_TRUE(has_alarm(wire::RELAY_ALARM_DISK));

  complete_write(true);
  EXPECT_TRUE(has_reported_opening(own_index));
  EXPECT_FALSE(has_reported_opening(0)) << "its record is in the second write";
  complete_write(true);
  run_for(20ms);
  EXPECT_TRUE(has_reported_opening(0));
  EXPECT_EQ(reports.back().report.breaker, breakers[own_index]);
  EXPECT_FALSE(has_alarm(wire::RELAY_ALARM_DISK));
}

TEST_F(EventLogTest, IsLoggingOnlyBrieflyIfTheDiskOrTheStoreFails) {
  EXPECT_FALSE(relay->is_logging(now));
  disk_mode = DiskMode::stalled;
  open_breaker(own_index);
  run_for(1s);
  EXPECT_TRUE(relay->is_logging(now));
  run_for(2s);
  EXPECT_FALSE(relay->is_logging(now));
  complete_write(true);
  EXPECT_TRUE(relay->is_logging(now));
  run_for(1s);
  EXPECT_FALSE(relay->is_logging(now));
}

TEST_F(EventLogTest, RetriesOnFullDiskAndReportsNothingMeanwhile) {
  disk_mode = DiskMode::full;
  open_breaker(own_index);
  run_for(2s);
  EXPECT_FALSE(has_reported_opening(own_index));
  EXPECT_TRUE(has_alarm(wire::RELAY_ALARM_DISK));
  EXPECT_EQ(relay->get_counters().failed_writes, 10);
  disk_mode = DiskMode::working;
  run_for(200ms);
  EXPECT_TRUE(has_reported_opening(own_index));
}

TEST_F(EventLogTest, LogsAnOpeningWithItsDetailsOnlyOnceItsCounterIsSaved) {
  run_until_trip();
  open_breaker(own_index);
  unsaved_counters = 1U << own_index;
  const GridTime opening_time = now.grid + sample_period;
  run_for(2s);
  EXPECT_EQ(write_count, 0);
  EXPECT_FALSE(has_reported_opening(own_index));
  unsaved_counters = 0;
  run_for(sample_period);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_FALLBACK);
  EXPECT_EQ(list_sent_records().at(0).opened_ns(), to_nanoseconds(opening_time));
}

TEST_F(EventLogTest, CountThatWasRolledBackNamesOnlyTheNextOpening) {
  open_breaker(own_index);
  open_breaker(0);
  unsaved_counters = 1U << own_index | 1U;
  run_for(2s);
  breakers.assign(breakers.size(), {});
  unsaved_counters = 0;
  EXPECT_TRUE(commit_records(2s).empty());
  EXPECT_EQ(reports.back().report.breaker, BreakerState{});
  open_breaker(own_index);
  run_for(sample_period);
  EXPECT_EQ(list_sent_records().at(0).opened_ns(), to_nanoseconds(now.grid));
}

TEST_F(EventLogTest, DiskFaultDoesNotDelayTrip) {
  std::set<Duration> trip_delays;
  for (const DiskMode mode : {DiskMode::working, DiskMode::full, DiskMode::stalled}) {
    disk_mode = mode;
    restart_relay();
    open_breaker(0);
    run_for(1s);
    const GridTime start = now.grid;
    run_until_trip();
    ASSERT_FALSE(commands.empty());
    trip_delays.insert(now.grid - start);
  }
  EXPECT_EQ(trip_delays.size(), 1);
}

TEST_F(EventLogTest, ResendsOwnRecordAfterNeighbourRecordIsCommitted) {
  open_breaker(own_index);
  run_for(20ms);
  wire::LogRecord record = list_sent_records().at(0);
  record.set_reporter(own_feeder + 1);
  acknowledge_record(record);
  messages.clear();
  EXPECT_EQ(commit_records(1s).size(), 1);
}

TEST_F(EventLogTest, NeighboursLogInRingOrder) {
  open_breaker(0);
  open_breaker(2);
  run_for(200ms);
  EXPECT_TRUE(has_reported_opening(0));
  const auto count_sent_records = [&](std::uint32_t index) {
    return std::ranges::count(list_sent_records(), first_feeder + index, &wire::LogRecord::feeder);
  };
  EXPECT_EQ(count_sent_records(2), 0);
  const wire::LogRecord record = list_sent_records().at(0);
  EXPECT_EQ(record.reporter(), own_feeder);
  EXPECT_EQ(record.cause(), wire::CAUSE_UNKNOWN);
  EXPECT_TRUE(record.has_opened_ns());
  EXPECT_FALSE(record.has_load_mw());
  run_for(500ms);
  EXPECT_GT(count_sent_records(2), 0);
  EXPECT_EQ(write_count, 1) << "both records share one sync";
}

TEST_F(EventLogTest, NeighbourReportsThePositionWithItsRecord) {
  disk_mode = DiskMode::stalled;
  open_breaker(0);
  run_for(200ms);
  messages.clear();
  complete_write(true);
  const auto shows_opening = [](const OutgoingMessage& item) {
    return item.message->relay_status().open_mask() == 1;
  };
  EXPECT_EQ(std::ranges::count_if(messages, shows_opening), 2);
}

TEST_F(EventLogTest, NeighbourDoesNotLogCommittedOpening) {
  open_breaker(0);
  run_for(60ms);
  wire::LogRecord record;
  record.set_feeder(first_feeder);
  record.set_reporter(first_feeder);
  record.set_operation_count(1);
  acknowledge_record(record);
  run_for(2s);
  EXPECT_EQ(write_count, 0);
  EXPECT_TRUE(list_sent_records().empty());
  EXPECT_TRUE(has_reported_opening(0));
}

TEST_F(EventLogTest, RecoversLongHistoryOnEmptyDiskWithBoundedStorage) {
  breakers[own_index].operation_count = 1000;
  restart_relay();
  run_for(5s);
  EXPECT_EQ(count_stored_records(), 16);
  EXPECT_FALSE(reports.back().report.breaker);
  EXPECT_EQ(commit_records(10s + BreakerLog::max_cleanup_delay).size(), 1000);
  EXPECT_EQ(count_stored_records(), 0);
  EXPECT_EQ(reports.back().report.breaker, breakers[own_index]);
}

TEST_F(EventLogTest, RecoversOnlyOpeningsAfterOldDisk) {
  open_breaker(own_index);
  commit_records(BreakerLog::max_cleanup_delay);
  const DiskContents old_disk = disk;
  open_breaker(own_index);
  run_for(1s);
  disk = old_disk;
  restart_relay();
  EXPECT_THAT(commit_records(1s), testing::ElementsAre(std::pair(own_feeder, 2U)));
}

TEST_F(EventLogTest, ReplacesCorruptRecord) {
  open_breaker(own_index);
  run_for(20ms);
  disk.at("opening/11/1") = "\xff\xff";
  restart_relay();
  EXPECT_EQ(commit_records(1s).size(), 1);
}

class InheritedTripTest : public EventLogTest {
 protected:
  InheritedTripTest() {
    run_until_trip();
    add_inherited_trip(commands.back(), disk);
  }

  wire::OpeningCause get_logged_cause() {
    run_for(100ms);
    return list_sent_records().at(0).cause();
  }
};

TEST_F(InheritedTripTest, OpeningKeepsItsCauseIfItsRelayDiesBeforeTheWrite) {
  disk_mode = DiskMode::stalled;
  open_breaker(own_index);
  run_for(sample_period);
  disk_mode = DiskMode::working;
  restart_relay();
  EXPECT_EQ(get_logged_cause(), wire::CAUSE_FALLBACK);
}

TEST_F(InheritedTripTest, OpeningKeepsItsCauseIfItsRelayRestartsBeforeTheContactsPart) {
  restart_relay();
  run_for(sample_period);
  open_breaker(own_index);
  EXPECT_EQ(get_logged_cause(), wire::CAUSE_FALLBACK);
}

TEST_F(InheritedTripTest, ClaimsNoUnexplainedOpening) {
  open_breaker(own_index);
  unexplained_openings = 1U << own_index;
  restart_relay();
  EXPECT_EQ(get_logged_cause(), wire::CAUSE_UNKNOWN);
}

TEST_F(InheritedTripTest, ClaimsNoLaterOpening) {
  open_breaker(own_index);
  open_breaker(own_index);
  restart_relay();
  run_for(100ms);
  ASSERT_FALSE(list_sent_records().empty());
  for (const wire::LogRecord& record : list_sent_records()) {
    EXPECT_EQ(record.cause(), wire::CAUSE_UNKNOWN);
  }
}

using KnownIssueEventLog = EventLogTest;

// A restart of the host also erases the process bus, so the relay inherits no trip.
TEST_F(KnownIssueEventLog, OpeningKeepsItsCauseIfItsHostLosesPowerBeforeTheWrite) {
  run_until_trip();
  open_breaker(own_index);
  restart_relay();
  run_for(100ms);
  const wire::LogRecord record = list_sent_records().at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record.cause(), wire::CAUSE_FALLBACK), "");
}

TEST_F(EventLogTest, EveryUnacknowledgedOpeningKeepsItsTime) {
  constexpr std::uint32_t opening_count = 3 * BreakerLog::max_entry_count;
  for (std::uint32_t index = 0; index < opening_count; ++index) {
    open_breaker(own_index);
    run_for(sample_period);
    messages.clear();
  }
  restart_relay();
  run_for(1s);
  EXPECT_TRUE(has_reported_opening(own_index));
  std::set<std::uint32_t> timed_counts;
  for (int round = 0; round < 8; ++round) {
    messages.clear();
    run_for(BreakerLog::max_resend_interval);
    for (const wire::LogRecord& record : list_sent_records()) {
      EXPECT_LE(record.operation_count(), (round + 1) * BreakerLog::max_entry_count);
      acknowledge_record(record);
      if (record.has_opened_ns()) {
        timed_counts.insert(record.operation_count());
      }
    }
  }
  EXPECT_EQ(timed_counts.size(), opening_count);
  run_for(BreakerLog::max_cleanup_delay);
  EXPECT_EQ(count_stored_records(), 0);
}

TEST_F(EventLogTest, RefusesUnknownDiskFormat) {
  disk["format"] = "2";
  EXPECT_INPUT_ERROR(restart_relay(), "format version 2, expected 1");
}

TEST_F(EventLogTest, RaisesAlarmForStuckBreakerAndLogsNothing) {
  run_until_trip();
  run_for(1s);
  EXPECT_TRUE(has_alarm(wire::RELAY_ALARM_BREAKER_STUCK));
  EXPECT_FALSE(has_reported_opening(own_index));
}

enum class CrashStep : std::uint8_t {
  commanded,
  opened,
  write_started,
  write_durable,
  sent,
  acknowledged
};

/// The parameters are the last step before the crash, and whether the disk is lost with it.
class CrashTest : public EventLogTest,
                  public testing::WithParamInterface<std::tuple<CrashStep, bool>> {
 protected:
  void run_through_step(CrashStep step) {
    disk_mode = DiskMode::stalled;
    run_until_trip();
    if (step >= CrashStep::opened) {
      open_breaker(own_index);
    }
    if (step >= CrashStep::write_started) {
      run_for(sample_period);
    }
    if (step >= CrashStep::write_durable) {
      apply_write(write_in_flight.value(), disk);
    }
    EXPECT_FALSE(has_reported_opening(own_index));
    if (step >= CrashStep::sent) {
      complete_write(true);
    }
    if (step >= CrashStep::acknowledged) {
      acknowledge_record(list_sent_records().at(0));
    }
    disk_mode = DiskMode::working;
  }
};

TEST_P(CrashTest, LogsOpeningUnderOneKey) {
  const auto [step, is_disk_lost] = GetParam();
  run_through_step(step);
  if (is_disk_lost) {
    disk.clear();
  }
  restart_relay();
  run_for(sample_period);
  if (step == CrashStep::commanded) {
    open_breaker(own_index);
    run_for(sample_period);
  }
  const bool has_details = step >= CrashStep::write_durable && !is_disk_lost;
  EXPECT_EQ(list_sent_records().at(0).cause(),
            has_details ? wire::CAUSE_FALLBACK : wire::CAUSE_UNKNOWN);
  EXPECT_EQ(count_stored_records(), 1);
  EXPECT_THAT(commit_records(BreakerLog::max_cleanup_delay),
              testing::ElementsAre(std::pair(own_feeder, 1U)));
  restart_relay();
  EXPECT_TRUE(commit_records(2s).empty());
}

INSTANTIATE_TEST_SUITE_P(EachStep, CrashTest,
                         testing::Combine(testing::Values(CrashStep::commanded, CrashStep::opened,
                                                          CrashStep::write_started,
                                                          CrashStep::write_durable, CrashStep::sent,
                                                          CrashStep::acknowledged),
                                          testing::Bool()));

TEST_F(RelayFixture, RecordFromAnEarlierProcessIsReportedOnlyOnceItIsWrittenAgain) {
  run_for(100ms);
  disk_mode = DiskMode::stalled;
  open_breaker(own_index);
  run_for(100ms);
  apply_write(write_in_flight.value(), disk);  // It is readable, but was never synced.
  restart_relay();
  run_for(1s);
  EXPECT_FALSE(has_reported_opening(own_index));
  complete_write(true);
  EXPECT_TRUE(list_sent_records().at(0).has_opened_ns());
}

}  // namespace
}  // namespace zomara
