#include "concentrator/reports/island_detector.hpp"

#include <boost/container/small_vector.hpp>

#include "common/core/median.hpp"

namespace zomara {
namespace {

/// Five reports in a row may be lost or late.
constexpr Duration max_report_age = 6 * sample_period;

/// Ten standard deviations of the noisiest sensor.
constexpr float tolerance_hz = 0.03F;

// A step between samples is above those of local switching, which are 0.03 Hz and 0.01 pu at most.
// It is a phase jump of 0.5 degrees, which an import of about 2% of an island's load causes.
constexpr float min_step_hz = 0.05F;
constexpr float min_step_pu = 0.02F;

/// With that import, an island's frequency has left the tolerance well within this time.
constexpr Duration max_separation_time = 2s;

/// Longer than the half period of the slowest swing, in which a difference passes through 0.
constexpr Duration min_agreement_time = 1s;

/// Two buses of one island differ by their swing, and by the fall in one sample.
constexpr float island_tolerance_hz = 0.1F;

/// No stable swing moves a bus this far against the median one.
constexpr double max_slip_cycles = 0.5;

}  // namespace

IslandDetector::IslandDetector(const Grid& grid, const SystemOptions& options)
    : grid_(grid),
      nominal_hz_(options.nominal_hz),
      min_normal_deviation_hz_((options.minimum_hz - options.nominal_hz) / 2),
      states_(grid.substations.size()) {}

std::optional<IslandDetector::Reading> IslandDetector::read_substation(
    GridTime now, std::span<const ServedFeeder> feeders) const {
  boost::container::small_vector<float, 64> frequencies_hz;
  boost::container::small_vector<float, 64> voltages_pu;
  for (const ServedFeeder& feeder : feeders) {
    const Report& report = feeder.report;
    if (feeder.has_reported_since(now - max_report_age) && report.protection.is_sample_valid &&
        std::isfinite(report.frequency_hz + report.voltage_pu)) {
      frequencies_hz.push_back(report.frequency_hz);
      voltages_pu.push_back(report.voltage_pu);
    }
  }
  if (frequencies_hz.empty()) {
    return std::nullopt;
  }
  // The upper median of two sensors is low only if both are.
  return Reading{
      static_cast<float>(select_median<float>({frequencies_hz.data(), frequencies_hz.size()}) -
                         nominal_hz_),
      select_median<float>({voltages_pu.data(), voltages_pu.size()})};
}

IslandDetector::Synchronism IslandDetector::advance_synchronism(GridTime now,
                                                                const SubstationState& state) {
  if (state.difference_time < now - min_agreement_time) {
    return Synchronism::synchronous;
  }
  if (state.synchronism != Synchronism::synchronous) {
    return state.synchronism;
  }
  return state.step_time > now - max_separation_time ? Synchronism::separated
                                                     : Synchronism::sensor_drift;
}

void IslandDetector::read_reports(GridTime now, Shard& shard) {
  if (!timer_.poll_expiry(now)) {
    return;
  }
  // A split may have happened while nothing was read.
  const bool has_gap = std::exchange(read_time_, now) < now - max_report_age;
  std::vector<float> deviations_hz;
  for (const SubstationId substation : shard.get_substations()) {
    SubstationState& state = states_[to_index(substation)];
    const std::optional<Reading> reading = read_substation(now, shard.get_feeders(substation));
    const std::optional<Reading> previous = std::exchange(state.reading, reading);
    if (!reading) {
      continue;
    }
    deviations_hz.push_back(reading->deviation_hz);
    if (has_gap || !previous ||
        std::abs(reading->deviation_hz - previous->deviation_hz) > min_step_hz ||
        std::abs(reading->voltage_pu - previous->voltage_pu) > min_step_pu) {
      state.step_time = now;
    }
  }
  const float median_hz = deviations_hz.empty() ? 0 : select_median<float>(deviations_hz);
  std::vector<std::pair<float, SubstationId>> low_readings;
  int slipped_count = 0;
  for (const SubstationId substation : shard.get_substations()) {
    SubstationState& state = states_[to_index(substation)];
    if (!state.reading) {
      continue;
    }
    if (std::abs(state.reading->deviation_hz - median_hz) > tolerance_hz) {
      state.difference_time = now;
    }
    state.synchronism = advance_synchronism(now, state);
    state.slip_cycles = state.synchronism == Synchronism::separated
                            ? state.slip_cycles + (state.reading->deviation_hz - median_hz) *
                                                      to_seconds(sample_period)
                            : 0;
    slipped_count += std::abs(state.slip_cycles) > max_slip_cycles ? 1 : 0;
    if (state.reading->deviation_hz < min_normal_deviation_hz_) {
      low_readings.emplace_back(state.reading->deviation_hz, substation);
    }
  }
  // One substation alone may have a failed PMU.
  is_split_ = slipped_count >= 2;
  confirm_low_readings(std::move(low_readings));
}

void IslandDetector::confirm_low_readings(std::vector<std::pair<float, SubstationId>> readings) {
  std::ranges::sort(readings);
  const auto agrees_with_next = [&](std::size_t index) {
    return index + 1 < readings.size() &&
           readings[index + 1].first - readings[index].first < island_tolerance_hz;
  };
  low_readings_.clear();
  for (std::size_t index = 0; index < readings.size(); ++index) {
    if (states_[to_index(readings[index].second)].synchronism != Synchronism::sensor_drift ||
        agrees_with_next(index) || (index > 0 && agrees_with_next(index - 1))) {
      low_readings_.push_back(readings[index]);
    }
  }
}

std::shared_ptr<const wire::Message> IslandDetector::annotate_summary(
    const wire::Message& message) const {
  auto copy = std::make_shared<wire::Message>(message);
  wire::IncidentSummary& summary = *copy->mutable_incident_summary();
  if (is_split_) {
    summary.set_is_split(true);
    return copy;
  }
  for (const auto& [deviation_hz, substation] : low_readings_) {
    summary.add_separated_substations(to_index(grid_[substation].feeders.front()));
    summary.add_separated_deviations_hz(deviation_hz);
  }
  // A list that does not fit must not block a stage either.
  if (copy->ByteSizeLong() > max_message_size) {
    summary.clear_separated_substations();
    summary.clear_separated_deviations_hz();
    summary.set_deviation_hz(low_readings_.front().first);
  }
  return copy;
}

void IslandDetector::annotate_summaries(std::span<OutgoingMessage> messages) const {
  if (low_readings_.empty() && !is_split_) {
    return;
  }
  // The messages of one broadcast are consecutive, and must keep sharing their content.
  std::shared_ptr<const wire::Message> original;
  std::shared_ptr<const wire::Message> annotated;
  for (auto& [destination, message] : messages) {
    if (message->has_incident_summary() && message->incident_summary().islands().empty() &&
        (is_split_ || message->incident_summary().deviation_hz() >= min_normal_deviation_hz_)) {
      if (message != original) {
        original = message;
        annotated = annotate_summary(*message);
      }
      message = annotated;
    }
  }
}

}  // namespace zomara
