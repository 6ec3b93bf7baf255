#include "relay/daemon/input_waiter.hpp"

#include <sys/socket.h>

#include <array>
#include <thread>

#include <gtest/gtest.h>

#include "common/core/file_descriptor.hpp"

namespace zomara {
namespace {

// A lost wake-up makes this test hang.
TEST(InputWaiter, LosesNoWakeUpFromAnySource) {
  constexpr int event_count = 3000;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, descriptors.data()), 0);
  const FileDescriptor receiver(descriptors[0]);
  const FileDescriptor sender(descriptors[1]);
  Futex futex;
  InputWaiter waiter(futex, receiver.get());
  std::atomic<bool> has_event = false;
  std::atomic<int> handled_count = 0;

  const std::jthread source([&] {
    for (int index = 0; index < event_count; ++index) {
      has_event = index % 3 != 0;
      if (index % 3 == 0) {
        send(sender.get(), "x", 1, 0);
      } else if (index % 3 == 1) {
        futex.wake_waiters();
      } else {
        InputWaiter::interrupt_wait();
      }
      handled_count.wait(index);
    }
  });

  int datagram_count = 0;
  while (handled_count < event_count) {
    waiter.wait_for_input();
    char byte = 0;
    const bool has_datagram =
        InputWaiter::consume_socket_signal() && recv(receiver.get(), &byte, 1, 0) == 1;
    datagram_count += has_datagram ? 1 : 0;
    if (has_datagram || has_event.exchange(false)) {
      ++handled_count;
      handled_count.notify_one();
    }
  }
  EXPECT_EQ(datagram_count, event_count / 3);
}

}  // namespace
}  // namespace zomara
