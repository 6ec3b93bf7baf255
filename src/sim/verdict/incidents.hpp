#pragma once

#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "sim/record/run_record.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

inline constexpr double infinite_s = std::numeric_limits<double>::infinity();

/// The source of the first loss of a new island: what it imported, or negative, its surplus.
inline constexpr std::string_view import_source = "import";

/// A real run records a loss within this time of its event.
inline constexpr double loss_tolerance_s = 0.1;

using BreakerRows = std::vector<const BreakerRow*>;

/// One island's losses less than 10 s apart, and its automatic openings up to its next incident.
struct RecordedIncident {
  double start_s = 0;
  double end_s = infinite_s;
  const IslandRow* island = nullptr;  ///< Null for the grid before its first split.
  bool starts_with_import = false;
  /// The island split or was rejoined before it had to recover.
  bool is_interrupted = false;
  double deficit_mw = 0;  ///< The losses less `repeated_mw`.
  std::vector<LossRow> losses;
  /// By loss, the generation that an earlier loss has already counted, and that returned between.
  std::vector<double> repeated_mw;
  std::vector<UnitId> commanded_trips;  ///< Those of `losses` that the system has commanded.
  BreakerRows openings;

  /// A bus of `island`, to select its frequency.
  std::optional<BusId> get_bus() const;
  double get_last_loss_s() const { return losses.back().time_s; }
  double get_shed_mw(double before_s) const;
  double sum_repeated_mw() const;
  /// True if a unit tripped that no event of `scenario` trips at that time, and no command.
  bool has_unscheduled_trip(const Scenario& scenario) const;
};

/// Returns the incidents of the record's losses and islands, by start, with their openings.
std::vector<RecordedIncident> group_incidents(const Scenario& scenario, const RunRecord& record);

}  // namespace zomara
