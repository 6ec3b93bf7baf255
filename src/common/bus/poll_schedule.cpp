#include "common/bus/poll_schedule.hpp"

#include <algorithm>

#include "common/transport/routes.hpp"

namespace zomara {
namespace {

/// After a jump of frequency, a round waits for the newest reports. A poll sends a datagram to each
/// concentrator, so a lane's period is this times their number.
constexpr Duration urgent_datagram_interval = 600us;

constexpr Duration turn_period = int{lane_count} * sample_period;

}  // namespace

PollSchedule::PollSchedule(std::size_t lane, std::uint32_t concentrator_count)
    : lane_(lane),
      urgent_period_(std::min<Duration>(int{lane_count} * active_period,
                                        concentrator_count * urgent_datagram_interval)) {}

Duration PollSchedule::get_periodic_delay(MonotonicTime now, Duration period) const {
  const Duration phase = period * static_cast<int>(lane_) / int{lane_count};
  return period - (now.time_since_epoch() + phase) % period;
}

Duration PollSchedule::get_delay(const PollInputs& inputs) const {
  const MonotonicTime now = inputs.now;
  if (now - inputs.notification_time < 2 * sample_period) {
    return get_periodic_delay(now, urgent_period_);
  }
  const Duration sample_age = std::max<Duration>(now - inputs.announcement_time, 0s);
  // With a source that has stopped, samples have no phase.
  if (now - std::max(inputs.notification_time, inputs.message_time) < active_hold_time ||
      sample_age > turn_period) {
    return get_periodic_delay(now, int{lane_count} * active_period);
  }
  if (inputs.has_pending_reports || sample_age >= sample_period) {
    return sample_age < report_delay ? report_delay - sample_age : active_period;
  }
  const bool is_alone = now - inputs.other_poll_time > turn_period;
  const auto sample_index =
      static_cast<std::size_t>(inputs.sample_time.time_since_epoch() / sample_period);
  const bool has_next_turn = is_alone || (sample_index + 1) % lane_count == lane_;
  return (has_next_turn ? sample_period : turn_period) + report_delay - sample_age;
}

}  // namespace zomara
