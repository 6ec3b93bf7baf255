#include "store/supervisor/membership_rules.hpp"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "store/etcd/endpoints.hpp"
#include "store/supervisor/history_rules.hpp"

namespace zomara {
namespace {

/// Exceeds the steps of an absent member's foundings without a majority.
constexpr std::uint64_t majority_term_step = 10'000 * absent_member_term_step;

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

/// A cluster that a majority serves is the current one, whatever an old disk holds.
bool is_superseded(const ClusterView& view, const MemberStatus& voter) {
  const auto serves_in_term = [&](const MemberStatus& member) {
    return member.is_serving() && member.term() == voter.term();
  };
  const auto is_later = [&](const MemberStatus& member) {
    return is_later_than_voter(member, voter);
  };
  return count_members(view, serves_in_term) < get_majority(view.members.size()) &&
         count_members(view, is_later) > 0;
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

/// Returns a damaged member whose log holds a committed write that the founder's lacks.
std::optional<std::uint32_t> find_sole_holder(const ClusterView& view) {
  const auto get_write = [](const MemberStatus& member) {
    return std::pair(member.committed_write_term(), member.committed_write_index());
  };
  const auto holder = find_best_member(view, get_write);
  const auto founder = find_founder(view);
  return holder && founder &&
                 get_write(*view.members[*holder]) > std::pair(view.members[*founder]->last_term(),
                                                               view.members[*founder]->last_index())
             ? holder
             : std::nullopt;
}

bool has_lost_majority(const ClusterView& view) {
  return is_majority_of_disks(list_lost_disks(view).size(), view);
}

/// A disk with a `minority_base` may be a copy that replaced a lost one.
bool may_have_lost_majority(const ClusterView& view) {
  const std::size_t minority_count = count_members(view, [](const MemberStatus& member) {
    return member.disk_content() == to_index(DiskContent::replica) &&
           member.history().has_minority_base_term();
  });
  return is_majority_of_disks(list_lost_disks(view).size() + minority_count, view);
}

/// Compares the data after the last entry for which both have a digest, if there is one.
std::optional<bool> compare_data(const MemberStatus& first, const MemberStatus& second) {
  if (first.disk_content() != second.disk_content() || second.digests().empty()) {
    return std::nullopt;
  }
  for (auto state = first.digests().rbegin(); state != first.digests().rend(); ++state) {
    const std::uint64_t offset = state->index() - second.digests(0).index();
    if (std::cmp_less(offset, second.digests_size()) &&
        second.digests(offset).term() == state->term()) {
      return second.digests(offset).digest() == state->digest();
    }
  }
  return std::nullopt;
}

bool is_confirmed_by_majority(const ClusterView& view, const MemberStatus& member) {
  return count_members(view, [&](const MemberStatus& other) {
           return compare_data(member, other) == true;
         }) >= get_majority(view.members.size());
}

/// Decides between two copies that differ. Damage can remove a checksum, but creates no valid one.
bool is_more_credible(const ClusterView& view, const MemberStatus& first,
                      const MemberStatus& second) {
  return is_confirmed_by_majority(view, first) ||
         (!is_confirmed_by_majority(view, second) && !first.has_unchecked_values() &&
          second.has_unchecked_values());
}

/// If the founder's disk is damaged, an intact one holds every entry that the founder has applied,
/// so their digests overlap. Returns such a member with other data, a more credible one if
/// possible.
std::optional<std::uint32_t> find_contradicting_member(const ClusterView& view,
                                                       const MemberStatus& founder) {
  const auto get_key = [&](const MemberStatus& member) {
    return std::pair(
        compare_data(founder, member) == false && !is_more_credible(view, founder, member),
        is_more_credible(view, member, founder));
  };
  const auto index = find_best_member(view, get_key);
  return index && get_key(*view.members[*index]).first ? index : std::nullopt;
}

/// A removed member has the index `view.members.size()` or a higher one.
std::string describe_removal(const ClusterView& view) {
  std::set<std::uint32_t> indexes = list_lost_disks(view);
  for (std::size_t offset = 0; offset < count_removed_members(view); ++offset) {
    indexes.insert(view.members.size() + offset);
  }
  return fmt::format(
      "{} members were removed, and the other disks cannot show that they hold every confirmed "
      "write; start the previous members again, or run `zomara store start-without {} "
      "--accept-data-loss`",
      count_removed_members(view), fmt::join(indexes, " "));
}

std::optional<std::string> find_disk_problem(const ClusterView& view) {
  const std::size_t restored_count = count_disks(view, DiskContent::restored);
  if (restored_count > 1) {
    return "several members hold a restored backup; empty the data directories of all but one";
  }
  if (restored_count == 1) {
    return std::nullopt;
  }
  const auto has_restore = [](const MemberStatus& member) {
    return member.restore_id() != 0 || member.restore_term() != 0;
  };
  const auto unusable = find_best_member(view, has_restore);
  if (unusable && has_restore(*view.members[*unusable]) && !view.lost_members.contains(*unusable)) {
    return fmt::format(
        "store:{0} holds a restored backup, but its disk is damaged or full; free space there, "
        "restore on another host, or cancel the restore with `zomara store start-without {0}`",
        *unusable);
  }
  if (count_disks(view, DiskContent::replica) + count_disks(view, DiskContent::bootstrap) == 0) {
    return "no member has data; run `zomara store restore`";
  }
  const bool is_loss_declared = std::ranges::includes(view.lost_members, list_lost_disks(view));
  if (count_removed_members(view) > 0 && !(is_loss_declared && view.accepts_data_loss)) {
    return describe_removal(view);
  }
  if (has_lost_majority(view) && !is_loss_declared) {
    return "a majority of the disks is empty, damaged or lost, so confirmed writes may be missing; "
           "run "
           "`zomara store start-without` or `zomara store restore`";
  }
  if (const auto index = find_sole_holder(view); index && !view.lost_members.contains(*index)) {
    return fmt::format(
        "only store:{0} holds the last committed write, and its disk is damaged or full; free "
        "space there, or accept the loss with `zomara store start-without {0}`",
        *index);
  }
  return std::nullopt;
}

/// A founder that does not serve yet may have been omitted since. A later cluster's writes are on a
/// majority, which could consist of the lost disks, of members whose term is unknown, and of
/// members that have restarted since the founding, perhaps with an old disk. Returns a member whose
/// term is unknown.
std::optional<std::uint32_t> find_possible_successor(const ClusterView& view,
                                                     const MemberStatus& leader) {
  const auto has_restarted = [&](const MemberStatus& member) {
    return !leader.witness_boot_ids().empty() &&
           std::ranges::count(leader.witness_boot_ids(), member.boot_id()) == 0;
  };
  std::optional<std::uint32_t> successor;
  std::size_t unknown_count = 0;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    const std::optional<MemberStatus>& member = view.members[index];
    if (!member || (member->phase() == MemberStatus::STARTING && member->term() == 0)) {
      ++unknown_count;
      successor = view.lost_members.contains(index) ? successor : index;
    } else if (has_restarted(*member) ||
               (is_stopped(*member) &&
                member->disk_content() <= to_index(DiskContent::bootstrap))) {
      ++unknown_count;
    }
  }
  if (leader.is_serving() || (leader.has_omitted_members() && leader.witness_boot_ids().empty()) ||
      unknown_count < get_majority(view.members.size())) {
    return std::nullopt;
  }
  return successor;
}

StartDecision plan_join(std::uint32_t self_index, std::uint32_t leader_index,
                        const ClusterView& view) {
  const MemberStatus& leader = *view.members[leader_index];
  if (const auto index = find_possible_successor(view, leader)) {
    return {.wait_reason = fmt::format("store:{0} may hold later writes than the leader; if it is "
                                       "lost, run `zomara store start-without {0}`",
                                       *index)};
  }
  if (!view.members[self_index]) {
    return {.wait_reason = "this member's own term, which may exceed the leader's, is unread"};
  }
  if (holds_other_history(*view.members[self_index], leader) &&
      !(view.accepts_data_loss && view.lost_members.contains(self_index))) {
    return {.wait_reason = fmt::format(
                "store:{0} and the serving members hold different histories, and the disks do not "
                "show which is newer; to discard the data of store:{0}, run `zomara store "
                "start-without {0} --accept-data-loss`; to keep it, restart every member",
                self_index),
            .has_history_conflict = true};
  }
  return {.action = StartDecision::Action::join, .leader_index = leader_index};
}

/// The new history has seen, and so replaces, that of every member in `view`.
DiskHistory plan_history(const ClusterView& view, const MemberStatus& founder) {
  DiskHistory history = decode_history(founder).value_or(DiskHistory());
  FoundingIds ids = list_all_foundings(view);
  if (!view.lost_members.empty() || ids != history.list_all()) {
    ids.insert(view.founding_id);
  }
  std::erase_if(ids, [&](std::uint64_t id) { return history.established.contains(id); });
  return {std::move(history.established), std::move(ids)};
}

StartDecision plan_founding(const ClusterView& current, const HistorySelection& selection,
                            std::uint32_t founder) {
  const ClusterView& view = selection.view;
  std::uint64_t term = 0;
  for (const std::optional<MemberStatus>& member : current.members) {
    term = member ? std::max({term, member->term() + 1, member->restore_term()}) : term;
  }
  const MemberStatus& disk = *view.members[founder];
  DiskHistory history = plan_history(current, disk);
  if (!view.lost_members.empty()) {
    // The random part keeps apart the terms of founders that cannot see each other.
    term += (has_lost_majority(view) ? absent_member_term_step : majority_term_step) +
            view.founding_id % absent_member_term_step;
    if (has_lost_majority(view) && count_disks(view, DiskContent::restored) == 0) {
      history.minority_base = {disk.last_term(), disk.last_index()};
    }
  }
  return {.action = StartDecision::Action::found,
          .term = term,
          .accepts_data_loss = count_disks(view, DiskContent::restored) > 0 ||
                               has_lost_majority(view) || find_sole_holder(view) ||
                               selection.discards_writes,
          .marks_data_loss = may_have_lost_majority(view),
          .omits_members = !view.lost_members.empty(),
          .history = std::move(history)};
}

}  // namespace

bool is_majority_of_disks(std::size_t lost_count, const ClusterView& view) {
  return count_removed_members(view) > 0 || lost_count >= get_majority(view.members.size());
}

std::size_t count_removed_members(const ClusterView& view) {
  const auto founder = find_founder(view);
  const std::size_t previous_count = founder ? view.members[*founder]->member_count() : 0;
  return previous_count - std::min(previous_count, view.members.size());
}

ClusterView omit_starting_lost_members(ClusterView view) {
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    std::optional<MemberStatus>& member = view.members[index];
    if (view.lost_members.contains(index) && member && member->phase() == MemberStatus::STARTING) {
      member.reset();
    }
  }
  return view;
}

