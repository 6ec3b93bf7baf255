#pragma once

#include <vector>

#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// Primary protection clears 4 faults in 5 within this time.
inline constexpr int primary_clearing_count = count_samples(150ms);

/// What the flows show of a source of a step's size at its bus.
enum class SourceEvidence : std::uint8_t { absent, unknown, present };

/// The lines' resistance over that of their nameplates, and its standard error.
struct ResistanceRatio {
  double mean = 1;
  double sigma = 0;
};

/// A jump of the power that no unit and no feeder explains.
struct PowerStep {
  enum class Kind : std::uint8_t {
    unlocated,  ///< The flows show no single place, or have not been read yet.
    located,    ///< The flows show it at one bus, with no Mvar.
    fault,      ///< A fault is in progress, so it has no size.
    cleared,    ///< The net change from before a fault until after its clearing.
    split,      ///< The deficit with which an island began.
    gap,        ///< The net change across missing samples.
    unread  ///< It has no jump, and sums what openings that nobody has measured change after it.
  };

  Kind kind = Kind::unlocated;
  SampleIndex before_index = 0;  ///< The last sample that it has not disturbed.
  SampleIndex first_index = 0;
  SampleIndex last_index = 0;  ///< The last sample that holds only a part of it.
  bool follows_fault = false;  ///< It came with a fault, or while the grid still swung from one.
  PowerEstimate size;          ///< Positive for a loss. It lasts until the next step begins.
  double supply_mw = 0;        ///< An upper bound of the unmetered generation before it.
  double site_mw = 0;   ///< The part of that which goes on at its bus, or loads the same lines.
  double extra_mw = 0;  ///< Of a split: what the island should shed beyond `size`, if it may.
  std::vector<std::size_t> zone;  ///< The buses of which one has it, if the flows show that.
  std::optional<std::size_t> likely_bus;  ///< The best guess, even if they do not.
  /// If the flows show sources at several buses: each of those, with its share of the size.
  std::vector<std::pair<std::size_t, double>> source_shares;
  std::optional<ResistanceRatio> resistance;  ///< If its jump has measured that.
  std::vector<std::uint32_t> candidates;      ///< Unmetered units whose trips the flows allow.
  bool has_pickup = false;        ///< The relays' angles show that the rotors took it up.
  bool has_trip = false;          ///< The trip of an unmetered unit explains it.
  bool has_certain_trip = false;  ///< No fault explains it as well.
  double trip_log_odds = 0;       ///< Of its trips against none.
  bool is_explained = false;   ///< Its trips, with a source at most, account for it at every bus.
  bool may_be_trip = false;    ///< Its zone has an unmetered unit, which may have just started.
  bool may_return = true;      ///< A fault may have stopped inverters at its bus.
  bool may_be_return = false;  ///< Load that has dropped at a candidate's bus explains it too.
  bool has_fault_dip = false;  ///< Its one trip would leave a higher voltage than it has.
  bool has_other_supply = false;  ///< Unmetered generation remains, and may be at its bus.
  SourceEvidence source = SourceEvidence::unknown;
  bool is_gradual = false;  ///< It has no jump of phase, so it is part of a ramp or an oscillation.
  bool has_switched_line = false;  ///< The flows show, or may hide, that a line has switched.
  bool is_refuted = false;  ///< Frequency did not answer it, so it was an error of measurement.
  bool is_final = false;

  bool may_be_oscillation() const { return is_gradual && zone.empty(); }

  /// Whether both may have been at the same bus.
  bool overlaps(const PowerStep& other) const {
    return std::ranges::find_first_of(zone, other.zone) != zone.end();
  }
};

/// A trip that two independent signals show.
struct TrippedUnit {
  std::uint32_t unit = 0;
  SampleIndex index = 0;
  SampleIndex before_index = 0;  ///< The last sample that it has not disturbed.
  PowerEstimate output;
  PowerEstimate prior_output;  ///< Before the balance has corrected it.
  bool is_inferred = false;  ///< Only the flows and the balance show it, so telemetry can undo it.
  bool is_certain = true;    ///< False while a resistive fault at its bus may explain it too.
};

}  // namespace zomara
