#include <fmt/core.h>

#include "command.hpp"
#include "common/core/error.hpp"
#include "coordinator/iec104/points.hpp"
#include "ops/deployment/deployment.hpp"

namespace zomara {
namespace {

void print_point_list(const std::string& path) {
  const Deployment deployment = load_deployment(path);
  if (!deployment.iec104) {
    throw InputError("{}: the file has no table [iec104]", path);
  }
  const iec104::PointList points(*deployment.grid, deployment.count_nodes(Role::concentrator));
  fmt::print("{}", points.format_csv(deployment.iec104->config.common_address));
}

void install_iec104_command(CLI::App& app, int& /*exit_code*/) {
  const auto path = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("iec104-points", "Print the IEC 60870-5-104 point list as CSV");
  command->add_option("deployment", *path, "The deployment file")->required();
  command->callback([path] { print_point_list(*path); });
}

const CommandRegistration registration("iec104", install_iec104_command);

}  // namespace
}  // namespace zomara
