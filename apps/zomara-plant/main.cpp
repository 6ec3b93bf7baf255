#include "common/runtime/daemon.hpp"
#include "sim/plant_daemon/plant_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::plant, zomara::serve_plant);
}
