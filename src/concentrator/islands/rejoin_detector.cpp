#include "concentrator/islands/rejoin_detector.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// Several times the phase step of local switching. Over `hold_count`, that is a mean slip of
/// 0.6 mHz, and the frequency of an island wanders by about 10 mHz.
constexpr double max_angle_deg = 2;
constexpr int hold_count = count_samples(10s);

/// An island with no machine has a frequency only while another one supplies it.
constexpr int supplied_hold_count = count_samples(200ms);

/// This is also the baseline with which the joined island sizes the loss.
constexpr int probable_hold_count = count_samples(1s);

/// In one sample: three standard deviations of a noisy substation's change.
constexpr float min_jump_hz = 0.005F;

}  // namespace

bool has_phase_fallen(const BusFrame& previous, const BusFrame& frame,
                      std::span<const std::size_t> buses) {
  return 2 * std::ranges::count_if(buses,
                                   [&](std::size_t bus) {
                                     return previous.deviations_hz[bus] - frame.deviations_hz[bus] >
                                            min_jump_hz;
                                   }) >
         std::ssize(buses);
}

std::optional<SampleIndex> RejoinDetector::find_probable_closing(std::size_t line) const {
  const auto tie = ties_.find(line);
  return tie != ties_.end() &&
                 tie->second.last_index - tie->second.first_index >= probable_hold_count
             ? std::optional(tie->second.first_index)
             : std::nullopt;
}

bool RejoinDetector::add_slip(std::size_t line, SampleIndex index, double slip_hz,
                              bool has_machines) {
  Tie& tie = ties_[line];
  tie.angle_deg += 360 * slip_hz * to_seconds(sample_period);
  if (index - tie.last_index > ShedSchedule::min_outage_count ||
      !(std::abs(tie.angle_deg) < max_angle_deg)) {
    tie = {index};
  }
  tie.last_index = index;
  return index - tie.first_index >= (has_machines ? hold_count : supplied_hold_count);
}

}  // namespace zomara
