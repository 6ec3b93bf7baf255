#include "store/supervisor/history_rules.hpp"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "common/core/ids.hpp"
#include "store/etcd/endpoints.hpp"

namespace zomara {
namespace {

/// `etcdctl snapshot restore` writes a log of this term.
constexpr std::uint64_t backup_term = 1;

DiskHistory get_history(const MemberStatus& member) {
  return decode_history(member).value_or(DiskHistory());
}

bool has_content(const MemberStatus& member, DiskContent content) {
  return member.disk_content() == to_index(content);
}

void discard_disk(MemberStatus& member) {
  member.set_disk_content(to_index(DiskContent::empty));
  member.clear_history();
  member.clear_restore_id();
  member.clear_restore_term();
  member.clear_digests();
  member.clear_committed_write_term();
}

/// A founder can fail before it has recorded that a majority joined it.
void establish_joined_foundings(ClusterView& view) {
  FoundingIds joined;
  for (const std::optional<MemberStatus>& member : view.members) {
    joined.merge(member ? get_history(*member).established : FoundingIds());
  }
  for (std::optional<MemberStatus>& member : view.members) {
    if (!member || !member->has_history()) {
      continue;
    }
    DiskHistory history = get_history(*member);
    std::ranges::set_intersection(history.pending, joined,
                                  std::inserter(history.established, history.established.end()));
    if (std::ranges::includes(joined, history.pending)) {
      history.minority_base.reset();
    }
    *member->mutable_history() = encode_history(history);
    // A restore that a cluster has used or cancelled must not replace that cluster's writes.
    if (joined.contains(member->restore_id())) {
      member->clear_restore_id();
      if (member->last_term() <= backup_term) {
        discard_disk(*member);
      } else if (has_content(*member, DiskContent::restored)) {
        member->set_disk_content(to_index(DiskContent::replica));
      }
    }
  }
}

/// Returns the end of the part of the log that can hold confirmed writes.
LogPosition get_log_position(const MemberStatus& member) {
  return get_history(member).minority_base.value_or(
      LogPosition{member.last_term(), member.last_index()});
}

void rank_minority_logs_by_base(ClusterView& view) {
  for (std::optional<MemberStatus>& member : view.members) {
    if (member && has_content(*member, DiskContent::replica)) {
      const LogPosition position = get_log_position(*member);
      member->set_last_term(position.term);
      member->set_last_index(position.index);
    }
  }
}

/// True if `voter` is in a minority's founding, and `member` continued the log that it began from.
bool has_passed_minority_base(const MemberStatus& member, const MemberStatus& voter) {
  const DiskHistory history = get_history(voter);
  return history.minority_base && has_content(member, DiskContent::replica) &&
         get_history(member).established == history.established &&
         get_log_position(member) > *history.minority_base;
}

/// An earlier build recorded no id, and dated a restore by a term.
void discard_restores_of_earlier_builds(ClusterView& view) {
  for (std::optional<MemberStatus>& member : view.members) {
    const auto is_later = [&](const std::optional<MemberStatus>& other) {
      return other && (other->restore_term() > member->restore_term() ||
                       (has_content(*other, DiskContent::replica) &&
                        other->last_term() >= member->restore_term()));
    };
    if (member && member->restore_term() != 0 && std::ranges::any_of(view.members, is_later)) {
      discard_disk(*member);
    }
  }
}

/// True if the disks do not show that `base` may replace the data of `other`.
bool is_rival(const MemberStatus& base, const MemberStatus& other) {
  const FoundingIds ids = get_history(base).established;
  // An earlier build shows a founding only by the step in its term.
  const bool has_unrecorded_founding =
      !ids.empty() && !other.has_history() && has_content(other, DiskContent::replica) &&
      other.last_term() >= base.last_term() + absent_member_term_step;
  return !std::ranges::includes(ids, get_history(other).established) ||
         (!has_content(base, DiskContent::restored) &&
          (has_content(other, DiskContent::restored) || has_unrecorded_founding));
}

std::set<std::uint32_t> list_rivals(const ClusterView& view, const MemberStatus& base) {
  std::set<std::uint32_t> rivals;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    if (view.members[index] && is_rival(base, *view.members[index])) {
      rivals.insert(index);
    }
  }
  return rivals;
}

void demote_replaced_histories(const FoundingIds& newest, ClusterView& view) {
  for (std::optional<MemberStatus>& member : view.members) {
    if (member && member->has_history() && get_history(*member).established != newest) {
      member->clear_last_term();
      member->clear_digests();
      member->clear_committed_write_term();
    }
  }
}

/// Returns a description of the conflict, or an empty string once `view` has one newest history.
std::string order_histories(ClusterView& view) {
  std::string choices;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    const std::optional<MemberStatus>& member = view.members[index];
    if (!member || member->disk_content() < to_index(DiskContent::replica)) {
      continue;
    }
    const std::set<std::uint32_t> rivals = list_rivals(view, *member);
    if (rivals.empty()) {
      demote_replaced_histories(get_history(*member).established, view);
      return {};
    }
    choices += fmt::format(
        "\n  to keep the {} of store:{}, run `zomara store start-without {} --accept-data-loss`",
        has_content(*member, DiskContent::restored) ? "backup" : "data", index,
        fmt::join(rivals, " "));
  }
  return choices.empty()
             ? choices
             : "the disks hold different histories, and do not show which is newer;" + choices;
}

}  // namespace

