#pragma once

#include "common/core/time.hpp"
#include "common/runtime/shared_time.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

/// Tells a host's nodes whether `zomara up` still runs. It has no key with which to report itself.
class SupervisorLiveness {
 public:
  /// Longer than the supervisor waits for a removed node to stop.
  static constexpr Duration timeout = 10s;

  explicit SupervisorLiveness(const std::filesystem::path& runtime_directory)
      : layout_(map_shared_file<SharedTime>(runtime_directory / "supervisor-liveness")) {}

  void record_progress(MonotonicTime now) { layout_->time_ns = to_nanoseconds(now); }

  /// False on a host that has never had a supervisor.
  bool has_expired(MonotonicTime now) const {
    const std::int64_t progress_ns = layout_->time_ns;
    return progress_ns != 0 && now - to_monotonic_time(progress_ns) > timeout;
  }

 private:
  std::shared_ptr<SharedTime> layout_;
};

}  // namespace zomara
