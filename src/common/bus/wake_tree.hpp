#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "common/bus/futex.hpp"

namespace zomara {

/// Each class of relays has its own tree, and the source wakes them in this order.
enum class WakeClass : std::uint8_t { lead, urgent, deferred };

/// Wakes a host's relays from several cores at once: the source wakes one relay of each group, and
/// that relay wakes the rest. The source then wakes each group that is not yet finished, so a relay
/// that dies or stops on the way delays nobody.
class WakeTree {
 public:
  static constexpr std::size_t group_count = 32;

  /// Groups are equal ranges of rank, so a round wakes few relays beyond its own rank. Rank 0,
  /// which no round reaches, is in the last group.
  static constexpr std::size_t get_rank_group(std::uint32_t rank, std::uint32_t rank_count) {
    return rank == 0 || rank > rank_count ? group_count - 1 : (rank - 1) * group_count / rank_count;
  }

  /// Each group in use costs three system calls a sample, so a host with a small `relay_count`
  /// merges each range of groups into its first. A `relay_count` of 0 means unknown.
  static constexpr std::size_t merge_group(std::size_t group, std::size_t relay_count) {
    constexpr std::size_t min_group_size = 12;
    const std::size_t used_count =
        relay_count == 0 ? group_count
                         : std::clamp<std::size_t>(relay_count / min_group_size, 1, group_count);
    return group - group % (group_count / used_count);
  }

  /// A group that no member has ever joined costs the source no system call.
  Futex& join_group(std::size_t member) {
    Group& group = groups_[member % group_count];
    group.has_members = true;
    return group.futex;
  }

  void wake_members(std::uint32_t mask = Futex::full_mask) {
    for (Group& group : groups_) {
      group.futex.increment_count();
      if (group.has_members) {
        group.mask = mask;
        group.state = State::pending;
        group.futex.wake_sleepers(1, mask);
      }
    }
    for (Group& group : groups_) {
      if (group.state != State::finished) {
        group.futex.wake_sleepers(Futex::all_sleepers, group.mask);
        group.state = State::finished;
      }
    }
  }

  /// Wakes the groups up to `last_group` from the calling thread. It does not disturb a concurrent
  /// `wake_members`.
  void wake_directly(std::size_t last_group, std::uint32_t mask) {
    for (Group& group : std::span(groups_).first(last_group + 1)) {
      group.futex.increment_count();
      if (group.has_members) {
        group.futex.wake_sleepers(Futex::all_sleepers, mask);
      }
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
    std::atomic<bool> has_members;
  };

  static bool replace_state(Group& group, State expected, State desired) {
    return group.state.compare_exchange_strong(expected, desired);
  }

  std::array<Group, group_count> groups_;
};

}  // namespace zomara
