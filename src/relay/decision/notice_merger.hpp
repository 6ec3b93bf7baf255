#pragma once

#include "relay/decision/fleet_evidence.hpp"
#include "relay/decision/fleet_ledger.hpp"

namespace zomara {

/// Holds the highest unexpired notice that other relays' traces support.
class NoticeMerger {
 public:
  /// Both arguments must outlive the merger.
  NoticeMerger(const FleetLedger& ledger, FleetEvidence& evidence)
      : ledger_(ledger), evidence_(evidence) {}

  /// Takes the notice and the proposal in `signal`.
  void handle_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal);

  /// Takes a notice that a peer has already checked.
  void merge_notice(GridTime now, const wire::ShedNotice& notice);

  /// Checks again the highest notice that lacked support, which may have arrived since.
  void retry_held_notice(GridTime now);

  void expire_notice(GridTime now);

  /// Its rank is 0 if there is none.
  const wire::ShedNotice& get_notice() const { return notice_; }

 private:
  bool raises_cut(GridTime now, const wire::ShedNotice& notice) const;
  bool is_corroborated(FeederId sender, const wire::IncidentSignal& signal,
                       std::uint32_t rank) const;
  void check_notice(GridTime now, FeederId sender, const wire::IncidentSignal& signal,
                    const wire::ShedNotice& notice);

  const FleetLedger& ledger_;
  FleetEvidence& evidence_;
  wire::ShedNotice notice_;
  wire::IncidentSignal held_signal_;
  FeederId held_sender_{};
};

}  // namespace zomara
