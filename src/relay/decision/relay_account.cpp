#include "relay/decision/relay_account.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace zomara {
namespace {

/// Five signals: at 5% loss on one path, a healthy relay misses it 3 times in 10 million.
constexpr Duration reply_timeout = 100ms;
/// A relay that owes a signal gets leases for this long, which is four repeats of a notice.
constexpr Duration late_lease_duration = 45ms;
/// Within this time a peer learns of an exclusion, and shares any lease that it granted before.
constexpr Duration exclusion_spread = 15ms;
/// An exclusion is renewed at every sample, and shared, for as long as its cause lasts.
constexpr Duration exclusion_renewal_timeout = 80ms;
/// From the last renewal until every load that omitted the relay has expired, and every notice
/// that was sized on one has arrived.
constexpr Duration rejoin_delay = exclusion_renewal_timeout + load_lifetime + 60ms;
/// A relay that answers but stays closed under notices for this long sees no loss.
constexpr Duration max_covered_duration = 400ms;
constexpr Duration max_reading_age = 2 * signal_period;
/// A relay is acknowledged for this long after its signal was due to arrive.
constexpr Duration acknowledgement_lifetime = 30ms;

}  // namespace

void FeederObservation::merge_with(const FeederObservation& other) {
  if (std::tie(other.heard_time, other.readiness) > std::tie(heard_time, readiness)) {
    heard_time = other.heard_time;
    // A relay that has restarted does not know why its breaker is open.
    readiness = is_open && is_switched() ? readiness : other.readiness;
  }
  opened_time = std::max(opened_time, other.opened_time);
  if (other.read_time > read_time) {
    // A relay that has restarted knows that a breaker is open, but not since when. A recent
    // opening gets its latest possible time, because a trace may not show it yet.
    if (other.is_open && !is_open && read_time != distant_past && opened_time <= read_time) {
      opened_time = std::min(other.read_time, read_time + max_reading_age);
    }
    if (is_open && !other.is_open && is_switched()) {
      readiness = wire::READINESS_FOLLOWING;
    }
    read_time = other.read_time;
    is_open = other.is_open;
  }
  excluded_time = std::max(excluded_time, other.excluded_time);
  lease_expiry = std::max(lease_expiry, other.lease_expiry);
}

void RelayAccount::reset_state(GridTime census_time, bool needs_reply) {
  const FeederObservation kept = observation;
  *this = RelayAccount(is_served_);
  observation = kept;
  observation.excluded_time = distant_past;
  observation.has_failed = false;
  reset_time_ = census_time;
  needs_reply_ = needs_reply;
}

void RelayAccount::request_signal(GridTime time, Duration delay) {
  const GridTime deadline = time + delay + reply_timeout;
  deadline_ = is_late() ? std::min(deadline_, deadline) : deadline;
  requested_ = is_late() ? requested_ : time;
}

void RelayAccount::merge_share(std::uint32_t peer_index, const FeederObservation& shared) {
  observation.merge_with(shared);
  peer_index_ = peer_index;
  has_failed_at_peer_ = shared.has_failed;
}

std::optional<std::uint32_t> RelayAccount::find_current_peer(const FleetTimes& times) const {
  return peer_index_ && times.is_peer_current[*peer_index_] ? peer_index_ : std::nullopt;
}

bool RelayAccount::is_opening(const FleetTimes& times) const {
  return has_pending_command() &&
         times.complete <= observation.heard_time + breaker_confirmation_time + sample_period;
}

bool RelayAccount::is_excluded(GridTime time) const {
  return time < observation.excluded_time + rejoin_delay;
}

bool RelayAccount::has_failed(const FleetTimes& times, Duration extension) const {
  if (has_pending_command() &&
      times.complete > observation.heard_time + opening_timeout + extension) {
    return true;
  }
  return covered_duration_ >= max_covered_duration + extension ||
         (is_unable() && times.as_of >= reset_time_ + reply_timeout + extension) ||
         (is_late() && !is_opening(times) && times.complete >= deadline_ + extension);
}

