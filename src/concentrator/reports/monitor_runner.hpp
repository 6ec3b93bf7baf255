#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "concentrator/decision/fleet_monitor.hpp"
#include "concentrator/reports/decision_thread_hooks.hpp"

namespace zomara {

/// Runs a `FleetMonitor` in its caller's thread or, with hooks, in its own. A call is then queued,
/// and runs at that thread's time. Its messages come from `take_output`, and the queries answer as
/// of the monitor's last timer.
class MonitorRunner {
 public:
  /// A further report, reading or slice is dropped. That is about a second of them on the largest
  /// grid, after which no frame would wait for them.
  static constexpr std::size_t max_queued_count = 32'768;

  struct AcceptedReport {
    Report report;
    bool has_sensor_alarm = false;
  };

  /// `grid` must outlive the runner.
  MonitorRunner(const Grid& grid, const SystemOptions& options, std::uint32_t index,
                std::uint32_t concentrator_count, std::optional<DecisionThreadHooks> hooks);
  ~MonitorRunner();

  // As in `FleetMonitor`.
  void set_model(const wire::GridModel& model);
  void handle_unit_levels(GridTime now, const wire::UnitLevels& levels);
  void handle_slice(GridTime now, const std::shared_ptr<const wire::TableSlice>& slice);
  void handle_reports(GridTime now, std::vector<AcceptedReport> reports);
  void handle_meter_reading(GridTime now, UnitId unit, const wire::MeterReading& reading);
  void handle_update(GridTime now, std::uint32_t sender, const wire::FactUpdate& update,
                     Outbox& outbox);
  void handle_line_positions(GridTime now, NodeId sender, const wire::LinePositions& positions);
  void handle_timer(GridTime now, Outbox& outbox);
  bool is_bus_excluded(BusId bus) const;
  bool is_peer_heard(GridTime now, std::uint32_t index) const;

  /// One byte for each bus, with the index of its island. Empty while the grid is whole.
  std::string encode_bus_islands() const;

  /// Queued calls otherwise wait for the next update or timer.
  void wake_thread() { condition_.notify_one(); }

  void take_output(Outbox& outbox);

  std::uint64_t get_rejected_count() const { return rejected_count_; }
  std::uint64_t get_accepted_position_count() const { return accepted_position_count_; }
  std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  using Task = std::function<void(GridTime now, Outbox& outbox)>;

  /// The answers to the queries.
  struct View {
    std::vector<bool> excluded_buses;
    std::vector<bool> heard_peers;
    std::string bus_islands;
  };

  /// Calls or queues `function(now, argument)`, and copies `argument` only to queue it.
  template <typename Argument, typename Function>
  void run_task(GridTime now, Argument&& argument, Function function);
  void post_task(Task task, bool may_drop = true);
  void run_until_stopped();
  void publish_output(Outbox& outbox);
  View read_view(GridTime now) const;
  std::string read_bus_islands() const;

  const Grid& grid_;
  std::uint32_t concentrator_count_;
  std::optional<DecisionThreadHooks> hooks_;
  FleetMonitor monitor_;
  View view_;  ///< The caller's copy.
  std::atomic<std::uint64_t> rejected_count_ = 0;
  std::atomic<std::uint64_t> accepted_position_count_ = 0;
  std::uint64_t dropped_count_ = 0;

  std::mutex mutex_;  ///< For the members from here to `thread_`.
  std::condition_variable condition_;
  std::vector<Task> tasks_;
  bool is_timer_due_ = false;  ///< Timers that fall into a backlog run once.
  bool is_stopping_ = false;
  Outbox output_;
  std::optional<View> new_view_;
  std::jthread thread_;
};

}  // namespace zomara
