#include <Eigen/Eigenvalues>
#include <boost/pending/disjoint_sets.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "ops/import/grid_tables.hpp"

namespace zomara {
namespace {

constexpr double min_reactance_pu = 1e-4;
constexpr double map_radius_km = 60;

/// The two lowest non-constant eigenvectors of the graph's Laplacian keep connected buses close.
Eigen::MatrixX2d compute_layout_km(const PowerFlowCase& source) {
  const Eigen::Index count = std::ssize(source.buses);
  Eigen::MatrixXd laplacian = Eigen::MatrixXd::Zero(count, count);
  for (const CaseBranch& branch : source.branches) {
    laplacian(branch.from_bus, branch.to_bus) = laplacian(branch.to_bus, branch.from_bus) = -1;
  }
  laplacian.diagonal() = (-laplacian.rowwise().sum()).eval();
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(laplacian);
  Eigen::MatrixX2d layout_km = Eigen::MatrixX2d::Zero(count, 2);
  for (Eigen::Index axis = 0; axis < std::min<Eigen::Index>(2, count - 1); ++axis) {
    const Eigen::VectorXd mode = solver.eigenvectors().col(axis + 1);
    layout_km.col(axis) = mode * (map_radius_km / mode.cwiseAbs().maxCoeff());
  }
  return layout_km;
}

/// Returns the cells power_factor and capacitor_share.
std::string format_load_cells(const CaseBus& bus, ImportNotes& notes) {
  const double capacitor_mvar = std::max(bus.shunt_mvar, 0.0) + std::max(-bus.load_mvar, 0.0);
  if (bus.load_mw <= 0) {
    if (capacitor_mvar > 0 || bus.load_mvar > 0) {
      notes.add_note("Capacitors and Mvar loads at buses with no MW load are omitted",
                     bus.get_name());
    }
    return ",";
  }
  // capacitor_share is at most 2. Adding equal Mvar to the load and the capacitor keeps their sum.
  const double net_mvar = std::max(bus.load_mvar, 0.0) - capacitor_mvar;
  const double load_mvar = std::max({bus.load_mvar, -net_mvar, 1e-6});
  const double power_factor = bus.load_mw / std::hypot(bus.load_mw, load_mvar);
  if (power_factor < 0.5) {
    notes.add_note("power_factor is raised to 0.5", bus.get_name());
  }
  return fmt::format("{:.5f},{:.4f}", std::max(power_factor, 0.5), 1 - net_mvar / load_mvar);
}

}  // namespace

void keep_main_island(PowerFlowCase& source, ImportNotes& notes) {
  boost::disjoint_sets_with_storage<> islands(source.buses.size());
  for (const CaseBranch& branch : source.branches) {
    if (branch.is_in_service && !source.buses[branch.from_bus].is_isolated &&
        !source.buses[branch.to_bus].is_isolated) {
      islands.union_set(branch.from_bus, branch.to_bus);
    }
  }
  std::vector<double> island_mw(source.buses.size());
  for (std::size_t index = 0; index < source.buses.size(); ++index) {
    island_mw[islands.find_set(index)] +=
        source.buses[index].is_isolated ? 0 : source.buses[index].load_mw;
  }
  const std::size_t main_island = std::ranges::max_element(island_mw) - island_mw.begin();
  if (island_mw[main_island] <= 0) {
    throw InputError("{}: the total load must be positive", source.file_name);
  }
  std::vector<std::optional<std::size_t>> new_indexes;
  for (const CaseBus& bus : std::exchange(source.buses, {})) {
    if (islands.find_set(new_indexes.size()) == main_island) {
      new_indexes.emplace_back(source.buses.size());
      source.buses.push_back(bus);
    } else {
      new_indexes.emplace_back();
      notes.add_note("Buses outside the main island are omitted, with their loads and units",
                     bus.get_name());
    }
  }
  if (source.buses.size() > max_bus_count) {
    throw InputError("{}: the case has {} buses, which exceeds the limit of {}", source.file_name,
                     source.buses.size(), max_bus_count);
  }
  for (const CaseGenerator& generator : std::exchange(source.generators, {})) {
    if (const auto bus = new_indexes[generator.bus]) {
      source.generators.emplace_back(generator).bus = *bus;
    }
  }
  if (source.generators.empty() || source.generators.size() > max_unit_count) {
    throw InputError("{}: the main island must have 1 to {} generators, got {}", source.file_name,
                     max_unit_count, source.generators.size());
  }
  for (CaseBranch& branch : std::exchange(source.branches, {})) {
    const auto from_bus = new_indexes[branch.from_bus];
    const auto to_bus = new_indexes[branch.to_bus];
    if (branch.is_in_service && from_bus && to_bus && from_bus != to_bus) {
      branch.from_bus = *from_bus;
      branch.to_bus = *to_bus;
      source.branches.push_back(branch);
    } else {
      notes.add_note("Branches out of service or outside the main island are omitted", branch.name);
    }
  }
}

void merge_series_capacitors(PowerFlowCase& source, ImportNotes& notes) {
  std::vector<std::vector<CaseBranch*>> branches_by_bus(source.buses.size());
  for (CaseBranch& branch : source.branches) {
    branches_by_bus[branch.from_bus].push_back(&branch);
    branches_by_bus[branch.to_bus].push_back(&branch);
  }
  for (const CaseGenerator& generator : source.generators) {
    branches_by_bus[generator.bus].clear();
  }
  for (std::size_t bus = 0; bus < source.buses.size(); ++bus) {
    if (branches_by_bus[bus].size() != 2 || source.buses[bus].load_mw != 0) {
      continue;
    }
    const auto [capacitor, line] =
        std::ranges::minmax(branches_by_bus[bus], {}, &CaseBranch::reactance_pu);
    const double sum_pu = capacitor->reactance_pu + line->reactance_pu;
    if (capacitor->reactance_pu < 0 && sum_pu > 2 * min_reactance_pu) {
      capacitor->reactance_pu = min_reactance_pu;
      line->reactance_pu = sum_pu - min_reactance_pu;
      notes.add_note("A series capacitor is part of its line's reactance",
                     fmt::format("{} in {}", capacitor->name, line->name));
    }
  }
}

std::string format_substations(const PowerFlowCase& source, ImportNotes& notes) {
  notes.add_note(
      fmt::format("x_km and y_km are a drawing of the network, {} km across", 2 * map_radius_km));
  notes.add_note("Motor shares and the loads' voltage dependence are the grid files' defaults");
  const Eigen::MatrixX2d layout_km = compute_layout_km(source);
  std::string text = "substation,x_km,y_km,power_factor,capacitor_share\n";
  for (std::size_t index = 0; index < source.buses.size(); ++index) {
    text +=
        fmt::format("{},{:.1f},{:.1f},{}\n", source.buses[index].get_name(), layout_km(index, 0),
                    layout_km(index, 1), format_load_cells(source.buses[index], notes));
  }
  return text;
}

std::string format_lines(const PowerFlowCase& source, ImportNotes& notes) {
  if (source.base_mva != 100) {
    notes.add_note(fmt::format("Impedances are converted from {} to 100 MVA", source.base_mva));
  }
  std::vector<double> reactor_pu;
  for (const CaseBus& bus : source.buses) {
    if (reactor_pu.emplace_back(std::max(-bus.shunt_mvar, 0.0) / 100) > 0) {
      notes.add_note("Shunt reactors only reduce the charging of their bus's lines",
                     bus.get_name());
    }
  }
  std::string text = "line,from_substation,to_substation,reactance_pu,resistance_pu,charging_pu\n";
  for (const CaseBranch& branch : source.branches) {
    if (branch.has_off_nominal_tap) {
      notes.add_note("Transformers have a ratio of 1 and no phase shift", branch.name);
    }
    if (branch.reactance_pu < min_reactance_pu) {
      notes.add_note(fmt::format("reactance_pu is raised to {}", min_reactance_pu), branch.name);
    }
    if (branch.resistance_pu < 0 || branch.charging_pu < 0) {
      notes.add_note("Negative resistance or charging is raised to 0", branch.name);
    }
    double charging_pu = std::max(branch.charging_pu, 0.0);
    for (const std::size_t bus : {branch.from_bus, branch.to_bus}) {
      const double absorbed_pu = std::min(reactor_pu[bus], charging_pu);
      reactor_pu[bus] -= absorbed_pu;
      charging_pu -= absorbed_pu;
    }
    text += fmt::format(
        "{},{},{},{:.6g},{:.6g},{:.6g}\n", branch.name, source.buses[branch.from_bus].get_name(),
        source.buses[branch.to_bus].get_name(), std::max(branch.reactance_pu, min_reactance_pu),
        std::max(branch.resistance_pu, 0.0), charging_pu);
  }
  return text;
}

}  // namespace zomara
