#include "common/bus/futex.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/transport/wait.hpp"

namespace zomara {

void Futex::wait_for_change(std::uint32_t count, std::optional<Duration> timeout,
                            std::uint32_t mask) const {
  const timespec deadline =
      timeout ? to_timespec(std::chrono::steady_clock::now().time_since_epoch() + *timeout)
              : timespec{};
  syscall(SYS_futex, &count_, FUTEX_WAIT_BITSET, count, timeout ? &deadline : nullptr, nullptr,
          mask);
}

void Futex::wake_sleepers(int max_count, std::uint32_t mask) {
  syscall(SYS_futex, &count_, FUTEX_WAKE_BITSET, max_count, nullptr, nullptr, mask);
}

}  // namespace zomara
