#pragma once

#include "concentrator/incident/frequency_rules.hpp"
#include "concentrator/incident/late_reservation.hpp"

namespace zomara {

/// Turns the sized disturbances into rounds. An under-shed can be corrected and an over-shed
/// cannot, so what may open stays within the tolerance of a lower bound of the net deficit.
class ShedPolicy {
 public:
  explicit ShedPolicy(const SystemOptions& options)
      : options_(options),
        schedule_(options),
        frequency_rules_(options),
        late_reservation_(options) {}

  /// Whether a round may be needed soon.
  bool is_disturbed(const DeficitTracker& tracker) const;

  /// Returns a round without its order and times, or nothing if no further feeder should open.
  std::optional<wire::ShedRound> plan_round(const DeficitTracker& tracker, const FleetLoad& load);

 private:
  bool may_silent_relays_open(const DeficitTracker& tracker, const Disturbance& disturbance,
                              SampleIndex now) const;
  bool is_late(const DeficitTracker& tracker, const Disturbance& disturbance) const;
  ShedRequest request_deficit(const DeficitTracker& tracker, const NetDeficit& incident) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  FrequencyRules frequency_rules_;
  LateReservation late_reservation_;

  std::optional<std::uint32_t> reach_rank_;
};

}  // namespace zomara
