#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/core/file_descriptor.hpp"
#include "common/core/time.hpp"

namespace zomara {

struct SpawnOptions {
  /// The child gets this signal when the thread that started it ends, however it ends. 0 is none.
  int parent_death_signal = SIGKILL;
  int output_descriptor = -1;  ///< For stdout and stderr; a negative value inherits them.
  /// If false, the child stays in the caller's process group, and "group" below is the child alone.
  bool leads_process_group = true;
  int stdin_descriptor = -1;
  int stdout_descriptor = -1;  ///< Takes precedence over `output_descriptor`.
};

/// A program that leads its own process group. Destruction kills the group.
class ChildProcess {
 public:
  /// Only a parent can read an exit status, so an adopted program has this one.
  static constexpr int unknown_exit_status = -1;

  /// `arguments[0]` is the program's path. Throws `InputError` if it cannot be started.
  explicit ChildProcess(const std::vector<std::string>& arguments,
                        const SpawnOptions& options = {});
  /// Adopts the group leader `pid`, which another process started. Throws `InputError` if it
  /// cannot.
  explicit ChildProcess(pid_t pid);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }

  void signal_group(int signal) const;

  /// Sends SIGTERM to the program alone, and resumes the group in case it is stopped.
  void request_stop() const;

  /// The exit status, or 128 plus the signal; empty while the program runs.
  std::optional<int> poll_exit_status() const;

  /// Returns false if the program still runs at `deadline`.
  bool wait_for_exit(MonotonicTime deadline) const;

 private:
  pid_t pid_ = -1;
  pid_t group_ = 0;                ///< As `kill` and `waitpid` name it.
  FileDescriptor pid_descriptor_;  ///< Valid for an adopted program.
};

/// The path of `name` in the directory of the running executable.
std::filesystem::path get_sibling_program(const std::string& name);

}  // namespace zomara
