#pragma once

#include <string>
#include <utility>

#include "common/core/time.hpp"
#include "relay/log/disk_writer.hpp"

namespace zomara {

/// An operator's protection or inhibit of the relay's feeder. It is kept on disk, because it must
/// outlast the table that brought it, and a restart.
class OperatorBlock {
 public:
  static constexpr const char* disk_key = "blocked_until_ns";

  explicit OperatorBlock(const DiskContents& disk)
      : expiry_(to_grid_time(read_integer(disk, disk_key))) {}

  void set_expiry(Now now, GridTime expiry, DiskWriter& writer) {
    // A block may have come from another copy than the disk, so the first table saves it again.
    if (expiry != expiry_ || (!std::exchange(has_table_, true) && is_active(now.grid))) {
      expiry_ = expiry;
      writer.stage_change({disk_key, std::to_string(to_nanoseconds(expiry))}, now.monotonic);
    }
  }

  bool is_active(GridTime now) const { return now < expiry_; }

 private:
  GridTime expiry_;
  bool has_table_ = false;
};

}  // namespace zomara
