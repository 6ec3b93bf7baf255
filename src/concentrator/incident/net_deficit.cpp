#include "concentrator/incident/net_deficit.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double min_loss_mw = ShedSchedule::min_loss_mw;

/// The longest dead time of an automatic recloser. Load that returns later is a deficit.
constexpr int max_return_count = count_samples(15s);

/// An unexplained loss may be generation that returns, so it waits while frequency leaves time.
bool is_released(const Disturbance& disturbance, SampleIndex now) {
  return disturbance.explanation || disturbance.round_index ||
         (!disturbance.may_reverse &&
          disturbance.size->mean_mw >
              2 * min_loss_mw + bound_sigmas * disturbance.size->sigma_mw) ||
         now - disturbance.first_index >= ShedSchedule::lasting_loss_count;
}

}  // namespace

double add_tolerance(double mw) {
  return std::max(ShedSchedule::max_shed_ratio * mw, mw + max_excess_mw);
}

bool is_significant(const PowerEstimate& size) {
  // A surplus only prevents shedding, so it needs less proof than a deficit.
  return size.mean_mw > std::max(min_loss_mw, min_loss_mw / 1.5 + bound_sigmas * size.sigma_mw) ||
         -size.mean_mw > std::max(0.8 * min_loss_mw, size.sigma_mw);
}

NetDeficit sum_incident(const DeficitTracker& tracker, const ShedSchedule& schedule) {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const double safe_surplus_mw = ShedSchedule::safe_surplus_share * schedule.urgent_hz_per_s *
                                 tracker.get_swing_model().get_inertia(now);
  NetDeficit incident;
  double surplus_mw = 0;
  SampleIndex previous_index = 0;
  for (const Disturbance& disturbance : tracker.get_disturbances()) {
    if (!disturbance.size || !is_significant(disturbance.explanation ? disturbance.explanation->size
                                                                     : *disturbance.size)) {
      continue;
    }
    // The power balance adds slow changes of load to a step, and the angles do not.
    if (disturbance.largest_step_mw > 0 && disturbance.largest_step_mw < min_loss_mw &&
        disturbance.size->mean_mw > 0 && disturbance.size->mean_mw < 4 * min_loss_mw &&
        !disturbance.explanation) {
      continue;
    }
    if (incident.last != nullptr &&
        disturbance.first_index - incident.last->first_index >= ShedSchedule::incident_count) {
      incident = {};
    }
    surplus_mw = disturbance.first_index - std::exchange(previous_index, disturbance.last_index) >
                         max_return_count
                     ? 0
                     : surplus_mw;
    double mw = disturbance.size->mean_mw;
    const bool is_unit = disturbance.explanation && disturbance.explanation->unit;
    if (!is_unit && disturbance.restored_mw > 0 &&
        mw < 1.25 * disturbance.restored_mw + min_loss_mw / 2) {
      continue;
    }
    if (mw < 0) {
      // Generation that returns cancels its loss. Any more is load that has dropped.
      const double held_mw = std::min(-mw, incident.held_mw);
      const double returned_mw = std::min(-mw - held_mw, incident.deficit_mw);
      incident.held_mw -= held_mw;
      incident.deficit_mw -= returned_mw;
      incident.deficit_mw *= incident.deficit_mw < min_loss_mw + returned_mw / 4 ? 0 : 1;
      surplus_mw -= mw + held_mw + returned_mw;
    } else if (!is_unit && surplus_mw > 0 && mw < 1.2 * surplus_mw + min_loss_mw) {
      surplus_mw = std::max(0.0, surplus_mw - mw);  // Dropped load has returned.
    } else if (!is_released(disturbance, now)) {
      incident.held_mw += mw;
    } else {
      const double offset_mw = std::clamp(surplus_mw - safe_surplus_mw, 0.0, mw);
      surplus_mw = offset_mw < mw ? 0 : surplus_mw - mw;
      incident.first = incident.first == nullptr ? &disturbance : incident.first;
      incident.last = &disturbance;
      incident.deficit_mw += mw - offset_mw;
      incident.open_variance += disturbance.is_final ? 0 : std::pow(disturbance.size->sigma_mw, 2);
    }
  }
  if (incident.last != nullptr &&
      now - incident.last->first_index >= ShedSchedule::incident_count) {
    return {.held_mw = incident.held_mw};
  }
  return incident;
}

/// What governors supplied before the first loss is a gradual loss, and part of the deficit.
double measure_earlier_mw(const DeficitTracker& tracker, const NetDeficit& incident,
                          const SystemOptions& options) {
  const ShedSchedule schedule(options);
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex start = std::max<SampleIndex>(
      0, incident.first->first_index - means.get_oldest_index() - schedule.jump_count);
  const double deviation_hz = means.get_point(means.get_oldest_index() + start).deviation_hz;
  // After a step, governors swing for much longer than this window.
  const bool follows_step =
      std::ranges::any_of(tracker.get_disturbances(), [&](const Disturbance& item) {
        const SampleIndex age = incident.first->first_index - item.first_index;
        return age > 0 && age < ShedSchedule::overshoot_count && item.size &&
               (item.explanation || item.size->mean_mw < -2 * min_loss_mw);
      });
  if (follows_step || !(deviation_hz < -schedule.surplus_hz / 2)) {
    return 0;
  }
  const std::vector<float> response_mw = tracker.get_swing_model().replay_governors(means);
  // A swing of the governors does not last for half of its period.
  const float lasting_mw =
      2 *
      *std::min_element(response_mw.begin() + std::max<SampleIndex>(0, start - count_samples(3s)),
                        response_mw.begin() + start + 1);
  const bool is_low = deviation_hz < options.steady_minimum_hz - options.nominal_hz;
  return std::max(0.0, (is_low ? response_mw[start] : std::min(response_mw[start], lasting_mw)) -
                           min_loss_mw / 2);
}

}  // namespace zomara
