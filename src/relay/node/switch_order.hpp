#pragma once

#include <optional>

#include "common/core/process_bus.hpp"
#include "common/protocol/field.pb.h"

namespace zomara {

/// What a relay knows when an operator's order arrives.
struct SwitchConditions {
  GridTime sample_time;  ///< When the other members were measured.
  BreakerState breaker;
  std::optional<GridTime> steady_since;
  bool is_frequency_measured = true;  ///< False while the stream is down or invalid.
  bool has_incident = false;
  bool is_sizing_loss = false;
  bool is_sheddable = true;  ///< By configuration, and not blocked by an operator.
  bool is_breaker_known = true;
  wire::OpeningCause opening_cause = wire::CAUSE_UNKNOWN;  ///< In the relay's own record.
  Duration sample_delay{};  ///< The configured age of a sample on arrival.
  /// While the breaker is unobserved: the end of the newest gap in its readings.
  std::optional<GridTime> unobserved_until;
  double voltage_pu = 1;  ///< NaN if it is not measured.
};

/// Returns the command for a verified `order`, or nothing if the relay refuses it. The coordinator
/// checked its interlocks before signing; these cover what has happened since.
std::optional<BreakerCommand> make_switch_command(GridTime now, const wire::SwitchOrder& order,
                                                  const SwitchConditions& conditions);

}  // namespace zomara
