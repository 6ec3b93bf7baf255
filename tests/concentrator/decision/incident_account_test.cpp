// Tests the estimator and the account on the plant's samples, with no meters and nothing shed.

#include "concentrator/decision/incident_account.hpp"

#include <functional>

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "sim/plant/plant.hpp"
#include "support/nameplate_model.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time(1000s);
constexpr GridTime event_time = start_time + 4007ms;

class TrackedGrid {
 public:
  /// `source_mw` is by bus, as in `PlantSettings`.
  explicit TrackedGrid(std::vector<double> source_mw = {}, Grid tracked_grid = load_grid())
      : grid(std::move(tracked_grid)),
        plant(grid, {.output_mw = grid.dispatches[0].output_mw, .source_mw = std::move(source_mw)},
              start_time) {
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      tabled_mw_[to_index(grid.feeders[index].bus)] += plant.get_feeder_mw(to_id<FeederId>(index));
    }
    estimator.set_model(make_nameplate_model(grid, tabled_mw_));
  }

  /// No telemetry arrives after `event_time`, so it cannot name a tripped unit.
  void run_until(GridTime time) {
    while (plant.get_time() < time) {
      plant.advance_sample();
      if (plant.get_telemetry() && plant.get_time() < event_time) {
        wire::TableHeader header =
            make_telemetry_header(grid, *plant.get_telemetry(), plant.get_time(), tabled_mw_);
        corrupt_header(header);
        estimator.set_header(header);
      }
      if (estimator.is_ready()) {
        estimator.add_frame(make_frame());
      }
      if (estimator.is_ready() && estimator.has_samples()) {
        incident = account_.advance_incident(estimator, 0);
        was_frequency_low |= is_frequency_low(estimator.get_trace(), ShedSchedule(options));
        highest_deficit_mw = std::max(highest_deficit_mw, get_deficit_mw());
      }
    }
  }

  double get_deficit_mw() const { return incident.net.mean_mw; }
  double get_loss_mw(std::size_t index = 0) const { return plant.get_record().losses.at(index).mw; }

  Grid grid;
  SystemOptions options{.unit_meters = false};
  Plant plant;
  DeficitEstimator estimator{grid, options};
  IncidentDeficit incident;
  std::function<void(BusFrame&)> corrupt_frame = [](BusFrame&) {};
  std::function<void(wire::TableHeader&)> corrupt_header = [](wire::TableHeader&) {};
  std::function<void(std::vector<MeterSample>&)> read_meters = [](std::vector<MeterSample>&) {};
  double highest_deficit_mw = 0;
  bool was_frequency_low = false;

 private:
  GridFrame make_frame() const {
    GridFrame frame{.buses = {to_sample_index(plant.get_time())},
                    .tabled_mw = tabled_mw_,
                    .load_ratios = std::vector<float>(grid.buses.size()),
                    .is_heard = std::vector<bool>(grid.buses.size(), true),
                    .meters = std::vector<MeterSample>(grid.units.size())};
    std::vector<std::vector<double>> deviations_hz(grid.buses.size());
    std::vector<std::vector<double>> voltages_pu(grid.buses.size());
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      const Sample& sample = plant.get_samples()[index];
      const std::size_t bus = to_index(grid.feeders[index].bus);
      deviations_hz[bus].push_back(sample.frequency_hz - options.nominal_hz);
      voltages_pu[bus].push_back(sample.voltage_pu);
      frame.load_ratios[bus] += static_cast<float>(sample.load_mw) / tabled_mw_[bus];
    }
    std::ranges::transform(deviations_hz, std::back_inserter(frame.buses.deviations_hz),
                           select_middle);
    std::ranges::transform(voltages_pu, std::back_inserter(frame.buses.voltages_pu), select_middle);
    corrupt_frame(frame.buses);
    read_meters(frame.meters);
    return frame;
  }

  std::vector<float> tabled_mw_ = std::vector<float>(grid.buses.size());
  IncidentAccount account_{options};
};

std::vector<double> make_source(std::size_t bus, double mw) {
  std::vector<double> source_mw(40);
  source_mw[bus] = mw;
  return source_mw;
}

