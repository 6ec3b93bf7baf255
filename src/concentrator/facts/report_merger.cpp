#include "concentrator/facts/report_merger.hpp"

#include <bit>

#include "concentrator/facts/breaker_mask.hpp"

namespace zomara {
namespace {

/// A frame on the slowest link has fewer samples than this.
constexpr std::size_t entry_count = 16;

/// Above this a phasor's angle is still measured.
constexpr double min_angle_voltage_pu = 0.1;

/// A phase jump of 90 degrees in one sample reads as this share of the nominal frequency.
constexpr double max_jump_share = 0.25;

/// A larger deviation is a phase jump if the voltage has dipped, and otherwise a sensor's error.
constexpr double max_deviation_share = 0.05;
constexpr double max_jump_voltage_pu = 0.95;

/// A larger multiple of a feeder's peak is a failed channel, unless a coordinator confirms it.
constexpr double max_peak_ratio = 2.5;

/// This host's clock may be behind the relays' by this much.
constexpr Duration max_clock_lag = 60ms;

float select_middle_value(std::vector<float>& values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

}  // namespace

ReportMerger::ReportMerger(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      options_(options),
      corrections_(grid.feeders.size()),
      entries_(grid.substations.size()) {}

/// A relay blocks the samples of a fault and of a large phase jump, but the flows need their
/// angles.
bool ReportMerger::has_usable_phasor(const Report& report) const {
  const double deviation_share = std::abs(report.frequency_hz / options_.nominal_hz - 1);
  const double max_voltage_pu =
      deviation_share > max_deviation_share ? max_jump_voltage_pu : options_.undervoltage_pu;
  return report.protection.is_sample_valid ||
         (report.voltage_pu > min_angle_voltage_pu && report.voltage_pu < max_voltage_pu &&
          deviation_share < max_jump_share);
}

void ReportMerger::add_report(const Report& report, bool has_sensor_alarm, float bus_voltage_pu) {
  const Feeder& feeder = (*grid_)[report.feeder];
  const SampleIndex index = to_sample_index(report.sample_time);
  std::vector<Entry>& entries = entries_[to_index(feeder.substation)];
  entries.resize(entry_count);
  Entry& entry = entries[index % entry_count];
  if (index < entry.index) {
    return;
  }
  wire::SubstationReading& masks = entry.masks;
  if (std::exchange(entry.index, index) != index) {
    masks.Clear();
    masks.set_substation(to_index(feeder.substation));
    masks.set_sample_index(index);
    entry.deviations_hz.clear();
    entry.voltages_pu.clear();
    entry.loads_mw.resize((*grid_)[feeder.substation].feeders.size());
  }
  if (!std::exchange(entry.has_changed, true)) {
    changed_entries_.push_back(&entry);
  }
  const ProtectionStatus& status = report.protection;
  const std::uint64_t own_breaker = std::uint64_t{1} << feeder.breaker_index;
  masks.set_reporters(masks.reporters() | own_breaker);
  masks.set_open_breakers(masks.open_breakers() | status.open_breakers);
  // With no backup trip a report has no masks, and only its readiness describes its breaker.
  const bool is_connected = status.is_connected || status.readiness == Readiness::connected;
  const bool is_ready =
      status.readiness == Readiness::ready || status.readiness == Readiness::connected;
  const std::uint64_t operable_breakers = status.operable_breakers | (is_ready ? own_breaker : 0);
  masks.set_operable_breakers(masks.operable_breakers() | operable_breakers);
  masks.set_commanded_breakers(masks.commanded_breakers() | status.commanded_breakers |
                               (status.readiness == Readiness::opening ? own_breaker : 0));
  if (is_connected) {
    masks.set_connected_breakers(masks.connected_breakers() | operable_breakers);
  }
  if (status.readiness == Readiness::switched) {
    masks.set_switched_breakers(masks.switched_breakers() | own_breaker);
  }
  const bool is_usable = has_usable_phasor(report) && !has_sensor_alarm;
  const bool has_load =
      is_usable && report.load_mw != 0 &&
      std::abs(report.sampled_load_mw) <= max_peak_ratio * std::abs(feeder.peak_mw);
  entry.loads_mw[feeder.breaker_index] = has_load ? report.sampled_load_mw : std::nanf("");
  if (is_usable) {
    entry.deviations_hz.push_back(report.frequency_hz - options_.nominal_hz);
    entry.voltages_pu.push_back(
        corrections_[to_index(report.feeder)].correct_reading(report.voltage_pu, bus_voltage_pu));
  }
}

std::vector<wire::SubstationReading> ReportMerger::take_changed_readings() {
  std::ranges::stable_sort(changed_entries_, {}, &Entry::index);
  std::vector<wire::SubstationReading> readings;
  readings.reserve(changed_entries_.size());
  for (Entry* entry : changed_entries_) {
    entry->has_changed = false;
    wire::SubstationReading& reading = readings.emplace_back(entry->masks);
    const bool has_majority =
        2 * std::ssize(entry->deviations_hz) > std::popcount(reading.reporters());
    reading.set_deviation_hz(has_majority ? select_middle_value(entry->deviations_hz) : NAN);
    reading.set_voltage_pu(has_majority ? select_middle_value(entry->voltages_pu) : NAN);
    for (std::size_t breaker = 0; breaker < entry->loads_mw.size(); ++breaker) {
      if (has_breaker(reading.reporters(), breaker)) {
        reading.add_loads_mw(entry->loads_mw[breaker]);
      }
    }
  }
  changed_entries_.clear();
  return readings;
}

bool is_valid_reading(const wire::SubstationReading& reading, const Grid& grid, GridTime now) {
  const auto is_plausible = [](float value) { return !(std::abs(value) > 1e5F); };
  return reading.substation() < grid.substations.size() && reading.sample_index() >= 0 &&
         reading.sample_index() <= to_sample_index(now + max_clock_lag) &&
         reading.reporters() != 0 &&
         std::popcount(reading.reporters()) == reading.loads_mw_size() &&
         is_plausible(reading.deviation_hz()) && is_plausible(reading.voltage_pu()) &&
         std::ranges::all_of(reading.loads_mw(), is_plausible);
}

}  // namespace zomara
