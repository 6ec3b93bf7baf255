#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace zomara {

enum class Scheme : std::uint8_t { adaptive, fixed_stages, local_rocof };

/// Indexed by `Scheme`.
inline constexpr std::array<std::string_view, 3> scheme_names = {"adaptive", "fixed_stages",
                                                                 "local_rocof"};

/// Settings that every node of a deployment shares and that change only with a restart. They are
/// the `[system]` table of a scenario or deployment file.
struct SystemOptions {
  Scheme scheme = Scheme::adaptive;

  double nominal_hz = 50.0;
  double minimum_hz = 48.8;
  double maximum_hz = 51.0;
  double steady_minimum_hz = 49.8;
  double steady_maximum_hz = 50.2;

  /// A feeder is in shadow mode until an operator arms it. Always set with real devices.
  bool start_in_shadow = false;

  /// The loss that lowers voltage by 0.03 pu and shifts phase by 5 degrees at the most affected
  /// bus.
  double step_reference_mw = 170;

  // Turning one of these off only measures what it gains (journal/relief-time.md).
  bool use_line_data = true;      ///< Response models use lines.csv.
  bool use_notices = true;        ///< Relays exchange signals and statuses during an incident.
  bool use_step_evidence = true;  ///< The phase spike and the voltage dip are evidence.
  bool use_fleet_step = true;     ///< The largest voltage step among the buses sizes the first cut.
  bool use_silent_allowance = true;   ///< The first cut allows for relays that miss the census.
  bool use_breaker_positions = true;  ///< Neighbours' readings show whether a silent relay opened.

  /// Decides at seven fixed times after the onset and not at each sample. It saves computation and
  /// is off because it delays relief. Turn it on only to compare (journal/relief-time.md).
  bool use_fixed_rounds = false;

  // The next three are off because they gain nothing in service. Turn one on to reproduce a failure
  // of a naive design (docs/studies.md, journal/naive-designs.md).
  double naive_load_lag_s = 0;            ///< Tables use loads that are this old.
  bool naive_independent_shares = false;  ///< Each relay adds up its own RoCoF readings.
  bool naive_shared_queue = false;        ///< Tables queue behind reports.
};

/// Calls `visit(key, field)` for each `double` and `bool` option. File readers and writers use it,
/// so a new option needs no other code.
template <typename Options, typename Visitor>
void visit_options(Options& options, Visitor&& visit) {
  visit("nominal_hz", options.nominal_hz);
  visit("minimum_hz", options.minimum_hz);
  visit("maximum_hz", options.maximum_hz);
  visit("steady_minimum_hz", options.steady_minimum_hz);
  visit("steady_maximum_hz", options.steady_maximum_hz);
  visit("start_in_shadow", options.start_in_shadow);
  visit("step_reference_mw", options.step_reference_mw);
  visit("use_line_data", options.use_line_data);
  visit("use_notices", options.use_notices);
  visit("use_step_evidence", options.use_step_evidence);
  visit("use_fleet_step", options.use_fleet_step);
  visit("use_silent_allowance", options.use_silent_allowance);
  visit("use_breaker_positions", options.use_breaker_positions);
  visit("use_fixed_rounds", options.use_fixed_rounds);
  visit("naive_load_lag_s", options.naive_load_lag_s);
  visit("naive_independent_shares", options.naive_independent_shares);
  visit("naive_shared_queue", options.naive_shared_queue);
}

/// How many nodes of each server role a deployment has.
struct ServerCounts {
  std::uint32_t concentrator_count = 3;
  std::uint32_t coordinator_count = 3;
  std::uint32_t store_count = 3;
};

}  // namespace zomara
