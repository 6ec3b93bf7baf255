#include "concentrator/daemon/cache_directory.hpp"

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"

namespace zomara {

CacheFiles CacheDirectory::read_files() const {
  CacheFiles files;
  for (const char* name : {RestartCache::table_file_name, RestartCache::model_file_name}) {
    try {
      files[name] = read_file(directory_ / name);
    } catch (const InputError& error) {
      spdlog::debug("starting without a cached file: {}", error.what());
    }
  }
  return files;
}

void CacheDirectory::write_files(CacheFiles files) {
  files.merge(pending_files_);
  pending_files_ = std::move(files);
  if (pending_files_.empty() ||
      (write_.valid() && write_.wait_for(0s) != std::future_status::ready)) {
    return;
  }
  write_ = std::async(std::launch::async, [this, batch = std::exchange(pending_files_, {})] {
    try {
      for (const auto& [name, content] : batch) {
        write_private_file(directory_ / name, content);
      }
      has_failed_ = false;
    } catch (const InputError& error) {
      if (!std::exchange(has_failed_, true)) {
        spdlog::warn("cannot write the restart cache: {}", error.what());
      }
    }
  });
}

}  // namespace zomara
