#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/promises.hpp"
#include "sim/plant/events.hpp"
#include "sim/plant/settings.hpp"
#include "sim/record/run_record.hpp"
#include "sim/scenario/selector.hpp"

namespace zomara {

inline constexpr double max_scenario_duration_s = 7 * 24 * 3600;
inline constexpr std::size_t max_event_count = 100'000;

enum class EventType : std::uint8_t {
  unit_trip,
  generation_loss,
  unit_start,
  load_ramp,
  load_step,
  voltage_sag,
  supply_interruption,
  forced_oscillation,
  short_circuit,
  line_trip,
  line_close,
  crash,
  pause,
  isolate,
  network,
  report_storm,
  breaker_stuck,
  sensor_fault,
  meter_fault,
  control_fault,
  local_switching,
  set_price,
  set_reserve_credit,
  manual_shed,
  restore,
  open_dead,
  black_start,
  synchronize,
};

/// The disk that a crashed node restarts with. `old` is the disk as at time 0.
enum class RestartDisk : std::uint8_t { keep, old, empty };

/// One `[[event]]` table. Each field is the key of the same name, and `type` decides which apply.
struct ScenarioEvent {
  double at_s = 0;
  EventType type = EventType::restore;
  std::optional<double> duration_s;  ///< Empty for a fault that lasts to the end of the run.
  RelaySelector relays;
  std::vector<NodeSelector> nodes;
  UnitId unit{};
  BusId substation{};
  std::size_t line = 0;
  double mw = 0;
  double factor = 1;
  double voltage_pu = 1;
  double phase_deg = 0;
  double recovery_s = 0;
  double resistance_pu = 0;
  double reactance_pu = 0;
  double decay_hz_per_s = 0;
  double amplitude_hz = 0;
  double period_s = 0;
  double loss_percent = 0;
  double duplicate_percent = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  LinkLimits link;  ///< The keys that start with `link_`.
  double continuity_price = 0;
  double magnitude = 0;
  FaultPhases phases = FaultPhases::three_phase;
  RestartDisk disk = RestartDisk::keep;
  IsolationDirection direction = IsolationDirection::both;
  SensorState state = SensorState::healthy;
  MeterState meter_state = MeterState::healthy;  ///< The key `state` of a `meter_fault`.
  bool is_open = true;

  bool is_loss() const {
    return type == EventType::unit_trip || type == EventType::generation_loss;
  }

  bool is_line_event() const {
    return type == EventType::line_trip || type == EventType::line_close ||
           type == EventType::synchronize;
  }

  /// True for the faults that count against the fault budget.
  bool is_node_fault() const {
    return type == EventType::crash || type == EventType::pause || type == EventType::isolate ||
           type == EventType::breaker_stuck;
  }
};

struct Scenario {
  std::string text;  ///< The file's content.
  std::uint64_t seed = 1;
  double duration_s = 0;
  std::string family;  ///< A label by which a sweep groups its results.
  std::string dispatch;
  std::filesystem::path grid_directory;  ///< Absolute; empty for the built-in grid.
  std::size_t relay_count = 0;           ///< 0 for one relay for each row of feeders.csv.
  std::shared_ptr<const Grid> grid;
  SystemOptions options;
  ServerCounts server_counts;
  /// In a study, the reports that one concentrator can authenticate each second.
  double report_capacity_per_s = 500'000;
  /// In a study, relays wait up to this long for a processor at each sample.
  double max_relay_lag_ms = 0;
  /// In a study, the plant runs this long before time 0, so its noise at the events does not depend
  /// on when the relays are armed.
  double warm_up_s = 5.08;
  PlantSettings plant;                ///< Complete, with the seed and every unit's output.
  std::vector<ScenarioEvent> events;  ///< By `at_s`, then in file order.

  /// When the fault `event` is healed.
  double get_end_s(const ScenarioEvent& event) const {
    return std::min(duration_s, event.at_s + event.duration_s.value_or(duration_s));
  }
};

std::string_view to_string(EventType type);

/// Throws `InputError` with the file, line and cause.
Scenario load_scenario(const std::filesystem::path& path);

/// `path` names the file in errors and is the base of a relative `grid`. A caller that already has
/// the grid that `text` names passes it as `loaded_grid`.
Scenario parse_scenario(std::string text, const std::filesystem::path& path,
                        std::shared_ptr<const Grid> loaded_grid = nullptr);

/// Returns TOML text that parses to an equal scenario. It ignores `scenario.text`.
std::string format_scenario(const Scenario& scenario);

/// Three of each role, and more concentrators for a large fleet.
ServerCounts get_default_server_counts(std::size_t relay_count);

}  // namespace zomara
