#pragma once

#include "ops/matpower/grid_import.hpp"
#include "ops/matpower/import_notes.hpp"
#include "ops/matpower/matpower_case.hpp"

// Bus 7 is the substation B7. Row 3 of mpc.gen is the unit G3, and of mpc.branch the line L3.
namespace zomara {

/// Removes the branches that are out of service, and all but the island with the most load.
void keep_main_island(MatpowerCase& source, ImportNotes& notes);

// These return the text of the grid files for one island.

std::string format_substations(const MatpowerCase& source, ImportNotes& notes);
std::string format_lines(const MatpowerCase& source, ImportNotes& notes);
std::string format_feeders(const MatpowerCase& source, double feeder_mw, ImportNotes& notes);

struct UnitTables {
  std::string units;
  std::string dispatch;
};

UnitTables format_units(const MatpowerCase& source, const ImportOptions& options,
                        ImportNotes& notes);

}  // namespace zomara
