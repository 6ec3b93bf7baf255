#include "common/runtime/daemon.hpp"
#include "devices/daemon/device_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::devices, zomara::serve_devices);
}
