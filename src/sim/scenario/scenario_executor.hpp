#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "sim/plant/record.hpp"
#include "sim/record/run_record.hpp"
#include "sim/scenario/actions.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Returns the index of the store's or the coordinators' leader without blocking. If it returns
/// nothing, `leader` selects the role's first node that has no fault.
using LeaderFinder = std::function<std::optional<std::uint32_t>(Role)>;

struct ExecutorSettings {
  std::string operator_token;
  LeaderFinder find_leader;
  Duration arming_timeout = 60s;
  /// From the last relay being armed to time 0: the time to deliver the plant events.
  Duration start_delay = 100ms;
  /// Time 0 waits for this instant even if every relay is armed sooner.
  GridTime earliest_time_zero{};
  /// Each `ControlNode` is emitted this early, but not before time 0, to reach a remote host in
  /// time.
  Duration fault_lead{};
};

enum class RunPhase : std::uint8_t { arming, running, exporting, finished };

struct RunProgress {
  RunPhase phase = RunPhase::arming;
  std::optional<GridTime> time_zero;
};

/// Appends the rows of `plant` to `record`, in seconds from `time_zero`.
void append_plant_rows(const PlantRecord& plant, GridTime time_zero, RunRecord& record);

/// Executes one scenario for either runner, without I/O. It waits until every relay holds a table,
/// injects the events, acts as the operator, heals every fault at the end, waits for a complete
/// log and assembles the record.
class ScenarioExecutor {
 public:
  /// `scenario` must outlive the executor.
  ScenarioExecutor(const Scenario& scenario, ExecutorSettings settings);
  ~ScenarioExecutor();

  /// Call at `get_next_timer()`; an earlier call is harmless. Throws `InputError` if the fleet is
  /// not armed within `arming_timeout` of the first call.
  void handle_timer(GridTime now, ExecutorOutput& output);
  GridTime get_next_timer() const;

  /// `response` is empty if the connection failed.
  void handle_response(GridTime now, std::uint64_t id, const std::optional<HttpResponse>& response,
                       ExecutorOutput& output);

  /// `record` is the result of `Plant::take_record`: the rows since the previous call.
  void handle_plant_record(const PlantRecord& record);

  /// Records when `action` really took effect. The default is the time at which it was emitted.
  void confirm_action(const ControlNode& action, GridTime time);

  RunProgress get_progress() const;

  /// Has the plant's rows so far, and is complete in `RunPhase::finished`.
  const RunRecord& get_record() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
