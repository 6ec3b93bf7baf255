#pragma once

#include "devices/daemon/coordinator_link.hpp"
#include "devices/goose/goose_driver.hpp"
#include "devices/goose/status_monitor.hpp"
#include "devices/points/host_points.hpp"

namespace zomara {

/// A gateway's GOOSE subscriptions. A standby keeps them too, because a device may not repeat its
/// state for seconds. On a host without GOOSE points it does nothing.
class GooseStation {
 public:
  GooseStation(const NodeConfig& config, const PointRows& rows);

  bool is_configured() const { return !configuration_.interfaces.empty(); }

  /// Call it periodically until `make_driver`.
  void receive_as_standby(GridTime now);
  /// Starts to publish. The driver must not outlive this object.
  std::unique_ptr<BreakerDriver> make_driver(BreakerPort& port);

  /// Updates the positions of units and lines. Call it periodically.
  void receive_statuses(GridTime now);
  /// Returns the units of `sample`, which belong to `rows`, with their positions from GOOSE.
  std::vector<UnitSample> apply_statuses(GridTime now, const std::vector<UnitPoints>& rows,
                                         const StreamSample& sample);

  /// By the last valid position of each line breaker.
  std::vector<std::uint32_t> list_open_lines() const;

  /// Adds the open lines, the counts of rejected frames and the faults other than the breakers'.
  void add_report(GridTime now, CoordinatorLink& link) const;

 private:
  struct Status {
    const GooseStatus* point = nullptr;
    StatusMonitor monitor;
  };

  /// Reads the points of one control block, or without `block_index` of all.
  void read_statuses(GridTime time, std::optional<std::size_t> block_index);

  std::filesystem::path runtime_directory_;
  GooseConfiguration configuration_;
  GooseLink breaker_link_{configuration_.interfaces, configuration_.breaker_subscriptions};
  GooseLink status_link_{configuration_.interfaces, configuration_.status_subscriptions};
  std::map<UnitId, Status> units_;
  std::vector<Status> lines_;
};

}  // namespace zomara
