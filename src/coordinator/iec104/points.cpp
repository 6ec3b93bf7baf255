#include "coordinator/iec104/points.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/input/csv_cell.hpp"

namespace zomara::iec104 {
namespace {

/// The index determines the address, so append new alarms and never remove one.
constexpr auto alarm_ids = std::to_array<std::string_view>({"load_shed",
                                                            "frequency_abnormal",
                                                            "grid_deenergized",
                                                            "nominal_frequency_wrong",
                                                            "largest_unit_uncovered",
                                                            "table_stale",
                                                            "fault_budget_exceeded",
                                                            "store_degraded",
                                                            "store_full",
                                                            "store_unusable",
                                                            "store_rolled_back",
                                                            "records_full",
                                                            "breaker_counter_reset",
                                                            "breaker_stuck",
                                                            "breaker_unknown",
                                                            "log_incomplete",
                                                            "load_implausible",
                                                            "model_unsolved",
                                                            "relay_unreachable",
                                                            "relay_fallback",
                                                            "relay_sensor",
                                                            "relay_disk",
                                                            "supervisor_down",
                                                            "meter_silent",
                                                            "meter_disagrees",
                                                            "telemetry_stale",
                                                            "records_nearly_full",
                                                            "store_unreachable",
                                                            "coordinator_down",
                                                            "bus_down",
                                                            "device_gateway_down",
                                                            "restore_stopped",
                                                            "shadow_mode",
                                                            "stream_fault",
                                                            "breaker_device_fault",
                                                            "device_host_fault",
                                                            "grid_split",
                                                            "substations_dead",
                                                            "unit_commanded",
                                                            "rotating_outage_halted",
                                                            "webhook_failing",
                                                            "shed_stopped",
                                                            "open_dead_stopped"});

enum class Scope : std::uint8_t { system, alarm, concentrator, unit, line, feeder };

struct SignalDefinition {
  std::string_view name;
  std::uint32_t first_address;
  Scope scope;
  TypeId type;
  std::string_view description;
  float deadband = 0;
};

constexpr TypeId measured = TypeId::measured_value;
constexpr TypeId single = TypeId::single_point;
constexpr TypeId command = TypeId::single_command;

/// By `Signal`.
constexpr std::array<SignalDefinition, signal_count> definitions = {{
    {"frequency_hz", 1, Scope::system, measured, "Mean frequency", 0.005F},
    {"armed_mw", 2, Scope::system, measured, "Load that the table arms", 0.1F},
    {"connected_mw", 3, Scope::system, measured, "Load of the closed feeders", 0.1F},
    {"shed_mw", 4, Scope::system, measured, "Load that the open feeders carried", 0.01F},
    {"shed_customer_count", 5, Scope::system, measured, "Customers on open feeders"},
    {"open_count", 6, Scope::system, measured, "Breakers that are read as open"},
    {"unknown_count", 7, Scope::system, measured, "Breakers that no reachable relay reads"},
    {"armed_relay_count", 8, Scope::system, measured, "Armed relays outside shadow mode"},
    {"uncovered_unit_count", 9, Scope::system, measured, "Online units whose trip is not covered"},
    {"critical_alarm_count", 10, Scope::system, measured, "Active critical alarms"},
    {"alarm_count", 11, Scope::system, measured, "Active alarms"},
    {"unacknowledged_alarm_count", 12, Scope::system, measured, "Active or cleared ones"},
    {"command_status", 13, Scope::system, measured, "HTTP status of this master's last command"},
    {"telemetry_status", 14, Scope::system, measured, "HTTP status of this master's last scan"},
    {"is_synchronized", 101, Scope::system, single, "ON: this coordinator follows the store"},
    {"has_view", 102, Scope::system, single, "ON: this coordinator hears most concentrators"},
    {"is_leader", 103, Scope::system, single, "ON: this coordinator leads"},
    {"is_log_complete", 104, Scope::system, single, "ON: the event log is confirmed complete"},
    {"is_restoring", 105, Scope::system, single, "ON: a restore is running"},
    {"is_shedding", 106, Scope::system, single, "ON: a manual shed is running"},
    {"alarm", 201, Scope::alarm, single, "ON: active"},
    {"concentrator_unreachable", 401, Scope::concentrator, single, "ON: alarm active"},
    {"unit_tripped", 10'001, Scope::unit, single, "ON: alarm active"},
    {"unit_is_covered", 11'001, Scope::unit, single, "ON: its trip is covered"},
    {"unit_shed_mw", 12'001, Scope::unit, measured, "What its trip would shed", 0.1F},
    {"unit_nadir_hz", 13'001, Scope::unit, measured, "The nadir after its trip", 0.01F},
    {"feeder_position", 1'000'001, Scope::feeder, TypeId::double_point, "OFF: open; ON: closed"},
    {"feeder_is_armed", 2'000'001, Scope::feeder, single, "ON: the table arms it"},
    {"feeder_load_mw", 3'000'001, Scope::feeder, measured, "Load; 0 while open", 0.05F},
    {"shed", 1'001, Scope::system, TypeId::set_point, "Shed this many MW"},
    {"restore", 1'002, Scope::system, TypeId::set_point, "Restore this many MW"},
    {"restore_all", 1'003, Scope::system, command, "ON: restore every shed feeder"},
    {"abort", 1'004, Scope::system, command, "ON: end the restore or manual shed"},
    {"acknowledge_alarm", 1'201, Scope::alarm, command, "ON: acknowledge"},
    {"acknowledge_concentrator_unreachable", 1'401, Scope::concentrator, command,
     "ON: acknowledge"},
    {"acknowledge_unit_tripped", 14'001, Scope::unit, command, "ON: acknowledge"},
    {"restore_feeder", 4'000'001, Scope::feeder, TypeId::double_command, "ON: restore it"},
    {"unit_is_online", 20'001, Scope::unit, command, "ON: online"},
    {"unit_output_mw", 21'001, Scope::unit, TypeId::set_point, "Positive for generation"},
    {"line_is_open", 100'001, Scope::line, command, "ON: open"},
}};
static_assert(max_unit_count < 1'000 && max_line_count < 900'000 && max_feeder_count < 1'000'000,
              "each signal's addresses must end before the next signal's");

const SignalDefinition& get_definition(Signal signal) { return definitions[to_index(signal)]; }

bool is_alarm(Signal signal) { return signal >= Signal::alarm && signal <= Signal::unit_alarm; }

std::optional<TypeId> find_event_type(Signal signal) {
  if (signal == Signal::feeder_position) {
    return TypeId::timed_double_point;
  }
  return is_alarm(signal) ? std::optional(TypeId::timed_single_point) : std::nullopt;
}

std::string_view get_mnemonic(TypeId type) {
  static const std::map<TypeId, std::string_view> mnemonics = {
      {TypeId::single_point, "M_SP_NA_1"},       {TypeId::double_point, "M_DP_NA_1"},
      {TypeId::measured_value, "M_ME_NC_1"},     {TypeId::timed_single_point, "M_SP_TB_1"},
      {TypeId::timed_double_point, "M_DP_TB_1"}, {TypeId::single_command, "C_SC_NA_1"},
      {TypeId::double_command, "C_DC_NA_1"},     {TypeId::set_point, "C_SE_NC_1"}};
  return mnemonics.at(type);
}

std::string get_subject_name(const Grid& grid, const Point& point) {
  switch (get_definition(point.signal).scope) {
    case Scope::alarm:
      return std::string(alarm_ids[point.subject]);
    case Scope::concentrator:
      return to_string(NodeId{Role::concentrator, point.subject});
    case Scope::unit:
      return grid.units[point.subject].name;
    case Scope::line:
      return grid.lines[point.subject].name;
    case Scope::feeder:
      return grid.feeders[point.subject].name;
    default:
      return {};
  }
}

}  // namespace

PointList::PointList(const Grid& grid, std::size_t concentrator_count) : grid_(grid) {
  // By `Scope`.
  const std::array<std::size_t, 6> subject_counts = {1,
                                                     alarm_ids.size(),
                                                     concentrator_count,
                                                     grid.units.size(),
                                                     grid.lines.size(),
                                                     grid.feeders.size()};
  for (std::size_t index = 0; index < signal_count; ++index) {
    const auto signal = to_id<Signal>(index);
    const SignalDefinition& definition = definitions[index];
    for (std::uint32_t subject = 0; subject < subject_counts[to_index(definition.scope)];
         ++subject) {
      points_.push_back({signal, subject, definition.first_address + subject, definition.type,
                         definition.deadband, find_event_type(signal)});
      if (is_alarm(signal)) {
        alarm_indexes_[get_alarm_id(points_.back())] = points_.size() - 1;
      }
    }
    first_indexes_[index + 1] = points_.size();
  }
}

std::optional<std::size_t> PointList::find_address(std::uint32_t address) const {
  for (std::size_t index = 0; index < signal_count; ++index) {
    const std::uint32_t subject = address - definitions[index].first_address;
    if (subject < first_indexes_[index + 1] - first_indexes_[index]) {
      return first_indexes_[index] + subject;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> PointList::find_alarm(std::string_view alarm_id) const {
  const auto match = alarm_indexes_.find(alarm_id);
  return match == alarm_indexes_.end() ? std::nullopt : std::optional(match->second);
}

std::string PointList::get_alarm_id(const Point& point) {
  switch (get_definition(point.signal).scope) {
    case Scope::concentrator:
      return fmt::format("concentrator_{}_unreachable", point.subject);
    case Scope::unit:
      return fmt::format("unit_{}_tripped", point.subject);
    default:
      return std::string(alarm_ids.at(point.subject));
  }
}

std::string PointList::format_csv(std::uint16_t common_address) const {
  std::vector<Point> points = points_;
  std::ranges::sort(points, {}, &Point::address);
  std::string text =
      "common_address,ioa,use,type_id,type,event_type,signal,subject,substation,deadband,"
      "description\r\n";
  for (const Point& point : points) {
    const SignalDefinition& definition = get_definition(point.signal);
    const std::string_view control_use = is_telemetry(point.signal) ? "telemetry" : "command";
    const bool is_feeder = definition.scope == Scope::feeder;
    text += fmt::format(
        "{},{},{},{},{},{},{},{},{},{},{}\r\n", common_address, point.address,
        is_monitored(point.signal) ? "monitor" : control_use, to_index(point.type),
        get_mnemonic(point.type), point.event_type ? get_mnemonic(*point.event_type) : "",
        definition.name, quote_spreadsheet_text(get_subject_name(grid_, point)),
        quote_spreadsheet_text(is_feeder ? grid_[grid_.feeders[point.subject].substation].name
                                         : ""),
        point.type == measured ? fmt::format("{}", point.deadband) : "",
        quote_csv_cell(std::string(definition.description)));
  }
  return text;
}

}  // namespace zomara::iec104
