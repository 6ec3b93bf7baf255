#include "protection/incident_signaller.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// An onset is signalled at each sample for this long, or until a status acknowledges it.
constexpr Duration onset_repeat_duration = 120ms;
/// The ceiling has more margin than this, so a neighbour's notice never waits for a new one.
constexpr double ceiling_growth_ratio = 1.15;

}  // namespace

void IncidentSignaller::handle_sample(const Sample& sample) {
  // An opening that fell in a gap between samples has no known time.
  const bool is_continuous = sample.time - sample_time_ <= signal_period;
  sample_time_ = sample.time;
  breakers_.resize(sample.breakers.size());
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
  if (status.participation() != wire::PARTICIPATION_HEARD) {
    is_reply_due_ = true;
  } else if (to_grid_time(status.census_ns()) >= signalled_onset_) {
    repeat_until_ = distant_past;
  }
  if (status.notice().rank() >= notice_.rank()) {
    notice_.Clear();
  }
}

void IncidentSignaller::set_notice(const wire::ShedNotice& notice) {
  notice_ = notice;
  is_notice_new_ = true;
}

void IncidentSignaller::schedule_signals(const LocalEvidence& disturbance, bool is_following) {
  if (disturbance.last_onset > signalled_onset_ + 2 * sample_period) {
    signalled_onset_ = disturbance.last_onset;
    repeat_until_ = sample_time_ + onset_repeat_duration;
  }
  if (sample_time_ - sent_time_ >= signal_period || breaker_change_time_ == sample_time_ ||
      is_following != signalled_following_ ||
      disturbance.ceiling_mw > ceiling_growth_ratio * signalled_ceiling_mw_) {
    repeat_until_ = std::max(repeat_until_, sample_time_ + sample_period);
  }
}

std::shared_ptr<const wire::Message> IncidentSignaller::take_signal(
    const std::optional<LocalEvidence>& disturbance, bool is_following) {
  if (disturbance) {
    schedule_signals(*disturbance, is_following);
  }
  const bool has_notice =
      notice_.rank() != 0 && sample_time_ - to_grid_time(notice_.issued_ns()) < notice_lifetime;
  const bool is_due = has_notice || is_reply_due_ || sample_time_ < repeat_until_;
  if (!is_notice_new_ && (!is_due || sent_time_ == sample_time_)) {
    return nullptr;
  }
  auto message = std::make_shared<wire::Message>();
  wire::IncidentSignal& signal = *message->mutable_incident_signal();
  signal.set_sample_ns(to_nanoseconds(sample_time_));
  signal.set_is_following(is_following);
  if (disturbance) {
    signal.set_onset_ns(to_nanoseconds(disturbance->onset));
    signal.set_last_onset_ns(to_nanoseconds(disturbance->last_onset));
    signal.set_ceiling_mw(static_cast<float>(disturbance->ceiling_mw));
  }
  if (has_notice) {
    *signal.mutable_notice() = notice_;
  }
  write_breakers(signal);
  sent_time_ = sample_time_;
  signalled_ceiling_mw_ = signal.ceiling_mw();
  signalled_following_ = is_following;
  is_reply_due_ = is_notice_new_ = false;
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
