#include "coordinator/iec104/control.hpp"

#include <fmt/core.h>

#include "common/core/time_format.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara::iec104 {
namespace {

constexpr int status_ok = 200;
constexpr int status_conflict = 409;
constexpr int status_unavailable = 503;
constexpr int status_outcome_unknown = 504;

/// Ends a request with a negative reply. Without `cause`, that is its confirmation.
struct Refusal : std::runtime_error {
  explicit Refusal(const std::string& message, std::optional<Cause> cause = {})
      : std::runtime_error(message), cause(cause) {}

  std::optional<Cause> cause;
};

void require_cause(const Request& request, Cause cause) {
  if (request.cause != cause) {
    throw Refusal(fmt::format("expected the cause of transmission {}, got {}", to_index(cause),
                              to_index(request.cause)),
                  Cause::unknown_cause);
  }
}

void require_station_address(const Request& request) {
  if (request.address != 0) {
    throw Refusal("this type needs the object address 0", Cause::unknown_object_address);
  }
}

void check_time_tag(GridTime now, const Request& request, Duration max_age, Duration max_lead) {
  const std::optional<TimeTag>& tag = request.time_tag;
  if (tag && !(tag->is_valid && tag->time >= now - max_age && tag->time <= now + max_lead)) {
    throw Refusal(fmt::format("the time tag must be valid and from {} to {}, got {}",
                              format_utc(now - max_age), format_utc(now + max_lead),
                              tag->is_valid ? format_utc(tag->time) : "an invalid one"));
  }
}

/// Returns the path below /api/v1, and adds the command's keys to `body`.
std::string translate_command(const Grid& grid, const Point& point, float value, api::Json& body) {
  switch (point.signal) {
    case Signal::shed:
    case Signal::restore:
      body["mw"] = api::round_value(value);
      return point.signal == Signal::shed ? "/shed" : "/restore";
    case Signal::restore_feeder:
      body["feeders"].push_back(grid.feeders[point.subject].name);
      return "/restore";
    case Signal::restore_all:
      return "/restore";
    case Signal::abort:
      return "/abort";
    default:
      return fmt::format("/alarms/{}/acknowledgement", PointList::get_alarm_id(point));
  }
}

std::string describe_response(const HttpResponse& response) {
  const api::Json body = api::Json::parse(response.body, nullptr, false);
  return fmt::format("status {}: {}", response.status,
                     body.contains("message") ? body["message"].dump() : "no message");
}

}  // namespace

Control::Control(const StationContext& context, std::size_t master_index, Reporter& reporter)
    : context_(context),
      master_index_(master_index),
      master_(context.config.masters[master_index]),
      points_(context.image.get_points()),
      reporter_(reporter),
      scan_(points_.get_grid()) {}

void Control::handle_request(Now now, const Request& request) {
  const std::size_t reply_count =
      replies_.size() + telemetry_replies_.size() + line_writes_.get_pending_count();
  if (reply_count >= max_reply_count) {
    throw ProtocolError("connections_dropped",
                        fmt::format("{} replies wait for acknowledgements", reply_count));
  }
  try {
    dispatch_request(now, request);
  } catch (const Refusal& refusal) {
    const Cause confirmation = request.cause == Cause::deactivation
                                   ? Cause::deactivation_confirmation
                                   : Cause::activation_confirmation;
    refuse_request(now, request, refusal.cause.value_or(confirmation), refusal.what());
  }
}

void Control::refuse_request(Now now, const Request& request, Cause cause,
                             std::string_view message) {
  add_reply(request, cause, true);
  context_.diagnostics.report_error(
      now.monotonic, "requests_refused",
      fmt::format("refused type {} at address {} from master {}: {}", to_index(request.type),
                  request.address, master_.name, message));
}

void Control::dispatch_request(Now now, const Request& request) {
  const bool may_broadcast =
      request.type == TypeId::interrogation || request.type == TypeId::clock_synchronization;
  if (request.common_address != context_.config.common_address &&
      !(may_broadcast && request.common_address == broadcast_address)) {
    throw Refusal(fmt::format("expected the common address {}, got {}",
                              context_.config.common_address, request.common_address),
                  Cause::unknown_common_address);
  }
  if (!request.is_supported) {
    throw Refusal("the type is not supported, or has several objects", Cause::unknown_type);
  }
  if (request.is_test || request.is_negative) {
    throw Refusal("the test bit or the negative bit is set");
  }
  switch (request.type) {
    case TypeId::interrogation:
      return handle_interrogation(request);
    case TypeId::read: {
      require_cause(request, Cause::request);
      const std::optional<std::size_t> index = points_.find_address(request.address);
      if (!index || !is_monitored(points_[*index].signal)) {
        throw Refusal("no monitored point has this address", Cause::unknown_object_address);
      }
      return replies_.push_back(reporter_.encode_point(*index, request));
    }
    case TypeId::clock_synchronization:
      throw Refusal("time comes from the sample clock, which a master cannot set");
    case TypeId::test_command:
      require_cause(request, Cause::activation);
      require_station_address(request);
      return add_reply(request, Cause::activation_confirmation);
    default:
      return handle_control(now, request);
  }
}

