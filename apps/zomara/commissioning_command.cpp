// The operator commands for shadow mode and line status.

#include "command_builder.hpp"

namespace zomara::cli {
namespace {

void add_feeder_selection(CommandBuilder& builder, const std::string& help) {
  CLI::Option* feeders = builder.add_feeders("feeders", "feeders", help);
  builder.add_constant("--all", "is_whole_fleet", true, "Every feeder")->excludes(feeders);
}

bool change_shadow_mode(Session& session, Json selection, bool is_shadowed) {
  selection["is_shadowed"] = is_shadowed;
  return session.run_command("/shadow", selection);
}

void install_shadow(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "shadow", "Show the feeders in shadow mode, or put feeders in it",
                         CommandKind::write);
  builder.add_note();
  add_feeder_selection(builder, "The feeders whose relays must command nothing");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (!arguments.body.empty()) {
      return change_shadow_mode(session, arguments.body, true);
    }
    session.print_response(session.get_client().get_json("/shadow"), format_shadow_mode);
    return true;
  });
}

void install_arm(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "arm", "End shadow mode, so that feeders can be shed",
                         CommandKind::write);
  builder.add_note();
  add_feeder_selection(builder, "The feeders to arm");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.empty()) {
      throw InputError("arm needs feeders or --all");
    }
    return change_shadow_mode(session, arguments.body, false);
  });
}

void install_shadow_log(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "shadow-log", "Show the newest trips that shadow mode suppressed");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    session.print_newest("/shadow/trips", arguments.limit, format_shadow_trips);
  });
}

void install_lines(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "lines", "Show or mark the lines that are out of service",
                         CommandKind::write);
  CLI::Option* lines =
      builder.add_feeders("lines", "lines", "The lines to mark")->type_name("LINE");
  builder.add_note();
  builder.add_constant("--out-of-service", "is_out_of_service", true, "Add the mark")->needs(lines);
  builder.add_constant("--in-service", "is_out_of_service", false, "Remove the mark")
      ->needs(lines)
      ->excludes("--out-of-service");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.empty()) {
      session.print_response(session.get_client().get_json("/lines"), format_lines);
      return true;
    }
    if (!arguments.body.contains("is_out_of_service")) {
      throw InputError("marking lines needs --out-of-service or --in-service");
    }
    return session.run_command("/lines", arguments.body);
  });
}

void install_units(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "units",
                         "Show, arm or disarm the batteries and units that take commands",
                         CommandKind::write);
  CLI::Option* units =
      builder.add_feeders("units", "units", "The units to arm or disarm")->type_name("UNIT");
  builder.add_note();
  builder.add_constant("--arm", "is_armed", true, "Let the system command them")->needs(units);
  builder.add_constant("--disarm", "is_armed", false, "Give them no new command")
      ->needs(units)
      ->excludes("--arm");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.empty()) {
      session.print_response(session.get_client().get_json("/units"), format_controlled_units);
      return true;
    }
    if (!arguments.body.contains("is_armed")) {
      throw InputError("naming units needs --arm or --disarm");
    }
    return session.run_command("/settings", arguments.body);
  });
}

void install_commissioning_commands(CLI::App& app, int& exit_code) {
  for (const CommandInstaller install :
       {install_shadow, install_arm, install_shadow_log, install_lines, install_units}) {
    install(app, exit_code);
  }
}

const CommandRegistration registration("operator_commissioning", install_commissioning_commands);

}  // namespace
}  // namespace zomara::cli
