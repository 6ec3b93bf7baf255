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

/// The usual delay rises or falls by this much with each sample.
constexpr Duration usual_delay_step = 1ms;

}  // namespace

DelayTracker::DelayTracker(std::size_t source_count)
    : typical_delays_s_(source_count), usual_delay_(max_extra_latency) {}

void DelayTracker::add_delay(std::size_t source_index, Duration delay, std::size_t& late_count) {
  const std::size_t source_count = typical_delays_s_.size();
  mean_delay_s_ += (to_seconds(delay) - mean_delay_s_) / static_cast<double>(source_count);
  delay = std::min({delay, 2 * from_seconds(mean_delay_s_) + max_extra_latency,
                    overload_report_delay_limit - 3 * sample_period});
  latency_ = std::max(latency_, delay);
  update_usual_delay(delay);
  float& typical_s = typical_delays_s_[source_index];
  typical_s += (static_cast<float>(to_seconds(delay)) - typical_s) / decay_count;
  if (delay > wait_ && ++late_count > source_count / readings_per_late_one) {
    wait_ = delay;
    late_count = 0;
  }
  wait_ = std::max(wait_, std::min(delay, from_seconds(typical_s)));
}

void DelayTracker::update_usual_delay(Duration delay) {
  const std::size_t source_count = typical_delays_s_.size();
  unusual_count_ += delay > usual_delay_ ? 1 : 0;
  if (++reading_count_ == source_count) {
    usual_delay_ += unusual_count_ > source_count / readings_per_late_one ? usual_delay_step
                                                                          : -usual_delay_step;
    reading_count_ = unusual_count_ = 0;
  }
}

void DelayTracker::decay_delays() {
  for (Duration* delay : {&latency_, &wait_}) {
    *delay = std::max(*delay - decay_step - *delay / decay_count, Duration());
  }
}

}  // namespace zomara
