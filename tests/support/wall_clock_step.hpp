#pragma once

// Replaces the C library's clock_gettime in a test program. Include it in one source file only.

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <ctime>

namespace zomara {

/// Shifts the wall clock that this process reads, until it is destroyed.
class WallClockStep {
 public:
  explicit WallClockStep(std::chrono::seconds step) { step_s = step.count(); }
  ~WallClockStep() { step_s = 0; }

  static inline std::atomic<time_t> step_s = 0;
};

/// Added to CLOCK_BOOTTIME but not to CLOCK_MONOTONIC, as the time in a suspend is.
inline std::atomic<time_t> suspended_s = 0;

}  // namespace zomara

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  time->tv_sec += clock == CLOCK_REALTIME ? zomara::WallClockStep::step_s.load() : 0;
  time->tv_sec += clock == CLOCK_BOOTTIME ? zomara::suspended_s.load() : 0;
  return status;
}
