// The commands that use a running deployment's API.

#include "command_builder.hpp"

namespace zomara::cli {
namespace {

void install_status(CLI::App& app, int& exit_code) {
  CommandBuilder(app, "status", "Show frequency, relays, breakers, the table and alarms")
      .set_action(exit_code, [](Session& session, const Arguments&) {
        session.print_response(session.get_client().get_status(), format_status);
      });
}

void install_coverage(CLI::App& app, int& exit_code) {
  CommandBuilder(app, "coverage", "Show what the trip of each online unit would shed")
      .set_action(exit_code, [](Session& session, const Arguments&) {
        session.print_response(session.get_client().get_json("/coverage"), format_coverage);
      });
}

void install_what_if(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "what-if", "Simulate a trip of units and lines; nothing changes");
  builder.add_feeders("--units", "units", "The units that trip")->type_name("UNIT");
  builder.add_feeders("--lines", "lines", "The lines that trip with them")->type_name("LINE");
  builder.add_field<std::string>("--dispatch", "dispatch",
                                 "Start from this dispatch, not from the live state");
  builder.command.footer("Exit status: 0 if covered, 1 if not, 2 for bad input or no answer.");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    const Json result = session.get_client().post_slow_json("/what-if", arguments.body);
    session.print_response(result, format_what_if);
    return result.at("state") == "covered";
  });
}

void install_islands(CLI::App& app, int& exit_code) {
  CommandBuilder builder(
      app, "islands", "Show each island's frequency, units, load and reserve, and the dead areas");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    session.print_response(session.get_client().get_pages("/islands", arguments.limit),
                           format_islands);
  });
}

void install_table(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "table", "Show the shed table in rank order");
  builder.command.add_option("search,--search", builder.arguments->name,
                             "Part of a feeder, substation or tariff name");
  builder.command.add_option("--state", builder.arguments->state, "armed, silent or disarmed");
  builder.command.add_option("--breaker", builder.arguments->breaker, "open, closed or unknown");
  builder.command.add_option("--relay-mode", builder.arguments->relay_mode,
                             "adaptive, fallback or unreachable");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    const std::string path = "/table?search=" + encode_url_component(arguments.name) +
                             "&state=" + encode_url_component(arguments.state) +
                             "&breaker=" + encode_url_component(arguments.breaker) +
                             "&relay_mode=" + encode_url_component(arguments.relay_mode);
    session.print_response(session.get_client().get_pages(path, arguments.limit),
                           format_ranked_table);
  });
}

void install_history(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "history", "Show a feeder's load for each minute of the last 24 h");
  builder.command.add_option("feeder", builder.arguments->name, "The feeder's name")->required();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    const std::string path = "/feeders/" + encode_url_component(arguments.name) + "/history";
    session.print_response(session.get_client().get_json(path), format_load_history);
  });
}

void install_breaker_log(CLI::App& app, int& exit_code, const std::string& name,
                         const std::string& description, Formatter format_text) {
  CommandBuilder builder(app, name, description);
  builder.add_limit();
  builder.add_csv("--csv", "Print the whole log as CSV");
  builder.set_action(
      exit_code, [path = '/' + name, format_text](Session& session, const Arguments& arguments) {
        if (arguments.is_csv) {
          fmt::print("{}", session.get_client().get_text(
                               path + (arguments.has_bom ? ".csv?bom=true" : ".csv")));
        } else {
          session.print_newest(path, arguments.limit, format_text);
        }
      });
}

void install_log(CLI::App& app, int& exit_code) {
  install_breaker_log(app, exit_code, "log", "Show the newest breaker openings in the event log",
                      format_log);
  install_breaker_log(app, exit_code, "closings",
                      "Show the newest breaker closings, and how long each feeder was off",
                      format_closings);
}

void install_incidents(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "incidents", "Show the newest incidents, or why each feeder opened");
  builder.add_field<std::uint64_t>("id", "id", "One incident, to show with its openings");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.empty()) {
      return session.print_newest("/incidents", arguments.limit, format_incidents);
    }
    const std::string path = "/incidents/" + arguments.body.at("id").dump();
    session.print_response(session.get_client().get_json(path), format_incident);
  });
}

void install_listing(CLI::App& app, int& exit_code, const std::string& name,
                     const std::string& path, const std::string& description,
                     Formatter format_text) {
  CommandBuilder builder(app, name, description);
  builder.add_limit();
  builder.set_action(exit_code, [path, format_text](Session& session, const Arguments& arguments) {
    session.print_newest(path, arguments.limit, format_text);
  });
}

