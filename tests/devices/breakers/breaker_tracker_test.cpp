#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "devices/breakers/breaker_tracker.hpp"
#include "devices/breakers/contact_debouncer.hpp"
#include "devices/breakers/counter_file.hpp"
#include "devices/breakers/trip_queue_monitor.hpp"

namespace zomara {
namespace {

struct BreakerTrackerTest : testing::Test {
  void poll_for(Duration duration, bool is_open, std::optional<std::uint16_t> counter = {}) {
    for (const GridTime end = now + duration; now < end;) {
      run_for(sample_period);
      tracker.add_reading(now, {is_open, counter});
    }
  }

  /// Delivers samples of `load_mw`, and no poll.
  void run_for(Duration duration) {
    for (const GridTime end = now + duration; now < end;) {
      tracker.add_measurement(now += sample_period, {50, 1, load_mw});
    }
  }

  /// Delivers each of `loads_mw` for `duration`, and no poll.
  void run_loads(const std::vector<double>& loads_mw, Duration duration = 1s) {
    for (const double mw : loads_mw) {
      load_mw = mw;
      run_for(duration);
    }
  }

  void save_record() {
    disk = format_counter_file({{FeederId{3}, tracker.get_record()}});
    tracker.mark_saved(tracker.get_record());
  }

  void restart_tracker() {
    tracker = BreakerTracker(
        disk.empty() ? CounterRecord() : parse_counter_file(disk, "disk").at(FeederId{3}), peak_mw);
  }

  BreakerStatus get_status() const { return tracker.get_status(now, now); }

  bool accepts_close(bool may_close_unobserved = false) const {
    return tracker.accepts_command(now, {.operation = BreakerOperation::close,
                                         .operation_count = 1,
                                         .expiry = now,
                                         .may_close_unobserved = may_close_unobserved});
  }

  static constexpr double peak_mw = 3;
  GridTime now{1000s};
  double load_mw = std::nan("");  ///< NaN while the stream is down.
  BreakerTracker tracker{CounterRecord(), peak_mw};
  std::string disk;
};

TEST_F(BreakerTrackerTest, ShowsAnOpeningAtOnceAndAClosingOnceSaved) {
  tracker.confirm_state({});
  poll_for(20ms, true);
  EXPECT_EQ(get_status(), (BreakerStatus{{1, true}, false, true}));
  save_record();
  poll_for(20ms, false);
  EXPECT_EQ(get_status(), (BreakerStatus{{1, true}, true, false}));
  save_record();
  EXPECT_EQ(get_status(), (BreakerStatus{{1, false}}));
}

TEST_F(BreakerTrackerTest, GivesADelayedSampleThePositionOfItsOwnTime) {
  poll_for(100ms, false);
  poll_for(20ms, true);
  EXPECT_FALSE(tracker.get_status(now - 20ms, now).state.is_open);
  EXPECT_TRUE(get_status().state.is_open);
}

TEST_F(BreakerTrackerTest, IsUnknownUntilConfirmedAndWhileUnread) {
  poll_for(20ms, false);
  EXPECT_FALSE(get_status().is_known);
  tracker.confirm_state({});
  EXPECT_TRUE(get_status().is_known);
  now += 520ms;
  EXPECT_FALSE(get_status().is_known);
}

TEST_F(BreakerTrackerTest, TripsWithoutDiskOrNetworkButRefusesStaleCommands) {
  poll_for(20ms, false);
  EXPECT_TRUE(tracker.accepts_command(now, {.expiry = now}));
  EXPECT_FALSE(tracker.accepts_command(now, {.expiry = now - 1ms}));
  EXPECT_FALSE(tracker.accepts_command(now, {.operation_count = 1, .expiry = now}));
  poll_for(20ms, true);
  const BreakerCommand close{
      .operation = BreakerOperation::close, .operation_count = 1, .expiry = now};
  tracker.confirm_state({});
  EXPECT_FALSE(tracker.accepts_command(now, close));
  save_record();
  EXPECT_TRUE(tracker.accepts_command(now, close));
}

// The breaker moves at most once between two states that the fleet records.
TEST_F(BreakerTrackerTest, CountsEachOpeningOnceThroughCrashesAndOldOrEmptyDisks) {
  std::mt19937 random(1);
  const auto draw_boolean = [&] { return random() % 2 == 0; };
  BreakerState truth;
  std::vector<std::string> backups = {""};
  for (int round = 0; round < 2000; ++round) {
    const BreakerState fleet_state = truth;
    const std::uint32_t movement_step = random() % 5;
    for (std::uint32_t step = 0; step < 4; ++step) {
      if (step == movement_step) {
        truth = {truth.operation_count + (truth.is_open ? 0 : 1), !truth.is_open};
      }
      if (draw_boolean()) {
        disk = draw_boolean() ? disk : backups[random() % backups.size()];
        restart_tracker();
      }
      if (draw_boolean()) {
        tracker.confirm_state(fleet_state);
      }
      poll_for(20ms, truth.is_open);
      if (draw_boolean()) {
        save_record();
      }
    }
    tracker.confirm_state(fleet_state);
    save_record();
    backups.push_back(disk);
    ASSERT_EQ(get_status(), BreakerStatus{truth}) << round;
  }
}

TEST_F(BreakerTrackerTest, DeviceCounterAddsOnlyOpeningsThatNoPollSaw) {
  tracker.confirm_state({});
  poll_for(1s, false, 65534);
  poll_for(100ms, false, 65535);  // The counter leads the contacts.
  poll_for(1s, true, 65535);
  poll_for(1s, false, 65535);
  poll_for(2s, true, 65535);  // The counter lags them, and wraps.
  poll_for(1s, true, 0);
  save_record();
  EXPECT_EQ(get_status().state, (BreakerState{2, true}));
  restart_tracker();
  tracker.confirm_state({2, true});
  poll_for(1s, false, 3);
  poll_for(1s, false, 0);  // The counter is reset.
  save_record();
  EXPECT_EQ(get_status().state, (BreakerState{5, false}));
}

TEST_F(BreakerTrackerTest, OpeningAfterAResetOrReplacedCounterGetsANewCount) {
  for (const int new_counter : {0, 3, 9000}) {
    restart_tracker();
    tracker.confirm_state({5, false});
    poll_for(1s, false, 57);
    poll_for(1s, false, new_counter);
    poll_for(1s, true, new_counter + 1);
    poll_for(5s, true, new_counter + 1);
    EXPECT_EQ(get_status().state, (BreakerState{6, true})) << new_counter;
  }
}

struct PendingCommandTest : BreakerTrackerTest {
  void start_tracker(bool is_open) {
    tracker.confirm_state({});
    tracker.inherit_observation(now, true, false);
    poll_for(1s, is_open, 0);
    save_record();
  }

