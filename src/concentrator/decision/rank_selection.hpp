#pragma once

#include <optional>
#include <span>

#include "concentrator/facts/shed_ledger.hpp"

namespace zomara {

/// How much an incident should have shed, with what has opened already.
struct CutRequest {
  double target_mw = 0;  ///< What is expected to open comes nearest to this.
  double limit_mw = 0;   ///< What is open or may still open stays within this.
  /// Ranks below one that a relay has opened on its own estimate are added up to this limit.
  double order_limit_mw = 0;
  /// Silent relays within this much of the table, or in a round, may still open. With no value,
  /// none may.
  std::optional<double> reach_mw;
};

/// The sums of the ledger before any further round.
struct CutProgress {
  double expected_mw = 0;  ///< Open, or expected to open.
  double possible_mw = 0;  ///< That, and what else may open.
  double moving_mw = 0;    ///< Commanded or in a round, and not read open yet.
  double reserved_mw = 0;  ///< The part of `possible_mw` that is silent.
  double unread_mw = 0;    ///< The part of `possible_mw` whose breakers nobody reads.
  double error_mw = 0;  ///< How much more all of it may carry, unless the balance has shown that.
};

struct CutSelection {
  std::uint32_t rank = 0;
  double expected_mw = 0;
  std::vector<FeederId> excluded;  ///< Within `rank`, and not counted. They must not follow it.
};

/// `entries` ascend by rank.
CutProgress sum_progress(std::span<const LedgerEntry> entries, std::optional<double> reach_mw);

/// Every round passes here. Returns nothing if no further feeder should open.
std::optional<CutSelection> select_rank(std::span<const LedgerEntry> entries,
                                        const CutRequest& request);

}  // namespace zomara
