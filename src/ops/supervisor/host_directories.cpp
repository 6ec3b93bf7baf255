#include "ops/supervisor/host_directories.hpp"

#include <sys/file.h>
#include <sys/stat.h>

#include "common/bus/layout.hpp"
#include "common/core/error.hpp"
#include "ops/supervisor/running_nodes.hpp"

namespace zomara {
namespace {

/// Nodes outlive their supervisor and its locks.
bool has_nodes_of_copy(const std::filesystem::path& owner_link, const HostConfig& config) {
  std::error_code ignored_error;
  return !std::filesystem::equivalent(owner_link, config.directory, ignored_error) &&
         !list_running_nodes({.directory = owner_link}).empty();
}

/// The killed supervisor of another release leaves shared memory that no node of this one can map.
void remove_foreign_memory(const HostConfig& config) {
  try {
    map_bus_layout(config.runtime_directory);
  } catch (const InputError&) {
    if (list_running_nodes(config).empty()) {
      for (const auto& entry : std::filesystem::directory_iterator(config.runtime_directory)) {
        std::filesystem::remove_all(entry);
      }
    }
  }
}

}  // namespace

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
  // Every copy of the host's directory names this runtime directory.
  runtime_lock_ = FileDescriptor(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  const std::filesystem::path owner_link = directory / "host";
  if (::flock(runtime_lock_.get(), LOCK_EX | LOCK_NB) != 0 ||
      has_nodes_of_copy(owner_link, config)) {
    throw InputError("{}: host {} is already running from another directory",
                     config.directory.string(), config.name);
  }
  remove_foreign_memory(config);
  std::filesystem::remove(owner_link);
  std::filesystem::create_directory_symlink(config.directory, owner_link);
}

HostDirectories::~HostDirectories() {
  std::error_code ignored_error;
  std::filesystem::remove_all(config_.runtime_directory, ignored_error);
  if (config_.is_temporary) {
    std::filesystem::remove_all(config_.directory, ignored_error);
  }
}

}  // namespace zomara
