#include "ops/supervisor/host_directories.hpp"

#include <sys/file.h>
#include <sys/stat.h>

#include "common/core/error.hpp"

namespace zomara {

HostDirectories::HostDirectories(const HostConfig& config)
    : config_(config), lock_(::open(config.directory.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError("{}: another `zomara up` is running this host", config.directory.string());
  }
  // The parent directory is world-writable, and the destructor removes this one with its content.
  const std::filesystem::path& directory = config.runtime_directory;
  ::mkdir(directory.c_str(), S_IRWXU);
  struct stat status = {};
  if (!directory.filename().string().starts_with("zomara-") ||
      ::lstat(directory.c_str(), &status) != 0 || status.st_uid != ::geteuid() ||
      status.st_mode != (S_IFDIR | S_IRWXU)) {
    throw InputError("{}: runtime_directory must be this user's, named zomara-*, with mode 700",
                     directory.string());
  }
}

HostDirectories::~HostDirectories() {
  std::error_code ignored_error;
  std::filesystem::remove_all(config_.runtime_directory, ignored_error);
  if (config_.is_temporary) {
    std::filesystem::remove_all(config_.directory, ignored_error);
  }
}

}  // namespace zomara
