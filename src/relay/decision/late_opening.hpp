#pragma once

#include "relay/decision/earlier_losses.hpp"
#include "relay/decision/shed_policy.hpp"
#include "relay/decision/table_latch.hpp"

namespace zomara {

/// Opens a relay that the cut has passed over, and that may lie in the promised 60% of the
/// incident's first loss. It adds to a completed cut, so ranks have separate time slots and each
/// checks the limit.
class LateOpening {
 public:
  /// Call it whenever a loss is confirmed and `policy` is new.
  void update_loss(const ShedPolicy& policy);

  bool is_due(const ShedPolicy& policy, const ArmedPosition& position) const;

 private:
  EarlierLosses first_loss_;
  Duration first_gap_{};  ///< Between the onsets that were confirmed together.
};

}  // namespace zomara
