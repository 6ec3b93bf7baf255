#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "coordinator/node/coordinator.hpp"
#include "store/interface/memory_store.hpp"

namespace zomara {

/// Three substations of four 10 MW feeders, with prices 0 to 3 by breaker index, and units of 40
/// and 4 x 35 MW. Feeder 11 is not sheddable.
Grid make_small_grid();

/// What the mock concentrators say about one feeder.
struct MockFeeder {
  double load_mw = 0;
  BreakerState breaker;
  bool is_reporting = true;
  bool is_read = true;
  std::uint32_t alarms = 0;
  std::uint32_t restart_count = 0;
  bool obeys_close_orders = true;
  std::uint64_t table_version = 0;
  Duration table_age{};
  Duration load_age{};
};

enum class StoreLink : std::uint8_t {
  connected,
  loses_requests,
  loses_responses,
  holds_requests,  ///< Requests time out, and `apply_held_requests` applies them later.
};

struct TestNode {
  std::unique_ptr<Coordinator> coordinator;  ///< Null while crashed.
  StoreLink store_link = StoreLink::connected;
  bool hears_concentrators = true;
  bool receives_telemetry = true;
  bool is_paused = false;
  std::deque<std::pair<GridTime, StoreResponse>> responses;
};

/// Coordinators on one `MemoryStore`, with mock concentrators and telemetry, in virtual time.
class TestCluster {
 public:
  explicit TestCluster(Grid cluster_grid = make_small_grid(), SystemOptions system_options = {});

  /// A null `node_grid` means `grid`.
  void restart_node(std::size_t index, const Grid* node_grid = nullptr);
  /// Tells every running node that the process of node `index` has exited.
  void report_exit(std::size_t index);
  void run_step();
  void run_for(Duration duration);
  /// Returns false if `condition` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);
  /// Runs until the next table has been sent, and throws if none is.
  void run_until_table();
  void advance_clock(Duration duration);
  void apply_held_requests();

  void deliver_message(NodeId sender, const wire::Message& message);
  void deliver_records(const std::vector<wire::LogRecord>& records);
  /// Opens the breaker, and returns its relay's record without delivering it.
  wire::LogRecord open_breaker(std::uint32_t feeder);
  void submit_command(std::size_t index, OperatorCommand command);
  /// Sends the command to the leader and runs until its result. The default id is a new one.
  CommandResult execute_command(decltype(OperatorCommand::action) action,
                                std::string request_id = {});

  std::optional<std::size_t> find_leader_index() const;
  std::size_t get_leader_index() const { return find_leader_index().value(); }
  Coordinator& get_leader() const { return *nodes[get_leader_index()].coordinator; }
  Coordinator& get_follower() const {
    return *nodes[(get_leader_index() + 1) % nodes.size()].coordinator;
  }

  Grid grid;
  SystemOptions options;
  Now now{MonotonicTime(1h), GridTime(std::chrono::days(20'000))};
  Duration step = Coordinator::timer_period;
  MemoryStore store;
  Duration store_latency{};
  std::vector<TestNode> nodes{3};

  std::vector<MockFeeder> feeders;
  std::vector<double> unit_output_mw;
  double frequency_hz = 50;
  GridTime relays_steady_since;  ///< The epoch omits it from traces.
  bool has_telemetry = true;
  Duration telemetry_period = 1s;
  Duration telemetry_delay{};

  // What the coordinators have sent.
  wire::TableHeader header;
  wire::UnitLevels unit_levels;
  std::vector<wire::TableRow> rows;
  std::string model_hash;
  std::vector<wire::LogKey> acknowledgements;
  std::vector<wire::SwitchOrder> switch_orders;
  std::vector<CommandResult> results;
  std::function<void(std::size_t sender, const wire::Message&)> observe_message;

 private:
  void send_inputs();
  void send_summaries();
  void send_trace();
  void send_telemetry();
  void perform_output(std::size_t index, CoordinatorOutput& output);
  void record_message(const wire::Message& message);

  std::vector<StoreRequest> held_requests_;
  GridTime input_time_;
  GridTime telemetry_time_;
  std::deque<std::pair<GridTime, wire::Message>> delayed_telemetry_;
  std::uint64_t last_id_ = 0;
};

}  // namespace zomara
