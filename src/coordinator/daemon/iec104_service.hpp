#pragma once

#include "common/config/node_config.hpp"
#include "common/transport/counters.hpp"
#include "coordinator/api/service.hpp"
#include "coordinator/iec104/server.hpp"
#include "coordinator/iec104/snapshot_source.hpp"

namespace zomara {

/// Connects a coordinator to its IEC 60870-5-104 server.
class Iec104Service {
 public:
  /// Snapshots take at most this share of the coordinator's thread, however large the fleet.
  static constexpr double max_thread_share = 0.1;

  /// Requires `config.iec104`. `config`, `coordinator` and `api` must outlive the service.
  Iec104Service(const NodeConfig& config, Coordinator& coordinator, ApiService& api,
                HttpHandler call_api)
      : api_(api),
        points_(*coordinator.get_config().grid, config.server_counts.concentrator_count),
        source_(coordinator, points_, *config.iec104),
        server_(*config.iec104, points_, config.self.address, config.tls.value_or(TlsFiles()),
                std::move(call_api)) {}

  void handle_timer(Now now, CoordinatorOutput& output) {
    if (now.monotonic < next_snapshot_time_) {
      return;
    }
    const MonotonicTime start_time = MonotonicTime::clock::now();
    source_.commit_cursors(server_.get_cursors(), output);
    server_.post_snapshot(source_.take_snapshot(now, api_.get_summary(now)));
    const double duration_s = to_seconds(MonotonicTime::clock::now() - start_time);
    // The upper limit applies after a pause of the process during a snapshot.
    next_snapshot_time_ =
        now.monotonic + std::clamp<Duration>(from_seconds(duration_s / max_thread_share),
                                             iec104::snapshot_period, 1s);
  }

  CounterTotals get_counters() const { return server_.get_counters(); }

 private:
  ApiService& api_;
  iec104::PointList points_;
  iec104::SnapshotSource source_;
  MonotonicTime next_snapshot_time_;
  iec104::Server server_;
};

}  // namespace zomara
