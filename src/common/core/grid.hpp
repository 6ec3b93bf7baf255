#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"

namespace zomara {

inline constexpr std::size_t max_feeder_count = 100'000;
inline constexpr std::size_t max_feeders_per_substation = 64;
inline constexpr std::size_t max_bus_count = 1'000;
inline constexpr std::size_t max_unit_count = 64;

/// A node of the electrical network: one row of substations.csv.
struct Bus {
  std::string name;
  double x_km = 0;
  double y_km = 0;
};

/// Feeders whose relays see each other's breakers. A bus has one, unless `relay_count` splits it
/// or the bus has no feeder.
struct Substation {
  std::string name;
  BusId bus{};
  std::vector<FeederId> feeders;
};

struct Line {
  std::string name;
  BusId from_bus{};
  BusId to_bus{};
  double reactance_pu = 0;  ///< On a 100 MVA base.
};

struct Unit {
  std::string name;
  BusId bus{};
  std::string type;
  double max_mw = 0;
  double rating_mva = 0;
  double inertia_h_s = 0;
  double synchronizing_mw_per_rad = 0;
  double damping_pu = 0;
  double droop_pu = 0;
  double servo_time_s = 0;
  double turbine_time_s = 0;
  double primary_response_mw = 0;

  double get_kinetic_energy_mw_s() const { return inertia_h_s * rating_mva; }
};

struct Feeder {
  std::string name;
  std::string original_name;  ///< The row of feeders.csv; differs from `name` in a split fleet.
  SubstationId substation{};
  std::uint32_t breaker_index = 0;  ///< Index in `Substation::feeders` and `Sample::breakers`.
  BusId bus{};
  double peak_mw = 0;  ///< Negative if the feeder exports.
  int customer_count = 0;
  std::string tariff;
  double continuity_price = 0;
  bool is_sheddable = true;
};

struct Dispatch {
  std::string name;
  std::vector<double> output_mw;  ///< By unit; 0 is offline.
};

/// The content of the five CSV files: all that the control centre knows without measuring.
struct Grid {
  std::vector<Bus> buses;
  std::vector<Substation> substations;
  std::vector<Line> lines;
  std::vector<Unit> units;
  std::vector<Feeder> feeders;
  std::vector<Dispatch> dispatches;

  const Bus& operator[](BusId id) const { return buses[to_index(id)]; }
  const Substation& operator[](SubstationId id) const { return substations[to_index(id)]; }
  const Unit& operator[](UnitId id) const { return units[to_index(id)]; }
  const Feeder& operator[](FeederId id) const { return feeders[to_index(id)]; }
};

/// Compares ASCII letters without regard to case, as every name in an input file is compared.
bool equals_ignoring_case(std::string_view left, std::string_view right);

std::string to_lower_case(std::string_view text);

/// Linear search by name, for example `find_by_name<UnitId>(grid.units, "G01")`.
template <typename Id, typename Item>
std::optional<Id> find_by_name(const std::vector<Item>& items, std::string_view name) {
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (equals_ignoring_case(items[index].name, name)) {
      return static_cast<Id>(index);
    }
  }
  return std::nullopt;
}

}  // namespace zomara
