#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Accepts each datagram of one sender at most once, in any order within `size` sequence numbers.
class ReplayWindow {
 public:
  static constexpr std::uint64_t size = 1024;

  /// Call only for an authentic datagram. Returns false if it may have been accepted before.
  bool accept_datagram(BootId boot_id, std::uint64_t sequence, GridTime stamp) {
    if (boot_id != boot_id_) {
      // Boot ids have no order, but a new process stamps later than all of its predecessors.
      if (stamp <= newest_stamp_) {
        return false;
      }
      boot_id_ = boot_id;
      previous_boot_stamp_ = newest_stamp_;
      newest_sequence_ = sequence;
      seen_.reset();
    }
    if (stamp <= previous_boot_stamp_) {
      return false;
    }
    advance_to(sequence);
    if (newest_sequence_ - sequence >= size || seen_[sequence % size]) {
      return false;
    }
    seen_[sequence % size] = true;
    newest_stamp_ = std::max(newest_stamp_, stamp);
    return true;
  }

 private:
  void advance_to(std::uint64_t sequence) {
    if (sequence <= newest_sequence_) {
      return;
    }
    const std::uint64_t step_count = std::min(sequence - newest_sequence_, size);
    for (std::uint64_t step = 0; step < step_count; ++step) {
      seen_[(sequence - step) % size] = false;
    }
    newest_sequence_ = sequence;
  }

  BootId boot_id_{};
  GridTime newest_stamp_ = GridTime::min();
  GridTime previous_boot_stamp_ = GridTime::min();
  std::uint64_t newest_sequence_ = 0;
  std::bitset<size> seen_;
};

}  // namespace zomara
