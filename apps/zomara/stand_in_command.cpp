#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "command.hpp"
#include "sim/testbed/stand_in.hpp"

namespace zomara {
namespace {

struct StandInArguments {
  std::string unit;
  std::vector<std::string> lines;
  double mw = 0;
  double duration_s = 30;
  std::string relays;
  std::string fault = "crash";
};

std::map<std::string, EventType> get_fault_types() {
  std::map<std::string, EventType> types;
  for (const EventType type :
       {EventType::crash, EventType::pause, EventType::isolate, EventType::breaker_stuck}) {
    types.emplace(to_string(type), type);
  }
  return types;
}

/// `perform_action` returns the names of what it acted on.
CLI::App* add_command(
    CLI::App& app, const std::string& name, const std::string& description,
    const std::string& result_label,
    const std::function<std::vector<std::string>(const StandIn&)>& perform_action) {
  const auto host_directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(name, "Stand-in only: " + description);
  command->add_option("--config", *host_directory,
                      "The directory of the plant's host; default: the stand-in of `zomara up`");
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
  command->callback([=] {
    const std::vector<std::string> names = perform_action(StandIn(*host_directory));
    if (json_flag->count() > 0) {
      fmt::print("{}\n", nlohmann::json{{result_label, names}}.dump());
    } else {
      fmt::print("{}: {}\n", result_label, fmt::join(names, " "));
    }
  });
  return command;
}

void install_network_commands(CLI::App& app, const std::shared_ptr<StandInArguments>& arguments) {
  add_command(app, "open-line", "open lines at one instant", "opened",
              [=](const StandIn& stand_in) {
                stand_in.open_lines(arguments->lines);
                return arguments->lines;
              })
      ->add_option("lines", arguments->lines, "Names from lines.csv")
      ->required();

  add_command(app, "close-line", "close lines in turn, and synchronize live islands first",
              "closed",
              [=](const StandIn& stand_in) {
                for (const std::string& line : arguments->lines) {
                  stand_in.close_line(line);
                }
                return arguments->lines;
              })
      ->add_option("lines", arguments->lines, "Names from lines.csv")
      ->required();

  add_command(app, "blackout", "trip every unit", "tripped", &StandIn::trip_all_units);

  add_command(app, "black-start", "start a unit on a dead bus", "started",
              [=](const StandIn& stand_in) {
                stand_in.black_start_unit(arguments->unit);
                return std::vector{arguments->unit};
              })
      ->add_option("unit", arguments->unit, "An offline synchronous generator")
      ->required();
}

void install_stand_in_commands(CLI::App& app, int& /*exit_code*/) {
  const auto arguments = std::make_shared<StandInArguments>();
  CLI::App* trip = add_command(app, "trip", "trip a unit", "tripped", [=](const StandIn& stand_in) {
    stand_in.trip_unit(arguments->unit);
    return std::vector{arguments->unit};
  });
  trip->add_option("unit", arguments->unit, "An online unit, such as G01")->required();

  CLI::App* start =
      add_command(app, "start", "start a unit", "started", [=](const StandIn& stand_in) {
        stand_in.start_unit(arguments->unit, arguments->mw, arguments->duration_s);
        return std::vector{arguments->unit};
      });
  start->add_option("unit", arguments->unit, "An offline unit")->required();
  start->add_option("mw", arguments->mw, "The output that it ramps to")->required();
  start->add_option("--duration", arguments->duration_s, "The length of the ramp in seconds")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();

  install_network_commands(app, arguments);

  CLI::App* fail = add_command(
      app, "fail", "fail relays until `zomara heal`", "failed", [=](const StandIn& stand_in) {
        return stand_in.fail_relays(arguments->relays, get_fault_types().at(arguments->fault));
      });
  fail->add_option("relays", arguments->relays,
                   "all, random:46, substation:S01,S02, tariff:NAME or feeder:F001,F017")
      ->required();
  fail->add_option("--type", arguments->fault, "The fault")
      ->check(CLI::IsMember(get_fault_types()))
      ->capture_default_str();

  add_command(app, "heal", "end every injected fault", "healed", [](const StandIn& stand_in) {
    stand_in.heal_faults();
    return std::vector<std::string>{"all"};
  });
}

const CommandRegistration registration("stand-in", install_stand_in_commands);

}  // namespace
}  // namespace zomara
