#include "concentrator/decision/incident_account.hpp"

#include <numeric>

namespace zomara {
namespace {

using Kind = PowerStep::Kind;
using Phase = IncidentDeficit::Phase;

/// A step within this many standard deviations of 0 may be an error of the balance.
constexpr double significant_sigmas = 3;

/// Two switchings of load can coincide.
constexpr std::size_t min_series_count = 3;

/// The longest dead time of an automatic recloser. A later return must have the drop's bus.
constexpr int max_return_count = count_samples(15s);

/// A return can be sized this much larger than its drop.
constexpr double max_return_ratio = 1.2;

/// Where buses are not heard, the balance can misjudge line losses by this share of a loss.
constexpr double max_line_loss_share = 0.1;

// For this long after a clearing, one size in twenty is this many times further off than its
// standard error implies.
constexpr int model_swing_count = count_samples(500ms);
constexpr double failed_replay_ratio = 2;

/// This outlasts the swings between machines.
constexpr int ramp_window_count = count_samples(1s);

/// Governors have absorbed an older drop of load, so it is no part of a loss's net deficit.
constexpr int max_offset_count = count_samples(2s);

/// The imbalance of a ramp before sample `index`, by the swing equation. After a step, the rotors
/// and governors show a swing, and the step itself is in the account. So is everything before a
/// split, whose onset the whole grid has dated: a dead island's own samples can end before it.
double measure_earlier_mw(const DeficitEstimator& estimator, SampleIndex index) {
  const Trace& means = estimator.get_trace().get_means();
  const SampleIndex first = index - ramp_window_count;
  const bool follows_step = std::ranges::any_of(estimator.get_steps(), [&](const PowerStep& step) {
    return step.first_index > index
               ? step.kind == Kind::split
               : index - step.first_index < ShedSchedule::incident_count &&
                     (step.follows_fault ||
                      std::abs(step.size.mean_mw) > 2 * estimator.get_resolution_mw());
  });
  if (follows_step || first < means.get_oldest_index()) {
    return 0;
  }
  const SwingModel& model = estimator.get_swing_model();
  const double mw = model.get_inertia(first) * means.find_fall_hz_per_s(first, index).value_or(0) +
                    model.replay_governors(means)[(first + index) / 2 - means.get_oldest_index()];
  // Demand wanders by about half of the resolution.
  return std::max(0.0, mw - estimator.get_resolution_mw() / 2);
}

/// Close steps have few samples between them, so each is uncertain while their sum is not. Returns
/// whether the step is one of a series of plain losses with a significant sum.
bool is_in_significant_series(const DeficitEstimator& estimator, std::size_t step_index) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const auto is_plain_loss = [](const PowerStep& step) {
    return (step.kind == Kind::located || step.kind == Kind::unlocated) && !step.follows_fault &&
           !step.has_trip && step.size.mean_mw > 0;
  };
  const auto continues_series = [&](std::size_t index) {
    return index > 0 && index < steps.size() && is_plain_loss(steps[index - 1]) &&
           is_plain_loss(steps[index]) &&
           steps[index].first_index - steps[index - 1].first_index <= ShedSchedule::max_fault_count;
  };
  std::size_t first = step_index;
  std::size_t end = step_index + 1;
  while (continues_series(first)) {
    --first;
  }
  while (continues_series(end)) {
    ++end;
  }
  const PowerEstimate sum = estimator.sum_steps(first, end);
  return end - first >= min_series_count && sum.mean_mw > significant_sigmas * sum.sigma_mw;
}

/// The steps of `incident` and the one at `step_index` have a better known sum than sizes.
/// Returns the share of an error of that step that the others have, with the opposite sign.
double compute_size_share(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                          std::size_t step_index) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const std::size_t first =
      std::ranges::lower_bound(steps, incident.first_index, {}, &PowerStep::first_index) -
      steps.begin();
  const auto get_variance = [&](std::size_t begin, std::size_t end) {
    return std::pow(estimator.sum_steps(begin, end).sigma_mw, 2);
  };
  const double variance = get_variance(step_index, step_index + 1) + 1e-9;
  return std::clamp(
      (get_variance(first, step_index) + variance - get_variance(first, step_index + 1)) /
          (2 * variance),
      0.0, 1.0);
}

}  // namespace

