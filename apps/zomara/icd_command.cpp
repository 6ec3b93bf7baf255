#include <fmt/core.h>

#include "command.hpp"
#include "common/input/grid_files.hpp"
#include "devices/scl/icd_export.hpp"

namespace zomara {
namespace {

struct IcdArguments {
  std::vector<std::string> substations;
  std::string grid_directory;
};

void install_icd_command(CLI::App& app, int& /*exit_code*/) {
  const auto arguments = std::make_shared<IcdArguments>();
  CLI::App* command = app.add_subcommand(
      "export-icd", "Print the IEC 61850 description of one host's GOOSE trip and close outputs");
  command->add_option("substations", arguments->substations, "The host's substations")
      ->delimiter(',')
      ->required();
  command->add_option("--grid", arguments->grid_directory, "The directory of the grid files")
      ->required();
  command->callback([arguments] {
    fmt::print("{}", format_icd(load_grid(arguments->grid_directory), arguments->substations));
  });
}

const CommandRegistration registration("export-icd", install_icd_command);

}  // namespace
}  // namespace zomara