  /// Registers a command to leave the present position.
  BreakerCommand add_command() {
    const BreakerState state = get_status().state;
    const BreakerCommand command{
        .operation = state.is_open ? BreakerOperation::close : BreakerOperation::open,
        .operation_count = state.operation_count,
        .expiry = now + 80ms};
    tracker.add_command(now, command);
    return command;
  }

  /// Registers a command, and writes it with `result`.
  BreakerCommand write_command(WriteResult result = WriteResult::acknowledged) {
    const BreakerCommand command = add_command();
    tracker.set_write_result(now, WriteResult::unanswered);
    tracker.set_write_result(now, result);
    return command;
  }

  void write_manual_trip() {
    tracker.add_command(now, {.mode = TripMode::operator_command, .expiry = now + 100ms});
    tracker.set_write_result(now, WriteResult::unanswered);
  }

  /// Returns whether a manual trip explains an opening that stops the load after `delay`.
  bool read_opening_after_manual_trip(Duration delay) {
    disk.clear();
    restart_tracker();
    tracker.set_breaker_times({});
    load_mw = 2;
    start_tracker(false);
    write_manual_trip();
    run_for(delay);
    run_loads({0}, 100ms);
    return read_opening();
  }

  /// Returns whether a command explains the opening that the next polls show.
  bool read_opening() {
    const std::uint32_t count = tracker.get_record().movement_count;
    poll_for(1s, true, 1);
    EXPECT_EQ(tracker.get_record().movement_count, count + 1);
    return tracker.get_record().is_opening_explained;
  }
};

TEST_F(PendingCommandTest, RepeatedCloseGetsOnePulse) {
  start_tracker(true);
  ASSERT_TRUE(tracker.accepts_command(now, add_command()));
  tracker.set_write_result(now, WriteResult::acknowledged);
  for (int count = 0; count < 50; ++count) {
    poll_for(200ms, true, 0);
    ASSERT_FALSE(tracker.accepts_command(now, add_command()));
  }
  poll_for(3s, true, 0);
  EXPECT_TRUE(tracker.accepts_command(now, add_command()));
  poll_for(20ms, true, 1);
  EXPECT_FALSE(tracker.accepts_command(now, add_command()));
}

TEST_F(PendingCommandTest, UnansweredCloseIsUnknownUntilReadAfterItsTravelAndContactDelay) {
  start_tracker(true);
  add_command();
  tracker.set_write_result(now, WriteResult::unanswered);
  EXPECT_FALSE(get_status().is_known);
  now += 5s;
  poll_for(800ms, true, 0);
  EXPECT_FALSE(get_status().is_known);
  poll_for(100ms, true, 0);
  EXPECT_TRUE(get_status().is_known);
}

TEST_F(PendingCommandTest, LateContactsDoNotShowAClosingAsFailed) {
  tracker.confirm_state({});
  poll_for(1s, false);
  poll_for(1s, true);
  save_record();
  write_command();
  for (Duration delay = 0s; delay < 100ms + device_timeout; delay += sample_period) {
    poll_for(sample_period, true);
    ASSERT_FALSE(get_status().is_known) << delay / 1ms;
    ASSERT_FALSE(tracker.get_record().is_unobserved);
  }
  poll_for(sample_period, false);
  save_record();
  EXPECT_EQ(get_status(), (BreakerStatus{{1, false}}));
}

TEST_F(PendingCommandTest, TripWaitsOnlyForADeviceThatKeepsResponding) {
  start_tracker(false);
  const BreakerCommand command = add_command();
  for (int count = 0; count < 5; ++count) {
    tracker.add_response(now += 150ms);
    EXPECT_TRUE(tracker.accepts_command(now, command));
    EXPECT_FALSE(get_status().is_known);
  }
  EXPECT_FALSE(tracker.accepts_command(now + 600ms, command));
}

TEST_F(PendingCommandTest, BreakerWithUnusableInputsGetsNoTripUntilItIsReadAgain) {
  load_mw = 2;
  start_tracker(false);
  run_for(device_timeout);
  EXPECT_TRUE(tracker.accepts_command(now, {.expiry = now}));
  run_for(sample_period);
  EXPECT_FALSE(tracker.accepts_command(now, {.expiry = now}));
  poll_for(sample_period, false, 0);
  EXPECT_TRUE(tracker.accepts_command(now, {.expiry = now}));
}

TEST_F(PendingCommandTest, PromptOpeningIsExplainedAcrossARestart) {
  start_tracker(false);
  write_command();
  poll_for(60ms, false, 0);
  EXPECT_TRUE(read_opening());
  EXPECT_TRUE(tracker.is_opening_timed());
  save_record();
  restart_tracker();
  EXPECT_TRUE(tracker.get_record().is_opening_explained);
}

TEST_F(PendingCommandTest, OpeningInAnOutageIsExplainedOnlyIfTheLoadStoppedAfterAWrite) {
  for (const WriteResult result :
       {WriteResult::unsent, WriteResult::unanswered, WriteResult::acknowledged}) {
    for (const Duration delay : {80ms, 2000ms}) {
      for (const double flowing_mw : {2.0, std::nan("")}) {
        disk.clear();
        restart_tracker();
        load_mw = flowing_mw;
        start_tracker(false);
        write_command(result);
        run_for(delay);
        EXPECT_FALSE(get_status().is_known);
        load_mw *= 0;
        run_for(20s);
        const bool is_shown_by_load =
            result != WriteResult::unsent && delay == 80ms && flowing_mw == 2;
        EXPECT_EQ(tracker.is_interrupted(), is_shown_by_load);
        EXPECT_EQ(read_opening(), is_shown_by_load);
        EXPECT_EQ(tracker.is_opening_timed(), is_shown_by_load);
      }
    }
  }
}

TEST_F(PendingCommandTest, TripExplainsNoOpeningThatPrecededIt) {
  load_mw = 2;
  start_tracker(false);
  load_mw = 0;
  run_for(100ms);
  write_command();
  EXPECT_FALSE(read_opening());
}

TEST_F(PendingCommandTest, TripAtTheEndOfAnOutageExplainsNoOpening) {
  start_tracker(false);
  write_command();
  run_for(4s);
  write_command();
  EXPECT_FALSE(read_opening());
}

TEST_F(PendingCommandTest, ClosedContactIsUnknownAfterATripHasInterruptedTheLoad) {
  load_mw = 2;
  start_tracker(false);
  write_command();
  poll_for(60ms, false, 0);
  load_mw = 0;
  poll_for(400ms, false, 0);
  EXPECT_FALSE(get_status().is_known);
  EXPECT_TRUE(read_opening());
  EXPECT_TRUE(tracker.is_opening_timed());
}

TEST_F(PendingCommandTest, LoadThatStopsInAGapOfTheSamplesDoesNotDateAnOpening) {
  load_mw = 2;
  start_tracker(false);
  write_command();
  load_mw = std::nan("");
  poll_for(120ms, false, 0);
  load_mw = 0;
  poll_for(200ms, false, 0);
  EXPECT_TRUE(read_opening());
  EXPECT_FALSE(tracker.is_opening_timed());
}

TEST_F(PendingCommandTest, SuccessorExplainsATripThatItWroteBeforeItsFirstPollAndSample) {
  for (const bool was_known : {true, false}) {
    restart_tracker();
    tracker.confirm_state({});
    tracker.inherit_observation(now - 60ms, was_known, false);
    EXPECT_EQ(tracker.accepts_command(now, {.expiry = now}), was_known);
    write_command();
    run_for(60ms);
    EXPECT_EQ(read_opening(), was_known);
    EXPECT_FALSE(accepts_close()) << "nothing showed it closed after the write";
  }
}

TEST_F(PendingCommandTest, IsInterruptedFromTheSampleThatShowsATripUntilItCloses) {
  load_mw = 2;
  start_tracker(false);
  write_command();
  run_for(60ms);
  EXPECT_FALSE(tracker.is_interrupted());
  load_mw = 0;
  run_for(sample_period);
  EXPECT_TRUE(tracker.is_interrupted());
  EXPECT_EQ(get_status().state, BreakerState{});
  poll_for(sample_period, true, 1);
  EXPECT_TRUE(tracker.is_interrupted());
  poll_for(1s, false, 1);
  EXPECT_FALSE(tracker.is_interrupted());
}

TEST_F(PendingCommandTest, SuccessorExplainsAnOpeningAndEndsThePulse) {
  start_tracker(false);
  const BreakerCommand command = write_command();
  run_for(60ms);
  restart_tracker();
  tracker.inherit_command(now, command);
  EXPECT_THAT(tracker.get_record().is_coil_on, testing::ElementsAre(true, false));
  EXPECT_TRUE(read_opening());
  run_for(10s);
  restart_tracker();
  tracker.inherit_command(now, command);
  EXPECT_THAT(tracker.get_record().is_coil_on, testing::Each(false));
  EXPECT_FALSE(read_opening());
}

TEST_F(PendingCommandTest, CloseLockoutOutlastsAFailoverAndARestart) {
  for (const bool is_saved : {false, true}) {
    disk.clear();
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, false);
    poll_for(1s, true);
    save_record();
    const BreakerCommand command = write_command();
    if (is_saved) {
      save_record();
    }
    poll_for(5s, true);
    restart_tracker();
    tracker.confirm_state({1, true});
    if (!is_saved) {
      tracker.inherit_command(now, command);
    }
    poll_for(5s, true);
    EXPECT_FALSE(tracker.accepts_command(now, add_command()));
    EXPECT_FALSE(accepts_close(true));
    poll_for(600s, true);
    EXPECT_FALSE(accepts_close());
    EXPECT_TRUE(accepts_close(true));
  }
}

TEST_F(BreakerTrackerTest, SavesItsCoilsAndReadsAFileWithoutThem) {
  tracker.set_coil_state(BreakerOperation::close, true);
  save_record();
  restart_tracker();
  EXPECT_THAT(tracker.get_record().is_coil_on, testing::ElementsAre(false, true));
  disk = "format_version,feeder_index,movement_count,baseline_counter,baseline_count\n1,3,5,9,3\n";
  restart_tracker();
  EXPECT_EQ(tracker.get_record(), (CounterRecord{5, CounterBaseline{9, 3}}));
}

TEST_F(BreakerTrackerTest, OpenContactIsNoOpeningWhileLoadFlows) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  poll_for(5s, true);
  EXPECT_FALSE(get_status().is_known);
  poll_for(1s, false);
  EXPECT_EQ(get_status(), BreakerStatus{});
  poll_for(40ms, true);  // Samples are later than polls.
  EXPECT_TRUE(get_status().is_known);
  load_mw = 0;
  poll_for(20ms, true);
  EXPECT_EQ(get_status().state, (BreakerState{1, true}));
  EXPECT_TRUE(tracker.is_opening_timed());
}

