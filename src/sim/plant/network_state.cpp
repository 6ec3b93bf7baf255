#include "sim/plant/network_state.hpp"

#include <algorithm>

namespace zomara {
namespace {

void set_membership(std::vector<std::size_t>& sorted_lines, std::size_t line, bool is_member) {
  std::erase(sorted_lines, line);
  if (is_member) {
    sorted_lines.insert(std::ranges::lower_bound(sorted_lines, line), line);
  }
}

}  // namespace

Islands find_islands(const Grid& grid, const std::vector<std::size_t>& open_lines) {
  std::vector<Line> closed_lines;
  for (std::size_t line = 0; line < grid.lines.size(); ++line) {
    if (std::ranges::count(open_lines, line) == 0) {
      closed_lines.push_back(grid.lines[line]);
    }
  }
  return {grid.buses.size(), closed_lines};
}

NetworkState::NetworkState(const Grid& grid, const PlantSettings& settings)
    : grid_(grid), line_status_share_(settings.line_status_share), islands_(grid.buses.size()) {
  for (const std::size_t line : settings.open_lines) {
    set_membership(open_lines_, line, true);
  }
}

std::vector<std::uint32_t> NetworkState::list_reported_lines() const {
  std::vector<std::uint32_t> lines;
  for (const std::size_t line : tripped_lines_) {
    // The wired lines are evenly spaced in the grid's list.
    const auto position = static_cast<double>(line);
    if (std::floor((position + 1) * line_status_share_) >
        std::floor(position * line_status_share_)) {
      lines.push_back(line);
    }
  }
  return lines;
}

void NetworkState::switch_line(GridTime time, const LineSwitching& switching,
                               const Dynamics& dynamics) {
  save_flows(dynamics);
  set_membership(open_lines_, switching.line, switching.is_open);
  set_membership(tripped_lines_, switching.line, switching.is_open);
  switching_time_ = time;
}

void NetworkState::start_fault(const ShuntFault& fault, const Dynamics& dynamics) {
  save_flows(dynamics);
  faults_.push_back(fault);
}

void NetworkState::clear_fault(const ShuntFault& fault) {
  faults_.erase(std::ranges::find(faults_, fault));
}

void NetworkState::save_flows(const Dynamics& dynamics) {
  if (!flows_) {
    flows_ = dynamics.compute_line_flows();
  }
}

std::vector<IslandRecord> NetworkState::update_islands(const DynamicsInputs& inputs,
                                                       const std::vector<double>& unit_mw,
                                                       double line_loss_ratio) {
  const std::optional<GridTime> time = std::exchange(switching_time_, std::nullopt);
  const std::vector<LineFlow> flows =
      (faults_.empty() ? std::exchange(flows_, std::nullopt) : flows_)
          .value_or(std::vector<LineFlow>());
  if (!time) {
    return {};
  }
  const Islands previous = std::exchange(islands_, find_islands(grid_, open_lines_));
  if (islands_ == previous) {
    return {};
  }
  std::vector<IslandRecord> records;
  records.reserve(islands_.get_count());
  for (std::size_t island = 0; island < islands_.get_count(); ++island) {
    records.push_back({.time = *time, .island = island});
  }
  const auto get_record = [&](BusId bus) -> IslandRecord& {
    return records[islands_.get_island(bus)];
  };
  for (std::size_t index = 0; index < grid_.buses.size(); ++index) {
    const auto bus = to_id<BusId>(index);
    get_record(bus).buses.push_back(bus);
    get_record(bus).imbalance_mw +=
        inputs.load_mw[index] * (flows.empty() ? 1 + line_loss_ratio : 1) -
        inputs.injection_mw[index];
  }
  for (std::size_t unit = 0; unit < grid_.units.size(); ++unit) {
    if (inputs.setpoint_mw[unit]) {
      IslandRecord& record = get_record(grid_.units[unit].bus);
      record.imbalance_mw -= unit_mw[unit];
      record.is_energized |= grid_.units[unit].is_synchronous();
    }
  }
  for (std::size_t index = 0; index < flows.size(); ++index) {
    const Line& line = grid_.lines[index];
    IslandRecord& from = get_record(line.from_bus);
    IslandRecord& to = get_record(line.to_bus);
    if (&from == &to) {
      from.imbalance_mw += flows[index].from_mw + flows[index].to_mw;
    } else if (previous.get_island(line.from_bus) == previous.get_island(line.to_bus)) {
      from.import_mw -= flows[index].from_mw;
      to.import_mw -= flows[index].to_mw;
    }
  }
  if (flows.empty() && islands_.get_count() > previous.get_count()) {
    for (IslandRecord& record : records) {
      record.import_mw = record.imbalance_mw;
    }
  }
  return records;
}

}  // namespace zomara
