// Tests the playback, the locator and the sizing on the plant's samples, with nothing shed.

#include "concentrator/incident/deficit_tracker.hpp"

#include <functional>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/input/grid_files.hpp"
#include "concentrator/incident/frame_assembler.hpp"
#include "concentrator/incident/net_deficit.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time(1000s);
constexpr GridTime event_time = start_time + 4007ms;

class TrackedGrid {
 public:
  /// `source_mw` is by bus, as in `PlantSettings`.
  explicit TrackedGrid(std::vector<double> source_mw = {})
      : plant(grid, {.output_mw = grid.dispatches[0].output_mw, .source_mw = std::move(source_mw)},
              start_time) {
    wire::GridModel model;
    model.set_id(1);
    for (const Unit& unit : grid.units) {
      model.add_tabled_units(model.units_size());
      wire::ModelUnit& item = *model.add_units();
      item.set_kinetic_energy_mw_s(unit.get_kinetic_energy_mw_s());
      item.set_max_mw(unit.max_mw);
      item.set_droop_pu(unit.droop_pu);
      item.set_primary_response_mw(unit.primary_response_mw);
      item.set_servo_time_s(unit.servo_time_s);
      item.set_turbine_time_s(unit.turbine_time_s);
    }
    model.mutable_bus_load_mw()->Resize(static_cast<int>(grid.buses.size()), 0);
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      const double mw = plant.get_feeder_mw(FeederId(index));
      model.mutable_bus_load_mw()->at(static_cast<int>(to_index(grid.feeders[index].bus))) += mw;
      load_mw_ += mw;
    }
    tracker.set_model(model);
  }

  /// No telemetry arrives after `event_time`, so it cannot name a tripped unit.
  void run_until(GridTime time) {
    while (plant.get_time() < time) {
      plant.advance_sample();
      const GridTime now = plant.get_time();
      if (plant.get_telemetry() && now < event_time) {
        apply_telemetry(*plant.get_telemetry());
      }
      if (!tracker.is_ready()) {
        continue;
      }
      for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
        const Sample& sample = plant.get_samples()[index];
        frames_.add_reading(now, to_sample_index(now), grid.feeders[index].bus,
                            sample.frequency_hz - 50, sample.voltage_pu);
      }
      while (std::optional<BusFrame> frame = frames_.take_frame(now + 15ms)) {
        corrupt_frame(*frame);
        tracker.add_frame(std::move(*frame));
      }
      tracker.update_sizes();
      was_frequency_low |= tracker.is_frequency_low();
      highest_deficit_mw = std::max(highest_deficit_mw, sum_deficit().deficit_mw);
    }
  }

  NetDeficit sum_deficit() const { return sum_incident(tracker, ShedSchedule(SystemOptions())); }

  Grid grid = load_grid();
  Plant plant;
  DeficitTracker tracker{grid, {}};
  std::function<void(BusFrame&)> corrupt_frame = [](BusFrame&) {};
  double highest_deficit_mw = 0;
  bool was_frequency_low = false;

 private:
  void apply_telemetry(const wire::UnitTelemetry& telemetry) {
    wire::TableHeader header;
    header.add_orders();
    header.set_planned_ns(to_nanoseconds(plant.get_time()));
    header.set_telemetry_ns(telemetry.measured_ns());
    header.set_load_mw(load_mw_);
    for (int unit = 0; unit < telemetry.output_mw_size(); ++unit) {
      header.add_unit_output_mw(telemetry.output_mw(unit));
      header.set_online_units(header.online_units() | std::uint64_t{telemetry.is_online(unit)}
                                                          << unit);
    }
    tracker.set_header(header);
  }

  FrameAssembler frames_{grid.buses.size()};
  double load_mw_ = 0;
};

TEST(DeficitTracker, NamesAndSizesEachTrippedUnit) {
  for (const std::uint32_t unit : {0, 1, 2, 3, 4, 5}) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, UnitTrip{UnitId(unit)});
    run.run_until(event_time + 300ms);
    ASSERT_EQ(run.tracker.get_disturbances().size(), 1);
    EXPECT_THAT(run.tracker.get_disturbances().back().get_location().units,
                testing::ElementsAre(unit));
    const double expected_mw = run.plant.get_record().losses.at(0).mw;
    EXPECT_NEAR(run.sum_deficit().deficit_mw, expected_mw, 0.02 * expected_mw);
  }
}

TEST(DeficitTracker, KeepsATrippedUnitOfflineWhileTelemetryIsDown) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(8)});
  run.run_until(event_time + 62s);
  ASSERT_TRUE(run.tracker.get_disturbances().empty());
  for (int table_index = 0; table_index < 2; ++table_index) {
    run.tracker.set_header(wire::TableHeader(run.tracker.get_header()));
    EXPECT_FALSE(run.tracker.get_swing_model().is_online(8, run.tracker.get_newest_index()));
  }
}

