#pragma once

#include "store/supervisor/membership_rules.hpp"

// Raft terms order the logs of one history. After a restore or a start without a member, disks can
// hold several, and only the foundings that each disk has recorded show which replaced which.

namespace zomara {

/// More than the elections that an absent member may have seen.
inline constexpr std::uint64_t absent_member_term_step = 1'000'000;

std::optional<DiskHistory> decode_history(const MemberStatus& member);
MemberHistory encode_history(const DiskHistory& history);

/// True if a majority of the members has recorded `ids` as established.
bool has_established_majority(const ClusterView& view, const FoundingIds& ids);

/// Returns every founding that a member has recorded.
FoundingIds list_all_foundings(const ClusterView& view);

/// True if `member` may hold writes that were confirmed in a history which `voter` has not seen.
bool holds_other_history(const MemberStatus& member, const MemberStatus& voter);

/// True if the disk of `member` shows that the cluster of `voter` may have been replaced.
bool is_later_than_voter(const MemberStatus& member, const MemberStatus& voter);

struct HistorySelection {
  /// The log of a replaced history has the last term 0, one with a `minority_base` ends there, and
  /// a discarded disk is empty.
  ClusterView view;
  std::string conflict;          ///< Unless it is empty, no history covers the others.
  bool discards_writes = false;  ///< An operator has resolved a conflict against a replica.
};

/// Selects the history from which the stopped members of `view` continue.
HistorySelection select_history(ClusterView view);

}  // namespace zomara