std::optional<std::uint32_t> find_leading_member(const ClusterView& view) {
  const auto get_key = [&](const MemberStatus& member) {
    return std::pair(member.is_leader() && !is_superseded(view, member), member.term());
  };
  const auto index = find_best_member(view, get_key);
  return index && get_key(*view.members[*index]).first ? index : std::nullopt;
}

StartDecision decide_start(std::uint32_t self_index, const ClusterView& previous,
                           const ClusterView& current) {
  if (const auto leader_index = find_leading_member(current)) {
    return plan_join(self_index, *leader_index, current);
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
  const HistorySelection selection = select_history(current);
  if (!selection.conflict.empty()) {
    return {
        .wait_reason = selection.conflict, .has_disk_problem = true, .has_history_conflict = true};
  }
  const ClusterView& view = selection.view;
  if (const auto problem = find_disk_problem(view)) {
    return {.wait_reason = *problem, .has_disk_problem = true};
  }
  const std::uint32_t founder = *find_founder(view);
  const auto other = find_contradicting_member(view, *view.members[founder]);
  if (other && !is_more_credible(view, *view.members[*other], *view.members[founder])) {
    return {.wait_reason = fmt::format(
                "store:{} and store:{} hold different data, and no majority decides; stop the one "
                "with the damaged disk and run `zomara store start-without` for it",
                founder, *other)};
  }
  if (founder != self_index) {
    return {.wait_reason = fmt::format("store:{} has the most complete log", founder)};
  }
  return other ? StartDecision{.action = StartDecision::Action::report_damage}
               : plan_founding(current, selection, founder);
}

std::uint64_t find_promised_term(const ClusterView& view) {
  const auto index = find_best_member(view, std::mem_fn(&MemberStatus::promised_term));
  return index ? view.members[*index]->promised_term() : 0;
}

bool has_required_promises(const ClusterView& view, std::uint64_t term) {
  const std::size_t stopped_count = count_members(view, is_stopped);
  const std::size_t promise_count = count_members(view, [&](const MemberStatus& member) {
    return is_stopped(member) && (!member.has_promised_term() || member.promised_term() == term);
  });
  return stopped_count == view.members.size() ||
         promise_count >= std::min<std::size_t>(stopped_count, get_majority(view.members.size()));
}

bool is_cold_start_pending(const ClusterView& view) {
  return !find_awaited_member(view) && count_members(view, is_stopped) > 0 &&
         count_members(view, [&](const MemberStatus& member) {
           return member.has_leader() && !is_superseded(view, member);
         }) == 0;
}

bool has_earlier_joiner(std::uint32_t self_index, const ClusterView& view) {
  return std::any_of(
      view.members.begin(), view.members.begin() + self_index,
      [](const auto& member) { return member && member->phase() != MemberStatus::VOTING; });
}

bool has_serving_majority(const ClusterView& view) {
  return count_members(view, is_serving) >= get_majority(view.members.size());
}

bool has_serving_member(const ClusterView& view, std::uint64_t min_term) {
  return count_members(view, [&](const MemberStatus& member) {
           return member.is_serving() && member.term() >= min_term;
         }) > 0;
}

}  // namespace zomara