TEST_F(BreakerTrackerTest, RestartingDeviceWhoseCounterReadsZeroAddsNoOpening) {
  for (const auto& [mw, duration] : {std::pair(2.0, 5000ms), std::pair(std::nan(""), 400ms)}) {
    restart_tracker();
    load_mw = mw;
    tracker.confirm_state({});
    poll_for(1s, false, 57);
    poll_for(duration, true, 0);
    poll_for(1s, false, 57);
    EXPECT_EQ(get_status(), BreakerStatus{});
  }
}

TEST_F(BreakerTrackerTest, TwoContactsOutweighTheLoad) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  tracker.add_reading(now += sample_period, {.is_open = true, .has_two_contacts = true});
  EXPECT_EQ(get_status().state, (BreakerState{1, true}));
}

TEST_F(BreakerTrackerTest, LoadShowsAnUnreadReclosingAndOpeningWithoutACounter) {
  tracker.confirm_state({});
  poll_for(1s, true);
  for (const double mw : {2, 0}) {
    load_mw = mw;
    run_for(1s);
  }
  poll_for(1s, true);
  EXPECT_EQ(get_status().state, (BreakerState{2, true}));
}

TEST_F(BreakerTrackerTest, SuccessorCountsAnUnreadReopeningButNotItsFirstSamples) {
  tracker.confirm_state({});
  poll_for(1s, true);
  save_record();
  for (const Duration flow_time : {100ms, 3000ms}) {
    restart_tracker();
    tracker.confirm_state({1, true});
    load_mw = 2;
    run_for(flow_time);
    load_mw = 0;
    run_for(1s);
    poll_for(1s, true);
    EXPECT_EQ(get_status().state.operation_count, flow_time == 100ms ? 1 : 2);
  }
}

TEST_F(BreakerTrackerTest, CountsOnceAReopeningWhoseSampleFollowsThePoll) {
  tracker.confirm_state({});
  poll_for(1s, true);
  load_mw = 2;
  run_for(80ms);
  poll_for(sample_period, true);
  load_mw = 0;
  run_for(140ms);
  poll_for(1s, true);
  EXPECT_EQ(get_status().state, (BreakerState{2, true}));
}

TEST_F(BreakerTrackerTest, OnlyTheSameRegisterAddsOpeningsAfterARestart) {
  for (const auto& [counter_id, counter] : {std::pair(7, 12), std::pair(8, 47), std::pair(8, 48)}) {
    restart_tracker();
    tracker.set_counter_id(counter_id);
    tracker.confirm_state({});
    poll_for(1s, false, counter);
    save_record();
  }
  EXPECT_EQ(get_status().state, (BreakerState{1, false}));
}

