#pragma once

#include "relay/decision/protection_state.hpp"

namespace zomara {

/// Checks the concentrators' rounds against the relay's own trace, and opens what they cover.
class RoundFollower {
 public:
  /// `state` must outlive the follower.
  explicit RoundFollower(ProtectionState& state) : state_(state) {}

  /// Takes the header of each new table.
  void add_header(const wire::TableHeader& header);

  /// The round of `summary` has not expired. Returns how much further into the latched table it
  /// opens than the earlier rounds, or nothing if the relay refuses it or has no position in it.
  std::optional<ShedStep> follow_round(Now now, const wire::IncidentSummary& summary,
                                       ProtectionOutput& output);

  /// While the newest round reserves the load of silent relays, none of them has been replaced. A
  /// relay that reconnects by its deadline therefore opens, although `round` has expired.
  void follow_missed_round(Now now, std::uint32_t concentrator,
                           const wire::IncidentSummary& summary, ProtectionOutput& output);

 private:
  /// The newest round that arrived only after its expiry, and its first summary.
  struct MissedRound {
    std::int64_t issued_ns = 0;
    std::uint32_t concentrator = 0;
    GridTime time;
  };

  bool contradicts_round(const wire::ShedRound& round, const ArmedPosition& position) const;
  bool exceeds_evidence(const wire::ShedRound& round) const;
  bool may_follow_round(const wire::ShedRound& round, const ArmedPosition& position) const;
  double bound_reach_mw(Now now, const wire::ShedRound& round) const;
  double get_reserved_mw(const wire::ShedRound& round) const;
  bool is_reserved(const wire::IncidentSummary& summary, FeederId feeder,
                   const ArmedPosition& latched) const;
  void back_up_round(Now now, const wire::IncidentSummary& summary, ProtectionOutput& output);
  bool confirm_newest_round(GridTime now, std::uint32_t concentrator, const wire::ShedRound& round);

  ProtectionState& state_;
  double recent_peak_mw_ = 0;  ///< Of the tables' total load.
  double round_amount_mw_ = 0;
  MissedRound missed_round_;
};

}  // namespace zomara
