#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"
#include "devices/breakers/breaker_reading.hpp"
#include "devices/breakers/current_monitor.hpp"
#include "devices/breakers/cycle_reconciler.hpp"
#include "devices/breakers/pending_command.hpp"

namespace zomara {

/// Relates a device's counter to the operation count.
struct CounterBaseline {
  std::uint16_t counter = 0;
  std::uint32_t operation_count = 0;

  bool operator==(const CounterBaseline&) const = default;
};

/// What the host keeps on disk for one breaker.
struct CounterRecord {
  std::uint32_t movement_count =
      0;  ///< See `count_movements`. It is odd while the breaker is open.
  std::optional<CounterBaseline> baseline;
  std::uint32_t counter_id =
      0;  ///< Identifies the register of `baseline`, or 0 if that is unknown.
  bool is_opening_explained = false;  ///< See `Sample::unexplained_openings`.
  /// Of the newest close pulse, until the breaker moves. Otherwise it is the epoch.
  GridTime close_time;
  /// By `BreakerOperation`: whether its coil may be on.
  std::array<bool, 2> is_coil_on{};
  bool is_unobserved = false;  ///< See `Sample::unobserved_breakers`.
  /// The baseline before the newest reset, preset or uncounted opening. The counter can return to
  /// it.
  std::optional<CounterBaseline> previous_baseline;

  bool operator==(const CounterRecord&) const = default;
};

/// A breaker as the process bus shows it.
struct BreakerStatus {
  BreakerState state;
  bool is_saved = true;  ///< See `Sample::unsaved_counters`.
  bool is_known = true;  ///< See `Sample::unknown_breakers`.

  bool operator==(const BreakerStatus&) const = default;
};

/// Derives the operation count, which keys the event log, from a breaker's position. A count is
/// shown as saved only if no crash and no loss of the disk can give it to another opening.
class BreakerTracker {
 public:
  /// `peak_mw` is the feeder's; see `CurrentMonitor`.
  explicit BreakerTracker(const CounterRecord& saved, double peak_mw = 0);

  /// Discards a baseline that was read from another register than `counter_id`, which is not 0.
  void set_counter_id(std::uint32_t counter_id);
  void set_breaker_times(const SystemOptions& options);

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
    record_.is_coil_on.at(to_index(operation)) = is_on;
  }

  /// Takes the newest state that the coordinators know. If it is ahead of the record from which the
  /// tracker started, that record was old, and the count continues from `fleet_state`.
  /// `is_saved` is false for the state of a previous gateway that had not saved it.
  void confirm_state(const BreakerState& fleet_state, bool is_saved = true);
  /// Takes another gateway's `baseline` of the register `counter_id`, if this one has none. Call it
  /// before `confirm_state`.
  void inherit_baseline(std::uint32_t counter_id, const CounterBaseline& baseline);
  bool is_confirmed() const { return is_confirmed_; }

  const CounterRecord& get_record() const { return record_; }
  void mark_saved(const CounterRecord& record);

  bool is_reachable(GridTime now) const;
  BreakerStatus get_status(GridTime sample_time, GridTime now) const;
  /// See `Sample::untimed_openings`.
  bool is_opening_timed() const { return is_opening_timed_; }
  /// See `Sample::interrupted_breakers`.
  bool is_interrupted() const;

  /// False if `command` has expired, names another count, would change nothing, repeats a closing,
  /// or lacks the permission to close an unobserved breaker. An automatic trip that arrived in time
  /// waits for a device that keeps responding.
  bool accepts_command(GridTime now, const BreakerCommand& command) const;

