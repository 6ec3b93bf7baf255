#pragma once

#include <atomic>
#include <span>

#include "common/core/link_traffic.hpp"

namespace zomara {

/// The newest report of one relay or meter. It starts at the epoch.
struct SourceProgress {
  GridTime sample_time;
  GridTime report_time;
};

/// Decides when a substation sends. Its frames leave once its sources have reported a sample, and
/// its link has carried the previous ones. So a slow link gets several samples in each frame, and
/// has no queue.
///
/// It is valid as all zeros, and both lanes of a host share it. A lost update is harmless. In each
/// call, `kbit_s` is `SystemOptions::link_kbit_s`, and `size` includes the headers.
class UplinkSchedule {
 public:
  /// A frame waits this long for a source that reported the previous sample.
  static constexpr Duration max_source_wait = 2ms;

  GridTime get_frame_time(std::span<const SourceProgress> sources) const;

  void add_datagram(GridTime now, double kbit_s, std::size_t size);

  /// For a datagram that is no frame, and leaves at once or never. Adds it and returns true, unless
  /// its class has used its share: log records, or all others. Relays repeat both.
  bool admit_datagram(GridTime now, double kbit_s, std::size_t size, bool has_log_records);

 private:
  std::atomic<std::int64_t> idle_ns_{};
  std::atomic<std::int64_t> log_idle_ns_{};
  std::atomic<std::int64_t> request_idle_ns_{};
};

}  // namespace zomara
