#include "relay/daemon/relay_daemon.hpp"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/bus/layout.hpp"
#include "common/bus/node_clock.hpp"
#include "common/bus/relay_network.hpp"
#include "common/bus/station_bus.hpp"
#include "common/bus/subscriber.hpp"
#include "common/runtime/config_reloader.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/transport/scheduling.hpp"
#include "model/signatures/response_model.hpp"
#include "relay/daemon/disk_thread.hpp"
#include "relay/daemon/input_waiter.hpp"
#include "relay/daemon/model_directory.hpp"
#include "relay/daemon/overload_control.hpp"
#include "relay/daemon/resident_memory.hpp"
#include "relay/daemon/settings_copy.hpp"
#include "relay/decision/connection_supervision.hpp"
#include "relay/log/command_tracker.hpp"
#include "relay/log/disk_writer.hpp"
#include "relay/node/pause_detector.hpp"
#include "relay/node/relay.hpp"

namespace zomara {
namespace {

constexpr Duration disk_load_timeout = 1s;
/// A flood of datagrams delays a sample by at most this many batches.
constexpr int max_batches_per_iteration = 8;
/// A relay that has tripped stays urgent this long, because its signals let others top up the cut.
constexpr Duration urgency_hold_time = 300ms;
/// A `LossFilter` and the parsing of a model each leave about 1 MB free.
constexpr Duration memory_release_period = 5s;

static_assert(BusSubscriber::max_backlog_count * sample_period >= PauseDetector::min_pause,
              "A stall that the relay does not treat as a pause must lose no sample");

RelayConfig make_relay_config(const NodeConfig& config) {
  return {.feeder = to_id<FeederId>(config.self.id.index),
          .substation_feeders = config.substation_feeders,
          .is_sheddable = config.is_sheddable,
          .fallback_hz = config.fallback_hz,
          .fallback_delay_s = config.fallback_delay_s,
          .is_fallback_compensated = config.is_fallback_compensated,
          .options = config.options,
          .server_counts = config.server_counts};
}

RelayServices make_relay_services(const NodeConfig& config, BaselineFactory make_baseline,
                                  const BusSubscriber& bus) {
  RelayServices services{.make_baseline = make_baseline};
  services.get_watchdog_time = [&bus](FeederId feeder) { return bus.get_watchdog_time(feeder); };
  services.verify_signature = [current = CurrentConfig(config)](
                                  SignatureKind kind, std::string_view payload,
                                  std::string_view signature, std::uint32_t index) mutable {
    const std::vector<Peer>& peers = current.get_config().peers;
    const auto peer = std::ranges::find(peers, NodeId{Role::coordinator, index}, &Peer::id);
    const auto is_signed_by = [&](const std::optional<PublicKey>& key) {
      return key && verify_signature(kind, payload, signature, *key);
    };
    return peer != peers.end() &&
           (is_signed_by(peer->public_key) || is_signed_by(peer->alternate_public_key));
  };
  services.parse_model = [](const std::string& /*hash*/, std::string_view content) {
    std::string error;
    std::shared_ptr<const ResponseModel> model = parse_response_model(content, &error);
    if (!model) {
      spdlog::error("response model rejected: {}", error);
    }
    return model;
  };
  services.model_cache =
      std::make_shared<ModelDirectory>(config.runtime_directory, FeederId{config.self.id.index});
  return services;
}

std::uint32_t find_breaker_index(const NodeConfig& config) {
  const std::vector<FeederId>& feeders = config.substation_feeders;
  return std::ranges::find(feeders, FeederId{config.self.id.index}) - feeders.begin();
}

/// Adjacent breakers report to different concentrators. They share a phase, so that both
/// concentrators get a prompt report from the substation at every sample.
std::uint32_t get_batch_phase(const NodeConfig& config) {
  return to_index(config.substation_feeders.front()) + find_breaker_index(config) / 2;
}

/// The previous process may have ended between a trip and its record.
DiskContents add_last_command(const NodeConfig& config, DiskContents contents) {
  const std::optional<PackedCommand> packed =
      map_bus_layout(config.runtime_directory)->read_command(FeederId{config.self.id.index});
  if (const auto command = packed ? unpack_command(*packed) : std::nullopt) {
    add_inherited_trip(*command, contents);
  }
  return contents;
}

class RelayDaemon {
 public:
  RelayDaemon(const NodeConfig& config, const HostClock& clock, BaselineFactory make_baseline)
      : config_(config),
        clock_(clock),
        bus_(config),
        network_(config, clock.get_now().grid),
        disk_(config.data_directory, InputWaiter::interrupt_wait),
        settings_copy_(config.runtime_directory, FeederId{config.self.id.index}),
        relay_(make_relay_config(config), make_relay_services(config, make_baseline, bus_),
               to_relay_boot_id(to_index(generate_boot_id())),
               add_last_command(
                   config, settings_copy_.merge_contents(disk_.load_contents(disk_load_timeout)))) {
    if (config.options.has_backup_trip()) {
      station_bus_.emplace(
          map_station_bus(config.runtime_directory, config.substation_feeders.front()),
          find_breaker_index(config));
    }
  }

