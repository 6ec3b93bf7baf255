#pragma once

#include <optional>
#include <variant>

#include "common/core/process_bus.hpp"

namespace zomara {

/// A breaker as the process bus shows it.
struct BreakerStatus {
  BreakerState state;
  bool is_saved = true;  ///< See `Sample::unsaved_counters`.
  bool is_known = true;  ///< See `Sample::unknown_breakers`.

  bool operator==(const BreakerStatus&) const = default;
};

/// Counts a breaker's movements, and knows how many of them no crash can take back.
///
///     Loaded --PositionRead--> Provisional
///     Loaded, Provisional --FleetStateReceived--> Confirmed
class MovementLedger {
 public:
  struct PositionRead {
    bool is_open;
  };
  /// Openings that were each reclosed, or preceded by a closing, between two polls.
  struct CyclesFound {
    std::uint32_t count;
  };
  /// The count was `previous_count` until at least `previous_time`, and a poll has changed it.
  struct MovementPolled {
    std::uint32_t previous_count;
    GridTime previous_time;
    GridTime time;
  };
  /// The load showed a movement at `time`.
  struct MovementMeasured {
    GridTime time;
  };
  struct FleetStateReceived {
    BreakerState state;
    bool is_saved;
  };
  struct CountSaved {
    std::uint32_t count;
  };
  using Event = std::variant<PositionRead, CyclesFound, MovementPolled, MovementMeasured,
                             FleetStateReceived, CountSaved>;

  explicit MovementLedger(std::uint32_t saved_count);

  void apply_event(const Event& event);

  std::uint32_t get_count() const { return count_; }
  bool is_open() const { return count_ % 2 == 1; }
  BreakerState get_state() const;
  /// Returns when the count last changed.
  GridTime get_movement_time() const { return movement_time_; }
  bool is_confirmed() const { return std::holds_alternative<Confirmed>(phase_); }
  /// Whether the count is still the one from the disk, and `fleet_state` shows that to be old.
  bool is_superseded_by(const BreakerState& fleet_state) const;

  /// Whether the breaker was open at `sample_time`.
  bool was_open(GridTime sample_time) const { return get_count_at(sample_time) % 2 == 1; }
  /// Its `is_known` covers the count alone, and not the age of the readings.
  BreakerStatus get_status(GridTime sample_time, GridTime now) const;

 private:
  struct Loaded {
    std::uint32_t initial_count;
  };
  /// The disk may have been old, so only the movements since the first reading are certain.
  struct Provisional {
    std::uint32_t initial_count;
    std::uint32_t first_read_count;
  };
  struct Confirmed {};

  /// Returns the count from the disk, until it is confirmed.
  std::optional<std::uint32_t> find_initial_count() const;
  std::uint32_t get_count_at(GridTime sample_time) const;

  std::variant<Loaded, Provisional, Confirmed> phase_;
  std::uint32_t count_;
  std::uint32_t saved_count_;
  std::uint32_t previous_count_;  ///< Up to `previous_time_`, for samples that arrive late.
  GridTime previous_time_;
  GridTime movement_time_;
};

}  // namespace zomara
