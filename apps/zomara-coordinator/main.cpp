#include "common/runtime/daemon.hpp"
#include "coordinator/daemon/coordinator_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::coordinator, zomara::serve_coordinator);
}