  /// An unprivileged thread cannot regain a priority that it gave up. So the deferred class has its
  /// own thread, and one thread at a time runs the relay.
  void run_loop() {
    WorkerThread deferred_thread;
    deferred_thread.post_task([] { set_thread_priority(ThreadPriority::deferred); });
    set_thread_priority(ThreadPriority::fleet);
    while (!is_stop_requested()) {
      if (wake_group_.wake_class == WakeClass::deferred) {
        deferred_thread.run_task([this] { run_until_group_changes(); });
      } else {
        run_until_group_changes();
      }
    }
  }

 private:
  void run_until_group_changes() {
    const WakeGroup wake_group = wake_group_;
    InputWaiter waiter(bus_.join_wake_group(wake_group), network_.get_descriptor());
    while (!is_stop_requested()) {
      const Now wake_time = clock_.get_now();
      handle_inputs(wake_time);
      const bool is_urgent = relay_.is_urgent(wake_time);
      const WakeConditions conditions = relay_.get_wake_conditions(wake_time);
      if (conditions.has_urgent_reports) {
        network_.expedite_reports();
      }
      update_wake_group(wake_time, is_urgent, conditions);
      if (wake_group_ != wake_group) {
        return;
      }
      if (!conditions.has_incident && memory_release_timer_.consume_expiry(wake_time)) {
        release_free_memory();
      }
      if (is_socket_readable_) {
        std::this_thread::yield();  // The real-time class would let a flood keep the core.
        continue;
      }
      const GridTime next_time = bus_.get_last_read_time() + sample_period;
      const GridTime batch_end = overload_.get_batch_end(
          next_time, is_urgent || wake_group.wake_class != WakeClass::deferred,
          conditions.may_defer_sample);
      network_.set_batch_end(batch_end);
      const std::uint32_t sample_mask = bus_.defer_samples(batch_end);
      const std::uint32_t round_mask =
          conditions.follows_rounds ? network_.get_broadcast_mask() : 0;
      const MonotonicTime release_time = network_.get_next_release_time();
      waiter.wait_for_input(sample_mask | round_mask,
                            release_time == MonotonicTime::max()
                                ? std::nullopt
                                : std::optional(release_time - wake_time.monotonic));
    }
  }

  void update_wake_group(Now now, bool is_urgent, const WakeConditions& conditions) {
    wake_group_.rank = conditions.rank;
    wake_group_.rank_count = conditions.rank_count;
    // With no tables the whole fleet is urgent, and must not starve the servers that would arm it.
    if (is_urgent && relay_.has_fresh_table(now)) {
      urgent_until_ = now.grid + urgency_hold_time;
      wake_group_.wake_class = conditions.is_lead ? WakeClass::lead : WakeClass::urgent;
    } else if (now.grid >= urgent_until_ && !relay_.is_logging(now)) {
      wake_group_.wake_class = WakeClass::deferred;
    }
  }

  void handle_inputs(Now wake_time) {
    overload_.record_lag(wake_time.grid, bus_.update_host_lag(std::chrono::steady_clock::now()));
    // Otherwise the first sample of a pair could log an opening that is already acknowledged.
    const bool has_backlog = wake_time.grid - bus_.get_last_read_time() >= 3 * sample_period;
    if (!has_backlog) {
      network_.receive_queued_messages(wake_time, handle_message_);
    }
    relay_.set_summary_waiting(has_backlog && network_.has_unread_broadcast(
                                                  wake_time.grid - ConnectionSupervision::timeout));
    // Older samples precede messages, since a relay checks a round against its own trace.
    // The newest follows them, so that its decision uses the newest incident summary.
    while (wake_time.grid - bus_.get_last_read_time() >= 2 * sample_period && read_sample()) {
    }
    relay_.set_summary_waiting(false);
    receive_messages(wake_time);
    while (read_sample()) {
    }
    if (const std::optional<bool> is_durable = disk_.take_completion()) {
      const Now now = clock_.get_now();
      relay_.handle_write_completion(now, *is_durable, output_);
      perform_output(now);
    }
  }

