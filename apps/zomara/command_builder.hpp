#pragma once

#include <memory>

#include "command.hpp"
#include "ops/cli/name_lists.hpp"
#include "ops/cli/session.hpp"
#include "ops/cli/text_table.hpp"

namespace zomara::cli {

enum class CommandKind : std::uint8_t { read, write };

/// The values of every operator command's options. Each command binds those that it takes.
struct Arguments {
  SessionOptions session;
  Json body = Json::object();               ///< Options that go to the API under their own keys.
  std::vector<std::string> name_list_keys;  ///< The keys of `body` that list feeders or lines.
  std::size_t limit = 50;
  std::string name;
  std::string start_time;
  std::string end_time;
  std::string state;
  std::string breaker;
  std::string relay_mode;
  double retained_days = 365;
  bool is_csv = false;
  bool has_bom = false;
  bool is_preview = false;
  bool should_restore_all = false;
};

/// Builds one operator command with the common options.
class CommandBuilder {
 public:
  CommandBuilder(CLI::App& app, const std::string& name, const std::string& description,
                 CommandKind kind = CommandKind::read)
      : command(*app.add_subcommand(name, description)) {
    SessionOptions& options = arguments->session;
    const std::string group = "Common options";
    command.group("Operator commands");
    command.add_flag("--json", options.is_json, "Print the API's response as JSON")->group(group);
    command
        .add_option("--config", options.config_path,
                    "Your account's file (default: $ZOMARA_CONFIG, or else the stand-in "
                    "that `zomara up` started)")
        ->type_name("PATH")
        ->group(group);
    command.add_option("--timeout", options.timeout_s, "Seconds to keep trying the coordinators")
        ->check(CLI::Range(0.1, 3600.0))
        ->option_text("SECONDS [8]")
        ->group(group);
    command
        .add_option_function<std::string>(
            "--time-zone", [](const std::string& name) { get_display_zone() = TimeZone(name); },
            "An IANA name, for the times that you read and type (default: $TZ, or else the "
            "system's)")
        ->type_name("ZONE")
        ->group(group);
    if (kind == CommandKind::write) {
      command.add_option("--operator", "Ignored: the audit trail records your account")
          ->group(group);
      command
          .add_option("--request-id", options.request_id,
                      "Repeat a command whose outcome is unknown; it takes effect at most once")
          ->group(group);
      command
          .add_option_function<double>(
              "--issued-s", [&options](double time_s) { options.issued_s = time_s; },
              "With an id of your own: the time of the first attempt, as that printed it")
          ->needs("--request-id")
          ->check(CLI::PositiveNumber)
          ->group(group);
      command.footer("Exit status: 0 if accepted, 1 if refused, 2 for bad input or no answer.");
    }
  }

  template <typename Value>
  CLI::Option* add_field(const std::string& name, const std::string& key, const std::string& help) {
    return command.add_option_function<Value>(
        name, [&body = arguments->body, key](const Value& value) { body[key] = value; }, help);
  }

  CLI::Option* add_constant(const std::string& name, const std::string& key, const Json& value,
                            const std::string& help) {
    return command
        .add_flag_callback(
            name, [&body = arguments->body, key, value] { body[key] = value; }, help)
        ->disable_flag_override();
  }

  CLI::Option* add_feeders(const std::string& name, const std::string& key,
                           const std::string& help) {
    arguments->name_list_keys.push_back(key);
    return add_field<std::vector<std::string>>(name, key, help)->type_name("FEEDER");
  }

  /// `name` prints CSV in place of the usual output.
  CLI::Option* add_csv(const std::string& name, const std::string& help) {
    CLI::Option* option = command.add_flag(name, arguments->is_csv, help)->excludes("--json");
    if (CLI::Option* limit = command.get_option_no_throw("--limit")) {
      option->excludes(limit);
    }
    command
        .add_flag("--bom", arguments->has_bom,
                  "Start with a byte-order mark, so that Excel keeps accents")
        ->needs(option);
    return option;
  }

  /// `Session::run_command` adds it to the body.
  void add_note() {
    command.add_option("--note", arguments->session.note, "The reason, for the audit trail");
  }

  void add_limit() {
    command.add_option("--limit", arguments->limit, "The most rows to show; 0 shows all")
        ->check(CLI::Range(0, 1'000'000'000))
        ->option_text("COUNT [50]");
  }

  /// `action` returns nothing, or false for a refused command.
  template <typename Action>
  void set_action(int& exit_code, const Action& action) {
    command.callback([&exit_code, values = arguments, action] {
      Session session(values->session);
      for (const std::string& key : values->name_list_keys) {
        if (values->body.contains(key)) {
          values->body[key] = split_name_lists(session.get_client(), key, values->body[key]);
        }
      }
      if constexpr (std::is_void_v<decltype(action(session, *values))>) {
        action(session, *values);
      } else {
        exit_code = action(session, *values) ? exit_success : exit_failure;
      }
    });
  }

  CLI::App& command;
  std::shared_ptr<Arguments> arguments = std::make_shared<Arguments>();
};

}  // namespace zomara::cli
