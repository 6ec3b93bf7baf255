#include "common/runtime/daemon.hpp"
#include "store/supervisor/supervisor.hpp"

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::store, zomara::supervise_store_member);
}
