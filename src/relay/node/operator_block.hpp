#pragma once

#include <string>

#include "common/core/time.hpp"
#include "relay/log/disk_writer.hpp"

namespace zomara {

/// An operator's protection or inhibit of the relay's feeder. It is kept on disk, because it must
/// outlast the table that brought it, and a restart.
class OperatorBlock {
 public:
  /// An unread disk may hold a block, so `has_unread_disk` blocks until the first table.
  OperatorBlock(const DiskContents& disk, bool has_unread_disk)
      : expiry_(has_unread_disk ? GridTime::max() : to_grid_time(read_integer(disk, disk_key))) {}

  void set_expiry(Now now, GridTime expiry, DiskWriter& writer) {
    if (expiry != expiry_) {
      expiry_ = expiry;
      writer.stage_change({disk_key, std::to_string(to_nanoseconds(expiry))}, now.monotonic);
    }
  }

  bool is_active(GridTime now) const { return now < expiry_; }

 private:
  static constexpr const char* disk_key = "blocked_until_ns";

  GridTime expiry_;
};

}  // namespace zomara
