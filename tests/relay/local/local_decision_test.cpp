#include "relay/local/local_decision.hpp"

#include <deque>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/core/random.hpp"
#include "common/protocol/model_transfer.hpp"
#include "model/signatures/cut_off_contract.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};
constexpr GridTime event_time = start_time + 3007ms;

/// The built-in grid at peak, with one decision for each substation.
class LocalFleet : public testing::Test {
 protected:
  struct Outcome {
    std::vector<double> positions_mw;  ///< By substation.
    double shed_mw = 0;
    double nadir_hz = 50;
  };

  LocalFleet() {
    options.backup_trip = true;
    contents = build_response_models(grid, options, make_model_inputs(grid), 2);
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      if (grid.feeders[index].is_sheddable) {
        ranking.push_back(to_id<FeederId>(index));
      }
    }
    Random(1).shuffle(ranking);
    std::ranges::stable_sort(ranking, {}, [&](FeederId id) { return grid[id].continuity_price; });
  }

  /// Runs until `duration` after `event`. With `fleet_mw`, a fleet sheds that much 40 ms after the
  /// event and the decisions open nothing. Without, each opens its own substation's feeders.
  Outcome run_event(const PlantEvent& event, Duration duration,
                    std::optional<double> fleet_mw = {}) const {
    Plant plant(grid, {.seed = 7, .output_mw = output_mw}, start_time);
    plant.schedule_event(event_time, event);
    const auto header =
        std::make_shared<wire::TableHeader>(make_steady_header(grid, output_mw, event_time));
    std::deque<LocalDecision> decisions;
    for (const Substation& substation : grid.substations) {
      decisions.emplace_back(options).set_model(
          parse_response_model(contents[to_index(substation.bus)]));
      decisions.back().set_header(header);
    }
    std::vector<std::pair<FeederId, double>> thresholds_mw;
    for (double preceding_mw = 0; const FeederId id : ranking) {
      thresholds_mw.emplace_back(id, preceding_mw + plant.get_feeder_mw(id) / 2);
      preceding_mw += plant.get_feeder_mw(id);
    }
    Outcome outcome{std::vector<double>(decisions.size())};
    while (plant.get_time() < event_time + duration) {
      plant.advance_sample();
      const GridTime now = plant.get_time();
      for (std::size_t index = 0; index < decisions.size(); ++index) {
        const Sample& sample = plant.get_samples()[to_index(grid.substations[index].feeders[0])];
        if (sample.voltage_pu >= options.undervoltage_pu) {
          decisions[index].add_sample(to_sample_index(now), sample.frequency_hz - 50,
                                      sample.voltage_pu);
          outcome.positions_mw[index] += decisions[index].decide_step({}).value_or(LocalStep()).mw;
        }
      }
      std::erase_if(thresholds_mw, [&](const auto& entry) {
        const auto& [id, threshold_mw] = entry;
        const bool is_opened =
            fleet_mw ? now > event_time + 30ms && threshold_mw <= *fleet_mw
                     : threshold_mw <= outcome.positions_mw[to_index(grid[id].substation)];
        if (is_opened) {
          plant.command_breaker(now, {.feeder = id, .expiry = now + 1s});
          outcome.shed_mw += plant.get_feeder_mw(id);
        }
        return is_opened;
      });
      outcome.nadir_hz = std::min(outcome.nadir_hz, plant.get_record().frequency.back().min_hz);
    }
    return outcome;
  }

  Grid grid = load_grid();
  std::vector<double> output_mw = grid.dispatches[0].output_mw;
  SystemOptions options;
  std::vector<std::string> contents;
  std::vector<FeederId> ranking;
};

TEST_F(LocalFleet, ShedsEachLargeTripWithNoNetwork) {
  for (std::uint32_t unit = 0; unit < 5; ++unit) {
    SCOPED_TRACE(grid.units[unit].name);
    const double mw = output_mw[unit];
    EXPECT_GT(run_event(UnitTrip{UnitId{unit}}, 440ms).shed_mw, 0.8 * mw);
    const Outcome outcome = run_event(UnitTrip{UnitId{unit}}, 10s);
    EXPECT_NEAR(outcome.shed_mw, mw, 0.1 * mw);
    EXPECT_GT(outcome.nadir_hz, options.minimum_hz);
  }
  // A relay fetches no larger model, and then never arms.
  EXPECT_LE(contents[0].size(), max_model_chunk_count * model_chunk_size);
}

TEST_F(LocalFleet, OpensBetweenThePromisedShareAndTheReachBesideAFleet) {
  for (std::uint32_t unit = 0; unit < 4; ++unit) {
    const double mw = output_mw[unit];
    const Outcome outcome =
        run_event(UnitTrip{UnitId{unit}}, (CutOffContract::clear_count + 1) * sample_period, mw);
    for (const double position_mw : outcome.positions_mw) {
      EXPECT_GE(position_mw, 0.6 * mw) << grid.units[unit].name;
      EXPECT_LE(position_mw, CutOffContract::reach_share * mw) << grid.units[unit].name;
    }
  }
}

