#include "fuzz/targets.hpp"

#include <array>
#include <cmath>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {

// NOLINTNEXTLINE(readability-identifier-naming)
void PrintTo(const FuzzTarget& target, std::ostream* stream) { *stream << target.name; }

namespace {

/// Writes an extreme value after a byte that may be the tag of a fixed-width protobuf field.
void write_extreme_value(std::string& input, Random& random) {
  constexpr std::array<std::int64_t, 3> integers = {INT64_MIN, -1, INT64_MAX};
  constexpr std::array<float, 5> numbers = {NAN, INFINITY, -INFINITY, 3e38F, -3e38F};
  for (std::size_t offset = random.draw_index(input.size()); offset + 4 < input.size(); ++offset) {
    const int wire_type = input[offset] & 7;
    if (wire_type == 1 || wire_type == 5) {
      const std::string_view value = wire_type == 1
                                         ? view_bytes(integers[random.draw_index(integers.size())])
                                         : view_bytes(numbers[random.draw_index(numbers.size())]);
      input.replace(offset + 1, value.size(), value);
      return;
    }
  }
}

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
    if (round % 2 == 0) {
      input[random.draw_index(input.size())] = static_cast<char>(random());
    } else {
      write_extreme_value(input, random);
    }
    EXPECT_NO_THROW(GetParam().run_input(input)) << testing::PrintToString(input);
  }
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTargetTest, testing::ValuesIn(list_fuzz_targets()),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace zomara
