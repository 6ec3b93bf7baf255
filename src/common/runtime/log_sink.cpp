#include "common/runtime/log_sink.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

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
