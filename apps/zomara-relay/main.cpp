#include "common/runtime/daemon.hpp"
#include "relay/daemon/relay_daemon.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::relay, zomara::serve_relay);
}
