#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"

namespace zomara {

inline constexpr std::size_t max_feeder_count = 100'000;
inline constexpr std::size_t max_feeders_per_substation = 64;
inline constexpr std::size_t max_bus_count = 5'000;
inline constexpr std::size_t max_line_count = 10'000;
inline constexpr std::size_t max_unit_count = 640;
inline constexpr std::size_t max_tabled_unit_count = 64;

/// A node of the electrical network: one row of substations.csv.
struct Bus {
  std::string name;
  double x_km = 0;
  double y_km = 0;
  // Load data. An absent value is unknown, and a model takes one for the whole grid.
  std::optional<double> motor_share;
  std::optional<double> power_factor;
  std::optional<double> capacitor_share;  ///< Of the load's Mvar.
  std::optional<double> load_voltage_exponent;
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
  double reactance_pu = 0;  ///< On a 100 MVA base, as are the next two.
  std::optional<double> resistance_pu;
  std::optional<double> charging_pu;  ///< Total susceptance, half at each end.
};

enum class UnitKind : std::uint8_t {
  generator,  ///< A synchronous machine with a turbine.
  condenser,  ///< A synchronous machine without one: `max_mw` is 0.
  inverter,   ///< Solar or wind.
  battery     ///< An inverter whose output may be negative.
};

/// What the utility has armed a unit for.
enum class UnitControl : std::uint8_t {
  none,
  relief,   ///< A battery raises its output before any feeder opens.
  runback,  ///< Its output is lowered in an island with a surplus.
  trip      ///< The same, or its breaker is opened.
};

/// Indexed by `UnitControl`.
inline constexpr std::array<std::string_view, 4> unit_control_names = {"none", "relief", "runback",
                                                                       "trip"};

/// One rotor axis of a synchronous machine. The time constants are for an open circuit.
struct MachineAxis {
  double synchronous_pu = 0;
  double transient_pu = 0;
  double transient_time_s = 0;
  double subtransient_time_s = 0;
};

/// GENROU and SEXS data on the unit's own rating. The defaults are typical of a round rotor.
struct MachineData {
  MachineAxis d_axis{1.8, 0.3, 8, 0.03};
  MachineAxis q_axis{1.7, 0.55, 0.4, 0.05};
  double subtransient_pu = 0.25;
  double leakage_pu = 0.2;
  double transformer_pu = 0.15;
  std::optional<double> exciter_gain;
  double exciter_lead_s = 1;
  double exciter_lag_s = 10;
  double exciter_time_s = 0.05;
  double field_min_pu = 0;
  double field_max_pu = 5;
};

struct Unit {
  std::string name;
  BusId bus{};
  std::string type;
  double max_mw = 0;
  double rating_mva = 0;
  double inertia_h_s = 0;  ///< 0 for an inverter.
  double synchronizing_mw_per_rad = 0;
  double damping_pu = 0;
  double droop_pu = 0;
  double servo_time_s = 0;
  double turbine_time_s = 0;
  double primary_response_mw = 0;
  UnitKind kind = UnitKind::generator;
  MachineData machine;  ///< Unused for an inverter.
  UnitControl control = UnitControl::none;
  double energy_mwh = 0;  ///< A battery's usable capacity, or 0 if it is not known.

  bool is_synchronous() const { return kind == UnitKind::generator || kind == UnitKind::condenser; }
  double get_min_mw() const { return kind == UnitKind::battery ? -max_mw : 0; }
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
  /// It has no relay and is not sheddable. The row remains, because records refer to its index.
  bool is_retired = false;
};

/// MW by unit. An offline unit has no value.
using UnitOutputs = std::vector<std::optional<double>>;

/// A unit is online if its `output_mw` is not 0, or if it is one of `idle_units`.
UnitOutputs to_unit_outputs(const std::vector<double>& output_mw,
                            const std::vector<UnitId>& idle_units);

struct Dispatch {
  std::string name;
  std::vector<double> output_mw;   ///< By unit; 0 is offline, except for `idle_units`.
  std::vector<UnitId> idle_units;  ///< Online at 0 MW.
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

/// The indexes, ascending, of the units that a table header lists: the largest by `max_mw`.
std::vector<std::uint32_t> list_tabled_units(const Grid& grid);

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
