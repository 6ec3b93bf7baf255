#include "concentrator/islands/island_grid.hpp"

#include <numeric>

#include "common/protocol/unit_levels.hpp"

namespace zomara {
namespace {

template <typename Values>
auto select_values(const Values& values, const std::vector<std::size_t>& indexes) {
  std::vector<typename Values::value_type> selected;
  selected.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    selected.push_back(values[index]);
  }
  return selected;
}

}  // namespace

IslandGrid::IslandGrid(const Grid& whole, std::vector<std::size_t> buses)
    : whole_(&whole),
      buses_(std::move(buses)),
      indexes_(whole.buses.size()),
      grid_{.buses = select_values(whole.buses, buses_), .units = whole.units} {
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    indexes_[buses_[index]] = index;
  }
  const auto convert_bus = [this](BusId bus) { return to_id<BusId>(find_bus(bus).value_or(0)); };
  for (Unit& unit : grid_.units) {
    unit.bus = convert_bus(unit.bus);
  }
  for (const Feeder& feeder : whole.feeders) {
    if (find_bus(feeder.bus)) {
      grid_.feeders.emplace_back(feeder).bus = convert_bus(feeder.bus);
    }
  }
  for (std::uint32_t index = 0; index < whole.lines.size(); ++index) {
    if (Line line = whole.lines[index]; find_bus(line.from_bus) && find_bus(line.to_bus)) {
      line.from_bus = convert_bus(line.from_bus);
      line.to_bus = convert_bus(line.to_bus);
      grid_.lines.push_back(std::move(line));
      lines_.push_back(index);
    }
  }
}

wire::GridModel IslandGrid::restrict_model(wire::GridModel model) const {
  for (int unit = 0; unit < model.units_size(); ++unit) {
    if (!has_unit(unit)) {
      model.mutable_units(unit)->set_is_online(false);
      model.mutable_units(unit)->set_output_mw(0);
    }
  }
  const std::vector<float> loads_mw = select_values(model.bus_load_mw(), buses_);
  model.mutable_bus_load_mw()->Assign(loads_mw.begin(), loads_mw.end());
  std::vector<std::uint32_t> open_lines;
  for (std::uint32_t index = 0; index < lines_.size(); ++index) {
    if (std::ranges::binary_search(model.open_lines(), lines_[index])) {
      open_lines.push_back(index);
    }
  }
  model.mutable_open_lines()->Assign(open_lines.begin(), open_lines.end());
  return model;
}

wire::TableHeader IslandGrid::restrict_header(wire::TableHeader header,
                                              const wire::GridModel& whole_model,
                                              const GridFrame& whole_frame) const {
  if (buses_.size() == indexes_.size()) {
    return header;
  }
  const int count = std::min(
      {whole_model.tabled_units_size(), header.unit_output_mw_size(), int{max_tabled_unit_count}});
  for (int index = 0; index < count; ++index) {
    if (const std::uint32_t unit = whole_model.tabled_units(index);
        unit < grid_.units.size() && !has_unit(unit)) {
      header.set_online_units(header.online_units() & ~(std::uint64_t{1} << index));
      header.set_unit_output_mw(index, 0);
    }
  }
  auto& levels = *header.mutable_unit_levels()->mutable_levels();
  levels.Truncate(std::min<int>(levels.size(), std::ssize(grid_.units)));
  for (int unit = 0; unit < levels.size(); ++unit) {
    levels[unit] = has_unit(unit) ? levels[unit] : offline_unit_level;
  }
  const std::vector<float> loads_mw = select_values(whole_frame.tabled_mw, buses_);
  header.set_load_mw(std::reduce(loads_mw.begin(), loads_mw.end()));
  // The table does not say in which island the reserve is.
  header.clear_dependable_reserve_mw();
  return header;
}

GridFrame IslandGrid::restrict_frame(const GridFrame& frame) const {
  GridFrame result = frame;
  if (buses_.size() == indexes_.size()) {
    return result;
  }
  result.buses.deviations_hz = select_values(frame.buses.deviations_hz, buses_);
  result.buses.voltages_pu = select_values(frame.buses.voltages_pu, buses_);
  result.tabled_mw = select_values(frame.tabled_mw, buses_);
  result.load_ratios = select_values(frame.load_ratios, buses_);
  result.is_heard = select_values(frame.is_heard, buses_);
  std::erase_if(result.rereads, [this](const Reread& reread) { return !find_bus(reread.bus); });
  for (std::size_t unit = 0; unit < result.meters.size(); ++unit) {
    result.meters[unit] = has_unit(unit) ? result.meters[unit] : MeterSample{};
  }
  return result;
}

ReportedLines IslandGrid::restrict_lines(const ReportedLines& lines) const {
  ReportedLines result;
  for (const auto& [line, index] : lines) {
    if (const auto own = std::ranges::lower_bound(lines_, line);
        own != lines_.end() && *own == line) {
      result.emplace(own - lines_.begin(), index);
    }
  }
  return result;
}

UnreadLoad IslandGrid::restrict_load(UnreadLoad load) const {
  for (const auto& [bus, mw] : std::exchange(load.bus_mw, {})) {
    load.bus_mw[indexes_[bus].value()] = mw;
  }
  return load;
}

}  // namespace zomara
