#include "devices/breakers/load_cycle_detector.hpp"

#include <algorithm>

#include "devices/breakers/breaker_timing.hpp"

namespace zomara {
namespace {

/// Whether an open breaker's load has flowed and stopped between the recent polls.
bool has_reclosed_unread(const BreakerEvidence& evidence, bool is_after_gap) {
  if (!evidence.movements.is_open()) {
    return false;
  }
  // Samples are later than polls, so the load can have flowed before the previous polls too.
  const GridTime time = std::max(
      evidence.polls.get_earlier_read_time() - (is_after_gap ? max_interruption_delay : 0s),
      evidence.movements.get_movement_time());
  // After a failover, the first samples can precede an opening that the previous gateway read.
  return evidence.polls.get_newest_poll()
             ? evidence.load.has_pulsed_since(time, sample_period)
             : evidence.movements.is_confirmed() &&
                   evidence.load.has_pulsed_since(time, max_interruption_delay);
}

}  // namespace

std::uint32_t LoadCycleDetector::add_sample(GridTime time, std::optional<GridTime> opening_time,
                                            const BreakerEvidence& evidence) {
  reconciler_.add_sample(time, evidence.load, opening_time);
  reclosing_time_ = opening_time ? time : reclosing_time_;
  // The load of an opening that is already counted can stop just after that, and late contacts can
  // read closed after it has stopped.
  const GridTime observed_time = evidence.polls.get_observed_time();
  const GridTime movement_time = evidence.movements.get_movement_time();
  const GridTime counted_until =
      evidence.movements.is_open() ? std::max(observed_time, movement_time) + max_interruption_delay
                                   : std::max(observed_time - device_timeout, movement_time);
  unread_reclosing_count_ += opening_time > counted_until ? 1 : 0;
  if (!evidence.movements.is_confirmed() || time - observed_time <= device_timeout) {
    return 0;
  }
  // Counting during the outage saves the evidence, which a failover would lose.
  const bool has_reopened =
      evidence.load.is_interruption_abrupt() && has_reclosed_unread(evidence, true);
  return report_openings(time, unread_reclosing_count_ + (has_reopened ? 1 : 0));
}

std::uint32_t LoadCycleDetector::take_gap_openings(GridTime now, const BreakerEvidence& evidence) {
  return evidence.movements.is_confirmed() && evidence.polls.has_gap(now)
             ? report_openings(now, unread_reclosing_count_)
             : 0;
}

std::uint32_t LoadCycleDetector::take_reopening(const Poll& poll, const BreakerEvidence& evidence) {
  // The load counts even with a counter, which misses the openings while its device has no power.
  const bool is_after_gap = evidence.polls.has_gap(poll.time);
  const bool has_reopened = poll.reading.is_open && (is_after_gap || !poll.reading.counter) &&
                            has_reclosed_unread(evidence, is_after_gap);
  return report_openings(poll.time, has_reopened ? 1 : 0);
}

std::uint32_t LoadCycleDetector::take_fast_reclosings(const Poll& poll,
                                                      std::uint32_t previous_count,
                                                      const BreakerEvidence& evidence) {
  if (poll.reading.counter || !evidence.polls.get_newest_poll() ||
      !evidence.movements.is_confirmed()) {
    return 0;
  }
  const GridTime oldest_contact_time = poll.get_oldest_contact_time();
  const bool has_moved = evidence.movements.get_count() != previous_count ||
                         evidence.movements.get_movement_time() >= oldest_contact_time;
  return reconciler_.add_poll(poll.time, poll.time - evidence.polls.get_read_time(),
                              oldest_contact_time, has_moved, poll.reading.is_open)
             ? report_openings(poll.time, reconciler_.take_missed_openings(previous_count))
             : 0;
}

bool LoadCycleDetector::is_outdated(const Poll& poll, const BreakerEvidence& evidence) const {
  return poll.get_oldest_contact_time() < report_time_ &&
         poll.reading.is_open != evidence.movements.is_open();
}

std::uint32_t LoadCycleDetector::report_openings(GridTime time, std::uint32_t opening_count) {
  unread_reclosing_count_ = 0;
  report_time_ = opening_count > 0 ? time : report_time_;
  return opening_count;
}

}  // namespace zomara
