#include "coordinator/switching/outage_schedule.hpp"

#include <algorithm>
#include <utility>

namespace zomara {

std::size_t count_slots(const wire::OutagePlan& plan) {
  return plan.end_ns() <= plan.start_ns()
             ? 0
             : (plan.end_ns() - plan.start_ns() - 1) / plan.slot_ns() + 1;
}

GridTime get_slot_start(const wire::OutagePlan& plan, std::size_t slot_index) {
  return to_grid_time(std::min(
      plan.start_ns() + static_cast<std::int64_t>(slot_index) * plan.slot_ns(), plan.end_ns()));
}

std::optional<std::size_t> find_slot_index(const wire::OutagePlan& plan, GridTime time) {
  const std::int64_t time_ns = to_nanoseconds(time);
  if (time_ns < plan.start_ns() || time_ns >= plan.end_ns()) {
    return std::nullopt;
  }
  return (time_ns - plan.start_ns()) / plan.slot_ns();
}

OutageSchedule::OutageSchedule(const wire::SwitchingProgram& program)
    : member_count_(program.outage_plan().members_size()) {
  const auto& members = program.outage_plan().members();
  double rotating_mw = program.requested_mw();
  double cycle_mw = 0;
  for (int index = 0; index < members.size(); ++index) {
    if (members[index].planned_mw() > 0) {
      cycle_.push_back(index);
      cycle_mw += members[index].planned_mw();
    }
    if (index + 1 < members.size() &&
        members[index + 1].continuity_price() == members[index].continuity_price()) {
      continue;
    }
    if (cycle_mw > rotating_mw) {
      break;
    }
    permanent_members_.insert(permanent_members_.end(), cycle_.begin(), cycle_.end());
    cycle_.clear();
    rotating_mw -= std::exchange(cycle_mw, 0);
  }
  while (positions_.size() <= count_slots(program.outage_plan())) {
    std::size_t position = positions_.back();
    for (double mw = 0; mw < rotating_mw && position < positions_.back() + cycle_.size();
         ++position) {
      const double load_mw = members[cycle_[position % cycle_.size()]].planned_mw();
      if (leaves_tolerance(mw - rotating_mw, load_mw, program.outage_plan().tolerance_mw())) {
        break;
      }
      mw += load_mw;
    }
    positions_.push_back(position);
  }
}

std::vector<int> OutageSchedule::list_members(std::size_t slot_index) const {
  if (slot_index >= positions_.size() - 1) {
    return {};
  }
  std::vector<int> members = permanent_members_;
  for (std::size_t position = positions_[slot_index]; position < positions_[slot_index + 1];
       ++position) {
    members.push_back(cycle_[position % cycle_.size()]);
  }
  return members;
}

std::vector<std::size_t> OutageSchedule::count_remaining_slots(std::size_t slot_index) const {
  std::vector<std::size_t> counts(member_count_);
  for (; slot_index + 1 < positions_.size(); ++slot_index) {
    for (const int member : list_members(slot_index)) {
      ++counts[member];
    }
  }
  return counts;
}

std::size_t OutageSchedule::count_notices() const {
  return positions_.back() + permanent_members_.size() * (positions_.size() - 1);
}

}  // namespace zomara
