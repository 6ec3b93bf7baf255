#pragma once

#include <cstddef>

namespace zomara {

struct SocketOptions {
  /// The most buffers that one system call receives.
  std::size_t receive_batch_size = 64;
  /// Lets the kernel deliver a burst from one sender in one buffer (UDP GRO).
  bool use_receive_offload = false;
  /// Passes consecutive datagrams of one size and destination as one buffer (UDP GSO).
  bool use_send_offload = true;
  /// Concatenates consecutive datagrams for one destination, up to this size. The receiver must be
  /// able to split them, and needs `use_receive_offload` for its large buffers.
  std::size_t max_concatenated_size = 0;
  /// Threads that make the system calls for sending, which take about 3 us for each datagram. With
  /// 0 the caller makes them, which saves a wake-up (journal/concentrator-cost.md).
  std::size_t send_thread_count = 0;
};

}  // namespace zomara
