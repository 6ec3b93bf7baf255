#pragma once

namespace zomara {

/// At equal priority, a thread that serves hundreds of relays gets no more of a saturated core than
/// each of them (journal/two-core-cluster.md).
enum class ThreadPriority {
  urgent,  ///< One thread that the whole fleet's trip path depends on.
  server,
  /// One of hundreds that wake together. It does not preempt the thread that wakes it, so a
  /// fan-out finishes in one pass.
  fleet,
  background,  ///< Work that nothing on the trip path waits for.
  deferred,    ///< A `fleet` thread that yields for now, and may return to `fleet` at any time.
};

/// Applies to the calling thread and to those that it starts later. `urgent` and `deferred` change
/// the priority only if the process may raise it: with CAP_SYS_NICE or an RLIMIT_NICE of 30.
void set_thread_priority(ThreadPriority priority);

}  // namespace zomara
