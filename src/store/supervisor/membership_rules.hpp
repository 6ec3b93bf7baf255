#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/etcd/member_disk.hpp"
#include "store/supervisor/supervisor.pb.h"

namespace zomara {

/// One round of answers from the supervisors of all members, the caller's own included.
struct ClusterView {
  std::vector<std::optional<MemberStatus>> members;  ///< Empty for a member that did not answer.
  std::set<std::uint32_t> lost_members;              ///< As declared by an operator.
  std::uint64_t founding_id = 0;   ///< A random one, for a founding that follows this round.
  bool accepts_data_loss = false;  ///< As declared with `lost_members`.
};

/// Treats a lost member as absent while it starts, which lasts for ever on a blocked disk.
ClusterView omit_starting_lost_members(ClusterView view);

/// What a member whose etcd is stopped does next.
struct StartDecision {
  enum class Action : std::uint8_t {
    wait,
    join,   ///< Enter the cluster of `leader_index` as a learner, with a new identity and no data.
    found,  ///< Start a one-member cluster from its own log, in `term`.
    report_damage,  ///< It would found, but a more credible copy holds other data.
  };
  Action action = Action::wait;
  std::uint32_t leader_index = 0;
  std::uint64_t term = 0;
  bool accepts_data_loss = false;  ///< The founder may lack confirmed writes.
  /// Too few disks show that no write is missing, so the founder writes the loss mark, also without
  /// `accepts_data_loss`.
  bool marks_data_loss = false;
  bool omits_members = false;
  std::string wait_reason;
  bool has_disk_problem = false;      ///< All are stopped, and none may found a cluster.
  bool has_history_conflict = false;  ///< Only an operator can choose the data to discard.
  DiskHistory history;                ///< Of the cluster that it founds.
};

/// `previous` is the round before `current`. A member founds a cluster only if the two rounds show
/// that all members were stopped at one instant, and its log was then the most complete. No copy
/// that is as credible as its own may hold other data after the same entry.
StartDecision decide_start(std::uint32_t self_index, const ClusterView& previous,
                           const ClusterView& current);

/// Returns the greatest `DiskState::promised_term` of the stopped members.
std::uint64_t find_promised_term(const ClusterView& view);

/// True if a founder may seal its log with `term`. That log outranks an absent member's, which may
/// still lead, so a majority (or else every stopped member) must have promised not to join it.
bool has_required_promises(const ClusterView& view, std::uint64_t term);

/// True if a stopped member waits for a cold start that needs only the voters to stop: every member
/// answers, and none has a leader other than a superseded one.
bool is_cold_start_pending(const ClusterView& view);

/// Returns the member that claims to lead in the newest term. Unless a majority serves, it must not
/// precede any member's term or history: a founder that was cut off and omitted remains a leader.
std::optional<std::uint32_t> find_leading_member(const ClusterView& view);

/// True if a member with an index below `self_index` answers and does not vote yet.
bool has_earlier_joiner(std::uint32_t self_index, const ClusterView& view);

/// True if `member` votes in the cluster that has a leader in `term`, and not in an omitted one.
inline bool has_leader_of_term(const std::optional<MemberStatus>& member, std::uint64_t term) {
  return member && member->has_leader() && member->term() == term;
}

bool has_serving_member(const ClusterView& view, std::uint64_t min_term = 0);
bool has_serving_majority(const ClusterView& view);

/// Returns how many members `zomara init --renew` has removed since the newest log was written.
std::size_t count_removed_members(const ClusterView& view);

/// A confirmed write is on a majority of the disks, so it survives the loss of any minority. After
/// a renewal has removed two of five members, one old disk completes a majority, and it looks like
/// one that lagged. So the result is then true for any `lost_count`.
bool is_majority_of_disks(std::size_t lost_count, const ClusterView& view);

}  // namespace zomara