TEST_F(BreakerTrackerTest, CounterStepsAddNoOpeningWhileLoadFlows) {
  load_mw = 2;
  tracker.confirm_state({});
  for (const int counter : {0, 57, 3, 60}) {
    poll_for(1s, false, counter);
  }
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(BreakerTrackerTest, PresetAfterAResetAddsNoOpening) {
  tracker.confirm_state({});
  for (const int counter : {57, 0, 57}) {
    poll_for(1s, false, counter);
  }
  EXPECT_EQ(tracker.get_record().movement_count, 0);
  poll_for(1s, false, 58);
  EXPECT_EQ(tracker.get_record().movement_count, 2);
}

TEST_F(BreakerTrackerTest, BriefOpenContactWithAnUnchangedCounterIsNoOpening) {
  tracker.confirm_state({});
  poll_for(1s, false, 7);
  poll_for(400ms, true, 7);
  EXPECT_FALSE(get_status().is_known);
  poll_for(1s, false, 7);
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(BreakerTrackerTest, IsUnknownUntilOpeningsInAPollingGapAreCounted) {
  tracker.confirm_state({});
  poll_for(1s, false, 7);
  now += 5s;
  poll_for(200ms, false, 8);
  EXPECT_FALSE(get_status().is_known);
}

TEST_F(BreakerTrackerTest, TripsAfterAClosingThatCannotBeSaved) {
  tracker.confirm_state({});
  poll_for(1s, true);
  save_record();
  poll_for(1s, false);
  EXPECT_EQ(get_status(), (BreakerStatus{{1, false}, false, true}));
  EXPECT_TRUE(tracker.accepts_command(now, {.operation_count = 1, .expiry = now}));
}

TEST_F(BreakerTrackerTest, CountsAnUnreadOpeningAfterACounterReset) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false, 57);
  for (const double mw : {2, 0, 2}) {
    load_mw = mw;
    run_for(1s);
  }
  poll_for(1s, false, 1);
  EXPECT_EQ(tracker.get_record().movement_count, 2);
}

// It may have opened while the host was down and lost its disk, which gives the same inputs.
TEST_F(BreakerTrackerTest, BreakerThatIsOpenAtTheFirstStartHasOneOpeningWithoutTimeOrCause) {
  tracker.confirm_state({});
  poll_for(1s, true);
  EXPECT_EQ(get_status().state, (BreakerState{1, true}));
  EXPECT_FALSE(tracker.is_opening_timed());
  EXPECT_FALSE(tracker.get_record().is_opening_explained);
}

struct UnobservedBreakerTest : PendingCommandTest {
  void start_open_breaker(std::optional<std::uint16_t> counter = {}) {
    disk.clear();
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, false, counter ? std::optional<std::uint16_t>(*counter - 1) : std::nullopt);
    poll_for(1s, true, counter);
    save_record();
    ASSERT_TRUE(accepts_close());
  }
};

TEST_F(UnobservedBreakerTest, RefusesToCloseAfterAnUnobservedIntervalWithoutACounter) {
  for (const double mw : {std::nan(""), 0.0}) {
    load_mw = mw;
    start_open_breaker();
    run_for(10s);  // A crew closes and opens the breaker.
    poll_for(1s, true);
    EXPECT_FALSE(accepts_close());
    EXPECT_TRUE(accepts_close(true));
    poll_for(1s, false);
    poll_for(1s, true);
    EXPECT_FALSE(tracker.get_record().is_unobserved);
  }
}

TEST_F(UnobservedBreakerTest, PollingGapHidesNoReclosingWithinTheDeadTimeOfTheOpening) {
  for (const Duration gap : {260ms, 280ms}) {
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, false);
    poll_for(sample_period, true);
    run_for(gap);
    poll_for(1s, true);
    EXPECT_EQ(tracker.get_record().is_unobserved, gap == 280ms);
  }
}

TEST_F(UnobservedBreakerTest, RefusesToCloseAfterAReopeningBetweenTwoTimelyPolls) {
  tracker.confirm_state({});
  poll_for(1s, false);
  poll_for(1s, true);
  save_record();
  run_for(400ms);  // The breaker closes and opens again.
  poll_for(1s, true);
  EXPECT_FALSE(accepts_close());
}

TEST_F(UnobservedBreakerTest, OnlyACounterCoversAPollIntervalThatCanHideAClosing) {
  for (const auto counter : {std::optional<std::uint16_t>(), std::optional<std::uint16_t>(57)}) {
    for (const Duration poll_duration : {20ms, 40ms, 180ms}) {
      load_mw = 0;
      start_open_breaker(counter);
      for (int count = 0; count < 5; ++count) {
        run_for(poll_duration);
        tracker.add_reading(now, {true, counter}, poll_duration);
      }
      EXPECT_EQ(accepts_close(), counter || poll_duration == 20ms);
      EXPECT_TRUE(accepts_close(true));
    }
  }
}

TEST_F(UnobservedBreakerTest, FirstOpenReadingMayBeLateByTheFastestReclosing) {
  for (const Duration delay : {200ms, 400ms}) {
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, false);
    run_for(delay);
    poll_for(1s, true);
    EXPECT_EQ(tracker.get_record().is_unobserved, delay == 400ms);
  }
}

TEST_F(UnobservedBreakerTest, RestartIsAGapUnlessThePreviousGatewayHasJustReadTheCounter) {
  for (const auto counter : {std::optional<std::uint16_t>(), std::optional<std::uint16_t>(57)}) {
    for (const bool is_known : {false, true}) {
      for (const bool is_unobserved : {false, true}) {
        start_open_breaker(counter);
        restart_tracker();
        tracker.confirm_state({1, true});
        tracker.inherit_observation(now, is_known, is_unobserved);
        poll_for(1s, true, counter);
        EXPECT_EQ(accepts_close(), counter && is_known && !is_unobserved);
      }
    }
  }
}

TEST_F(UnobservedBreakerTest, OnlyAnUnchangedCounterCoversAnOutageAndTheResultIsSaved) {
  for (const int counter : {57, 58, 0, 1, 900}) {
    load_mw = 0;
    start_open_breaker(57);
    run_for(5s);
    poll_for(sample_period, true, counter);
    EXPECT_EQ(accepts_close(), counter == 57);
    poll_for(1s, true, counter);
    save_record();
    restart_tracker();
    tracker.confirm_state({1, true});
    tracker.inherit_observation(now, true, false);
    poll_for(1s, true, counter);
    EXPECT_EQ(accepts_close(), counter == 57);
  }
}

TEST_F(UnobservedBreakerTest, CounterCoversOnlyAShortOutageWithoutLoad) {
  for (const double mw : {std::nan(""), 0.0, 0.15}) {
    for (const Duration outage : {4s, 20s}) {
      load_mw = 0;
      start_open_breaker(37);
      run_loads({mw, 0}, outage / 2);
      poll_for(1s, true, 37);
      EXPECT_EQ(accepts_close(), mw == 0 && outage == 4s);
    }
  }
}

