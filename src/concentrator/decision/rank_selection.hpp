#pragma once

#include <optional>
#include <span>

#include "concentrator/facts/shed_ledger.hpp"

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
  std::vector<FeederId> excluded;  ///< Within `rank`, and not counted. They must not follow it.
  /// Those of `excluded` that have ignored a command, or whose relays have stopped.
  std::vector<FeederId> stuck;
};

/// Calls `visit(entry, is_reserved)` for each entry that is open or may open. `entries` ascend by
/// rank.
template <typename Visitor>
void visit_cut(std::span<const LedgerEntry> entries, std::optional<double> reach_mw,
               Visitor visit) {
  double position_mw = 0;
  for (const LedgerEntry& entry : entries) {
    const double load_mw = std::max(entry.load_mw, 0.0F);
    const bool is_reserved =
        entry.state == FeederState::silent && reach_mw &&
        ((position_mw + load_mw / 2 < *reach_mw && !entry.is_stopped) || entry.was_in_round);
    position_mw += load_mw;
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

/// The round lacks its order and its times.
wire::IncidentSummary make_summary(const CutSelection& selection);

}  // namespace zomara
