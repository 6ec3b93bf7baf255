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

  /// Each unit has a meter that reports its status and output at the sample rate. With real
  /// devices, only a unit whose points are mapped has one.
  bool unit_meters = true;

  /// A relay can trip every breaker of its substation, and has a station bus to its neighbours.
  /// With real devices it is off unless set, because it changes which relays can open a feeder.
  bool backup_trip = true;

  /// The baseline schemes open only a relay's own breaker.
  bool has_backup_trip() const { return backup_trip && scheme == Scheme::adaptive; }

  double undervoltage_pu = 0.7;  ///< No element acts on a sample below this.

  // From a trip command until the breaker is open, over all breakers.
  double min_breaker_time_s = 0.05;
  double max_breaker_time_s = 0.08;

  double measurement_window_cycles = 2;  ///< The length of the phasor filter.
  double network_delay_s = 0.02;         ///< The longest one-way delay for which order is exact.

  /// The rate of the slowest substation's link, within which nodes send by priority. With 0 they
  /// send everything at once, and summaries and tables twice.
  double link_kbit_s = 0;

  double frames_per_s = 50;    ///< Of the slowest PMU.
  double frame_latency_s = 0;  ///< The longest from a frame's time stamp until its arrival.

  /// The smallest loss for which a relay with no network sheds before frequency is low. With 0,
  /// which no file can set, it follows the load: see `ShedSchedule::get_standalone_mw`.
  double standalone_loss_mw = 0;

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
  visit("unit_meters", options.unit_meters);
  visit("backup_trip", options.backup_trip);
  visit("undervoltage_pu", options.undervoltage_pu);
  visit("min_breaker_time_s", options.min_breaker_time_s);
  visit("max_breaker_time_s", options.max_breaker_time_s);
  visit("measurement_window_cycles", options.measurement_window_cycles);
  visit("frames_per_s", options.frames_per_s);
  visit("frame_latency_s", options.frame_latency_s);
  visit("network_delay_s", options.network_delay_s);
  visit("link_kbit_s", options.link_kbit_s);
  visit("standalone_loss_mw", options.standalone_loss_mw);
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
