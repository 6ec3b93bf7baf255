#pragma once

#include <filesystem>
#include <memory>

#include "common/core/ids.hpp"
#include "relay/log/disk.hpp"

namespace zomara {

/// A second copy of a relay's block and shadow mode, in the host's runtime directory. A relay that
/// restarts with an empty, old or unreadable disk keeps them, although it may receive no table.
class SettingsCopy {
 public:
  SettingsCopy(const std::filesystem::path& runtime_directory, FeederId feeder);

  /// Returns `disk` with the copy's settings, which are never older. The copy takes any that it
  /// lacks from `disk`.
  DiskContents merge_contents(DiskContents disk);

  /// Copies the settings in `write`, before it goes to the disk.
  void apply_changes(const DiskWrite& write);

 private:
  struct Layout;

  DiskContents read_settings() const;
  void write_settings(const DiskContents& settings);

  std::shared_ptr<Layout> layout_;
};

}  // namespace zomara
