#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Runs one store member until the daemon must stop. It changes the working directory.
///
/// A disk cannot show that it was rolled back, so a member never votes with its former peers
/// again. After every stop the member either joins the running cluster as a new, empty learner or,
/// if all members are stopped and its log is the most complete, founds a cluster for them to join.
void supervise_store_member(NodeConfig config);

}  // namespace zomara
