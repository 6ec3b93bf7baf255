#pragma once

#include "common/core/ids.hpp"
#include "common/core/options.hpp"
#include "common/protocol/incident.pb.h"
#include "model/trace/trace.hpp"

namespace zomara {

/// Concentrators size a loss for one synchronous grid. Once one of them reports a split, their
/// summaries say nothing of the relay's island for the rest of that incident, and it decides alone.
class SplitSupervision {
 public:
  /// Returns false if the relay must act as if it had not received `summary`.
  bool accept_summary(GridTime now, const wire::IncidentSummary& summary) {
    split_time_ = summary.is_split() ? now : split_time_;
    return now - split_time_ > ShedSchedule::incident_count * sample_period;
  }

 private:
  GridTime split_time_ = distant_past;
};

/// The lowest frequency, less nominal, that `summary` reports for the island of the substation
/// whose first feeder is `first_feeder`.
double get_island_deviation_hz(const wire::IncidentSummary& summary, FeederId first_feeder);

/// Whether a relay's own `trace` shows that its island has a surplus, so that the round of
/// `summary` is for another island. A relay must not follow such a round.
///
/// A high frequency alone shows nothing: it also follows a line fault, a drop of load or a shed,
/// and a relay that refused a round then would break the order.
bool shows_surplus(const Trace& trace, const wire::IncidentSummary& summary,
                   const SystemOptions& options);

}  // namespace zomara
