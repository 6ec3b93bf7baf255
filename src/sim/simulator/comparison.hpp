#pragma once

#include <filesystem>

#include "common/core/grid.hpp"
#include "model/ac/shunt_fault.hpp"

namespace zomara {

/// The largest absolute differences over all times and buses.
struct TraceDifference {
  double coi_hz = 0;
  double frequency_hz = 0;
  double voltage_pu = 0;
  double angle_rad = 0;
};

struct PlantComparison {
  double built_in_nadir_hz = 0;
  double external_nadir_hz = 0;
  TraceDifference difference;
};

/// Trips `unit` in the built-in plant, with typical parameters, and in the simulator `program`.
/// Both shed its output in proportion to load after 250 ms, and run for 5 s. Throws `InputError`.
PlantComparison compare_trip(const std::filesystem::path& program, const Grid& grid,
                             const Dispatch& dispatch, double nominal_hz, UnitId unit);

struct NetworkCase {
  std::string name;
  std::vector<ShuntFault> faults;       ///< For the first 100 ms.
  std::vector<std::size_t> open_lines;  ///< From the start; ascending.
};

/// A bolted fault at each bus, with the kinds in turn; the trip of each line; and for each line, a
/// split by it and a later one, if there is any.
std::vector<NetworkCase> list_network_cases(const Grid& grid, const Dispatch& dispatch);

/// Runs both plants for 1 s, with no shed. Throws `InputError`.
PlantComparison compare_network_case(const std::filesystem::path& program, const Grid& grid,
                                     const Dispatch& dispatch, double nominal_hz,
                                     const NetworkCase& network_case);

}  // namespace zomara
