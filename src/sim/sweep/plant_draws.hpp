#pragma once

#include <limits>

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// In MW of the built-in grid. The 2 MW above 100 allow for dispatch following the load.
inline constexpr double relief_loss_mw = 102;

struct LossDistribution {
  double minimum_mw = 0;
  double maximum_mw = std::numeric_limits<double>::infinity();
  double unitless_probability = 0.2;
  double recent_start_probability = 0;  ///< The unit starts shortly before it trips.
  double look_alike_probability = 0;    ///< Another unit runs at the same output.
};

/// The largest output of a unit in any dispatch.
double get_largest_unit_mw(const Grid& grid);

/// The smallest loss to draw with no wide-area network.
double get_blackout_loss_mw(const Grid& grid);

/// The largest load step to draw as ordinary switching.
double get_max_switching_mw(const Grid& grid);

double get_generation_mw(const Scenario& scenario);
double get_kinetic_energy_mw_s(const Scenario& scenario);

/// Converts MW of the built-in grid to `grid`, in proportion to their largest units.
double scale_mw(const Grid& grid, double reference_mw);

/// The units that are online at time 0 and that no event trips yet.
std::vector<UnitId> get_remaining_units(const Scenario& scenario);

/// The spare capacity of the remaining units.
double get_headroom_mw(const Scenario& scenario);

void set_dispatch(Scenario& scenario, const Dispatch& dispatch);

/// Draws a named dispatch, then changes each unit's commitment and output with
/// `change_probability` each.
void draw_dispatch(ScenarioDraft& draft, double change_probability);

/// A setting that the base scenario changes takes precedence over a drawn `value`.
void set_if_default(PlantSettings& plant, double PlantSettings::*setting, double value);

/// Draws the sensor noise and the load's voltage exponent, unless the base scenario sets them.
void draw_plant_settings(ScenarioDraft& draft);

/// Adds a loss and returns its approximate MW. It may change the dispatch.
double add_loss(ScenarioDraft& draft, double at_s, const LossDistribution& distribution);

/// Adds ramps of up to 30% over 30 to 120 s that start from `start_s` to `end_s`. With
/// `is_reversed`, each is followed by the opposite ramp. Call it after the last `add_loss`.
void add_load_swings(ScenarioDraft& draft, double start_s, double end_s, bool is_reversed = false);

/// Ramps a few feeders to negative load by `end_s`.
void add_exporting_feeders(ScenarioDraft& draft, double end_s);

/// Adds a line fault that is in progress at `at_s`.
ScenarioEvent& add_line_fault(ScenarioDraft& draft, double at_s);

}  // namespace zomara
