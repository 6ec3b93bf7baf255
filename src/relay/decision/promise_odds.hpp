#pragma once

#include "relay/decision/shed_policy.hpp"

namespace zomara {

/// A cut-off relay must open inside the first 60% of a large loss. The rest is a margin for the
/// difference between two table versions.
inline constexpr double promised_share = 0.62;

/// No relay opens for that promise beyond this share of the deficit.
inline constexpr double max_unconditional_share = 0.9;

/// Losses that are closer than this share one first cut.
inline constexpr Duration max_joint_loss_gap = 160ms;

/// One feeder's position in the cut for one loss.
struct LossPosition {
  const Mixture& posterior;  ///< Of the loss plus `base_mw`.
  double base_mw = 0;
  double preceding_mw = 0;
  double feeder_mw = 0;
};

/// How a relay with no status weighs two errors: staying closed inside the promised share, and
/// opening beyond the end of the cut, which breaks the order (journal/cut-off-relays.md).
struct PromiseOdds {
  double min_promised_probability = 0;
  double max_beyond_odds = 0;  ///< Against lying inside the promised share.
  double min_loss_ratio = 1;   ///< The smallest loss that counts, relative to the standalone loss.
  double cut_share = 1;        ///< Where the cut ends, as a share of the loss.

  bool allows_opening(const ShedPolicy& policy, const LossPosition& position) const;
};

}  // namespace zomara
