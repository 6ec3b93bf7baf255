#pragma once

#include <numeric>

#include "relay/decision/fleet_knowledge.hpp"
#include "relay/decision/local_cut.hpp"
#include "relay/decision/shed_history.hpp"

namespace zomara {

/// Sizes a cut at one instant, on the fleet's load as the newest status gives it.
class ConnectedCut {
 public:
  /// `fleet` has a current load. It and `policy` must outlive the cut. No rank that it is
  /// asked about lies beyond `own_preceding_mw`.
  ConnectedCut(const FleetKnowledge& fleet, const ShedPolicy& policy, const LocalCut& local_cut,
               const ShedHistory& history, double own_preceding_mw);

  /// Whether the cut extends through `rank`, whose feeder carries `feeder_mw`.
  bool includes_rank(std::uint32_t rank, double feeder_mw) const;

  /// Whether the order requires `rank` to open, because a higher one has just opened.
  bool is_overtaken(std::uint32_t rank) const {
    return rank < fleet_.get_load().newly_opened_rank();
  }

  /// Whether a top-up through `rank` is so large that one bus alone could pass the limit.
  bool needs_support(std::uint32_t rank, double feeder_mw) const;

  bool needs_proposal_from(std::uint32_t own_rank) const;

  /// Returns the last rank of the cut, if it lies between `known_rank` and `own_rank`.
  std::optional<std::uint32_t> find_last_rank(std::uint32_t known_rank,
                                              std::uint32_t own_rank) const;

 private:
  /// Sets both shortfalls. `missing` is net of every opening that breaker positions show.
  void subtract_silent_load(const LocalCut& local_cut, const Shortfall& missing,
                            double own_preceding_mw);
  /// Takes the load of that feeder from the status.
  bool includes_other_rank(std::uint32_t rank) const;

  const FleetKnowledge& fleet_;
  const ShedPolicy& policy_;
  double cut_mw_;          ///< What breaker positions show to have opened automatically.
  Shortfall by_breakers_;  ///< The deficit less what breaker positions show open.
  Shortfall by_trace_;
  double missing_mw_ = 0;
  double max_pending_mw_ = 0;
};

/// Returns the last rank before `end_rank` that satisfies `is_included`, by bisection. It is
/// `first_rank` if no later one does.
template <typename Predicate>
std::uint32_t find_last_rank_if(std::uint32_t first_rank, std::uint32_t end_rank,
                                Predicate is_included) {
  while (end_rank > first_rank + 1) {
    const std::uint32_t rank = std::midpoint(first_rank, end_rank);
    (is_included(rank) ? first_rank : end_rank) = rank;
  }
  return first_rank;
}

/// The load that a cut through `rank` would add to what is confirmed open.
CutSize get_pending_size(const FleetKnowledge& fleet, std::uint32_t rank, double feeder_mw);

}  // namespace zomara
