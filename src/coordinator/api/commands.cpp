#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/request_body.hpp"

namespace zomara::api {
namespace {

constexpr std::size_t max_name_size = 256;
/// The audit entry lists each id.
constexpr std::size_t max_tag_id_count = 100;

OperatorCommand finish_command(RequestBody& body, decltype(OperatorCommand::action) action) {
  OperatorCommand command{
      .request_id = *body.take_text(body.require_key("request_id"), max_request_id_size),
      .action = std::move(action),
      .issue_time = body.take_time("issued_s")};
  if (command.request_id.empty()) {
    throw InputError("request_id must not be empty");
  }
  body.take_text("operator", max_operator_name_size);  // Ignored: the name is the account's.
  body.reject_unknown_keys();
  return command;
}

OperatorCommand finish_change(RequestBody& body, decltype(OperatorCommand::action) action) {
  std::string note = body.take_text("note", max_note_size).value_or("");
  OperatorCommand command = finish_command(body, std::move(action));
  command.note = std::move(note);
  return command;
}

std::optional<double> take_mw(RequestBody& body) {
  const std::optional<double> mw = body.take_number("mw");
  if (mw && *mw <= 0) {
    throw InputError("mw must be positive, got {}", *mw);
  }
  return mw;
}

/// An empty selection is an error, because a restore without "feeders" means every feeder.
std::vector<FeederId> take_selection(RequestBody& body) {
  const auto feeders = body.take_feeders("feeders");
  if (feeders && feeders->empty()) {
    throw InputError("feeders must name at least one feeder");
  }
  return feeders.value_or(std::vector<FeederId>());
}

SettingsChange take_settings_change(RequestBody& body, const Grid& grid) {
  return {.feeders = take_selection(body),
          .continuity_price = body.take_number("continuity_price"),
          .is_protected = body.take_boolean("is_protected"),
          .inhibit_duration_s = body.take_number("inhibit_duration_s"),
          .should_rotate = body.take_boolean("should_rotate").value_or(false),
          .rotation_period_s = body.take_number("rotation_period_s"),
          .reserve_credit = body.take_number("reserve_credit"),
          .should_reset_price = body.take_boolean("should_reset_price").value_or(false),
          .units = body.take_units("units", grid).value_or(std::vector<std::uint32_t>()),
          .is_armed = body.take_boolean("is_armed")};
}

ManualShedCommand take_manual_shed(RequestBody& body, const Grid& grid) {
  ManualShedCommand command{.mw = take_mw(body).value_or(0),
                            .feeders = take_selection(body),
                            .substations = body.take_buses("substations", grid)};
  if (command.mw == 0 && !command.has_selection()) {
    throw InputError("the body needs the key mw, feeders or substations");
  }
  return command;
}

std::optional<std::uint64_t> take_plan_id(RequestBody& body) {
  const std::optional<double> id = body.take_number("plan_id");
  if (id && (*id < 0 || *id > 0x1p53 || *id != std::floor(*id))) {
    throw InputError("plan_id must be the id of a plan, got {}", *id);
  }
  return id ? std::optional(static_cast<std::uint64_t>(*id)) : std::nullopt;
}

OutagePlanCommand take_outage_plan(RequestBody& body, const Grid& grid) {
  body.require_key("mw");
  const std::optional<GridTime> end_time = body.take_time("end_s");
  const std::optional<Duration> duration = body.take_duration("duration_s");
  if (end_time.has_value() == duration.has_value()) {
    throw InputError("the body needs either end_s or duration_s");
  }
  using End = decltype(OutagePlanCommand::end);
  return {.mw = *take_mw(body),
          .start_time = body.take_time("start_s"),
          .end = end_time ? End(*end_time) : End(*duration),
          .slot_duration = *body.take_duration(body.require_key("slot_duration_s")),
          .tariffs = body.take_tariffs("tariffs", grid),
          .substations = body.take_buses("substations", grid),
          .should_replace = body.take_boolean("should_replace").value_or(false),
          .plan_id = take_plan_id(body)};
}

}  // namespace

OperatorCommand parse_acknowledgement(const ApiRequest& request) {
  const std::string_view id = request.get_text("id");
  if (id.size() > max_name_size ||
      !std::all_of(id.begin(), id.end(), [](char byte) { return byte >= ' ' && byte <= '~'; })) {
    throw InputError("an alarm id is at most {} printable ASCII characters", max_name_size);
  }
  RequestBody body(request);
  return finish_command(body, AlarmAcknowledgement{std::string(id)});
}

OperatorCommand parse_settings(const ApiRequest& request) {
  RequestBody body(request);
  return finish_change(body, take_settings_change(body, request.grid));
}

OperatorCommand parse_approval(const ApiRequest& request) {
  RequestBody body(request);
  return finish_change(body, ApprovalCommand{request.find_integer("id").value_or(0),
                                             *body.take_boolean(body.require_key("is_approved"))});
}

SettingsChange parse_preview(const ApiRequest& request) {
  RequestBody body(request);
  SettingsChange change = take_settings_change(body, request.grid);
  body.take_text("note", max_note_size);
  body.reject_unknown_keys();
  return change;
}

OperatorCommand parse_restore(const ApiRequest& request) {
  RequestBody body(request);
  RestoreCommand command{.mw = take_mw(body),
                         .feeders = take_selection(body),
                         .buses = body.take_buses("substations", request.grid)};
  if (const std::optional<std::string> name = body.take_text("island", max_name_size)) {
    command.island_bus = parse_bus(request.grid, "island", *name);
  }
  if (!command.feeders.empty() && (!command.buses.empty() || command.island_bus)) {
    throw InputError("feeders excludes substations and island");
  }
  return finish_command(body, std::move(command));
}

OperatorCommand parse_dead_area(const ApiRequest& request) {
  RequestBody body(request);
  return finish_command(body, DeadAreaCommand{body.take_buses("substations", request.grid)});
}

OperatorCommand parse_manual_shed(const ApiRequest& request) {
  RequestBody body(request);
  ManualShedCommand command = take_manual_shed(body, request.grid);
  command.previewed_feeders = body.take_feeders("previewed_feeders");
  return finish_command(body, std::move(command));
}

ManualShedCommand parse_shed_preview(const ApiRequest& request) {
  RequestBody body(request);
  ManualShedCommand command = take_manual_shed(body, request.grid);
  body.reject_unknown_keys();
  return command;
}

OperatorCommand parse_outage_plan(const ApiRequest& request) {
  RequestBody body(request);
  return finish_command(body, take_outage_plan(body, request.grid));
}

OutagePlanCommand parse_outage_preview(const ApiRequest& request) {
  RequestBody body(request);
  OutagePlanCommand command = take_outage_plan(body, request.grid);
  body.reject_unknown_keys();
  return command;
}

OperatorCommand parse_outage_action(const ApiRequest& request) {
  RequestBody body(request);
  const std::string name = *body.take_text(body.require_key("action"), max_name_size);
  const auto* const match = std::ranges::find(outage_action_names, name);
  if (match == outage_action_names.end()) {
    throw InputError("action must be one of {}, got \"{}\"", fmt::join(outage_action_names, ", "),
                     name);
  }
  return finish_command(
      body, OutageActionCommand{static_cast<OutageAction>(match - outage_action_names.begin()),
                                take_plan_id(body)});
}

OperatorCommand parse_trim(const ApiRequest& request) {
  RequestBody body(request);
  return finish_command(
      body, TrimCommand{
                .before = *body.take_time(body.require_key("before_s")),
                .should_trim_closings = body.take_boolean("should_trim_closings").value_or(false)});
}

OperatorCommand parse_abort(const ApiRequest& request) {
  RequestBody body(request);
  return finish_command(body, AbortCommand{});
}

OperatorCommand parse_tags(const ApiRequest& request) {
  RequestBody body(request);
  body.require_key("feeders");
  return finish_command(
      body, TagCommand{.feeders = take_selection(body),
                       .is_tagged = *body.take_boolean(body.require_key("is_tagged")),
                       .note = body.take_text("note", max_note_size).value_or(""),
                       .tag_ids = body.take_ids("tag_ids", max_tag_id_count),
                       .remaining_tag_ids = body.take_ids("remaining_tag_ids", max_tag_count)});
}

OperatorCommand parse_field_check(const ApiRequest& request) {
  RequestBody body(request);
  const std::string name = *body.take_text(body.require_key("substation"), max_name_size);
  const auto substation = find_by_name<SubstationId>(request.grid.substations, name);
  if (!substation) {
    throw InputError("unknown substation \"{}\"", name);
  }
  return finish_command(
      body, FieldCheckCommand{.substation = *substation,
                              .open_feeders = *body.take_feeders(body.require_key("open_feeders")),
                              .note = body.take_text("note", max_note_size).value_or("")});
}

OperatorCommand parse_shadow_mode(const ApiRequest& request) {
  RequestBody body(request);
  ShadowCommand command{take_selection(body), *body.take_boolean(body.require_key("is_shadowed"))};
  const bool is_whole_fleet = body.take_boolean("is_whole_fleet").value_or(false);
  if (is_whole_fleet != command.feeders.empty()) {
    throw InputError("the body needs either feeders or is_whole_fleet = true");
  }
  for (std::size_t index = 0; is_whole_fleet && index < request.grid.feeders.size(); ++index) {
    command.feeders.push_back(to_id<FeederId>(index));
  }
  return finish_change(body, std::move(command));
}

OperatorCommand parse_line_marks(const ApiRequest& request) {
  RequestBody body(request);
  LineCommand command{*body.take_lines(body.require_key("lines"), request.grid),
                      *body.take_boolean(body.require_key("is_out_of_service"))};
  if (command.lines.empty()) {
    throw InputError("lines must name at least one line");
  }
  return finish_change(body, std::move(command));
}

HttpResponse make_command_response(const CommandResult& result, const Coordinator& coordinator,
                                   Now now) {
  if (result.status == CommandStatus::not_leader) {
    return make_json_response(
        {{"reason", "not_leader"},
         {"message", "This coordinator is not the leader. Send the same request to another."},
         {"leader", encode_optional(coordinator.get_status(now).leader_index)}},
        503);
  }
  if (result.status == CommandStatus::unknown) {
    return make_error_response(
        504, "outcome_unknown",
        "The command may yet take effect. Repeat it with the same request_id.");
  }
  const bool is_accepted = result.status == CommandStatus::accepted;
  const auto& feeders = result.outcome.refusal_feeders().empty() ? result.outcome.feeders()
                                                                 : result.outcome.refusal_feeders();
  return make_json_response({{"accepted", is_accepted},
                             {"request_id", result.request_id},
                             {"reason", encode_if(!is_accepted, result.outcome.reason())},
                             {"message", result.outcome.message()},
                             {"feeders", encode_feeders(*coordinator.get_config().grid, feeders)}},
                            is_accepted ? 200 : 409);
}

}  // namespace zomara::api
