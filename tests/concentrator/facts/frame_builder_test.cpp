#include "concentrator/facts/frame_builder.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "common/input/grid_files.hpp"
#include "concentrator/facts/report_merger.hpp"

namespace zomara {
namespace {

constexpr SampleIndex first_index = 50'000;
constexpr GridTime start_time = to_sample_time(first_index);

class FrameBuilderTest : public testing::Test {
 protected:
  /// Three relays of `substation` read `deviation_hz`.
  static wire::SubstationReading make_reading(SampleIndex index, std::uint32_t substation,
                                              float deviation_hz = 0) {
    wire::SubstationReading reading;
    reading.set_substation(substation);
    reading.set_sample_index(index);
    reading.set_reporters(0b111);
    reading.set_deviation_hz(deviation_hz);
    reading.set_voltage_pu(1);
    reading.mutable_loads_mw()->Resize(3, 1);
    return reading;
  }

  void add_reading(SampleIndex index, std::uint32_t substation) {
    frames.add_reading(to_sample_time(index), 0, make_reading(index, substation));
  }

  std::optional<GridFrame> take_frame(GridTime now) { return frames.take_frame(now, ledger); }

  Grid grid = load_grid();
  ShedLedger ledger{grid, {}};
  FrameBuilder frames{grid};
};

TEST_F(FrameBuilderTest, CountsSamplesWithNoReadingOrFewSubstationsAsMissed) {
  const auto get_missed_count = [&](SampleIndex index, std::size_t substation_count) {
    for (std::uint32_t substation = 0; substation < substation_count; ++substation) {
      add_reading(index, substation);
    }
    return take_frame(to_sample_time(index + 1)).value().missed_count;
  };
  EXPECT_EQ(get_missed_count(first_index, 40), 0);
  EXPECT_EQ(get_missed_count(first_index + 1, 36), 0);
  EXPECT_EQ(get_missed_count(first_index + 2, 24), 1);
  EXPECT_EQ(get_missed_count(first_index + 3, 24), 0);
  EXPECT_EQ(get_missed_count(first_index + 7, 40), 3);
}

TEST_F(FrameBuilderTest, BusWhoseRelaysAreMostlyBlockedIsMissing) {
  ReportMerger merger(grid, {});
  for (const auto& [substation, blocked_count] : {std::pair(0, 1), std::pair(1, 2)}) {
    for (int breaker = 0; breaker < 3; ++breaker) {
      const bool is_valid = breaker >= blocked_count;
      merger.add_report({.sample_time = start_time,
                         .feeder = grid.substations[substation].feeders[breaker],
                         .frequency_hz = is_valid ? 50.5F : 0,
                         .voltage_pu = is_valid ? 1.0F : 0,
                         .protection = {.is_sample_valid = is_valid}},
                        false, NAN);
    }
  }
  for (const wire::SubstationReading& reading : merger.take_changed_readings()) {
    frames.add_reading(start_time, 0, reading);
  }
  const BusFrame frame = take_frame(start_time + 100ms).value().buses;
  EXPECT_EQ(frame.deviations_hz[to_index(grid.substations[0].bus)], 0.5F);
  EXPECT_THAT(frame.deviations_hz[to_index(grid.substations[1].bus)], testing::IsNan());
}

TEST_F(FrameBuilderTest, ReleasesACompleteFrameAtOnceAndAnIncompleteOneWhenOverdue) {
  for (SampleIndex index = first_index - 4; index <= first_index; ++index) {
    while (take_frame(to_sample_time(index))) {
    }
    add_reading(index, 0);
    add_reading(index, 1);
  }
  EXPECT_EQ(take_frame(start_time).value().buses.index, first_index);
  add_reading(first_index + 1, 0);
  EXPECT_FALSE(take_frame(start_time + sample_period));
  EXPECT_EQ(take_frame(start_time + 2 * sample_period).value().buses.index, first_index + 1);
  add_reading(first_index + 1, 1);
  EXPECT_FALSE(take_frame(start_time + 3 * sample_period));
}

TEST_F(FrameBuilderTest, RelaysThatStartLateCauseNoStepOfTheTabledLoad) {
  constexpr float load_share = 0.5;
  double expected_mw = 0;
  for (const Feeder& feeder : grid.feeders) {
    expected_mw += load_share * feeder.peak_mw;
  }
  // One more substation starts at each sample. A table has the loads that were heard before it.
  for (std::uint32_t count = 10; count <= grid.substations.size(); ++count) {
    const SampleIndex index = first_index + count;
    const auto slice = std::make_shared<wire::TableSlice>();
    slice->mutable_header()->set_planned_ns(to_nanoseconds(to_sample_time(index)));
    for (std::uint32_t substation = 0; substation < grid.substations.size(); ++substation) {
      wire::SubstationReading reading = make_reading(index, substation);
      const std::vector<FeederId>& feeders = grid.substations[substation].feeders;
      reading.set_reporters((std::uint64_t{1} << feeders.size()) - 1);
      reading.clear_loads_mw();
      for (const FeederId feeder : feeders) {
        // The late substations differ from the early ones.
        const double share = load_share * (substation < 10 ? 1 : substation % 2 == 0 ? 0.8 : 1.2);
        reading.add_loads_mw(static_cast<float>(share * grid[feeder].peak_mw));
        wire::TableRow& row = *slice->add_rows();
        row.set_feeder(to_index(feeder));
        row.set_load_mw(substation + 5 < count ? *reading.loads_mw().rbegin() : 0);
      }
      if (substation < count) {
        ledger.add_reading(to_sample_time(index), reading);
        frames.add_reading(to_sample_time(index), 0, reading);
      }
    }
    ledger.add_rows(slice);
    const GridFrame frame = take_frame(to_sample_time(index) + sample_period).value();
    EXPECT_NEAR(std::reduce(frame.tabled_mw.begin(), frame.tabled_mw.end()), expected_mw, 0.1)
        << count;
  }
}

TEST_F(FrameBuilderTest, OnlyOneFrameWaitsForAFewSubstationsThatStop) {
  constexpr Duration delay = 45ms;
  for (const std::uint32_t stopped_count : {4, 20}) {
    frames = FrameBuilder(grid);
    for (SampleIndex index = first_index - 10; index <= first_index + 3; ++index) {
      const GridTime now = to_sample_time(index) + delay;
      for (std::uint32_t substation = index < first_index ? 0 : stopped_count;
           substation < grid.substations.size(); ++substation) {
        frames.add_reading(now, 0, make_reading(index, substation));
      }
      const bool is_prompt = take_frame(now).has_value();
      const bool is_expected = index < first_index || (index > first_index && stopped_count == 4);
      EXPECT_TRUE(index < first_index - 2 || is_prompt == is_expected) << index;
      take_frame(now + 15ms);
    }
  }
}

class UrgentFrameTest : public FrameBuilderTest {
 protected:
  static constexpr Duration usual_delay = 30ms;

