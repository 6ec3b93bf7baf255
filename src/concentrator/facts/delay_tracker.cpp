#include "concentrator/facts/delay_tracker.hpp"

#include "concentrator/facts/bus_frame.hpp"

namespace zomara {
namespace {

/// A delay falls by this much with each frame, and with this time constant.
constexpr Duration decay_step = 200us;
constexpr int decay_count = count_samples(1s);

/// A frame waits at most this much longer than the mean reading takes, so that one slow link does
/// not delay every round.
constexpr Duration max_extra_latency = 60ms;

/// Among thousands of links some always stall, so one reading in this many may be late. Links lose
/// about as many.
constexpr std::size_t readings_per_late_one = 50;

}  // namespace

void DelayTracker::add_delay(std::size_t source_index, Duration delay, std::size_t& late_count) {
  const std::size_t source_count = typical_delays_s_.size();
  mean_delay_s_ += (to_seconds(delay) - mean_delay_s_) / static_cast<double>(source_count);
  delay = std::min({delay, 2 * from_seconds(mean_delay_s_) + max_extra_latency,
                    overload_report_delay_limit - 3 * sample_period});
  latency_ = std::max(latency_, delay);
  float& typical_s = typical_delays_s_[source_index];
  typical_s += (static_cast<float>(to_seconds(delay)) - typical_s) / decay_count;
  if (delay > wait_ && ++late_count > source_count / readings_per_late_one) {
    wait_ = delay;
    late_count = 0;
  }
  wait_ = std::max(wait_, std::min(delay, from_seconds(typical_s)));
}

void DelayTracker::decay_delays() {
  for (Duration* delay : {&latency_, &wait_}) {
    *delay = std::max(*delay - decay_step - *delay / decay_count, Duration());
  }
}

}  // namespace zomara
