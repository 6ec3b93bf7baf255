#include "common/core/median.hpp"

#include <cmath>
#include <random>

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(Median, SelectNthPartitionsAsSortingDoes) {
  std::mt19937 random(1);
  for (const std::size_t count : {1, 2, 5, 12, 13, 100, 2001}) {
    for (const unsigned distinct_count : {1, 3, 1'000'000}) {
      std::vector<float> values(count);
      std::ranges::generate(values, [&] { return static_cast<float>(random() % distinct_count); });
      std::vector<float> expected = values;
      std::ranges::sort(expected);
      for (const std::size_t index : {std::size_t{0}, count / 2, count - 1}) {
        std::vector<float> actual = values;
        select_nth<float>(actual, index);
        std::ranges::sort(std::span(actual).first(index));
        std::ranges::sort(std::span(actual).subspan(index + 1));
        EXPECT_EQ(actual, expected);
      }
    }
  }
}

TEST(Median, TerminatesForNanValues) {
  std::vector<double> values(100, NAN);
  EXPECT_TRUE(std::isnan(select_median<double>(values)));
}

}  // namespace
}  // namespace zomara
