#pragma once

#include "common/config/host_config.hpp"

namespace zomara {

/// `zomara init --renew` can renumber nodes. This gives a store member without data the directory
/// of the host's former member. Throws `InputError` if relays have been moved away from their data,
/// or if the data of a simulated plant would be used with real devices, or the reverse.
void match_data_to_nodes(const HostConfig& host);

}  // namespace zomara