bool is_frequency_urgent(const FleetTrace& trace, const ShedSchedule& schedule,
                         double fall_hz_per_s) {
  const double fall_hz = -trace.get_sustained_deviation_hz();
  return fall_hz > schedule.hold_fall_hz ||
         (fall_hz > schedule.low_fall_hz &&
          fall_hz + response_time_s * fall_hz_per_s > 1.6 * schedule.hold_fall_hz);
}

bool is_frequency_low(const FleetTrace& trace, const ShedSchedule& schedule) {
  const double fall_hz = -trace.get_sustained_deviation_hz();
  // One wrong bus at a power station moves the mean, and not the median.
  const FleetFrame* frame = trace.find_frame(trace.get_means().get_newest_index());
  return fall_hz > schedule.low_fall_hz && fall_hz > 1.2 * trace.measure_oscillation_hz() &&
         frame != nullptr && frame->median_hz < -schedule.low_fall_hz / 2;
}

void IncidentAccount::add_loss(SampleIndex before_index, SampleIndex index, double mw,
                               Tally& tally) {
  IncidentDeficit& incident = tally.incident;
  if (incident.phase != Phase::shedding ||
      index - incident.last_index > ShedSchedule::incident_count) {
    incident = {Phase::shedding, index, index};
    tally.trip_variance = tally.step_variance = tally.minor_mw = tally.uncut_mw = 0;
  }
  incident.first_index = std::min(incident.first_index, before_index + 1);
  incident.last_index = std::max(incident.last_index, index);
  incident.released_mw += mw;
  incident.release_index = index;
  incident.unit.reset();
}

/// Counts the held entries that were released before sample `index`.
void IncidentAccount::move_released_entries(SampleIndex index, Tally& tally) const {
  std::erase_if(tally.held, [&](const Entry& entry) {
    const auto release = release_indexes_.find(entry.step->first_index);
    const bool is_released = release != release_indexes_.end() && release->second < index;
    if (is_released) {
      add_loss(entry.step->before_index, entry.step->first_index, entry.mw, tally);
      tally.step_variance += std::pow(entry.step->size.sigma_mw, 2);
      tally.incident.release_index = release->second;
      tally.incident.recovered_mw += entry.returned_mw;
    }
    return is_released || index - entry.step->first_index > ShedSchedule::incident_count;
  });
}

