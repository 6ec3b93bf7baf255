#include "common/runtime/daemon.hpp"
#include "relay/daemon/relay_daemon.hpp"
#include "relay/daemon/resident_memory.hpp"
#include "sim/baselines/rocof_scheme.hpp"

int main(int argc, char** argv) {
  zomara::make_memory_resident();
  return zomara::run_daemon(argc, argv, zomara::Role::relay, [](const zomara::NodeConfig& config) {
    zomara::serve_relay(config, zomara::make_rocof_scheme);
  });
}
