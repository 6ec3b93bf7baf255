#include "common/transport/wait.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <system_error>

namespace zomara {

void wait_until_readable(std::initializer_list<int> descriptors, MonotonicTime deadline) {
  std::array<pollfd, 4> entries{};
  std::size_t entry_count = 0;
  for (const int descriptor : descriptors) {
    entries.at(entry_count++) = {.fd = descriptor, .events = POLLIN};
  }
  const MonotonicTime now = std::chrono::steady_clock::now();
  const timespec timeout = to_timespec(std::max(deadline, now) - now);
  ppoll(entries.data(), entry_count, &timeout, nullptr);
}

WakeEvent::WakeEvent() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_.get() < 0) {
    throw std::system_error(errno, std::generic_category(), "eventfd");
  }
}

void WakeEvent::set_event() const { eventfd_write(descriptor_.get(), 1); }

void WakeEvent::clear_event() const {
  eventfd_t count = 0;
  eventfd_read(descriptor_.get(), &count);
}

timespec to_timespec(Duration duration) { return {duration / 1s, (duration % 1s).count()}; }

}  // namespace zomara
