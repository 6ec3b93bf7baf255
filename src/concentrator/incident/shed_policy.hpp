#pragma once

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {

/// Turns the sized disturbances into rounds. An under-shed can be corrected and an over-shed
/// cannot, so what may open stays within the tolerance of a lower bound of the net deficit.
class ShedPolicy {
 public:
  explicit ShedPolicy(const SystemOptions& options) : options_(options), schedule_(options) {}

  /// Whether a round may be needed soon.
  bool is_disturbed(const DeficitTracker& tracker) const;

  /// Returns a round without its order and times, or nothing if no further feeder should open.
  std::optional<wire::ShedRound> plan_round(const DeficitTracker& tracker, const FleetLoad& load);

 private:
  /// The losses that are less than 10 s apart, up to the newest.
  struct Incident {
    const Disturbance* first = nullptr;
    const Disturbance* last = nullptr;
    double deficit_mw = 0;
    double open_variance = 0;  ///< Of the sizes that are not final.
    double held_mw = 0;        ///< Further losses that may yet return.
  };

  Incident sum_incident(const DeficitTracker& tracker) const;
  bool is_released(const Disturbance& disturbance, SampleIndex now) const;
  bool may_silent_relays_open(const Disturbance& disturbance, SampleIndex now) const;
  double measure_earlier_mw(const DeficitTracker& tracker, const Incident& incident) const;
  bool is_late(const DeficitTracker& tracker, const Disturbance& disturbance) const;
  ShedRequest request_deficit(const DeficitTracker& tracker, const Incident& incident) const;
  void update_top_up(const DeficitTracker& tracker, const Incident& incident);
  double size_emergency(const DeficitTracker& tracker);
  double size_recovery(const DeficitTracker& tracker, const Incident& incident) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  SampleIndex evaluated_index_ = 0;
  SampleIndex emergency_index_ = to_sample_index(distant_past);  ///< When the newest began.
  bool is_in_emergency_ = false;
  SampleIndex top_up_index_ = to_sample_index(distant_past);
  double top_up_mw_ = 0;
  double standalone_mw_ = 0;
  std::optional<std::uint32_t> reach_rank_;
};

}  // namespace zomara
