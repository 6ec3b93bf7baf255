#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/core/trip_voter.hpp"
#include "relay/decision/table_latch.hpp"
#include "relay/decision/trip_control.hpp"

namespace zomara {

struct BackupDecision {
  std::uint32_t breaker_index = 0;
  BackupEvidence evidence{};
  ArmedPosition position;
  TripDecision trip;  ///< `BackupTrip` sets only its command.
};

/// The ranks that a remote decision opens.
struct RankCut {
  std::uint64_t order_id = 0;
  std::uint32_t rank = 0;
  GridTime issue_time;
  GridTime onset;
  /// The relay's own samples could have contradicted the cut. Otherwise a second relay must agree.
  bool is_checked = false;
  /// Selects among the feeders through `rank`, by their positions in the newest and latched tables.
  std::function<bool(FeederId, const ArmedPosition& newest, const ArmedPosition& latched)> selects;
};

/// Trips the other breakers of a relay's substation, by their rows of the relay's own tables.
class BackupTrip {
 public:
  /// It does nothing unless `settings` have `backup_trip` and the adaptive scheme.
  explicit BackupTrip(const ProtectionSettings& settings);

  /// Takes a verified row of the table that was planned at `planned_ns`. It applies once that table
  /// is the relay's own, which may be before or after this call.
  void add_row(std::uint32_t breaker_index, std::int64_t planned_ns, const wire::TableRow& row);

  /// Whether `add_row` has taken that row, or one of a later table.
  bool has_row(std::uint32_t breaker_index, std::int64_t planned_ns) const;

  /// A relay in shadow mode commands no breaker.
  void set_shadow_mode(bool is_shadowed) { is_shadowed_ = is_shadowed; }

  /// Takes the relay's newest table. Only its header and expiry are used.
  void set_table(const RelayTable& table);

  /// `latched` is the table against which the relay counts its amounts. A relay with a sensor alarm
  /// trips no other breaker.
  void handle_sample(Now now, const Sample& sample, const RelayTable& latched,
                     bool has_sensor_alarm);

  void trip_through_rank(Now now, const RankCut& cut, std::vector<BackupDecision>& decisions);

  /// Votes for each feeder that the latched table puts within `amount_mw`, which is from the
  /// relay's own samples. See `BackupEvidence::own_estimate`.
  void trip_within_amount(Now now, GridTime onset, double amount_mw,
                          std::vector<BackupDecision>& decisions) const;

  /// See `ProtectionStatus`. A vote of `trip_within_amount` changes neither mask.
  std::uint64_t get_operable_breakers() const;
  std::uint64_t get_commanded_breakers() const { return commanded_breakers_; }

 private:
  struct Neighbour {
    FeederId feeder{};
    std::int64_t next_planned_ns = 0;
    std::shared_ptr<RelayTable> next;  ///< A row that waits for the relay's own.
    std::shared_ptr<const RelayTable> newest;
    std::shared_ptr<const RelayTable> latched;
    GridTime arming_time;  ///< Of the last sample before its row permitted a backup.
  };

  struct CommandedBreaker {
    std::uint32_t index = 0;
    TripControl control;
  };

  void apply_row(std::uint32_t breaker_index);
  void disarm_expired_rows(MonotonicTime now);
  TripDecision command_trip(GridTime now, std::uint32_t breaker_index, TableVersion version);
  void update_command_masks();

  // The masks keep a quiet sample independent of the size of the substation's rows.
  std::uint64_t armed_breakers_ = 0;
  std::uint64_t closed_breakers_ = 0;  ///< Read as closed in the newest sample.
  std::uint64_t commanded_breakers_ = 0;
  std::uint64_t held_breakers_ = 0;  ///< Commanded too recently for another trip.
  bool has_sensor_alarm_ = false;
  bool is_shadowed_ = false;
  bool is_latch_current_ = true;
  MonotonicTime earliest_expiry_ = MonotonicTime::max();
  GridTime sample_time_;
  std::vector<BreakerState> breakers_;
  std::vector<CommandedBreaker> commanded_;
  std::shared_ptr<const wire::TableHeader> header_;
  std::shared_ptr<const wire::TableHeader> latched_header_;
  MonotonicTime expiry_;
  std::vector<Neighbour> neighbours_;  ///< By breaker index. The relay's own entry stays empty.
  ProtectionSettings settings_;
};

}  // namespace zomara
