#pragma once

#include <limits>
#include <map>
#include <span>
#include <vector>

#include "sim/record/run_record.hpp"
#include "sim/scenario/scenario.hpp"
#include "sim/verdict/incidents.hpp"
#include "sim/verdict/island_history.hpp"

namespace zomara {

/// A relay keeps using its table for at least this long after it last heard.
inline constexpr double table_min_lifetime_s = 25;

/// A node counts as faulty for this long after its fault ends.
inline constexpr double rejoin_time_s = 2;

/// Without the wide area, promise 1 covers losses from this size.
inline constexpr double standalone_loss_mw = 40;

/// The system measures the frequency that the record knows exactly, so the steady band has this
/// margin either way.
inline constexpr double band_margin_hz = 0.01;

struct RankedOpening {
  const BreakerRow* row = nullptr;
  std::uint32_t rank = 0;  ///< 0 if the ranking lacks the feeder.
};

/// Adaptive openings that name the same version, in time order.
struct RankedOpenings {
  std::vector<RankingRow> ranking;  ///< Only the feeders of the incident's island.
  std::vector<RankedOpening> openings;
};

struct RecordInterval {
  double start_s = 0;
  double end_s = 0;
};

struct FrequencyRange {
  double min_hz = std::numeric_limits<double>::infinity();
  double max_hz = -std::numeric_limits<double>::infinity();
};

/// The queries that the checks share. Both arguments must outlive the index. A query that is given
/// a `bus` considers only its island.
class RecordIndex {
 public:
  RecordIndex(const Scenario& run_scenario, const RunRecord& run_record);

  const std::string& get_name(FeederId feeder) const { return grid[feeder].name; }
  BusId get_bus(FeederId feeder) const { return grid[feeder].bus; }
  /// Returns the rows of each island at `time_s` that has any.
  std::vector<BreakerRows> group_by_island(const BreakerRows& rows, double time_s) const;
  /// True if `relays` of the scenario's `event` includes `feeder`.
  bool is_selected(const ScenarioEvent& event, FeederId feeder) const;
  const TableCommitRow* find_table(TableVersion version) const;
  std::span<const RankingRow> get_ranking(TableVersion version) const;
  std::vector<RankedOpenings> group_adaptive_openings(const RecordedIncident& incident) const;

  /// The intervals of the run that are longer than `limit_s` and contain none of `times_s`.
  std::vector<RecordInterval> find_gaps(std::vector<double> times_s, double limit_s) const;

  /// Converts a frequency or a margin of a 50 Hz grid to the scenario's nominal frequency.
  double scale_hz(double reference_hz) const {
    return reference_hz * (scenario.options.nominal_hz / 50);
  }

  /// The rows in [start_s, end_s).
  std::span<const FrequencyRow> get_frequency(double start_s, double end_s,
                                              std::optional<BusId> bus = {}) const;
  FrequencyRange get_frequency_range(double start_s, double end_s,
                                     std::optional<BusId> bus = {}) const;
  /// True if frequency is in the steady band, widened by `margin_hz` at 50 Hz, and no feeder opens
  /// automatically.
  bool is_steady(double start_s, double end_s, double margin_hz, BusId bus) const;

  const BreakerRows& get_operations(FeederId feeder) const { return operations_[to_index(feeder)]; }
  bool is_open(FeederId feeder, double time_s) const;
  /// True if the breaker had that position at some instant of [start_s, end_s].
  bool has_position(FeederId feeder, bool is_open_position, double start_s, double end_s) const;
  /// The load of the feeders that closed in [start_s, end_s].
  double get_closed_mw(double start_s, double end_s, BusId bus) const;
  /// True if a `local_switching` event, and not a relay, caused `row`.
  bool is_local_switching(const BreakerRow& row) const;

  /// The faults that touch [start_s, end_s], with `rejoin_time_s` added to each.
  std::vector<FaultRow> get_faults(FeederId feeder, double start_s, double end_s) const;
  bool has_fault(FeederId feeder, double start_s, double end_s) const;
  bool has_sensor_fault(FeederId feeder, double start_s, double end_s) const;

  /// True if each of the substation's relays is crashed, paused or cut off for the whole interval.
  bool is_unreachable(const Substation& substation, double start_s, double end_s) const;
  /// True if every relay of some substation has a fault at some instant of the interval.
  bool has_unobservable_substation(double start_s, double end_s,
                                   std::optional<BusId> bus = {}) const;

  /// The largest number of servers of one role that are faulty at one instant of the interval.
  int count_server_faults(double start_s, double end_s) const;
  bool exceeds_server_budget(double start_s, double end_s) const {
    return count_server_faults(start_s, end_s) > 1;
  }
  bool is_wide_area_down(double start_s, double end_s) const;

  /// How long no new table could have reached the relay. Faults up to `slack_s` apart are merged.
  double get_table_outage_s(FeederId feeder, double time_s, double slack_s) const;
  bool may_lack_table(FeederId feeder, double time_s) const;
  bool is_fleet_in_fallback(const RecordedIncident& incident) const;

  const Scenario& scenario;
  const RunRecord& record;
  const Grid& grid;
  IslandHistory islands;
  BreakerRows openings;
  BreakerRows automatic_openings;
  std::vector<FaultRow> server_faults;
  std::vector<double> commit_times_s;  ///< Sorted.
  std::vector<RecordedIncident> incidents;

 private:
  int count_faulty_servers(Role role, double start_s, double end_s) const;

  std::vector<BreakerRows> operations_;              ///< By feeder.
  std::vector<std::vector<FaultRow>> relay_faults_;  ///< By feeder.
  std::map<NodeId, std::vector<FaultRow>> faults_by_server_;
  std::vector<std::vector<FeederId>> selections_;  ///< By event; each is sorted.
};

}  // namespace zomara
