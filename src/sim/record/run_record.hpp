#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/link_traffic.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/reported_reason.hpp"

namespace zomara {

struct FrequencyRow {
  double time_s = 0;
  double coi_hz = 0;
  double min_hz = 0;
  double max_hz = 0;
  double capacity_mw = 0;  ///< Of the online units; 0 in a record that lacks the column.
  double headroom_mw = 0;  ///< `capacity_mw` less the online units' mechanical power.
};

/// See `IslandRecord`. Each change of the islands has a row for every island.
struct IslandRow {
  double time_s = 0;
  std::size_t island = 0;
  std::vector<BusId> buses;
  bool is_energized = false;
  double import_mw = 0;
  double imbalance_mw = 0;
};

struct IslandFrequencyRow {
  std::size_t island = 0;  ///< As numbered by the last change before `frequency.time_s`.
  FrequencyRow frequency;  ///< 0 Hz in a dead island.
};

struct LossRow {
  double time_s = 0;
  std::string source;
  double mw = 0;
};

struct BreakerRow {
  double time_s = 0;
  double command_time_s = 0;
  FeederId feeder{};
  BreakerOperation operation = BreakerOperation::open;
  std::uint32_t operation_count = 0;
  double mw = 0;
  TripMode mode = TripMode::adaptive;
  TableVersion table_version{};
};

/// See `UnitCommandRecord`.
struct UnitCommandRow {
  double time_s = 0;
  UnitId unit{};
  bool is_trip = false;
  double offset_mw = 0;
  double delivered_mw = 0;
  double energy_mwh = 0;
};

/// `disconnect` is an `isolate` that also cuts the process bus. Only an external fault causes it.
enum class FaultType : std::uint8_t { crash, pause, isolate, breaker_stuck, disconnect };

/// Indexed by `FaultType`.
inline constexpr std::array<std::string_view, 5> fault_type_names = {"crash", "pause", "isolate",
                                                                     "breaker_stuck", "disconnect"};

constexpr std::string_view to_string(FaultType type) { return fault_type_names.at(to_index(type)); }

/// The traffic that an isolated node loses.
enum class IsolationDirection : std::uint8_t { both, inbound, outbound };

/// Indexed by `IsolationDirection`.
inline constexpr std::array<std::string_view, 3> direction_names = {"both", "inbound", "outbound"};

struct FaultRow {
  double start_s = 0;
  double end_s = 0;
  NodeId node;
  FaultType type = FaultType::crash;
  IsolationDirection direction = IsolationDirection::both;
};

struct SensorFaultRow {
  double start_s = 0;
  double end_s = 0;
  FeederId feeder{};
};

struct FixedStageRow {
  std::optional<double> fallback_hz;  ///< Empty without a fixed stage.
  double fallback_delay_s = 0;
};

struct TableCommitRow {
  TableVersion version{};
  double measured_s = 0;
  double committed_s = 0;
};

enum class RankingState : std::uint8_t { disarmed, armed, silent };

/// Indexed by `RankingState`.
inline constexpr std::array<std::string_view, 3> ranking_state_names = {"disarmed", "armed",
                                                                        "silent"};

struct RankingRow {
  std::uint32_t rank = 0;
  FeederId feeder{};
  RankingState state = RankingState::disarmed;
  double mw = 0;
  double continuity_price = 0;
};

struct LogRow {
  FeederId feeder{};
  std::uint32_t operation_count = 0;
  double committed_s = 0;
  std::optional<double> estimate_mw;     ///< Empty if the opening had none or it was lost.
  std::optional<ReportedReason> reason;  ///< Likewise.
};

struct ViewRow {
  double sent_s = 0;
  double received_s = 0;  ///< For a failed request, when it was refused or timed out.
  bool is_ok = false;
  double as_of_s = 0;
  std::vector<FeederId> open;
  std::vector<FeederId> unknown;
};

struct CommandRow {
  std::string type;  ///< "restore", "manual_shed", "open_dead" or "set_price".
  double sent_s = 0;
  double received_s = 0;
  std::optional<bool> is_accepted;  ///< Empty if no response came.
  std::string reason;
};

/// What happened in one run. Times are scenario seconds.
struct RunRecord {
  std::vector<FrequencyRow> frequency;  ///< From time 0, every 20 ms.
  std::vector<LossRow> losses;          ///< In time order.
  std::vector<BreakerRow> breakers;     ///< In time order.
  std::vector<FaultRow> faults;         ///< In order of `start_s`.
  std::vector<SensorFaultRow> sensor_faults;
  std::vector<FixedStageRow> fixed_stages;                   ///< By feeder.
  std::vector<TableCommitRow> tables;                        ///< In version order.
  std::map<TableVersion, std::vector<RankingRow>> rankings;  ///< Each in rank order.
  std::vector<FeederId> initial_ranking;                     ///< At time 0, in rank order.
  std::vector<LogRow> log;
  std::vector<ViewRow> views;
  std::vector<CommandRow> commands;
  std::vector<IslandRow> islands;  ///< In time order. Before the first, the grid is one island.
  std::vector<IslandFrequencyRow> island_frequency;  ///< Every 20 ms while there are several.
  std::vector<UnitCommandRow> unit_commands;         ///< In time order.
  std::vector<TrafficRow> traffic;  ///< While links had limits. No verdict reads it.
  double plant_start_s = 0;         ///< Before time 0. Only a study sets it, and no file holds it.
};

}  // namespace zomara
