#include "common/protocol/routing.hpp"

#include <algorithm>

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(RoutingTest, BalancesSubstationsOverDistinctPairs) {
  constexpr std::uint32_t substation_count = 840;
  for (std::uint32_t concentrator_count = 2; concentrator_count <= 12; ++concentrator_count) {
    std::vector<int> served_counts(concentrator_count);
    for (std::uint32_t index = 0; index < substation_count; ++index) {
      const ConcentratorPair pair = get_concentrators(FeederId{12 * index}, concentrator_count);
      ASSERT_NE(pair[0], pair[1]);
      ++served_counts.at(pair[0].index);
      ++served_counts.at(pair[1].index);
    }
    EXPECT_LT(std::ranges::max(served_counts), 1.15 * 2 * substation_count / concentrator_count);
  }
}

}  // namespace
}  // namespace zomara
