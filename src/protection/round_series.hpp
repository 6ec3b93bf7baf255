#pragma once

#include <optional>

#include "protection/shed_policy.hpp"

namespace zomara {

/// One series of local rounds, 100 ms apart, that completes a cut with no message.
///
/// Relays disagree on the deficit by 10% or more, but agree on the share of it that has been shed.
/// A reach that starts from a tabled figure and grows only with that share is therefore common to
/// all relays, and keeps the order (journal/local-rounds.md). Every reach is in tabled MW.
class RoundSeries {
 public:
  /// The first two rounds pass `initial_reach_mw`, which the relay's own posterior finds safe.
  explicit RoundSeries(double initial_reach_mw) : initial_reach_mw_(initial_reach_mw) {}

  /// Returns the reach of this round for a feeder at `threshold_mw`, or nothing once the series has
  /// ended. Earlier rounds have passed `reach_mw`.
  std::optional<double> run_round(const ShedPolicy& policy, double threshold_mw, double reach_mw);

  /// Until this is true, any other opening would falsify the start of the common reach.
  bool has_common_reach() const { return common_reach_mw_ > 0; }

 private:
  std::optional<double> advance_common_reach(const ShedPolicy& policy, double progress,
                                             double reach_mw);

  double initial_reach_mw_;
  double common_reach_mw_ = 0;
  int round_count_ = 0;
  double covered_share_ = 0;  ///< At the newest round.
  double even_progress_ = 0;  ///< The share of the deficit that the first round shed.
  bool has_shed_ = false;     ///< The common reach has met a closed feeder.
};

}  // namespace zomara
