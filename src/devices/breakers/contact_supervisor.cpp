#include "devices/breakers/contact_supervisor.hpp"

#include "devices/breakers/breaker_timing.hpp"

namespace zomara {
namespace {

/// A stream connects within this time, unless it is down.
constexpr Duration first_sample_timeout = 6s;

/// Whether the counter of `poll` has just counted one opening.
bool is_opening_counted(const Poll& poll, const BreakerEvidence& evidence,
                        const CounterFollower& counter) {
  if (!poll.reading.counter) {
    return false;
  }
  return evidence.polls.get_newest_poll()
             ? evidence.polls.get_counter() == static_cast<std::uint16_t>(*poll.reading.counter - 1)
             : counter.matches_count(*poll.reading.counter,
                                     evidence.movements.get_state().operation_count + 1);
}

}  // namespace

void ContactSupervisor::apply_poll(const Poll& poll, const BreakerEvidence& evidence,
                                   const CounterFollower& counter,
                                   const LoadCycleDetector& cycles) {
  first_read_time_ = get_first_read_time(poll.time);
  state_ = poll.reading.is_open ? select_state(poll, evidence, counter, cycles) : State::trusted;
}

ContactSupervisor::State ContactSupervisor::select_state(const Poll& poll,
                                                         const BreakerEvidence& evidence,
                                                         const CounterFollower& counter,
                                                         const LoadCycleDetector& cycles) const {
  const GridTime now = poll.time;
  const CurrentMonitor& load = evidence.load;
  const bool is_first_poll = !evidence.polls.get_newest_poll();
  const bool is_counted = is_opening_counted(poll, evidence, counter);
  // Two contacts outweigh the load.
  const bool has_one_contact = !poll.reading.has_two_contacts;

  // The first condition outlasts a gap in the samples.
  const bool has_load_continued =
      !is_counted && !is_trusted() &&
      load.has_uninterrupted_flow_after(first_read_time_ + max_interruption_delay);
  const bool has_load_returned =
      evidence.movements.is_open() && load.is_flowing(now) &&
      !load.has_flowed_since(evidence.movements.get_movement_time(), now);
  if (has_one_contact && (has_load_continued || has_load_returned)) {
    return State::failed;
  }
  if (evidence.movements.is_open() || !evidence.command.is_idle() || is_counted ||
      counter.is_ahead(evidence) || evidence.find_interruption_time() ||
      cycles.has_reclosed_after(poll.get_oldest_contact_time())) {
    return State::trusted;
  }
  // A gateway's first poll precedes its first sample.
  const bool awaits_stream =
      is_first_poll && load.awaits_first_sample() && now - first_read_time_ < first_sample_timeout;
  if (has_one_contact && (load.is_flowing(now) || awaits_stream)) {
    return State::awaiting_load;
  }
  // A device that restarts can report all its inputs as 0.
  const bool may_be_starting =
      has_one_contact && poll.reading.counter == 0 && !load.has_stayed_idle_since(now, now);
  const bool awaits_counter =
      poll.reading.counter && (!is_first_poll || counter.has_baseline()) &&
      now - first_read_time_ < (may_be_starting ? max_device_start_time : counter_settling_time);
  return awaits_counter ? State::awaiting_counter : State::trusted;
}

}  // namespace zomara
