#pragma once

#include <future>
#include <mutex>

#include <spdlog/sinks/base_sink.h>

#include "common/core/file_descriptor.hpp"

namespace zomara {

/// Writes log lines without waiting for their reader. A host's nodes share one pipe, terminal or
/// journal socket, so a stopped reader would otherwise block them all. Lines that do not fit are
/// dropped, and the next line that fits is preceded by their count.
class NonBlockingLogSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  /// `descriptor` must stay open. Its flags are not changed, because other processes share them.
  explicit NonBlockingLogSink(int descriptor);
  /// Waits briefly for lines that are still buffered.
  ~NonBlockingLogSink() override;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
  void start_copy_thread();

  int descriptor_;
  bool is_socket_ = false;
  FileDescriptor reopened_file_;
  std::future<void> copy_end_;
  std::size_t dropped_count_ = 0;
};

}  // namespace zomara