void RelayAccount::update_state(const FleetTimes& times, bool is_covered, Duration extension) {
  // A relay's own concentrators exclude it. Any other does so only in case both have failed.
  extension += is_served_ ? 0s : 3 * reply_timeout;
  if (observation.readiness == wire::READINESS_OPENING &&
      observation.heard_time > command_time_ + opening_timeout) {
    command_time_ = observation.heard_time;
  }
  if (!is_opening(times) &&
      (is_covered || times.complete > observation.heard_time + signal_period)) {
    const GridTime time = std::max(observation.heard_time + sample_period, times.complete);
    request_signal(
        time, times.as_of - time + times.lateness + (is_covered ? 0ms : routine_poll_extension));
  }
  observation.has_failed = !times.has_gap && has_failed(times, extension);
  // The fault may be this concentrator's, so a running peer must agree.
  const bool is_agreed =
      observation.has_failed && (has_failed_at_peer_ || !find_current_peer(times));
  // A notice that covers an excluded relay may have replaced it.
  if (is_excluded(times.as_of) ? is_covered || has_failed(times, 0s) : is_agreed) {
    observation.excluded_time = floor_to_sample(times.as_of);
  }
  if (!std::exchange(had_current_exclusion_, has_current_exclusion(times.as_of))) {
    exclusion_start_ = times.as_of;
  }
  participation_ = compute_participation(times);
  record_lease(times, is_covered);
}

void RelayAccount::record_lease(const FleetTimes& times, bool is_covered) {
  const Duration step =
      std::min(times.as_of - std::exchange(updated_time_, times.as_of), sample_period);
  if (participation_ >= wire::PARTICIPATION_AWAITED || is_opening(times)) {
    covered_duration_ = 0s;
  } else if (is_covered) {
    covered_duration_ += step;
    was_notified_ = true;
  }
  if (is_served_ && participation_ <= (is_covered ? wire::PARTICIPATION_LATE
                                                  : wire::PARTICIPATION_ACKNOWLEDGED)) {
    observation.merge_with(
        {.lease_expiry = floor_to_sample(times.get_lease_expiry(participation_))});
  }
}

wire::Participation RelayAccount::compute_participation(const FleetTimes& times) const {
  if (is_excluded(times.as_of)) {
    return wire::PARTICIPATION_EXCLUDED;
  }
  // An unable relay is replaced without waiting for a lease, and can become able at any time.
  if (has_pending_command() || is_unable() ||
      (needs_reply_ && observation.heard_time < reset_time_)) {
    return wire::PARTICIPATION_AWAITED;
  }
  if (is_late()) {
    return times.as_of - times.lateness <= deadline_ - reply_timeout + late_lease_duration
               ? wire::PARTICIPATION_LATE
               : wire::PARTICIPATION_AWAITED;
  }
  return times.as_of <= observation.heard_time + times.lateness + acknowledgement_lifetime
             ? wire::PARTICIPATION_ACKNOWLEDGED
             : wire::PARTICIPATION_COUNTED;
}

bool RelayAccount::has_current_exclusion(GridTime as_of) const {
  return as_of < observation.excluded_time + exclusion_renewal_timeout;
}

GridTime RelayAccount::get_last_opening_time() const {
  return std::max(observation.lease_expiry + breaker_confirmation_time,
                  command_time_ + opening_timeout);
}

bool RelayAccount::is_replaceable(const FleetTimes& times) const {
  if (!had_current_exclusion_ || is_opening(times)) {
    return false;
  }
  if (is_unable()) {
    // It may have restarted while its breaker was travelling.
    return times.complete > command_time_ + breaker_confirmation_time + sample_period;
  }
  return times.as_of >= exclusion_start_ + exclusion_spread &&
         times.complete >= get_last_opening_time();
}

bool RelayAccount::is_overdue(const FleetTimes& times) const {
  return is_late() && observation.read_time < requested_ && command_time_ < reset_time_ &&
         times.complete >= deadline_ - reply_timeout + sample_period;
}

bool RelayAccount::is_observed(const FleetTimes& times) const {
  GridTime needed = times.complete >= deadline_ ? requested_ : distant_past;
  if (!is_unable()) {
    needed = std::max(needed, get_last_opening_time());
  }
  return observation.read_time >= std::max(needed, reset_time_) &&
         times.as_of - observation.read_time <= max_reading_age;
}

}  // namespace zomara