TEST_F(UnobservedBreakerTest, OnlyACounterCoversPollsThatWaitForWrites) {
  for (const auto counter : {std::optional<std::uint16_t>(), std::optional<std::uint16_t>(57)}) {
    for (const double mw : {std::nan(""), 0.0}) {
      load_mw = mw;
      start_open_breaker(counter);
      for (int count = 0; count < 10; ++count) {
        run_for(180ms);
        tracker.add_response(now);
      }
      poll_for(1s, true, counter);
      EXPECT_EQ(accepts_close(), counter.has_value());
    }
  }
}

TEST_F(UnobservedBreakerTest, OutageBetweenATripAndItsFirstReadingIsAGap) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  write_command();
  load_mw = 0;
  run_for(10s);
  poll_for(1s, true);
  save_record();
  EXPECT_TRUE(tracker.get_record().is_opening_explained);
  EXPECT_FALSE(accepts_close());
}

TEST_F(BreakerTrackerTest, CountsAnOpeningThatIsReclosedBetweenPollsWithoutACounter) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  run_loads({0, 2}, 400ms);
  poll_for(1s, false);
  EXPECT_EQ(tracker.get_record().movement_count, 2);
  run_loads({0, 2, 0});
  poll_for(1s, true);
  EXPECT_EQ(get_status().state, (BreakerState{3, true}));
  run_loads({2, 0, 2, 0});
  poll_for(1s, true);
  EXPECT_EQ(get_status().state, (BreakerState{5, true}));
}

TEST_F(BreakerTrackerTest, UnreadOpeningOutlastsAFailoverInTheOutage) {
  for (const bool is_open : {false, true}) {
    disk.clear();
    restart_tracker();
    load_mw = is_open ? 0 : 2;
    tracker.confirm_state({});
    poll_for(1s, is_open);
    run_loads({2 - load_mw, load_mw});
    save_record();
    restart_tracker();
    poll_for(1s, is_open);
    EXPECT_EQ(tracker.get_record().movement_count, is_open ? 3 : 2);
  }
}

TEST_F(BreakerTrackerTest, LateContactsAndTheLoadCountOneCycleOnce) {
  for (const bool was_open : {false, true}) {
    for (const bool has_two_contacts : {false, true}) {
      for (const Duration outage_end : {0ms, 1400ms, 2500ms}) {
        restart_tracker();
        load_mw = was_open ? 0 : 2;
        tracker.confirm_state({});
        poll_for(1s, was_open);
        const auto is_open_at = [&](Duration time) {
          return was_open != (time >= 1s && time < 1340ms);
        };
        for (Duration time = 0s; time < 4s; time += sample_period) {
          run_loads({is_open_at(time) ? 0.0 : 2.0}, sample_period);
          if (time >= outage_end || time < outage_end - 1400ms) {
            tracker.add_reading(now, {is_open_at(time - 440ms), {}, has_two_contacts});
          }
        }
        EXPECT_EQ(tracker.get_record().movement_count, was_open ? 3 : 2)
            << was_open << has_two_contacts << ' ' << outage_end / 1ms;
      }
    }
  }
}

struct FastReclosingTest : BreakerTrackerTest {
  struct Device {
    Duration poll_period;
    Duration contact_delay;
    bool has_two_contacts = false;
    bool has_counter = false;
    Duration sample_delay = 40ms;
    Duration outage_start{};
    Duration outage_duration{};
  };

  /// Starts closed, moves at each of `movement_times`, and returns the tracker's movement count.
  std::uint32_t run_movements(const Device& device, const std::vector<Duration>& movement_times) {
    const auto count_movements_until = [&](Duration time) {
      return std::ranges::upper_bound(movement_times, time) - movement_times.begin();
    };
    restart_tracker();
    tracker.confirm_state({});
    const Duration outage_end = device.outage_start + device.outage_duration;
    for (Duration time = 0s; time < std::max(movement_times.back(), outage_end) + 6s;
         time += sample_period) {
      now += sample_period;
      const bool has_load = count_movements_until(time - device.sample_delay) % 2 == 0;
      tracker.add_measurement(now - device.sample_delay, {50, 1, has_load ? 2.0 : 0.0});
      if (time % device.poll_period == 0s && (time < device.outage_start || time >= outage_end)) {
        const auto count = count_movements_until(time - device.contact_delay);
        const std::optional<std::uint16_t> counter = 7 + (count + 1) / 2;
        tracker.add_reading(
            now,
            {count % 2 == 1, device.has_counter ? counter : std::nullopt, device.has_two_contacts},
            device.poll_period);
      }
    }
    return tracker.get_record().movement_count;
  }

  /// Returns the cases that are miscounted, for every device and phase of its polls. `intervals`
  /// are between successive movements.
  std::vector<std::string> list_errors(const std::vector<Duration>& intervals) {
    std::vector<std::string> errors;
    for (const Duration poll_period : {20ms, 100ms, 200ms, 380ms, 480ms, 580ms}) {
      for (const Duration contact_delay : {0ms, 100ms, 300ms, 460ms}) {
        for (Duration phase = 0s; phase < 2 * poll_period; phase += sample_period) {
          std::vector<Duration> times = {2s + phase % poll_period};
          for (const Duration interval : intervals) {
            times.push_back(times.back() + interval);
          }
          const Device device{poll_period, contact_delay, phase >= poll_period};
          if (const std::uint32_t count = run_movements(device, times); count != times.size()) {
            errors.push_back(fmt::format("period {} ms, delay {} ms, phase {} ms: {} movements",
                                         poll_period / 1ms, contact_delay / 1ms, phase / 1ms,
                                         count));
          }
        }
      }
    }
    return errors;
  }
};

TEST_F(FastReclosingTest, CountsEveryOpeningOfASequenceOnce) {
  for (const std::vector<Duration>& intervals :
       std::vector<std::vector<Duration>>{{300ms},
                                          {440ms},
                                          {3s, 100ms},
                                          {300ms, 100ms},
                                          {300ms, 300ms},
                                          {3s, 200ms, 300ms},
                                          {300ms, 100ms, 300ms},
                                          {300ms, 900ms, 300ms}}) {
    EXPECT_THAT(list_errors(intervals), testing::IsEmpty()) << testing::PrintToString(intervals);
  }
}

