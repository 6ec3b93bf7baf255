#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/process_bus.hpp"
#include "protection/timing.hpp"
#include "protocol/message.pb.h"

namespace zomara {

/// What a relay's own trace shows while it is not quiet.
struct LocalEvidence {
  GridTime onset;
  GridTime last_onset;
  double ceiling_mw = 0;
};

/// Decides when a relay sends a `wire::IncidentSignal`, and builds it.
class IncidentSignaller {
 public:
  /// Records openings in the substation. Call it for every sample.
  void handle_sample(const Sample& sample);

  void handle_status(const wire::IncidentStatus& status);

  /// The next signals carry `notice`, until a status echoes it or it expires.
  void set_notice(const wire::ShedNotice& notice);

  /// Returns null if no signal is due for the newest sample.
  std::shared_ptr<const wire::Message> take_signal(const std::optional<LocalEvidence>& disturbance,
                                                   bool is_following);

 private:
  struct Breaker {
    BreakerState state;
    GridTime opened = distant_past;
  };

  void schedule_signals(const LocalEvidence& disturbance, bool is_following);
  void write_breakers(wire::IncidentSignal& signal) const;

  std::vector<Breaker> breakers_;
  GridTime sample_time_ = distant_past;
  GridTime breaker_change_time_ = distant_past;
  GridTime sent_time_ = distant_past;
  GridTime repeat_until_ = distant_past;  ///< Every sample before this time is signalled.
  GridTime signalled_onset_ = distant_past;
  double signalled_ceiling_mw_ = 0;
  bool signalled_following_ = false;
  bool is_reply_due_ = false;
  bool is_notice_new_ = false;
  wire::ShedNotice notice_;
};

}  // namespace zomara
