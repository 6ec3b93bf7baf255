#include <algorithm>
#include <array>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/switching/restore.hpp"

namespace zomara::api {
namespace {

/// Indexed by `wire::ProgramStatus`.
constexpr std::array<std::string_view, 5> program_status_names = {"none", "running", "completed",
                                                                  "stopped", "aborted"};

Json encode_program(const Grid& grid, const wire::SwitchingProgram& program) {
  if (program.status() == wire::PROGRAM_NONE) {
    return {};
  }
  const auto get_name = [&](const auto& target) { return grid.feeders[target.feeder()].name; };
  return {{"status", program_status_names.at(program.status())},
          {"stop_reason", encode_if(!program.stop_reason().empty(), program.stop_reason())},
          {"operator", program.operator_name()},
          {"started_s", encode_time(program.started_ns())},
          {"requested_mw", encode_if(program.has_requested_mw(), program.requested_mw())},
          {"switched_mw", round_value(program.switched_mw())},
          {"switched_count", program.switched_count()},
          {"step_feeders", encode_array(program.step().targets(), get_name)},
          {"failed_feeders", encode_feeders(grid, program.failed_feeders())}};
}

}  // namespace

HttpResponse get_restore(const ApiRequest& request) {
  request.get_synchronized_state();
  const Grid& grid = request.grid;
  const SwitchingContext& context = request.get_summary().context;
  const wire::SwitchingState& state = request.coordinator.get_switching_state();
  const std::vector<OpenFeeder> feeders = list_open_feeders(context, state);
  Json page = encode_page(request, feeders.size(), [&](std::size_t index) -> Json {
    const FeederId feeder = feeders[index].feeder;
    return {{"feeder", grid[feeder].name},
            {"substation", grid[grid[feeder].substation].name},
            {"tariff", grid[feeder].tariff},
            {"customer_count", grid[feeder].customer_count},
            {"load_mw", round_value(context[feeder].load_mw)},
            {"cause", get_cause_name(context[feeder].cause)},
            {"exclusion", restore_exclusion_names[to_index(feeders[index].exclusion)]}};
  });
  const auto next = std::find_if(feeders.begin(), feeders.end(), [](const OpenFeeder& feeder) {
    return feeder.exclusion == RestoreExclusion::none;
  });
  const double next_load_mw = next == feeders.end() ? 0 : context[next->feeder].load_mw;
  page["interlocks"] = encode_array(check_restore_interlocks(context, state, next_load_mw),
                                    [&](const Interlock& interlock) -> Json {
                                      return {{"name", interlock.name},
                                              {"is_satisfied", interlock.is_satisfied},
                                              {"message", interlock.message},
                                              {"feeders", encode_feeders(grid, interlock.feeders)}};
                                    });
  page["steady_duration_s"] = round_value(to_seconds(get_steady_duration(context)));
  page["required_steady_duration_s"] = to_seconds(steady_hold_time);
  page["headroom_mw"] = round_value(get_headroom_mw(context, state));
  page["spinning_reserve_mw"] = round_value(get_spinning_reserve_mw(context));
  page["restore"] = encode_program(grid, state.restore());
  page["manual_shed"] = encode_program(grid, state.manual_shed());
  return make_json_response(page);
}

HttpResponse list_tags(const ApiRequest& request) {
  request.get_synchronized_state();
  const auto encode_tag = [&](const wire::DoNotCloseTag& tag) -> Json {
    return {{"feeder", request.grid.feeders[tag.feeder()].name},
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