TEST_F(FastReclosingTest, CountsEveryOpeningOfRandomSequencesAndOutagesOnce) {
  std::mt19937 random(1);
  const auto draw_duration = [&](Duration min, Duration max) {
    return min + static_cast<int>(random() % ((max - min) / sample_period + 1)) * sample_period;
  };
  for (int run = 0; run < 40'000; ++run) {
    std::vector<Duration> times = {3s};
    for (auto count = random() % 6; count > 0; --count) {
      times.push_back(times.back() + draw_duration(times.size() % 2 == 1 ? 300ms : 80ms, 1500ms));
    }
    const Device device{.poll_period = random() % 2 == 0 ? 20ms : draw_duration(20ms, 400ms),
                        .contact_delay = draw_duration(0ms, 460ms),
                        .has_two_contacts = random() % 2 == 0,
                        .has_counter = random() % 2 == 0,
                        .sample_delay = draw_duration(20ms, 100ms),
                        .outage_start = draw_duration(2s, 6s),
                        .outage_duration = draw_duration(0s, 3s)};
    ASSERT_EQ(run_movements(device, times), times.size()) << "run " << run;
  }
}

TEST_F(BreakerTrackerTest, DownstreamRecloserIsNoOpeningWhileEveryPollReadsClosed) {
  tracker.confirm_state({});
  for (const auto& [mw, duration] : std::vector<std::pair<double, Duration>>{
           {2, 2s}, {0, 40ms}, {2, 100ms}, {0, 300ms}, {2, 40ms}, {0, 500ms}, {2, 2s}}) {
    load_mw = mw;
    poll_for(duration, false);
  }
  EXPECT_EQ(tracker.get_record().movement_count, 0);
}

TEST_F(BreakerTrackerTest, OpeningAfterADownstreamRecloserCountsOnce) {
  tracker.confirm_state({});
  for (const auto& [mw, duration] : std::vector<std::pair<double, Duration>>{
           {2, 2s}, {0, 300ms}, {2, 40ms}, {0, 500ms}, {2, 200ms}}) {
    load_mw = mw;
    poll_for(duration, false);
  }
  load_mw = 0;
  poll_for(3s, true);
  EXPECT_EQ(tracker.get_record().movement_count, 1);
}

TEST_F(BreakerTrackerTest, CountsAClosingBetweenTwoScansOfADevicesInputs) {
  for (const Duration scan_period : {60ms, 100ms, 200ms, 300ms}) {
    for (const Duration closed_time : {40ms, 60ms, 100ms, 200ms}) {
      const auto is_open = [&](Duration time) {
        return time >= 3s && (time < 3300ms || time >= 3300ms + closed_time);
      };
      for (Duration phase = 0s; phase < scan_period; phase += sample_period) {
        restart_tracker();
        tracker.confirm_state({});
        for (Duration time = 1s; time < 8s; time += sample_period) {
          now += sample_period;
          tracker.add_measurement(now - 40ms, {50, 1, is_open(time - 40ms) ? 0.0 : 2.0});
          tracker.add_reading(now, {is_open(time - (time + phase) % scan_period), {}, true}, 4ms);
        }
        ASSERT_EQ(tracker.get_record().movement_count, 3)
            << "scan_period " << scan_period / 1ms << ", closed_time " << closed_time / 1ms;
      }
    }
  }
}

TEST_F(BreakerTrackerTest, LoadThatFadesDipsOrStopsUnderAClosedReadingIsNoOpening) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  run_loads({0.2, 0, -0.2, -2});
  run_loads({0, 2}, 100ms);
  for (const double mw : {2, 0, 2}) {
    load_mw = mw;
    poll_for(1s, false);
  }
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(BreakerTrackerTest, LoadCountsAnUnreadOpeningOnceWhetherOrNotTheDeviceDid) {
  load_mw = 0;
  tracker.confirm_state({});
  poll_for(1s, true, 7);
  std::uint32_t expected_count = 1;
  for (const int counter : {8, 8, 9}) {
    run_loads({2, 0});
    poll_for(4s, true, counter);
    EXPECT_EQ(get_status().state.operation_count, ++expected_count);
  }
}

TEST_F(BreakerTrackerTest, CounterThatMissedAnOpeningStillShowsTheNext) {
  for (const Duration gap : {0s, 5s}) {
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, false, 7);
    poll_for(5s, true, 7);
    run_for(gap);  // Without a gap, the counter was only late.
    poll_for(2s, true, 8);
    EXPECT_EQ(get_status().state.operation_count, gap > 0s ? 2 : 1);
  }
}

TEST_F(BreakerTrackerTest, CounterThatReturnsFromZeroAddsNoOpeningAcrossARestart) {
  for (const int counter : {1, 37}) {
    disk.clear();
    restart_tracker();
    tracker.confirm_state({});
    poll_for(1s, true, counter);
    poll_for(1s, true, 0);
    save_record();
    restart_tracker();
    tracker.confirm_state({1, true});
    poll_for(counter == 1 ? 1s : 0s, true, 0);
    poll_for(1s, true, counter);
    EXPECT_EQ(tracker.get_record().movement_count, 1);
  }
}

TEST_F(BreakerTrackerTest, PresetBetweenTwoPollsAddsNoOpeningWithoutAStream) {
  tracker.confirm_state({});
  for (const int counter : {3, 5, 60, 160}) {
    poll_for(1s, false, counter);
  }
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(BreakerTrackerTest, CounterStepAddsNoOpeningWhileLoadFlowsDespiteALostFrame) {
  load_mw = 2;
  tracker.confirm_state({});
  for (const int counter : {3, 4, 20}) {
    run_loads({2, std::nan(""), 2}, sample_period);
    run_for(10s);
    poll_for(1s, false, counter);
  }
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(PendingCommandTest, ContactsThatLagTheCounterGiveOneExplainedOpening) {
  load_mw = 2;
  start_tracker(false);
  write_command();
  load_mw = 0;
  poll_for(1s, false, 1);
  poll_for(sample_period, true, 1);
  EXPECT_FALSE(tracker.get_status(now - sample_period, now).is_known);
  poll_for(1s, true, 1);
  EXPECT_TRUE(tracker.get_record().is_opening_explained);
  EXPECT_EQ(get_status().state, (BreakerState{1, true}));
}

TEST_F(PendingCommandTest, RepeatedManualTripOfAStuckBreakerExplainsNoOpening) {
  start_tracker(false);
  for (int count = 0; count < 5; ++count) {
    write_manual_trip();
    tracker.set_write_result(now, WriteResult::acknowledged);
    poll_for(260ms, false, 0);
  }
  EXPECT_FALSE(read_opening());
}

TEST_F(BreakerTrackerTest, SuccessorDoubtsAnOpenContactUnderLoad) {
  tracker.confirm_state({});
  tracker.add_reading(now, {.is_open = true});  // The stream has yet to connect.
  load_mw = 2;
  poll_for(1s, true);
  EXPECT_EQ(tracker.get_record().movement_count, 0);
  EXPECT_FALSE(get_status().is_known);
  restart_tracker();
  tracker.add_reading(now, {.is_open = true});
  tracker.add_reading(now + 6s, {.is_open = true});
  EXPECT_EQ(tracker.get_record().movement_count, 1);
}

TEST_F(BreakerTrackerTest, FailedContactStaysDoubtedThroughAGapInTheSamples) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false, 7);
  for (const double mw : {2.0, std::nan(""), 2.0, 0.0}) {
    load_mw = mw;
    poll_for(1s, true, 7);
    EXPECT_EQ(tracker.get_record().movement_count, mw == 0 ? 1 : 0);
  }
}