  /// Returns how long the frame is held after the readings of all but `stopped_count` substations.
  Duration measure_wait(std::uint32_t stopped_count, bool is_online, bool is_urgent,
                        Duration delay = usual_delay) {
    frames = FrameBuilder(grid);
    for (SampleIndex index = first_index - 100; index < first_index; ++index) {
      add_sample(index, 0, true, usual_delay);
      take_frame(to_sample_time(index) + usual_delay + 15ms);
    }
    add_sample(first_index, stopped_count, is_online, delay);
    Duration wait{};
    while (!frames.take_frame(start_time + delay + wait, ledger, is_urgent)) {
      wait += 1ms;
    }
    return wait;
  }

 private:
  void add_sample(SampleIndex index, std::uint32_t stopped_count, bool is_online, Duration delay) {
    const GridTime now = to_sample_time(index) + delay;
    for (std::uint32_t substation = stopped_count; substation < grid.substations.size();
         ++substation) {
      frames.add_reading(now, 0, make_reading(index, substation));
    }
    wire::MeterReading reading;
    reading.set_sample_index(index);
    reading.set_is_online(is_online);
    reading.add_output_mw(0);
    reading.add_output_mvar(0);
    frames.add_meter_reading(now, UnitId{0}, reading);
  }
};

TEST_F(UrgentFrameTest, TripOrDisturbanceEndsTheWaitForTheFaultBudget) {
  EXPECT_GT(measure_wait(4, true, false), 10ms);
  EXPECT_LT(measure_wait(4, true, true), 3ms);
  EXPECT_LT(measure_wait(4, false, false), 3ms);
}

TEST_F(UrgentFrameTest, WaitsForAQuorumAndForTheUsualDelay) {
  EXPECT_GT(measure_wait(6, false, true), 10ms);
  EXPECT_GE(measure_wait(4, false, true, 20ms), 9ms);
}

TEST_F(FrameBuilderTest, OneSlowSubstationDoesNotDelayEveryFrame) {
  constexpr int delay_count = count_samples(400ms);
  SampleIndex index = first_index;
  const auto run_second = [&](std::size_t slow_count) {
    for (const SampleIndex end = index + count_samples(1s); index < end; ++index) {
      for (std::uint32_t substation = 0; substation < grid.substations.size(); ++substation) {
        frames.add_reading(
            to_sample_time(index), 0,
            make_reading(index - (substation < slow_count ? delay_count : 0), substation));
      }
      while (take_frame(to_sample_time(index))) {
      }
    }
  };
  run_second(1);
  EXPECT_LT(frames.get_latency(), 300ms);
  run_second(grid.substations.size());
  run_second(grid.substations.size());
  EXPECT_GT(frames.get_latency(), 380ms);
}

TEST_F(FrameBuilderTest, AcceptsReadingsWhileItsClockIsBehindByAPeerTimeout) {
  const wire::SubstationReading reading = make_reading(first_index, 0);
  ASSERT_TRUE(is_valid_reading(reading, grid, start_time - 48ms));
  frames.add_reading(start_time - 48ms, 0, reading);
  EXPECT_TRUE(take_frame(start_time + sample_period));
}

/// Follows the tabled load of the first substation, while the second is always heard.
class SilentSubstationTest : public FrameBuilderTest {
 protected:
  GridFrame advance_frame(std::optional<wire::SubstationReading> reading) {
    add_reading(++index_, 1);
    if (reading) {
      reading->set_sample_index(index_);
      frames.add_reading(to_sample_time(index_), 0, *reading);
    }
    return take_frame(to_sample_time(index_) + 15ms).value();
  }

