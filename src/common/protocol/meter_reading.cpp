#include "common/protocol/meter_reading.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/unit_sample.hpp"

namespace zomara {
namespace {

/// As for a relay's report: the error of the receiver's estimate of the sample clock.
constexpr Duration max_clock_lead = 200ms;
/// Unit telemetry, which is a second late and comes once a second, is never older.
constexpr Duration max_reading_age = 2s;

}  // namespace

bool is_valid_reading(const Grid& grid, GridTime now, NodeId sender,
                      const wire::MeterReading& reading) {
  if (sender.role != Role::meter || sender.index >= grid.units.size()) {
    return false;
  }
  // Indexes are compared, because the time of an arbitrary index overflows.
  const std::int64_t lead_count = max_clock_lead / sample_period;
  const std::int64_t now_index = now.time_since_epoch() / sample_period;
  if (reading.sample_index() > now_index + lead_count ||
      reading.sample_index() < now_index - max_reading_age / sample_period) {
    return false;
  }
  const auto is_out_of_range = [max_mva = get_max_terminal_mva(grid.units[sender.index])](
                                   float value) { return std::abs(value) > max_mva; };
  return std::isfinite(reading.offset_mw() + reading.energy_mwh()) &&
         !is_out_of_range(reading.offset_mw()) && !reading.output_mw().empty() &&
         reading.output_mw_size() <= meter_history_length &&
         reading.output_mvar_size() == reading.output_mw_size() &&
         std::ranges::none_of(reading.output_mw(), is_out_of_range) &&
         std::ranges::none_of(reading.output_mvar(), is_out_of_range);
}

void merge_range(const wire::MeterRange& range, wire::MeterRange& merged) {
  if (!has_reading(merged)) {
    merged = range;
    return;
  }
  merged.set_was_online(merged.was_online() || range.was_online());
  merged.set_was_offline(merged.was_offline() || range.was_offline());
  merged.set_min_mw(std::min(merged.min_mw(), range.min_mw()));
  merged.set_max_mw(std::max(merged.max_mw(), range.max_mw()));
  merged.set_min_mvar(std::min(merged.min_mvar(), range.min_mvar()));
  merged.set_max_mvar(std::max(merged.max_mvar(), range.max_mvar()));
  if (std::abs(range.offset_mw()) > std::abs(merged.offset_mw())) {
    merged.set_offset_mw(range.offset_mw());
  }
  if (range.has_energy_mwh() &&
      !(merged.has_energy_mwh() && merged.energy_mwh() < range.energy_mwh())) {
    merged.set_energy_mwh(range.energy_mwh());
  }
  merged.set_has_trip_command(merged.has_trip_command() || range.has_trip_command());
}

}  // namespace zomara
