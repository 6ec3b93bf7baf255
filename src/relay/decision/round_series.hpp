#pragma once

#include "relay/decision/probe_round.hpp"

namespace zomara {

/// From a connected relay's decision until the trace shows most of its effect.
inline constexpr Duration visibility_delay = 120ms;

/// Another relay's estimate can be this many times this one's.
inline constexpr double estimate_spread_ratio = 1.25;

/// One series of local rounds that completes a cut with no message.
///
/// Relays disagree on the deficit by 10% or more, but agree on the share of it that has been shed.
/// A reach that starts from the result of a `ProbeRound` and grows only with that share is
/// therefore common to all relays, and keeps the order. Every reach is in tabled MW.
class RoundSeries {
 public:
  /// The probe passes `probe_reach_mw`, which the relay's own posterior finds safe. With 0, the
  /// relay only predicts the series of others.
  RoundSeries(const ShedPolicy& policy, Duration start, double probe_reach_mw);

  /// Call it for every sample. Returns the reach of a round that is due for a feeder at
  /// `threshold_mw`, or 0. Earlier rounds have passed `reach_mw`.
  double run_round(const ShedPolicy& policy, double threshold_mw, double reach_mw);

  /// Where another relay may have opened after `settled`, or may within `visibility_delay`.
  RankingRange get_uncertain_range(const ShedPolicy& policy, Duration settled) const;

  bool is_running() const { return !has_ended_; }
  /// While this is true, any other opening would falsify the start of the common reach.
  bool is_probing() const { return !has_ended_ && round_count_ == 0; }
  bool has_probe_progress() const { return probe_.has_progress(); }
  bool is_predicted() const { return probe_reach_mw_ <= 0; }

 private:
  /// A share that voltage steps measure never falls. Any other is noisy, and shows openings late.
  bool is_share_exact() const { return is_predicted() || retracted_share_ < 3 * min_progress; }
  /// Among the relays that the series stands for.
  double get_highest_deficit_mw(const ShedPolicy& policy) const;
  /// Whether load was shed too early for the probe, so connected relays are completing the cut.
  bool is_fleet_acting(const ShedPolicy& policy) const;
  /// Returns false if the series ends instead.
  bool advance_common_reach(const ShedPolicy& policy);

  ProbeRound probe_;
  double probe_reach_mw_;
  double common_reach_mw_ = 0;
  double idle_start_mw_ = 0;    ///< The common reach has shed nothing beyond it.
  int round_count_ = 0;         ///< Rounds on the common reach.
  int completed_count_ = 0;     ///< Those that found the cut complete.
  Duration round_time_{};       ///< Of the newest, since the onset.
  double covered_share_ = 0;    ///< At that round.
  bool has_shed_ = false;       ///< The common reach has met a closed feeder.
  double sample_share_ = 0;     ///< At the newest sample.
  double retracted_share_ = 0;  ///< The sum of its decreases.
  bool has_ended_ = false;
};

}  // namespace zomara