TEST(IncidentAccount, NamesAndSizesEachTrippedUnit) {
  for (const std::uint32_t unit : {0, 1, 2, 3, 4, 5}) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, UnitTrip{UnitId(unit)});
    run.run_until(event_time + 300ms);
    EXPECT_THAT(run.estimator.get_trips(),
                testing::ElementsAre(testing::Field(&TrippedUnit::unit, unit)));
    EXPECT_NEAR(run.get_deficit_mw(), run.get_loss_mw(), 0.02 * run.get_loss_mw());
  }
}

TEST(IncidentAccount, UnitThatTelemetryShowsLateMakesNoStep) {
  TrackedGrid run;
  run.corrupt_header = [&](wire::TableHeader& header) {
    if (run.plant.get_time() < start_time + 1500ms) {
      header.set_online_units(header.online_units() & ~std::uint64_t{1 << 2});
    }
  };
  run.run_until(start_time + 4s);
  EXPECT_TRUE(run.estimator.get_swing_model().is_online(2, run.estimator.get_newest_index()));
  EXPECT_THAT(run.estimator.get_steps(), testing::IsEmpty());
}

TEST(IncidentAccount, FalseOpenStatusOfARunningUnitIsNoTrip) {
  TrackedGrid run;
  run.read_meters = [&](std::vector<MeterSample>& meters) {
    const UnitSample& sample = run.plant.get_unit_samples()[2];
    meters[2] = {static_cast<float>(sample.output_mw), static_cast<float>(sample.output_mvar),
                 run.plant.get_time() < event_time};
  };
  run.run_until(event_time + 2s);
  EXPECT_THAT(run.estimator.get_trips(), testing::IsEmpty());
  EXPECT_EQ(run.highest_deficit_mw, 0);
}

TEST(IncidentAccount, NamesOneOfTwoUnitsAtABus) {
  Grid grid = load_grid();
  grid.units[3].bus = grid.units[2].bus;
  for (const std::uint32_t unit : {2, 3}) {
    TrackedGrid run({}, grid);
    run.plant.schedule_event(event_time, UnitTrip{UnitId(unit)});
    run.run_until(event_time + 240ms);
    EXPECT_THAT(run.estimator.get_trips(),
                testing::ElementsAre(testing::Field(&TrippedUnit::unit, unit)));
    EXPECT_NEAR(run.get_deficit_mw(), run.get_loss_mw(), 0.02 * run.get_loss_mw());
  }
}

TEST(IncidentAccount, SizesATripWhoseBusDrifts) {
  TrackedGrid run;
  run.corrupt_frame = [&](BusFrame& frame) {
    const double drift_s = std::max(0.0, to_seconds(run.plant.get_time() - event_time + 150ms));
    frame.deviations_hz[0] -= static_cast<float>(0.2 * drift_s);
  };
  run.plant.schedule_event(event_time, UnitTrip{UnitId(0)});
  run.run_until(event_time + 700ms);
  EXPECT_NEAR(run.highest_deficit_mw, run.get_loss_mw(), 0.05 * run.get_loss_mw());
}

TEST(IncidentAccount, KeepsATrippedUnitOfflineWhileTelemetryIsDown) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(8)});
  run.run_until(event_time + 62s);
  for (int table_index = 0; table_index < 2; ++table_index) {
    run.estimator.set_header(wire::TableHeader(run.estimator.get_header()));
    EXPECT_FALSE(run.estimator.get_swing_model().is_online(8, run.estimator.get_newest_index()));
  }
}

/// Returns whether the trip of `unit` is still known after a scan from before it arrives at `age`.
bool has_trip_after_scan(std::uint32_t unit, Duration age, bool is_undated) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(unit)});
  run.run_until(event_time + age);
  EXPECT_EQ(run.estimator.get_trips().size(), 1) << "unit " << unit;
  wire::TableHeader header = run.estimator.get_header();
  header.set_planned_ns(to_nanoseconds(event_time + age));
  header.set_telemetry_ns(to_nanoseconds(event_time + age - 100ms));
  header.set_is_telemetry_undated(is_undated);
  run.estimator.set_header(header);
  run.run_until(event_time + age + 2 * sample_period);
  return !run.estimator.get_trips().empty();
}