TEST(DeficitTracker, UndatedScanThatArrivesAfterATripDoesNotRefuteIt) {
  for (const bool is_undated : {false, true}) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, UnitTrip{UnitId(2)});
    run.run_until(event_time + 500ms);
    wire::TableHeader header = run.tracker.get_header();
    header.set_telemetry_ns(to_nanoseconds(event_time + 400ms));
    header.set_is_telemetry_undated(is_undated);
    run.tracker.set_header(header);
    EXPECT_EQ(run.tracker.get_disturbances().front().is_unit_trip(), is_undated);
  }
}

TEST(DeficitTracker, UndatedScanThatIsOverFourSecondsOldDoesNotRefuteATrip) {
  int refuted_count = 0;
  for (const int unit : {2, 6, 10, 11}) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, UnitTrip{UnitId(unit)});
    run.run_until(event_time + 500ms);
    wire::TableHeader header = run.tracker.get_header();
    run.run_until(event_time + 4500ms);
    ASSERT_TRUE(run.tracker.get_disturbances().at(0).is_unit_trip());
    header.set_telemetry_ns(to_nanoseconds(event_time + 4400ms));
    header.set_is_telemetry_undated(true);
    run.tracker.set_header(header);
    refuted_count += run.tracker.get_disturbances().at(0).is_unit_trip() ? 0 : 1;
  }
  EXPECT_EQ(refuted_count, 0);
}

TEST(DeficitTracker, LocatesAndBoundsALossWithNoUnit) {
  for (std::size_t bus = 0; bus < 40; bus += 5) {
    std::vector<double> source_mw(40);
    source_mw[bus] = 100;
    TrackedGrid run(source_mw);
    run.plant.schedule_event(event_time, GenerationLoss{BusId(bus), 100});
    run.run_until(event_time + 400ms);
    ASSERT_FALSE(run.tracker.get_disturbances().empty());
    const Disturbance& loss = run.tracker.get_disturbances().front();
    EXPECT_EQ(loss.get_location().bus, bus);
    EXPECT_FALSE(loss.is_tabled) << "bus " << bus;
    EXPECT_NEAR(loss.size.value().mean_mw, 100, std::min(10.0, 3 * loss.size.value().sigma_mw))
        << "bus " << bus;
  }
}

TEST(DeficitTracker, SizesAddedLoadWithinTheTolerance) {
  double largest_mw = 0;
  for (std::size_t bus = 0; bus < 40; bus += 5) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, GenerationLoss{BusId(bus), 100});
    // No generation explains the step, so it may be a resistive fault until one would have cleared.
    run.run_until(event_time + 480ms);
    EXPECT_EQ(run.sum_deficit().deficit_mw, 0) << "bus " << bus;
    run.run_until(event_time + 600ms);
    const double size_mw = run.sum_deficit().deficit_mw;
    EXPECT_GT(size_mw, 90) << "bus " << bus;
    largest_mw = std::max(largest_mw, size_mw);
  }
  EXPECT_LT(largest_mw, 110);
}

TEST(DeficitTracker, KeepsASmallLossThatAFaultFollows) {
  for (const Duration delay : {66ms, 100ms}) {
    std::vector<double> source_mw(40);
    source_mw[35] = 14;
    TrackedGrid run(source_mw);
    run.plant.schedule_event(event_time, GenerationLoss{BusId(35), 14});
    run.plant.schedule_event(event_time + delay, VoltageSag{BusId(13), 0.48, -1, 0.289});
    run.run_until(event_time + 5s);
    ASSERT_FALSE(run.tracker.get_disturbances().empty());
    EXPECT_LE(run.tracker.get_disturbances().front().first_index, to_sample_index(event_time) + 2);
    EXPECT_NEAR(run.sum_deficit().deficit_mw, 14, 3);
  }
}

/// Returns the deficit 5 s after a loss of `mw`, whose flows noise makes indistinct at first.
double measure_indistinct_loss_mw(double mw) {
  TrackedGrid run;
  run.corrupt_frame = [](BusFrame& frame) {
    const SampleIndex age = frame.index - to_sample_index(event_time);
    for (const int bus : {20, 21}) {
      frame.deviations_hz[bus] += age == 1 ? -0.07F : age > 12 && age <= 22 ? 0.007F : 0;
    }
  };
  run.plant.schedule_event(event_time, GenerationLoss{BusId(10), mw});
  run.run_until(event_time + 1s);
  EXPECT_EQ(run.tracker.get_disturbances().size(), 1);
  EXPECT_FALSE(run.tracker.get_disturbances().at(0).is_confirmed);
  run.run_until(event_time + 5s);
  EXPECT_TRUE(mw > 11 || !run.was_frequency_low);
  return run.sum_deficit().deficit_mw;
}

TEST(DeficitTracker, CountsALastingIndistinctLossBeyondTwoLoadSwitchings) {
  EXPECT_NEAR(measure_indistinct_loss_mw(13), 13, 3);
}

TEST(KnownIssueDeficitTracker, CountsALastingLossWhoseFlowsAreIndistinctAtFirst) {
  const double deficit_mw = measure_indistinct_loss_mw(11);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(deficit_mw, 11, 3), "evaluates to 0");
}

