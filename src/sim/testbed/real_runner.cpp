#include "sim/testbed/real_runner.hpp"

#include <atomic>
#include <deque>
#include <future>
#include <thread>
#include <utility>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include "common/bus/clock.hpp"
#include "common/core/error.hpp"
#include "common/http/client.hpp"
#include "common/input/files.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/substation_links.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/simulator/external_dynamics.hpp"
#include "sim/testbed/store_monitor.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;

constexpr Duration progress_period = 100ms;
constexpr Duration api_timeout = 10s;
/// A fault must outlast a partition, or the host would never end an earlier one.
constexpr Duration control_timeout = 30s;
/// A host that loses power leaves a poll unanswered, and its later faults wait behind that.
constexpr Duration poll_timeout = 3s;
/// The plant answers between samples, and a sample takes several steps of an external simulator.
constexpr Duration plant_timeout = 5 * simulator_reply_timeout;
constexpr Duration store_start_timeout = 60s;
constexpr std::size_t api_thread_count = 64;

/// The time to deliver a fault to a busy host. A `leader` selector is resolved this early.
constexpr Duration fault_lead = 400ms;

/// Keeps a request far below the HTTP server's limit on a body.
constexpr std::size_t max_request_size = 200'000;

/// The time to deliver the plant's events and to copy any disk that a restart needs.
Duration get_start_delay(const Scenario& scenario) {
  return std::ranges::count(scenario.events, RestartDisk::old, &ScenarioEvent::disk) > 0 ? 6000ms
                                                                                         : 500ms;
}

/// A host or the plant.
struct Destination {
  explicit Destination(const ControlClient& control_client) : client(control_client) {}

  const ControlClient& client;
  HostUsage start_usage;
  std::vector<HostAction> actions;  ///< Not yet sent.
  std::atomic<int> pending_request_count = 0;
  asio::thread_pool thread{1};  ///< One thread keeps the requests in order.
};

class RealRunner {
 public:
  RealRunner(const Scenario& scenario, const Testbed& testbed)
      : testbed_(testbed),
        access_(testbed.get_access()),
        clock_(access_.host.runtime_directory),
        links_(*scenario.grid, access_.host.runtime_directory),
        store_(access_.plant_config),
        executor_(scenario, {.operator_token = access_.api.token,
                             .find_leader =
                                 [this](Role role) {
                                   return role == Role::store ? store_.get_leader_index()
                                                              : std::nullopt;
                                 },
                             .start_delay = get_start_delay(scenario),
                             .fault_lead = fault_lead}),
        plant_(access_.plant),
        hosts_(access_.hosts.begin(), access_.hosts.end()) {
    for (const Peer& peer : access_.plant_config.peers) {
      address_by_node_[peer.id] = peer.address;
    }
  }

  RealRun execute_scenario(const ProgressHandler& handle_progress) {
    const auto work = asio::make_work_guard(completions_);
    handle_progress({}, 0, run_.record);
    wait_for_store();
    GridTime next_progress_time;
    GridTime previous_time;
    while (progress_.phase != RunPhase::finished) {
      const GridTime now = clock_.get_now().grid;
      if (now == std::exchange(previous_time, now)) {
        testbed_.check_simulator();  // Only a simulator pauses the sample clock.
        std::this_thread::sleep_for(1ms);
      }
      executor_.handle_timer(now, output_);
      perform_actions();
      update_progress();
      if (now >= next_progress_time) {
        next_progress_time = now + progress_period;
        handle_progress(progress_, to_seconds(now - run_.time_zero), executor_.get_record());
      }
      completions_.run_one_for(std::min(executor_.get_next_timer(), next_progress_time) -
                               clock_.get_now().grid);
      completions_.poll();
    }
    for (Destination& host : hosts_) {
      host.thread.join();
    }
    completions_.poll();
    run_.record = executor_.get_record();
    run_.record.traffic = links_.list_traffic();
    return std::move(run_);
  }

