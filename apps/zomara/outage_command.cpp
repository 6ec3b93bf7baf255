// The commands for rotating outages and outage accounting.

#include "command_builder.hpp"
#include "ops/cli/outage_formatters.hpp"

namespace zomara::cli {
namespace {

constexpr std::size_t max_page_size = 1'000;

std::string make_zone_query(const Arguments& arguments) {
  return "time_zone=" + encode_url_component(get_display_zone().get_name()) +
         (arguments.has_bom ? "&bom=true" : "");
}

GridTime read_sample_time(Session& session) {
  return GridTime(from_seconds(session.get_client().get_status().at("time_s").get<double>()));
}

Json make_plan_body(Session& session, const Arguments& arguments) {
  Json body = arguments.body;
  if (!body.contains("slot_duration_s") ||
      (arguments.end_time.empty() && !body.contains("duration_s"))) {
    throw InputError("a plan needs --slot-minutes, and --end or --minutes");
  }
  GridTime start = read_sample_time(session);
  if (!arguments.start_time.empty()) {
    // The present minute is today's.
    start = get_display_zone().parse_time("--start", arguments.start_time,
                                          std::chrono::floor<std::chrono::minutes>(start));
    body["start_s"] = to_seconds(start.time_since_epoch());
  }
  if (!arguments.end_time.empty()) {
    body["end_s"] = to_seconds(
        get_display_zone().parse_time("--end", arguments.end_time, start + 1s).time_since_epoch());
  }
  return body;
}

bool run_rotating_outage(Session& session, const Arguments& arguments) {
  ApiClient& client = session.get_client();
  if (arguments.body.contains("action")) {
    return session.run_command("/rotating-outage/actions", arguments.body);
  }
  if (arguments.is_preview) {
    const std::size_t limit =
        arguments.limit == 0 ? max_page_size : std::min(arguments.limit, max_page_size);
    const Json preview = client.post_json(fmt::format("/rotating-outage/preview?limit={}", limit),
                                          make_plan_body(session, arguments));
    session.print_response(preview, format_outage_preview);
    return preview.at("is_acceptable");
  }
  if (arguments.body.contains("mw")) {
    return session.run_command("/rotating-outage", make_plan_body(session, arguments));
  }
  if (arguments.is_csv) {
    fmt::print("{}", client.get_text("/rotating-outage/notices.csv?" + make_zone_query(arguments)));
  } else {
    session.print_response(client.get_pages("/rotating-outage", arguments.limit),
                           format_rotating_outage);
  }
  return true;
}

CLI::Option* add_minutes(CommandBuilder& builder, const std::string& name, const std::string& key,
                         const std::string& help) {
  return builder.command.add_option_function<double>(
      name, [&body = builder.arguments->body, key](double minutes) { body[key] = 60 * minutes; },
      help);
}

void install_rotating_outage(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "rotating-outage", "Show, plan or control a rotating outage",
                         CommandKind::write);
  CLI::App& command = builder.command;
  CLI::Option* amount = builder.add_field<double>("mw,--mw", "mw", "The MW to keep disconnected");
  for (CLI::Option* option :
       {command
            .add_option("--start", builder.arguments->start_time,
                        "18:00 or 2027-01-08T18:00 (default: now)")
            ->type_name("TIME"),
        command.add_option("--end", builder.arguments->end_time, "When the last group is closed")
            ->type_name("TIME"),
        add_minutes(builder, "--minutes", "duration_s", "The duration, in place of --end")
            ->excludes("--end"),
        add_minutes(builder, "--slot-minutes", "slot_duration_s", "How long each group is off"),
        builder.add_feeders("--tariffs", "tariffs", "The eligible tariffs (default: all)")
            ->type_name("TARIFF"),
        builder
            .add_feeders("--substations", "substations", "The eligible substations (default: all)")
            ->type_name("SUBSTATION"),
        builder.add_constant("--replace", "should_replace", true,
                             "Replace the present plan, and take over its open feeders"),
        command.add_flag("--preview", builder.arguments->is_preview,
                         "Show the slots, and change nothing")}) {
    option->needs(amount);
  }
  builder.add_limit();
  const std::vector<CLI::Option*> modes = {
      amount,
      builder.add_csv("--notices", "Print the notice list as CSV"),
      builder.add_constant("--suspend", "action", "suspend", "Stop switching until --resume"),
      builder.add_constant("--resume", "action", "resume", "Continue with the present slot"),
      builder.add_constant("--end-now", "action", "end", "End it, and close its feeders"),
      builder.add_constant("--cancel", "action", "cancel", "End it, and leave its feeders open")};
  for (std::size_t index = 0; index < modes.size(); ++index) {
    for (std::size_t other = 0; other < index; ++other) {
      modes[index]->excludes(modes[other]);
    }
  }
  builder.set_action(exit_code, run_rotating_outage);
}

void run_outages(Session& session, const Arguments& arguments) {
  std::string query =
      make_zone_query(arguments) + "&period=" + encode_url_component(arguments.name);
  const GridTime now = read_sample_time(session);
  for (const auto& [option, key, text] : {std::tuple("--since", "since_s", arguments.start_time),
                                          std::tuple("--until", "until_s", arguments.end_time)}) {
    if (!text.empty()) {
      // A time of day is the last one that has passed.
      const GridTime time = get_display_zone().parse_time(option, text, now - 24h + 1s);
      query += fmt::format("&{}={:.3f}", key, to_seconds(time.time_since_epoch()));
    }
  }
  if (arguments.body.contains("min_duration_s")) {
    query += "&min_duration_s=" + encode_url_component(arguments.body.at("min_duration_s").dump());
  }
  if (arguments.is_csv) {
    fmt::print("{}", session.get_client().get_text("/outages.csv?" + query));
  } else {
    session.print_response(session.get_client().get_json("/outages?" + query),
                           format_outage_report);
  }
}

void install_outages(CLI::App& app, int& exit_code) {
  CommandBuilder builder(app, "outages",
                         "Show customer-minutes, unserved energy, SAIDI, SAIFI and compensation");
  builder.command
      .add_option("--since", builder.arguments->start_time,
                  "2027-01-08, 2027-01-08T18:00 or 18:00 (default: the first outage)")
      ->type_name("TIME");
  builder.command
      .add_option("--until", builder.arguments->end_time,
                  "Exclusive; a date means its start (default: now)")
      ->type_name("TIME");
  builder.command.add_option("--period", builder.arguments->name, "hour, day, month or year");
  add_minutes(builder, "--min-minutes", "min_duration_s", "Omit shorter outages; IEEE 1366 uses 5");
  builder.add_csv("--csv", "Print a row for each period, tariff and cause");
  builder.set_action(exit_code, run_outages);
}

void install_outage_commands(CLI::App& app, int& exit_code) {
  install_rotating_outage(app, exit_code);
  install_outages(app, exit_code);
}

const CommandRegistration registration("outage", install_outage_commands);

}  // namespace
}  // namespace zomara::cli
