#include "relay/local/loss_filter.hpp"

#include <deque>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "relay/local/loss_tracker.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};
constexpr GridTime event_time = start_time + 3007ms;

/// A relay opens beside a fleet from this evidence.
constexpr double min_evidence = 6;

struct Disturbance {
  std::vector<std::pair<Duration, PlantEvent>> events;  ///< From `event_time`.
  std::vector<std::pair<Duration, double>> rounds_mw;   ///< The fleet's, likewise.
  Duration duration = 1500ms;
  double frequency_noise_hz = 0.001;
};

/// The built-in grid at peak, with one tracker for each substation.
class BusBeliefs : public testing::Test {
 protected:
  void train_models(const ModelInputs& inputs) {
    contents_ = build_response_models(grid, options_, inputs, 2);
  }

  /// Returns each substation's belief of the highest evidence at the end of a filter.
  std::vector<LossBelief> run_disturbance(const Disturbance& disturbance) {
    if (contents_.empty()) {
      train_models(make_model_inputs(grid));
    }
    Plant plant(
        grid,
        {.seed = 3, .output_mw = output_mw, .frequency_noise_hz = disturbance.frequency_noise_hz},
        start_time);
    for (const auto& [delay, event] : disturbance.events) {
      plant.schedule_event(event_time + delay, event);
    }
    schedule_rounds(disturbance, plant);
    std::deque<Bus> buses;
    for (const Substation& substation : grid.substations) {
      buses.push_back({BusMonitor(options_), make_prior(substation.bus), substation.feeders[0]});
    }
    while (plant.get_time() < event_time + disturbance.duration) {
      plant.advance_sample();
      for (Bus& bus : buses) {
        add_sample(plant.get_samples()[to_index(bus.feeder)], bus);
      }
    }
    std::vector<LossBelief> beliefs;
    std::ranges::transform(buses, std::back_inserter(beliefs), &Bus::belief);
    return beliefs;
  }

  /// The share of `beliefs` that are sure of a loss within a quarter of `mw`.
  static double compute_correct_share(const std::vector<LossBelief>& beliefs, double mw) {
    const auto is_correct = [mw](const LossBelief& belief) {
      return belief.evidence > min_evidence &&
             std::abs(belief.compute_quantile_mw(0.5) / mw - 1) < 0.25;
    };
    return static_cast<double>(std::ranges::count_if(beliefs, is_correct)) /
           static_cast<double>(beliefs.size());
  }

  Grid grid = load_grid();
  std::vector<double> output_mw = grid.dispatches[0].output_mw;

 private:
  struct Bus {
    BusMonitor monitor;
    LossPrior prior;
    FeederId feeder{};
    LossTracker tracker;
    LossBelief belief;
  };

  LossPrior make_prior(BusId bus) const {
    const wire::TableHeader header = make_steady_header(grid, output_mw, event_time);
    LossPrior prior{.model = parse_response_model(contents_[to_index(bus)]),
                    .load_mw = header.load_mw()};
    prior.units.apply_header(prior.model->grid, header);
    return prior;
  }

  void schedule_rounds(const Disturbance& disturbance, Plant& plant) const {
    std::vector<FeederId> ranking;
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      if (grid.feeders[index].is_sheddable) {
        ranking.push_back(to_id<FeederId>(index));
      }
    }
    Random(1).shuffle(ranking);
    std::ranges::stable_sort(ranking, {}, [&](FeederId id) { return grid[id].continuity_price; });
    auto next = ranking.begin();
    for (auto [delay, mw] : disturbance.rounds_mw) {
      for (; mw > 0; mw -= plant.get_feeder_mw(*next++)) {
        plant.command_breaker(event_time + delay, {.feeder = *next, .expiry = event_time + 10s});
      }
    }
  }

  void add_sample(const Sample& sample, Bus& bus) const {
    if (sample.voltage_pu < options_.undervoltage_pu) {
      return bus.monitor.add_blocked_sample(to_sample_index(sample.time), sample.voltage_pu);
    }
    bus.monitor.add_sample(to_sample_index(sample.time), sample.frequency_hz - options_.nominal_hz,
                           sample.voltage_pu);
    bus.tracker.add_sample(bus.monitor, to_sample_index(distant_past));
    bus.tracker.update_candidate(bus.monitor, [&](SampleIndex) { return bus.prior; });
    if (const std::optional<LossCandidate>& candidate = bus.tracker.get_candidate();
        candidate && !candidate->is_filtered && candidate->belief.evidence > bus.belief.evidence) {
      bus.belief = candidate->belief;
    }
  }

  SystemOptions options_;
  std::vector<std::string> contents_;
};

