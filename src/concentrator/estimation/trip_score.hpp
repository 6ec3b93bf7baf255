#pragma once

#include "concentrator/estimation/flow_fit.hpp"
#include "concentrator/estimation/power_step.hpp"

// Weighs the explanations of a step by the trips of units with no meter. Odds are natural
// logarithms. journal/unmetered-decision.md has the measurements behind the thresholds.

namespace zomara {

/// The flows and the balance show more than this share of a tripped unit's output.
inline constexpr double min_trip_share = 0.55;

/// A trip is certain once the changes of its zone's export have raised its odds by this much.
/// Under 1 in 10 of the faults that imitate the size of a trip get so far.
inline constexpr double certain_trip_log_odds = 3;

/// After a fault, whose swings imitate more, a trip needs these odds from all the evidence.
inline constexpr double certain_fault_log_odds = 8;

/// What the fits give while one set of trips is assumed. The step's size is what they leave.
struct TripEvidence {
  SampleIndex age = 0;  ///< The number of samples after the jump.
  double resolution_mw = 0;
  double balance_log_likelihood = 0;
  double newest_innovation = 0;
  double zone_log_likelihood = 0;
  FlowFit flows;
  std::vector<std::size_t> trip_buses;
  double output_mw = 0;
  /// The Mvar that the trips leave unexplained, in standard errors. It is set only if their meters
  /// have failed with their substations, and so have shown their Mvar until the step.
  std::optional<double> mvar_sigmas;
};

struct TripScore {
  double log_odds = 0;       ///< Up to a constant.
  double zone_log_odds = 0;  ///< The part that `ZoneFit` gives.
  double size_log_odds = 0;  ///< The part that the balance and the flows give.
  double output_mw = 0;
  std::size_t trip_count = 0;
  std::vector<std::size_t> remainder_zone;  ///< Where the flows show another step, if they do.
  bool has_remainder = false;
  bool is_explained = false;    ///< The trips, and one step elsewhere, account for every flow.
  bool may_hold_onset = false;  ///< The newest sample may be the first of a clearing.
  std::optional<double> mvar_sigmas;  ///< As in `TripEvidence`.
};

TripScore score_evidence(const PowerStep& step, const TripEvidence& evidence,
                         const ShedSchedule& schedule);

/// The odds of the trips of `best` against `none`, by which a doubtful trip is shed in an
/// emergency.
double compute_trip_log_odds(const PowerStep& step, const TripScore& best, const TripScore& none);

struct TripCircumstances {
  SampleIndex age = 0;
  bool is_station_silent = false;  ///< Its bus has relays, and no reading.
  bool is_hidden = false;  ///< It has no reading at its bus, or shares its zone with other units.
  double load_share = 0;   ///< The output of all the step's trips, as a share of the load.
  bool may_have_cleared = false;  ///< A later step may be the clearing of a fault.
};

/// Whether no fault explains one trip of `best`. `running` is the score without that trip.
bool is_trip_certain(const PowerStep& step, const TripCircumstances& trip, const TripScore& best,
                     const TripScore& running, const ShedSchedule& schedule);

}  // namespace zomara