  void receive_messages(Now wake_time) {
    network_.receive_shared_messages(wake_time, handle_message_);
    is_socket_readable_ |= InputWaiter::consume_socket_signal();
    for (int batch = 0; is_socket_readable_ && batch < max_batches_per_iteration; ++batch) {
      is_socket_readable_ = network_.receive_datagrams(clock_.get_now(), handle_message_);
    }
    if (station_bus_ && station_bus_->has_messages()) {
      receive_station_messages();
    }
  }

  void receive_station_messages() {
    const Now now = clock_.get_now();
    station_bus_->receive_messages(now.grid, [&](std::uint32_t topic, const auto& message) {
      if (!network_.get_isolation().is_inbound_blocked) {
        relay_.handle_station_message(now, topic, message, output_);
        perform_output(now);
      }
    });
  }

  bool read_sample() {
    const Now now = clock_.get_now();
    const std::optional<Sample> sample = bus_.read_sample(now.grid);
    if (!sample) {
      return false;
    }
    relay_.handle_sample(now, *sample, output_);
    if (drop_report_timer_.consume_expiry(now)) {
      append_drop_report(network_.get_drop_counts(), network_.get_concentrators().front(),
                         output_.messages);
    }
    if (disk_retry_timer_.consume_expiry(now)) {
      if (std::optional<DiskContents> contents = disk_.poll_late_contents()) {
        relay_.restore_settings(settings_copy_.merge_contents(std::move(*contents)));
      }
    }
    perform_output(now, output_.command && output_.command->expiry != command_expiry_);
    return true;
  }

  void perform_output(Now now, bool is_sample_decision = false) {
    if (!output_.messages.empty()) {
      network_.send_messages(now, output_.messages);
    }
    if (output_.command) {
      bus_.send_command(*output_.command, is_sample_decision);
      command_expiry_ = output_.command->expiry;
    }
    if (!output_.backup_commands.empty()) {
      bus_.send_backup_commands(output_.backup_commands);
    }
    if (output_.resets_watchdog) {
      bus_.reset_watchdog(now.grid);
    }
    if (output_.report) {
      network_.send_report(now, output_.report->destination, output_.report->report);
    }
    if (output_.report &&
        (output_.report->report.is_adaptive || config_.options.scheme == Scheme::fixed_stages)) {
      announce_ready();
    }
    if (output_.write) {
      settings_copy_.apply_changes(*output_.write);
      disk_.start_write(std::move(*output_.write));
    }
    output_.clear();
  }

  const NodeConfig& config_;
  NodeClock clock_;
  BusSubscriber bus_;
  RelayNetwork network_;
  std::optional<StationBus> station_bus_;
  DiskThread disk_;
  SettingsCopy settings_copy_;
  Relay relay_;
  RelayOutput output_;
  PeriodicTimer drop_report_timer_{drop_report_period};
  PeriodicTimer disk_retry_timer_{DiskWriter::retry_interval};
  PeriodicTimer memory_release_timer_{memory_release_period};
  OverloadControl overload_{get_batch_phase(config_)};
  GridTime command_expiry_;  ///< Of the previous command. A repeat has the same.
  WakeGroup wake_group_;
  GridTime urgent_until_;
  bool is_socket_readable_ = false;
  const ControlChannel::Handler handle_message_ = [this](NodeId sender,
                                                         const wire::Message& message) {
    const Now now = clock_.get_now();
    relay_.handle_message(now, sender, message, output_);
    const std::optional<StationKey> key = output_.station_key;
    perform_output(now);
    if (key) {
      station_bus_->publish_message(now.grid, *key, message,
                                    !network_.get_isolation().is_outbound_blocked);
    }
  };
};

}  // namespace

void serve_relay(const NodeConfig& config, BaselineFactory make_baseline) {
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    RelayDaemon(config, clock, make_baseline).run_loop();
  }
}

}  // namespace zomara
