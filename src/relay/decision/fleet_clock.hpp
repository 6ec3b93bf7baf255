#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/protocol/incident.pb.h"
#include "relay/decision/timing.hpp"

namespace zomara {

/// How far a concentrator's knowledge of the fleet reaches. Leases and timeouts run on these times
/// and not on its own clock, so a backlog, a pause or an isolation there neither excludes a relay
/// nor extends a lease.
struct FleetTimes {
  GridTime as_of = distant_past;     ///< The newest time that any signal or share has carried.
  GridTime complete = distant_past;  ///< The newest sample whose signals have all arrived.
  /// The newest sample for which nearly all have. It serves only decisions that a missing opening
  /// makes smaller.
  GridTime reported = distant_past;
  GridTime settled = distant_past;  ///< Commands decided up to this sample show in `complete`.
  Duration lateness{};              ///< From a sample to the arrival of its slowest signals.
  bool has_gap = false;  ///< Messages were missed, and the peers have yet to repeat them all.
  std::vector<bool> is_peer_current;  ///< By concentrator.

  /// When a status that is sent now stops being a lease.
  GridTime get_lease_expiry(wire::Participation participation) const;
};

/// Derives the `FleetTimes` from the measured lateness of signals, and from the peers' shares.
class FleetClock {
 public:
  explicit FleetClock(std::uint32_t concentrator_count) : peers_(concentrator_count) {}

  void record_signal(GridTime now, const wire::IncidentSignal& signal);
  void record_share(GridTime now, std::uint32_t peer_index, const wire::IncidentShare& share);

  /// Between these two calls, an absence of shares is a gap.
  void begin_incident() { peer_expected_time_ = as_of_; }
  void end_incident() { peer_expected_time_ = distant_past; }

  /// False from a gap in its messages until the peers have renewed their exclusions.
  bool knows_exclusions(GridTime now) const { return now - gap_time_ >= 2 * sample_period; }

  GridTime get_complete(GridTime now) const;
  GridTime get_reported(GridTime now) const;

  /// `FleetTimes::complete` for this concentrator's own relays alone.
  GridTime get_local_complete(GridTime now) const;

  FleetTimes get_times(GridTime now) const;

 private:
  struct Peer {
    GridTime as_of = distant_past;
    GridTime complete = distant_past;
  };

  static constexpr Duration bucket_width = 2ms;

  /// Whether the peer's recent shares say that it sends the fleet's load.
  bool is_peer_current(std::uint32_t peer_index) const;
  void advance_as_of(GridTime now, GridTime time);
  /// When the message in hand arrived. It is before `now` while a backlog is being read.
  GridTime get_arrival_time(GridTime now) const;
  Duration get_lateness_quantile(double probability) const;

  std::vector<Peer> peers_;
  std::array<float, 100> lateness_weights_{};  ///< A histogram in which old signals fade.
  GridTime weighted_sample_ = distant_past;
  Duration lateness_{};
  GridTime as_of_ = distant_past;
  GridTime share_time_ = distant_past;
  GridTime peer_expected_time_ = distant_past;  ///< When a peer was last taken to be running.
  GridTime gap_time_ = distant_past;
};

}  // namespace zomara
