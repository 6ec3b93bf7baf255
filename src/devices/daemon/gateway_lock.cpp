#include "devices/daemon/gateway_lock.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/transport/shared_file.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

/// Gives each thread of the process `pid` the caller's priority. A killed process holds its lock
/// until its last thread has exited, and in a shed one with a lower priority can wait for a second.
void lend_priority(pid_t pid) {
  const int policy = ::sched_getscheduler(0);
  sched_param parameters{};
  ::sched_getparam(0, &parameters);
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
       !error && task != end; task.increment(error)) {
    ::sched_setscheduler(std::stoi(task->path().filename().string()), policy, &parameters);
  }
}

}  // namespace

GatewayLock::GatewayLock(const std::filesystem::path& runtime_directory, Duration exit_timeout)
    : exit_timeout_(exit_timeout),
      progress_(map_shared_file<Progress>(runtime_directory / "devices-progress")) {
  const std::filesystem::path path = runtime_directory / "devices-lock";
  lock_file_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock_file_.is_valid()) {
    throw InputError("{}: cannot open: {}", path.string(), std::strerror(errno));
  }
}

bool GatewayLock::try_acquire() {
  // Unlike `flock`, a POSIX record lock names its holder.
  struct flock request = {.l_type = F_WRLCK};
  if (::fcntl(lock_file_.get(), F_SETLK, &request) == 0) {
    // An exiting process releases its lock before its ports and connections.
    const FileDescriptor holder(
        static_cast<int>(::syscall(SYS_pidfd_open, observed_progress_.first, 0)));
    if (holder.is_valid()) {
      wait_until_readable({holder.get()}, std::chrono::steady_clock::now() + exit_timeout_);
    }
    return true;
  }
  if (::fcntl(lock_file_.get(), F_GETLK, &request) != 0 || request.l_type == F_UNLCK ||
      request.l_pid <= 0) {
    return false;
  }
  const std::pair progress(request.l_pid, progress_->count.load());
  const bool has_progressed = std::exchange(observed_progress_, progress) != progress;
  stall_duration_ = has_progressed ? 0s : stall_duration_ + poll_period;
  if (stall_duration_ == (progress_->pid == request.l_pid ? stall_timeout : startup_timeout)) {
    static_assert(stall_timeout % poll_period == 0s && startup_timeout % poll_period == 0s);
    ::kill(request.l_pid, SIGKILL);
    lend_priority(request.l_pid);
    spdlog::warn("killed the active gateway, process {}, which stalled for {} ms", request.l_pid,
                 stall_duration_ / 1ms);
  }
  return false;
}

void GatewayLock::record_progress() {
  ++progress_->count;
  progress_->pid = pid_;
}

}  // namespace zomara
