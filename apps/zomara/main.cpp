#include <algorithm>
#include <cstdio>
#include <exception>
#include <system_error>

#include "command.hpp"

namespace zomara {

std::map<std::string, CommandInstaller>& get_command_installers() {
  static std::map<std::string, CommandInstaller> installers;
  return installers;
}

namespace {

/// CLI11 would read an empty value as 0, and an integer with a leading zero as octal.
std::string normalize_number(std::string text) {
  if (text.empty()) {
    throw CLI::ValidationError("expected a number, got an empty value");
  }
  while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') {
    text.erase(0, 1);
  }
  return text;
}

void normalize_numeric_options(CLI::App& app) {
  for (std::vector<CLI::App*> commands = {&app}; !commands.empty();) {
    CLI::App* command = commands.back();
    commands.pop_back();
    std::ranges::copy(command->get_subcommands({}), std::back_inserter(commands));
    for (CLI::Option* option : command->get_options()) {
      const std::string type = option->get_type_name();
      if (type.starts_with("FLOAT") || type.starts_with("INT") || type.starts_with("UINT")) {
        option->transform(normalize_number);
      }
    }
  }
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Adaptive under-frequency load shedding for island grids", "zomara");
  app.set_version_flag("--version", ZOMARA_VERSION);
  app.require_subcommand(1);
  int exit_code = exit_success;
  for (const auto& [name, install] : get_command_installers()) {
    install(app, exit_code);
  }
  normalize_numeric_options(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? exit_success : exit_bad_input;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
  return exit_code;
}

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) {
  try {
    return zomara::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "zomara: %s\n", error.what());
    return zomara::exit_bad_input;
  }
}
