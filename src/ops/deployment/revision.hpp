#pragma once

#include "ops/deployment/deployment.hpp"

// What a revision of a running deployment keeps from the previous one.
namespace zomara {

/// Reads the hosts, nodes, ports and grid from a directory that `write_deployment` wrote.
Deployment load_written_deployment(const std::filesystem::path& directory);

/// Loads a deployment for hosts that are all stopped. Its nodes stay on their hosts in `previous`,
/// which may be empty, and get new ports.
Deployment load_renewed_deployment(const std::filesystem::path& path, Deployment previous);

/// Gives each host and server of `deployment` the index that it has in `previous`, or a free one.
void keep_indexes(const Deployment& previous, Deployment& deployment);

void keep_ports(const Deployment& previous, Deployment& deployment);

/// Throws `InputError` if stored data would change its meaning, or if hosts on the two revisions
/// could not work together.
void check_online_change(const Deployment& previous, const Deployment& deployment);

}  // namespace zomara