void Control::handle_interrogation(const Request& request) {
  require_cause(request, Cause::activation);
  require_station_address(request);
  if (request.value != to_index(Cause::interrogated)) {
    throw Refusal(fmt::format("expected the qualifier 20 (station), got {}", request.value));
  }
  if (reporter_.is_interrogating()) {
    throw Refusal("an interrogation is in progress");
  }
  add_reply(request, Cause::activation_confirmation);
  reporter_.start_interrogation(request);
}

void Control::handle_control(Now now, const Request& request) {
  if (request.cause != Cause::deactivation) {
    require_cause(request, Cause::activation);
  }
  const std::optional<std::size_t> index = points_.find_address(request.address);
  if (!index || points_[*index].type != request.type) {
    throw Refusal("no point of this type has this address", Cause::unknown_object_address);
  }
  const Point& point = points_[*index];
  if (is_telemetry(point.signal)) {
    write_telemetry(now, point, request);
  } else {
    select_or_execute(now, point, request);
  }
}

void Control::write_telemetry(Now now, const Point& point, const Request& request) {
  if (master_.telemetry_token.empty()) {
    throw Refusal("the master has no telemetry_account");
  }
  if (request.cause == Cause::deactivation) {
    return add_reply(request, Cause::deactivation_confirmation);
  }
  if (!std::isfinite(request.value)) {
    throw Refusal(fmt::format("the value must be finite, got {}", request.value));
  }
  check_time_tag(now.grid, request, max_telemetry_age, max_clock_skew);
  if (point.signal == Signal::line_is_open && !request.is_select) {
    return line_writes_.add_write(now.monotonic, point.subject, request);
  }
  add_reply(request, Cause::activation_confirmation);
  if (!request.is_select) {
    scan_.set_value(now, point, request);
    add_reply(request, Cause::activation_termination);
  }
}

void Control::confirm_line_writes(Now now) {
  for (const auto& [request, is_committed] :
       line_writes_.take_outcomes(now.monotonic, context_.image.get_snapshot())) {
    if (is_committed) {
      add_reply(request, Cause::activation_confirmation);
      add_reply(request, Cause::activation_termination);
    } else {
      refuse_request(now, request, Cause::activation_confirmation,
                     fmt::format("the line's state was not committed within {} s",
                                 LineWrites::commit_timeout / 1s));
    }
  }
}

void Control::post_telemetry(Now now) {
  // A post lists every open line, including those that were written on other connections.
  const std::optional<LineSet>& open_lines = context_.image.get_snapshot().open_lines;
  if (!open_lines) {
    return;
  }
  api::Json body = scan_.take_body(now).value_or(api::Json());
  const bool is_scan = !body.is_null();
  if (!line_writes_.take_due_post(now.monotonic) && !is_scan) {
    return;
  }
  body["open_lines"] =
      api::encode_array(line_writes_.apply_states(*open_lines),
                        [&](std::uint32_t line) { return points_.get_grid().lines[line].name; });
  const std::uint64_t call_id =
      start_call({"POST", "/api/v1/telemetry", master_.telemetry_token, api::serialize_json(body)});
  scan_call_id_ = is_scan ? call_id : scan_call_id_;
}

