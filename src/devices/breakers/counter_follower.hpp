#pragma once

#include "devices/breakers/breaker_evidence.hpp"
#include "devices/breakers/counter_record.hpp"

namespace zomara {

/// Compares a device's own operation counter with the movements that were read, and so finds the
/// openings that were reclosed between two polls.
///
/// A poll that follows a gap, or whose counter rose faster than a breaker operates, worsens the
/// `Continuity`. Once the reading has settled, the step is classified and the continuity restored.
class CounterFollower {
 public:
  struct Result {
    std::uint32_t missed_opening_count = 0;
    bool was_ahead = false;  ///< The counter held openings that no poll had shown.
    /// The counter rose by 1 to its value from before a reset. That is a preset, or a crew's
    /// closing onto a fault.
    bool is_step_ambiguous = false;
  };

  explicit CounterFollower(const CounterRecord& saved);

  /// Discards a baseline that was read from another register than `counter_id`, which is not 0.
  void set_counter_id(std::uint32_t counter_id);
  /// Whether it started with no baseline, and the leader has yet to answer. One that it has taken
  /// meanwhile would omit the openings since the leader's.
  bool needs_leader_baseline() const { return counter_id_ != 0 && needs_leader_baseline_; }
  /// Takes the leader's answer: another gateway's `baseline` of the register `counter_id`, or 0.
  void inherit_baseline(std::uint32_t counter_id, const CounterBaseline& baseline);

  /// `evidence` has the position of `poll`, and the previous poll as its newest.
  Result apply_poll(const Poll& poll, const BreakerEvidence& evidence);

  bool has_baseline() const { return baseline_.has_value(); }
  /// Whether `counter` has counted exactly the openings from the baseline to `operation_count`.
  bool matches_count(std::uint16_t counter, std::uint32_t operation_count) const;
  /// Whether the newest poll's counter holds openings that have yet to be added.
  bool is_ahead(const BreakerEvidence& evidence) const;
  /// Whether the polls have had a gap since the counter was last compared.
  bool has_polling_gap() const {
    return continuity_ == Continuity::gap || continuity_ == Continuity::gap_and_jump;
  }
  void write_record(CounterRecord& record) const;

 private:
  enum class Continuity : std::uint8_t { continuous, gap, jump, gap_and_jump };
  enum class Step : std::uint8_t {
    first,     ///< There is no baseline.
    counted,   ///< The counter agrees with the movements, lags them, or adds openings.
    restored,  ///< It has returned to its value from before a reset.
    replaced,  ///< It was reset, preset or replaced.
    missed,    ///< It did not count an opening.
    spurious,  ///< It rose while load flowed.
  };

  void update_continuity(const Poll& poll, const PollHistory& polls);
  bool is_settled(GridTime now, const BreakerEvidence& evidence) const;
  Step classify_step(GridTime now, std::uint16_t counter, const BreakerEvidence& evidence) const;
  Result apply_step(GridTime now, std::uint16_t counter, const BreakerEvidence& evidence);

  std::uint32_t counter_id_;
  std::optional<CounterBaseline> baseline_;
  std::optional<CounterBaseline> previous_baseline_;
  bool needs_leader_baseline_;
  GridTime baseline_time_;
  std::uint32_t baseline_interruption_count_ = 0;
  Continuity continuity_ = Continuity::continuous;
  GridTime stable_since_;  ///< When the reading last changed.
};

}  // namespace zomara
