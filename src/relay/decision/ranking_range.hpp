#pragma once

#include <algorithm>

namespace zomara {

/// Part of the ranking, by the tabled MW that precede a feeder.
struct RankingRange {
  double begin_mw = 0;
  double end_mw = 0;

  bool is_empty() const { return end_mw <= begin_mw; }

  RankingRange intersect_with(const RankingRange& other) const {
    return {std::max(begin_mw, other.begin_mw), std::min(end_mw, other.end_mw)};
  }

  /// The smallest range that contains both.
  RankingRange join_with(const RankingRange& other) const {
    if (is_empty() || other.is_empty()) {
      return is_empty() ? other : *this;
    }
    return {std::min(begin_mw, other.begin_mw), std::max(end_mw, other.end_mw)};
  }
};

}  // namespace zomara
