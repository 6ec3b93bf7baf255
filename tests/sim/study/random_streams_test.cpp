#include "sim/study/random_streams.hpp"

#include <set>

#include <gtest/gtest.h>

#include "sim/study/study.hpp"

namespace zomara {
namespace {

constexpr NodeId relay{Role::relay, 7};
constexpr NodeId concentrator{Role::concentrator, 7};

TEST(RandomStreams, EachPartOfAKeySelectsAnotherSequence) {
  const std::vector<StreamKey> keys = {{StreamKind::link_impairment, relay, concentrator},
                                       {StreamKind::link_impairment, concentrator, relay},
                                       {StreamKind::link_impairment, relay, concentrator, 1},
                                       {StreamKind::link_impairment, relay, relay},
                                       {StreamKind::disk, relay, concentrator}};
  RandomStreams streams(1);
  std::set<std::uint64_t> draws;
  for (const StreamKey& key : keys) {
    const std::uint64_t draw = streams.get_stream(key)();
    EXPECT_EQ(draw, RandomStreams(1).get_stream(key)()) << "other streams' draws have moved it";
    EXPECT_NE(draw, RandomStreams(2).get_stream(key)());
    draws.insert(draw);
  }
  EXPECT_EQ(draws.size(), keys.size());
}

TEST(RandomStreams, PlantNoiseIsIndependentOfTheProtocol) {
  const auto list_frequencies_hz = [](const std::string& settings) {
    std::vector<double> frequencies_hz;
    const Scenario scenario = parse_scenario("duration_s = 1\n" + settings, "case.toml");
    for (const FrequencyRow& row : run_study(scenario).frequency) {
      frequencies_hz.push_back(row.coi_hz);
    }
    frequencies_hz.resize(50);
    return frequencies_hz;
  };
  const std::vector<double> expected_hz = list_frequencies_hz("");
  EXPECT_EQ(list_frequencies_hz("scheme = 'fixed_stages'"), expected_hz);
  EXPECT_EQ(list_frequencies_hz("system.unit_meters = false"), expected_hz);
  EXPECT_NE(list_frequencies_hz("warm_up_s = 6"), expected_hz);
}

}  // namespace
}  // namespace zomara
