#pragma once

#include <cstddef>
#include <optional>

#include "coordinator/node/coordinator.hpp"

namespace zomara::api {

/// Sums over a set of feeders.
struct FleetTotals {
  std::size_t feeder_count = 0;
  std::size_t reporting_count = 0;
  /// Reporting relays that hold a committed table and all else that the scheme needs.
  std::size_t armed_count = 0;
  std::size_t open_count = 0;
  std::size_t unknown_count = 0;
  double connected_mw = 0;
  double shed_mw = 0;
  long shed_customer_count = 0;

  void add_feeder(const Coordinator& coordinator, FeederId feeder, GridTime now);
};

/// The figures behind both the status and the metrics.
struct SystemSummary {
  CoordinatorStatus status;
  std::optional<GridTime> view_time;  ///< Empty if this coordinator does not hear the fleet.
  FleetTotals fleet;
  std::optional<double> frequency_hz;
  Duration steady_duration{};
  bool is_log_complete = false;
  const stored::TableRecord* table = nullptr;  ///< The newest, if there is one.
};

SystemSummary summarize_system(const Coordinator& coordinator, Now now);

}  // namespace zomara::api
