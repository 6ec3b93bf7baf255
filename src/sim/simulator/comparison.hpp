#pragma once

#include <filesystem>

#include "common/core/grid.hpp"

namespace zomara {

/// The largest absolute differences over all times and buses.
struct TraceDifference {
  double coi_hz = 0;
  double frequency_hz = 0;
  double voltage_pu = 0;
  double angle_rad = 0;
};

struct TripComparison {
  double built_in_nadir_hz = 0;
  double external_nadir_hz = 0;
  TraceDifference difference;
};

/// Trips `unit` in the built-in plant, with typical parameters, and in the simulator `program`.
/// Both shed its output in proportion to load after 250 ms, and run for 5 s. Throws `InputError`.
TripComparison compare_trip(const std::filesystem::path& program, const Grid& grid,
                            const Dispatch& dispatch, double nominal_hz, UnitId unit);

}  // namespace zomara