TEST_F(LocalFleet, RidesThroughShortCircuitsLineOpeningsAndSwitchedLoad) {
  std::vector<PlantEvent> events{LoadStep{BusId{3}, 5}, LoadStep{BusId{9}, -40}, LineSwitching{11},
                                 LineSwitching{6}};
  for (const std::uint32_t bus : {0, 1, 7, 15, 23}) {
    for (const double resistance_pu : {0.0, 0.28, 1.0}) {
      events.emplace_back(ShortCircuit{{BusId{bus}, FaultPhases::three_phase, resistance_pu}, 0.1});
    }
  }
  for (std::size_t index = 0; index < events.size(); ++index) {
    EXPECT_EQ(std::ranges::max(run_event(events[index], 5s).positions_mw), 0) << "event " << index;
  }
}

TEST_F(LocalFleet, TakesOnlyFiniteStepsOnAnySamples) {
  const auto model = parse_response_model(contents[0]);
  int step_count = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    LocalDecision decision(options);
    decision.set_model(model);
    decision.set_header(
        std::make_shared<wire::TableHeader>(make_steady_header(grid, output_mw, start_time)));
    double deviation_hz = 0;
    double slope_hz = 0;
    double voltage_pu = 1;
    for (SampleIndex index = to_sample_index(start_time), end = index + 1500; index < end;
         index += random.draw_bernoulli(0.01) ? 2 + random.draw_index(80) : 1) {
      const bool is_jump = random.draw_bernoulli(0.02);
      slope_hz = is_jump ? random.draw_uniform(-0.04, 0.03) : slope_hz;
      voltage_pu = is_jump ? random.draw_uniform(0.7, 1.2) : voltage_pu;
      deviation_hz = std::clamp(deviation_hz + slope_hz, -3.0, 3.0);
      decision.add_sample(index, deviation_hz + (is_jump ? random.draw_normal() : 0), voltage_pu);
      if (const std::optional<LocalStep> step = decision.decide_step({})) {
        ++step_count;
        ASSERT_TRUE(std::isfinite(step->mw) && step->mw > 0) << "seed " << seed;
      }
    }
  }
  EXPECT_GT(step_count, 0);
}

/// A decision whose model has one machine of 100 MW for each Hz/s, and no responses.
class UnmodelledBus {
 public:
  UnmodelledBus() {
    auto model = std::make_shared<ResponseModel>();
    wire::ModelUnit& unit = *model->grid.add_units();
    unit.set_is_online(true);
    unit.set_kinetic_energy_mw_s(2500);
    unit.set_droop_pu(0.05F);
    unit.set_servo_time_s(0.5F);
    unit.set_turbine_time_s(5);
    auto header = std::make_shared<wire::TableHeader>();
    header->set_load_mw(700);
    header->set_feeder_count(460);
    decision.set_model(model);
    decision.set_header(header);
  }

  /// Frequency is steady for 3 s and then falls. Returns the first step, within 6 s of that.
  std::optional<LocalStep> run_fall(double hz_per_s, const LocalInputs& inputs = {}) {
    for (int count = -150; count < 300; ++count) {
      deviation_hz = -hz_per_s * to_seconds(std::max(count, 0) * sample_period);
      decision.add_sample(++index, deviation_hz, 1);
      if (const std::optional<LocalStep> step = decision.decide_step(inputs)) {
        return step;
      }
    }
    return std::nullopt;
  }

  LocalDecision decision{SystemOptions()};
  SampleIndex index = to_sample_index(start_time);
  double deviation_hz = 0;
};

TEST(LocalDecision, ActsOnAFallThatNothingExplainsWithinItsImbalance) {
  for (const double hz_per_s : {0.1, 0.3, 0.6, 1.2, 2.0}) {
    UnmodelledBus bus;
    const double mw = bus.run_fall(hz_per_s).value_or(LocalStep()).mw;
    EXPECT_GT(bus.deviation_hz, -0.62) << hz_per_s;
    EXPECT_GT(mw, 0.6 * 100 * hz_per_s) << hz_per_s;
    // Load damping adds 14 MW for each Hz.
    EXPECT_LE(mw, 100 * hz_per_s - 14 * bus.deviation_hz) << hz_per_s;
  }
}

TEST(LocalDecision, IgnoresTheFrequencyOfADecayingBus) {
  EXPECT_FALSE(UnmodelledBus().run_fall(0.5, {.is_voltage_decaying = true}));
}

RC_GTEST_PROP(LocalDecision, PositionIsTheLargerOfTheLocalAndRemoteAmounts, ()) {
  UnmodelledBus bus;
  const LocalStep step = bus.run_fall(*rc::gen::inRange(5, 20) / 10.0).value_or(LocalStep());
  RC_ASSERT(step.mw > 0);
  double position_mw = step.mw;
  double fleet_mw = 0;
  for (const int mw : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 80))) {
    fleet_mw += mw;
    position_mw += bus.decision.follow_round({1.0 * mw, LocalRule::round, step.onset_index});
    RC_ASSERT(std::abs(position_mw - std::max(step.mw, fleet_mw)) < 1e-6);
  }
}

}  // namespace
}  // namespace zomara
