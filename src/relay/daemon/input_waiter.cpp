#include "relay/daemon/input_waiter.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <system_error>

#include "common/runtime/daemon.hpp"

namespace zomara {
namespace {

std::atomic<Futex*> waited_futex = nullptr;
std::atomic<pid_t> waiting_thread = 0;
std::atomic<bool> has_signal = false;

#ifdef __SANITIZE_THREAD__
// ThreadSanitizer delays signal handlers until the next instrumented call, which follows the wait.
constexpr std::optional<Duration> wait_timeout = 5ms;
#else
constexpr std::optional<Duration> wait_timeout;
#endif

void handle_io_signal(int /*signal*/) {
  has_signal = true;
  if (Futex* futex = waited_futex) {
    futex->increment_count();
  }
}

}  // namespace

InputWaiter::InputWaiter(Futex& sample_futex, int socket_descriptor)
    : sample_futex_(sample_futex), observed_count_(sample_futex.get_count()) {
  struct sigaction action = {};
  action.sa_handler = handle_io_signal;
  const f_owner_ex owner{F_OWNER_TID, gettid()};
  if (sigaction(SIGIO, &action, nullptr) != 0 ||
      fcntl(socket_descriptor, F_SETOWN_EX, &owner) != 0 ||
      fcntl(socket_descriptor, F_SETFL, O_NONBLOCK | O_ASYNC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot enable SIGIO");
  }
  waited_futex = &sample_futex;
  waiting_thread = owner.pid;
  has_signal = true;  // Datagrams may be waiting already.
  set_stop_callback(interrupt_wait);
}

InputWaiter::~InputWaiter() {
  set_stop_callback(nullptr);
  waiting_thread = 0;
  waited_futex = nullptr;
}

void InputWaiter::wait_for_input(std::uint32_t mask, std::optional<Duration> timeout) {
  sample_futex_.wait_for_change(observed_count_, timeout ? timeout : wait_timeout, mask);
  observed_count_ = sample_futex_.get_count();
}

bool InputWaiter::consume_socket_signal() { return has_signal.exchange(false); }

void InputWaiter::interrupt_wait() {
  if (const pid_t thread = waiting_thread) {
    tgkill(getpid(), thread, SIGIO);
  }
}

}  // namespace zomara
