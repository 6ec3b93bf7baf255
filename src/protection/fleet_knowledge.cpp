#include "protection/fleet_knowledge.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "protection/load_profile.hpp"

namespace zomara {
namespace {

/// A status may be this much later than its period before its load is too old to extend a cut on.
constexpr Duration status_slack = 25ms;
constexpr Duration max_network_delay = 50ms;
constexpr Duration first_status_timeout = 160ms;
/// Long enough for connected relays to replace one that was cut off during the incident.
constexpr Duration disconnection_timeout = 700ms;
constexpr Duration stall_delay = 400ms;

/// From a silent relay's command to the status that shows its breaker open.
constexpr Duration settling_time = 140ms;
/// The same if no relay runs late. This share of the deficit may be replaced so soon, because the
/// cut stays within its limit even if that load then opens.
constexpr Duration early_settling_time = 100ms;
constexpr double early_settling_share = 0.1;
constexpr Duration min_evidence_time = 40ms;

/// Early in a census most awaited relays are healthy, and their signals are in transit.
constexpr double max_awaited_share = 0.08;
/// One small feeder is too little to calibrate an estimate by.
constexpr double min_confirmed_mw = 2;

}  // namespace

bool is_valid_status(GridTime now, const wire::IncidentStatus& status) {
  const wire::FleetLoad& load = status.load();
  return is_recent(status.sent_ns(), now, max_signal_age) &&
         is_recent(status.as_of_ns(), now, max_signal_age + signal_period) &&
         is_recent(status.onset_ns(), now, max_onset_age) &&
         is_recent(status.census_ns(), now, max_onset_age) &&
         std::isfinite(status.notice().cut_mw()) && is_valid_profile(load.following()) &&
         is_valid_profile(load.awaited()) && is_valid_profile(load.silent_closed()) &&
         is_valid_profile(load.silent_unobserved()) &&
         std::all_of(load.opened().begin(), load.opened().end(),
                     [](const wire::OpenedLoad& group) { return std::isfinite(group.load_mw()); });
}

void FleetKnowledge::set_onsets(GridTime onset, GridTime last_onset) {
  onset_ = onset;
  last_onset_ = last_onset;
}

void FleetKnowledge::handle_status(GridTime now, const wire::IncidentStatus& status) {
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

std::optional<double> FleetKnowledge::find_cut_mw(GridTime now, const ShedPolicy& policy,
                                                  const LocalCut& local_cut,
                                                  const ArmedPosition& position) const {
  if (!has_current_load(now)) {
    return std::nullopt;
  }
  CutSize pending = get_pending_size(position);
  const double opened_mw = get_opened_mw();
  if (opened_mw + pending.expected_mw > policy.get_limit_mw() ||
      policy.contradicts_top_up(pending.expected_mw)) {
    return std::nullopt;
  }
  pending.highest_mw += get_unsettled_mw(load_.silent_closed(), policy, local_cut);
  const double unobserved_mw =
      get_load_below_mw(load_.silent_unobserved(), policy.get_unconditional_bound_mw(0s));
  const CutSize whole = {opened_mw + pending.expected_mw + unobserved_mw,
                         opened_mw + pending.highest_mw + unobserved_mw};
  // A relay that was cut off as it opened could send no notice, but its neighbours see its breaker.
  const bool restores_order = position.rank < load_.newly_opened_rank() &&
                              whole.expected_mw < policy.get_deficit_mw() &&
                              whole.highest_mw < policy.get_limit_mw();
  // Only the trace shows whether unobserved breakers have opened.
  pending.highest_mw += get_unsettled_mw(load_.silent_unobserved(), policy, local_cut);
  // The trace shows an opening one sample later than the breaker's position does.
  pending.expected_mw += load_.provisional_mw();
  pending.highest_mw += load_.provisional_mw();
  const bool is_trace_current = last_onset_ + policy.get_elapsed_time() >= load_time_;
  if (restores_order || policy.allows_cut(whole) ||
      (is_trace_current && policy.allows_top_up(pending))) {
    return whole.expected_mw + position.load_mw / 2;
  }
  return std::nullopt;
}

std::optional<ArmedPosition> FleetKnowledge::find_stalled_position(GridTime now,
                                                                   const ShedPolicy& policy,
                                                                   const LocalCut& local_cut,
                                                                   ArmedPosition position) const {
  if (policy.get_elapsed_time() < stall_delay || !policy.is_under_shed()) {
    return std::nullopt;
  }
  std::optional<ArmedPosition> stalled;
  std::uint32_t low_rank = 0;
  for (std::uint32_t high_rank = position.rank; high_rank - low_rank > 1;) {
    position.rank = std::midpoint(low_rank, high_rank);
    const double following_mw = get_load_below_mw(load_.following(), position.rank);
    position.load_mw = following_mw - get_load_below_mw(load_.following(), position.rank - 1);
    if (find_cut_mw(now, policy, local_cut, position)) {
      low_rank = position.rank;
      stalled = following_mw > 0 ? std::optional(position) : std::nullopt;
    } else {
      high_rank = position.rank;
    }
  }
  return stalled;
}

std::optional<double> FleetKnowledge::find_slow_cut_mw(GridTime now, double step_mw,
                                                       double limit_mw,
                                                       const ArmedPosition& position) const {
  const double pending_mw = get_pending_size(position).highest_mw;
  const double cut_mw = get_opened_mw() + pending_mw;
  if (has_current_load(now) && pending_mw - position.load_mw < step_mw && cut_mw < limit_mw) {
    return cut_mw;
  }
  return std::nullopt;
}

double FleetKnowledge::get_opened_mw() const {
  double opened_mw = 0;
  for (const wire::OpenedLoad& group : load_.opened()) {
    opened_mw += to_grid_time(group.last_opened_ns()) >= onset_ ? group.load_mw() : 0;
  }
  return opened_mw;
}

void FleetKnowledge::confirm_shed(DeficitEstimator& estimator, const LocalCut& local_cut) const {
  const double load_mw = get_opened_mw() - load_.provisional_mw();
  if (load_mw >= min_confirmed_mw) {
    estimator.set_confirmed_shed(load_time_ - reading_spread, load_mw,
                                 get_load_below_mw(load_.silent_unobserved(),
                                                   2 * local_cut.get_unconditional_mw() + load_mw));
  }
}

CutSize FleetKnowledge::get_pending_size(const ArmedPosition& position) const {
  const double following_mw = get_load_below_mw(load_.following(), position.rank - 1);
  const double awaited_mw = get_load_below_mw(load_.awaited(), position.rank - 1);
  const double silent_mw = std::min(awaited_mw, max_awaited_share * following_mw);
  return {following_mw - silent_mw + position.load_mw / 2, following_mw + position.load_mw};
}

double FleetKnowledge::get_unsettled_mw(const wire::LoadProfile& silent, const ShedPolicy& policy,
                                        const LocalCut& local_cut) const {
  const auto get_load_mw = [&](Duration delay) {
    // Every command given up to this long after the onset shows in the breaker positions.
    const Duration elapsed = load_time_ - delay - last_onset_;
    // A relay that stayed closed for an earlier loss may still open for this one.
    const double settled_mw =
        elapsed < min_evidence_time ? 0 : local_cut.get_unconditional_mw_at(last_onset_ + elapsed);
    return get_load_below_mw(silent, local_cut.scale_to_newest_loss(
                                         policy.get_unconditional_bound_mw(elapsed), policy)) -
           get_load_below_mw(silent, settled_mw);
  };
  return std::max({0.0, get_load_mw(early_settling_time),
                   get_load_mw(settling_time) - early_settling_share * policy.get_deficit_mw()});
}

bool FleetKnowledge::has_current_load(GridTime now) const {
  return participation_ == wire::PARTICIPATION_HEARD && now <= load_expiry_ &&
         load_time_ >= last_onset_;
}

bool FleetKnowledge::has_lost_statuses(GridTime now) const {
  // An onset can be revised by two samples after a status has acknowledged it.
  return status_time_ < last_onset_ - 2 * sample_period ? now - last_onset_ >= first_status_timeout
                                                        : now - status_time_ > status_timeout;
}

bool FleetKnowledge::is_disconnected(GridTime now) const {
  return now > load_expiry_ + (load_time_ >= last_onset_ ? disconnection_timeout : 0s);
}

}  // namespace zomara
