#pragma once

#include <cstdint>

#include "common/bus/futex.hpp"

namespace zomara {

/// Lets one thread sleep in one system call until a sample, a datagram, a disk completion or a stop
/// request arrives. Samples wake the futex; the others interrupt the wait with SIGIO. The handler
/// also changes the futex's count, so a signal that arrives just before the wait is not lost.
/// journal/process-bus.md compares the alternatives. A process has at most one instance.
class InputWaiter {
 public:
  /// Construct it on the thread that will wait.
  InputWaiter(Futex& sample_futex, int socket_descriptor);
  InputWaiter(const InputWaiter&) = delete;
  InputWaiter& operator=(const InputWaiter&) = delete;
  ~InputWaiter();

  /// Returns at once if anything happened since the previous call returned.
  void wait_for_input(std::uint32_t mask = Futex::full_mask,
                      std::optional<Duration> timeout = std::nullopt);

  /// True if a datagram may have arrived since the previous call.
  static bool consume_socket_signal();

  /// Safe in any thread and in a signal handler.
  static void interrupt_wait();

 private:
  Futex& sample_futex_;
  std::uint32_t observed_count_;
};

}  // namespace zomara