TEST(IncidentAccount, UndatedScanThatArrivesAfterATripDoesNotRefuteIt) {
  EXPECT_TRUE(has_trip_after_scan(2, 500ms, true));
  EXPECT_FALSE(has_trip_after_scan(2, 500ms, false));
}

TEST(IncidentAccount, UndatedScanThatIsOverFourSecondsOldDoesNotRefuteATrip) {
  for (const std::uint32_t unit : {2, 6, 10, 11}) {
    EXPECT_TRUE(has_trip_after_scan(unit, 4500ms, true)) << "unit " << unit;
  }
}

TEST(IncidentAccount, LocatesAndBoundsALossWithNoUnit) {
  for (std::size_t bus = 0; bus < 40; bus += 5) {
    SCOPED_TRACE(bus);
    TrackedGrid run(make_source(bus, 100));
    run.plant.schedule_event(event_time, GenerationLoss{BusId(bus), 100});
    run.run_until(event_time + 400ms);
    ASSERT_FALSE(run.estimator.get_steps().empty());
    EXPECT_THAT(run.estimator.get_trips(), testing::IsEmpty());
    const PowerStep& step = run.estimator.get_steps().front();
    EXPECT_EQ(step.likely_bus, bus);
    EXPECT_NEAR(step.size.mean_mw, 100, std::min(10.0, 3 * step.size.sigma_mw));
  }
}

TEST(IncidentAccount, SizesAddedLoadWithinTheTolerance) {
  for (std::size_t bus = 0; bus < 40; bus += 5) {
    TrackedGrid run;
    run.plant.schedule_event(event_time, GenerationLoss{BusId(bus), 100});
    // No generation explains the step, so it may be a resistive fault until one would have cleared.
    run.run_until(event_time + 480ms);
    EXPECT_EQ(run.get_deficit_mw(), 0) << "bus " << bus;
    run.run_until(event_time + 600ms);
    EXPECT_NEAR(run.get_deficit_mw(), 100, 10) << "bus " << bus;
  }
}

TEST(IncidentAccount, ReleasesAtMostTheLossAndOnlyKnownGenerationWhileAFaultIsPossible) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::size_t bus = random.draw_index(40);
    const double mw = random.draw_uniform(40, 120);
    const bool has_source = seed % 2 == 0;
    TrackedGrid run(make_source(bus, has_source ? mw : 0));
    run.plant.schedule_event(event_time, GenerationLoss{BusId(bus), mw});
    run.run_until(event_time + 480ms);
    const PowerStep& step = run.estimator.get_steps().at(0);
    EXPECT_EQ(step.supply_mw + step.size.sigma_mw >= step.size.mean_mw, has_source);
    EXPECT_EQ(run.highest_deficit_mw > 0, has_source);
    run.run_until(event_time + 700ms);
    EXPECT_LE(run.incident.net.mean_mw - 2.5 * run.incident.net.sigma_mw, mw);
  }
}

TEST(IncidentAccount, KeepsASmallLossThatAFaultFollows) {
  for (const Duration delay : {66ms, 100ms}) {
    TrackedGrid run(make_source(35, 14));
    run.plant.schedule_event(event_time, GenerationLoss{BusId(35), 14});
    run.plant.schedule_event(event_time + delay, VoltageSag{BusId(13), 0.48, -1, 0.289});
    run.run_until(event_time + 5s);
    EXPECT_LE(run.incident.first_index, to_sample_index(event_time) + 2);
    EXPECT_NEAR(run.get_deficit_mw(), 14, 3);
  }
}

TEST(IncidentAccount, CountsALastingLossWhoseFlowsAreIndistinctAtFirst) {
  for (const double mw : {11, 13}) {
    TrackedGrid run;
    run.corrupt_frame = [](BusFrame& frame) {
      const SampleIndex age = frame.index - to_sample_index(event_time);
      for (const int bus : {20, 21}) {
        frame.deviations_hz[bus] += age == 1 ? -0.07F : age > 12 && age <= 22 ? 0.007F : 0;
      }
    };
    run.plant.schedule_event(event_time, GenerationLoss{BusId(10), mw});
    run.run_until(event_time + 5s);
    EXPECT_NEAR(run.get_deficit_mw(), mw, 3);
  }
}

