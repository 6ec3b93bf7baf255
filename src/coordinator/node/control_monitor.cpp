#include "coordinator/node/control_monitor.hpp"

#include <numeric>

#include <fmt/format.h>

#include "common/core/battery.hpp"
#include "common/protocol/meter_reading.hpp"
#include "coordinator/node/server_monitor.hpp"

namespace zomara {

bool is_unit_armed(const Grid& grid, const SystemOptions& options, const stored::Settings& settings,
                   UnitId unit) {
  const auto is_listed = [unit](const auto& units) {
    return std::ranges::binary_search(units, to_index(unit));
  };
  return grid[unit].control != UnitControl::none && options.scheme == Scheme::adaptive &&
         (options.start_in_shadow ? is_listed(settings.armed_units())
                                  : !is_listed(settings.disarmed_units()));
}

void ControlMonitor::add_summary(const wire::MeterSummary& summary) {
  const GridTime time(std::max<std::int64_t>(summary.interval_index(), 0) * meter_summary_period);
  for (const wire::MeterRange& range : summary.ranges()) {
    if (range.unit() >= grid_->units.size() ||
        grid_->units[range.unit()].control == UnitControl::none) {
      continue;
    }
    const Unit& unit = grid_->units[range.unit()];
    auto& [state, base_mw] = records_[UnitId{range.unit()}];
    if (time <= state.time) {
      continue;
    }
    const double output_mw = std::midpoint(range.min_mw(), range.max_mw());
    if (!base_mw || (range.offset_mw() == 0 && state.offset_mw == 0 && !range.has_trip_command())) {
      base_mw = output_mw - range.offset_mw();
    }
    state = {.time = time,
             .is_online = !range.was_offline(),
             .output_mw = output_mw,
             .offset_mw = range.offset_mw(),
             .delivered_mw = output_mw - *base_mw,
             .has_trip_command = range.has_trip_command()};
    if (range.has_energy_mwh()) {
      state.energy_mwh = range.energy_mwh();
    }
    if (state.is_online && unit.control == UnitControl::relief) {
      state.headroom_mw = compute_battery_headroom_mw(unit, output_mw, range.energy_mwh());
    }
  }
}

std::optional<ControlState> ControlMonitor::find_state(GridTime now, UnitId unit) const {
  const auto record = records_.find(unit);
  if (record == records_.end() ||
      now - record->second.state.time > meter_summary_period + ServerMonitor::silence_timeout) {
    return std::nullopt;
  }
  return record->second.state;
}

void ControlMonitor::set_header_fields(GridTime now, const SystemOptions& options,
                                       const stored::Settings& settings,
                                       wire::TableHeader& header) const {
  double battery_mw = 0;
  for (std::uint32_t index = 0; index < grid_->units.size(); ++index) {
    if (is_unit_armed(*grid_, options, settings, UnitId{index})) {
      header.add_armed_units(index);
      battery_mw += find_state(now, UnitId{index}).value_or(ControlState{}).headroom_mw;
    }
  }
  header.set_battery_mw(static_cast<float>(battery_mw));
}

std::vector<stored::UnitAction> ControlMonitor::list_actions() const {
  std::vector<stored::UnitAction> actions;
  for (const auto& [unit, record] : records_) {
    const ControlState& state = record.state;
    stored::UnitAction& action = actions.emplace_back();
    action.set_unit(to_index(unit));
    action.set_offset_mw(static_cast<float>(state.offset_mw));
    action.set_delivered_mw(static_cast<float>(state.delivered_mw));
    action.set_is_trip(state.has_trip_command);
    action.set_measured_ns(to_nanoseconds(state.time));
  }
  return actions;
}

void ControlMonitor::add_alarms(GridTime now, std::vector<Alarm>& alarms) const {
  Alarm alarm{"unit_commanded", AlarmSeverity::warning};
  std::vector<std::string> descriptions;
  for (const auto& [unit, record] : records_) {
    const ControlState state = find_state(now, unit).value_or(ControlState{});
    if (state.has_trip_command || state.offset_mw != 0) {
      alarm.nodes.insert((*grid_)[unit].name);
      descriptions.push_back(fmt::format("{} ({})", (*grid_)[unit].name,
                                         state.has_trip_command ? "trip"
                                         : state.offset_mw > 0  ? "relief"
                                                                : "runback"));
    }
  }
  constexpr std::size_t max_named_count = 8;
  if (descriptions.size() > max_named_count) {
    descriptions.resize(max_named_count);
    descriptions.emplace_back("others");
  }
  if (!descriptions.empty()) {
    alarm.message = fmt::format("Units under Zomara's command: {}.", fmt::join(descriptions, ", "));
    alarms.push_back(std::move(alarm));
  }
}

}  // namespace zomara
