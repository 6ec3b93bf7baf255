#include "relay/decision/rocof_scheme.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double pickup_hz = 0.012;
constexpr double pickup_hz_per_s = 0.07;
/// The phase spike has left the five-sample RoCoF window by this sample.
constexpr std::size_t first_reading_count = 8;

}  // namespace

// A further reading waits for the breakers of the last one. With `naive_independent_shares` it does
// not, so each relay adds a share for a deficit that others are already shedding.
RocofScheme::RocofScheme(const SystemOptions& options)
    : nominal_hz_(options.nominal_hz),
      reading_period_(options.naive_independent_shares ? 40ms : 1500ms) {}

double RocofScheme::read_fall_hz_per_s(const Sample& sample) {
  if (falling_count_ == 0) {
    reference_hz_ = history_hz_.front();
  }
  std::shift_left(history_hz_.begin(), history_hz_.end(), 1);
  history_hz_.back() = sample.frequency_hz;
  falling_count_ = sample.frequency_hz < reference_hz_ - pickup_hz ? falling_count_ + 1 : 0;
  if (falling_count_ < first_reading_count) {
    return 0;
  }
  const double rocof_hz_per_s = get_rocof_hz_per_s();
  if (rocof_hz_per_s > -pickup_hz_per_s || sample.frequency_hz > nominal_hz_) {
    falling_count_ = 0;
  } else if (!reading_time_ || sample.time - *reading_time_ >= reading_period_) {
    reading_time_ = sample.time;
    return -rocof_hz_per_s;
  }
  return 0;
}

/// The mean of the two middle slopes of the last five samples. A phase jump inside the window gives
/// no reading, because some slope is then not negative.
double RocofScheme::get_rocof_hz_per_s() const {
  std::array<double, 4> steps_hz{};
  for (std::size_t index = 0; index < steps_hz.size(); ++index) {
    steps_hz[index] = history_hz_[index + 4] - history_hz_[index + 3];
  }
  std::sort(steps_hz.begin(), steps_hz.end());
  if (steps_hz.back() > std::max(steps_hz.front() / 4, steps_hz.front() + pickup_hz)) {
    return 0;
  }
  return (steps_hz[1] + steps_hz[2]) / 2 / to_seconds(sample_period);
}

}  // namespace zomara
