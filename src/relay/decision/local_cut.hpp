#pragma once

#include <algorithm>

#include "relay/decision/late_opening.hpp"
#include "relay/decision/local_rounds.hpp"
#include "relay/decision/unconditional_cut.hpp"

namespace zomara {

/// What a relay does in one incident with no message at all.
struct LocalCut {
  UnconditionalCut unconditional;
  LocalRounds rounds;
  LateOpening late_opening;

  double get_unconditional_mw() const { return unconditional.get_reach_mw(); }

  /// How far along the ranking both have come, in tabled MW.
  double get_reach_mw() const { return std::max(get_unconditional_mw(), rounds.get_reach_mw()); }
};

}  // namespace zomara
