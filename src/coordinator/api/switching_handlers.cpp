#include <algorithm>
#include <array>
#include <map>

#include "common/core/error.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/request_body.hpp"
#include "coordinator/state/replica.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/dead_area.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/island_contexts.hpp"
#include "coordinator/switching/manual_shed.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara::api {
namespace {

/// Indexed by `wire::ProgramStatus`. The API shows a starting or suspended program as running.
constexpr std::array<std::string_view, wire::ProgramStatus_ARRAYSIZE> program_status_names = {
    "none", "running", "completed", "stopped", "aborted", "running", "running"};

Json encode_program(const wire::SwitchingProgram& program, decltype(find_restore_wait)& find_wait,
                    const SwitchingContext& context, const wire::SwitchingState& state) {
  const Grid& grid = *context.grid;
  if (program.status() == wire::PROGRAM_NONE) {
    return {};
  }
  std::vector<std::uint32_t> step_feeders;
  for (const wire::BreakerOrder& order : state.orders()) {
    if (order.program_id() == program.id() && is_in_step(order)) {
      step_feeders.push_back(order.target().feeder());
    }
  }
  const bool is_between_steps = is_running(program) && step_feeders.empty();
  return {{"status", program_status_names.at(program.status())},
          {"stop_reason", encode_if(!program.stop_reason().empty(), program.stop_reason())},
          {"waiting", is_between_steps ? encode_wait(grid, find_wait(context, state)) : Json()},
          {"operator", program.operator_name()},
          {"started_s", encode_time(program.started_ns())},
          {"requested_mw", encode_if(program.has_requested_mw(), program.requested_mw())},
          {"switched_mw", round_value(program.switched_mw())},
          {"switched_count", program.switched_count()},
          {"step_feeders", encode_feeders(grid, step_feeders)},
          {"failed_feeders", encode_feeders(grid, program.failed_feeders())}};
}

Json encode_feeder_load(const SwitchingContext& context, FeederId id) {
  const Grid& grid = *context.grid;
  return {{"feeder", grid[id].name},
          {"substation", grid[grid[id].substation].name},
          {"tariff", grid[id].tariff},
          {"customer_count", grid[id].customer_count},
          {"load_mw", round_value(context[id].load_mw)}};
}

struct LoadTotals {
  std::size_t feeder_count = 0;
  double load_mw = 0;
  long customer_count = 0;

  void add_feeder(const SwitchingContext& context, FeederId feeder) {
    ++feeder_count;
    load_mw += context[feeder].load_mw;
    customer_count += (*context.grid)[feeder].customer_count;
  }
};

/// Returns the totals of each tariff, in the order in which `feeders` reaches them.
Json encode_tariffs(const SwitchingContext& context, const std::vector<FeederId>& feeders) {
  std::vector<std::string_view> names;
  std::map<std::string_view, LoadTotals> totals;
  for (const FeederId feeder : feeders) {
    const std::string_view name = (*context.grid)[feeder].tariff;
    if (!totals.contains(name)) {
      names.push_back(name);
    }
    totals[name].add_feeder(context, feeder);
  }
  return encode_array(names, [&](std::string_view name) -> Json {
    return {{"tariff", name},
            {"feeder_count", totals[name].feeder_count},
            {"load_mw", round_value(totals[name].load_mw)},
            {"customer_count", totals[name].customer_count}};
  });
}

/// Returns the online units for whose loss too little load would stay armed after `shed_mw`.
Json encode_uncovered_units(const ApiRequest& request, double shed_mw) {
  const double armed_mw = sum_armed_mw(request.get_summary().ranking);
  Json names = Json::array();
  for (const UnitCoverage& unit : request.get_summary().coverage) {
    if (armed_mw - shed_mw < min_shed_share * unit.output_mw) {
      names.push_back(request.grid[unit.unit].name);
    }
  }
  return names;
}

bool includes_running_shed(const ManualShedCommand& command, const SwitchingContext& context,
                           wire::SwitchingState state) {
  const std::uint64_t previous_id = state.manual_shed().id();
  if (!start_manual_shed(command, {}, context, state).is_accepted) {
    return false;
  }
  const wire::ShedPlan& plan = state.manual_shed().shed_plan();
  return state.manual_shed().id() == previous_id || plan.deferred_mw() > 0 ||
         !plan.deferred_targets().empty();
}

ManualShedCommand read_previewed_shed(const ApiRequest& request) {
  if (!request.body.empty()) {
    return parse_shed_preview(request);
  }
  const double mw = request.find_decimal("mw").value_or(0);
  if (mw == 0) {
    throw InputError("mw must be given, and be positive");
  }
  return {mw};
}

}  // namespace

