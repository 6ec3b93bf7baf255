#include "sim/plant_daemon/saved_state.hpp"

#include <map>

#include <fmt/core.h>

#include "common/input/files.hpp"
#include "common/input/toml_table.hpp"

namespace zomara {
namespace {

constexpr std::int64_t format_version = 1;

}  // namespace

SavedPlantState load_plant_state(const std::filesystem::path& path, const Grid& grid) {
  SavedPlantState state{.breakers = std::vector<BreakerState>(grid.feeders.size())};
  if (!std::filesystem::exists(path)) {
    return state;
  }
  const TomlTable root = TomlTable::load(path);
  root.get_integer("format_version", {format_version, format_version});
  state.time = to_grid_time(root.get_integer("time_ns", {}));
  const TomlTable breakers = root.get_table("breakers");
  // A revision may change the letter case of a name.
  std::map<std::string, std::string> saved_names;
  for (const std::string& name : breakers.get_keys()) {
    saved_names[to_lower_case(name)] = name;
  }
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    const TomlTable breaker =
        breakers.get_table(saved_names[to_lower_case(grid.feeders[feeder].name)]);
    state.breakers[feeder] = {
        static_cast<std::uint32_t>(breaker.get_integer("operation_count", {0, UINT32_MAX}, 0)),
        breaker.get_boolean("open", false)};
  }
  return state;
}

void save_plant_state(const SavedPlantState& state, const std::filesystem::path& path,
                      const Grid& grid) {
  std::string text = fmt::format("format_version = {}\ntime_ns = {}\n\n[breakers]\n",
                                 format_version, to_nanoseconds(state.time));
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    const BreakerState& breaker = state.breakers[feeder];
    if (breaker != BreakerState{}) {
      text += fmt::format("{} = {{ operation_count = {}, open = {} }}\n",
                          quote_toml_string(grid.feeders[feeder].name), breaker.operation_count,
                          breaker.is_open);
    }
  }
  write_durable_file(path, text);
}

}  // namespace zomara
