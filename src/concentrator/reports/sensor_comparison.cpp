#include "concentrator/reports/sensor_comparison.hpp"

#include <cmath>

#include "common/core/median.hpp"

namespace zomara {
namespace {

constexpr float tolerance_hz = 0.03F;  // Ten standard deviations of the noisiest sensor.
constexpr Duration max_report_age = 200ms;
constexpr std::size_t min_relay_count = 3;

/// Neighbours' newest samples differ in time, so they can disagree briefly during an incident.
constexpr int alarm_score = 10;

}  // namespace

void SensorComparison::update_alarms(GridTime now, Shard& shard) {
  if (timer_.poll_expiry(now)) {
    for (const SubstationId substation : shard.get_substations()) {
      compare_substation(now, shard.get_feeders(substation));
    }
  }
}

void SensorComparison::compare_substation(GridTime now, std::span<ServedFeeder> feeders) {
  frequencies_hz_.clear();
  for (const ServedFeeder& feeder : feeders) {
    if (feeder.has_reported_since(now - max_report_age)) {
      frequencies_hz_.push_back(feeder.report.frequency_hz);
    }
  }
  if (frequencies_hz_.size() < min_relay_count) {
    return;
  }
  const auto median_hz = select_median<float>(frequencies_hz_);
  for (ServedFeeder& feeder : feeders) {
    if (feeder.has_reported_since(now - max_report_age)) {
      const bool disagrees = std::abs(feeder.report.frequency_hz - median_hz) > tolerance_hz;
      std::int8_t& score = scores_[to_index(feeder.report.feeder)];
      score = std::clamp(score + (disagrees ? 1 : -1), 0, alarm_score);
      feeder.has_sensor_alarm = score == alarm_score || (feeder.has_sensor_alarm && score > 0);
    }
  }
}

}  // namespace zomara
