#include "common/runtime/daemon.hpp"
#include "concentrator/daemon/concentrator_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::concentrator, zomara::serve_concentrator);
}
