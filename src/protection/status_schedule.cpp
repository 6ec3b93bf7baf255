#include "protection/status_schedule.hpp"

namespace zomara {
namespace {

/// Most signals of a census arrive within the first delay, and nearly all within the second.
constexpr Duration acknowledgement_delay = 10ms;
constexpr Duration poll_delay = 30ms;
/// A status that has not arrived after this long is lost.
constexpr Duration delivery_time = 20ms;
constexpr Duration notice_repeat_period = 15ms;
/// Candidates are updated at each sample for this long after a change, while silent load settles.
constexpr Duration update_duration = 160ms;
/// From the first signal of a sample to the update that includes the rest.
constexpr Duration update_delay = 3ms;
constexpr Duration peer_timeout = 60ms;

}  // namespace

StatusSchedule::StatusSchedule(std::size_t feeder_count, std::uint32_t concentrator_index)
    : concentrator_index_(concentrator_index), recipients_(feeder_count) {}

void StatusSchedule::record_peer(FeederId feeder, std::uint32_t peer_index, GridTime as_of) {
  Recipient& recipient = recipients_[to_index(feeder)];
  recipient.peer_time = as_of;
  recipient.is_peer_primary = (to_index(feeder) % 2 == 0) == (peer_index < concentrator_index_);
}

void StatusSchedule::record_new_sample(GridTime now) { update_time_ = now + update_delay; }

bool StatusSchedule::take_status(GridTime now, GridTime as_of, FeederId feeder,
                                 const RelayStanding& standing) {
  Recipient& recipient = recipients_[to_index(feeder)];
  const bool is_primary = !recipient.is_peer_primary || as_of - recipient.peer_time > peer_timeout;
  if (!is_due(now, is_primary, recipient, standing)) {
    return false;
  }
  recipient.sent_time = now;
  recipient.sent_standing = standing;
  return true;
}

bool StatusSchedule::is_due(GridTime now, bool is_primary, const Recipient& recipient,
                            const RelayStanding& standing) const {
  const Duration age = now - recipient.sent_time;
  if (standing.relevance == Relevance::none) {
    return false;
  }
  if (standing.participation == wire::PARTICIPATION_AWAITED) {
    return now - census_time_ >= poll_delay && age >= sample_period;
  }
  if (standing.participation == wire::PARTICIPATION_EXCLUDED) {
    return is_primary && (standing != recipient.sent_standing || age >= status_period);
  }
  // The order depends on a notice, so both concentrators send it.
  if (standing.relevance == Relevance::covered) {
    return standing != recipient.sent_standing || age >= notice_repeat_period;
  }
  if (recipient.request_time >=
      std::max(recipient.sent_time, census_time_ + poll_delay) + delivery_time) {
    return true;
  }
  if (!is_primary || now - census_time_ < acknowledgement_delay) {
    return false;
  }
  const bool needs_updates =
      standing.participation == wire::PARTICIPATION_LATE ||
      (standing.relevance == Relevance::candidate && now - change_time_ < update_duration);
  return recipient.sent_time < census_time_ ||
         standing.participation != recipient.sent_standing.participation || age >= status_period ||
         (needs_updates &&
          (age > sample_period || (now >= update_time_ && recipient.sent_time < update_time_)));
}

}  // namespace zomara
