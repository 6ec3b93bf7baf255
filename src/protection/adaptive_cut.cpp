#include "protection/adaptive_cut.hpp"

#include <algorithm>
#include <array>

#include "protection/load_profile.hpp"

namespace zomara {
namespace {

/// A status may be this much later than its period before its load is too old to extend a cut on.
constexpr Duration status_slack = 25ms;
constexpr Duration max_network_delay = 50ms;
constexpr Duration first_status_timeout = 300ms;
constexpr Duration disconnection_timeout = 400ms;

/// Without notices, a relay extends the cut in rounds. The first comes when a connected fleet
/// would have finished, and each waits for the trace to show the effect of the last.
constexpr Duration first_local_round_delay = 420ms;
constexpr Duration local_round_period = 200ms;

constexpr Duration settling_time = 100ms;
/// Another relay may need this many times as long to gather the same evidence.
constexpr double evidence_time_ratio = 1.5;

/// Early in a census most awaited relays are healthy, and their signals are in transit.
constexpr double max_awaited_share = 0.08;

/// Once breakers have confirmed this share of the deficit, a lost network starts no local rounds.
constexpr double abandoned_opened_share = 0.85;
constexpr double always_top_up = 1;
constexpr double rebase = 1.05;
constexpr double min_confirmed_mw = 0.01;

constexpr std::array fixed_round_times = {120ms, 320ms, 560ms, 880ms, 1280ms, 1800ms, 2500ms};

constexpr std::size_t max_history_size = 256;

}  // namespace

AdaptiveCut::AdaptiveCut(GridTime onset, const SystemOptions& options)
    : use_fixed_rounds_(options.use_fixed_rounds), onset_(onset), last_onset_(onset) {}

void AdaptiveCut::set_onsets(GridTime onset, GridTime last_onset) {
  onset_ = onset;
  last_onset_ = last_onset;
}

void AdaptiveCut::handle_status(GridTime now, const wire::IncidentStatus& status) {
  participation_ = status.participation();
  status_time_ = now;

  const auto times = std::pair(to_grid_time(status.as_of_ns()), to_grid_time(status.sent_ns()));
  if (status.has_load() && times >= std::pair(load_time_, load_sent_time_)) {
    load_ = status.load();
    std::tie(load_time_, load_sent_time_) = times;
    load_expiry_ =
        std::min(now, load_sent_time_ + max_network_delay) + status_period + status_slack;
  }
}

void AdaptiveCut::update_local_cut(GridTime now, const ShedPolicy& policy) {
  const double previous_mw = unconditional_mw_;
  if (is_round_due(now)) {
    unconditional_mw_ = std::max(previous_mw, policy.get_unconditional_mw());
  }
  if (unconditional_mw_ > previous_mw && unconditional_history_.size() < max_history_size) {
    unconditional_history_.emplace_back(now, unconditional_mw_);
  }

  is_fleet_disconnected_ = is_fleet_disconnected_ && is_disconnected(now);
  const Duration elapsed = now - last_onset_ - first_local_round_delay;
  if (is_fleet_disconnected_ && elapsed < Duration::zero()) {
    // A further loss adds to a cut that has already passed the unconditional share.
    local_cut_mw_ += unconditional_mw_ - previous_mw;
  }
  if (!is_fleet_disconnected_) {
    local_cut_mw_ = std::max(local_cut_mw_, unconditional_mw_);
  }
  if (!is_disconnected(now) || elapsed < Duration::zero() ||

      now - local_round_time_ < local_round_period) {
    return;
  }
  if (!is_fleet_disconnected_ &&
      get_opened_mw() < abandoned_opened_share * policy.get_deficit_mw() &&
      policy.is_cut_abandoned()) {
    is_fleet_disconnected_ = true;
    if (rebase > 0)
      local_cut_mw_ = rebase * policy.get_shed_mw();
  }
  if (is_fleet_disconnected_) {
    const double in_transit_mw =
        unconditional_mw_ - get_unconditional_mw_at(now - breaker_confirmation_time);
    local_cut_mw_ += std::max(0.0, policy.get_top_up_mw() - in_transit_mw);
    local_cut_mw_ = std::min(local_cut_mw_, policy.get_max_reach_mw());
    local_round_time_ = now;
  }
}

std::optional<double> AdaptiveCut::find_cut_mw(GridTime now, const ShedPolicy& policy,
                                               const ArmedPosition& position) const {
  if (position.preceding_mw < unconditional_mw_ ||
      (is_disconnected(now) && position.preceding_mw + position.load_mw / 2 < local_cut_mw_)) {
    return position.preceding_mw + position.load_mw;
  }
  if (!has_current_load(now) || !is_round_due(now)) {
    return std::nullopt;
  }
  CutSize pending = get_pending_size(position);
  const double opened_mw = get_opened_mw();
  if (opened_mw + pending.expected_mw > policy.get_limit_mw()) {
    return std::nullopt;
  }
  pending.highest_mw += get_unsettled_mw(load_.silent_closed(), policy);
  const double unobserved_mw =
      get_load_below_mw(load_.silent_unobserved(), policy.get_unconditional_bound_mw(0s));
  const CutSize whole = {opened_mw + pending.expected_mw + unobserved_mw,
                         opened_mw + pending.highest_mw + unobserved_mw};
  // A relay that was cut off as it opened could send no notice, but its neighbours see its breaker.
  const bool restores_order = position.rank < load_.newly_opened_rank() && unconditional_mw_ > 0 &&
                              whole.expected_mw < policy.get_deficit_mw() &&
                              whole.highest_mw < policy.get_limit_mw();
  // Only the trace shows whether unobserved breakers have opened.
  pending.highest_mw += get_unsettled_mw(load_.silent_unobserved(), policy);
  if (restores_order || policy.allows_cut(whole) ||
      ((unobserved_mw > 0 || always_top_up > 0) && policy.allows_top_up(pending))) {
    return whole.expected_mw + position.load_mw / 2;
  }
  return std::nullopt;
}

std::optional<double> AdaptiveCut::apply_slow_round(GridTime now, double step_mw, double limit_mw,
                                                    const ArmedPosition& position) {
  if (is_disconnected(now)) {
    local_cut_mw_ += step_mw;
    return position.preceding_mw + position.load_mw / 2 < local_cut_mw_
               ? std::optional(local_cut_mw_)
               : std::nullopt;
  }
  const double pending_mw = get_pending_size(position).highest_mw;
  const double cut_mw = get_opened_mw() + pending_mw;
  if (has_current_load(now) && pending_mw - position.load_mw < step_mw && cut_mw < limit_mw) {
    return cut_mw;
  }
  return std::nullopt;
}

double AdaptiveCut::get_opened_mw() const {
  double opened_mw = 0;
  for (const wire::OpenedLoad& group : load_.opened()) {
    opened_mw += to_grid_time(group.last_opened_ns()) >= onset_ ? group.load_mw() : 0;
  }
  return opened_mw;
}

std::optional<AdaptiveCut::ConfirmedShed> AdaptiveCut::find_confirmed_shed() const {
  const double load_mw = get_opened_mw() - load_.provisional_mw();
  if (load_mw < min_confirmed_mw) {
    return std::nullopt;
  }
  return ConfirmedShed{
      load_time_ - reading_spread, load_mw,
      get_load_below_mw(load_.silent_unobserved(), 2 * unconditional_mw_ + load_mw)};
}

CutSize AdaptiveCut::get_pending_size(const ArmedPosition& position) const {
  const double following_mw = get_load_below_mw(load_.following(), position.rank - 1);
  const double awaited_mw = get_load_below_mw(load_.awaited(), position.rank - 1);
  const double silent_mw = std::min(awaited_mw, max_awaited_share * following_mw);
  return {following_mw - silent_mw + position.load_mw / 2, following_mw + position.load_mw};
}

double AdaptiveCut::get_unsettled_mw(const wire::LoadProfile& silent,
                                     const ShedPolicy& policy) const {
  // Every command given up to this long after the onset shows in the breaker positions.
  const Duration elapsed = load_time_ - settling_time - last_onset_;
  const double settled_mw = get_unconditional_mw_at(
      last_onset_ + from_seconds(to_seconds(elapsed) / evidence_time_ratio));

  return std::max(0.0, get_load_below_mw(silent, policy.get_unconditional_bound_mw(elapsed)) -
                           get_load_below_mw(silent, settled_mw));
}

double AdaptiveCut::get_unconditional_mw_at(GridTime time) const {
  const auto step = std::find_if(unconditional_history_.rbegin(), unconditional_history_.rend(),
                                 [&](const auto& entry) { return entry.first <= time; });
  return step == unconditional_history_.rend() ? 0 : step->second;
}

bool AdaptiveCut::has_current_load(GridTime now) const {
  return participation_ == wire::PARTICIPATION_HEARD && now <= load_expiry_ &&
         load_time_ >= last_onset_;
}

bool AdaptiveCut::has_lost_statuses(GridTime now) const {
  return status_time_ < last_onset_ ? now - last_onset_ >= first_status_timeout
                                    : now - status_time_ > 2 * disconnection_timeout;
}

bool AdaptiveCut::is_disconnected(GridTime now) const {
  return now > load_expiry_ + disconnection_timeout ||
         (load_time_ < last_onset_ + 100ms && now > load_expiry_);
}

bool AdaptiveCut::is_round_due(GridTime now) const {
  const Duration elapsed = now - last_onset_;
  return !use_fixed_rounds_ || elapsed > fixed_round_times.back() ||
         std::any_of(fixed_round_times.begin(), fixed_round_times.end(), [&](Duration time) {
           return elapsed >= time && elapsed < time + sample_period;
         });
}

}  // namespace zomara