void Control::select_or_execute(Now now, const Point& point, const Request& request) {
  // Any further command ends a selection, also one that is refused.
  const std::optional<Selection> selection = std::exchange(selection_, {});
  const bool is_selected = selection && selection->request.address == request.address &&
                           selection->request.originator == request.originator &&
                           now.monotonic - selection->time.monotonic <= select_timeout;
  if (master_.command_token.empty()) {
    throw Refusal("the master has no command_account");
  }
  if (request.cause == Cause::deactivation) {
    if (!is_selected) {
      throw Refusal("the point is not selected");
    }
    return add_reply(request, Cause::deactivation_confirmation);
  }
  check_time_tag(now.grid, request, select_timeout, select_timeout);
  const bool is_set_point = point.type == TypeId::set_point;
  const float on_state = point.type == TypeId::double_command ? double_on : 1;
  if (is_set_point ? !(std::isfinite(request.value) && request.value > 0)
                   : request.value != on_state) {
    throw Refusal(fmt::format("the value must be {}, got {}", is_set_point ? "positive" : "ON",
                              request.value));
  }
  if (commands_.size() >= max_command_count) {
    throw Refusal(fmt::format("{} commands are in progress", commands_.size()));
  }
  if (request.is_select) {
    selection_ = {request, now};
    return add_reply(request, Cause::activation_confirmation);
  }
  if (!is_selected || selection->request.value != request.value) {
    throw Refusal(
        fmt::format("an execution must follow a selection of the same point and value "
                    "within {} s",
                    select_timeout / 1s));
  }
  // The operator decided at the selection, so a later opening or command takes precedence.
  api::Json body = {{"request_id", fmt::format("{}-{}-{}", context_.request_id_prefix, master_.name,
                                               ++call_count_)},
                    {"issued_s", api::encode_time(selection->time.grid)}};
  const std::string path = translate_command(points_.get_grid(), point, request.value, body);
  Command& command = commands_.emplace_back(
      Command{.request = request,
              .call = {"POST", "/api/v1" + path, master_.command_token, api::serialize_json(body)},
              .deadline = now.monotonic + command_retry_duration});
  command.call_id = start_call(command.call);
}

void Control::handle_response(Now now, std::uint64_t call_id, const HttpResponse& response) {
  if (call_id == scan_call_id_) {
    reporter_.set_status(Signal::telemetry_status, response.status);
    if (response.status == status_ok) {
      return context_.diagnostics.add_count("scans_accepted");
    }
    return context_.diagnostics.report_error(
        now.monotonic, "scans_refused",
        fmt::format("a scan of master {} got {}", master_.name, describe_response(response)));
  }
  const auto command = std::ranges::find(commands_, call_id, &Command::call_id);
  if (command == commands_.end()) {
    return;
  }
  // After an attempt with an unknown outcome, only the audit trail's answer is final.
  command->may_have_executed |= response.status == status_outcome_unknown;
  if (response.status != status_ok && response.status != status_conflict &&
      (command->may_have_executed || response.status == status_unavailable)) {
    command->retry_time = now.monotonic + command_retry_interval;
    return;
  }
  finish_command(now, *command, response);
  commands_.erase(command);
}

void Control::advance_time(Now now) {
  confirm_line_writes(now);
  post_telemetry(now);
  commands_.remove_if([&](Command& command) {
    if (now.monotonic >= command.deadline) {
      finish_command(now, command,
                     command.may_have_executed || !command.retry_time
                         ? api::make_error_response(status_outcome_unknown, "outcome_unknown",
                                                    "The command may have taken effect.")
                         : api::make_error_response(status_unavailable, "not_leader",
                                                    "No leader is reachable."));
      return true;
    }
    if (command.retry_time && now.monotonic >= *command.retry_time &&
        now.monotonic + command_timeout < command.deadline) {
      command.retry_time.reset();
      command.call_id = start_call(command.call);
    }
    return false;
  });
}

void Control::finish_command(Now now, const Command& command, const HttpResponse& response) {
  reporter_.set_status(Signal::command_status, response.status);
  const bool is_accepted = response.status == status_ok;
  // A negative confirmation would state that nothing was operated.
  const bool is_unresolved = response.status == status_outcome_unknown;
  if (command.request && !is_unresolved) {
    add_reply(*command.request, Cause::activation_confirmation, !is_accepted);
    if (is_accepted) {
      add_reply(*command.request, Cause::activation_termination);
    }
  }
  if (is_accepted) {
    return context_.diagnostics.add_count("commands_accepted");
  }
  context_.diagnostics.report_error(
      now.monotonic, is_unresolved ? "commands_unresolved" : "commands_refused",
      fmt::format("{} {} of master {} got {}", command.call.target, command.call.body, master_.name,
                  describe_response(response)));
}

void Control::stop_connection() {
  replies_.clear();
  telemetry_replies_.clear();
  line_writes_ = {};
  selection_.reset();
  scan_ = TelemetryScan(points_.get_grid());
  for (Command& command : commands_) {
    command.request.reset();
  }
}

std::optional<std::string> Control::take_first(std::deque<std::string>& replies) {
  if (replies.empty()) {
    return std::nullopt;
  }
  std::string reply = std::move(replies.front());
  replies.pop_front();
  return reply;
}

std::uint64_t Control::start_call(HttpRequest request) {
  context_.output.calls.push_back({master_index_, ++call_count_, std::move(request)});
  return call_count_;
}

void Control::add_reply(const Request& request, Cause cause, bool is_negative) {
  const std::optional<std::size_t> index = points_.find_address(request.address);
  (index && is_telemetry(points_[*index].signal) ? telemetry_replies_ : replies_)
      .push_back(encode_reply(request, context_.config.common_address, cause, is_negative));
}

}  // namespace zomara::iec104
