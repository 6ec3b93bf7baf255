#include "ops/deployment/goose_planner.hpp"

#include <net/if.h>

#include <algorithm>

#include <fmt/core.h>

#include "common/config/fields.hpp"
#include "common/input/files.hpp"
#include "devices/scl/scd_import.hpp"

namespace zomara {

GoosePlanner::GoosePlanner(std::filesystem::path deployment_path, const TomlTable& root)
    : deployment_path_(std::move(deployment_path)),
      has_devices_(root.contains("points")),
      line_point_map_path_(read_path(root, "line_points")) {}

std::filesystem::path GoosePlanner::read_path(const TomlTable& table, const char* key) const {
  if (table.contains(key) && !has_devices_) {
    table.throw_error(key, fmt::format("{} is for real devices, and needs points", key));
  }
  return read_path_field(table, key, deployment_path_);
}

void GoosePlanner::add_host(const TomlTable& table) {
  const Host& host = hosts_.emplace_back(
      Host{table, read_path(table, "scd"), table.get_strings("goose_interfaces")});
  const auto is_name = [](const std::string& name) {
    return !name.empty() && name.size() < IF_NAMESIZE;
  };
  if (host.interfaces.size() > max_goose_interface_count ||
      !std::ranges::all_of(host.interfaces, is_name) ||
      std::ranges::adjacent_find(host.interfaces) != host.interfaces.end()) {
    table.throw_error("goose_interfaces",
                      "goose_interfaces must be one interface name, or two for redundant networks");
  }
  if (host.scd_path.empty() != host.interfaces.empty()) {
    table.throw_error(host.interfaces.empty() ? "scd" : "goose_interfaces",
                      "scd and goose_interfaces need each other");
  }
}

void GoosePlanner::configure_hosts(const std::vector<PointRows>& host_rows,
                                   Deployment& deployment) const {
  std::vector<std::string> host_names(hosts_.size());
  std::ranges::transform(deployment.hosts, host_names.begin(), &HostPlan::name);
  const std::vector<LinePoints> lines =
      line_point_map_path_.empty()
          ? std::vector<LinePoints>()
          : parse_line_point_map(read_file(line_point_map_path_), line_point_map_path_,
                                 *deployment.grid, host_names);
  std::map<std::filesystem::path, std::map<std::size_t, HostGoosePoints>> points_by_file;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    HostGoosePoints points{host_names[index], select_goose_points(host_rows[index])};
    std::ranges::copy_if(lines, std::back_inserter(points.lines),
                         [&](const LinePoints& line) { return line.host == points.host_name; });
    if (points.is_empty()) {
      continue;
    }
    if (hosts_[index].scd_path.empty()) {
      hosts_[index].table.throw_error(
          "name", fmt::format("host {} has GOOSE points, so it needs scd and goose_interfaces",
                              points.host_name));
    }
    points_by_file[weakly_canonical(hosts_[index].scd_path)][index] = std::move(points);
  }
  // Each file is parsed once, and only one is in memory.
  for (const auto& [path, points_by_host] : points_by_file) {
    ScdImporter importer(read_file(path, max_scd_file_size), path);
    for (const auto& [index, points] : points_by_host) {
      GooseConfiguration configuration = importer.resolve_points(points);
      configuration.interfaces = hosts_[index].interfaces;
      deployment.hosts[index].goose_configuration = format_goose_configuration(configuration);
    }
  }
}

}  // namespace zomara
