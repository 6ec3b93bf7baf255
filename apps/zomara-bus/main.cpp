#include <algorithm>

#include "common/bus/bridge.hpp"
#include "common/bus/gateway.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/runtime/heartbeat.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

class BusDaemon {
 public:
  explicit BusDaemon(const NodeConfig& config) : config_(config) {
    const auto is_remote_plant = [&](const Peer& peer) {
      return peer.id.role == Role::plant && peer.host_index != config.self.host_index;
    };
    if (std::ranges::any_of(config.peers, is_remote_plant)) {
      bridge_.emplace(config);
    }
  }

  void run_loop() {
    if (!wait_for_sample_clock(clock_)) {
      return;
    }
    const std::array threads = {std::jthread(std::bind_front(&Gateway::serve_inbound, &gateway_)),
                                std::jthread(std::bind_front(&Gateway::serve_outbound, &gateway_))};
    ControlChannel control(config_, clock_.get_now().grid);
    PeriodicTimer timer(heartbeat_period);
    while (!is_stop_requested()) {
      const Now now = clock_.get_now();
      gateway_.forward_broadcasts(now, control);
      if (timer.consume_expiry(now)) {
        Outbox outbox = make_periodic_messages();
        control.send_messages(now, outbox);
      }
      wait_until_readable({control.get_descriptor(), get_stop_descriptor()}, timer.get_deadline());
    }
  }

 private:
  Outbox make_periodic_messages() const {
    CounterTotals totals = bridge_ ? bridge_->get_counters() : CounterTotals();
    gateway_.add_counters(totals);
    const NodeId concentrator{Role::concentrator,
                              config_.self.id.index % config_.server_counts.concentrator_count};
    Outbox outbox;
    append_drop_report(totals, concentrator, outbox);
    append_heartbeats(config_, outbox);
    return outbox;
  }

  const NodeConfig& config_;
  HostClock clock_{config_.runtime_directory};
  std::optional<BusBridge> bridge_;
  Gateway gateway_{config_};
};

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::bus, [](const zomara::NodeConfig& config) {
    zomara::BusDaemon(config).run_loop();
  });
}
