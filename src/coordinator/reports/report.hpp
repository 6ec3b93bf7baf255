#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/reported_reason.hpp"
#include "common/core/time.hpp"

// Every time in a report is in seconds from its incident's onset.
namespace zomara {

/// NaN is a missing sample.
struct FrequencyPoint {
  double time_s = 0;
  double mean_hz = 0;
  double min_hz = 0;
  double max_hz = 0;
};

struct ReportedLoss {
  double time_s = 0;
  std::string source;
  double mw = 0;
};

/// A command to a unit.
struct ReportedUnitAction {
  std::string unit;
  UnitControl action = UnitControl::relief;
  double commanded_mw = 0;  ///< The largest offset. It is negative for a runback, and 0 for a trip.
  double delivered_mw = 0;  ///< The change of output near the end of the incident.
};

/// An empty field was lost with the relay, or does not apply to the cause.
struct ReportedOpening {
  FeederId feeder{};
  double time_s = 0;
  std::string cause;
  std::optional<double> command_time_s;
  std::optional<double> load_mw;
  std::optional<double> estimate_mw;
  std::uint64_t table_version = 0;
  std::optional<ReportedReason> reason;
  bool is_load_estimated = false;
  bool is_timed = true;  ///< Otherwise `time_s` is when it was logged, which is later.
};

/// A sum of openings' loads that keeps count of those that were not measured.
struct ShedTotal {
  double mw = 0;
  std::size_t estimated_count = 0;  ///< Included in `mw`.
  std::size_t unknown_count = 0;    ///< Not included.

  void add_opening(const ReportedOpening& opening);
};

/// Returns text such as "3.25", "about 3.25" or "at least 3.25".
std::string format_total_mw(const ShedTotal& total);

struct ReportedRank {
  FeederId feeder{};
  bool was_armed = false;  ///< Armed or silent.
  double load_mw = 0;
};

struct ReportedIsland {
  std::string name;
  std::size_t bus_count = 0;
  bool is_dead = false;
  double loss_mw = 0;  ///< Of its tripped units.
  ShedTotal shed;
};

struct IncidentReport {
  std::string title;
  std::optional<double> nadir_hz;
  std::vector<ReportedLoss> losses;
  std::vector<FrequencyPoint> trace;      ///< One for each sample period.
  std::vector<ReportedOpening> openings;  ///< In time order.
  std::vector<ReportedRank> ranking;      ///< Of the first adaptive opening, cheapest first.
  std::map<FeederId, std::string> known_faults;
  std::vector<FeederId> unconfirmed_feeders;  ///< Ascending. `openings` may lack these.
  std::optional<double> lowest_sample_hz;
  /// By version: the other tables that adaptive openings used. One that is not retained is empty.
  std::map<std::uint64_t, std::vector<ReportedRank>> later_rankings;

  std::vector<ReportedUnitAction> unit_actions;

  // Both are empty unless the grid was divided.
  std::vector<ReportedIsland> islands;
  std::vector<std::size_t> feeder_islands;  ///< By feeder: an index of `islands`.

  /// Returns the entry of `later_rankings`, or else `ranking`.
  const std::vector<ReportedRank>& get_ranking(std::uint64_t table_version) const;

  double sum_loss_mw() const;
  double sum_battery_mw() const;
  ShedTotal sum_shed_load() const;

  /// Returns the ranks of armed feeders known to have stayed closed below one that opened
  /// adaptively, in `get_ranking(table_version)` on that table and in the same island.
  std::vector<std::size_t> list_skipped_ranks(std::uint64_t table_version = 0) const;

  /// Returns each skipped feeder once, with its rank in the first table that skipped it.
  std::vector<std::pair<FeederId, std::size_t>> list_skipped_feeders() const;

  /// Says why the rank above the highest one with a recorded reason stayed closed.
  std::optional<std::string> explain_next_rank(const Grid& grid) const;
};

enum class PromiseState : std::uint8_t { held, broken, unknown };

struct PromiseResult {
  std::string name;
  PromiseState state = PromiseState::unknown;
  std::string detail;
};

struct ReportDocument {
  std::string title;
  std::string source;  ///< Where the data comes from.
  std::vector<PromiseResult> promises;
  std::vector<IncidentReport> incidents;
};

/// Returns one HTML file with no script and no external reference.
std::string format_html_report(const ReportDocument& report, const Grid& grid,
                               const SystemOptions& options);

/// Returns a single-file COMTRADE record (IEEE C37.111-2013, .cff, ASCII data): three frequency
/// channels, and a status channel for each feeder that opened. The trace must not be empty.
std::string format_comtrade(const IncidentReport& incident, GridTime onset, const Grid& grid,
                            double nominal_hz);

}  // namespace zomara
