#pragma once

#include <memory>

#include "devices/goose/configuration.hpp"
#include "devices/points/host_points.hpp"
#include "devices/points/line_points.hpp"

namespace zomara {

inline constexpr std::size_t max_scd_file_size = std::size_t{512} << 20;

/// What one host has to resolve. Every row has GOOSE points.
struct HostGoosePoints {
  std::string host_name;
  PointRows rows;
  std::vector<LinePoints> lines;

  bool is_empty() const { return rows.feeders.empty() && rows.units.empty() && lines.empty(); }
};

/// Resolves the points of the hosts that share one SCD file.
class ScdImporter {
 public:
  /// Both functions throw `InputError` with the file, line and cause.
  ScdImporter(std::string text, std::string file_name);
  ~ScdImporter();

  /// The result has no interfaces.
  GooseConfiguration resolve_points(const HostGoosePoints& points);

 private:
  class Resolver;
  std::unique_ptr<Resolver> resolver_;
};

}  // namespace zomara