TEST_F(BusBeliefs, FollowAShedInThreeRounds) {
  const std::vector<LossBelief> beliefs =
      run_disturbance({{{0s, UnitTrip{UnitId{1}}}}, {{100ms, 50}, {400ms, 35}, {650ms, 25}}});
  EXPECT_EQ(compute_correct_share(beliefs, output_mw[1]), 1);
  for (const LossBelief& belief : beliefs) {
    EXPECT_NEAR(belief.compute_mean(&LossExplanation::shed_share), 1, 0.25);
  }
}

TEST_F(BusBeliefs, SizeATripAndItsShedInsideASag) {
  // The deeper sag blocks the samples of the nearest buses.
  for (const double voltage_pu : {0.8, 0.3}) {
    const Disturbance disturbance{
        {{-60ms, VoltageSag{BusId{14}, voltage_pu, 15, 0.25}}, {0s, UnitTrip{UnitId{0}}}},
        {{40ms, output_mw[0]}}};
    EXPECT_GE(compute_correct_share(run_disturbance(disturbance), output_mw[0]), 0.95)
        << "voltage_pu = " << voltage_pu;
  }
}

TEST_F(BusBeliefs, KeepALossWhenAnUnsimulatedEventFollows) {
  const Disturbance disturbance{{{0s, UnitTrip{UnitId{1}}}, {500ms, LoadStep{BusId{20}, -30}}},
                                {{40ms, output_mw[1]}}};
  EXPECT_GE(compute_correct_share(run_disturbance(disturbance), output_mw[1]), 0.95);
}

TEST_F(BusBeliefs, RarelyFindALossInTheSwingOfAFaultAndAReclosing) {
  std::vector<double> evidences;
  for (const std::size_t line : {5, 12, 18, 22}) {
    const Disturbance disturbance{{{0s, ShortCircuit{{grid.lines[line].from_bus}, 0.1}},
                                   {100ms, LineSwitching{line}},
                                   {900ms, LineSwitching{line, false}}},
                                  {},
                                  3s};
    for (const LossBelief& belief : run_disturbance(disturbance)) {
      evidences.push_back(belief.evidence);
    }
  }
  // A reclosing that was not simulated passes for a loss at 1 of the 160 buses.
  std::ranges::sort(evidences, std::greater());
  EXPECT_LT(evidences[0], 1.5 * min_evidence);
  EXPECT_LT(evidences[1], min_evidence);
}

TEST_F(BusBeliefs, FindALossAtBusesThatSeeNoJump) {
  const Disturbance disturbance{{{0s, UnitTrip{UnitId{6}}}}, {}, 1500ms, 0.003};
  for (const LossBelief& belief : run_disturbance(disturbance)) {
    EXPECT_GT(belief.evidence, min_evidence);
  }
}

TEST_F(BusBeliefs, SizeTheTripOfAUnitThatStartedAfterTheTraining) {
  ModelInputs inputs = make_model_inputs(grid);
  inputs.output_mw[4].reset();
  train_models(inputs);
  const std::vector<LossBelief> beliefs = run_disturbance({{{0s, UnitTrip{UnitId{4}}}}});
  EXPECT_GE(compute_correct_share(beliefs, output_mw[4]), 0.9);
  const auto names_unit = [](const LossBelief& belief) {
    return !belief.explanations.empty() && belief.explanations.front().unit == 4U;
  };
  EXPECT_GT(std::ranges::count_if(beliefs, names_unit), std::ssize(beliefs) / 2);
}

}  // namespace
}  // namespace zomara
