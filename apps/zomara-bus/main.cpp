#include "common/bus/bridge.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/gateway.hpp"

namespace zomara {
namespace {

void serve_bus(const NodeConfig& config) {
  const BusBridge bridge(config);
  const HostGateways gateways(config);
  const HostClock clock(config.runtime_directory);
  if (!wait_for_sample_clock(clock)) {
    return;
  }
  ControlChannel control(config, clock.get_now().grid);
  const NodeId concentrator{Role::concentrator,
                            config.self.id.index % config.server_counts.concentrator_count};
  Outbox outbox;
  while (!wait_for_stop(drop_report_period)) {
    CounterTotals totals = bridge.get_counters();
    gateways.add_drops_to(totals);
    append_drop_report(totals, concentrator, outbox);
    control.send_messages(clock.get_now(), outbox);
  }
}

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) {
  return zomara::run_daemon(argc, argv, zomara::Role::bus, zomara::serve_bus);
}
