#include <filesystem>
#include <memory>

#include "command.hpp"
#include "common/core/error.hpp"
#include "store/supervisor/maintenance.hpp"

namespace zomara {
namespace {

constexpr int exit_degraded = 3;

struct StoreArguments {
  std::string node_path;
  std::string backup_path;
  std::set<std::uint32_t> lost_members;
  bool accepts_data_loss = false;
  bool is_from_real_devices = false;

  NodeConfig load_config() const {
    NodeConfig config = load_node_config(node_path);
    if (config.self.id.role != Role::store) {
      throw InputError("{}: the node is {}, expected a store member", node_path,
                       to_string(config.self.id));
    }
    // A stopped host has no injected faults. Mapping them would create its runtime directory as
    // this user, whom the supervisor may not accept.
    config.has_fault_injection =
        config.has_fault_injection && std::filesystem::exists(config.runtime_directory);
    return config;
  }
};

void install_store_command(CLI::App& app, int& exit_code) {
  CLI::App* store = app.add_subcommand("store", "Inspect, back up and recover the store");
  store->require_subcommand(1);
  const auto arguments = std::make_shared<StoreArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description) {
    CLI::App* command = store->add_subcommand(name, description);
    command->add_option("--node", arguments->node_path, "A store member's file, nodes/store-N.toml")
        ->required();
    return command;
  };

  add_command("status", "Show each member; exit 1 if the store is not serving, 3 if it is degraded")
      ->callback([arguments, &exit_code] {
        const StoreHealth health = query_store_health(arguments->load_config());
        fmt::print("{}", health.description);
        exit_code = health.is_serving ? exit_success : exit_failure;
        if (health.is_serving && !health.is_redundant) {
          fmt::print("The store is degraded. Restart no other member.\n");
          exit_code = exit_degraded;
        }
      });

  CLI::App* backup = add_command("backup", "Save a snapshot of the running store");
  backup->add_option("FILE", arguments->backup_path, "The file to create")->required();
  backup->callback([arguments] {
    back_up_store(arguments->load_config(), arguments->backup_path);
    fmt::print("Saved {}\n", arguments->backup_path);
  });

  CLI::App* restore = add_command("restore", "Replace the stopped store's data with a backup");
  restore->add_option("FILE", arguments->backup_path, "A file from `store backup`")->required();
  restore
      ->add_flag("--accept-data-loss", arguments->accepts_data_loss,
                 "Confirm that writes after the backup are discarded")
      ->required();
  restore->add_flag("--from-real-devices", arguments->is_from_real_devices,
                    "Confirm that an earlier release's backup is not from a simulated plant");
  restore->callback([arguments] {
    restore_store(arguments->load_config(), arguments->backup_path,
                  arguments->is_from_real_devices);
    fmt::print("Restored. Start every store member; the others will copy this one.\n");
  });

  CLI::App* start = add_command("start-without", "Let a cold start proceed without lost members");
  start->add_option("INDEX", arguments->lost_members, "Each lost member's index")->required();
  start->add_flag("--accept-data-loss", arguments->accepts_data_loss,
                  "Proceed even if confirmed writes may be lost");
  start->callback([arguments] {
    const NodeConfig config = arguments->load_config();
    start_store_without(config, arguments->lost_members, arguments->accepts_data_loss);
    fmt::print(
        "{}\n",
        wait_for_serving_majority(config, arguments->lost_members)
            ? "The store is serving."
            : "The store has a leader. It serves once a majority of the members has joined.");
  });
}

const CommandRegistration registration("store", install_store_command);

}  // namespace
}  // namespace zomara
