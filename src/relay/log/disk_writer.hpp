#pragma once

#include <cstdint>

#include "common/core/time.hpp"
#include "relay/log/disk.hpp"

namespace zomara {

inline constexpr const char* disk_format_key = "format";
inline constexpr std::int64_t disk_format_version = 1;

/// Throws `InputError` unless `disk` is empty or has the format version that `DiskWriter` writes.
void check_disk_format(const DiskContents& disk);

/// Returns 0 if `key` is absent or its value is not a decimal integer.
std::int64_t read_integer(const DiskContents& disk, const std::string& key);

/// Batches changes into one write at a time, and retries a failed write. It keeps one change for
/// each key, so a disk that never works uses bounded memory.
class DiskWriter {
 public:
  static constexpr Duration retry_interval = 200ms;
  static constexpr Duration slow_write_limit = 2s;

  /// The change joins the next write, which starts by `deadline` if the disk is idle.
  void stage_change(DiskChange change, MonotonicTime deadline);

  /// Drops the pending creation of `key`. If it is in flight and succeeds, a later write deletes
  /// it.
  void cancel_change(const std::string& key);

  /// Sets `write` if one is due and none is in flight.
  void start_write(MonotonicTime now, std::optional<DiskWrite>& write);

  void complete_write(MonotonicTime now, bool is_durable);

  /// True from `stage_change` until the change is durable.
  bool is_pending(const std::string& key) const {
    return staged_.contains(key) || in_flight_.contains(key);
  }

  /// True if the last write failed or the present one is slow.
  bool has_alarm(MonotonicTime now) const {
    return has_failed_ || (write_start_ && now - *write_start_ > slow_write_limit);
  }

 private:
  using Changes = std::map<std::string, std::optional<std::string>>;

  MonotonicTime deadline_ = MonotonicTime::max();
  std::optional<MonotonicTime> write_start_;
  bool has_failed_ = false;
  Changes staged_;
  Changes in_flight_;
  Changes cancelled_;  ///< Deletions that are needed if the write in flight succeeds.
};

}  // namespace zomara
