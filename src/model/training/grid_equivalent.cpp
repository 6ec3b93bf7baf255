#include "model/training/grid_equivalent.hpp"

#include <algorithm>
#include <numeric>

#include "model/ac/islands.hpp"
#include "model/ac/parameters.hpp"
#include "model/training/network_reduction.hpp"

namespace zomara {
namespace {

/// With this many lines for each bus, the impedances between buses are right to a few percent.
constexpr std::size_t lines_per_bus = 3;

/// A smaller weight is dropped, and the others of its bus are scaled up.
constexpr double min_weight = 0.01;

using Weights = decltype(GridEquivalent::weights);

Weights drop_small_weights(Eigen::MatrixXd weights) {
  weights = (weights.array() < min_weight).select(0, weights);
  weights.array().colwise() /= weights.rowwise().sum().array().eval();
  return weights.sparseView();
}

std::vector<std::uint32_t> list_feeder_buses(const Grid& grid) {
  std::vector<std::uint32_t> buses;
  buses.reserve(grid.feeders.size());
  for (const Feeder& feeder : grid.feeders) {
    buses.push_back(to_index(feeder.bus));
  }
  std::ranges::sort(buses);
  buses.erase(std::unique(buses.begin(), buses.end()), buses.end());
  return buses;
}

/// Farthest-point sampling of the rows of `coordinates` that are `buses`.
std::vector<std::vector<std::uint32_t>> group_buses(const std::vector<std::uint32_t>& buses,
                                                    const Eigen::MatrixXd& coordinates) {
  const Eigen::MatrixXd points = coordinates(buses, Eigen::all).transpose();
  Eigen::ArrayXd distances = Eigen::ArrayXd::Constant(points.cols(), HUGE_VAL);
  Eigen::ArrayXi indexes(points.cols());
  std::vector<std::vector<std::uint32_t>> groups;
  for (Eigen::Index center = 0;
       !buses.empty() && groups.size() < max_bus_group_count && distances.maxCoeff(&center) > 0;
       groups.emplace_back()) {
    const Eigen::ArrayXd candidates =
        (points.colwise() - points.col(center)).colwise().squaredNorm();
    indexes = (candidates < distances).select(static_cast<int>(groups.size()), indexes);
    distances = distances.min(candidates);
  }
  for (Eigen::Index index = 0; index < points.cols(); ++index) {
    groups[indexes[index]].push_back(buses[index]);
  }
  return groups;
}

/// A value that the files state for most of a bus's load is their mean, and otherwise unknown.
void merge_load_data(const Grid& grid, const ModelInputs& inputs, GridEquivalent& equivalent) {
  for (const auto member : {&Bus::motor_share, &Bus::power_factor, &Bus::capacitor_share,
                            &Bus::load_voltage_exponent}) {
    const auto sum_values = [&](auto get_value) {
      std::vector<double> values;
      values.reserve(grid.buses.size());
      for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
        values.push_back(std::max(inputs.bus_load_mw[bus], 0.0) *
                         get_value(grid.buses[bus].*member));
      }
      return equivalent.distribute_values(values);
    };
    const Eigen::VectorXd stated_mw = sum_values([](auto value) { return value ? 1 : 0; });
    const Eigen::VectorXd unknown_mw = sum_values([](auto value) { return value ? 0 : 1; });
    const Eigen::VectorXd sums = sum_values([](auto value) { return value.value_or(0); });
    for (Eigen::Index bus = 0; bus < sums.size(); ++bus) {
      if (stated_mw[bus] > unknown_mw[bus]) {
        equivalent.grid.buses[bus].*member = sums[bus] / stated_mw[bus];
      }
    }
  }
}

/// Gives the equivalent's lines the charging of `lines`, and their R/X if most of them state one.
void merge_line_data(std::span<const Line> lines, GridEquivalent& equivalent) {
  std::vector<double> charging_pu(equivalent.weights.rows());
  // A line's capacity, and so the energy of its flow, is about proportional to its susceptance.
  double ratio_sum = 0;
  double stated_pu = 0;
  double unknown_pu = 0;
  for (const Line& line : lines) {
    for (const BusId bus : {line.from_bus, line.to_bus}) {
      charging_pu[to_index(bus)] += get_charging_pu(line) / 2;
    }
    const double susceptance_pu = 1 / std::abs(line.reactance_pu);
    (line.resistance_pu ? stated_pu : unknown_pu) += susceptance_pu;
    ratio_sum += susceptance_pu * line.resistance_pu.value_or(0) * susceptance_pu;
  }
  const Eigen::VectorXd shunts_pu = equivalent.distribute_values(charging_pu);
  std::vector<int> degrees(shunts_pu.size());
  for (const Line& line : equivalent.grid.lines) {
    ++degrees[to_index(line.from_bus)];
    ++degrees[to_index(line.to_bus)];
  }
  for (Line& line : equivalent.grid.lines) {
    const auto get_share_pu = [&](BusId bus) {
      return shunts_pu[to_index(bus)] / degrees[to_index(bus)];
    };
    line.charging_pu = get_share_pu(line.from_bus) + get_share_pu(line.to_bus);
    if (stated_pu > unknown_pu) {
      line.resistance_pu = line.reactance_pu * ratio_sum / stated_pu;
    }
  }
}

/// The share of an online unit that moves to one bus of the equivalent.
struct UnitPart {
  Unit unit;
  double output_mw = 0;
  double share = 0;
};

/// Has the sums of the ratings, inertia and governor gains of `parts`, and the windings and exciter
/// of the largest.
UnitPart merge_units(std::span<const UnitPart> parts) {
  const auto sum_values = [&](auto get_value) {
    return std::transform_reduce(
        parts.begin(), parts.end(), 0.0, std::plus(),
        [&](const UnitPart& part) { return part.share * get_value(part); });
  };
  const auto get_rating_mva = [](const UnitPart& part) { return part.unit.rating_mva; };
  UnitPart merged = *std::ranges::max_element(
      parts, {}, [](const UnitPart& part) { return part.share * part.unit.rating_mva; });
  Unit& unit = merged.unit;
  unit.rating_mva = sum_values(get_rating_mva);
  const auto compute_mean = [&](auto get_value) {
    return sum_values([&](auto& part) { return get_rating_mva(part) * get_value(part.unit); }) /
           unit.rating_mva;
  };
  for (const auto member :
       {&Unit::inertia_h_s, &Unit::damping_pu, &Unit::servo_time_s, &Unit::turbine_time_s}) {
    unit.*member = compute_mean([member](const Unit& item) { return item.*member; });
  }
  unit.machine.transformer_pu =
      compute_mean([](const Unit& item) { return item.machine.transformer_pu; });
  merged.output_mw = sum_values([](auto& part) { return part.output_mw; });
  unit.max_mw = sum_values([](auto& part) { return part.unit.max_mw; });
  unit.primary_response_mw = sum_values([](auto& part) {
    return std::clamp(part.unit.max_mw - part.output_mw, 0.0, part.unit.primary_response_mw);
  });
  if (unit.max_mw > 0) {
    unit.droop_pu =
        unit.max_mw / sum_values([](auto& part) { return part.unit.max_mw / part.unit.droop_pu; });
  }
  return merged;
}

/// Adds `kept_units`, and one unit for each kind that the others have at each bus.
void add_units(const Grid& grid, const ModelInputs& inputs, const NetworkReduction& reduction,
               std::span<const std::uint32_t> kept_units, GridEquivalent& equivalent) {
  const auto add_unit = [&](const Unit& unit, double output_mw, std::size_t bus) {
    equivalent.grid.units.emplace_back(unit).bus = to_id<BusId>(bus);
    equivalent.inputs.output_mw.emplace_back(output_mw);
  };
  Eigen::VectorXd ratings_pu = Eigen::VectorXd::Zero(std::ssize(grid.buses));
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const Unit& unit = grid.units[index];
    ratings_pu[to_index(unit.bus)] +=
        inputs.output_mw[index] && unit.is_synchronous() ? unit.rating_mva / network_base_mva : 0;
  }
  // On a machine's own rating, these are the reactances of the eliminated lines that it is behind.
  const Eigen::VectorXd reactances_pu = reduction.compute_local_angles(ratings_pu);
  std::map<std::pair<std::size_t, UnitKind>, std::vector<UnitPart>> parts;
  for (std::uint32_t index = 0; index < grid.units.size(); ++index) {
    Unit unit = grid.units[index];
    const std::uint32_t bus = to_index(unit.bus);
    if (std::ranges::count(kept_units, index) > 0) {
      equivalent.unit_indexes[index] = equivalent.grid.units.size();
      add_unit(unit, inputs.output_mw[index].value(), equivalent.find_nearest_bus(bus));
    } else if (inputs.output_mw[index]) {
      unit.machine.transformer_pu += reactances_pu[bus];
      unit.kind = unit.is_synchronous() ? UnitKind::generator : unit.kind;
      for (Weights::InnerIterator entry(equivalent.weights, bus); entry; ++entry) {
        parts[{entry.col(), unit.kind}].push_back({unit, *inputs.output_mw[index], entry.value()});
      }
    }
  }
  for (const auto& [key, items] : parts) {
    const UnitPart merged = merge_units(items);
    add_unit(merged.unit, merged.output_mw, key.first);
  }
}