Json encode_wait(const Grid& grid, const std::optional<ProgramWait>& wait) {
  if (!wait) {
    return {};
  }
  return {{"reason", wait->reason},
          {"message", wait->message},
          {"feeders", encode_feeders(grid, wait->feeders)}};
}

/// A cut-off coordinator loses its relays before its lease. A leader that keeps the lease for
/// longer executes the shed, so its preview is right however few relays it hears.
void require_reachable_fleet(const ApiRequest& request) {
  const FleetState& fleet = request.coordinator.get_fleet();
  if (!fleet.has_concentrator_majority(request.now.grid, report_timeout / 2) &&
      (!request.coordinator.get_status(request.now).is_leader ||
       fleet.has_concentrator_majority(request.now.grid, report_timeout + lease_duration))) {
    throw ApiError(503, "view_partial",
                   "This coordinator reaches no majority of the concentrators.");
  }
}

HttpResponse get_shed_preview(const ApiRequest& request) {
  const ManualShedCommand command = read_previewed_shed(request);
  request.get_synchronized_state();
  require_reachable_fleet(request);
  const SwitchingContext& context = request.get_summary().context;
  const SwitchingResult result =
      preview_manual_shed(command, context, request.coordinator.get_switching_state());
  const std::vector<FeederId> feeders =
      result.is_accepted ? result.feeders : std::vector<FeederId>();
  LoadTotals shed;
  for (const FeederId feeder : feeders) {
    shed.add_feeder(context, feeder);
  }
  Json page = encode_page(request, feeders.size(), [&](std::size_t index) {
    return encode_feeder_load(context, feeders[index]);
  });
  page["is_acceptable"] = result.is_accepted;
  page["reason"] = encode_if(!result.is_accepted, result.reason);
  page["message"] = result.message;
  page["shed_mw"] = round_value(shed.load_mw);
  page["includes_running_shed"] =
      includes_running_shed(command, context, request.coordinator.get_switching_state());
  page["connected_mw"] = round_value(sum_connected_load_mw(context.ranking, context));
  page["customer_count"] = shed.customer_count;
  page["tariffs"] = encode_tariffs(context, feeders);
  page["uncovered_units"] = encode_uncovered_units(request, shed.load_mw);
  return make_json_response(page);
}

HttpResponse get_restore(const ApiRequest& request) {
  request.get_synchronized_state();
  const Grid& grid = request.grid;
  const SwitchingContext& whole = request.get_summary().context;
  const wire::SwitchingState& state = request.coordinator.get_switching_state();
  const std::string_view island_name = request.get_text("island");
  const std::size_t island_index =
      island_name.empty() ? 0 : whole.islands.get_index(parse_bus(grid, "island", island_name));
  IslandContexts contexts(whole, state);
  const SwitchingContext& context = contexts.get_context(island_index);
  std::vector<OpenFeeder> feeders = list_open_feeders(context, state);
  // A field check can have found a breaker closed since its last reading.
  std::erase_if(feeders, [&](const OpenFeeder& open) {
    return !request.get_summary().positions[to_index(open.feeder)].is_open;
  });
  Json page = encode_page(request, feeders.size(), [&](std::size_t index) -> Json {
    const FeederId feeder = feeders[index].feeder;
    Json item = encode_feeder_load(context, feeder);
    item["cause"] = get_cause_name(feeders[index].exclusion == RestoreExclusion::unobserved
                                       ? wire::CAUSE_UNKNOWN
                                       : context[feeder].cause);
    item["off_since_s"] = encode_off_since(request, feeder);
    item["exclusion"] = restore_exclusion_names[to_index(feeders[index].exclusion)];
    item["is_protected"] = context[feeder].is_blocked && !context[feeder].is_shadowed;
    return item;
  });
  const auto next = std::find_if(feeders.begin(), feeders.end(), [](const OpenFeeder& feeder) {
    return feeder.exclusion == RestoreExclusion::none;
  });
  const double next_load_mw = next == feeders.end() ? 0 : context[next->feeder].load_mw;
  const auto get_substation_name = [&](SubstationId substation) { return grid[substation].name; };
  page["interlocks"] = encode_array(
      check_closing_interlocks(context, state, next_load_mw),
      [&](const Interlock& interlock) -> Json {
        return {{"name", interlock.name},
                {"is_satisfied", interlock.is_satisfied},
                {"message", interlock.message},
                {"substations", encode_array(interlock.substations, get_substation_name)},
                {"feeder_count", interlock.feeders.size()},
                {"feeders", encode_feeders(grid, limit_feeders(request, interlock.feeders))}};
      });
  page["steady_duration_s"] = round_value(to_seconds(get_steady_duration(context)));
  page["required_steady_duration_s"] = to_seconds(steady_hold_time);
  page["unconfirmed_feeders"] = encode_feeders(grid, list_unconfirmed_openings(context, state));
  page["headroom_mw"] = round_value(get_headroom_mw(context, state));
  page["spinning_reserve_mw"] = round_value(get_spinning_reserve_mw(context));
  page["restore"] = encode_program(state.restore(), find_restore_wait, whole, state);
  page["manual_shed"] = encode_program(state.manual_shed(), find_manual_shed_wait, whole, state);
  page["dead_area_opening"] =
      encode_program(state.dead_area_opening(), find_dead_area_wait, whole, state);
  page["island"] = encode_if(whole.islands.is_divided(),
                             grid[whole.islands.islands[island_index].buses.front()].name);
  return make_json_response(page);
}

