#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/core/process_bus.hpp"
#include "common/protocol/message.pb.h"
#include "relay/decision/timing.hpp"

namespace zomara {

/// What a relay's own trace shows while it is not quiet.
struct LocalEvidence {
  GridTime onset;
  GridTime last_onset;
  double ceiling_mw = 0;
  bool is_independent = true;  ///< If not, the onsets are those of a status, and are not signalled.
  bool is_loss_confirmed = false;
  bool is_loss_probable = false;
  bool has_missed_cut = false;  ///< Its onsets may be the recovery, and are not signalled either.
  double step_mw = 0;
};

/// A relay's part in the cut.
struct RelayRole {
  bool is_in_scope = false;  ///< If not, it signals only in reply.
  wire::Readiness readiness = wire::READINESS_FOLLOWING;
  bool is_status_lost = false;
  bool is_open = false;

  bool is_opening() const { return readiness == wire::READINESS_OPENING; }
  bool operator==(const RelayRole&) const = default;
};

/// Decides when a relay sends a `wire::IncidentSignal`, and builds it.
class IncidentSignaller {
 public:
  /// Records openings in the substation. Call it for every sample.
  void handle_sample(const Sample& sample);

  void handle_status(const wire::IncidentStatus& status);

  /// The next signal carries `notice`. If `is_repeated`, so do those of the next samples.
  void set_notice(const wire::ShedNotice& notice, bool is_repeated);

  /// The next signal carries `proposal`.
  void set_proposal(const wire::ShedNotice& proposal);

  /// Returns null if no signal is due for the newest sample. `evidence` is null while quiet.
  std::shared_ptr<const wire::Message> take_signal(const LocalEvidence* evidence, RelayRole role);

 private:
  struct Breaker {
    BreakerState state;
    GridTime opened = distant_past;
  };

  bool is_status_overdue() const;
  bool is_signal_due(const LocalEvidence& evidence, RelayRole role);
  void write_breakers(wire::IncidentSignal& signal) const;

  std::vector<Breaker> breakers_;
  GridTime sample_time_ = distant_past;
  GridTime breaker_change_time_ = distant_past;
  GridTime status_time_ = distant_past;
  GridTime sent_time_ = distant_past;
  GridTime unacknowledged_since_ = distant_past;  ///< When the newest onset was first signalled.
  GridTime signalled_onset_ = distant_past;
  double signalled_ceiling_mw_ = 0;
  RelayRole signalled_role_;
  bool has_signalled_probable_loss_ = false;
  bool is_reply_due_ = false;

  wire::ShedNotice notice_;
  GridTime notice_until_ = distant_past;
  wire::ShedNotice proposal_;
  GridTime proposal_time_ = distant_past;
  bool has_unsent_cut_ = false;
};

}  // namespace zomara
