#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/process/host_usage.hpp"
#include "sim/plant/record.hpp"
#include "sim/scenario/actions.hpp"

// The requests with which a scenario runner drives the simulated plant and injects faults. Both
// ends are always the same release, and nothing here is stored.
namespace zomara {

struct EmptyReply {};

/// To a testbed host: erase the data and start every node.
struct StartRun {
  static constexpr std::string_view target = "/start";
  using Reply = EmptyReply;
  std::string plant_settings;  ///< Sent only to the plant's host.
};

/// To a testbed host: stop every node.
struct StopRun {
  static constexpr std::string_view target = "/stop";
  using Reply = EmptyReply;
};

/// To a host: end every injected fault.
struct HealFaults {
  static constexpr std::string_view target = "/heal";
  using Reply = EmptyReply;
};

using HostAction = std::variant<SnapshotDisks, ControlNode, SetNetworkConditions, SetStormFactor>;

/// To every host, which replies without waiting for the time of a `ControlNode`. A host ignores
/// signals and snapshots for nodes that it does not run.
struct InjectFaults {
  static constexpr std::string_view target = "/faults";
  static constexpr std::size_t max_action_count = 1000;  ///< Fits the limit on an HTTP body.
  using Reply = EmptyReply;
  std::vector<HostAction> actions;
};

/// Returns the actions on a host's own nodes since the previous request, each with the time at
/// which it took effect.
struct TakeAppliedActions {
  static constexpr std::string_view target = "/applied";
  using Reply = std::vector<ControlNode>;
};

struct GetHostUsage {
  static constexpr std::string_view target = "/usage";
  using Reply = HostUsage;
  bool includes_memory = false;
};

struct SchedulePlantEvents {
  static constexpr std::string_view target = "/events";
  using Reply = EmptyReply;
  std::vector<SchedulePlantEvent> events;
};

struct PlantRows {
  PlantRecord record;
  std::vector<double> command_latencies_ms;  ///< From a sample to the command that it caused.
};

/// Returns the rows since the previous request.
struct TakePlantRows {
  static constexpr std::string_view target = "/rows";
  using Reply = PlantRows;
};

struct GetOnlineUnits {
  static constexpr std::string_view target = "/units";
  using Reply = std::vector<bool>;
};

struct GetNetworkStatus {
  static constexpr std::string_view target = "/network";
  using Reply = NetworkStatus;
};

/// Defined for each request and reply above. `decode` throws on malformed text.
template <typename Message>
struct ControlCodec {
  static std::string encode(const Message& message);
  static Message decode(const std::string& text);
};

}  // namespace zomara
