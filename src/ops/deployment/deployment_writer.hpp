#pragma once

#include "common/config/host_config.hpp"
#include "ops/deployment/deployment.hpp"
#include "ops/deployment/secrets.hpp"

namespace zomara {

enum class DeploymentData : std::uint8_t {
  create,  ///< The first start forms an empty store.
  omit,    ///< The files replace those of hosts that already have data.
};

/// Writes a directory for each host, and the directories client and authority. `output_directory`
/// must not exist or be empty, and appears whole or not at all.
void write_deployment(const Deployment& deployment, const std::filesystem::path& output_directory,
                      DeploymentData data = DeploymentData::create, DeploymentSecrets secrets = {});

/// Creates the data of a host that has never run: a store member that may form a new store, and
/// `plant_settings` if the host runs the plant. With `omit` it writes only the latter.
void create_host_data(const HostConfig& host, std::string_view plant_settings,
                      DeploymentData data = DeploymentData::create);

}  // namespace zomara
