#include "relay/decision/connection_supervision.hpp"

#include <utility>

namespace zomara {
namespace {

/// Concentrators issue a round within this time of measuring an emergency.
constexpr Duration round_timeout = 200ms;

/// They have issued it by this share of the way from the end of their hold to `minimum_hz`.
constexpr double overdue_share = 0.35;

}  // namespace

ConnectionSupervision::ConnectionSupervision(const SystemOptions& options)
    : emergency_fall_hz_(ShedSchedule(options).emergency_fall_hz),
      overdue_fall_hz_(std::lerp(ShedSchedule(options).hold_fall_hz,
                                 options.nominal_hz - options.minimum_hz, overdue_share)) {}

SummaryStatus ConnectionSupervision::classify_summary(GridTime now,
                                                      const wire::IncidentSummary& summary) {
  const wire::ShedRound& round = summary.round();
  const GridTime issue_time = to_grid_time(round.issued_ns());
  const GridTime expiry = to_grid_time(round.expiry_ns());
  const bool is_valid = round.onset_ns() >= 0 &&
                        to_grid_time(round.onset_ns()) <= now + sample_period &&
                        std::isfinite(round.amount_mw() + round.reserved_mw());
  const bool is_live = is_valid && now < expiry;
  if (is_live) {
    live_round_time_ = std::max(live_round_time_, issue_time);
  }
  // A link that is slower than a round's whole lifetime must not stop the relay from deciding
  // alone.
  const bool is_missed = issue_time > live_round_time_ && issue_time < expiry;
  const Duration max_age = is_missed ? std::min(timeout, expiry - issue_time) : timeout;
  const bool is_timely = to_grid_time(summary.sent_ns()) > now - max_age;
  return {is_timely, is_live, is_valid && is_timely && is_missed};
}

void ConnectionSupervision::record_summary(GridTime now, double deviation_hz) {
  summary_time_ = now;
  if (-deviation_hz > emergency_fall_hz_) {
    if (now - std::exchange(last_emergency_time_, now) > timeout) {
      first_emergency_time_ = now;
    }
    is_round_overdue_ |=
        -deviation_hz > overdue_fall_hz_ && now - first_emergency_time_ > round_timeout;
  } else if (!is_round_overdue_) {
    first_emergency_time_ = now;  // One faulty concentrator must not release the relay.
  }
  if (now - last_emergency_time_ > ShedSchedule::incident_count * sample_period ||
      live_round_time_ > first_emergency_time_ - ShedSchedule::standalone_count * sample_period) {
    is_round_overdue_ = false;
  }
}

}  // namespace zomara
