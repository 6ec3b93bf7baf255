#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/island_contexts.hpp"

namespace zomara::api {
namespace {

constexpr Duration default_trace_duration = 10s;

template <typename Value>
Value require_view(std::optional<Value> value) {
  if (!value) {
    throw ApiError(503, "view_stale", "This coordinator has no current data from concentrators.");
  }
  return std::move(*value);
}

std::string_view get_frequency_state(const FrequencyMonitor& frequency, GridTime now) {
  if (!frequency.get_steady_since(now)) {
    return frequency.is_deenergized(now) ? "no_voltage" : "unknown";
  }
  if (frequency.describe_nominal_mismatch()) {
    return "wrong_nominal";
  }
  return frequency.get_last_excursion() >= now - SteadyMonitor::max_sample_gap ? "abnormal"
                                                                               : "steady";
}

Json encode_totals(const FleetTotals& totals) {
  return {{"feeder_count", totals.feeder_count},
          {"reporting_count", totals.reporting_count},
          {"armed_count", totals.armed_count},
          {"shadowed_count", totals.shadowed_count},
          {"open_count", totals.open_count},
          {"unknown_count", totals.unknown_count},
          {"last_known_open_count", totals.last_known_open_count},
          {"last_known_shed_mw", round_value(totals.last_known_shed_mw)},
          {"last_known_s", encode_time(totals.last_known_time.value_or(GridTime()))},
          {"last_read_s", encode_time(totals.last_read_time.value_or(GridTime()))},
          {"connected_mw", round_value(totals.connected_mw)},
          {"last_known_connected_mw", round_value(totals.last_known_connected_mw)},
          {"shed_mw", round_value(totals.shed_mw)},
          {"estimated_shed_count", totals.estimated_shed_count},
          {"shed_customer_count", totals.shed_customer_count},
          {"dead_count", totals.dead_count},
          {"dead_mw", round_value(totals.dead_mw)},
          {"dark_customer_count", totals.dark_customer_count}};
}

std::string_view get_island_state(const GridIsland& island, const SwitchingContext& context) {
  if (island.is_dead || !context.steady_since) {
    return island.is_dead ? "no_voltage" : "unknown";
  }
  return island.last_excursion >= context.now - SteadyMonitor::max_sample_gap ? "abnormal"
                                                                              : "steady";
}

/// `context` is that of the island.
Json encode_island(const ApiRequest& request, std::size_t index, const SwitchingContext& context) {
  const Grid& grid = request.grid;
  const GridIsland& island = context.islands.islands[index];
  const wire::SwitchingState& state = request.coordinator.get_switching_state();
  const bool has_frequency = !island.is_dead && context.steady_since;
  return {{"island", grid[island.buses.front()].name},
          {"is_dead", island.is_dead},
          {"is_isolated", island.is_isolated},
          {"substation_count", island.buses.size()},
          {"substations", encode_array(island.buses, [&](BusId bus) { return grid[bus].name; })},
          {"frequency_hz", encode_if(has_frequency, round_value(context.frequency_hz))},
          {"frequency_state", get_island_state(island, context)},
          {"steady_duration_s", round_value(to_seconds(get_steady_duration(context)))},
          {"units", encode_array(island.units, [&](UnitId unit) { return grid[unit].name; })},
          {"generation_mw", round_value(island.generation_mw)},
          {"online_capacity_mw", round_value(island.online_capacity_mw)},
          {"kinetic_energy_mw_s", round_value(island.kinetic_energy_mw_s)},
          {"spinning_reserve_mw", round_value(get_spinning_reserve_mw(context))},
          {"headroom_mw", round_value(get_headroom_mw(context, state))},
          {"fleet", encode_totals(request.get_summary().islands[index])}};
}

Json encode_table(const stored::TableRecord& record, GridTime now) {
  const wire::TableHeader& header = record.header();
  const wire::OrderHeader& order = get_active_order(header, now);
  return {{"version", order.version()},
          {"measured_s", encode_time(header.measured_ns())},
          {"committed_s", encode_time(record.committed_ns())},
          {"armed_count", record.armed_count()},
          {"silent_count", record.silent_count()},
          {"load_mw", round_value(header.load_mw())},
          {"sheddable_mw", round_value(order.sheddable_mw())},
          {"shadowed_mw", round_value(order.shadowed_mw())},
          {"kinetic_energy_mw_s", round_value(header.kinetic_energy_mw_s())},
          {"inertia_factor", round_value(header.inertia_factor())}};
}

/// Returns when the newest unacknowledged critical alarm or warning was raised, or the epoch.
GridTime find_audible_alarm_time(const std::vector<Alarm>& alarms) {
  GridTime time;
  for (const Alarm& alarm : alarms) {
    if (!alarm.is_acknowledged && alarm.severity != AlarmSeverity::advisory) {
      time = std::max(time, alarm.raised_time);
    }
  }
  return time;
}

Json encode_grid_feeder(const Grid& grid, const Feeder& feeder) {
  return {{"name", feeder.name},
          {"substation", grid[feeder.substation].name},
          {"bus", grid[feeder.bus].name},
          {"peak_mw", round_value(feeder.peak_mw)},
          {"customer_count", feeder.customer_count},
          {"tariff", feeder.tariff},
          {"is_sheddable", feeder.is_sheddable}};
}

}  // namespace

HttpResponse get_view(const ApiRequest& request) {
  const BreakerView view = require_view(request.coordinator.get_fleet().get_view(request.now.grid));
  if (!view.unknown.empty() &&
      !request.coordinator.get_fleet().has_concentrator_majority(request.now.grid)) {
    throw ApiError(503, "view_partial",
                   "This coordinator reaches no majority of the concentrators. /buses shows "
                   "what it can read.");
  }
  return make_json_response(
      {{"time_s", encode_time(request.now.grid)},
       {"as_of_s", encode_time(view.as_of)},
       {"leader", encode_optional(request.coordinator.get_status(request.now).leader_index)},
       {"open", encode_feeders(request.grid, view.open)},
       {"unknown", encode_feeders(request.grid, view.unknown)}});
}

HttpResponse get_status(const ApiRequest& request) {
  const Coordinator& coordinator = request.coordinator;
  const SystemSummary& summary = request.get_summary();
  const CoordinatorStatus status = coordinator.get_status(request.now);
  const stored::TableRecord* table = find_newest_table(coordinator, request.now);
  std::vector<Alarm> alarms = coordinator.get_latched_alarms();
  const std::size_t cleared_alarm_count = std::erase_if(alarms, std::not_fn(&Alarm::is_active));
  const wire::SwitchingState& switching = coordinator.get_switching_state();
  return make_json_response(
      {{"time_s", encode_time(request.now.grid)},
       {"as_of_s", encode_time(summary.view_time.value_or(GridTime()))},
       {"access", account_role_names.at(to_index(request.account.role))},
       {"account", request.account.name},
       {"coordinator", coordinator.get_config().index},
       {"coordinator_urls", request.settings.coordinator_urls},
       {"leader", encode_optional(status.leader_index)},
       {"term", status.term},
       {"is_synchronized", status.is_synchronized},
       {"storage_error", encode_if(!status.storage_error.empty(), status.storage_error)},
       {"frequency_hz",
        encode_if(summary.frequency_hz.has_value(), round_value(summary.frequency_hz.value_or(0)))},
       {"frequency_state",
        get_frequency_state(coordinator.get_frequency_monitor(), summary.context.now)},
       {"steady_duration_s", round_value(to_seconds(summary.steady_duration))},
       {"island_count",
        std::ranges::count(summary.context.islands.islands, false, &GridIsland::is_dead)},
       {"fleet", encode_totals(summary.fleet)},
       {"table", table != nullptr ? encode_table(*table, request.now.grid) : Json()},
       {"log_entry_count", coordinator.get_state().log.get_entries().size()},
       {"is_log_complete", summary.is_log_complete},
       {"is_restoring", switching.restore().status() == wire::PROGRAM_RUNNING},
       {"is_shedding", switching.manual_shed().status() == wire::PROGRAM_RUNNING},
       {"rotating_outage_status", get_outage_status(switching.rotating_outage(), request.now.grid)},
       {"alarm_count", alarms.size()},
       {"audible_alarm_s", encode_time(find_audible_alarm_time(alarms))},
       {"cleared_alarm_count", cleared_alarm_count},
       {"unacknowledged_alarm_count",
        std::count_if(alarms.begin(), alarms.end(),
                      [](const Alarm& alarm) { return !alarm.is_acknowledged; })}});
}

HttpResponse get_grid(const ApiRequest& request) {
  const Grid& grid = request.grid;
  const SystemOptions& options = request.coordinator.get_config().options;
  const auto encode_bus = [](const Bus& bus) -> Json {
    return {{"name", bus.name}, {"x_km", bus.x_km}, {"y_km", bus.y_km}};
  };
  const auto encode_line = [&](const Line& line) -> Json {
    return {{"name", line.name},
            {"from_bus", grid[line.from_bus].name},
            {"to_bus", grid[line.to_bus].name}};
  };
  const auto encode_unit = [&](const Unit& unit) -> Json {
    return {{"name", unit.name},
            {"bus", grid[unit.bus].name},
            {"type", unit.type},
            {"max_mw", unit.max_mw}};
  };
  const auto encode_feeder = [&](const Feeder& feeder) { return encode_grid_feeder(grid, feeder); };
  return make_json_response(
      {{"scheme", scheme_names[to_index(options.scheme)]},
       {"dispatches", encode_array(grid.dispatches, std::mem_fn(&Dispatch::name))},
       {"nominal_hz", options.nominal_hz},
       {"minimum_hz", round_value(options.minimum_hz)},
       {"maximum_hz", round_value(options.maximum_hz)},
       {"steady_minimum_hz", round_value(options.steady_minimum_hz)},
       {"steady_maximum_hz", round_value(options.steady_maximum_hz)},
       {"buses", encode_array(grid.buses, encode_bus)},
       {"lines", encode_array(grid.lines, encode_line)},
       {"units", encode_array(grid.units, encode_unit)},
       {"feeders", encode_array(limit_feeders(request, grid.feeders), encode_feeder)}});
}

HttpResponse list_buses(const ApiRequest& request) {
  const Grid& grid = request.grid;
  const GridTime as_of = require_view(request.get_summary().view_time);
  const std::vector<FleetTotals>& totals = request.get_summary().buses;
  Json items = Json::array();
  for (std::size_t index = 0; index < totals.size(); ++index) {
    const GridIsland& island =
        request.get_summary().context.islands.get_island(to_id<BusId>(index));
    items.push_back({{"bus", grid.buses[index].name},
                     {"island", grid[island.buses.front()].name},
                     {"is_dead", island.is_dead},
                     {"fleet", encode_totals(totals[index])}});
  }
  return make_json_response({{"as_of_s", encode_time(as_of)}, {"items", std::move(items)}});
}

HttpResponse list_islands(const ApiRequest& request) {
  const SystemSummary& summary = request.get_summary();
  const GridTime as_of = require_view(summary.view_time);
  Json page = encode_page(request, summary.islands.size(), [&](std::size_t index) {
    IslandContexts contexts(summary.context, request.coordinator.get_switching_state());
    return encode_island(request, index, contexts.get_context(index));
  });
  page["as_of_s"] = encode_time(as_of);
  return make_json_response(page);
}

HttpResponse get_frequency(const ApiRequest& request) {
  const GridTime since =
      request.find_time("since_s").value_or(request.now.grid - default_trace_duration);
  return make_json_response(encode_trace(request.coordinator.get_frequency_trace(since)));
}

}  // namespace zomara::api