TEST(IncidentAccount, SumsSimultaneousTrips) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, UnitTrip{UnitId(0)});
  run.plant.schedule_event(event_time, UnitTrip{UnitId(3)});
  run.run_until(event_time + 200ms);
  EXPECT_NEAR(run.get_deficit_mw(), run.get_loss_mw(0) + run.get_loss_mw(1), 5);
}

TEST(IncidentAccount, FindsNoDeficitInAFaultAtAPowerStation) {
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

TEST(IncidentAccount, FindsNoDeficitInLoadThatReturns) {
  TrackedGrid run;
  run.plant.schedule_event(event_time, LoadStep{BusId(20), -50});
  run.plant.schedule_event(event_time + 1s, LoadStep{BusId(20), 50});
  run.run_until(event_time + 5s);
  EXPECT_EQ(run.estimator.get_steps().size(), 2);
  EXPECT_EQ(run.highest_deficit_mw, 0);
}

TEST(IncidentAccount, ExcludesOneBusWithAWrongFrequency) {
  for (const double fall_hz_per_s : {0.05, 1.0, 100.0}) {
    SCOPED_TRACE(fall_hz_per_s);
    TrackedGrid run;
    run.corrupt_frame = [fall_hz_per_s](BusFrame& frame) {
      const double elapsed_s = to_seconds(to_sample_time(frame.index) - event_time);
      frame.deviations_hz[0] -= elapsed_s < 5 ? std::clamp(fall_hz_per_s * elapsed_s, 0.0, 2.0) : 0;
    };
    run.run_until(event_time + 4s);
    EXPECT_TRUE(run.estimator.get_trace().is_excluded(0));
    run.run_until(event_time + 7s);
    EXPECT_FALSE(run.estimator.get_trace().is_excluded(0));
    EXPECT_FALSE(run.was_frequency_low);
    EXPECT_EQ(run.highest_deficit_mw, 0);
  }
}

TEST(IncidentAccount, SizesATripWhoseBusReadsASmallOffset) {
  for (const float offset_hz : {-0.06F, -0.02F, 0.02F}) {
    TrackedGrid run;
    run.corrupt_frame = [offset_hz](BusFrame& frame) {
      frame.deviations_hz[0] += to_sample_time(frame.index) > event_time - 1s ? offset_hz : 0;
    };
    run.plant.schedule_event(event_time, UnitTrip{UnitId(0)});
    run.run_until(event_time + 300ms);
    EXPECT_NEAR(run.get_deficit_mw(), run.get_loss_mw(), 0.1 * run.get_loss_mw()) << offset_hz;
  }
}

TEST(IncidentAccount, SizesATripWhileOneBusIsFrozen) {
  for (const std::size_t bus : {1, 7, 20}) {
    TrackedGrid run;
    run.corrupt_frame = [bus](BusFrame& frame) {
      frame.deviations_hz[bus] = 0;
      frame.voltages_pu[bus] = 1;
    };
    run.plant.schedule_event(event_time, UnitTrip{UnitId(2)});
    run.run_until(event_time + 300ms);
    EXPECT_NEAR(run.get_deficit_mw(), run.get_loss_mw(), 0.05 * run.get_loss_mw()) << "bus " << bus;
  }
}

TEST(IncidentAccount, MeasuresNoRampBeforeASplitThatFollowsTheLastSample) {
  TrackedGrid tracked;
  tracked.run_until(event_time);
  tracked.corrupt_frame = [](BusFrame& frame) { std::ranges::fill(frame.deviations_hz, NAN); };
  tracked.run_until(event_time + 2s);
  const SampleIndex onset = to_sample_index(tracked.plant.get_time());
  ASSERT_GT(onset, tracked.estimator.get_newest_index() + count_samples(1s));
  tracked.estimator.add_split({.first_index = onset, .size = {30, 1}});
  tracked.run_until(event_time + 2100ms);
  EXPECT_EQ(tracked.incident.released_mw, 30);
  EXPECT_EQ(tracked.incident.earlier_mw, 0);
}

}  // namespace
}  // namespace zomara
