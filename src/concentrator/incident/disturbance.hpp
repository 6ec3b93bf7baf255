#pragma once

#include <optional>

#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// What the votes or the telemetry say that a disturbance was.
struct Explanation {
  PowerEstimate size;
  std::optional<std::uint32_t> unit;
};

/// One jump of the whole grid, or several within the duration of a line fault.
struct Disturbance {
  SampleIndex first_index = 0;
  SampleIndex last_index = 0;
  std::optional<Explanation> explanation;
  /// The rise of the deficit, less any load that opened unseen. It is negative for a loss of load.
  std::optional<PowerEstimate> size;
  std::optional<PowerEstimate> balance;  ///< The same, from the power balance alone.
  bool may_reverse = false;              ///< It came with a fault, or after a loss of load.
  bool is_inertia_known = false;         ///< The angles show a loss at a bus that has no unit.
  double largest_step_mw = 0;            ///< By the bus angles, or 0 before they show one.
  bool is_final = false;

  /// When the first round for it was issued, and through which rank.
  std::optional<SampleIndex> round_index;
  std::uint32_t round_rank = 0;
  double unobserved_mw = 0;  ///< Within that rank.
  double shed_mw = 0;        ///< Automatically, since it began.
  double restored_mw = 0;    ///< Feeders that closed as it began.
};

}  // namespace zomara
