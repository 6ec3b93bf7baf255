#include "concentrator/daemon/concentrator_daemon.hpp"

#include <algorithm>
#include <thread>

#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/runtime/excursion_record.hpp"
#include "common/runtime/heartbeat.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/transport/burst_pacer.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/wait.hpp"
#include "concentrator/daemon/cache_directory.hpp"
#include "concentrator/daemon/report_receiver.hpp"
#include "concentrator/phasor/server.hpp"
#include "concentrator/reports/concentrator.hpp"

namespace zomara {
namespace {

/// Under a sustained load, the daemon stops receiving after this long and sends its output.
constexpr Duration max_receive_duration = 4ms;

/// While a scenario delays datagrams, the loop runs at this period, which adds to their delay. A
/// wake for each arrival and release would saturate a small host (journal/log-latency.md).
using ImpairmentTick = std::chrono::duration<std::int64_t, std::ratio<1, 400>>;

class ConcentratorDaemon {
 public:
  ConcentratorDaemon(const NodeConfig& config, const Grid& grid, const HostClock& clock)
      : config_(config),
        clock_(clock),
        cache_(config.data_directory),
        concentrator_(grid, config.options, config.server_counts, config.self.id.index,
                      cache_.read_files()),
        control_(config, clock.get_now().grid, {},
                 list_pair_indexes(grid, config.self.id, config.server_counts.concentrator_count)),
        reports_(config, grid.feeders.size(), clock.get_now().grid),
        phasors_(
            {grid,
             list_served_substations(grid, config.self.id, config.server_counts.concentrator_count),
             config.options.nominal_hz},
            config.self.get_endpoint(phasor_port_offset)) {
    if (config.has_fault_injection) {
      links_.emplace(grid, config.runtime_directory);
      control_.set_links(&*links_);
      reports_.set_links(&*links_);
    }
  }

  void run_loop() {
    const std::jthread report_thread(
        [this](const std::stop_token& stop) { reports_.receive_until_stopped(stop, clock_); });
    while (!is_stop_requested()) {
      const bool has_more = receive_messages();
      send_messages();
      if (const Now now = clock_.get_now(); timer_.consume_expiry(now)) {
        handle_timer(now);
        send_messages();
      }
      if (has_more) {
        std::this_thread::yield();  // The process bus has the same real-time priority.
      } else if (control_.get_next_release_time() != MonotonicTime::max()) {
        std::this_thread::sleep_until(
            std::chrono::ceil<ImpairmentTick>(clock_.get_now().monotonic));
      } else {
        wait_until_readable({control_.get_descriptor()},
                            std::min({timer_.get_deadline(), control_.get_next_release_time(),
                                      summary_pacer_.get_next_release_time()}));
      }
    }
  }

 private:
  /// Returns true if more may be waiting.
  bool receive_messages() {
    Now now = clock_.get_now();
    const MonotonicTime deadline = now.monotonic + max_receive_duration;
    bool has_more = true;
    for (; has_more && now.monotonic < deadline; now = clock_.get_now()) {
      has_more = control_.receive_messages(now, [&](NodeId sender, const wire::Message& message) {
        handle_message(now, sender, message);
      });
    }
    return has_more;
  }

  void send_messages() {
    const Now now = clock_.get_now();
    for (const auto& [destination, message] : outbox_) {
      if (message->has_frequency_trace()) {
        excursions_.add_trace(std::chrono::steady_clock::now(), message->frequency_trace(),
                              config_.options);
      } else if (message->has_incident_summary()) {
        reports_.record_disturbance(now.monotonic);
      }
    }
    summary_pacer_.pace_messages(now.monotonic, outbox_);
    control_.send_messages(now, outbox_);
  }

  void handle_timer(Now now) {
    if (counter_timer_.consume_expiry(now)) {
      update_counters();
      cache_.write_files(concentrator_.take_cache_files(now));
      append_heartbeats(config_, outbox_);
    }
    reports_.take_batch(batch_);
    concentrator_.handle_reports(now, batch_);
    concentrator_.handle_timer(now, outbox_);
    batch_.reports.insert(batch_.reports.begin(), batch_.earlier_reports.begin(),
                          batch_.earlier_reports.end());
    phasors_.publish_reports(now.grid, batch_.reports);
  }

  void handle_message(Now now, NodeId sender, const wire::Message& message) {
    if (message.has_node_counters()) {
      field_drops_.add_report(sender, message.node_counters());
    } else if (message.has_report() && config_.options.naive_shared_queue) {
      if (const std::optional<Report> report = decode_report(message.report())) {
        reports_.absorb_report(sender, *report);
      }
    } else {
      concentrator_.handle_message(now, sender, message, outbox_);
    }
  }

  void update_counters() {
    CounterTotals totals{{"phasor_drops", phasors_.get_drop_count()}};
    control_.get_counters().add_to(totals);
    reports_.get_counters().add_to(totals);
    for (const auto& [name, count] : field_drops_.get_totals()) {
      totals["field_" + name] = count;
    }
    for (const auto& [name, count] : totals) {
      concentrator_.set_counter(name, count);
    }
  }

  const NodeConfig& config_;
  const HostClock& clock_;
  CacheDirectory cache_;
  Concentrator concentrator_;
  ExcursionRecord excursions_{config_.runtime_directory};
  std::optional<SubstationLinks> links_;
  ControlChannel control_;
  BurstPacer summary_pacer_{wire::Message::kFleetSummary};
  ReportReceiver reports_;
  PhasorServer phasors_;
  PeriodicTimer timer_{Concentrator::timer_period};
  PeriodicTimer counter_timer_{500ms};
  DropTotals field_drops_;
  ReportBatch batch_;
  Outbox outbox_;
};

}  // namespace

void serve_concentrator(const NodeConfig& config) {
  const Grid grid = load_grid(config.grid_directory, config.relay_count);
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    ConcentratorDaemon(config, grid, clock).run_loop();
  }
}

}  // namespace zomara
