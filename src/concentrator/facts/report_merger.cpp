#include "concentrator/facts/report_merger.hpp"

#include <bit>

#include "common/core/median.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/relay_watch.hpp"
#include "concentrator/facts/breaker_mask.hpp"

namespace zomara {
namespace {

/// A frame on the slowest link has fewer samples than this.
constexpr std::size_t entry_count = 16;

/// Frequency, voltage and load.
constexpr std::size_t values_per_breaker = 3;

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

float select_middle_value(std::span<float> values) {
  const float upper = select_median(values);
  return (std::ranges::max(values.first((values.size() + 1) / 2)) + upper) / 2;
}

}  // namespace

ReportMerger::ReportMerger(const Grid& grid, const SystemOptions& options)
    : substation_count_(grid.substations.size()),
      options_(options),
      layout_(grid),
      entries_(entry_count * grid.substations.size()),
      values_(entry_count * values_per_breaker * layout_.get_breaker_count()),
      stopped_breakers_(grid.substations.size()) {
  for (const Feeder& feeder : grid.feeders) {
    relays_.push_back({feeder.peak_mw, feeder.substation, feeder.breaker_index, feeder.bus});
  }
}

ReportMerger::Values ReportMerger::get_values(const Entry& entry) {
  const std::size_t count = layout_.get_feeders(entry.substation).size();
  const std::size_t offset = entry.index % entry_count * layout_.get_breaker_count() +
                             layout_.get_offset(entry.substation);
  const std::span<float> values = std::span(values_).subspan(values_per_breaker * offset);
  return {values.first(count), values.subspan(count, count), values.subspan(2 * count, count)};
}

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
  RelayRecord& feeder = relays_[to_index(report.feeder)];
  const SampleIndex index = to_sample_index(report.sample_time);
  const std::uint32_t substation = to_index(feeder.substation);
  Entry& entry = entries_[index % entry_count * substation_count_ + substation];
  if (index < entry.index) {
    return;
  }
  if (index > entry.index) {
    entry = {.index = index, .has_changed = entry.has_changed};
  }
  entry.substation = substation;
  if (!std::exchange(entry.has_changed, true)) {
    changed_entries_.push_back(&entry);
  }
  const ProtectionStatus& status = report.protection;
  const std::uint64_t own_breaker = std::uint64_t{1} << feeder.breaker_index;
  entry.reporters |= own_breaker;
  entry.open_breakers |= status.open_breakers;
  // With no backup trip a report has no masks, and only its readiness describes its breaker.
  const bool is_connected = status.is_connected || status.readiness == Readiness::connected;
  const bool is_ready =
      status.readiness == Readiness::ready || status.readiness == Readiness::connected;
  const std::uint64_t operable_breakers = status.operable_breakers | (is_ready ? own_breaker : 0);
  entry.operable_breakers |= operable_breakers;
  entry.commanded_breakers |=
      status.commanded_breakers | (status.readiness == Readiness::opening ? own_breaker : 0);
  entry.connected_breakers |= is_connected ? operable_breakers : 0;
  entry.switched_breakers |= status.readiness == Readiness::switched ? own_breaker : 0;
  if ((report.alarms & wire::RELAY_ALARM_NEIGHBOUR_STOPPED) != 0) {
    stopped_breakers_[substation] |=
        std::uint64_t{1} << get_watched_breaker(
            feeder.breaker_index, layout_.get_feeders(substation).size(), report.sample_time);
  }
  const bool is_usable = has_usable_phasor(report) && !has_sensor_alarm;
  const bool has_load =
      is_usable && report.load_mw != 0 &&
      std::abs(report.sampled_load_mw) <= max_peak_ratio * std::abs(feeder.peak_mw);
  const Values values = get_values(entry);
  values.loads_mw[feeder.breaker_index] = has_load ? report.sampled_load_mw : std::nanf("");
  if (is_usable && entry.phasor_count < values.deviations_hz.size()) {
    values.deviations_hz[entry.phasor_count] = report.frequency_hz - options_.nominal_hz;
    values.voltages_pu[entry.phasor_count++] =
        feeder.correction.correct_reading(report.voltage_pu, bus_voltage_pu);
  }
}

std::span<const wire::SubstationReading> ReportMerger::take_changed_readings() {
  if (!std::ranges::is_sorted(changed_entries_, {}, &Entry::index)) {
    std::ranges::stable_sort(changed_entries_, {}, &Entry::index);
  }
  readings_.resize(std::max(readings_.size(), changed_entries_.size()));
  std::size_t reading_count = 0;
  for (Entry* entry : changed_entries_) {
    entry->has_changed = false;
    wire::SubstationReading& reading = readings_[reading_count++];
    reading.set_substation(entry->substation);
    reading.set_sample_index(entry->index);
    reading.set_reporters(entry->reporters);
    reading.set_open_breakers(entry->open_breakers);
    reading.set_operable_breakers(entry->operable_breakers);
    reading.set_connected_breakers(entry->connected_breakers);
    reading.set_commanded_breakers(entry->commanded_breakers);
    reading.set_switched_breakers(entry->switched_breakers);
    reading.set_stopped_breakers(std::exchange(stopped_breakers_[entry->substation], 0));
    const Values values = get_values(*entry);
    const int count = entry->phasor_count;
    const bool has_majority = 2 * count > std::popcount(entry->reporters);
    reading.set_deviation_hz(has_majority ? select_middle_value(values.deviations_hz.first(count))
                                          : NAN);
    reading.set_voltage_pu(has_majority ? select_middle_value(values.voltages_pu.first(count))
                                        : NAN);
    reading.clear_loads_mw();
    for (const std::size_t breaker : BreakerRange(entry->reporters, values.loads_mw.size())) {
      reading.add_loads_mw(values.loads_mw[breaker]);
    }
  }
  changed_entries_.clear();
  return std::span(readings_).first(reading_count);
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
