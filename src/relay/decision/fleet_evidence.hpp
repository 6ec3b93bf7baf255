#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/incident.pb.h"
#include "relay/decision/timing.hpp"

namespace zomara {

/// What the traces of a concentrator's relays show. It keeps one bad sensor from starting a census
/// or extending a cut.
class FleetEvidence {
 public:
  /// Both arguments must outlive it.
  FleetEvidence(const Grid& grid, const std::vector<FeederId>& served_feeders);

  void record_ceiling(FeederId feeder, const wire::IncidentSignal& signal);

  /// `feeder` has just signalled a new onset. Returns true, and starts a new count, once enough
  /// relays have.
  bool count_onset(FeederId feeder);

  /// Whether a quarter of the relays that have lately sized a loss support a cut of `cut_mw`.
  /// Returns nothing if too few have, or if those against it have not seen the same losses as
  /// `signal`.
  std::optional<bool> count_votes(FeederId sender, const wire::IncidentSignal& signal,
                                  double cut_mw) const;

  /// Whether another relay's ceiling, signalled at `since` or later, supports a cut of `cut_mw`. It
  /// must be a neighbour of `sender`, which measures the same bus, unless none has signalled.
  /// Some other relay must also find a loss probable.
  bool has_corroboration(FeederId sender, double cut_mw, GridTime since) const;

  /// Lowers `proposal` to the rank that a quorum of buses has lately proposed, or to 0.
  wire::ShedNotice match_proposal(FeederId sender, const wire::ShedNotice& proposal);

 private:
  struct Ceiling {
    GridTime time = distant_past;
    double load_mw = 0;
    bool is_loss_probable = false;
  };

  struct Vote {
    FeederId feeder{};
    GridTime time;
    GridTime onset;
    GridTime last_onset;
    double ceiling_mw = 0;
  };

  const Grid& grid_;
  const std::vector<FeederId>& served_feeders_;
  std::vector<Ceiling> ceilings_;  ///< By feeder.
  std::vector<Vote> votes_;        ///< The newest, of distinct relays.
  std::vector<FeederId> onset_feeders_;
  std::vector<wire::ShedNotice> proposals_;  ///< The newest, by bus.
};

}  // namespace zomara
