#pragma once

#include <span>
#include <vector>

#include "common/core/grid.hpp"

namespace zomara {

/// The feeders of all substations in one array, by substation and then by breaker. A reading visits
/// its substation's, and `Grid` would cost two cache misses to list them.
class BreakerLayout {
 public:
  explicit BreakerLayout(const Grid& grid) {
    for (const Substation& substation : grid.substations) {
      feeders_.insert(feeders_.end(), substation.feeders.begin(), substation.feeders.end());
      offsets_.push_back(feeders_.size());
    }
  }

  /// The index in that array of the first breaker of `substation`.
  std::size_t get_offset(std::size_t substation) const { return offsets_[substation]; }

  std::span<const FeederId> get_feeders(std::size_t substation) const {
    return {feeders_.begin() + offsets_[substation], feeders_.begin() + offsets_[substation + 1]};
  }

  std::size_t get_breaker_count() const { return feeders_.size(); }

 private:
  std::vector<FeederId> feeders_;
  std::vector<std::uint32_t> offsets_{0};
};

}  // namespace zomara
