#pragma once

#include <optional>
#include <span>

#include "concentrator/facts/shed_ledger.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// How much an incident should have shed, with what has opened already.
struct CutRequest {
  double target_mw = 0;  ///< What is expected to open comes nearest to this.
  double limit_mw = 0;   ///< What is open or may still open stays within this.
  /// Until this much is expected to open, `limit_mw` bounds only that, and `relief_limit_mw` what
  /// may open.
  double relief_mw = 0;
  double relief_limit_mw = 0;
  /// Ranks below one that a relay has opened on its own estimate are added up to this limit.
  double order_limit_mw = 0;
  /// Silent relays in a round, or running and within this much of the table, may still open. With
  /// no value, none may.
  std::optional<double> reach_mw;
  /// If late relays have more load than this, they count as silent, so a round excludes and
  /// replaces them.
  std::optional<double> max_late_mw;
  /// With a value, the round excludes each late or missing feeder beyond `reach_mw`, which then
  /// cannot open. An earlier round has done so through this rank. Such a feeder that is heard again
  /// is added to keep the order, while what is expected to open stays within `relief_limit_mw`.
  std::optional<std::uint32_t> excluding_rank;
};

/// The sums of the ledger before any further round.
struct CutProgress {
  double expected_mw = 0;  ///< Open, or expected to open.
  double possible_mw = 0;  ///< That, and what else may open.
  double reserved_mw = 0;  ///< The part of `possible_mw` that is silent.
};

struct CutSelection {
  std::uint32_t rank = 0;
  double expected_mw = 0;
  double possible_mw = 0;
  std::vector<FeederId> excluded;  ///< Within `rank`, and not counted. They must not follow it.
  /// Those of `excluded` that have ignored a command, or whose relays have stopped.
  std::vector<FeederId> stuck;
};

/// `position_mw` is the load of the entries before `entry`.
inline bool is_within_reach(const LedgerEntry& entry, double position_mw, double reach_mw) {
  return position_mw + std::max(entry.load_mw, 0.0F) / 2 < reach_mw;
}

/// Calls `visit(entry, is_reserved)` for each entry that is open or may open. `entries` ascend by
/// rank.
template <typename Visitor>
void visit_cut(std::span<const LedgerEntry> entries, std::optional<double> reach_mw,
               Visitor visit) {
  double position_mw = 0;
  for (const LedgerEntry& entry : entries) {
    const bool is_reserved =
        entry.state == FeederState::silent && reach_mw &&
        ((is_within_reach(entry, position_mw, *reach_mw) && !entry.is_stopped) ||
         entry.was_in_round);
    position_mw += std::max(entry.load_mw, 0.0F);
    if (is_reserved || entry.state == FeederState::open || entry.state == FeederState::opening ||
        entry.state == FeederState::pending) {
      visit(entry, is_reserved);
    }
  }
}

CutProgress sum_progress(std::span<const LedgerEntry> entries, std::optional<double> reach_mw);

/// Every round passes here. Returns nothing if no further feeder should open.
std::optional<CutSelection> select_rank(std::span<const LedgerEntry> entries,
                                        const CutRequest& request);

/// Whether `request` should have an `excluding_rank` for a deficit of `net`. An unheard feeder that
/// a round covers may open at any rank, so to exclude it frees its share of the limit. But a
/// healthy one then opens late, which only relief justifies.
bool is_relief_blocked(std::span<const LedgerEntry> entries, const CutRequest& request,
                       const PowerEstimate& net);

/// The round lacks its order and its times.
wire::IncidentSummary make_summary(const CutSelection& selection);

}  // namespace zomara
