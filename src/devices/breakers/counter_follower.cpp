#include "devices/breakers/counter_follower.hpp"

#include <algorithm>
#include <utility>

#include "devices/breakers/breaker_timing.hpp"

namespace zomara {
namespace {

/// A larger step, modulo 65,536, is a counter that was reset or replaced.
constexpr std::uint16_t max_counter_step = 100;
/// A counter that has not followed the contacts within this time has missed the opening.
constexpr Duration max_counter_delay = 3s;

bool matches_baseline(const std::optional<CounterBaseline>& baseline, std::uint16_t counter,
                      std::uint32_t operation_count) {
  return baseline && counter == static_cast<std::uint16_t>(baseline->counter + operation_count -
                                                           baseline->operation_count);
}

}  // namespace

CounterFollower::CounterFollower(const CounterRecord& saved)
    : counter_id_(saved.counter_id),
      baseline_(saved.baseline),
      previous_baseline_(saved.previous_baseline),
      needs_leader_baseline_(!saved.baseline) {}

void CounterFollower::set_counter_id(std::uint32_t counter_id) {
  if (counter_id_ != 0 && counter_id_ != counter_id) {
    baseline_.reset();
    needs_leader_baseline_ = true;
  }
  counter_id_ = counter_id;
}

void CounterFollower::inherit_baseline(std::uint32_t counter_id, const CounterBaseline& baseline) {
  if (std::exchange(needs_leader_baseline_, false) && counter_id != 0 &&
      counter_id == counter_id_) {
    baseline_ = baseline;
    baseline_time_ = {};
  }
}

CounterFollower::Result CounterFollower::apply_poll(const Poll& poll,
                                                    const BreakerEvidence& evidence) {
  update_continuity(poll, evidence.polls);
  const std::optional<Poll>& previous = evidence.polls.get_newest_poll();
  if (!previous || previous->reading != poll.reading) {
    stable_since_ = poll.time;
    return {};
  }
  if (!poll.reading.counter || !evidence.movements.is_confirmed() ||
      !is_settled(poll.time, evidence)) {
    return {};
  }
  const Result result = apply_step(poll.time, *poll.reading.counter, evidence);
  continuity_ = Continuity::continuous;
  return result;
}

void CounterFollower::update_continuity(const Poll& poll, const PollHistory& polls) {
  bool has_jump = continuity_ == Continuity::jump || continuity_ == Continuity::gap_and_jump;
  if (const std::optional<std::uint16_t> previous = polls.get_counter();
      previous && poll.reading.counter) {
    const std::uint16_t step = *poll.reading.counter - *previous;
    has_jump |=
        step > 1 + (poll.time - polls.get_request_time()) / CurrentMonitor::min_reclosing_time;
  }
  if (has_polling_gap() || polls.has_gap(poll.time)) {
    continuity_ = has_jump ? Continuity::gap_and_jump : Continuity::gap;
  } else if (has_jump) {
    continuity_ = Continuity::jump;
  }
}

bool CounterFollower::is_settled(GridTime now, const BreakerEvidence& evidence) const {
  const bool may_lead_contacts = !evidence.movements.is_open() && is_ahead(evidence) &&
                                 evidence.load.has_stayed_idle_since(now, now);
  return now - stable_since_ >= (may_lead_contacts ? max_contact_delay : counter_settling_time);
}

CounterFollower::Step CounterFollower::classify_step(GridTime now, std::uint16_t counter,
                                                     const BreakerEvidence& evidence) const {
  if (!baseline_) {
    return Step::first;
  }
  const std::uint32_t operation_count = evidence.movements.get_state().operation_count;
  const std::uint16_t step = counter - baseline_->counter;
  const std::uint32_t device_count = baseline_->operation_count + step;
  const bool may_have_opened = has_polling_gap() || evidence.close_lockout.has_unresolved_pulse();
  if (device_count > operation_count + (may_have_opened ? 1 : 0) &&
      matches_baseline(previous_baseline_, counter, operation_count)) {
    return Step::restored;
  }
  const bool has_jump = continuity_ == Continuity::jump || continuity_ == Continuity::gap_and_jump;
  if (step > max_counter_step || (step > 1 && has_jump)) {
    return Step::replaced;
  }
  if (device_count < operation_count && now - stable_since_ >= max_counter_delay) {
    return Step::missed;
  }
  const GridTime earliest_opening_time = baseline_time_ - (step == 1 ? max_counter_delay : 0s);
  return device_count > operation_count &&
                 evidence.load.has_flowed_since(earliest_opening_time, now)
             ? Step::spurious
             : Step::counted;
}

CounterFollower::Result CounterFollower::apply_step(GridTime now, std::uint16_t counter,
                                                    const BreakerEvidence& evidence) {
  const BreakerState state = evidence.movements.get_state();
  const CounterBaseline old = baseline_.value_or(CounterBaseline());
  const std::uint16_t step = counter - old.counter;
  const std::uint32_t interruption_count = evidence.load.get_interruption_count();
  Result result{.was_ahead = is_ahead(evidence)};
  std::uint32_t device_count = state.operation_count;
  switch (classify_step(now, counter, evidence)) {
    case Step::first:
    case Step::spurious:
      break;
    case Step::counted:
      device_count = old.operation_count + step;
      break;
    case Step::restored:
      previous_baseline_.reset();
      result.is_step_ambiguous = state.is_open && step == 1;
      break;
    case Step::replaced:
      previous_baseline_ = old;
      // A replacement's counter need not start from 0, so only the load confirms its openings.
      device_count = std::max(
          device_count,
          old.operation_count +
              std::min<std::uint32_t>(counter, interruption_count - baseline_interruption_count_));
      break;
    case Step::missed:
      previous_baseline_ = old;
      break;
  }
  baseline_ = {counter, device_count};
  baseline_time_ = now;
  baseline_interruption_count_ = interruption_count;
  result.missed_opening_count = device_count - std::min(device_count, state.operation_count);
  return result;
}

bool CounterFollower::matches_count(std::uint16_t counter, std::uint32_t operation_count) const {
  return matches_baseline(baseline_, counter, operation_count);
}

bool CounterFollower::is_ahead(const BreakerEvidence& evidence) const {
  const std::optional<std::uint16_t> counter = evidence.polls.get_counter();
  if (!counter || !baseline_) {
    return false;
  }
  const std::uint16_t step = *counter - baseline_->counter;
  return step <= max_counter_step &&
         baseline_->operation_count + step > evidence.movements.get_state().operation_count;
}

void CounterFollower::write_record(CounterRecord& record) const {
  record.counter_id = counter_id_;
  record.baseline = baseline_;
  record.previous_baseline = previous_baseline_;
}

}  // namespace zomara
