#include "fuzz/targets.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {

// NOLINTNEXTLINE(readability-identifier-naming)
void PrintTo(const FuzzTarget& target, std::ostream* stream) { *stream << target.name; }

namespace {

using FuzzTargetTest = testing::TestWithParam<FuzzTarget>;

TEST_P(FuzzTargetTest, AcceptsItsSeedsAndSurvivesMutations) {
  const std::vector<std::string> seeds = GetParam().make_seeds();
  ASSERT_FALSE(seeds.empty());
  for (const std::string& seed : seeds) {
    EXPECT_TRUE(GetParam().run_input(seed)) << testing::PrintToString(seed);
  }
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::string input = seeds[random.draw_index(seeds.size())];
    input[random.draw_index(input.size())] = static_cast<char>(random());
    EXPECT_NO_THROW(GetParam().run_input(input)) << testing::PrintToString(input);
  }
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTargetTest, testing::ValuesIn(list_fuzz_targets()),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace zomara
