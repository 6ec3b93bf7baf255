#include "common/transport/gateway.hpp"

#include <functional>

#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

// The pause after the socket is drained, in which the next bundles accumulate. An envelope that
// finds the gateway idle leaves at once.
constexpr Duration control_batching_delay = 400us;
constexpr Duration report_batching_delay = 3ms;

/// Under a sustained load, incomplete bundles leave after this many batches of datagrams.
constexpr int max_batches_per_flush = 8;
constexpr Duration stop_poll_period = 50ms;

}  // namespace

Gateway::Gateway(const NodeConfig& config, Channel channel)
    : channel_(channel),
      config_updates_(config),
      socket_(config.self.id, get_gateway_endpoint(config.self, channel),
              list_gateway_routes(config, channel), {}, counters_) {}

bool Gateway::forward_datagrams() {
  if (const auto config = config_updates_.take_update()) {
    socket_.set_routes(list_gateway_routes(*config, channel_));
  }
  bool has_more = true;
  for (int batch = 0; has_more && batch < max_batches_per_flush; ++batch) {
    has_more = socket_.receive_envelopes([this](NodeId destination, std::string_view envelope) {
      socket_.queue_envelope(destination, envelope);
    });
  }
  socket_.flush_envelopes();
  return has_more;
}

void Gateway::forward_until_stopped(const std::stop_token& stop) {
  const bool is_control = channel_ == Channel::control;
  set_thread_priority(is_control ? ThreadPriority::urgent : ThreadPriority::server);
  while (!stop.stop_requested()) {
    if (forward_datagrams()) {
      // In the real-time class, a flood would keep the core from relays.
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(is_control ? control_batching_delay : report_batching_delay);
      wait_until_readable({socket_.get_descriptor()},
                          std::chrono::steady_clock::now() + stop_poll_period);
    }
  }
}

HostGateways::HostGateways(const NodeConfig& config)
    : control_gateway_(config, Channel::control),
      report_gateway_(config, Channel::report),
      control_thread_(std::bind_front(&Gateway::forward_until_stopped, &control_gateway_)),
      report_thread_(std::bind_front(&Gateway::forward_until_stopped, &report_gateway_)) {}

void HostGateways::add_drops_to(CounterTotals& totals) const {
  control_gateway_.get_counters().add_drops_to(totals);
  report_gateway_.get_counters().add_drops_to(totals);
}

}  // namespace zomara
