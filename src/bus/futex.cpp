#include "bus/futex.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "transport/wait.hpp"

namespace zomara {

void Futex::wait_for_change(std::uint32_t count, std::optional<Duration> timeout) const {
  const timespec interval = to_timespec(timeout.value_or(Duration{}));
  syscall(SYS_futex, &count_, FUTEX_WAIT, count, timeout ? &interval : nullptr, nullptr, 0);
}

void Futex::wake_sleepers(int max_count) {
  syscall(SYS_futex, &count_, FUTEX_WAKE, max_count, nullptr, nullptr, 0);
}

}  // namespace zomara
