#include "store/etcd/grpc_timers.hpp"

#include <mutex>
#include <thread>

#include <grpc/grpc.h>

#include "common/core/time.hpp"

// gRPC exports these but installs no header for them. A version without them keeps its own thread.
[[gnu::weak]] void grpc_timer_manager_set_threading(bool is_enabled);
[[gnu::weak]] void grpc_timer_manager_tick();

namespace zomara {
namespace {

constexpr Duration tick_period = 20ms;

[[noreturn]] void run_timers() {
  while (true) {
    std::this_thread::sleep_for(tick_period);
    grpc_timer_manager_tick();
  }
}

}  // namespace

void initialize_grpc() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    // Without this reference, gRPC would shut down on a detached thread while the process exits.
    grpc_init();
    if (grpc_timer_manager_set_threading != nullptr && grpc_timer_manager_tick != nullptr) {
      grpc_timer_manager_set_threading(false);
      std::thread(run_timers).detach();
    }
  });
}

}  // namespace zomara
