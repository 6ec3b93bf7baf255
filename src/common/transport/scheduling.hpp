#pragma once

namespace zomara {

/// The order in which a host's threads get a core when there are too few, highest first. At equal
/// priority the kernel starves the threads that compute most, and those are the ones that a cut
/// needs (journal/two-core-cluster.md).
enum class ThreadPriority {
  process_bus,
  /// One thread that the whole fleet's trip path depends on. It preempts the `fleet` threads,
  /// because relays that receive no summary decide alone, and then open out of order.
  urgent,
  /// A relay that a cut can reach. It does not preempt the thread that wakes it, so a fan-out
  /// finishes in one pass.
  fleet,
  server,
  background,  ///< Occasional work that nothing on the trip path waits for.
  deferred,    ///< A relay that no cut can reach.
};

/// Applies to the calling thread. The first three priorities use the real-time class if the process
/// may (RLIMIT_RTPRIO). New threads and programs inherit a nice value, but not that class. Without
/// privileges (RLIMIT_NICE), a thread can lower its priority but not raise it.
void set_thread_priority(ThreadPriority priority);

}  // namespace zomara
