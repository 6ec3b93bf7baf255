#pragma once

#include <optional>

#include "relay/decision/fleet_clock.hpp"

namespace zomara {

/// Four more polls for a relay that no cut is waiting for. A fleet makes thousands of such checks.
inline constexpr Duration routine_poll_extension = 80ms;

/// What the concentrators know of one feeder. Observations merge by time, in any order.
struct FeederObservation {
  GridTime heard_time = distant_past;   ///< The newest signal from its relay while it got statuses.
  GridTime read_time = distant_past;    ///< The newest reading of its breaker by any relay.
  GridTime opened_time = distant_past;  ///< The first sample that showed its newest opening.
  GridTime excluded_time =
      distant_past;                      ///< The newest sample at which a concentrator excluded it.
  GridTime lease_expiry = distant_past;  ///< The sample in which its last usable lease ends.
  wire::Readiness readiness = wire::READINESS_FOLLOWING;  ///< As of `heard_time`.
  bool is_open = false;                                   ///< As of `read_time`.
  bool has_failed = false;  ///< In the view of one concentrator, so it is not merged.

  /// Whether an operator's order caused its newest opening.
  bool is_switched() const {
    return readiness == wire::READINESS_SWITCHED && opened_time <= heard_time + opening_timeout;
  }

  void merge_with(const FeederObservation& other);
  bool operator==(const FeederObservation&) const = default;
};

/// Decides whether one relay gets a lease, and whether other feeders may replace its load. The two
/// never overlap:
///
///     counted -> excluded -> (its last lease and breaker time pass) -> replaceable
///     replaceable -> heard again -> (every load that omits it expires) -> counted
class RelayAccount {
 public:
  /// `is_served` is whether this concentrator sends the relay its statuses.
  explicit RelayAccount(bool is_served = false) : is_served_(is_served) {}

  FeederObservation observation;

  /// Forgets the last incident. If `needs_reply`, the relay has no lease until it is heard, so it
  /// can be replaced as soon as the census ends.
  void reset_state(GridTime census_time, bool needs_reply);

  /// Expects a signal for the sample `time` or a later one. `delay` is how long the relay needs to
  /// learn that.
  void request_signal(GridTime time, Duration delay);

  /// Takes what concentrator `peer_index`, which serves the relay, has shared of it.
  void merge_share(std::uint32_t peer_index, const FeederObservation& shared);

  /// The other concentrator that serves the relay, if its shares are current.
  std::optional<std::uint32_t> find_current_peer(const FleetTimes& times) const;

  /// Whether it has missed a deadline, or has said that it cannot open.
  bool has_failed(const FleetTimes& times, Duration extension) const;

  /// Call it before each publication. `is_covered` is whether an unexpired notice covers its rank.
  /// Deadlines are `extension` longer than usual.
  void update_state(const FleetTimes& times, bool is_covered, Duration extension);

  wire::Participation get_participation() const { return participation_; }
  bool is_opening(const FleetTimes& times) const;

  /// Whether no message, past or future, can still open its breaker in this cut.
  bool is_replaceable(const FleetTimes& times) const;

  /// Whether it has said that it cannot open, with or without a message.
  bool is_unable() const {
    return observation.readiness == wire::READINESS_UNABLE && observation.heard_time >= reset_time_;
  }

  /// Whether another relay still reads its breaker.
  bool is_observed(const FleetTimes& times) const;

  /// Whether it has owed a signal for two samples, in which no other relay has read its breaker.
  bool is_overdue(const FleetTimes& times) const;

  /// Whether it may have acted on a notice or a load in this incident.
  bool may_have_acted() const { return was_notified_ || command_time_ >= reset_time_; }

 private:
  bool is_late() const { return observation.heard_time < requested_; }
  /// Whether its newest signal reports a trip command. It commands only once, so it needs no lease.
  bool has_pending_command() const {
    return observation.readiness == wire::READINESS_OPENING &&
           observation.heard_time >= reset_time_;
  }
  bool is_excluded(GridTime time) const;
  void record_lease(const FleetTimes& times, bool is_covered);
  wire::Participation compute_participation(const FleetTimes& times) const;
  /// The sample that shows the last opening that its leases and its command can cause.
  GridTime get_last_opening_time() const;
  bool has_current_exclusion(GridTime as_of) const;

  GridTime reset_time_ = distant_past;
  GridTime command_time_ = distant_past;     ///< The first signal of its newest trip command.
  GridTime requested_ = distant_past;        ///< A signal for this sample or a later one is due...
  GridTime deadline_ = distant_past;         ///< ...by this sample.
  GridTime exclusion_start_ = distant_past;  ///< Of its unbroken sequence of renewals.
  GridTime updated_time_ = distant_past;
  Duration covered_duration_{};  ///< How long it has stayed closed with a lease and a notice.
  wire::Participation participation_ = wire::PARTICIPATION_AWAITED;
  bool had_current_exclusion_ = false;
  std::optional<std::uint32_t> peer_index_;
  bool has_failed_at_peer_ = false;
  bool is_served_;
  bool was_notified_ = false;
  bool needs_reply_ = false;
};

}  // namespace zomara
