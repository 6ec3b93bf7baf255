#include "common/runtime/daemon.hpp"
#include "meter/daemon/meter_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::meter, zomara::serve_meter);
}