void install_alarms(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "alarms", "Show or acknowledge alarms", CommandKind::write);
  builder.command.add_option("--acknowledge", builder.arguments->name, "The id of an alarm");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (!arguments.name.empty()) {
      return session.run_command("/alarms/" + encode_url_component(arguments.name) +
                                 "/acknowledgement");
    }
    session.print_response(session.get_client().get_json("/alarms"), format_alarms);
    return true;
  });
}

void install_settings(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "settings",
                         "Show or change prices, protection, inhibits and rotation",
                         CommandKind::write);
  CLI::Option* feeders = builder.add_feeders("--feeders", "feeders", "The feeders to change");
  builder
      .add_field<double>("--price", "continuity_price",
                         "Their continuity price; lowest sheds first")
      ->needs(feeders);
  builder
      .add_constant("--reset-price", "should_reset_price", true,
                    "Return to the price in feeders.csv")
      ->needs(feeders)
      ->excludes("--price");
  builder.add_constant("--protect", "is_protected", true, "Never shed them")->needs(feeders);
  builder.add_constant("--unprotect", "is_protected", false, "Let them be shed again")
      ->needs(feeders)
      ->excludes("--protect");
  builder
      .add_field<double>("--inhibit", "inhibit_duration_s",
                         "Do not shed them for this many seconds; 0 removes the inhibit")
      ->needs(feeders);
  builder.add_note();
  builder.add_constant("--rotate", "should_rotate", true, "Rotate the feeders of each price once");
  builder.add_field<double>("--rotation-period", "rotation_period_s",
                            "Seconds between automatic rotations; 0 turns them off");
  builder.add_field<double>("--reserve-credit", "reserve_credit",
                            "Share of dependable governor response to subtract from a cut, 0 to 1");
  builder.command.add_flag("--preview", builder.arguments->is_preview,
                           "Show the effect and change nothing");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) -> bool {
    if (arguments.is_preview) {
      const Json preview = session.get_client().post_json("/settings/preview", arguments.body);
      session.print_response(preview, format_preview);
      return preview.at("is_acceptable");
    }
    if (!arguments.body.empty()) {
      return session.run_command("/settings", arguments.body);
    }
    session.print_response(session.get_client().get_pages("/settings"), format_settings);
    return true;
  });
}

void install_proposals(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "proposals",
                         "Show, approve or reject the changes that await approval",
                         CommandKind::write);
  builder.add_field<std::uint64_t>("--approve", "approve", "The id of a proposal");
  builder.add_field<std::uint64_t>("--reject", "reject", "The id of a proposal")
      ->excludes("--approve");
  builder.add_note();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (!arguments.body.empty()) {
      return session.run_command("/proposals/" + arguments.body.front().dump() + "/decision",
                                 {{"is_approved", arguments.body.contains("approve")}});
    }
    session.print_response(session.get_client().get_json("/proposals"), format_proposals);
    return true;
  });
}

void install_shed(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "shed", "Shed load by hand, in rank order or by name",
                         CommandKind::write);
  builder.add_field<double>("mw,--mw", "mw", "The MW to shed; with names, the default is all");
  builder.add_feeders("--feeders", "feeders", "Open only these feeders");
  builder.add_feeders("--substations", "substations", "Open only the feeders of these substations")
      ->type_name("SUBSTATION");
  builder.command.add_flag("--preview", builder.arguments->is_preview,
                           "Show the feeders, tariffs and customers, and change nothing");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) -> bool {
    if (arguments.body.empty()) {
      throw InputError("a shed needs mw, --feeders or --substations");
    }
    if (!arguments.is_preview) {
      return session.run_command("/shed", arguments.body);
    }
    const Json preview =
        session.get_client().get_pages("/shed/preview", arguments.limit, arguments.body);
    session.print_response(preview, format_shed_preview);
    return preview.at("is_acceptable");
  });
}

void install_restore(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "restore",
                         "Show the restore interlocks, or reclose with --all, --mw or --feeders",
                         CommandKind::write);
  // A restore that can close nothing is refused after about 15 s.
  builder.arguments->session.timeout_s = 20;
  builder.command.get_option("--timeout")->option_text("SECONDS [20]");
  builder.command.add_flag("--all", builder.arguments->should_restore_all,
                           "Reclose as much as generation carries, highest price first");
  builder.add_field<double>("--mw", "mw", "Reclose at most this many MW")->excludes("--all");
  builder.add_feeders("--feeders", "feeders", "Reclose only these feeders")->excludes("--all");
  builder.add_feeders("--substations", "substations", "Reclose only at these substations")
      ->type_name("SUBSTATION")
      ->excludes("--feeders");
  builder.command
      .add_option("--island", builder.arguments->name, "Only the island that has this substation")
      ->type_name("SUBSTATION")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; })
      ->excludes("--feeders");
  builder.add_limit();
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    const bool has_island = !arguments.name.empty();
    if (arguments.should_restore_all || !arguments.body.empty()) {
      Json body = arguments.body;
      if (has_island) {
        body["island"] = arguments.name;
      }
      return session.run_command("/restore", body);
    }
    const std::string query = has_island ? "?island=" + encode_url_component(arguments.name) : "";
    session.print_response(session.get_client().get_pages("/restore" + query, arguments.limit),
                           format_restore);
    return true;
  });
}

