#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"

namespace zomara {

struct SwitchingResult {
  bool is_accepted = false;
  std::string reason;             ///< For a refusal, a code such as "frequency_not_steady".
  std::string message;            ///< One sentence for the operator and the audit trail.
  std::vector<FeederId> feeders;  ///< Those that caused a refusal.
  /// Counted openings whose records a field check replaces. They belong in the event log.
  std::vector<wire::LogRecord> log_records;
  /// A restore has passed its interlocks. Its answer comes from `advance_switching`.
  bool is_pending = false;
  GridTime request_time;  ///< Identifies a pending restore request, and its answer.
};

/// Why a running restore or manual shed is not starting its next step.
struct ProgramWait {
  std::string_view reason;  ///< A code such as "frequency".
  std::string message;
  std::vector<FeederId> feeders;  ///< Those that cause the wait.
};

SwitchingResult make_acceptance(std::string message);
SwitchingResult make_refusal(std::string_view reason, std::string message,
                             std::vector<FeederId> feeders = {});

/// Joins `items` for a message. A whole substation's feeders always fit.
std::string join_items(std::vector<std::string> items);

}  // namespace zomara
