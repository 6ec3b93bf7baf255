#pragma once

#include "ops/import/grid_import.hpp"
#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"

namespace zomara {

/// Removes the branches that are out of service, and all but the island with the most load.
void keep_main_island(PowerFlowCase& source, ImportNotes& notes);

/// A line's reactance must be positive, so a negative one moves to a branch in series with it.
void merge_series_capacitors(PowerFlowCase& source, ImportNotes& notes);

// These return the text of the grid files for one island.

std::string format_substations(const PowerFlowCase& source, ImportNotes& notes);
std::string format_lines(const PowerFlowCase& source, ImportNotes& notes);
std::string format_feeders(const PowerFlowCase& source, double feeder_mw, ImportNotes& notes);
std::string format_listed_feeders(const PowerFlowCase& source, const std::filesystem::path& path,
                                  ImportNotes& notes);

struct UnitTables {
  std::string units;
  std::string dispatch;
};

/// Adds the power that a pump draws to the load of its bus in `source`.
UnitTables format_units(PowerFlowCase& source, const ImportOptions& options, ImportNotes& notes);

}  // namespace zomara
