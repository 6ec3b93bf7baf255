#include <fmt/format.h>

#include "command.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/supervisor/supervisor.hpp"
#include "sim/fault_host/fault_host.hpp"
#include "sim/testbed/stand_in.hpp"

namespace zomara {
namespace {

struct InitArguments {
  std::string deployment_path;
  std::string output_directory;
  bool is_renewal = false;
};

void initialize_deployment(const InitArguments& arguments) {
  const Deployment deployment = load_deployment(arguments.deployment_path);
  const std::filesystem::path directory = arguments.output_directory;
  write_deployment(deployment, directory,
                   arguments.is_renewal ? DeploymentData::omit : DeploymentData::create);
  for (const HostPlan& host : deployment.hosts) {
    fmt::print("{}: {} nodes on {}, ports {} to {}\n", (directory / host.name).string(),
               host.nodes.size(), host.address, host.first_port,
               host.first_port + host.count_ports() - 1);
  }
  fmt::print(
      "{}: operator and viewer tokens\nCopy each host's directory to that host, and run "
      "`zomara up --config DIRECTORY` there.\n",
      (directory / "client").string());
}

void start_host(const std::string& host_directory) {
  const bool is_stand_in = host_directory.empty();
  const HostConfig config = load_host_config(
      is_stand_in ? prepare_stand_in(get_stand_in_directory()).string() : host_directory);
  const auto supervise = config.has_fault_injection ? supervise_fault_host : supervise_host;
  supervise(config, [&] {
    fmt::print("Host {} {} {} nodes, with data in {}\n", config.name,
               config.is_testbed ? "is a testbed for" : "runs", config.nodes.size(),
               config.get_data_root().string());
    fmt::print("Console: {}\n", fmt::join(config.console_urls, " or "));
    if (is_stand_in) {
      fmt::print("Operator token: {}\nPress Ctrl-C to stop.\n",
                 load_client_config(config.directory).token);
    }
    std::fflush(stdout);
  });
}

void install_deployment_commands(CLI::App& app, int& /*exit_code*/) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App* init =
      app.add_subcommand("init", "Write each host's configuration and keys from a deployment file");
  init->add_option("deployment", arguments->deployment_path, "The deployment file")->required();
  init->add_option("-o,--output", arguments->output_directory, "A new directory")->required();
  init->add_flag("--renew", arguments->is_renewal,
                 "Write no data directories, to replace the files of hosts that already have data");
  init->callback([arguments] { initialize_deployment(*arguments); });

  const auto host_directory = std::make_shared<std::string>();
  CLI::App* up =
      app.add_subcommand("up", "Start and supervise a host's nodes, or the whole stand-in");
  up->add_option("--config", *host_directory,
                 "A host's directory from `zomara init`; default: the Zomara stand-in, which keeps "
                 "its data in ~/.local/state/zomara");
  up->callback([host_directory] { start_host(*host_directory); });
}

const CommandRegistration registration("deployment", install_deployment_commands);

}  // namespace
}  // namespace zomara
