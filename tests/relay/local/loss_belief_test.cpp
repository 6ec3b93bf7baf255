#include <deque>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "relay/local/local_decision.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

TEST(LossBelief, QuantileInvertsAMixtureOfSharpAndWideExplanations) {
  const LossBelief belief{.explanations = {{.probability = 0.9, .size = {170, 1}},
                                           {.probability = 0.1, .size = {50, 10}}}};
  EXPECT_NEAR(belief.compute_quantile_mw(0.05), 50, 0.1);
  EXPECT_NEAR(belief.compute_quantile_mw(0.55), 170, 0.1);
  EXPECT_NEAR(belief.compute_probability_below(60), 0.08413, 1e-5);
  EXPECT_EQ(LossBelief().compute_quantile_mw(0.5), 0);
}

class Identification : public testing::Test, protected ModelledGrid {
 protected:
  static constexpr GridTime start_time{1000s};
  static constexpr GridTime event_time = start_time + 2007ms;

  /// One decision for each substation, 400 ms after `event`.
  std::deque<LocalDecision> run_event(const PlantEvent& event, const PlantSettings& settings,
                                      const std::shared_ptr<const wire::TableHeader>& header,
                                      bool has_load) const {
    Plant plant(grid, settings, start_time);
    plant.schedule_event(event_time, event);
    std::deque<LocalDecision> decisions;
    for (const Substation& substation : grid.substations) {
      decisions.emplace_back(SystemOptions()).set_model(parse_model(substation.bus));
      decisions.back().set_header(header);
    }
    while (plant.get_time() < event_time + 400ms) {
      plant.advance_sample();
      for (std::size_t index = 0; index < decisions.size(); ++index) {
        const Sample& sample = plant.get_samples()[to_index(grid.substations[index].feeders[0])];
        decisions[index].add_sample(to_sample_index(sample.time), sample.frequency_hz - 50,
                                    sample.voltage_pu, has_load ? sample.load_mw : 0);
        decisions[index].decide_step({});
      }
    }
    return decisions;
  }

  /// Nine in ten substations find the onset within 400 ms, and a lower bound that is useful and
  /// does not over-shed. Nothing is shed.
  void expect_bounds(const PlantEvent& event, double loss_mw, std::uint64_t seed,
                     bool is_added_load = false) const {
    PlantSettings settings{.seed = seed, .output_mw = output_mw};
    const auto header = std::make_shared<wire::TableHeader>(*make_header(event_time));
    if (const auto* loss = std::get_if<GenerationLoss>(&event); loss != nullptr && !is_added_load) {
      settings.source_mw.resize(grid.buses.size());
      settings.source_mw[to_index(loss->bus)] = loss_mw;
      header->set_load_mw(static_cast<float>(header->load_mw() + loss_mw));
    }
    const std::deque<LocalDecision> decisions = run_event(event, settings, header, true);
    const auto is_correct = [&](const LocalDecision& decision) {
      const LossBelief* belief = decision.get_belief();
      const double bound_mw = belief == nullptr ? 0 : belief->compute_quantile_mw(0.05);
      return bound_mw > 0.6 * loss_mw && bound_mw < 1.1 * loss_mw &&
             std::abs(belief->explanations.front().onset_index - to_sample_index(event_time) - 1) <=
                 2;
    };
    EXPECT_GE(std::ranges::count_if(decisions, is_correct), 0.9 * grid.substations.size())
        << loss_mw << " MW";
  }
};

TEST_F(Identification, BoundsEachLossOf40MwOrMoreUnderNoiseAndModelError) {
  for (std::uint32_t unit = 0; unit < output_mw.size(); ++unit) {
    if (output_mw[unit] >= 40) {
      expect_bounds(UnitTrip{UnitId{unit}}, output_mw[unit], unit + 1);
    }
  }
  for (const std::uint32_t bus : {3, 17, 31}) {
    expect_bounds(GenerationLoss{BusId{bus}, 80.0 - bus}, 80.0 - bus, bus);
  }
}

TEST_F(Identification, FeederLoadShowsWhatAHighExponentHides) {
  const PlantSettings settings{.output_mw = output_mw, .load_voltage_exponent = 2.5};
  const auto sum_errors_mw = [&](bool has_load) {
    double sum_mw = 0;
    for (const std::uint32_t unit : {2, 3, 4}) {
      for (const LocalDecision& decision :
           run_event(UnitTrip{UnitId{unit}}, settings, make_header(event_time), has_load)) {
        const LossBelief* belief = decision.get_belief();
        sum_mw +=
            std::abs(output_mw[unit] - (belief != nullptr ? belief->compute_quantile_mw(0.5) : 0));
      }
    }
    return sum_mw;
  };
  EXPECT_LT(sum_errors_mw(true), 0.75 * sum_errors_mw(false));
}

// It exceeds the unmetered generation, so distant buses prefer the trip of a smaller unit.
using KnownIssueIdentification = Identification;

TEST_F(KnownIssueIdentification, ManyBusesUndersizeAddedLoad) {
  EXPECT_NONFATAL_FAILURE(expect_bounds(GenerationLoss{BusId{17}, 63}, 63, 17, true), "63 MW");
}

}  // namespace
}  // namespace zomara
