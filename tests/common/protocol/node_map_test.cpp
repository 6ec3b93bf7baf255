#include "common/protocol/node_map.hpp"

#include <gtest/gtest.h>

#include <set>

namespace zomara {
namespace {

TEST(NodeMap, FindsExactlyTheIndexesAddedInAnyOrder) {
  NodeMap<std::uint32_t> map;
  std::set<std::uint32_t> indexes;
  for (const std::uint32_t index : {90, 95, 89, 40, 41, 120, 3, 0}) {
    map.add_value({Role::relay, index}) = index;
    indexes.insert(index);
    for (std::uint32_t other = 0; other < 130; ++other) {
      const std::uint32_t* value = map.find_value({Role::relay, other});
      ASSERT_EQ(value != nullptr, indexes.contains(other)) << other;
      EXPECT_EQ(value != nullptr ? *value : other, other);
    }
  }
  EXPECT_EQ(map.find_value({Role::relay, UINT32_MAX}), nullptr);
  EXPECT_EQ(map.find_value({Role::bus, 0}), nullptr);
}

}  // namespace
}  // namespace zomara
