#pragma once

#include <initializer_list>

#include "common/core/file_descriptor.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Blocks until one of at most 4 `descriptors` is readable, `deadline` passes or a signal arrives.
void wait_until_readable(std::initializer_list<int> descriptors, MonotonicTime deadline);

/// A flag that a thread can wait for together with sockets.
class WakeEvent {
 public:
  WakeEvent();

  /// Safe in any thread and in a signal handler.
  void set_event() const;
  void clear_event() const;

  /// Readable while the event is set.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

timespec to_timespec(Duration duration);

}  // namespace zomara
