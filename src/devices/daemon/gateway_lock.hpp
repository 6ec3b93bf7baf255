#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "common/core/file_descriptor.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Makes one of a host's device gateways active. The kernel releases the lock only when its holder
/// has exited or destroyed this object, so coils and samples never have two writers.
/// A process has at most one instance.
class GatewayLock {
 public:
  static constexpr Duration poll_period = 4ms;
  /// A trip command is valid for 80 ms, in which the standby must also connect to the breaker.
  static constexpr Duration stall_timeout = 36ms;
  /// Applies until the holder's first `record_progress`.
  static constexpr Duration startup_timeout = 2s;

  /// `exit_timeout` limits the wait for the previous holder to close its ports and connections.
  explicit GatewayLock(const std::filesystem::path& runtime_directory,
                       Duration exit_timeout = stall_timeout);

  /// The standby calls it every `poll_period` until it returns true. It kills a holder that has
  /// stalled. Timeouts are counted in calls, so a pause of the whole host kills no process.
  bool try_acquire();

  /// The holder calls it several times in each `stall_timeout`.
  void record_progress();

 private:
  struct Progress {
    static constexpr std::uint64_t current_version = 1;

    std::atomic<std::uint64_t> version;
    std::atomic<std::uint64_t> count;
    std::atomic<pid_t> pid;  ///< Of the process that last incremented `count`.
  };

  Duration exit_timeout_;
  std::shared_ptr<Progress> progress_;
  FileDescriptor lock_file_;
  pid_t pid_ = ::getpid();
  std::pair<pid_t, std::uint64_t> observed_progress_;  ///< The holder and the count.
  Duration stall_duration_{};
};

}  // namespace zomara
