#pragma once

#include "common/protocol/incident.pb.h"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// What a relay may conclude from one summary.
struct SummaryStatus {
  bool is_timely = false;  ///< It is recent enough to show that the link can deliver a round.
  bool has_live_round = false;
  bool has_missed_round = false;  ///< A timely summary's round has expired, and never arrived live.
};

/// Decides from the concentrators' summaries whether a relay follows them or decides alone.
class ConnectionSupervision {
 public:
  /// After three missing summaries from each concentrator, the relay decides alone.
  static constexpr Duration timeout = 3 * ShedSchedule::summary_period + sample_period / 2;

  explicit ConnectionSupervision(const SystemOptions& options);

  SummaryStatus classify_summary(GridTime now, const wire::IncidentSummary& summary);

  /// A timely summary has reported `deviation_hz` for the relay's island.
  void record_summary(GridTime now, double deviation_hz);

  bool is_connected(GridTime now) const { return now - summary_time_ < timeout; }

  /// Concentrators that report an emergency and issue no round have failed to size the loss. The
  /// relay then decides alone, until a round arrives or frequency has been steady for an incident.
  bool may_decide_alone(GridTime now) const { return !is_connected(now) || is_round_overdue_; }

 private:
  double emergency_fall_hz_;
  double overdue_fall_hz_;
  GridTime summary_time_ = distant_past;
  GridTime live_round_time_{};  ///< When the newest round that arrived unexpired was issued.
  GridTime round_time_{};       ///< The same for any round.
  GridTime first_emergency_time_ = distant_past;  ///< Of consecutive summaries that report one.
  GridTime last_emergency_time_ = distant_past;
  GridTime oldest_answer_time_ = distant_past;  ///< A later round answers that emergency.
  bool is_round_overdue_ = false;
};

}  // namespace zomara
