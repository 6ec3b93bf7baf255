// The simulated plant behind the test devices. Usage: plant_pipe GRID NOMINAL_HZ SEED START_NS
//
// Each input line is "COMMAND TIME_NS INDEX". "step" advances one sample and writes native doubles:
// the mean frequency, then each feeder's frequency, voltage, load, connected load and open flag,
// then each unit's MW, Mvar and online flag. "set_offset" gives the last unit an offset of INDEX
// hundredths of a MW.

#include <iostream>

#include "common/input/grid_files.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {
namespace {

void write_sample(const Grid& grid, Plant& plant) {
  std::vector<double> values = {plant.take_record().frequency.back().coi_hz};
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    const Sample& sample = plant.get_samples()[index];
    values.insert(values.end(),
                  {sample.frequency_hz, sample.voltage_pu, sample.load_mw,
                   plant.get_feeder_mw(to_id<FeederId>(index)),
                   sample.breakers[grid.feeders[index].breaker_index].is_open ? 1.0 : 0.0});
  }
  for (const UnitSample& sample : plant.get_unit_samples()) {
    values.insert(values.end(), {sample.output_mw, sample.output_mvar,
                                 sample.status == UnitStatus::online ? 1.0 : 0.0});
  }
  std::cout
      .write(reinterpret_cast<const char*>(values.data()),
             std::ssize(std::as_bytes(std::span(values))))
      .flush();
}

void serve_commands(const Grid& grid, Plant& plant) {
  std::string name;
  std::int64_t time_ns = 0;
  std::uint32_t index = 0;
  UnitCommand offset{to_id<UnitId>(grid.units.size() - 1)};
  while (std::cin >> name >> time_ns >> index) {
    const GridTime time = to_grid_time(time_ns);
    if (name == "set_offset") {
      offset.offset_mw = static_cast<float>(index) / 100;
    } else if (name == "step") {
      offset.expiry = plant.get_time() + unit_command_lifetime;
      plant.command_unit(plant.get_time(), offset);
      plant.advance_sample();
      write_sample(grid, plant);
    } else if (name == "trip_unit") {
      plant.schedule_event(time, UnitTrip{UnitId{index}});
    } else if (name.ends_with("_locally")) {
      plant.schedule_event(time, LocalSwitching{FeederId{index}, name == "open_locally"});
    } else {
      const BreakerState breaker =
          plant.get_samples()[index].breakers[grid.feeders[index].breaker_index];
      plant.command_breaker(
          time, {.feeder = FeederId{index},
                 .operation = name == "open" ? BreakerOperation::open : BreakerOperation::close,
                 .operation_count = breaker.operation_count,
                 .expiry = GridTime::max()});
    }
  }
}

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv, argv + argc);
  const zomara::Grid grid = zomara::load_grid(arguments.at(1));
  zomara::Plant plant(grid,
                      {.seed = std::stoull(arguments.at(3)),
                       .output_mw = grid.dispatches.front().output_mw,
                       .nominal_hz = std::stod(arguments.at(2))},
                      zomara::to_grid_time(std::stoll(arguments.at(4))));
  zomara::serve_commands(grid, plant);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
