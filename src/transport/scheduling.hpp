#pragma once

namespace zomara {

enum class ThreadPriority {
  urgent,  ///< One thread that the whole fleet's trip path depends on.
  /// One of hundreds that wake together. It does not preempt the thread that wakes it, so a
  /// fan-out finishes in one pass.
  fleet,
  background,  ///< Long computations that nothing on the trip path waits for.
};

/// Applies to the calling thread and to threads that it starts later. It does what the process's
/// privileges allow, and never fails.
void set_thread_priority(ThreadPriority priority);

}  // namespace zomara
