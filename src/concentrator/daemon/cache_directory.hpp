#pragma once

#include <filesystem>
#include <future>

#include "concentrator/reports/restart_cache.hpp"

namespace zomara {

/// Stores the files of a `RestartCache`. They are optional, so a disk error is only logged.
class CacheDirectory {
 public:
  explicit CacheDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  CacheFiles read_files() const;

  /// Writes on another thread. While that is busy, `files` wait for a later call.
  void write_files(CacheFiles files);

 private:
  std::filesystem::path directory_;
  CacheFiles pending_files_;
  bool has_failed_ = false;  ///< Only the writing thread uses it.
  std::future<void> write_;
};

}  // namespace zomara