GridEquivalent copy_grid(const Grid& grid, const ModelInputs& inputs,
                         std::span<const std::uint32_t> kept_units) {
  GridEquivalent equivalent{{.buses = grid.buses, .lines = grid.lines, .units = grid.units},
                            inputs,
                            Weights(std::ssize(grid.buses), std::ssize(grid.buses))};
  equivalent.weights.setIdentity();
  for (const std::uint32_t unit : kept_units) {
    equivalent.unit_indexes[unit] = unit;
  }
  for (const std::uint32_t bus : list_feeder_buses(grid)) {
    // Only a grid with islands can have more buses. It has no power flow, and so no responses.
    equivalent.groups.resize(std::min(equivalent.groups.size() + 1, max_bus_group_count));
    equivalent.groups.back().push_back(bus);
  }
  return equivalent;
}

}  // namespace

Eigen::VectorXd GridEquivalent::distribute_values(std::span<const double> values) const {
  return weights.transpose() * Eigen::VectorXd::Map(values.data(), std::ssize(values));
}

std::uint32_t GridEquivalent::find_nearest_bus(std::uint32_t bus) const {
  Eigen::Index nearest = 0;
  Eigen::RowVectorXd(weights.row(bus)).maxCoeff(&nearest);
  return static_cast<std::uint32_t>(nearest);
}

