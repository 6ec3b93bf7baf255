#include "relay/estimation/loss_identifier.hpp"

#include <deque>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

TEST(LossPosterior, QuantileInvertsAMixtureOfSharpAndWideComponents) {
  const LossPosterior posterior{.components = {{0.1, 50, 10}, {0.9, 170, 1}}};
  EXPECT_NEAR(posterior.compute_quantile_mw(0.05), 50, 0.1);
  EXPECT_NEAR(posterior.compute_quantile_mw(0.55), 170, 0.1);
  EXPECT_NEAR(posterior.compute_probability_below(60), 0.08413, 1e-5);
  EXPECT_EQ(LossPosterior().compute_quantile_mw(0.5), 0);
}

class Identification : public testing::Test, protected ModelledGrid {
 protected:
  static constexpr GridTime start_time{1000s};
  static constexpr GridTime event_time = start_time + 2007ms;

  /// Returns the last loss of each substation that identifies one. Nothing is shed.
  std::vector<IdentifiedLoss> identify_event(const PlantEvent& event, std::uint64_t seed) const {
    Plant plant(grid, {.seed = seed, .output_mw = output_mw}, start_time);
    plant.schedule_event(event_time, event);
    std::deque<LossIdentifier> identifiers;
    for (const Substation& substation : grid.substations) {
      identifiers.emplace_back(SystemOptions()).set_model(parse_model(substation.bus));
      identifiers.back().set_header(make_header(event_time));
    }
    std::vector<IdentifiedLoss> losses(identifiers.size());
    while (plant.get_time() < event_time + signature_length * sample_period) {
      plant.advance_sample();
      for (std::size_t index = 0; index < identifiers.size(); ++index) {
        const Sample& sample = plant.get_samples()[to_index(grid.substations[index].feeders[0])];
        identifiers[index].add_sample(to_sample_index(sample.time), sample.frequency_hz - 50,
                                      sample.voltage_pu);
        losses[index] = identifiers[index].find_loss().value_or(losses[index]);
      }
    }
    std::erase_if(losses, [](const IdentifiedLoss& loss) { return loss.onset_index == 0; });
    return losses;
  }

  /// Nine in ten substations find the onset and a lower bound that is useful and does not
  /// over-shed.
  void expect_bounds(const PlantEvent& event, double loss_mw, std::uint64_t seed) const {
    const auto is_correct = [&](const IdentifiedLoss& loss) {
      const double bound_mw = loss.posterior.compute_quantile_mw(0.05);
      return std::abs(loss.onset_index - to_sample_index(event_time) - 1) <= 2 &&
             bound_mw > 0.6 * loss_mw && bound_mw < 1.1 * loss_mw;
    };
    EXPECT_GE(std::ranges::count_if(identify_event(event, seed), is_correct),
              0.9 * grid.substations.size())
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

TEST_F(Identification, FindsNoLossInFaultsOrLoadRejection) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    const auto bus = to_id<BusId>(random.draw_index(grid.buses.size()));
    const VoltageSag sag{bus, random.draw_uniform(0.7, 0.98), random.draw_uniform(-20, 20),
                         random.draw_uniform(0.06, 0.5)};
    EXPECT_EQ(identify_event(sag, seed).size(), 0) << "seed " << seed;
    EXPECT_EQ(identify_event(LoadStep{bus, -3.0 * seed}, seed).size(), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace zomara