void IncidentAccount::add_step(const DeficitEstimator& estimator, std::size_t step_index,
                               Tally& tally) const {
  const PowerStep& step = estimator.get_steps()[step_index];
  double mw = step.kind == Kind::split ? step.size.mean_mw : estimate_loss_mw(estimator, step);
  // An island's surplus offsets its later losses.
  if (step.kind == Kind::split) {
    add_loss(step.first_index - 1, step.first_index, mw, tally);
    tally.trip_variance += std::pow(step.size.sigma_mw, 2);
    tally.incident.extra_mw = step.extra_mw;
    return;
  }
  // A unit that telemetry has taken out of the model had stopped earlier, and changes no power.
  if (step.kind == Kind::unread && step.last_index > step.before_index) {
    return;
  }
  if (step.is_refuted && !release_indexes_.contains(step.first_index)) {
    return;
  }
  const bool is_significant = std::abs(mw) > significant_sigmas * step.size.sigma_mw ||
                              is_in_significant_series(estimator, step_index);
  if (step.kind == Kind::unread && mw > 0 && tally.incident.phase == Phase::shedding) {
    const double uncut_mw = std::min(mw, tally.load_error_mw - tally.uncut_mw);
    tally.uncut_mw += uncut_mw;
    mw -= uncut_mw;
    // Unread openings cause no deficit. What is not a further loss is a change of the line losses.
    if (mw < significant_sigmas * step.size.sigma_mw +
                 max_line_loss_share * tally.incident.released_mw) {
      return add_minor_step(estimator, step_index, mw, tally);
    }
  }
  // Generation that returns cancels its loss.
  for (auto entry = tally.held.rbegin(); mw < 0 && entry != tally.held.rend(); ++entry) {
    const double returned_mw = std::min(-mw, entry->mw);
    entry->is_remainder |= is_significant && returned_mw > entry->mw / 4;
    entry->mw -= returned_mw;
    entry->returned_mw += is_significant ? returned_mw : 0;
    mw += returned_mw;
  }
  if (mw < 0 && (is_significant || step.kind == Kind::unread)) {
    tally.drops.push_back({&step, -mw});
    return;
  }
  // Load that returns has the bus of its drop or, if either is unknown, at most its size.
  for (auto drop = tally.drops.rbegin(); mw > 0 && drop != tally.drops.rend(); ++drop) {
    const bool is_recent = step.first_index - drop->step->first_index <= max_return_count;
    const bool is_near = mw < max_return_ratio * drop->mw + significant_sigmas * step.size.sigma_mw;
    // A return and a loss at another bus make one step with no bus.
    const bool may_include = step.kind == Kind::unlocated && !drop->step->zone.empty() &&
                             step.first_index - drop->step->first_index <= max_offset_count;
    const bool is_return = step.zone.empty() || drop->step->zone.empty()
                               ? is_recent &&
                                     (is_near || may_include || step.kind == Kind::unread) &&
                                     (drop->step->kind != Kind::unread || step.kind == Kind::unread)
                               : step.overlaps(*drop->step) && (is_recent || is_near);
    if (is_return && drop->mw > 0) {
      tally.incident.returned_mw += std::min(mw, drop->mw);
      const double rest_mw = is_near ? 0 : mw - drop->mw;
      drop->mw = std::max(0.0, drop->mw - mw);
      mw = rest_mw;
    }
  }
  if (mw > 0 && (is_significant || release_indexes_.contains(step.first_index))) {
    tally.held.push_back({&step, mw});
  } else {
    add_minor_step(estimator, step_index, mw, tally);
  }
}

/// The step is taken as an error of the balance, of which the released steps have their share.
void IncidentAccount::add_minor_step(const DeficitEstimator& estimator, std::size_t step_index,
                                     double mw, Tally& tally) {
  const double share =
      tally.step_variance > 0 ? compute_size_share(estimator, tally.incident, step_index) : 0;
  tally.incident.released_mw += share * mw;
  tally.minor_mw += (1 - share) * mw;
}

void IncidentAccount::update_unreleased_loss(const DeficitEstimator& estimator,
                                             const Tally& tally) {
  const SampleIndex now = estimator.get_newest_index();
  if (release_indexes_.contains(unreleased_.index) ||
      now - unreleased_.index > ShedSchedule::incident_count) {
    unreleased_ = {};
  }
  for (const Entry& entry : tally.held) {
    const PowerStep& step = *entry.step;
    if (entry.mw > std::max(unreleased_.mw, 2 * estimator.get_resolution_mw()) &&
        entry.mw < step.supply_mw && is_step_sized(entry) &&
        now - step.first_index > ShedSchedule::max_fault_count &&
        now - step.first_index < ShedSchedule::lasting_loss_count &&
        is_frequency_low(estimator.get_trace(), schedule_)) {
      unreleased_ = {step.first_index, entry.mw};
    }
  }
}

/// The ledger now counts these openings, so their surplus no longer does.
void IncidentAccount::add_reread(const Reread& reread, Tally& tally) {
  double mw = reread.mw;
  for (Entry& drop : tally.drops) {
    const bool is_in_gap =
        drop.step->first_index < reread.index &&
        (drop.step->kind == Kind::unread ? drop.step->first_index + ShedSchedule::incident_count
                                         : drop.step->last_index) > reread.gap_index;
    const double cancelled_mw = is_in_gap ? std::clamp(mw, 0.0, drop.mw) : 0;
    drop.mw -= cancelled_mw;
    mw -= cancelled_mw;
  }
}

