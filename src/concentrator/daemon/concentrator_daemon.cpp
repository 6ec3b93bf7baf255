#include "concentrator/daemon/concentrator_daemon.hpp"

#include <algorithm>
#include <thread>

#include "common/allocator/huge_pages.hpp"
#include "common/core/parallel.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/runtime/excursion_record.hpp"
#include "common/runtime/heartbeat.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/transport/burst_pacer.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/scheduling.hpp"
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

/// Each sample costs one thread about a millisecond for this many substations, so a smaller grid
/// gains nothing from further threads.
constexpr std::size_t substations_per_thread = 256;

/// Summaries and forwarded readings are about one datagram for each substation and sample.
std::size_t count_send_threads(const Grid& grid) {
  constexpr std::size_t max_thread_count = 4;
  return std::min({grid.substations.size() / substations_per_thread, max_thread_count,
                   get_available_core_count() / 2});
}

bool has_decision_thread(const Grid& grid) {
  return grid.substations.size() >= substations_per_thread && get_available_core_count() > 1;
}

std::optional<DecisionThreadHooks> make_decision_hooks(const Grid& grid, const HostClock& clock,
                                                       const WakeEvent& output_event) {
  if (!has_decision_thread(grid)) {
    return std::nullopt;
  }
  return DecisionThreadHooks{.prepare_thread = [] { set_thread_priority(ThreadPriority::urgent); },
                             .get_time = [&clock] { return clock.get_now().grid; },
                             .notify_output = [&output_event] { output_event.set_event(); }};
}

class ConcentratorDaemon {
 public:
  ConcentratorDaemon(const NodeConfig& config, const Grid& grid, const HostClock& clock)
      : config_(config),
        clock_(clock),
        cache_(config.data_directory),
        concentrator_(grid, config.options, config.server_counts, config.self.id.index,
                      cache_.read_files(), make_decision_hooks(grid, clock, decision_event_)),
        control_(config, clock.get_now().grid, {.send_thread_count = count_send_threads(grid)},
                 list_pair_indexes(grid, config.self.id, config.server_counts.concentrator_count)),
        reports_(config, grid.feeders.size(), clock.get_now().grid),
        phasors_(
            {grid,
             list_served_substations(grid, config.self.id, config.server_counts.concentrator_count),
             config.options.nominal_hz},
            config.self.get_endpoint(phasor_port_offset)),
        report_timer_(has_decision_thread(grid) ? ReportReceiver::urgent_batching_delay
                                                : Concentrator::timer_period) {
    if (has_decision_thread(grid)) {
      reports_.set_always_urgent();
    }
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
      decision_event_.clear_event();
      const bool has_more = receive_messages();
      send_messages();
      if (const Now now = clock_.get_now(); timer_.consume_expiry(now)) {
        handle_timer(now);
        send_messages();
      } else if (report_timer_.consume_expiry(now)) {
        handle_reports(now);
      }
      if (has_more) {
        std::this_thread::yield();  // The process bus has the same real-time priority.
      } else if (control_.get_next_release_time() != MonotonicTime::max()) {
        wait_until_readable({decision_event_.get_descriptor()},
                            std::chrono::time_point_cast<Duration>(
                                std::chrono::ceil<ImpairmentTick>(clock_.get_now().monotonic)));
      } else {
        wait_until_readable(
            {control_.get_descriptor(), decision_event_.get_descriptor()},
            std::min({timer_.get_deadline(), report_timer_.get_deadline(),
                      control_.get_next_release_time(), summary_pacer_.get_next_release_time()}));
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
    concentrator_.take_decisions(now, outbox_);
    bool has_summary = false;
    for (const auto& [destination, message, fragment] : outbox_) {
      if (message->has_frequency_trace()) {
        excursions_.add_trace(std::chrono::steady_clock::now(), message->frequency_trace(),
                              config_.options);
      }
      has_summary |= message->has_incident_summary();
    }
    if (has_summary) {
      reports_.record_disturbance(now.monotonic);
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
    report_timer_.consume_expiry(now);
    handle_reports(now);
    concentrator_.handle_timer(now, outbox_);
  }

  void handle_reports(Now now) {
    reports_.take_batch(batch_);
    concentrator_.handle_reports(now, batch_);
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
  WakeEvent decision_event_;
  Concentrator concentrator_;
  ExcursionRecord excursions_{config_.runtime_directory};
  std::optional<SubstationLinks> links_;
  ControlChannel control_;
  BurstPacer summary_pacer_{wire::Message::kFleetSummary};
  ReportReceiver reports_;
  PhasorServer phasors_;
  PeriodicTimer timer_{Concentrator::timer_period};
  PeriodicTimer report_timer_;  ///< Its period divides that of `timer_`.
  PeriodicTimer counter_timer_{500ms};
  DropTotals field_drops_;
  ReportBatch batch_;
  Outbox outbox_;
};

}  // namespace

void serve_concentrator(const NodeConfig& config) {
  const Grid grid = load_grid(config.grid_directory, config.relay_count);
  std::jthread page_fault_thread;
  if (grid.substations.size() >= substations_per_thread) {
    // The first round of an incident allocates megabytes, and must not wait for new pages.
    constexpr std::size_t heap_size_per_substation = 256 << 10;
    enable_huge_pages();
    page_fault_thread = reserve_heap(heap_size_per_substation * grid.substations.size());
  }
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    ConcentratorDaemon(config, grid, clock).run_loop();
  }
}

}  // namespace zomara
