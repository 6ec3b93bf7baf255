#include "relay/local/loss_prior.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

/// Three equal units of 100 MW, and responses for one region and for the first two units.
LossPrior make_prior(const std::vector<std::uint64_t>& online_masks) {
  auto model = std::make_shared<ResponseModel>();
  model->grid.add_incident_sources()->set_probability(0.3F);
  for (std::uint32_t index = 0; index < 3; ++index) {
    wire::ModelUnit& unit = *model->grid.add_units();
    unit.set_is_online(index < 2);
    unit.set_kinetic_energy_mw_s(500);
    unit.set_max_mw(100);
    model->grid.add_tabled_units(index);
    if (unit.is_online()) {
      wire::Hypothesis& source = *model->grid.add_incident_sources();
      source.set_unit(index);
      source.set_probability(0.35F);
    }
  }
  model->incident_responses.resize(model->grid.incident_sources_size());
  LossPrior prior{.model = model, .load_mw = 800, .unmetered_mw = 100};
  wire::TableHeader header;
  header.mutable_unit_output_mw()->Resize(3, 80);
  for (const std::uint64_t mask : online_masks) {
    header.set_online_units(mask);
    header.set_telemetry_ns(header.telemetry_ns() + 1);
    prior.units.apply_header(model->grid, header);
  }
  return prior;
}

std::vector<EventSource> list_unit_sources(const LossPrior& prior, std::uint32_t unit) {
  std::vector<EventSource> sources = list_event_sources(prior, GridTime());
  std::erase_if(sources, [unit](const EventSource& source) { return source.unit != unit; });
  return sources;
}

TEST(LossPrior, GivesAModelledUnitItsTelemetryAndAnOfflineUnitNoSource) {
  const LossPrior prior = make_prior({0b011});
  const std::vector<EventSource> sources = list_unit_sources(prior, 0);
  ASSERT_EQ(sources.size(), 1);
  EXPECT_EQ(sources[0].size.mean_mw, 80);
  EXPECT_EQ(sources[0].gain, 1);
  EXPECT_TRUE(list_unit_sources(prior, 2).empty());
}

TEST(LossPrior, GivesAnUnmodelledUnitAWiderResponseOfARegion) {
  const LossPrior prior = make_prior({0b111});
  const std::vector<EventSource> sources = list_unit_sources(prior, 2);
  ASSERT_EQ(sources.size(), 1);
  EXPECT_FALSE(sources[0].hypothesis->has_unit());
  EXPECT_EQ(sources[0].size.mean_mw, 80);
  EXPECT_GT(sources[0].spread, 1);
  // The started unit doubles the inertia that remains after another's trip.
  EXPECT_EQ(list_unit_sources(prior, 0).at(0).gain, 0.5);
}

TEST(LossPrior, GivesAUnitThatHasJustStartedEverySizeUpToItsRating) {
  const LossPrior prior = make_prior({0b011, 0b111});
  const std::vector<EventSource> sources = list_unit_sources(prior, 2);
  ASSERT_GT(sources.size(), 2);
  EXPECT_NEAR(sources.front().size.mean_mw + sources.front().size.sigma_mw, 100, 10);
  EXPECT_LT(sources.back().size.mean_mw, 40);
}

TEST(LossPrior, WeighsALossWithNoUnitByTheUnmeteredGeneration) {
  const LossPrior prior = make_prior({0b011});
  const auto find_likeliest = [&](double mw) {
    return std::ranges::max(weigh_sizes(prior, {.size = {mw, 8}}), {},
                            &LossExplanation::probability);
  };
  EXPECT_EQ(find_likeliest(50).get_mw(), 50);
  EXPECT_FALSE(find_likeliest(50).is_hidden);
  EXPECT_GT(find_likeliest(90).get_mw(), 93);
  EXPECT_TRUE(find_likeliest(170).is_hidden);
  EXPECT_TRUE(weigh_sizes(prior, {.size = {5, 1}}).empty());
}

}  // namespace
}  // namespace zomara
