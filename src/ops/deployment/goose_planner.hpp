#pragma once

#include "common/input/toml_table.hpp"
#include "devices/points/host_points.hpp"
#include "ops/deployment/deployment.hpp"

namespace zomara {

/// Reads the GOOSE keys of a deployment file, and resolves each host's points against its SCD file.
/// Each function throws `InputError` with the file, line and cause.
class GoosePlanner {
 public:
  GoosePlanner(std::filesystem::path deployment_path, const TomlTable& root);

  /// Call it for each [[host]] table in order.
  void add_host(const TomlTable& table);

  /// Sets each `HostPlan::goose_configuration`. `host_rows` is by host.
  void configure_hosts(const std::vector<PointRows>& host_rows, Deployment& deployment) const;

 private:
  struct Host {
    TomlTable table;
    std::filesystem::path scd_path;
    std::vector<std::string> interfaces;
  };

  std::filesystem::path read_path(const TomlTable& table, const char* key) const;

  std::filesystem::path deployment_path_;
  bool has_devices_;
  std::filesystem::path line_point_map_path_;
  std::vector<Host> hosts_;
};

}  // namespace zomara