GridEquivalent reduce_grid(const Grid& grid, const ModelInputs& inputs,
                           std::span<const std::uint32_t> kept_units) {
  std::vector<Line> lines;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(inputs.open_lines, index)) {
      lines.push_back(grid.lines[index]);
    }
  }
  if (grid.buses.size() <= max_equivalent_bus_count ||
      Islands(grid.buses.size(), lines).get_count() > 1) {
    return copy_grid(grid, inputs, kept_units);
  }
  NetworkReduction reduction(grid.buses.size(), lines,
                             kept_units.empty() ? 0 : to_index(grid.units[kept_units[0]].bus));
  for (const std::uint32_t unit : kept_units) {
    reduction.retain_bus(to_index(grid.units[unit].bus));
  }
  Eigen::VectorXd powers_mw =
      Eigen::VectorXd::Map(inputs.bus_load_mw.data(), std::ssize(grid.buses)).cwiseAbs();
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    powers_mw[to_index(grid.units[unit].bus)] +=
        inputs.output_mw[unit] ? grid.units[unit].rating_mva : 0;
  }
  reduction.retain_central_buses(powers_mw, max_equivalent_bus_count);

  const std::size_t bus_count = reduction.get_retained_buses().size();
  GridEquivalent equivalent{
      .grid = {.buses = std::vector<Bus>(bus_count),
               .lines = reduction.fit_lines(lines_per_bus * bus_count)},
      .inputs = inputs,
      .weights = drop_small_weights(reduction.compute_weights()),
      .groups = group_buses(list_feeder_buses(grid), reduction.get_coordinates())};
  const Eigen::VectorXd loads_mw = equivalent.distribute_values(inputs.bus_load_mw);
  equivalent.inputs.bus_load_mw.assign(loads_mw.begin(), loads_mw.end());
  equivalent.inputs.output_mw.clear();
  equivalent.inputs.open_lines.clear();
  merge_load_data(grid, inputs, equivalent);
  merge_line_data(lines, equivalent);
  add_units(grid, inputs, reduction, kept_units, equivalent);
  return equivalent;
}

}  // namespace zomara