void install_open_dead(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "open-dead",
                         "Open all feeders of dead substations, before a black start",
                         CommandKind::write);
  builder
      .add_feeders("substations,--substations", "substations", "Default: every isolated dead area")
      ->type_name("SUBSTATION");
  builder.command.add_flag("--preview", builder.arguments->is_preview,
                           "Show what opens and what stays closed, and change nothing");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) -> bool {
    if (!arguments.is_preview) {
      return session.run_command("/open-dead", arguments.body);
    }
    const Json preview = session.get_client().post_json("/open-dead/preview", arguments.body);
    session.print_response(preview, format_dead_area_preview);
    return preview.at("is_acceptable");
  });
}

void install_abort(CLI::App& app, int& exit_code) {
  CommandBuilder(app, "abort",
                 "End the running restore or manual shed, and suspend a rotating outage",
                 CommandKind::write)
      .set_action(exit_code,
                  [](Session& session, const Arguments&) { return session.run_command("/abort"); });
}

void install_tag(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "tag", "Show, add or remove do-not-close tags", CommandKind::write);
  builder.arguments->body["is_tagged"] = true;
  CLI::Option* feeders = builder.add_feeders("feeders", "feeders", "The feeders to tag");
  builder.add_constant("--remove", "is_tagged", false, "Remove a tag of each")->needs(feeders);
  builder
      .add_field<std::vector<std::uint64_t>>(
          "--id", "tag_ids", "The tags to remove; needed unless a feeder's only tag is yours")
      ->delimiter(',')
      ->needs("--remove");
  builder.add_field<std::string>("--note", "note", "The reason")->needs(feeders);
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.contains("feeders")) {
      return session.run_command("/tags", arguments.body);
    }
    session.print_response(session.get_client().get_json("/tags"), format_tags);
    return true;
  });
}

void install_field_check(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "field-check",
                         "Show or record on-site readings of an unreachable substation's breakers",
                         CommandKind::write);
  CLI::Option* substation = builder.add_field<std::string>("substation", "substation",
                                                           "The substation that was inspected");
  builder.add_feeders("--open", "open_feeders", "The breakers found open; the others are closed")
      ->needs(substation);
  builder.add_constant("--all-closed", "open_feeders", Json::array(), "No breaker was found open")
      ->needs(substation)
      ->excludes("--open");
  builder.add_field<std::string>("--note", "note", "Who inspected it")->needs(substation);
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    if (arguments.body.empty()) {
      session.print_response(session.get_client().get_json("/field-checks"), format_field_checks);
      return true;
    }
    if (!arguments.body.contains("open_feeders")) {
      throw InputError("a field check needs --open or --all-closed");
    }
    return session.run_command("/field-checks", arguments.body);
  });
}

void install_archive(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "archive",
                         "Save the event log and the audit trail, then delete their old entries",
                         CommandKind::write);
  builder.command.add_option("file", builder.arguments->name, "The JSON file to create")
      ->required()
      ->check(CLI::NonexistentPath);
  builder.command
      .add_option("--keep-days", builder.arguments->retained_days,
                  "The age up to which entries stay in the store")
      ->check(CLI::Range(0.0, 10'000.0))
      ->option_text("DAYS [365]");
  builder.set_action(exit_code, [](Session& session, const Arguments& arguments) {
    return session.archive_records(arguments.name, arguments.retained_days);
  });
}

void install_operator_commands(CLI::App& app, int& exit_code) {
  for (const CommandInstaller install :
       {install_status, install_islands, install_coverage, install_what_if, install_table,
        install_history, install_log, install_incidents, install_alarms, install_settings,
        install_proposals, install_shed, install_restore, install_open_dead, install_abort,
        install_tag, install_field_check, install_archive}) {
    install(app, exit_code);
  }
  install_listing(app, exit_code, "alarm-history", "/alarms/history",
                  "Show the newest occurrences of alarms", format_alarm_history);
  install_listing(app, exit_code, "audit", "/audit", "Show the newest operator commands",
                  format_audit);
}

const CommandRegistration registration("operator", install_operator_commands);

}  // namespace
}  // namespace zomara::cli
