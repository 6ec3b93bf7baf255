#include <algorithm>

#include <fmt/format.h>
#include <spdlog/logger.h>

#include "command.hpp"
#include "common/core/error.hpp"
#include "common/runtime/log_sink.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/deployment/revision.hpp"
#include "ops/supervisor/supervisor.hpp"
#include "sim/fault_host/fault_host.hpp"
#include "sim/testbed/stand_in.hpp"

namespace zomara {
namespace {

struct InitArguments {
  std::string deployment_path;
  std::string output_directory;
  std::string previous_directory;
  bool rotates_keys = false;
  std::vector<std::string> reissued_accounts;
  bool is_renewal = false;
};

void print_hosts(const Deployment& deployment, const std::filesystem::path& directory) {
  for (const HostPlan& host : deployment.hosts) {
    fmt::print("{}: {} nodes on {}, ports {} to {}\n", (directory / host.name).string(),
               host.nodes.size(), host.address, host.first_port,
               host.first_port + host.count_ports() - 1);
  }
}

/// systemd escapes other characters in the instance name, from which its unit derives the
/// directory.
void check_new_host_names(const Deployment& previous, const Deployment& deployment) {
  for (const HostPlan& host : deployment.hosts) {
    if (previous.find_host(host.name) == nullptr &&
        std::ranges::any_of(host.name, [](unsigned char byte) { return byte >= 0x80; })) {
      throw InputError("host name \"{}\" must be ASCII, because it names a systemd unit",
                       host.name);
    }
  }
}

void initialize_deployment(const InitArguments& arguments) {
  Deployment previous;
  DeploymentSecrets secrets;
  if (!arguments.previous_directory.empty()) {
    previous = load_written_deployment(arguments.previous_directory);
    secrets.revision = load_host_config(std::filesystem::path(arguments.previous_directory) /
                                        previous.hosts[0].name)
                           .revision +
                       1;
  }
  const Deployment deployment = load_renewed_deployment(arguments.deployment_path, previous);
  check_new_host_names(previous, deployment);
  const std::filesystem::path directory = arguments.output_directory;
  write_deployment(deployment, directory,
                   arguments.is_renewal ? DeploymentData::omit : DeploymentData::create, secrets);
  print_hosts(deployment, directory);
  fmt::print(
      "{}: one file for each account\nCopy each host's directory to that host, and run "
      "`zomara up --config DIRECTORY` there.\nKeep {} private: the next change needs it, and it "
      "holds every key.\n",
      (directory / "client").string(), directory.string());
}

void print_removed_nodes(const Deployment& previous, const Deployment& deployment) {
  for (const HostPlan& host : previous.hosts) {
    if (const HostPlan* next = deployment.find_host(host.name); next == nullptr) {
      fmt::print("Host {} is retired: stop it.\n", host.name);
    } else if (next->kept_ports.size() < host.nodes.size()) {
      fmt::print("Nodes that leave host {}: {}.\n", host.name,
                 host.nodes.size() - next->kept_ports.size());
    }
  }
}

void print_account_changes(std::map<std::string, std::string> previous_tokens,
                           const Deployment& deployment) {
  for (const AccountPlan& account : deployment.accounts) {
    if (previous_tokens.erase(account.name) == 0) {
      fmt::print("Account {0} has a new token, in client/{0}.toml.\n", account.name);
    }
  }
  for (const auto& [name, token] : previous_tokens) {
    fmt::print("Account {} is revoked once every coordinator has this revision.\n", name);
  }
}

void revise_deployment(const InitArguments& arguments) {
  const Deployment previous = load_written_deployment(arguments.previous_directory);
  const Deployment deployment = load_deployment(arguments.deployment_path, previous);
  check_online_change(previous, deployment);
  check_new_host_names(previous, deployment);
  DeploymentSecrets secrets = load_secrets(previous, arguments.previous_directory);
  for (const std::string& name : arguments.reissued_accounts) {
    if (secrets.tokens.erase(name) == 0) {
      throw InputError("--reissue: {} has no account \"{}\"", arguments.previous_directory, name);
    }
  }
  if (arguments.rotates_keys) {
    secrets.advance_rotation();
  }
  write_deployment(deployment, arguments.output_directory, DeploymentData::omit, secrets);
  print_hosts(deployment, arguments.output_directory);
  print_removed_nodes(previous, deployment);
  print_account_changes(secrets.tokens, deployment);
  if (const std::uint32_t step = secrets.key_step % rotation_step_count; step != 0) {
    fmt::print(
        "The key rotation is at step {} of {}. Apply this step on every host before the next on "
        "any.\n",
        step, rotation_step_count);
  }
  fmt::print("This is revision {}. Run `zomara apply` on one host at a time, servers first.\n",
             secrets.revision);
}

void start_host(const std::string& host_directory) {
  const bool is_stand_in = host_directory.empty();
  const HostConfig config = load_host_config(
      is_stand_in ? prepare_stand_in(get_stand_in_directory()).string() : host_directory);
  const auto supervise = config.has_fault_injection ? supervise_fault_host : supervise_host;
  spdlog::logger output("", std::make_shared<NonBlockingLogSink>(STDOUT_FILENO));
  output.set_pattern("%v");
  supervise(config, [&] {
    output.info("Host {} {} {} nodes, with data in {}", config.name,
                config.is_testbed ? "is a testbed for" : "runs", config.nodes.size(),
                config.get_data_root().string());
    output.info("Console: {}", fmt::join(config.console_urls, " or "));
    if (is_stand_in) {
      output.info("Operator token: {}\nPress Ctrl-C to stop.",
                  load_client_config(config.directory).token);
    }
  });
}

void install_deployment_commands(CLI::App& app, int& /*exit_code*/) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App* init =
      app.add_subcommand("init", "Write each host's configuration and keys from a deployment file");
  init->add_option("deployment", arguments->deployment_path, "The deployment file")->required();
  init->add_option("-o,--output", arguments->output_directory, "A new directory")->required();
  CLI::Option* from =
      init->add_option("--from", arguments->previous_directory,
                       "The previous output: write its next revision, for `zomara apply`")
          ->check(CLI::ExistingDirectory);
  init->add_flag("--rotate-keys", arguments->rotates_keys,
                 "Take the next of the 3 steps that replace all keys and certificates")
      ->needs(from);
  init->add_option("--reissue", arguments->reissued_accounts, "Replace this account's token")
      ->allow_extra_args(false)
      ->needs(from);
  init->add_flag("--renew", arguments->is_renewal,
                 "Write new keys and no data, to replace the files of hosts that are all stopped; "
                 "with --from, nodes stay with their data")
      ->excludes("--rotate-keys")
      ->excludes("--reissue");
  init->callback([arguments, from] {
    (from->empty() || arguments->is_renewal ? initialize_deployment
                                            : revise_deployment)(*arguments);
  });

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
