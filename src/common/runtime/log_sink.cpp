#include "common/runtime/log_sink.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <csignal>
#include <thread>

#include <fmt/format.h>

namespace zomara {

NonBlockingLogSink::NonBlockingLogSink(int descriptor) : descriptor_(descriptor) {
  struct stat status = {};
  ::fstat(descriptor, &status);
  is_socket_ = S_ISSOCK(status.st_mode);
  if (S_ISFIFO(status.st_mode) || ::isatty(descriptor) != 0) {
    reopened_file_ = FileDescriptor(::open(fmt::format("/proc/self/fd/{}", descriptor).c_str(),
                                           O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
    descriptor_ = reopened_file_.is_valid() ? reopened_file_.get() : descriptor;
  }
  const bool is_device =
      S_ISCHR(status.st_mode) && ::isatty(descriptor) == 0;  // Such as /dev/null.
  if (!is_socket_ && !is_device && !reopened_file_.is_valid()) {
    start_copy_thread();
  }
}

/// A file, or another user's pipe or terminal, has no write that cannot block. Lines then pass
/// through a private pipe, and only this thread waits.
void NonBlockingLogSink::start_copy_thread() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  std::packaged_task<void()> copy_lines(
      [input = FileDescriptor(ends[0]),
       output = FileDescriptor(::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0))] {
        // One read empties the pipe, so no write ends inside a line.
        std::array<char, 65'536> buffer;
        for (ssize_t size = 0; (size = ::read(input.get(), buffer.data(), buffer.size())) > 0;) {
          std::ignore = ::write(output.get(), buffer.data(), size);
        }
      });
  copy_end_ = copy_lines.get_future();
  ::fcntl(ends[1], F_SETFL, O_NONBLOCK);
  reopened_file_ = FileDescriptor(descriptor_ = ends[1]);
  // The thread inherits this mask, so no signal interrupts it or is kept from the others.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(std::move(copy_lines)).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

NonBlockingLogSink::~NonBlockingLogSink() {
  reopened_file_ = FileDescriptor(-1);
  if (copy_end_.valid()) {
    copy_end_.wait_for(std::chrono::seconds(1));
  }
}

void NonBlockingLogSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t text;
  if (dropped_count_ > 0) {
    const std::string notice = fmt::format("the log was full; lines dropped: {}", dropped_count_);
    formatter_->format({message.logger_name, spdlog::level::warn, notice}, text);
  }
  formatter_->format(message, text);
  const ssize_t written_size =
      is_socket_ ? ::send(descriptor_, text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL)
                 : ::write(descriptor_, text.data(), text.size());
  dropped_count_ = written_size == std::ssize(text) ? 0 : dropped_count_ + 1;
}

}  // namespace zomara
