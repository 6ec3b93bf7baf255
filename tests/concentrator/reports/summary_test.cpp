#include <map>
#include <set>

#include "concentrator/reports/concentrator_fixture.hpp"

namespace zomara {
namespace {

class SummaryTest : public ConcentratorFixture {
 protected:
  /// Merges the summaries sent during `duration`.
  void collect_summaries(Duration duration) {
    outbox.clear();
    run_for(duration);
    for (const wire::Message& message : list_sent(leader, wire::Message::kFleetSummary)) {
      for (const wire::RelaySummary& relay : message.fleet_summary().relays()) {
        relays[relay.feeder()] = relay;
      }
      for (const wire::BreakerSummary& breaker : message.fleet_summary().breakers()) {
        breakers[breaker.feeder()] = breaker;
      }
    }
  }

  std::map<std::uint32_t, wire::RelaySummary> relays;
  std::map<std::uint32_t, wire::BreakerSummary> breakers;
};

TEST_F(SummaryTest, OneConcentratorListsWholeFleetIn200MsWithLargestValues) {
  filter_report = [](Report& report) {
    report.table_version = TableVersion{~0ULL};
    report.table_age_ms = ~0U;
    report.breaker = {~0U, true};
    report.is_adaptive = true;
    report.alarms = 0xff;
    return true;
  };
  run_for(200ms);
  collect_summaries(100ms);
  EXPECT_EQ(breakers.size(), grid.feeders.size());
  collect_summaries(100ms);
  EXPECT_EQ(relays.size(), grid.feeders.size());
}

TEST_F(SummaryTest, SendsEmptySummariesWhenNoRelayIsReachable) {
  run_for(200ms);
  filter_report = [](Report&) { return false; };
  run_for(200ms);
  collect_summaries(1s);
  EXPECT_EQ(list_sent(leader, wire::Message::kFleetSummary).size(), 10);
  EXPECT_TRUE(relays.empty());
  EXPECT_TRUE(breakers.empty());
}

TEST_F(SummaryTest, ShowsOnlySyncedReadingsOfNeighbour) {
  filter_report = [](Report& report) { return to_index(report.feeder) >= 2; };
  wire::Message message;
  wire::RelayStatus& status = *message.mutable_relay_status();
  status.set_read_ns(to_nanoseconds(now.grid));
  status.set_synced_mask(0b01);
  status.set_open_mask(0b01);
  status.mutable_operation_counts()->Resize(std::ssize(grid.substations[0].feeders), 3);
  concentrator.handle_message(now, {Role::relay, 2}, message, outbox);
  collect_summaries(200ms);
  EXPECT_TRUE(breakers.at(0).is_open());
  EXPECT_EQ(breakers.at(0).operation_count(), 3);
  EXPECT_FALSE(breakers.contains(1));
  EXPECT_FALSE(relays.contains(0));
}

TEST_F(SummaryTest, RelaysThatLackAnAddedFeederReadOnlyTheOtherBreakers) {
  const std::vector<FeederId>& feeders = grid.substations[0].feeders;
  filter_report = [&](Report& report) {
    report.movement_count = 0;
    return report.feeder != feeders.front() && report.feeder != feeders.back();
  };
  wire::Message message;
  message.mutable_relay_status()->mutable_operation_counts()->Resize(std::ssize(feeders) - 1, 0);
  concentrator.handle_message(now, {Role::relay, 2}, message, outbox);
  collect_summaries(200ms);
  EXPECT_TRUE(breakers.contains(to_index(feeders.front())));
  EXPECT_FALSE(breakers.contains(to_index(feeders.back())));
}

TEST_F(SummaryTest, UnchangedMovementCountRereadsTheBreakerOfAFailedRelay) {
  std::uint16_t movement_count = 0;
  filter_report = [&](Report& report) {
    report.movement_count = movement_count;
    return report.feeder != FeederId{0};
  };
  collect_summaries(200ms);
  EXPECT_EQ(breakers.at(0).read_ns(), to_nanoseconds(now.grid));
  const std::int64_t opening_ns = to_nanoseconds(now.grid);
  movement_count = 1;
  collect_summaries(200ms);
  EXPECT_EQ(breakers.at(0).read_ns(), opening_ns);
}

TEST_F(SummaryTest, ForwardsAReopeningAtTheNextTimer) {
  wire::Message message;
  message.mutable_relay_status()->set_is_reopening(true);
  concentrator.handle_message(now, {Role::relay, 2}, message, outbox);
  run_for(Concentrator::timer_period);
  EXPECT_TRUE(
      list_sent(leader, wire::Message::kFleetSummary).at(0).fleet_summary().has_reopening());
}

TEST_F(SummaryTest, ReportFromFutureDoesNotHideLaterOnes) {
  const GridTime end = now.grid + 100ms;
  filter_report = [&](Report& report) {
    report.sample_time += now.grid < end ? 1h : 0h;
    return true;
  };
  collect_summaries(400ms);
  EXPECT_LE(std::chrono::abs(now.grid - to_grid_time(breakers.at(0).read_ns())), sample_period);
}

TEST_F(SummaryTest, BadSensorRaisesAlarmAndDoesNotMoveTrace) {
  float error_hz = -0.3F;
  filter_report = [&](Report& report) {
    report.frequency_hz += report.feeder == FeederId{0} ? error_hz : 0;
    return true;
  };
  collect_summaries(3s);
  for (const auto& [feeder, relay] : relays) {
    EXPECT_EQ(relay.alarms(), feeder == 0 ? wire::RELAY_ALARM_SENSOR : wire::RELAY_ALARM_NONE);
  }
  for (const wire::Message& message : list_sent(leader, wire::Message::kFrequencyTrace)) {
    EXPECT_EQ(std::ranges::min(message.frequency_trace().min_hz()), 50);
  }
  error_hz = 0;
  collect_summaries(3s);
  EXPECT_EQ(relays.at(0).alarms(), wire::RELAY_ALARM_NONE);
}

TEST_F(SummaryTest, TraceOmitsTheFrequencyOfBusesWithoutVoltage) {
  std::size_t dead_bus_count = 1;
  filter_report = [&](Report& report) {
    if (to_index(grid[report.feeder].bus) < dead_bus_count) {
      report.voltage_pu = 0.2F;
      report.frequency_hz = 44;
    }
    return true;
  };
  const auto measure_min_hz = [&] {
    run_for(1s);
    return list_sent(leader, wire::Message::kFrequencyTrace).back().frequency_trace().min_hz(0);
  };
  EXPECT_EQ(measure_min_hz(), 50);
  dead_bus_count = grid.buses.size();
  EXPECT_EQ(measure_min_hz(), 0);
}

TEST_F(SummaryTest, BusIsDeadAfterOneSecondWithoutVoltageUnlessItsReadingsAreMissing) {
  run_for(1s);
  filter_report = [&](Report& report) {
    const std::size_t bus = to_index(grid[report.feeder].bus);
    if (bus < 2 || grid[report.feeder].breaker_index == 0) {
      report.voltage_pu = report.frequency_hz = 0;
      report.alarms = bus == 1 ? wire::RELAY_ALARM_VOLTAGE_MISSING : wire::RELAY_ALARM_NONE;
    }
    return true;
  };
  const auto list_dead_buses = [&](Duration duration) {
    run_for(duration);
    std::set<std::uint32_t> buses;
    for (const wire::Message& message : list_sent(leader, wire::Message::kBusSummary)) {
      for (const wire::BusStatus& status : message.bus_summary().buses()) {
        if (status.dead_ns() > status.voltage_ns()) {
          buses.insert(status.bus());
        }
      }
    }
    return buses;
  };
  EXPECT_TRUE(list_dead_buses(900ms).empty());
  EXPECT_EQ(list_dead_buses(400ms), std::set<std::uint32_t>{0});
}

TEST_F(SummaryTest, TraceAlignsDelayedReportsAndSkipsMissingSample) {
  const GridTime start = now.grid;
  const auto get_frequency_hz = [&](GridTime time) {
    return static_cast<float>(50 - to_seconds(time - start));
  };
  filter_report = [&](Report& report) {
    report.sample_time -= to_index(report.feeder) < 200 ? 400ms : 440ms;
    report.frequency_hz = get_frequency_hz(report.sample_time);
    return report.sample_time != start + 60ms;
  };
  run_for(1s);
  std::set<GridTime> times;
  for (const wire::Message& message : list_sent(leader, wire::Message::kFrequencyTrace)) {
    GridTime time = to_grid_time(message.frequency_trace().first_sample_ns());
    for (const float mean_hz : message.frequency_trace().mean_hz()) {
      EXPECT_FLOAT_EQ(mean_hz, get_frequency_hz(time));
      times.insert(std::exchange(time, time + sample_period));
    }
  }
  for (Duration offset = 0ms; offset < 500ms; offset += sample_period) {
    EXPECT_EQ(times.contains(start + offset), offset != 60ms);
  }
}

}  // namespace
}  // namespace zomara
