#include "coordinator/switching/outage_group.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/opening_steps.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

enum class Precedence : std::uint8_t {
  tagged_open,  ///< It stays open in any case, so it spares another feeder.
  noticed,
  substitute,
};

/// A group takes the least first.
struct Candidate {
  Precedence precedence{};
  double continuity_price = 0;
  std::size_t slot_count = 0;  ///< The slots that it has been off, and those of its later notices.
  bool has_adjacent_slot = false;
  int member_index = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the implicit comparison with 0.
  auto operator<=>(const Candidate&) const = default;
};

bool is_available(FeederId id, const SwitchingContext& context, const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.rotating_outage();
  const SwitchingFeeder& feeder = context[id];
  const bool is_tagged = find_tag(state, id) != nullptr;
  if (find_held_opening(program.outage_plan(), id) != nullptr) {
    return is_tagged || !feeder.is_blocked;
  }
  // A tagged feeder could not be closed after its slot.
  return is_shed_permitted(id, context) && feeder.is_known && feeder.is_relay_reachable &&
         feeder.load_mw > 0 && !is_tagged && !has_failed(program, id) &&
         std::ranges::count(program.outage_plan().reclosed_feeders(), to_index(id)) == 0;
}

std::vector<Candidate> list_candidates(const SwitchingContext& context,
                                       const wire::SwitchingState& state) {
  const wire::OutagePlan& plan = state.rotating_outage().outage_plan();
  const OutageSchedule schedule(state.rotating_outage());
  const std::size_t slot_index = plan.slot_index();
  const auto collect_members = [&](std::size_t index) {
    const std::vector<int> members = schedule.list_members(index);
    return std::set<int>(members.begin(), members.end());
  };
  const std::set<int> noticed_members = collect_members(slot_index);
  const std::set<int> next_members = collect_members(slot_index + 1);
  const std::vector<std::size_t> later_counts = schedule.count_remaining_slots(slot_index + 1);
  const std::set<std::uint32_t> group(plan.group().begin(), plan.group().end());
  std::vector<Candidate> candidates;
  for (int index = 0; index < plan.members_size(); ++index) {
    const wire::OutageMember& member = plan.members(index);
    const FeederId feeder{member.feeder()};
    if (group.contains(member.feeder()) || !is_available(feeder, context, state)) {
      continue;
    }
    const double off_slot_count = to_seconds(get_off_duration(member, plan, context.now)) /
                                  to_seconds(Duration(plan.slot_ns()));
    candidates.push_back(
        {.precedence = find_tag(state, feeder) != nullptr ? Precedence::tagged_open
                       : noticed_members.contains(index)  ? Precedence::noticed
                                                          : Precedence::substitute,
         .continuity_price = member.continuity_price(),
         .slot_count = static_cast<std::size_t>(std::lround(std::max(off_slot_count, 0.0))) +
                       later_counts[index],
         .has_adjacent_slot =
             next_members.contains(index) || find_held_opening(plan, feeder) != nullptr,
         .member_index = index});
  }
  std::ranges::sort(candidates, std::less<>());
  return candidates;
}

void begin_slot(std::optional<std::size_t> slot_index, wire::SwitchingProgram& program) {
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  program.clear_failed_feeders();
  plan.clear_group();
  plan.clear_reclosed_feeders();
  plan.clear_slot_index();
  if (slot_index) {
    plan.set_slot_index(*slot_index);
  }
}

}  // namespace

bool has_unresolved_order(FeederId feeder, const wire::SwitchingState& state) {
  return std::ranges::any_of(state.orders(), [&](const wire::BreakerOrder& order) {
    return order.program_id() == state.rotating_outage().id() &&
           order.target().feeder() == to_index(feeder) && order.phase() != wire::ORDER_OBEYED;
  });
}

double get_member_load_mw(FeederId feeder, const wire::OutagePlan& plan,
                          const SwitchingContext& context) {
  const wire::HeldOpening* opening = find_held_opening(plan, feeder);
  return opening != nullptr ? opening->target().load_mw() : context[feeder].load_mw;
}

void update_outage_group(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_rotating_outage();
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  const std::optional<std::size_t> slot_index = find_slot_index(plan, context.now);
  if (slot_index !=
      (plan.has_slot_index() ? std::optional<std::size_t>(plan.slot_index()) : std::nullopt)) {
    begin_slot(slot_index, program);
  }
  // A breaker that has not been read since its order counts as open.
  erase_elements_if(*plan.mutable_group(), [&](std::uint32_t index) {
    return !is_available(FeederId{index}, context, state) &&
           !has_unresolved_order(FeederId{index}, state);
  });
  double group_mw = 0;
  for (const std::uint32_t index : plan.group()) {
    group_mw += get_member_load_mw(FeederId{index}, plan, context);
  }
  const double minimum_mw = (1 - outage_tolerance_share) * program.requested_mw();
  const double maximum_mw = (1 + outage_tolerance_share) * program.requested_mw();
  if (!slot_index || group_mw >= minimum_mw) {
    return;
  }
  bool has_tagged_feeder = false;
  for (const Candidate& candidate : list_candidates(context, state)) {
    // The tolerance above the amount serves only to keep the notice list unchanged.
    const double limit_mw = candidate.precedence == Precedence::substitute ? minimum_mw
                            : has_tagged_feeder                            ? program.requested_mw()
                                                                           : maximum_mw;
    const FeederId feeder{plan.members(candidate.member_index).feeder()};
    const double load_mw = get_member_load_mw(feeder, plan, context);
    const bool is_tagged = candidate.precedence == Precedence::tagged_open;
    if (group_mw >= limit_mw || (!is_tagged && leaves_tolerance(group_mw - program.requested_mw(),
                                                                load_mw, plan.tolerance_mw()))) {
      break;
    }
    has_tagged_feeder |= is_tagged;
    plan.add_group(to_index(feeder));
    group_mw += load_mw;
  }
}

std::vector<OutageNotice> list_notices(std::size_t slot_index, const OutageSchedule& schedule,
                                       const wire::OutagePlan& plan,
                                       const SwitchingContext& context) {
  std::vector<OutageNotice> notices;
  if (plan.has_slot_index() && plan.slot_index() == slot_index) {
    for (const std::uint32_t index : plan.group()) {
      notices.push_back({FeederId{index}, get_member_load_mw(FeederId{index}, plan, context)});
    }
    return notices;
  }
  for (const int index : schedule.list_members(slot_index)) {
    const wire::OutageMember& member = plan.members(index);
    if (!context.feeders[member.feeder()].is_blocked) {
      notices.push_back({FeederId{member.feeder()}, member.planned_mw()});
    }
  }
  return notices;
}

}  // namespace zomara