 private:
  /// Counts the movements that `reading` and the load show. `first_read_time` precedes debouncing.
  void apply_position(GridTime now, GridTime first_read_time, const BreakerReading& reading);
  void add_unread_openings(GridTime time, std::uint32_t opening_count);
  bool is_counter_settled(GridTime now) const;
  /// Whether `counter` has returned to `previous_baseline`. Otherwise it adds `opening_count`.
  bool is_counter_restored(std::uint16_t counter, std::uint32_t opening_count) const;
  void apply_counter(GridTime now, std::uint16_t counter);
  /// Whether an opening at `time` follows the first write as a healthy breaker's does. A manual
  /// shed repeats its pulse for seconds, during which a crew can open a stuck breaker.
  bool is_opening_prompt(GridTime time) const;
  /// Returns when the trip that preceded `time` must have stopped the load.
  GridTime find_trip_deadline(GridTime time) const;
  /// Records the cause and timing of an opening that the poll of `read_time` was the first to show.
  void describe_opening(GridTime read_time);
  void resolve_command(GridTime now, bool has_moved);
  /// Returns the time at which the load stopped, unless the breaker was read closed long after it.
  std::optional<GridTime> find_interruption_time() const;
  /// Whether the load stopped when the pending trip should have stopped it.
  bool has_trip_interrupted_load() const;
  /// Whether load has flowed and stopped between the recent polls.
  bool has_reclosed_unread(bool is_after_gap) const;
  /// Whether the breaker, which `reading` shows open, may have closed and opened again since it
  /// was last observed.
  bool may_have_reopened(GridTime now, const BreakerReading& reading) const;
  bool is_close_locked(GridTime now) const;
  /// Returns true while `reading` shows an opening that no command, counter or load supports, or
  /// still shows one after the load has returned.
  /// `reading` can show any position since `oldest_contact_time`.
  bool debounce_opening(GridTime now, GridTime oldest_contact_time, const BreakerReading& reading);
  bool matches_state(const BreakerCommand& command) const;
  /// Whether the device's counter holds openings that `apply_counter` has yet to add.
  bool is_counter_ahead() const;

  CounterRecord record_;
  // These four count movements.
  std::uint32_t initial_count_;
  std::uint32_t saved_count_;
  std::uint32_t previous_count_;  ///< Up to `change_time_`.
  std::optional<std::uint32_t> first_read_count_;
  GridTime change_time_;
  bool is_confirmed_ = false;

  std::optional<BreakerReading> reading_;
  GridTime read_time_;
  GridTime earlier_read_time_;  ///< Of the poll before `reading_`.
  GridTime request_time_;       ///< Of `reading_`.
  GridTime response_time_;
  /// Of the newest evidence of the position: a poll by any gateway, or the effect of a trip.
  GridTime observed_time_;
  GridTime stable_since_;
  GridTime movement_time_;
  GridTime load_movement_time_;  ///< When the load last added movements that no poll had shown.
  GridTime reclosing_time_;      ///< When the load last returned, as it does at a reclosing.
  std::optional<GridTime> debounce_start_;
  std::uint32_t unread_reclosing_count_ =
      0;                             ///< Interruptions that began and ended since `reading_`.
  bool has_counter_jumped_ = false;  ///< Faster than a breaker operates, since it was last applied.
  bool has_polling_gap_ = false;     ///< Since the counter was last applied.
  GridTime baseline_time_;           ///< When the counter was last applied.
  std::uint32_t baseline_interruption_count_ = 0;
  bool is_opening_timed_ = false;
  CurrentMonitor current_;
  CycleReconciler cycles_;

  std::optional<PendingCommand> pending_;
  /// When the device acknowledged the first of the recent trips since the breaker last moved.
  std::optional<GridTime> trip_response_time_;
  GridTime trip_request_time_;  ///< Of that write.
  /// Set while the breaker is unobserved only because no sample has shown its load stop by then.
  std::optional<GridTime> interruption_deadline_;
  // From a write until a sample without load.
  Duration min_trip_time_{};
  Duration max_trip_time_ = max_travel_time;
  GridTime unknown_until_sample_;  ///< Delayed samples from before a movement that was read late.
  GridTime close_lockout_end_;
  bool may_repeat_close_ = false;  ///< An unchanged counter will show that the request was lost.
};

}  // namespace zomara