/// A surplus that follows a loss offsets it. One just before it does so only as far as frequency
/// would rise too fast, because cut-off relays shed the whole loss.
void IncidentAccount::sum_net_deficit(const DeficitEstimator& estimator, std::size_t step_count,
                                      Tally& tally) const {
  IncidentDeficit& incident = tally.incident;
  double unread_mw = 0;
  double later_mw = 0;
  double earlier_mw = 0;
  for (const Entry& drop : tally.drops) {
    const SampleIndex age = incident.first_index - drop.step->first_index;
    if (age <= 0 && drop.step->kind == Kind::unread) {
      unread_mw += drop.mw;
    } else if (age <= max_offset_count) {
      // What the step of an inferred trip leaves shows that the trip was smaller.
      (age < -schedule_.jump_count || drop.step->has_trip ? later_mw : earlier_mw) += drop.mw;
    }
  }
  const double inertia = estimator.get_swing_model().get_inertia(estimator.get_newest_index());
  earlier_mw = std::max(0.0, earlier_mw - schedule_.get_safe_surplus_mw(inertia));
  const auto sum_offset_mw = [&](double surplus_mw) {
    return std::max(0.0, surplus_mw - std::max(0.0, tally.minor_mw)) + earlier_mw;
  };
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const std::size_t first_step =
      std::ranges::lower_bound(steps, incident.first_index, {}, &PowerStep::first_index) -
      steps.begin();
  // The errors of steps partly cancel, and those of a trip's remainder count only with a step.
  const double sum_variance = std::pow(estimator.sum_steps(first_step, step_count).sigma_mw, 2);
  double unread_variance = 0;
  for (std::size_t index = first_step; index < step_count; ++index) {
    unread_variance +=
        steps[index].kind == Kind::unread ? std::pow(steps[index].size.sigma_mw, 2) : 0;
  }
  // A replay that has failed shows only once its error has swung both ways.
  for (std::size_t index = first_step; index < step_count; ++index) {
    const PowerStep& step = steps[index];
    if (step.kind == Kind::cleared && release_indexes_.contains(step.first_index) &&
        estimator.get_newest_index() - step.last_index < model_swing_count &&
        estimator.get_context().units.has_models(estimator.get_context().history.back())) {
      tally.trip_variance +=
          (std::pow(failed_replay_ratio, 2) - 1) * std::pow(step.size.sigma_mw, 2);
    }
  }
  const double read_offset_mw = sum_offset_mw(later_mw);
  const double read_variance =
      read_offset_mw > 0 ? sum_variance : std::min(sum_variance, tally.step_variance);
  incident.read_net = {incident.released_mw - read_offset_mw,
                       std::sqrt(tally.trip_variance + read_variance)};
  incident.net = {
      incident.released_mw + tally.uncut_mw - sum_offset_mw(later_mw + unread_mw),
      std::sqrt(tally.trip_variance + std::min(sum_variance, read_variance + unread_variance))};
}