 private:
  /// The fault budget assumes that every store member votes at time 0.
  void wait_for_store() const {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + store_start_timeout;
    while (!clock_.is_synchronized() || !store_.has_formed()) {
      for (const ControlClient& host : access_.hosts) {
        const HostUsage usage = host.send_request(GetHostUsage{});
        if (!usage.failures.empty()) {
          throw InputError("the cluster did not start: {}; see its log", usage.failures[0]);
        }
      }
      if (std::chrono::steady_clock::now() > deadline) {
        throw InputError("the store did not form in {} s", to_seconds(store_start_timeout));
      }
      std::this_thread::sleep_for(250ms);
    }
  }

  /// Calls `handle_reply` on the runner's thread. A run cannot continue without the plant, but it
  /// outlasts an unreachable host.
  template <typename Request, typename Handler>
  void post_request(Destination& destination, Request request, Handler handle_reply,
                    Duration timeout = control_timeout) {
    ++destination.pending_request_count;
    asio::post(destination.thread, [this, &destination, timeout, request = std::move(request),
                                    handle_reply] {
      try {
        asio::post(completions_, std::bind_front(handle_reply, destination.client.send_request(
                                                                   request, timeout)));
      } catch (const std::exception& error) {
        asio::post(completions_, [this, &destination, message = std::string(error.what())] {
          if (&destination == &plant_) {
            throw InputError("the plant failed: {}", message);
          }
          run_.warnings.push_back(message);
        });
      }
      --destination.pending_request_count;
    });
  }

  void perform_actions() {
    for (const ExecutorAction& action : std::exchange(output_, {})) {
      std::visit([this](const auto& alternative) { perform_action(alternative); }, action);
    }
    flush_host_actions();
    flush_plant_events();
  }

  void perform_action(const HostAction& action) {
    // Every host enforces an isolation, but a signal goes only to its node's host.
    const auto* control = std::get_if<ControlNode>(&action);
    const auto address = control != nullptr && control->operation != NodeOperation::set_isolation
                             ? address_by_node_.find(control->node)
                             : address_by_node_.end();
    for (Destination& host : hosts_) {
      if (address == address_by_node_.end() || address->second == host.client.endpoint.address) {
        host.actions.push_back(action);
      }
    }
  }

  void perform_action(const SchedulePlantEvent& action) {
    plant_events_.push_back(action);
    plant_events_size_ += ControlCodec<SchedulePlantEvents>::encode({{action}}).size();
    if (plant_events_size_ > max_request_size) {
      flush_plant_events();
    }
  }

  void perform_action(const TakePlantRecord& /*action*/) {
    poll_applied_actions();
    post_request(
        plant_, TakePlantRows{},
        [this](const PlantRows& rows) {
          executor_.handle_plant_record(rows.record);
          std::ranges::copy(rows.command_latencies_ms,
                            std::back_inserter(run_.command_latencies_ms));
        },
        plant_timeout);
  }

  void perform_action(const SendHttpRequest& action) {
    asio::post(api_threads_, [this, action] {
      HttpResult result = send_http_request(access_.api.coordinators[action.coordinator],
                                            access_.api.tls, action.request, api_timeout);
      asio::post(completions_, [this, id = action.id, response = std::move(result.response)] {
        executor_.handle_response(clock_.get_now().grid, id, response, output_);
      });
    });
  }

  void flush_plant_events() {
    if (!plant_events_.empty()) {
      post_request(
          plant_, SchedulePlantEvents{std::exchange(plant_events_, {})}, [](EmptyReply) {},
          plant_timeout);
      plant_events_size_ = 0;
    }
  }

  void flush_host_actions() {
    for (Destination& host : hosts_) {
      for (auto begin = host.actions.begin(); begin != host.actions.end();) {
        const auto end =
            std::ranges::next(begin, InjectFaults::max_action_count, host.actions.end());
        post_request(host, InjectFaults{{begin, end}}, [](EmptyReply) {});
        begin = end;
      }
      host.actions.clear();
    }
  }

  /// A host that is unreachable must not accumulate requests, each with its own timeout.
  void poll_applied_actions() {
    const auto confirm_actions = [this](const std::vector<ControlNode>& actions) {
      for (const ControlNode& action : actions) {
        executor_.confirm_action(action, action.time);
      }
    };
    for (Destination& host : hosts_) {
      if (host.pending_request_count == 0 && !executor_.get_record().faults.empty()) {
        post_request(host, TakeAppliedActions{}, confirm_actions, poll_timeout);
      }
    }
  }

