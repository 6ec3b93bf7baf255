#include "runtime_relay/relay_daemon.hpp"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "bus/subscriber.hpp"
#include "estimation/response_model.hpp"
#include "protocol/packing.hpp"
#include "protocol/routing.hpp"
#include "relay/pause_detector.hpp"
#include "relay/relay.hpp"
#include "runtime/daemon.hpp"
#include "runtime/drop_reports.hpp"
#include "runtime/periodic_timer.hpp"
#include "runtime_relay/disk_thread.hpp"
#include "runtime_relay/input_waiter.hpp"
#include "runtime_relay/overload_control.hpp"
#include "runtime_relay/resident_memory.hpp"
#include "transport/control_channel.hpp"
#include "transport/scheduling.hpp"

namespace zomara {
namespace {

constexpr std::size_t resident_heap_size = 384 << 10;
constexpr Duration disk_load_timeout = 1s;
constexpr SocketOptions socket_options{.receive_batch_size = 8};
/// A flood of datagrams delays a sample by at most this many batches.
constexpr int max_batches_per_iteration = 8;

static_assert(BusSubscriber::max_backlog_count * sample_period >= PauseDetector::min_pause,
              "A stall that the relay does not treat as a pause must lose no sample");

RelayConfig make_relay_config(const NodeConfig& config) {
  return {.feeder = to_id<FeederId>(config.self.id.index),
          .substation_feeders = config.substation_feeders,
          .is_sheddable = config.is_sheddable,
          .fallback_hz = config.fallback_hz,
          .fallback_delay_s = config.fallback_delay_s,
          .options = config.options,
          .server_counts = config.server_counts};
}

RelayServices make_relay_services(const NodeConfig& config) {
  RelayServices services;
  services.verify_signature = [&config](SignatureKind kind, std::string_view payload,
                                        std::string_view signature, std::uint32_t index) {
    const auto peer = std::ranges::find(config.peers, NodeId{Role::coordinator, index}, &Peer::id);
    return peer != config.peers.end() &&
           verify_signature(kind, payload, signature, peer->public_key);
  };
  services.parse_model = [](const std::string& /*hash*/, std::string_view content) {
    std::string error;
    std::shared_ptr<const ResponseModel> model = parse_response_model(content, &error);
    if (!model) {
      spdlog::error("response model rejected: {}", error);
    }
    return model;
  };
  return services;
}

class RelayDaemon {
 public:
  RelayDaemon(const NodeConfig& config, const HostClock& clock)
      : config_(config),
        clock_(clock),
        conditions_(config),
        bus_(config),
        control_(config, clock.get_now().grid, socket_options),
        reports_(config, Channel::report, clock.get_now().grid, {.receive_batch_size = 1}),
        waiter_(bus_.get_sample_futex(), control_.get_descriptor()),
        disk_(config.data_directory, InputWaiter::interrupt_wait),
        relay_(make_relay_config(config), make_relay_services(config), generate_boot_id(),
               disk_.load_contents(disk_load_timeout)) {}

  void run_loop() {
    while (!is_stop_requested()) {
      const Now wake_time = clock_.get_now();
      overload_.record_wake(wake_time.grid, bus_.get_lag(wake_time.monotonic));
      // Older samples precede messages, since a relay follows a notice only on its own evidence.
      // The newest follows them, so that its decision uses the newest incident status.
      while (wake_time.grid - bus_.get_last_read_time() >= 2 * sample_period && read_sample()) {
      }
      const bool has_more_messages = receive_messages();
      while (read_sample()) {
      }
      if (const std::optional<bool> is_durable = disk_.take_completion()) {
        const Now now = clock_.get_now();
        relay_.handle_write_completion(now, *is_durable, output_);
        perform_output(now);
      }
      if (!has_more_messages) {
        wait_for_input(relay_.is_urgent(wake_time));
      }
    }
  }

