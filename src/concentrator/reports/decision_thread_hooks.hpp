#pragma once

#include <functional>

#include "common/core/time.hpp"

namespace zomara {

/// What a driver provides so that a concentrator decides on a separate thread, which calls each.
struct DecisionThreadHooks {
  std::function<void()> prepare_thread;  ///< Once, at its start.
  std::function<GridTime()> get_time;
  /// The driver then calls `Concentrator::take_decisions` on its own thread.
  std::function<void()> notify_output;
};

}  // namespace zomara
