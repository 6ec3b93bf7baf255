#include "store/supervisor/membership_rules.hpp"

#include <algorithm>
#include <chrono>
#include <tuple>

#include <fmt/core.h>

#include "store/etcd/endpoints.hpp"
#include "store/etcd/member_disk.hpp"

namespace zomara {
namespace {

/// More than the elections that an absent member may have seen.
constexpr std::uint64_t absent_member_term_step = 1'000'000;

/// A first start writes about 10 entries before a majority has joined and clients are admitted.
constexpr std::uint64_t max_first_start_index = 100;

template <typename Predicate>
std::size_t count_members(const ClusterView& view, Predicate predicate) {
  return std::count_if(view.members.begin(), view.members.end(),
                       [&](const auto& member) { return member && predicate(*member); });
}

bool is_serving(const MemberStatus& member) { return member.is_serving(); }

bool is_stopped(const MemberStatus& member) { return member.phase() == MemberStatus::STOPPED; }

std::size_t count_disks(const ClusterView& view, DiskContent content) {
  return count_members(
      view, [&](const MemberStatus& member) { return member.disk_content() == to_index(content); });
}

/// Returns the answering member with the greatest key, and the lowest index among equals.
template <typename GetKey>
std::optional<std::uint32_t> find_best_member(const ClusterView& view, GetKey get_key) {
  std::optional<std::uint32_t> best;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    if (view.members[index] &&
        (!best || get_key(*view.members[index]) > get_key(*view.members[*best]))) {
      best = index;
    }
  }
  return best;
}

/// Raft's election rule: the log with the greatest last term and index holds every committed entry
/// that any of the logs holds.
std::optional<std::uint32_t> find_founder(const ClusterView& view) {
  return find_best_member(view, [](const MemberStatus& member) {
    return std::tuple(member.disk_content(), member.last_term(), member.last_index());
  });
}

std::optional<std::uint32_t> find_awaited_member(const ClusterView& view) {
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    if (!view.members[index] && !view.lost_members.contains(index)) {
      return index;
    }
  }
  return std::nullopt;
}

bool were_all_stopped_together(const ClusterView& previous, const ClusterView& current) {
  return std::equal(previous.members.begin(), previous.members.end(), current.members.begin(),
                    current.members.end(), [](const auto& before, const auto& after) {
                      return before && after
                                 ? is_stopped(*after) && before->stop_id() == after->stop_id()
                                 : !before && !after;
                    });
}

std::set<std::uint32_t> list_lost_disks(const ClusterView& view) {
  // Beside a log that has been in use, a bootstrap disk is a replacement from `zomara init`'s
  // output.
  const bool was_in_use = count_members(view, [](const MemberStatus& member) {
                            return member.last_index() > max_first_start_index;
                          }) > 0;
  const DiskContent max_lost_content = was_in_use ? DiskContent::bootstrap : DiskContent::empty;
  std::set<std::uint32_t> lost_disks;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    if (!view.members[index] || view.members[index]->disk_content() <= to_index(max_lost_content)) {
      lost_disks.insert(index);
    }
  }
  return lost_disks;
}

/// A confirmed write is on a majority of the disks, so it survives the loss of any minority.
bool may_have_lost_writes(const ClusterView& view) {
  return list_lost_disks(view).size() >= get_majority(view.members.size());
}

/// A restore that a later cluster used, or omitted, must not replace that cluster's writes.
ClusterView discard_superseded_restores(ClusterView view) {
  for (std::optional<MemberStatus>& member : view.members) {
    const auto is_later = [&](const MemberStatus& other) {
      return other.restore_term() > member->restore_term() ||
             (other.disk_content() == to_index(DiskContent::replica) &&
              other.last_term() >= member->restore_term());
    };
    if (member && member->restore_term() != 0 && count_members(view, is_later) > 0) {
      member->set_disk_content(to_index(DiskContent::empty));
    }
  }
  return view;
}

std::optional<std::string> find_disk_problem(const ClusterView& view) {
  const std::size_t restored_count = count_disks(view, DiskContent::restored);
  if (restored_count > 1) {
    return "several members hold a restored backup; empty the data directories of all but one";
  }
  if (restored_count == 1) {
    return std::nullopt;
  }
  if (count_disks(view, DiskContent::replica) + count_disks(view, DiskContent::bootstrap) == 0) {
    return "no member has data; run `zomara store restore`";
  }
  if (may_have_lost_writes(view) &&
      !std::ranges::includes(view.lost_members, list_lost_disks(view))) {
    return "a majority of the disks is empty, damaged or lost, so confirmed writes may be missing; "
           "run "
           "`zomara store start-without` or `zomara store restore`";
  }
  return std::nullopt;
}

StartDecision plan_founding(const ClusterView& view) {
  std::uint64_t term = 0;
  for (const std::optional<MemberStatus>& member : view.members) {
    term = member ? std::max({term, member->term() + 1, member->restore_term()}) : term;
  }
  const bool is_restore = count_disks(view, DiskContent::restored) > 0;
  // The new log must outrank logs that the founder cannot see, and whose terms it cannot bound.
  if (is_restore || !view.lost_members.empty()) {
    term = view.clock_term > term ? view.clock_term : term + absent_member_term_step;
  }
  return {.action = StartDecision::Action::found,
          .term = term,
          .accepts_data_loss = is_restore || may_have_lost_writes(view)};
}

}  // namespace

std::uint64_t get_clock_term() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

std::optional<std::uint32_t> find_leading_member(const ClusterView& view) {
  const auto index = find_best_member(view, [](const MemberStatus& member) {
    return std::pair(member.is_leader(), member.term());
  });
  return index && view.members[*index]->is_leader() ? index : std::nullopt;
}

StartDecision decide_start(std::uint32_t self_index, const ClusterView& previous,
                           const ClusterView& current) {
  if (const auto leader_index = find_leading_member(current)) {
    return {.action = StartDecision::Action::join, .leader_index = *leader_index};
  }
  if (const auto index = find_awaited_member(current)) {
    return {.wait_reason =
                fmt::format("there is no leader, and store:{0} does not answer; if it is lost, run "
                            "`zomara store start-without {0}`",
                            *index)};
  }
  if (!were_all_stopped_together(previous, current)) {
    return {.wait_reason = "there is no leader, and another member is starting or stopping"};
  }
  const ClusterView view = discard_superseded_restores(current);
  if (const auto problem = find_disk_problem(view)) {
    return {.wait_reason = *problem, .has_disk_problem = true};
  }
  if (const auto index = find_founder(view); index != self_index) {
    return {.wait_reason = fmt::format("store:{} has the most complete log", *index)};
  }
  return plan_founding(view);
}

bool is_cold_start_pending(const ClusterView& view) {
  return !find_awaited_member(view) && count_members(view, is_stopped) > 0 &&
         count_members(view, [](const MemberStatus& member) { return member.has_leader(); }) == 0;
}

bool has_earlier_joiner(std::uint32_t self_index, const ClusterView& view) {
  return std::any_of(
      view.members.begin(), view.members.begin() + self_index,
      [](const auto& member) { return member && member->phase() != MemberStatus::VOTING; });
}

bool has_serving_majority(const ClusterView& view) {
  return count_members(view, is_serving) >= get_majority(view.members.size());
}

bool has_serving_member(const ClusterView& view) { return count_members(view, is_serving) > 0; }

}  // namespace zomara