HttpResponse get_dead_area_preview(const ApiRequest& request) {
  RequestBody body(request);
  const DeadAreaCommand command{body.take_buses("substations", request.grid)};
  body.reject_unknown_keys();
  request.get_synchronized_state();
  require_reachable_fleet(request);
  const SwitchingContext& context = request.get_summary().context;
  const DeadAreaPreview preview = preview_dead_area(command, context);
  const auto encode_group = [&](const std::vector<FeederId>& feeders) -> Json {
    LoadTotals totals;
    for (const FeederId feeder : feeders) {
      totals.add_feeder(context, feeder);
    }
    return {{"feeder_count", totals.feeder_count},
            {"load_mw", round_value(totals.load_mw)},
            {"customer_count", totals.customer_count},
            {"feeders", encode_feeders(request.grid, limit_feeders(request, feeders))}};
  };
  const auto get_bus_name = [&](BusId bus) { return request.grid[bus].name; };
  std::vector<BusId> unconfirmed = preview.buses;
  std::erase_if(unconfirmed,
                [&](BusId bus) { return context.islands.get_island(bus).is_isolated; });
  std::vector<FeederId> unreachable = preview.opened_feeders;
  std::erase_if(unreachable, [&](FeederId feeder) { return context[feeder].is_relay_reachable; });
  const SwitchingResult refusal = preview.refusal.value_or(SwitchingResult());
  return make_json_response({{"is_acceptable", !preview.refusal},
                             {"reason", encode_if(preview.refusal.has_value(), refusal.reason)},
                             {"message", refusal.message},
                             {"substations", encode_array(preview.buses, get_bus_name)},
                             {"unconfirmed_substations", encode_array(unconfirmed, get_bus_name)},
                             {"opened", encode_group(preview.opened_feeders)},
                             {"unreachable", encode_group(unreachable)},
                             {"retained", encode_group(preview.retained_feeders)}});
}

HttpResponse list_tags(const ApiRequest& request) {
  request.get_synchronized_state();
  const auto encode_tag = [&](const wire::DoNotCloseTag& tag) -> Json {
    return {{"id", tag.id()},
            {"feeder", request.grid.feeders[tag.feeder()].name},
            {"operator", tag.operator_name()},
            {"note", tag.note()},
            {"created_s", encode_time(tag.created_ns())}};
  };
  return make_json_response(
      {{"items", encode_array(request.coordinator.get_switching_state().tags(), encode_tag)}});
}

HttpResponse list_field_checks(const ApiRequest& request) {
  request.get_synchronized_state();
  const auto encode_check = [&](const wire::FieldCheck& check) -> Json {
    return {{"substation", request.grid.substations[check.substation()].name},
            {"operator", check.operator_name()},
            {"checked_s", encode_time(check.checked_ns())},
            {"open_feeders", encode_feeders(request.grid, check.open_feeders())}};
  };
  const auto& checks = request.coordinator.get_switching_state().field_checks();
  const SwitchingContext& context = request.get_summary().context;
  Json names = Json::array();
  for (const Substation& substation : request.grid.substations) {
    if (std::ranges::any_of(substation.feeders,
                            [&](FeederId id) { return !context[id].is_known; })) {
      names.push_back(substation.name);
    }
  }
  return make_json_response({{"items", encode_array(checks, encode_check)},
                             {"unreachable_substations", std::move(names)}});
}

}  // namespace zomara::api
