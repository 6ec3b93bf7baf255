#include "common/process/child_process.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "common/core/error.hpp"

namespace zomara {
namespace {

/// Runs between fork and exec, so it makes only async-signal-safe calls.
[[noreturn]] void execute_program(char* const* arguments, const SpawnOptions& options,
                                  pid_t parent_pid) {
  if (options.leads_process_group) {
    ::setpgid(0, 0);
  }
  // The parent's handler would consume a signal that arrives before exec.
  ::signal(SIGTERM, SIG_DFL);
  ::prctl(PR_SET_PDEATHSIG, options.parent_death_signal);
  if (options.output_descriptor >= 0) {
    ::dup2(options.output_descriptor, STDOUT_FILENO);
    ::dup2(options.output_descriptor, STDERR_FILENO);
  }
  if (options.stdin_descriptor >= 0) {
    ::dup2(options.stdin_descriptor, STDIN_FILENO);
  }
  if (options.stdout_descriptor >= 0) {
    ::dup2(options.stdout_descriptor, STDOUT_FILENO);
  }
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  if (::getppid() == parent_pid) {
    ::execv(arguments[0], arguments);
  }
  ::_exit(127);
}

/// A negative `timeout_ms` is unlimited.
bool poll_process_exit(const FileDescriptor& pid_descriptor, int timeout_ms) {
  pollfd request{pid_descriptor.get(), POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, timeout_ms)) > 0;
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& arguments, const SpawnOptions& options) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  // As a subreaper, this process can also wait for the child's descendants in the destructor.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t parent_pid = ::getpid();
  pid_ = ::access(pointers[0], X_OK) == 0 ? ::fork() : -1;
  if (pid_ < 0) {
    throw InputError("{}: cannot start: {}", arguments[0], std::strerror(errno));
  }
  if (pid_ == 0) {
    execute_program(pointers.data(), options, parent_pid);
  }
  group_ = options.leads_process_group ? -pid_ : pid_;
  if (options.leads_process_group) {
    ::setpgid(pid_, pid_);  // The group must exist before the first signal, whichever runs first.
  }
}

ChildProcess::ChildProcess(pid_t pid)
    : pid_(pid),
      group_(-pid),
      pid_descriptor_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {
  if (!pid_descriptor_.is_valid()) {
    throw InputError("cannot adopt process {}: {}", pid, std::strerror(errno));
  }
}

ChildProcess::~ChildProcess() {
  signal_group(SIGKILL);
  if (pid_descriptor_.is_valid()) {
    poll_process_exit(pid_descriptor_, -1);
    return;
  }
  while (::waitpid(group_, nullptr, 0) > 0 || errno == EINTR) {
  }
}

void ChildProcess::signal_group(int signal) const {
  // Another process reaps an adopted program, so its id can be reused once it has exited.
  if (!pid_descriptor_.is_valid() || !poll_exit_status()) {
    ::kill(group_, signal);
  }
}

void ChildProcess::request_stop() const {
  if (!poll_exit_status()) {
    ::kill(pid_, SIGTERM);
  }
  signal_group(SIGCONT);
}

std::optional<int> ChildProcess::poll_exit_status() const {
  if (pid_descriptor_.is_valid()) {
    return poll_process_exit(pid_descriptor_, 0) ? std::optional(unknown_exit_status)
                                                 : std::nullopt;
  }
  // WNOWAIT keeps the process id reserved until the destructor has signalled the group.
  siginfo_t information{};
  if (::waitid(P_PID, pid_, &information, WEXITED | WNOHANG | WNOWAIT) != 0 ||
      information.si_pid == 0) {
    return std::nullopt;
  }
  return information.si_status + (information.si_code == CLD_EXITED ? 0 : 128);
}

bool ChildProcess::wait_for_exit(MonotonicTime deadline) const {
  while (!poll_exit_status() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
  return poll_exit_status().has_value();
}

std::filesystem::path get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace zomara
