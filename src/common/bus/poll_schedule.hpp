#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace zomara {

/// What a gateway knows after it has emptied the queues of its host's relays.
struct PollInputs {
  MonotonicTime now;
  GridTime sample_time;             ///< The newest on the process bus.
  MonotonicTime announcement_time;  ///< Of that sample.
  MonotonicTime notification_time;  ///< When a relay last asked for an immediate poll.
  MonotonicTime message_time;       ///< When this lane last found a message other than a report.
  MonotonicTime other_poll_time;    ///< The last poll of the other lane.
  bool has_pending_reports = false;
};

/// When a lane's gateway next reads its relays' queues. A wake costs more than a poll's work, so a
/// quiet host has one poll for each sample, just after its relays have reported. The lanes take
/// turns, and either takes every sample once the other has missed one (journal/substation-host.md).
class PollSchedule {
 public:
  /// The time that the relays of one substation need for a sample, with a margin for its jitter.
  static constexpr Duration report_delay = 1500us;
  /// The longest wait of a report that comes later, or of a log record in an incident.
  static constexpr Duration active_period = 5ms;
  /// A host stays active this long after a message, because acknowledgements and retries follow.
  static constexpr Duration active_hold_time = 1s;

  PollSchedule(std::size_t lane, std::uint32_t concentrator_count);

  /// The result is positive, and at most two sample periods and `report_delay`.
  Duration get_delay(const PollInputs& inputs) const;

 private:
  /// The lanes are in antiphase.
  Duration get_periodic_delay(MonotonicTime now, Duration period) const;

  std::size_t lane_;
  Duration urgent_period_;
};

}  // namespace zomara
