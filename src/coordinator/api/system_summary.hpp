#pragma once

#include <cstddef>
#include <optional>

#include "coordinator/node/coordinator.hpp"

namespace zomara::api {

/// Sums over a set of feeders. Loads and customers count an unknown breaker in its last known
/// position.
struct FleetTotals {
  std::size_t feeder_count = 0;
  std::size_t reporting_count = 0;
  /// Reporting relays that hold a committed table and all else that the scheme needs.
  std::size_t armed_count = 0;
  std::size_t shadowed_count = 0;  ///< Of `armed_count`.
  std::size_t open_count = 0;
  std::size_t unknown_count = 0;
  std::size_t last_known_open_count = 0;  ///< Of `unknown_count`.
  double connected_mw = 0;
  double last_known_connected_mw = 0;  ///< Of `connected_mw`: not measured now.
  double shed_mw = 0;
  std::size_t estimated_shed_count = 0;  ///< Open feeders whose part of `shed_mw` is estimated.
  long shed_customer_count = 0;
  std::size_t dead_count = 0;     ///< Feeders whose bus has no voltage, whatever their position.
  double dead_mw = 0;             ///< The former load of the closed ones among those.
  long dark_customer_count = 0;   ///< On open or dead feeders.
  double last_known_shed_mw = 0;  ///< Of `shed_mw`.
  std::optional<GridTime> last_known_time;  ///< The oldest, over the unknown breakers.
  std::optional<GridTime> last_read_time;   ///< Likewise, but only by a relay.

  void add_feeder(const Coordinator& coordinator, FeederId feeder,
                  const LastKnownPosition& position, bool is_shadowed,
                  const SwitchingContext& context);
};

/// The figures that take a pass over the fleet. Reads share one, so that cost does not grow with
/// the number of consoles.
struct SystemSummary {
  std::optional<GridTime> view_time;  ///< Empty if this coordinator does not hear the fleet.
  FleetTotals fleet;
  std::vector<FleetTotals> buses;
  std::vector<FleetTotals> islands;  ///< As in `context.islands`.
  std::vector<LastKnownPosition> positions;
  Ranking ranking;
  std::vector<UnitCoverage> coverage;
  SwitchingContext context;
  std::optional<double> frequency_hz;
  Duration steady_duration{};
  bool is_log_complete = false;
};

/// Computes a summary on demand, at most once for each period of the concentrators' summaries.
class SummaryCache {
 public:
  const SystemSummary& get_summary(const Coordinator& coordinator, Now now);
  void discard_summary() { summary_.reset(); }

 private:
  std::optional<SystemSummary> summary_;
};

/// Returns null unless this coordinator has loaded a table.
const stored::TableRecord* find_newest_table(const Coordinator& coordinator, Now now);

/// False while the relay is unreachable, or has had no usable sample for `max_load_age`.
bool is_load_measured(const FeederStatus& status, GridTime now);

}  // namespace zomara::api
