#pragma once

#include <string>

#include "common/core/ids.hpp"
#include "common/protocol/table.pb.h"
#include "relay/log/disk_writer.hpp"

namespace zomara {

/// The version of the first table after the newest operator command. A restarted relay reports it
/// until it has a table, which reveals a store that has lost that command.
class SavedTableVersion {
 public:
  explicit SavedTableVersion(const DiskContents& disk)
      : version_(read_integer(disk, version_key)), command_count_(read_integer(disk, count_key)) {}

  /// `header` must echo a report of this process, so that the leader has seen the saved version.
  void handle_table(MonotonicTime now, const wire::TableHeader& header, DiskWriter& writer) {
    if (header.command_count() != command_count_) {
      version_ = header.version();
      command_count_ = header.command_count();
      writer.stage_change({version_key, std::to_string(version_)}, now);
      writer.stage_change({count_key, std::to_string(command_count_)}, now);
    }
  }

  TableVersion get_version() const { return TableVersion{version_}; }

 private:
  static constexpr const char* version_key = "table_version";
  static constexpr const char* count_key = "command_count";

  std::uint64_t version_;
  std::uint32_t command_count_;
};

}  // namespace zomara
