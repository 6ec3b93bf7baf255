#pragma once

#include "common/process/child_process.hpp"
#include "sim/scenario/scenario.hpp"
#include "sim/testbed/cluster_access.hpp"

namespace zomara {

/// A cluster of real processes that runs one scenario, from empty disks, while this object exists.
class Testbed {
 public:
  /// If `host_directory` is empty, this starts a temporary cluster on loopback that logs to
  /// `log_path`. Otherwise it is the plant's host of a testbed deployment on which every host runs
  /// `zomara up`. Only a temporary cluster can have an external `simulator`. Throws `InputError`.
  Testbed(const Scenario& scenario, const std::filesystem::path& host_directory,
          const std::filesystem::path& log_path, const std::filesystem::path& simulator = {});
  ~Testbed();

  const ClusterAccess& get_access() const { return access_; }
  MonotonicTime get_start_time() const { return start_time_; }

  /// Throws `InputError` if the external simulator has failed.
  void check_simulator() const;

 private:
  /// The public constructor delegates to this one, so that the destructor runs if it throws.
  Testbed() = default;

  std::filesystem::path start_local_host(const Scenario& scenario,
                                         const std::filesystem::path& log_path);
  void wait_for_host(const ControlClient& host, const std::filesystem::path& log_path) const;
  void wait_for_simulator() const;

  MonotonicTime start_time_ = std::chrono::steady_clock::now();
  std::filesystem::path temporary_directory_;
  std::optional<ChildProcess> supervisor_;
  ClusterAccess access_;
};

}  // namespace zomara
