#include "concentrator/estimation/trip_score.hpp"

#include "concentrator/estimation/balance_fitter.hpp"

namespace zomara {
namespace {

/// The odds of a trip against a step that no source explains: a resistive fault or switched load.
constexpr double unsupplied_log_odds = 3;

/// The filter's prior of a step is about this much wider than the loss of a source that exists.
constexpr double supplied_log_odds = 2;

/// The odds that a fault leaves no loss, against a trip.
constexpr double no_loss_log_odds = 2;

/// The odds against each further unit that trips at the same time.
constexpr double further_trip_log_odds = 2;

// Trips that leave this share of their output, at no other bus, have the wrong size. That is this
// much less likely than a fault or the loss of a source at their station.
constexpr double max_size_error_share = 0.15;
constexpr double wrong_size_log_odds = 8;

// Trips that leave this share of their output as a surplus have not happened, however well they
// fit.
constexpr double max_surplus_share = 0.25;
constexpr double impossible_log_odds = 1e6;

/// A sag shifts the phase of many buses, and leaves more than this share of a trip unexplained.
constexpr double max_unexplained_share = 0.3;

/// A newest sample with a larger innovation may hold the start of a clearing.
constexpr double max_newest_sigmas = 2;

/// Once primary protection would have cleared a fault, a trip is certain by its size unless its
/// zone contradicts it.
constexpr double min_zone_log_odds = -0.5;

/// With no fault before it, a trip needs about these odds from its zone. Of the faults that imitate
/// its size, about 1 in 150 gets so far, and nine large trips in ten do within four samples.
constexpr double plain_trip_log_odds = 4;

// Until primary protection would have cleared a fault, those odds follow the odds of the size. They
// are least from the median size of a trip on, and most for a size that few trips have.
constexpr double median_size_log_odds = 5.8;
constexpr double zone_per_size_log_odds = 2;
constexpr double max_early_log_odds = 8;

/// A fault can have exactly the size of a trip, so the size gives a trip at most these odds.
constexpr double max_size_log_odds = 5;

// A trip at a silent station is certain at its first sample if its Mvar and its size match this
// well. Fewer faults do than match the size alone for three samples.
constexpr double exact_mvar_sigmas = 2.2;
constexpr double exact_size_log_odds = 4;

/// Mvar that are further from those of a trip suggest a fault.
constexpr double max_mvar_sigmas = 3.2;

/// A meter's wrong Mvar, or the switching of a capacitor with the trip, has these odds against it.
constexpr double wrong_mvar_log_odds = 10;

/// If a wrong shed would collapse the grid, the zone must give these odds too. Nine such trips in
/// ten do at their second sample.
constexpr double critical_zone_log_odds = 0.7;

/// After a fault, a running machine needs this long to swing.
constexpr int min_fault_age = count_samples(120ms);

// A wrong shed of this share of the load collapses the grid. The odds of so large a trip usually
// grow twice as fast as this, so slower growth is no proof of it, and neither is its size.
constexpr double critical_load_share = 1.0 / 6;
constexpr double min_critical_log_odds = 4.5;
constexpr double late_log_odds_per_sample = 0.7;

bool is_supplied(const PowerStep& step) {
  return step.size.mean_mw < std::max(0.0, step.supply_mw) + step.size.sigma_mw;
}

double compute_no_trip_log_odds(const PowerStep& step, SampleIndex age, int jump_count) {
  // A source's loss is shed at once, and is larger than the trip that looks like it. So the trip is
  // preferred until the zone's flows can tell.
  const double source_log_odds = age > jump_count ? supplied_log_odds : -supplied_log_odds;
  const double log_odds = is_supplied(step) ? source_log_odds : -unsupplied_log_odds;
  if (!step.follows_fault) {
    return log_odds;
  }
  // The step may be no loss at all, which the filter's wide prior does not allow for.
  return std::max(log_odds, no_loss_log_odds + std::log(unbounded_jump_mw / step.size.sigma_mw) -
                                std::pow(step.size.mean_mw / step.size.sigma_mw, 2) / 2);
}

/// The odds that its zone must give a trip with no fault before it.
double compute_needed_log_odds(SampleIndex age, double size_log_odds, bool is_critical,
                               int jump_count) {
  const double log_odds = std::clamp(
      certain_trip_log_odds + zone_per_size_log_odds * (median_size_log_odds - size_log_odds),
      certain_trip_log_odds,
      age < primary_clearing_count ? max_early_log_odds : plain_trip_log_odds);
  const auto late_count =
      static_cast<double>(std::min<SampleIndex>(age - jump_count, primary_clearing_count));
  return is_critical ? std::max({log_odds, min_critical_log_odds,
                                 plain_trip_log_odds + late_log_odds_per_sample * late_count})
                     : log_odds;
}

/// The age from which the size of a trip suffices. A fault at a silent station would be a second
/// failure, unless the Mvar show it.
SampleIndex get_min_size_age(const TripCircumstances& trip, const TripScore& best,
                             const TripScore& running, int jump_count) {
  if (!trip.is_station_silent) {
    return primary_clearing_count;
  }
  if (!best.mvar_sigmas) {
    return jump_count;
  }
  if (std::abs(*best.mvar_sigmas) > max_mvar_sigmas ||
      (trip.load_share > critical_load_share &&
       best.zone_log_odds - running.zone_log_odds < critical_zone_log_odds)) {
    return primary_clearing_count;
  }
  const bool is_exact = std::abs(*best.mvar_sigmas) < exact_mvar_sigmas &&
                        best.size_log_odds - running.size_log_odds > exact_size_log_odds;
  return is_exact ? 1 : jump_count;
}

}  // namespace

TripScore score_evidence(const PowerStep& step, const TripEvidence& evidence,
                         const ShedSchedule& schedule) {
  TripScore score{.zone_log_odds = evidence.zone_log_likelihood,
                  .size_log_odds = evidence.balance_log_likelihood + evidence.flows.log_likelihood,
                  .output_mw = evidence.output_mw,
                  .trip_count = evidence.trip_buses.size(),
                  .may_hold_onset = std::abs(evidence.newest_innovation) > max_newest_sigmas,
                  .mvar_sigmas = evidence.mvar_sigmas};
  score.log_odds = score.size_log_odds + score.zone_log_odds -
                   std::min(std::pow(evidence.mvar_sigmas.value_or(0), 2) / 2, wrong_mvar_log_odds);
  const std::vector<std::size_t>& zone = evidence.flows.step_zone;
  if (std::ranges::find_first_of(zone, evidence.trip_buses) == zone.end()) {
    score.remainder_zone = zone;
  }
  const auto trip_count = static_cast<double>(score.trip_count);
  const double size_mw = std::abs(step.size.mean_mw);
  score.has_remainder = trip_count > 0 && size_mw > std::max(max_size_error_share * score.output_mw,
                                                             evidence.resolution_mw / 2);
  // Load elsewhere may drop on the dip of one trip. A surplus beside several is their own error.
  const bool is_elsewhere =
      !score.remainder_zone.empty() && (step.size.mean_mw > 0 || trip_count == 1);
  score.is_explained =
      (!score.has_remainder || (is_elsewhere && is_supplied(step))) &&
      evidence.flows.unexplained_mw < max_unexplained_share * (score.output_mw + size_mw);
  if (trip_count == 0) {
    score.log_odds += compute_no_trip_log_odds(step, evidence.age, schedule.jump_count);
    return score;
  }
  score.log_odds -= further_trip_log_odds * (trip_count - 1);
  if (score.has_remainder && !is_elsewhere) {
    score.log_odds -= step.size.mean_mw < -max_surplus_share * score.output_mw
                          ? impossible_log_odds
                          : wrong_size_log_odds;
  } else if (!is_supplied(step) && size_mw > evidence.resolution_mw) {
    score.log_odds -= unsupplied_log_odds;
  }
  return score;
}

double compute_trip_log_odds(const PowerStep& step, const TripScore& best, const TripScore& none) {
  const double log_odds = best.log_odds - none.log_odds;
  // One fault imitates only one trip.
  if (step.follows_fault || best.trip_count > 1) {
    return log_odds;
  }
  const double bound = best.zone_log_odds - none.zone_log_odds + max_size_log_odds;
  // The start of a clearing is no evidence of a trip.
  return std::min({log_odds, bound, best.may_hold_onset ? step.trip_log_odds : bound});
}

bool is_trip_certain(const PowerStep& step, const TripCircumstances& trip, const TripScore& best,
                     const TripScore& running, const ShedSchedule& schedule) {
  if (best.may_hold_onset) {
    return false;
  }
  const double zone_log_odds = best.zone_log_odds - running.zone_log_odds;
  const double size_log_odds = best.size_log_odds - running.size_log_odds;
  const bool is_critical =
      !step.follows_fault && !trip.is_hidden && trip.load_share > critical_load_share;
  const bool is_passive =
      best.is_explained &&
      zone_log_odds > (step.follows_fault
                           ? certain_trip_log_odds
                           : compute_needed_log_odds(trip.age, size_log_odds, is_critical,
                                                     schedule.jump_count));
  if (step.follows_fault) {
    // Upset models leave flows unexplained at other stations, which clear evidence here outweighs.
    const bool is_clear = !best.has_remainder && zone_log_odds > 2 * certain_trip_log_odds;
    // Inverters that have stopped here may return, which a running machine's model does not expect.
    const bool excludes_inverters =
        !step.may_return || step.supply_mw <= best.output_mw ||
        zone_log_odds >
            certain_trip_log_odds + late_log_odds_per_sample * static_cast<double>(trip.age);
    return (is_passive || is_clear) && excludes_inverters && trip.age >= min_fault_age &&
           best.log_odds - running.log_odds > certain_fault_log_odds;
  }
  // A silent station, or one with other machines, shows little of this one.
  const bool has_size = !is_critical && !step.has_fault_dip && best.is_explained &&
                        size_log_odds > certain_trip_log_odds &&
                        (zone_log_odds > min_zone_log_odds || step.supply_mw > best.output_mw) &&
                        trip.age >= get_min_size_age(trip, best, running, schedule.jump_count);
  const bool has_lasted = has_size || trip.age > ShedSchedule::max_fault_count;
  return step.has_pickup && ((is_passive && !step.has_fault_dip) ||
                             (has_lasted && !trip.may_have_cleared && !step.may_be_return));
}

}  // namespace zomara