TEST(DeficitTracker, SumsSimultaneousTrips) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(0)});
  run.plant.schedule_event(event_time, UnitTrip{UnitId(3)});
  run.run_until(event_time + 200ms);
  const auto& losses = run.plant.get_record().losses;
  EXPECT_NEAR(run.sum_deficit().deficit_mw, losses.at(0).mw + losses.at(1).mw, 5);
}

TEST(DeficitTracker, FindsNoDeficitInAFaultAtAPowerStation) {
  for (const int unit : {0, 1, 3}) {
    for (const double phase_deg : {-25, -10, 15}) {
      TrackedGrid run;
      run.plant.schedule_event(event_time,
                               VoltageSag{run.grid.units[unit].bus, 0.78, phase_deg, 0.3});
      run.run_until(event_time + 3s);
      EXPECT_EQ(run.highest_deficit_mw, 0) << "unit " << unit << ", phase_deg " << phase_deg;
    }
  }
}

TEST(DeficitTracker, FindsNoDeficitInLoadThatReturns) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, LoadStep{BusId(20), -50});
  run.plant.schedule_event(event_time + 1s, LoadStep{BusId(20), 50});
  run.run_until(event_time + 5s);
  EXPECT_EQ(run.tracker.get_disturbances().size(), 2);
  EXPECT_EQ(run.highest_deficit_mw, 0);
}

TEST(DeficitTracker, ExcludesOneBusWithAWrongFrequency) {
  for (const double fall_hz_per_s : {0.05, 1.0, 100.0}) {
    TrackedGrid run;
    run.corrupt_frame = [fall_hz_per_s](BusFrame& frame) {
      const double elapsed_s = to_seconds(to_sample_time(frame.index) - event_time);
      frame.deviations_hz[0] -= elapsed_s < 5 ? std::clamp(fall_hz_per_s * elapsed_s, 0.0, 2.0) : 0;
    };
    run.run_until(event_time + 4s);
    EXPECT_TRUE(run.tracker.get_trace().is_excluded(0)) << fall_hz_per_s;
    run.run_until(event_time + 7s);
    EXPECT_FALSE(run.tracker.get_trace().is_excluded(0)) << fall_hz_per_s;
    EXPECT_FALSE(run.was_frequency_low) << fall_hz_per_s;
    EXPECT_EQ(run.highest_deficit_mw, 0) << fall_hz_per_s;
  }
}

TEST(DeficitTracker, SizesATripWhoseBusReadsASmallOffset) {
  for (const float offset_hz : {-0.06F, -0.02F, 0.02F}) {
    TrackedGrid run;
    run.corrupt_frame = [offset_hz](BusFrame& frame) {
      frame.deviations_hz[0] += to_sample_time(frame.index) > event_time - 1s ? offset_hz : 0;
    };
    run.plant.schedule_event(event_time, UnitTrip{UnitId(0)});
    run.run_until(event_time + 300ms);
    const double expected_mw = run.plant.get_record().losses.at(0).mw;
    EXPECT_NEAR(run.sum_deficit().deficit_mw, expected_mw, 0.1 * expected_mw) << offset_hz;
  }
}

TEST(DeficitTracker, SizesATripWhileOneBusIsFrozen) {
  for (const std::size_t bus : {1, 7, 20}) {
    TrackedGrid run;
    run.corrupt_frame = [bus](BusFrame& frame) {
      frame.deviations_hz[bus] = 0;
      frame.voltages_pu[bus] = 1;
    };
    run.plant.schedule_event(event_time, UnitTrip{UnitId(2)});
    run.run_until(event_time + 300ms);
    const double expected_mw = run.plant.get_record().losses.at(0).mw;
    EXPECT_NEAR(run.sum_deficit().deficit_mw, expected_mw, 0.05 * expected_mw) << "bus " << bus;
  }
}

TEST(DeficitTracker, KeepsTheSizeOfAStepAcrossAGapInTheOpenings) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(2)});
  run.run_until(event_time + 300ms);
  run.tracker.clear_disturbances();
  EXPECT_NEAR(run.tracker.find_largest_step_mw(), run.plant.get_record().losses.at(0).mw, 3);
  EXPECT_EQ(run.tracker.measure_imbalance(count_samples(400ms)).total_mw, 0);
}

TEST(UnitStates, WidensOverdueTelemetry) {
  wire::GridModel model;
  model.add_units();
  model.add_tabled_units(0);
  wire::TableHeader header;
  header.set_telemetry_ns(to_nanoseconds(start_time));
  header.set_planned_ns(to_nanoseconds(start_time + 17s));
  header.set_online_units(1);
  header.add_unit_output_mw(100);
  UnitStates units;
  units.apply_header(model, header);
  EXPECT_GT(units.predict_output(0, start_time + 17s).value().sigma_mw, 15);
}

}  // namespace
}  // namespace zomara
