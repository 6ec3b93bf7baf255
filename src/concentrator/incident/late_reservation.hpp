#pragma once

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {

/// Keeps silent relays from being replaced while they may still open.
///
/// A cut-off relay that distrusts its first estimate opens only at its deadline. Silent relays
/// stay reserved until then, unless their load is too much for frequency to wait for. For a loss on
/// which they need not act, they count as cut off only once some of them have opened.
class LateReservation {
 public:
  explicit LateReservation(const SystemOptions& options)
      : schedule_(options), min_deviation_hz_(options.minimum_hz - options.nominal_hz) {}

  /// Call it for every request. `loss` is the incident's last, or null. It is sized.
  void update_request(const DeficitTracker& tracker, const Disturbance* loss, const FleetLoad& load,
                      ShedRequest& request);

  /// Whether silent relays were reserved until their deadline at the last request.
  bool is_active() const { return is_active_; }

 private:
  ShedSchedule schedule_;
  double min_deviation_hz_;
  SampleIndex onset_index_ = 0;
  std::uint32_t last_rank_ = 0;  ///< No higher rank opens at the deadline.
  double max_silent_mw_ = 0;     ///< Through `last_rank_`, since the first round.
  /// Of a loss in which silent relays were seen to run.
  SampleIndex running_onset_index_ = to_sample_index(distant_past);
  bool is_active_ = false;
};

}  // namespace zomara
