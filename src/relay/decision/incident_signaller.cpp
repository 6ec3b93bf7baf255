#include "relay/decision/incident_signaller.hpp"

#include <algorithm>
#include <utility>

#include "common/core/prefetch.hpp"

namespace zomara {
namespace {

/// Until a status acknowledges it, an onset is signalled again at each sample in this interval.
constexpr Duration onset_repeat_delay = 40ms;
constexpr Duration onset_repeat_duration = 160ms;
constexpr Duration notice_repeat_duration = 80ms;
/// The ceiling has more margin than this, so a neighbour's notice never waits for a new one.
constexpr double ceiling_growth_ratio = 1.15;

}  // namespace

void IncidentSignaller::handle_sample(const Sample& sample) {
  // An opening that fell in a gap between samples has no known time.
  const bool is_continuous = sample.time - sample_time_ <= signal_period;
  sample_time_ = sample.time;
  breakers_.resize(sample.breakers.size());
  prefetch_range(breakers_);
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    Breaker& breaker = breakers_[index];
    if (breaker.state != sample.breakers[index]) {
      breaker.state = sample.breakers[index];
      breaker.opened = is_continuous && breaker.state.is_open ? sample.time : distant_past;
      breaker_change_time_ = sample.time;
    }
  }
}

void IncidentSignaller::handle_status(const wire::IncidentStatus& status) {
  status_time_ = sample_time_;
  const bool is_polled = status.participation() >= wire::PARTICIPATION_LATE;
  is_reply_due_ = is_reply_due_ || is_polled;
  if ((!is_polled || status.participation() == wire::PARTICIPATION_EXCLUDED) &&
      to_grid_time(status.census_ns()) >= signalled_onset_) {
    unacknowledged_since_ = distant_past;
  }
  if (status.notice().rank() >= notice_.rank()) {
    notice_.Clear();
  }
}

void IncidentSignaller::set_notice(const wire::ShedNotice& notice, bool is_repeated) {
  has_unsent_cut_ =
      has_unsent_cut_ || notice.rank() != notice_.rank() || sample_time_ >= notice_until_;
  notice_ = notice;
  notice_until_ = sample_time_ + (is_repeated ? notice_repeat_duration : sample_period);
}

void IncidentSignaller::set_proposal(const wire::ShedNotice& proposal) {
  if (proposal_time_ != sample_time_ || proposal.rank() > proposal_.rank()) {
    proposal_ = proposal;
    proposal_time_ = sample_time_;
    has_unsent_cut_ = true;
  }
}

bool IncidentSignaller::is_status_overdue() const {
  const Duration age = sample_time_ - status_time_;
  return age > status_period + 3 * sample_period && age < status_timeout;
}

bool IncidentSignaller::is_signal_due(const LocalEvidence& evidence, RelayRole role) {
  // An opening relay's next signal will carry its neighbours' changes too.
  if (role.is_open || role.is_opening()) {
    return role != signalled_role_ || (role.is_open && breaker_change_time_ > sent_time_);
  }
  if (evidence.last_onset > signalled_onset_ + 2 * sample_period) {
    signalled_onset_ = evidence.last_onset;
    unacknowledged_since_ = sample_time_;
    return true;
  }
  // Of a loss that is clear at once, the relays that open give enough evidence.
  if (evidence.is_loss_probable && !std::exchange(has_signalled_probable_loss_, true) &&
      sample_time_ - evidence.onset > 2 * sample_period) {
    return true;
  }
  const Duration unacknowledged = sample_time_ - unacknowledged_since_;
  return (unacknowledged >= onset_repeat_delay && unacknowledged < onset_repeat_duration) ||
         is_status_overdue() || sample_time_ - sent_time_ >= signal_period ||
         breaker_change_time_ > sent_time_ || role != signalled_role_ ||
         evidence.ceiling_mw > ceiling_growth_ratio * signalled_ceiling_mw_;
}

std::shared_ptr<const wire::Message> IncidentSignaller::take_signal(const LocalEvidence* evidence,
                                                                    RelayRole role) {
  const bool has_change = evidence != nullptr && role.is_in_scope && is_signal_due(*evidence, role);
  const bool has_notice = notice_.rank() != 0 && sample_time_ < notice_until_;
  const bool is_due = has_notice || is_reply_due_ || has_change;
  const bool is_command_new =
      role.readiness >= wire::READINESS_OPENING && role.readiness != signalled_role_.readiness;
  if (!is_command_new && !has_unsent_cut_ && (!is_due || sent_time_ == sample_time_)) {
    return nullptr;
  }
  auto message = std::make_shared<wire::Message>();
  wire::IncidentSignal& signal = *message->mutable_incident_signal();
  signal.set_sample_ns(to_nanoseconds(sample_time_));
  signal.set_readiness(role.readiness);
  signal.set_is_status_lost(role.is_status_lost);
  signal.set_is_untimed(status_time_ == sample_time_ || role.is_open ||
                        role.readiness == wire::READINESS_SWITCHED);
  signal.set_is_unacknowledged(unacknowledged_since_ != distant_past || is_status_overdue());
  if (evidence != nullptr && evidence->is_independent && !evidence->has_missed_cut) {
    signal.set_onset_ns(to_nanoseconds(evidence->onset));
    signal.set_last_onset_ns(to_nanoseconds(evidence->last_onset));
    signal.set_ceiling_mw(static_cast<float>(evidence->ceiling_mw));
    signal.set_step_mw(static_cast<float>(evidence->step_mw));
    signal.set_is_loss_probable(evidence->is_loss_probable);
    signal.set_is_ceiling_current(evidence->is_loss_confirmed && !role.is_open &&
                                  role.readiness == wire::READINESS_FOLLOWING);
  }
  if (has_notice) {
    *signal.mutable_notice() = notice_;
  }
  if (proposal_time_ == sample_time_) {
    *signal.mutable_proposal() = proposal_;
  }
  write_breakers(signal);
  sent_time_ = sample_time_;
  signalled_ceiling_mw_ = evidence != nullptr ? evidence->ceiling_mw : 0;
  has_signalled_probable_loss_ = evidence != nullptr && evidence->is_loss_probable;
  signalled_role_ = role;
  is_reply_due_ = has_unsent_cut_ = false;
  return message;
}

void IncidentSignaller::write_breakers(wire::IncidentSignal& signal) const {
  std::uint64_t open_breakers = 0;
  for (std::uint32_t index = 0; index < breakers_.size(); ++index) {
    open_breakers |= static_cast<std::uint64_t>(breakers_[index].state.is_open) << index;
    const Duration age = sample_time_ - breakers_[index].opened;
    if (age < opening_retention) {
      wire::BreakerOpening& opening = *signal.add_openings();
      opening.set_breaker_index(index);
      opening.set_age_ms(static_cast<std::uint32_t>(age / 1ms));
    }
  }
  signal.set_open_breakers(open_breakers);
}

}  // namespace zomara
