#include "command.hpp"
#include "common/runtime/daemon.hpp"
#include "ops/update/host_update.hpp"

namespace zomara {
namespace {

void install_apply_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<UpdateOptions>();
  CLI::App* apply =
      app.add_subcommand("apply", "Update a running host to new files or newly installed programs");
  apply->add_option("revision", options->revision_directory,
                    "This host's directory from `zomara init --from`; default: keep the files");
  apply->add_option("--config", options->host_directory, "The directory that the host runs")
      ->required();
  apply
      ->add_option("--restart-percent", options->restart_percent,
                   "The share of the fleet's relays that may be out of service on this host")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  apply->add_option("--timeout", options->timeout_s, "Seconds to wait for a node to be in service")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  apply->add_flag(
      "--relays", options->are_servers_upgraded,
      "On a server host, also upgrade the relays; use it once every server host is upgraded");
  apply->footer(
      "Exit status: 0 if every node is updated and in service, 1 if not, 2 for bad input.");
  apply->callback([options, &exit_code] {
    configure_logging("apply");
    exit_code = update_host(*options) ? exit_success : exit_failure;
  });
}

const CommandRegistration registration("deployment-apply", install_apply_command);

}  // namespace
}  // namespace zomara
