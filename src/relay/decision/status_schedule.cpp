#include "relay/decision/status_schedule.hpp"

#include <array>

namespace zomara {
namespace {

/// Most signals of a census arrive within the first delay, and nearly all within the second.
constexpr Duration acknowledgement_delay = 10ms;
constexpr Duration poll_delay = 30ms;
/// A status that has not arrived after this long is lost.
constexpr Duration delivery_time = 20ms;
constexpr Duration repeat_period = 15ms;
/// Candidates are updated at each sample for this long after a change or a census, while silent
/// load settles.
constexpr Duration update_duration = 160ms;
constexpr Duration census_update_duration = 340ms;

}  // namespace

StatusSchedule::StatusSchedule(const FleetLedger& ledger,
                               const std::vector<FeederId>& served_feeders,
                               std::uint32_t concentrator_index)
    : ledger_(ledger),
      served_feeders_(served_feeders),
      concentrator_index_(concentrator_index),
      recipients_(ledger.get_feeder_count()) {}

void StatusSchedule::send_statuses(GridTime now, const FleetTimes& times,
                                   const std::function<wire::Message()>& make_status,
                                   Outbox& outbox) {
  std::optional<wire::Message> common;
  std::array<std::shared_ptr<const wire::Message>, wire::Participation_ARRAYSIZE> messages;
  const auto get_message = [&](wire::Participation participation) {
    if (!common) {
      common = make_status();
    }
    if (!messages[participation]) {
      common->mutable_incident_status()->set_participation(participation);
      common->mutable_incident_status()->set_lease_expiry_ns(
          to_nanoseconds(times.get_lease_expiry(participation)));
      messages[participation] = std::make_shared<wire::Message>(*common);
    }
    return messages[participation];
  };
  for (const auto relevance : {Relevance::covered, Relevance::candidate, Relevance::reserve}) {
    for (const FeederId feeder : served_feeders_) {
      const RelayStanding standing = ledger_.get_standing(feeder);
      if (standing.relevance == relevance && take_status(now, times, feeder, standing)) {
        outbox.push_back({to_node(feeder), get_message(standing.participation)});
      }
    }
  }
}

bool StatusSchedule::take_status(GridTime now, const FleetTimes& times, FeederId feeder,
                                 const RelayStanding& standing) {
  Recipient& recipient = recipients_[to_index(feeder)];
  // Each of the two concentrators sends the routine statuses to half of their relays.
  const std::optional<std::uint32_t> peer = ledger_.get_account(feeder).find_current_peer(times);
  const bool is_primary = !peer || (to_index(feeder) % 2 == 0) != (*peer < concentrator_index_);
  if (standing.participation < wire::PARTICIPATION_LATE || recipient.last_on_time == distant_past) {
    recipient.last_on_time = now;
  }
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
  if (standing.participation == wire::PARTICIPATION_EXCLUDED) {
    return is_primary && (standing != recipient.sent_standing || age >= status_period);
  }
  // The order depends on a notice, so both concentrators send it.
  if (standing.relevance == Relevance::covered) {
    return standing != recipient.sent_standing || age >= repeat_period;
  }
  if (standing.participation >= wire::PARTICIPATION_LATE) {
    // The other concentrator joins in if the first poll gets no reply.
    return now - census_time_ >= poll_delay && age >= repeat_period &&
           (is_primary || now - recipient.last_on_time >= poll_delay);
  }
  if (recipient.request_time >=
      std::max(recipient.sent_time, census_time_ + poll_delay) + delivery_time) {
    return true;
  }
  if (!is_primary || now - census_time_ < acknowledgement_delay) {
    return false;
  }
  const bool is_settling =
      now - change_time_ < update_duration || now - census_time_ < census_update_duration;
  return recipient.sent_time < census_time_ || age >= status_period ||
         recipient.sent_standing.participation >= wire::PARTICIPATION_LATE ||
         (standing.relevance == Relevance::candidate && is_settling &&
          recipient.sent_time < update_time_);
}

}  // namespace zomara
