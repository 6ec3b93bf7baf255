#include "concentrator/decision/split_rules.hpp"

#include "concentrator/decision/rank_selection.hpp"
#include "model/signatures/cut_off_contract.hpp"

namespace zomara {
namespace {

/// Governors keep frequency in the steady band if it falls at this share of the urgent RoCoF.
constexpr double tolerable_fall_share = 0.25;

/// Until exciters have ended the overvoltage after a shed, motors and line losses take this share
/// of it back.
constexpr double transient_share = 0.2;

/// A few machines hardly swing against each other, so this window measures their imbalance.
constexpr int min_window_count = count_samples(120ms);
constexpr int max_window_count = count_samples(1s);

/// The RoCoF that the overvoltage causes declines to 0 in this time from the shed.
constexpr int transient_count = count_samples(1s);

/// The fixed stages that a large cut leaves closed begin at this multiple of the allowed fall. They
/// are too close together for a small island, which they over-shed.
constexpr double collapse_fall_ratio = 1.75;

/// It is `now` while a breaker is opening.
std::optional<SampleIndex> find_newest_opening(std::span<const LedgerEntry> entries,
                                               SampleIndex now) {
  std::optional<SampleIndex> index;
  for (const LedgerEntry& entry : entries) {
    index = std::max(index, entry.is_moving ? std::optional(now) : entry.opening_index);
  }
  return index;
}

}  // namespace

bool begins_with_split(const DeficitEstimator& estimator, const IncidentDeficit& incident) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  return !steps.empty() && steps.front().kind == PowerStep::Kind::split &&
         steps.front().first_index == incident.first_index;
}

double get_min_import_mw(const DeficitEstimator& estimator, const ShedSchedule& schedule) {
  const double resolution_mw = estimator.get_resolution_mw();
  // An import as small as the balance's errors counts only once frequency is below nominal.
  return std::clamp(tolerable_fall_share * get_survivable_surplus_mw(estimator, schedule),
                    estimator.get_trace().get_sustained_deviation_hz() > 0 ? resolution_mw / 2 : 0,
                    resolution_mw);
}

double get_survivable_surplus_mw(const DeficitEstimator& estimator, const ShedSchedule& schedule) {
  return schedule.get_survivable_surplus_mw(
      estimator.get_swing_model().get_inertia(estimator.get_newest_index()));
}

bool threatens_collapse(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                        std::span<const LedgerEntry> entries, const ShedSchedule& schedule) {
  const SampleIndex now = estimator.get_newest_index();
  if (!begins_with_split(estimator, incident) ||
      now - incident.last_index > ShedSchedule::lasting_loss_count) {
    return false;
  }
  const std::optional<SampleIndex> opening_index = find_newest_opening(entries, now);
  // The first of the two windows holds the step of the motors' load.
  if (!opening_index || now - *opening_index < 2 * min_window_count) {
    return false;
  }
  const Trace& means = estimator.get_trace().get_means();
  const double fall_hz_per_s =
      means.find_fall_hz_per_s(now - min_window_count + 1, now).value_or(0);
  const double remaining_s =
      to_seconds(std::max<SampleIndex>(0, *opening_index + transient_count - now) * sample_period);
  return fall_hz_per_s * remaining_s / 2 - means.get_point(now).deviation_hz >
         collapse_fall_ratio * 2 * schedule.hold_fall_hz;
}

bool is_replacement_unsafe(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                           std::span<const LedgerEntry> entries, const ShedSchedule& schedule) {
  if (!begins_with_split(estimator, incident)) {
    return false;
  }
  const SampleIndex now = estimator.get_newest_index();
  double unread_mw = 0;
  visit_cut(entries, incident.released_mw, [&](const LedgerEntry& entry, bool is_reserved) {
    unread_mw += is_reserved && entry.is_unread ? entry.load_mw : 0;
  });
  if (unread_mw < get_survivable_surplus_mw(estimator, schedule)) {
    return false;
  }
  // A relay that runs has commanded its breaker at the end of the hold, or else at its deadline.
  SampleIndex command_index = incident.last_index;
  while (command_index < std::min(now, incident.last_index + CutOffContract::held_count) &&
         estimator.measure_deviation_hz(command_index + 2) > -schedule.hold_fall_hz) {
    ++command_index;
  }
  const SampleIndex count = now - std::max(find_newest_opening(entries, now).value_or(0),
                                           command_index + schedule.get_settling_count());
  if (count < min_window_count) {
    return true;
  }
  const double shed_mw = sum_progress(entries, std::nullopt).expected_mw;
  const double transient_mw =
      now - incident.last_index < ShedSchedule::lasting_loss_count ? transient_share * shed_mw : 0;
  return estimator.measure_imbalance_mw(
             static_cast<int>(std::min<SampleIndex>(count, max_window_count))) <
         incident.released_mw - shed_mw - unread_mw / 2 + transient_mw;
}

}  // namespace zomara