std::optional<DiskHistory> decode_history(const MemberStatus& member) {
  if (!member.has_history()) {
    return std::nullopt;
  }
  const MemberHistory& history = member.history();
  return DiskHistory{
      {history.established().begin(), history.established().end()},
      {history.pending().begin(), history.pending().end()},
      history.has_minority_base_term()
          ? std::optional(LogPosition{history.minority_base_term(), history.minority_base_index()})
          : std::nullopt};
}

MemberHistory encode_history(const DiskHistory& history) {
  MemberHistory message;
  message.mutable_established()->Add(history.established.begin(), history.established.end());
  message.mutable_pending()->Add(history.pending.begin(), history.pending.end());
  if (history.minority_base) {
    message.set_minority_base_term(history.minority_base->term);
    message.set_minority_base_index(history.minority_base->index);
  }
  return message;
}

bool has_established_majority(const ClusterView& view, const FoundingIds& ids) {
  const auto has_established = [&](const std::optional<MemberStatus>& member) {
    // A member of an earlier build records no history, so its log keeps the founding's term.
    return member &&
           (member->has_history() ? std::ranges::includes(get_history(*member).established, ids)
                                  : member->has_leader());
  };
  return std::cmp_greater_equal(std::ranges::count_if(view.members, has_established),
                                get_majority(view.members.size()));
}

FoundingIds list_all_foundings(const ClusterView& view) {
  FoundingIds ids;
  for (const std::optional<MemberStatus>& member : view.members) {
    ids.merge(member ? get_history(*member).list_all() : FoundingIds());
  }
  return ids;
}

bool holds_other_history(const MemberStatus& member, const MemberStatus& voter) {
  return voter.has_history() && member.restore_id() == 0 &&
         !std::ranges::includes(get_history(voter).list_all(), get_history(member).established);
}

bool is_later_than_voter(const MemberStatus& member, const MemberStatus& voter) {
  if (holds_other_history(member, voter) || has_passed_minority_base(member, voter) ||
      (member.restore_id() != 0 && !get_history(voter).list_all().contains(member.restore_id()))) {
    return true;
  }
  return voter.restore_id() == 0 && !holds_other_history(voter, member) &&
         std::max(member.term(), member.restore_term()) > voter.term();
}

HistorySelection select_history(ClusterView view) {
  discard_restores_of_earlier_builds(view);
  establish_joined_foundings(view);
  rank_minority_logs_by_base(view);
  HistorySelection selection{.conflict = order_histories(view)};
  if (!selection.conflict.empty() && view.accepts_data_loss) {
    for (std::uint32_t index = 0; index < view.members.size(); ++index) {
      if (view.members[index] && view.lost_members.contains(index)) {
        selection.discards_writes |= !has_content(*view.members[index], DiskContent::restored);
        discard_disk(*view.members[index]);
      }
    }
    selection.conflict = order_histories(view);
  }
  selection.view = std::move(view);
  return selection;
}

}  // namespace zomara