 private:
  void wait_for_input(bool is_urgent) {
    const GridTime sample_time = bus_.get_last_read_time();
    const bool should_yield = overload_.should_yield(sample_time, is_urgent);
    if (std::exchange(is_yielding_, should_yield) != should_yield) {
      set_thread_priority(should_yield ? ThreadPriority::deferred : ThreadPriority::fleet);
    }
    waiter_.wait_for_input(
        bus_.defer_samples(overload_.get_deferred_count(sample_time, is_urgent)));
  }

  bool receive_messages() {
    is_socket_readable_ |= InputWaiter::consume_socket_signal();
    for (int batch = 0; is_socket_readable_ && batch < max_batches_per_iteration; ++batch) {
      is_socket_readable_ = control_.receive_messages(
          clock_.get_now(), [this](NodeId sender, const wire::Message& message) {
            const Now now = clock_.get_now();
            relay_.handle_message(now, sender, message, output_);
            perform_output(now);
          });
    }
    return is_socket_readable_;
  }

  bool read_sample() {
    const Now now = clock_.get_now();
    const std::optional<Sample> sample = bus_.read_sample(now.grid);
    if (!sample) {
      return false;
    }
    relay_.handle_sample(now, *sample, output_);
    if (drop_report_timer_.consume_expiry(now)) {
      report_drops();
    }
    perform_output(now, output_.command && output_.command->expiry != command_expiry_);
    return true;
  }

  void perform_output(Now now, bool is_sample_decision = false) {
    if (!output_.messages.empty()) {
      control_.send_messages(now, output_.messages);
    }
    if (output_.command) {
      bus_.send_command(*output_.command, is_sample_decision);
      command_expiry_ = output_.command->expiry;
    }
    if (output_.report && overload_.admit_report(output_.report->report.sample_time)) {
      send_report(now, *output_.report);
    }
    if (output_.write) {
      disk_.start_write(std::move(*output_.write));
    }
    output_.clear();
  }

  void send_report(Now now, const OutgoingReport& outgoing) {
    report_credit_ += conditions_.get_storm_factor();
    const auto copy_count = static_cast<std::size_t>(report_credit_);
    report_credit_ -= static_cast<double>(copy_count);

    const EncodedReport encoded = encode_report(outgoing.report);
    if (config_.options.naive_shared_queue) {
      const auto message = std::make_shared<wire::Message>();
      message->set_report(encoded.data(), encoded.size());
      Outbox outbox(copy_count, {outgoing.destination, message});
      control_.send_messages(now, outbox);
      return;
    }
    for (std::size_t copy = 0; copy < copy_count; ++copy) {
      reports_.queue_payload(now, outgoing.destination, view_bytes(encoded));
    }
    reports_.flush_payloads(now);
  }

  void report_drops() {
    if (!control_.get_counters().has_drops() && !reports_.get_counters().has_drops()) {
      return;
    }
    CounterTotals totals;
    control_.get_counters().add_drops_to(totals);
    reports_.get_counters().add_drops_to(totals);
    const ConcentratorPair concentrators = get_concentrators(
        config_.substation_feeders.front(), config_.server_counts.concentrator_count);
    append_drop_report(totals, concentrators.front(), output_.messages);
  }

  const NodeConfig& config_;
  const HostClock& clock_;
  LinkConditions conditions_;
  BusSubscriber bus_;
  ControlChannel control_;
  SecureChannel reports_;
  InputWaiter waiter_;
  DiskThread disk_;
  Relay relay_;
  RelayOutput output_;
  PeriodicTimer drop_report_timer_{drop_report_period};
  OverloadControl overload_{config_.self.id.index};
  GridTime command_expiry_;  ///< Of the previous command. A repeat has the same.
  bool is_yielding_ = false;
  bool is_socket_readable_ = false;
  double report_credit_ = 0;  ///< The fraction of a report left over from a storm factor.
};

}  // namespace

void serve_relay(const NodeConfig& config) {
  make_memory_resident(resident_heap_size);
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    RelayDaemon(config, clock).run_loop();
  }
}

}  // namespace zomara
