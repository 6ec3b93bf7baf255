#include "concentrator/decision/island_set.hpp"

#include <numeric>

#include "common/core/parallel.hpp"
#include "common/protocol/armed_units.hpp"
#include "common/protocol/island_summaries.hpp"

namespace zomara {
namespace {

constexpr float min_supplied_pu = 0.5F;

/// Each costs an estimator and a part of the summary.
constexpr std::size_t max_island_count = 8;

/// Each side of a split replays its frames, which takes about 10 ms from this many buses on.
constexpr std::size_t min_parallel_bus_count = 256;

/// Within an island that has a machine, a missing reading is interpolated.
float get_deviation_hz(const IslandMonitor& island, BusId bus, const BusFrame& readings) {
  if (!island.has_machine()) {
    return readings.voltages_pu[to_index(bus)] > min_supplied_pu
               ? readings.deviations_hz[to_index(bus)]
               : NAN;
  }
  const FleetFrame* frame = island.get_estimator().get_trace().find_frame(readings.index);
  return frame == nullptr ? NAN : frame->deviations_hz[island.get_grid().find_bus(bus).value()];
}

std::vector<std::size_t> merge_buses(const IslandMonitor& left, const IslandMonitor& right) {
  std::vector<std::size_t> buses;
  std::ranges::merge(left.get_grid().get_buses(), right.get_grid().get_buses(),
                     std::back_inserter(buses));
  return buses;
}

/// A dead area that was never an island of its own has rejoined, as after a blackout. Or an area is
/// heard again that may have split off, and whose models would then show steps that are no losses.
bool needs_restart(const IslandMonitor& island, SampleIndex index) {
  return island.get_detector().has_energized_bus() ||
         (island.get_detector().has_returned_area() && !island.has_loss_before(index));
}

}  // namespace

IslandSet::IslandSet(const Grid& grid, const SystemOptions& options)
    : grid_(&grid), options_(options) {
  std::vector<std::size_t> buses(grid.buses.size());
  std::iota(buses.begin(), buses.end(), 0);
  monitors_.push_back(std::make_unique<IslandMonitor>(grid, options, std::move(buses)));
}

void IslandSet::set_model(wire::GridModel model) {
  model_ = std::move(model);
  for (const auto& island : monitors_) {
    island->set_model(model_);
  }
}

void IslandSet::set_unit_levels(const wire::UnitLevels& levels) {
  if (levels.planned_ns() > unit_levels_.planned_ns()) {
    unit_levels_ = levels;
  }
}

void IslandSet::set_header(const wire::TableHeader& header) {
  if (header.orders_size() == 0 || header.planned_ns() <= header_.planned_ns()) {
    return;
  }
  header_ = header;
  unpack_armed_units(header_);
  *header_.mutable_unit_levels() = unit_levels_;
  for (const auto& island : monitors_) {
    island->set_header(header_, model_, frames_.empty() ? GridFrame() : frames_.back());
  }
}

std::unique_ptr<IslandMonitor> IslandSet::make_monitor(std::vector<std::size_t> buses,
                                                       const IslandMonitor& parent,
                                                       const std::deque<GridFrame>& frames) const {
  auto island = std::make_unique<IslandMonitor>(*grid_, options_, std::move(buses));
  island->set_model(model_);
  island->set_header(header_, model_, frames.back());
  island->continue_from(parent, frames);
  return island;
}

/// The earlier samples do not balance, and what imbalance remains shows in the frequency.
std::unique_ptr<IslandMonitor> IslandSet::make_rejoined_monitor(std::vector<std::size_t> buses,
                                                                const IslandMonitor& parent) const {
  auto island = make_monitor(std::move(buses), parent, frames_);
  island->add_split(get_newest_index(), {}, true);
  return island;
}

void IslandSet::add_frame(GridFrame frame) {
  if (monitors_.size() > 1) {
    join_jumping_islands(frame.buses);
  }
  frames_.push_back(std::move(frame));
  while (frames_.back().buses.index - frames_.front().buses.index > reference_count) {
    frames_.pop_front();
  }
  ReportedLines reported_lines;
  for (const auto& [line, time] :
       line_positions_.list_open_lines(to_sample_time(get_newest_index()))) {
    reported_lines.emplace(line, to_sample_index(time));
  }
  // A split appends an island, which has the frame already.
  for (std::size_t index = 0, count = monitors_.size(); index < count; ++index) {
    if (const std::optional<GridSplit> split =
            monitors_[index]->add_frame(frames_.back(), reported_lines);
        split && monitors_.size() < max_island_count) {
      split_island(index, *split);
    } else if (needs_restart(*monitors_[index], get_newest_index())) {
      frames_.erase(frames_.begin(), frames_.end() - 1);
      monitors_[index] =
          make_rejoined_monitor(monitors_[index]->get_grid().get_buses(), *monitors_[index]);
    }
  }
  if (monitors_.size() > 1) {
    join_islands();
    correct_membership();
    sort_monitors();
  }
}

void IslandSet::split_island(std::size_t index, const GridSplit& split) {
  const std::unique_ptr<IslandMonitor> parent = std::move(monitors_[index]);
  membership_.clear_angles();
  const bool follows_loss = parent->has_loss_before(split.before_index);
  std::array<std::vector<std::size_t>, 2> buses;
  for (std::size_t bus = 0; bus < split.sides.size(); ++bus) {
    buses.at(split.sides[bus]).push_back(parent->get_grid().get_buses()[bus]);
  }
  std::array<std::unique_ptr<IslandMonitor>, 2> sides;
  run_in_parallel(sides.size(), grid_->buses.size() < min_parallel_bus_count ? 1 : sides.size(),
                  [&](std::size_t side) {
                    sides.at(side) = make_monitor(std::move(buses.at(side)), *parent, frames_);
                    sides.at(side)->add_split(split.onset_index, split.deficits.at(side),
                                              follows_loss);
                  });
  monitors_[index] = std::move(sides[0]);
  monitors_.push_back(std::move(sides[1]));
}

void IslandSet::join_islands() {
  const BusFrame& readings = frames_.back().buses;
  for (std::size_t index = 0; index < grid_->lines.size(); ++index) {
    const Line& line = grid_->lines[index];
    std::unique_ptr<IslandMonitor>& from = monitors_[find_island(line.from_bus)];
    std::unique_ptr<IslandMonitor>& to = monitors_[find_island(line.to_bus)];
    if (from != to && ties_.add_slip(index, readings.index,
                                     get_deviation_hz(*from, line.from_bus, readings) -
                                         get_deviation_hz(*to, line.to_bus, readings),
                                     from->has_machine() && to->has_machine())) {
      from = make_rejoined_monitor(merge_buses(*from, *to), from->has_machine() ? *from : *to);
      to.reset();
      std::erase(monitors_, nullptr);
    }
  }
}

/// A loss soon after a resynchronization shows the closed line itself. The joined island starts
/// before `readings`, so that it finds and sizes that loss.
void IslandSet::join_jumping_islands(const BusFrame& readings) {
  const BusFrame& previous = frames_.back().buses;
  const auto has_new_jump = [&](const IslandMonitor& island) {
    return island.has_machine() && !island.has_loss_before(readings.index) &&
           has_phase_fallen(previous, readings, island.get_grid().get_buses());
  };
  for (std::size_t index = 0; index < grid_->lines.size(); ++index) {
    std::unique_ptr<IslandMonitor>& from = monitors_[find_island(grid_->lines[index].from_bus)];
    std::unique_ptr<IslandMonitor>& to = monitors_[find_island(grid_->lines[index].to_bus)];
    const std::optional<SampleIndex> closing_index =
        from == to ? std::nullopt : ties_.find_probable_closing(index);
    if (closing_index && previous.index + 1 == readings.index && has_new_jump(*from) &&
        has_new_jump(*to)) {
      const auto first = std::ranges::lower_bound(
          frames_, *closing_index, {}, [](const GridFrame& frame) { return frame.buses.index; });
      from = make_monitor(merge_buses(*from, *to), *from, {first, frames_.end()});
      to.reset();
      std::erase(monitors_, nullptr);
    }
  }
}

/// A move restarts both islands, so it waits for the end of their incidents.
void IslandSet::correct_membership() {
  const BusFrame& readings = frames_.back().buses;
  for (const Line& line : grid_->lines) {
    for (const auto& [bus, other_bus] :
         {std::pair(line.from_bus, line.to_bus), std::pair(line.to_bus, line.from_bus)}) {
      const std::size_t other_index = find_island(other_bus);
      const IslandMonitor& own = *monitors_[find_island(bus)];
      const IslandMonitor& other = *monitors_[other_index];
      if (&own == &other || !own.has_machine() || !other.has_machine()) {
        continue;
      }
      const FleetFrame* own_frame = own.get_estimator().get_trace().find_frame(readings.index);
      const float bus_hz = readings.deviations_hz[to_index(bus)];
      if (own_frame != nullptr && own.get_grid().get_buses().size() > 1 &&
          membership_.add_slips(to_index(bus), to_index(other_bus),
                                bus_hz - get_deviation_hz(other, other_bus, readings),
                                bus_hz - own_frame->median_hz) &&
          !own.has_loss_before(readings.index) && !other.has_loss_before(readings.index)) {
        return move_bus(bus, other_index);
      }
    }
  }
}

void IslandSet::move_bus(BusId bus, std::size_t to_island) {
  std::unique_ptr<IslandMonitor>& from = monitors_[find_island(bus)];
  std::unique_ptr<IslandMonitor>& to = monitors_[to_island];
  std::vector<std::size_t> from_buses = from->get_grid().get_buses();
  std::vector<std::size_t> to_buses = to->get_grid().get_buses();
  std::erase(from_buses, to_index(bus));
  to_buses.insert(std::ranges::lower_bound(to_buses, to_index(bus)), to_index(bus));
  from = make_rejoined_monitor(std::move(from_buses), *from);
  to = make_rejoined_monitor(std::move(to_buses), *to);
  membership_.clear_angles();
}

/// Every concentrator lists the same islands in the same order.
void IslandSet::sort_monitors() {
  std::ranges::sort(monitors_, {}, [](const auto& island) {
    const std::vector<std::size_t>& buses = island->get_grid().get_buses();
    return std::pair(-std::ssize(buses), buses.front());
  });
}

std::size_t IslandSet::find_island(BusId bus) const {
  return std::ranges::find_if(
             monitors_,
             [bus](const auto& island) { return island->get_grid().find_bus(bus).has_value(); }) -
         monitors_.begin();
}

bool IslandSet::is_bus_excluded(BusId bus) const {
  const IslandMonitor& island = *monitors_[find_island(bus)];
  return island.get_estimator().get_trace().is_excluded(island.get_grid().find_bus(bus).value());
}

bool IslandSet::adopt_rounds(GridTime now, const wire::IncidentSummary& summary,
                             ShedLedger& ledger) {
  if (!std::ranges::equal(summary.islands(), std::span(monitors_).subspan(1), {},
                          list_island_substations,
                          [](const auto& island) { return island->get_substations(); })) {
    return false;
  }
  bool is_adopted = monitors_.front()->adopt_round(now, summary, ledger);
  for (int index = 0; index < summary.islands_size(); ++index) {
    is_adopted |= monitors_[index + 1]->adopt_round(now, summary.islands(index), ledger);
  }
  return is_adopted;
}

wire::IncidentSummary IslandSet::make_summary() const {
  wire::IncidentSummary summary = monitors_.front()->make_summary();
  for (const auto& island : std::span(monitors_).subspan(1)) {
    add_island_summary(island->make_summary(), island->get_substations(), summary);
  }
  return summary;
}

}  // namespace zomara
