#pragma once

#include <thread>

#include "common/core/time.hpp"

namespace zomara {

/// Polls `condition` in real time. Returns false if it is still false after `timeout`.
template <typename Condition>
bool wait_until(const Condition& condition, Duration timeout = 10s) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace zomara
