#include "relay/decision/connection_supervision.hpp"

#include <utility>

namespace zomara {
namespace {

/// Concentrators issue a round within this time of measuring an emergency.
constexpr Duration round_timeout = 200ms;

/// They have issued it by this share of the way from the end of their hold to `minimum_hz`.
constexpr double overdue_share = 0.35;

/// A round answers an emergency that begins this much later, because it may await cut-off relays.
constexpr Duration max_answer_age = ShedSchedule::standalone_count * sample_period;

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
  if (is_valid && issue_time <= now + sample_period) {
    round_time_ = std::max(round_time_, issue_time);
  }
  // A link that is slower than a round's whole lifetime must not stop the relay from deciding
  // alone.
  const bool is_missed = issue_time > live_round_time_ && issue_time < expiry;
  const Duration max_age = is_missed ? std::min(timeout, expiry - issue_time) : timeout;
  const bool is_timely = to_grid_time(summary.sent_ns()) > now - max_age;
  return {is_timely, is_live, is_valid && is_timely && is_missed};
}

void ConnectionSupervision::record_summary(GridTime now, double deviation_hz) {
  constexpr Duration incident_time = ShedSchedule::incident_count * sample_period;
  const bool was_connected = is_connected(now);
  summary_time_ = now;
  const auto begin_emergency = [&](Duration round_age) {
    first_emergency_time_ = now;
    oldest_answer_time_ = now - round_age;
  };
  if (-deviation_hz > emergency_fall_hz_) {
    if (now - std::exchange(last_emergency_time_, now) > timeout) {
      // A relay that has just started or reconnected does not know when the emergency began.
      begin_emergency(was_connected ? max_answer_age : incident_time);
    }
    is_round_overdue_ |=
        -deviation_hz > overdue_fall_hz_ && now - first_emergency_time_ > round_timeout;
  } else if (!is_round_overdue_) {
    begin_emergency(max_answer_age);  // One faulty concentrator must not release the relay.
  }
  if (now - last_emergency_time_ > incident_time || round_time_ > oldest_answer_time_) {
    is_round_overdue_ = false;
  }
}

}  // namespace zomara
