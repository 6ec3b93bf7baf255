#include "runtime/daemon.hpp"
#include "runtime_concentrator/concentrator_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::concentrator, zomara::serve_concentrator);
}
