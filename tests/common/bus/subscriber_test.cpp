#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "common/bus/bus_fixture.hpp"
#include "common/bus/layout.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Subscriber = BusFixture;
using SubscriberRealTime = BusFixture;

TEST_F(Subscriber, ReadsItsMeasurementsAndItsSubstationsBreakers) {
  BusSubscriber subscriber = make_subscriber(0);
  EXPECT_FALSE(subscriber.read_sample(sample_time));
  breakers[5] = {3, true};
  publish_samples();
  const std::optional<Sample> sample = subscriber.read_sample(sample_time);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->time, sample_time);
  EXPECT_EQ(sample->frequency_hz, 49.5);
  EXPECT_EQ(sample->voltage_pu, 0.75);
  EXPECT_EQ(sample->load_mw, 1);
  EXPECT_TRUE(std::ranges::equal(sample->breakers, breakers));
  EXPECT_FALSE(subscriber.read_sample(sample_time));
}

TEST_F(Subscriber, CatchesUpAShortBacklogAndDiscardsALongOne) {
  BusSubscriber subscriber = make_subscriber(0);
  publish_samples(3);
  EXPECT_THAT(read_sample_times(subscriber), ElementsAre(sample_time));
  publish_samples(BusSubscriber::max_backlog_count);
  EXPECT_THAT(read_sample_times(subscriber), SizeIs(BusSubscriber::max_backlog_count));
  publish_samples(BusSubscriber::max_backlog_count + 1);
  EXPECT_THAT(read_sample_times(subscriber), ElementsAre(sample_time));
}

TEST_F(Subscriber, DeferredSamplesNeitherWakeNorCountAsLagAndAreStillRead) {
  BusSubscriber subscriber = make_subscriber(0);
  publish_samples();
  read_sample_times(subscriber);
  const std::uint32_t mask = subscriber.defer_samples(sample_time + 3 * sample_period);
  for (const bool is_deferred : {true, true, false}) {
    publish_samples();
    EXPECT_EQ((mask & get_wake_bit(sample_time)) == 0, is_deferred);
    EXPECT_EQ(subscriber.get_lag(publisher->get_now().monotonic + 1s) == 0s, is_deferred);
  }
  EXPECT_THAT(read_sample_times(subscriber), SizeIs(3));
}

TEST_F(Subscriber, HostLagFollowsManyLateWakesButNotOnePause) {
  BusSubscriber subscriber = make_subscriber(0);
  publish_samples();
  read_sample_times(subscriber);
  publish_samples();
  const MonotonicTime late_time = publisher->get_now().monotonic + 10s;
  EXPECT_LT(subscriber.update_host_lag(late_time), 4ms);
  for (int wake = 0; wake < 100; ++wake) {
    subscriber.update_host_lag(late_time);
  }
  EXPECT_GT(make_subscriber(0).update_host_lag(late_time), 100ms);
}

TEST_F(Subscriber, IgnoresTheLastSampleOfAStoppedPlant) {
  publish_samples();
  EXPECT_FALSE(make_subscriber(0).read_sample(sample_time + 1s));
}

TEST_F(Subscriber, ContinuesAfterAPlantRestart) {
  BusSubscriber subscriber = make_subscriber(0);
  publish_samples();
  read_sample_times(subscriber);
  start_publisher();
  EXPECT_THAT(read_sample_times(subscriber), IsEmpty());
  publish_samples();
  EXPECT_THAT(read_sample_times(subscriber), ElementsAre(sample_time));
}

TEST_F(SubscriberRealTime, CommandArrivesWholeWithTheReceiversTime) {
  const GridTime send_time = publisher->get_now().grid;
  make_subscriber(0).send_command({FeederId{0}, BreakerOperation::close, TripMode::operator_command,
                                   TableVersion{9}, 4, send_time + 1s});
  const std::vector<ReceivedCommand> commands = wait_for_commands();
  ASSERT_THAT(commands, SizeIs(1));
  EXPECT_THAT(commands[0].command,
              testing::FieldsAre(FeederId{0}, BreakerOperation::close, TripMode::operator_command,
                                 TableVersion{9}, 4, send_time + 1s, false));
  EXPECT_GT(commands[0].arrival_time, send_time);
  EXPECT_LE(commands[0].arrival_time, publisher->get_now().grid);
}

TEST_F(BusFixture, NeighbourWithoutAReadingIsUnknownAndStopsNoSample) {
  const auto layout = map_bus_layout(nodes.make_config(plant_id).runtime_directory);
  layout->write_reading(FeederId{0}, sample_time, {.frequency_hz = 50}, 1);
  layout->announce_sample(sample_time);
  EXPECT_EQ(make_subscriber(0).read_sample(sample_time).value().unknown_breakers, ~1ULL);
}

[[noreturn]] void post_commands_forever(BusLayout& layout) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (std::uint32_t count = 0;; ++count) {
    layout.post_command({.feeder = 1, .operation_count = count, .table_version = count});
  }
}

TEST_F(SubscriberRealTime, RelayStoppedOrKilledMidCommandBlocksNobodyAndTearsNothing) {
  const auto layout = map_bus_layout(nodes.make_config(plant_id).runtime_directory);
  publisher.reset();
  for (std::uint32_t round = 0; round < 40; ++round) {
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      post_commands_forever(*layout);
    }
    std::vector<PackedCommand> commands = layout->take_commands(10s);
    kill(child, round % 2 == 0 ? SIGSTOP : SIGKILL);
    layout->announce_sample(sample_time);
    layout->post_command({.feeder = 0, .operation_count = round, .table_version = round});
    std::ranges::copy(layout->take_commands(10s), std::back_inserter(commands));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    layout->take_commands(0s);

    EXPECT_EQ(std::ranges::count(commands, 0U, &PackedCommand::feeder), 1);
    for (const PackedCommand& command : commands) {
      EXPECT_EQ(command.operation_count, command.table_version);
    }
  }
}

TEST(SharedSlot, ReaderNeverSeesAPartialWrite) {
  using Value = std::array<std::int64_t, 8>;
  SharedSlot<Value> slot;
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::int64_t stamp = 1; !stop.stop_requested(); ++stamp) {
      Value value;
      value.fill(stamp);
      slot.write_value(stamp, value);
    }
  });
  for (int read_count = 0; read_count < 1000;) {
    const std::int64_t stamp = slot.get_stamp();
    if (const std::optional<Value> value = slot.read_value(stamp)) {
      ASSERT_THAT(*value, testing::Each(stamp));
      ++read_count;
    }
  }
}

}  // namespace
}  // namespace zomara
