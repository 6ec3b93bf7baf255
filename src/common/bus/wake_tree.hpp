#pragma once

#include <array>
#include <atomic>

#include "common/bus/futex.hpp"

namespace zomara {

/// Each class of relays has its own tree, and the source wakes them in this order.
enum class WakeClass : std::uint8_t { urgent, deferred };

/// Wakes a host's relays from several cores at once: the source wakes one relay of each group, and
/// that relay wakes the rest. The source then wakes each group that is not yet finished, so a relay
/// that dies or stops on the way delays nobody.
class WakeTree {
 public:
  static constexpr std::size_t group_count = 16;

  Futex& get_futex(std::size_t member) { return groups_[member % group_count].futex; }

  void wake_members(std::uint32_t mask = Futex::full_mask) {
    for (Group& group : groups_) {
      group.futex.increment_count();
      group.mask = mask;
      group.state = State::pending;
      group.futex.wake_sleepers(1, mask);
    }
    for (Group& group : groups_) {
      if (group.state != State::finished) {
        group.futex.wake_sleepers(Futex::all_sleepers, group.mask);
        group.state = State::finished;
      }
    }
  }

  /// Wakes every group from the calling thread. It does not disturb a concurrent `wake_members`.
  void wake_directly(std::uint32_t mask) {
    for (Group& group : groups_) {
      group.futex.increment_count();
      group.futex.wake_sleepers(Futex::all_sleepers, mask);
    }
  }

  /// Each member calls it first after every wait.
  void propagate_wake(std::size_t member) {
    Group& group = groups_[member % group_count];
    if (group.state == State::pending && replace_state(group, State::pending, State::claimed)) {
      group.futex.wake_sleepers(Futex::all_sleepers, group.mask);
      replace_state(group, State::claimed, State::finished);
    }
  }

 private:
  enum class State : std::uint32_t { finished, pending, claimed };

  struct alignas(cache_line_size) Group {
    Futex futex;
    std::atomic<std::uint32_t> mask;
    std::atomic<State> state;
  };

  static bool replace_state(Group& group, State expected, State desired) {
    return group.state.compare_exchange_strong(expected, desired);
  }

  std::array<Group, group_count> groups_;
};

}  // namespace zomara
