#pragma once

#include <filesystem>

namespace zomara {

struct UpdateOptions {
  std::filesystem::path host_directory;
  std::filesystem::path revision_directory;  ///< Empty to keep the host's files.
  /// Of the fleet's relays, how many may be out of service. The default is half the fault budget.
  double restart_percent = 5;
  double timeout_s = 30;
  /// Every server host runs the installed programs, so this one's relays may start them too.
  bool are_servers_upgraded = false;
};

/// Installs a revision in a host's directory. If the host runs, its nodes then reload it, and those
/// whose startup settings or program have changed restart a few at a time. Returns false if a node
/// is not in service `timeout_s` after the last restart. Throws `InputError` for bad input, before
/// it changes anything. As root, the process becomes the directory's owner.
bool update_host(const UpdateOptions& options);

}  // namespace zomara
