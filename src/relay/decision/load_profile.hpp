#pragma once

#include <cstddef>
#include <vector>

#include "common/protocol/incident.pb.h"

namespace zomara {

/// Builds a `wire::LoadProfile`, whose size does not grow with the fleet.
class LoadProfileBuilder {
 public:
  LoadProfileBuilder(std::size_t bin_count, double bin_width);

  /// Ignores a `coordinate` past the last bin, and a negative `load_mw`.
  void add_load(double coordinate, double load_mw);

  void write_profile(wire::LoadProfile& profile) const;

 private:
  double bin_width_;
  std::vector<double> bins_mw_;
};

/// Returns the load below `coordinate`, interpolating inside a bin.
double get_load_below_mw(const wire::LoadProfile& profile, double coordinate);

bool is_valid_profile(const wire::LoadProfile& profile);

}  // namespace zomara