TEST_F(BreakerTrackerTest, ZeroInputsOfAStartingDeviceAreNoOpeningWithoutAStream) {
  tracker.confirm_state({});
  poll_for(1s, false, 7);
  poll_for(5s, true, 0);
  poll_for(1s, false, 7);
  EXPECT_EQ(get_status(), BreakerStatus{});
}

TEST_F(BreakerTrackerTest, OpenContactIsUnknownOnceLoadReturns) {
  load_mw = 0;
  tracker.confirm_state({});
  poll_for(1s, true);
  load_mw = 2;
  poll_for(1s, true);
  EXPECT_FALSE(get_status().is_known);
  load_mw = 0;
  poll_for(1s, true);
  EXPECT_EQ(get_status(), (BreakerStatus{{2, true}, false, true}));
}

TEST_F(PendingCommandTest, ManualTripExplainsOnlyAnOpeningWithinTheBreakersTime) {
  EXPECT_TRUE(read_opening_after_manual_trip(120ms));
  EXPECT_FALSE(read_opening_after_manual_trip(160ms));
}

TEST_F(PendingCommandTest, ManualTripAllowsForLateExecutionAndLateContacts) {
  for (const auto& [mw, delay] : {std::pair(2.0, 80ms), std::pair(std::nan(""), 440ms)}) {
    disk.clear();
    restart_tracker();
    tracker.set_breaker_times({});
    load_mw = mw;
    start_tracker(false);
    write_manual_trip();
    run_for(160ms);
    tracker.set_write_result(now, WriteResult::acknowledged);
    poll_for(delay / 2, false, 0);
    write_manual_trip();
    poll_for(delay / 2, false, 0);
    load_mw *= 0;
    EXPECT_TRUE(read_opening());
  }
}

TEST_F(PendingCommandTest, AutomaticTripExplainsOnlyAnOpeningWithinTheBreakersTimes) {
  for (const Duration delay : {0ms, 40ms, 120ms, 160ms, 260ms}) {
    disk.clear();
    restart_tracker();
    tracker.set_breaker_times({});
    load_mw = 2;
    start_tracker(false);
    write_command();
    run_for(delay);
    run_loads({0}, 100ms);
    EXPECT_EQ(read_opening(), delay == 40ms || delay == 120ms) << delay / 1ms;
  }
}

TEST_F(PendingCommandTest, TripExplainsAnOpeningThatPrecedesItsSlowResponse) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  write_command(WriteResult::unanswered);
  run_for(160ms);
  run_loads({0}, 40ms);
  tracker.set_write_result(now, WriteResult::acknowledged);
  EXPECT_TRUE(read_opening());
}

TEST_F(PendingCommandTest, AutomaticRetryExplainsItsPromptOpening) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  write_command();
  poll_for(4s, false, 0);
  write_command();
  poll_for(60ms, false, 0);
  load_mw = 0;
  EXPECT_TRUE(read_opening());
  save_record();
  EXPECT_TRUE(accepts_close());
}

TEST_F(PendingCommandTest, LateOpeningWithNoMeasuredLoadClosesOnlyByName) {
  for (const Duration delay : {100ms, 260ms}) {
    disk.clear();
    restart_tracker();
    tracker.set_breaker_times({});
    start_tracker(false);
    write_command();
    poll_for(delay, false, 0);
    read_opening();
    save_record();
    EXPECT_EQ(accepts_close(), delay == 100ms);
    EXPECT_TRUE(accepts_close(true));
  }
}

TEST_F(PendingCommandTest, SampleThatFollowsALateContactDecidesWhetherItNeedsAName) {
  for (const Duration interruption_delay : {120ms, 180ms}) {
    disk.clear();
    restart_tracker();
    tracker.set_breaker_times({});
    load_mw = 2;
    start_tracker(false);
    write_command();
    const GridTime interruption_time = now + interruption_delay;
    for (int count = 1; count < 50; ++count) {
      const GridTime sample_time = (now += sample_period) - 100ms;
      tracker.add_measurement(sample_time, {50, 1, sample_time < interruption_time ? 2.0 : 0.0});
      const bool is_open = count * sample_period >= 200ms;
      tracker.add_reading(now, {is_open, is_open ? 1 : 0});
    }
    save_record();
    EXPECT_EQ(accepts_close(), interruption_delay == 120ms);
  }
}

TEST_F(PendingCommandTest, GapInTheSamplesDoesNotRefuteATrip) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  write_command();
  poll_for(20ms, false, 0);
  load_mw = std::nan("");
  poll_for(200ms, false, 0);
  load_mw = 0;
  poll_for(140ms, false, 0);
  EXPECT_TRUE(read_opening());
  EXPECT_TRUE(tracker.get_record().is_unobserved);
}

TEST_F(PendingCommandTest, LoadThatMayHaveStoppedBeforeTheTripNeedsAName) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  load_mw = std::nan("");
  poll_for(100ms, false, 0);
  write_command();
  poll_for(60ms, false, 0);
  load_mw = 0;
  read_opening();
  save_record();
  EXPECT_FALSE(accepts_close());
  EXPECT_TRUE(accepts_close(true));
}

TEST_F(PendingCommandTest, LightLoadIsNoGapInTheSamples) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  load_mw = 0.14;
  poll_for(100ms, false, 0);
  write_command();
  poll_for(60ms, false, 0);
  load_mw = 0;
  read_opening();
  save_record();
  EXPECT_TRUE(accepts_close());
}

TEST_F(PendingCommandTest, ContactsMayPartLongBeforeTheCurrentStops) {
  tracker.set_breaker_times({});
  load_mw = 2;
  start_tracker(false);
  write_command();
  poll_for(40ms, true, 1);
  load_mw = 0;
  poll_for(1s, true, 1);
  EXPECT_TRUE(tracker.get_record().is_opening_explained);
}

using CloseSupervisionTest = PendingCommandTest;

TEST_F(CloseSupervisionTest, UnsupervisedBreakerClosesOnlyByName) {
  tracker.set_close_supervised(false);
  load_mw = 2;
  start_tracker(false);
  write_command();
  poll_for(60ms, false, 0);
  load_mw = 0;  // The trip, or a crew at the same instant.
  EXPECT_TRUE(read_opening());
  save_record();
  EXPECT_FALSE(accepts_close());
  EXPECT_TRUE(accepts_close(true));
}