  float get_tabled_mw(const GridFrame& frame) const {
    return frame.tabled_mw[to_index(grid.substations[0].bus)];
  }

  wire::SubstationReading reading = make_reading(0, 0);
  const float feeder_mw = ledger.get_load_mw(grid.substations[0].feeders[0]);

 private:
  SampleIndex index_ = to_sample_index(start_time);
};

TEST_F(SilentSubstationTest, AnOpeningThatIsReadLateMakesNoStep) {
  const float closed_mw = get_tabled_mw(advance_frame(reading));
  for (int count = 0; count < 10; ++count) {
    advance_frame(std::nullopt);
  }
  reading.set_open_breakers(1);
  const GridFrame frame = advance_frame(reading);
  EXPECT_THAT(frame.rereads, testing::ElementsAre(testing::Field(&Reread::mw, feeder_mw)));
  EXPECT_NEAR(get_tabled_mw(frame), closed_mw, 1e-3);
  for (int count = 0; count < count_samples(300s); ++count) {
    advance_frame(reading);
  }
  EXPECT_NEAR(get_tabled_mw(advance_frame(reading)), closed_mw - feeder_mw, 0.01 * feeder_mw);
}

TEST_F(SilentSubstationTest, ACommandedBreakerOpensAfterItsTravelTime) {
  reading.set_commanded_breakers(1);
  const float closed_mw = get_tabled_mw(advance_frame(reading));
  EXPECT_EQ(get_tabled_mw(advance_frame(std::nullopt)), closed_mw);
  for (int count = 0; count < 10; ++count) {
    advance_frame(std::nullopt);
  }
  EXPECT_NEAR(get_tabled_mw(advance_frame(std::nullopt)), closed_mw - feeder_mw, 1e-3);
  reading.set_open_breakers(1);
  EXPECT_THAT(advance_frame(reading).rereads, testing::IsEmpty());
}

TEST_F(FrameBuilderTest, IgnoresStaleAndFutureReadings) {
  for (const SampleIndex index : {INT64_MIN, first_index - 100, first_index + 100, INT64_MAX}) {
    if (const auto reading = make_reading(index, 0); is_valid_reading(reading, grid, start_time)) {
      frames.add_reading(start_time, 0, reading);
    }
  }
  EXPECT_EQ(frames.get_latency(), 0s);
  EXPECT_FALSE(take_frame(start_time + 100ms));
}

TEST_F(FrameBuilderTest, BuildsAFrameFromReorderedAndDuplicatedReadings) {
  for (int copy = 0; copy < 2; ++copy) {
    for (auto substation = static_cast<std::uint32_t>(grid.substations.size()); substation-- > 0;) {
      frames.add_reading(start_time, 0, make_reading(first_index, substation, 0.25F * substation));
    }
  }
  const BusFrame frame = take_frame(start_time + 100ms).value().buses;
  for (std::size_t index = 0; index < grid.substations.size(); ++index) {
    EXPECT_EQ(frame.deviations_hz[to_index(grid.substations[index].bus)], 0.25F * index);
  }
  EXPECT_FALSE(take_frame(start_time + 100ms));
}

}  // namespace
}  // namespace zomara
