#pragma once

#include "common/config/host_config.hpp"
#include "common/core/file_descriptor.hpp"

namespace zomara {

/// Holds a host's directory for one supervisor, and owns its runtime directory.
class HostDirectories {
 public:
  /// Throws `InputError` if another supervisor holds it, or a copy of it is running. `config` must
  /// outlive this object.
  explicit HostDirectories(const HostConfig& config);
  ~HostDirectories();

 private:
  const HostConfig& config_;
  FileDescriptor lock_;
  FileDescriptor runtime_lock_;
};

}  // namespace zomara