  void update_progress() {
    const RunProgress previous = std::exchange(progress_, executor_.get_progress());
    if (progress_.time_zero && !previous.time_zero) {
      const Now now = clock_.get_now();
      run_.time_zero = *progress_.time_zero;
      run_.monotonic_time_zero = now.monotonic + (run_.time_zero - now.grid);
      run_.arming_s = to_seconds(now.monotonic - testbed_.get_start_time());
      for (Destination& host : hosts_) {
        post_request(host, GetHostUsage{},
                     [&host](const HostUsage& usage) { host.start_usage = usage; });
      }
    }
    if (progress_.phase > RunPhase::running && previous.phase <= RunPhase::running) {
      report_clock_pauses();
      for (Destination& host : hosts_) {
        post_request(host, GetHostUsage{.includes_memory = true},
                     [this, &host](const HostUsage& usage) { add_usage(host.start_usage, usage); });
      }
    }
  }

  void report_clock_pauses() {
    const Now now = clock_.get_now();
    const Duration paused =
        (now.monotonic - run_.monotonic_time_zero) - (now.grid - run_.time_zero);
    if (paused > sample_period) {
      run_.warnings.push_back(
          fmt::format("the sample clock paused for {:.2f} s in all to wait for the simulator, "
                      "while tables aged "
                      "and messages travelled; `study` keeps exact time",
                      to_seconds(paused)));
    }
  }

  void add_usage(HostUsage& start, const HostUsage& end) {
    const double elapsed_s = to_seconds(end.time - start.time);
    for (const auto& [role, usage] : end.roles) {
      run_.usage.core_counts[role] +=
          std::max(0.0, usage.cpu_s - start.roles[role].cpu_s) / elapsed_s;
      run_.usage.proportional_memory_mb[role] += usage.proportional_memory_mb;
    }
    run_.usage.sent_bytes_per_s += (end.sent_byte_count - start.sent_byte_count) / elapsed_s;
    std::ranges::copy(end.failures, std::back_inserter(run_.warnings));
  }

  const Testbed& testbed_;
  const ClusterAccess& access_;
  HostClock clock_;
  SubstationLinks links_;
  StoreMonitor store_;
  ScenarioExecutor executor_;
  ExecutorOutput output_;
  RunProgress progress_;
  RealRun run_;
  std::map<NodeId, std::string> address_by_node_;
  std::vector<SchedulePlantEvent> plant_events_;
  std::size_t plant_events_size_ = 0;
  asio::io_context completions_;
  Destination plant_;
  std::deque<Destination> hosts_;
  asio::thread_pool api_threads_{api_thread_count};
};

}  // namespace

RealRun run_scenario(const Scenario& scenario, const Testbed& testbed,
                     const ProgressHandler& handle_progress) {
  // An operator's client would not wait for a core behind the relays. It gets its own thread, so
  // that the nodes of a later run do not inherit its priority.
  const auto execute_scenario = [&] {
    set_thread_priority(ThreadPriority::server);
    return RealRunner(scenario, testbed).execute_scenario(handle_progress);
  };
  return std::async(std::launch::async, execute_scenario).get();
}

void write_real_run(const std::filesystem::path& directory, const RealRun& run, const Grid& grid) {
  write_record(directory, run.record, grid);
  nlohmann::ordered_json document = {
      {"format_version", 1},
      {"time_zero_ns", to_nanoseconds(run.time_zero)},
      {"monotonic_time_zero_ns", to_nanoseconds(run.monotonic_time_zero)},
      {"arming_s", run.arming_s},
      {"sent_bytes_per_s", run.usage.sent_bytes_per_s},
      {"warnings", run.warnings}};
  for (const auto& [role, core_count] : run.usage.core_counts) {
    document["roles"][std::string(to_string(role))] = {
        {"cores", core_count}, {"memory_mb", run.usage.proportional_memory_mb.at(role)}};
  }
  write_file(directory / "run.json", document.dump(2) + '\n');
}

}  // namespace zomara
