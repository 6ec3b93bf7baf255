#include "relay/decision/fleet_clock.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace zomara {
namespace {

constexpr double weight_decay_per_sample = 0.8;
/// One relay that always runs late must not slow the fleet, but one late host of twenty must.
constexpr double slowest_quantile = 0.99;
/// Few relays are both later than this and have one of the slowest breakers.
constexpr double command_quantile = 0.8;
/// A busy peer forwards a signal within this time.
constexpr Duration share_delay = 4ms;
constexpr Duration max_share_period = sample_period + 5ms;
constexpr Duration peer_timeout = 100ms;
/// Shares repeat each change for longer than this, so a shorter gap hides nothing.
constexpr Duration max_share_gap = 80ms;
static_assert(max_share_gap < share_repeat_duration && max_share_gap < peer_timeout);

}  // namespace

GridTime FleetTimes::get_lease_expiry(wire::Participation participation) const {
  // A follower acts as the status arrives. A leader may act at one of the next three samples.
  const Duration minimum =
      (participation == wire::PARTICIPATION_ACKNOWLEDGED ? 4 : 2) * sample_period;
  return as_of + std::clamp(max_share_period + 5 * lateness / 2, minimum, max_lease_duration);
}

void FleetClock::record_signal(GridTime now, const wire::IncidentSignal& signal) {
  const GridTime time = to_grid_time(signal.sample_ns());
  advance_as_of(now, time);
  if (signal.is_untimed()) {
    return;
  }
  if (time > weighted_sample_) {
    const auto decay = static_cast<float>(
        std::pow(weight_decay_per_sample, (time - weighted_sample_) / sample_period));
    for (float& weight : lateness_weights_) {
      weight = weight * decay > 1e-6F ? weight * decay : 0;
    }
    weighted_sample_ = time;
  }
  ++lateness_weights_[std::clamp<std::int64_t>((get_arrival_time(now) - time) / bucket_width, 0,
                                               std::ssize(lateness_weights_) - 1)];
  lateness_ = get_lateness_quantile(slowest_quantile);
}

void FleetClock::record_share(GridTime now, std::uint32_t peer_index,
                              const wire::IncidentShare& share) {
  const GridTime sent = to_grid_time(share.sent_ns());
  if (sent - std::max(share_time_, to_grid_time(share.first_sent_ns())) > max_share_gap) {
    gap_time_ = now;
  }
  advance_as_of(now, sent);
  share_time_ = peer_expected_time_ = as_of_;
  if (share.complete_ns() != 0) {
    Peer& peer = peers_[peer_index];
    peer = {to_grid_time(share.as_of_ns()),
            std::max(peer.complete, to_grid_time(share.complete_ns()))};
  }
}

void FleetClock::advance_as_of(GridTime now, GridTime time) {
  const bool had_peers =
      peer_expected_time_ != distant_past && as_of_ - peer_expected_time_ <= 2 * sample_period;
  if (had_peers && time - as_of_ > max_share_gap) {
    gap_time_ = now;
  }
  as_of_ = std::max(as_of_, std::min(time, now));
}

GridTime FleetClock::get_arrival_time(GridTime now) const {
  return std::min(now, as_of_ + max_share_period);
}

Duration FleetClock::get_lateness_quantile(double probability) const {
  double remaining = probability * std::reduce(lateness_weights_.begin(), lateness_weights_.end());
  Duration lateness = bucket_width / 2;
  for (const float weight : lateness_weights_) {
    if (remaining <= 0) {
      break;
    }
    remaining -= weight;
    lateness += bucket_width;
  }
  return lateness;
}

GridTime FleetClock::get_local_complete(GridTime now) const {
  return floor_to_sample(std::min(get_arrival_time(now) - lateness_, as_of_));
}

bool FleetClock::is_peer_current(std::uint32_t peer_index) const {
  return as_of_ - peers_[peer_index].as_of <= peer_timeout;
}

GridTime FleetClock::get_complete(GridTime now) const {
  GridTime slowest = GridTime::max();
  GridTime second_slowest = GridTime::max();
  std::size_t current_count = 0;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (is_peer_current(index)) {
      second_slowest = std::clamp(peers_[index].complete, slowest, second_slowest);
      slowest = std::min(slowest, peers_[index].complete);
      ++current_count;
    }
  }
  // Every signal goes to two concentrators, so any one of them can be down or late.
  const bool has_every_peer = current_count + 1 == peers_.size();
  return std::min(get_local_complete(now), has_every_peer ? second_slowest : slowest);
}

GridTime FleetClock::get_reported(GridTime now) const {
  const Duration delay = get_lateness_quantile(command_quantile) + share_delay;
  return std::max(get_complete(now),
                  floor_to_sample(std::min(get_arrival_time(now) - delay, as_of_)));
}

FleetTimes FleetClock::get_times(GridTime now) const {
  const GridTime complete = get_complete(now);
  std::vector<bool> is_current(peers_.size());
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    is_current[index] = is_peer_current(index);
  }
  return {.as_of = as_of_,
          .complete = complete,
          .reported = get_reported(now),
          .settled = floor_to_sample(complete - max_breaker_time -
                                     get_lateness_quantile(command_quantile)),
          .lateness = lateness_,
          .has_gap = now - gap_time_ < share_refresh_period + 2 * sample_period,
          .is_peer_current = std::move(is_current)};
}

}  // namespace zomara
