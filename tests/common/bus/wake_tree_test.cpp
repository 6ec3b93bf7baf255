#include "common/bus/wake_tree.hpp"

#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "support/wait_until.hpp"

namespace zomara {
namespace {

TEST(WakeTreeRealTime, WakesEveryMemberThoughMostNeverPropagate) {
  constexpr std::size_t member_count = 3 * WakeTree::group_count;
  constexpr std::uint32_t round_count = 50;
  WakeTree tree;
  std::atomic<std::size_t> wake_count = 0;
  std::vector<std::jthread> members;
  members.reserve(member_count);
  for (std::size_t member = 0; member < member_count; ++member) {
    members.emplace_back([&, member] {
      const Futex& futex = tree.join_group(member);
      for (std::uint32_t round = 0; round < round_count; ++round) {
        while (futex.get_count() == round) {
          futex.wait_for_change(round, 20s);
        }
        if (member % 5 == 0) {
          tree.propagate_wake(member);
        }
        ++wake_count;
      }
    });
  }
  for (std::uint32_t round = 1; round <= round_count; ++round) {
    tree.wake_members();
    EXPECT_TRUE(HasFailure() || wait_until([&] { return wake_count == round * member_count; }));
  }
}

}  // namespace
}  // namespace zomara
