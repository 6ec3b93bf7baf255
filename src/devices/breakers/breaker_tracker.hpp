#pragma once

#include <array>
#include <cstdint>

#include "devices/breakers/contact_supervisor.hpp"
#include "devices/breakers/opening_verdict.hpp"

namespace zomara {

/// The result of a request that writes a coil on.
enum class WriteResult : std::uint8_t { unsent, unanswered, acknowledged };

/// Derives the operation count, which keys the event log, from a breaker's position. A count is
/// shown as saved only if no crash and no loss of the disk can give it to another opening.
///
/// It turns each input into events for its state machines, and combines their answers.
class BreakerTracker {
 public:
  /// `peak_mw` is the feeder's; see `CurrentMonitor`.
  explicit BreakerTracker(const CounterRecord& saved, double peak_mw = 0);

  /// Discards a baseline that was read from another register than `counter_id`, which is not 0.
  void set_counter_id(std::uint32_t counter_id) { counter_.set_counter_id(counter_id); }
  void set_breaker_times(const SystemOptions& options) {
    evidence_.trip_timer.set_breaker_times(options);
  }
  /// See `BreakerWiring`. Without that, a local opening at the moment of a trip has the same inputs
  /// as the trip's own, so every opening is unobserved.
  void set_close_supervised(bool is_supervised) { is_close_supervised_ = is_supervised; }

  void add_measurement(GridTime time, const Measurement& measurement);

  /// `poll_duration` is the time since the poll's first request.
  void add_reading(GridTime now, const BreakerReading& reading, Duration poll_duration = {});
  /// The device answered a write, or a part of a poll. It stays reachable while those delay its
  /// readings.
  void add_response(GridTime now);

  /// Registers a relay's `command` on its arrival. Ignores one that names another state.
  void add_command(GridTime now, const BreakerCommand& command);
  /// Sets the result of the registered command's write. `unanswered` begins a write.
  void set_write_result(GridTime now, WriteResult result);
  /// Registers the newest `command` that the previous gateway was given, and may have written.
  /// Returns it with the expiry that applies to this gateway.
  BreakerCommand inherit_command(GridTime now, BreakerCommand command);
  /// Takes the flags of the previous gateway's sample of `time`. Call it before the first reading.
  void inherit_observation(GridTime time, bool is_known, bool is_unobserved);
  void set_coil_state(BreakerOperation operation, bool is_on) {
    is_coil_on_.at(to_index(operation)) = is_on;
  }

  /// Takes the newest state that the coordinators know. If it is ahead of the record from which the
  /// tracker started, that record was old, and the count continues from `fleet_state`.
  /// `is_saved` is false for the state of a previous gateway that had not saved it.
  void confirm_state(const BreakerState& fleet_state, bool is_saved = true);
  /// As in `CounterFollower`. Call it before `confirm_state`.
  void inherit_baseline(std::uint32_t counter_id, const CounterBaseline& baseline) {
    counter_.inherit_baseline(counter_id, baseline);
  }
  /// A count from the process bus confirms the state, and brings no baseline.
  bool needs_leader_answer() const { return !is_confirmed() || counter_.needs_leader_baseline(); }
  bool is_confirmed() const { return evidence_.movements.is_confirmed(); }

  CounterRecord get_record() const;
  void mark_saved(const CounterRecord& record);

  bool is_reachable(GridTime now) const { return evidence_.polls.is_reachable(now); }
  BreakerStatus get_status(GridTime sample_time, GridTime now) const;
  /// See `Sample::untimed_openings`.
  bool is_opening_timed() const { return verdict_.is_timed(); }
  /// See `Sample::interrupted_breakers`.
  bool is_interrupted() const;

  /// False if `command` has expired, names another count, would change nothing, repeats a closing,
  /// or lacks the permission to close an unobserved breaker, or if the breaker is unreachable. An
  /// automatic trip that arrived in time waits for a device that keeps responding.
  bool accepts_command(GridTime now, const BreakerCommand& command) const;
  /// Whether the newest reading is too recent to hide a closing and an opening, or is the newest
  /// that a slow device can give.
  bool has_fresh_reading(GridTime now) const;

 private:
  /// Counts the movements that `poll` and the load show.
  void apply_position(const Poll& poll, GridTime first_read_time);
  void apply_counter(const Poll& poll);
  /// Records `poll`, which has changed the movement count from `previous_count`.
  void finish_poll(const Poll& poll, std::uint32_t previous_count);
  void add_missed_openings(std::uint32_t opening_count);
  void add_load_openings(GridTime time, std::uint32_t opening_count);
  bool is_close_locked(GridTime now) const;
  bool matches_state(const BreakerCommand& command) const;

  bool is_close_supervised_ = true;
  BreakerEvidence evidence_;
  CounterFollower counter_;
  LoadCycleDetector cycles_;
  ContactSupervisor contacts_;
  OpeningVerdict verdict_;
  std::array<bool, 2> is_coil_on_;
  GridTime unknown_until_sample_;  ///< Delayed samples from before a movement that was read late.
};

}  // namespace zomara