TEST_F(CloseSupervisionTest, DistinguishesALocalOpeningFromASimultaneousTrip) {
  for (const Duration input_delay : {0ms, 400ms}) {
    disk.clear();
    restart_tracker();
    start_tracker(false);
    write_command();
    poll_for(60ms, false, 0);
    poll_for(input_delay, true, 1);
    tracker.add_reading(now += sample_period, {true, 1, false, true});
    save_record();
    EXPECT_EQ(tracker.get_record().is_opening_explained, input_delay > 0s);
    EXPECT_FALSE(accepts_close(true));
    poll_for(1s, true, 1);  // The selector returns to remote.
    EXPECT_FALSE(accepts_close());
    EXPECT_TRUE(accepts_close(true));
  }
}

TEST_F(PendingCommandTest, OpeningThatMayPrecedeItsTripClosesOnlyIfTheLoadShowsOtherwise) {
  for (const double mw : {2.0, std::nan("")}) {
    disk.clear();
    restart_tracker();
    load_mw = mw;
    start_tracker(false);
    run_for(200ms);
    write_command();
    run_for(40ms);
    poll_for(40ms, true, 1);
    load_mw *= 0;
    poll_for(1s, true, 1);
    save_record();
    EXPECT_EQ(accepts_close(), mw == 2);
  }
}

TEST_F(BreakerTrackerTest, LateConfirmationKeepsACountSaved) {
  poll_for(40ms, true);
  poll_for(40ms, false);
  save_record();
  tracker.confirm_state({1, true});
  EXPECT_EQ(get_status(), (BreakerStatus{{1, false}}));
}

TEST_F(BreakerTrackerTest, SuccessorWritesNoTripThatTheFleetMayHaveReplaced) {
  tracker.confirm_state({});
  const BreakerCommand command = tracker.inherit_command(now, {.expiry = now - 120ms});
  EXPECT_FALSE(tracker.accepts_command(now, command));
}

/// Each history has the same inputs as another, whose count differs. The count that is chosen
/// never presents an opening as the effect of a trip, so no restore closes it unnamed.
struct AmbiguousHistoryTest : PendingCommandTest {
  void expect_count_without_cause(std::uint32_t movement_count) {
    save_record();
    EXPECT_EQ(tracker.get_record().movement_count, movement_count);
    EXPECT_FALSE(tracker.get_record().is_opening_explained);
  }
};

TEST_F(AmbiguousHistoryTest, CounterOfOneAfterAnOutageIsAReplacement) {
  tracker.confirm_state({});
  poll_for(1s, false, 57);
  run_for(5s);  // The counter is replaced, or is reset and counts an opening.
  poll_for(1s, false, 1);
  expect_count_without_cause(0);
}

TEST_F(AmbiguousHistoryTest, OutageWithNeitherACounterNorAStreamIsNoOpening) {
  tracker.confirm_state({});
  poll_for(1s, false);
  run_for(5s);  // The breaker stays closed, or opens and recloses.
  poll_for(1s, false);
  expect_count_without_cause(0);
}

TEST_F(AmbiguousHistoryTest, InterruptionOfTheWholeLoadInAnOutageIsAnOpening) {
  load_mw = 2;
  tracker.confirm_state({});
  poll_for(1s, false);
  run_loads({0, 2}, 400ms);  // The breaker, or a downstream recloser.
  poll_for(1s, false);
  expect_count_without_cause(2);
}

TEST_F(AmbiguousHistoryTest, BriefLoadBeforeAnOpenContactIsAReclosing) {
  tracker.confirm_state({});
  // The contacts are late, or a downstream recloser has operated first.
  for (const auto& [mw, duration] :
       std::vector<std::pair<double, Duration>>{{2, 2s}, {0, 300ms}, {2, 40ms}}) {
    load_mw = mw;
    poll_for(duration, false);
  }
  load_mw = 0;
  poll_for(3s, true);
  expect_count_without_cause(3);
}

TEST_F(AmbiguousHistoryTest, OpenContactWithNoOtherEvidenceIsAnOpening) {
  tracker.confirm_state({});
  poll_for(1s, false);
  poll_for(1s, true);  // The breaker opens, or its contact fails.
  expect_count_without_cause(1);
}

TEST(ContactDebouncer, RejectsBounceAndAcceptsALastingReversal) {
  ContactDebouncer debouncer;
  GridTime now{1000s};
  std::vector<bool> results;
  for (const bool is_open : {true, false, true, false, false, true, false, false, false}) {
    results.push_back(debouncer.accept_position(now += sample_period, is_open));
  }
  EXPECT_THAT(results,
              testing::ElementsAre(true, true, false, true, true, true, false, false, true));
}

TEST(TripQueueMonitor, FollowsLastingResponseTimesOnly) {
  TripQueueMonitor monitor(12);
  GridTime now{1000s};
  const auto respond_for = [&](Duration duration, Duration response_time) {
    for (const GridTime end = now + duration; now < end;) {
      monitor.add_response_time(now += std::max(response_time, sample_period), response_time);
    }
    return monitor.is_too_slow(now);
  };
  EXPECT_FALSE(respond_for(10s, 5ms));
  EXPECT_FALSE(respond_for(1s, 15ms));
  EXPECT_TRUE(respond_for(2s, 15ms));
  EXPECT_FALSE(respond_for(1s, 1ms));
  EXPECT_TRUE(respond_for(4s, 190ms));
}

TEST_F(PendingCommandTest, SuccessorSendsOnlyAnAutomaticTripShortlyAfterItsExpiry) {
  start_tracker(false);
  BreakerCommand command{.expiry = now - 50ms};
  EXPECT_TRUE(tracker.accepts_command(now, tracker.inherit_command(now, command)));
  EXPECT_FALSE(tracker.accepts_command(now + 20ms, tracker.inherit_command(now + 20ms, command)));
  command.mode = TripMode::operator_command;
  EXPECT_FALSE(tracker.accepts_command(now, tracker.inherit_command(now, command)));
}

TEST_F(PendingCommandTest, LostCloseIsRepeatedIfTheCounterHasNotMoved) {
  start_tracker(true);
  add_command();
  tracker.set_write_result(now, WriteResult::unanswered);
  for (int count = 0; count < 15; ++count) {
    poll_for(200ms, true, 0);
    add_command();
  }
  EXPECT_TRUE(tracker.accepts_command(now, add_command()));
}

TEST_F(PendingCommandTest, LaterRetryGetsNoPulseWithoutACounter) {
  start_tracker(true);
  poll_for(1s, true, std::nullopt);
  ASSERT_TRUE(tracker.accepts_command(now, add_command()));
  tracker.set_write_result(now, WriteResult::acknowledged);
  poll_for(30s, true, std::nullopt);
  EXPECT_FALSE(tracker.accepts_command(now, add_command()));
  EXPECT_FALSE(accepts_close(true));
  poll_for(600s, true, std::nullopt);
  EXPECT_FALSE(accepts_close());
}

}  // namespace
}  // namespace zomara