IncidentDeficit IncidentAccount::advance_incident(const DeficitEstimator& estimator,
                                                  double load_error_mw) {
  const SampleIndex now = estimator.get_newest_index();
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const SampleIndex oldest = steps.empty() ? now : steps[0].before_index;
  release_indexes_.erase(release_indexes_.begin(), release_indexes_.lower_bound(oldest));
  released_trips_.erase(released_trips_.begin(), released_trips_.lower_bound(oldest));
  for (const PowerStep& step : steps) {
    // A release passes from a refuted trip to its step, and from a step to one that takes it over.
    const auto earlier = release_indexes_.upper_bound(step.before_index);
    if (earlier != release_indexes_.end() && earlier->first < step.first_index) {
      release_indexes_.emplace(step.first_index, earlier->second);
    } else if (!step.has_trip && released_trips_.contains(step.first_index)) {
      release_indexes_.emplace(step.first_index, now);
    }
  }
  const bool is_newest_sized = steps.empty() || steps.back().last_index < now;
  const std::size_t sized_count = steps.size() - (is_newest_sized ? 0 : 1);
  Tally tally{.load_error_mw = load_error_mw};
  auto reread = estimator.get_rereads().begin();
  double uncertain_mw = 0;
  auto trip = estimator.get_trips().begin();
  for (std::size_t index = 0; index <= sized_count; ++index) {
    const SampleIndex onset = index < sized_count ? steps[index].first_index : now + 1;
    for (; trip != estimator.get_trips().end() && trip->index <= onset; ++trip) {
      if (!trip->is_certain &&
          may_release_trip(estimator, *trip,
                           is_frequency_urgent(estimator.get_trace(), schedule_,
                                               estimate_fall_hz_per_s(estimator, *trip)))) {
        released_trips_.insert(trip->index);
      }
      if ((!trip->is_certain && !released_trips_.contains(trip->index)) ||
          may_be_imitation(estimator, schedule_, *trip)) {
        uncertain_mw += trip->output.mean_mw;
        continue;
      }
      move_released_entries(trip->index, tally);
      add_loss(trip->before_index, trip->index, trip->output.mean_mw, tally);
      tally.trip_variance += std::pow(trip->output.sigma_mw, 2);
      tally.incident.unit = trip->unit;
    }
    for (; reread != estimator.get_rereads().end() && reread->index < onset; ++reread) {
      add_reread(*reread, tally);
    }
    move_released_entries(onset, tally);
    if (index < sized_count) {
      add_step(estimator, index, tally);
    }
  }
  const auto sum_held_mw = [&] {
    return std::transform_reduce(tally.held.begin(), tally.held.end(), 0.0, std::plus(),
                                 [](const Entry& entry) { return entry.mw; });
  };
  const double held_mw = sum_held_mw();
  const HeldTotal total{
      held_mw, held_mw > 0 && is_frequency_low(estimator.get_trace(), schedule_),
      tally.incident.phase == Phase::shedding &&
          now - tally.incident.last_index <= ShedSchedule::incident_count,
      is_frequency_urgent(estimator.get_trace(), schedule_,
                          held_mw / estimator.get_swing_model().get_inertia(now))};
  for (const Entry& entry : tally.held) {
    if (entry.mw > 0 && may_release_step(estimator, schedule_, entry, total)) {
      release_indexes_[entry.step->first_index] = now;
    }
  }
  move_released_entries(now + 1, tally);

  IncidentDeficit& incident = tally.incident;
  if (incident.phase == Phase::shedding &&
      now - incident.last_index > ShedSchedule::incident_count) {
    incident = {.returned_mw = incident.returned_mw};
  }
  update_unreleased_loss(estimator, tally);
  incident.unreleased = unreleased_;
  incident.held_mw = uncertain_mw;
  for (const Entry& entry : tally.held) {
    const bool may_be_released = now - entry.step->first_index < ShedSchedule::lasting_loss_count;
    (may_be_released ? incident.held_mw : incident.optional_mw) += entry.mw;
  }
  if (incident.phase != Phase::shedding) {
    incident.phase = incident.held_mw > 0 || !is_newest_sized ? Phase::holding : Phase::steady;
    incident.first_index = incident.last_index =
        tally.held.empty() ? now : tally.held.front().step->first_index;
    return incident;
  }
  incident.is_clear =
      incident.last_index - incident.first_index <= 2 * schedule_.jump_count &&
      std::ranges::none_of(steps, [&](const PowerStep& step) {
        return step.follows_fault &&
               step.last_index > incident.last_index - ShedSchedule::lasting_loss_count;
      });
  // The incident outlasts the recorded samples.
  if (std::exchange(first_index_, incident.first_index) != incident.first_index) {
    earlier_mw_ = measure_earlier_mw(estimator, incident.first_index - schedule_.jump_count);
  }
  incident.earlier_mw = earlier_mw_;
  sum_net_deficit(estimator, sized_count, tally);
  return incident;
}

}  // namespace zomara
