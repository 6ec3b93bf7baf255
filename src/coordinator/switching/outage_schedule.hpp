#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "common/core/time.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

std::size_t count_slots(const wire::OutagePlan& plan);

/// Returns the start of a slot, or the plan's end for the index that follows the last.
GridTime get_slot_start(const wire::OutagePlan& plan, std::size_t slot_index);

/// Returns nothing before the plan's start and from its end.
std::optional<std::size_t> find_slot_index(const wire::OutagePlan& plan, GridTime time);

/// True if a group whose load exceeds the amount by `excess_mw` is within `tolerance_mw` of it, and
/// would not be with a further feeder of `load_mw`.
inline bool leaves_tolerance(double excess_mw, double load_mw, double tolerance_mw) {
  return excess_mw >= -tolerance_mw && excess_mw + load_mw > tolerance_mw;
}

/// The groups of the notice list. They follow from the loads and prices at the plan's acceptance,
/// so they never change. Prices that the amount needs entirely are in every group. The members of
/// the next price form a cycle, of which each slot takes the next ones, so their numbers of slots
/// differ by at most one. A member is identified by its index in `OutagePlan::members`.
class OutageSchedule {
 public:
  explicit OutageSchedule(const wire::SwitchingProgram& program);

  /// Returns no members for an index after the last slot.
  std::vector<int> list_members(std::size_t slot_index) const;

  /// Returns, by member, how many slots from `slot_index` on include it.
  std::vector<std::size_t> count_remaining_slots(std::size_t slot_index) const;

  /// The sum of the sizes of all groups.
  std::size_t count_notices() const;

 private:
  std::size_t member_count_;
  std::vector<int> permanent_members_;
  std::vector<int> cycle_;
  /// Slot N has the positions from entry N to entry N + 1, modulo the size of `cycle_`.
  std::vector<std::size_t> positions_ = {0};
};

}  // namespace zomara
