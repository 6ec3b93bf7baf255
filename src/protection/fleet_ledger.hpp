#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "core/ids.hpp"
#include "core/options.hpp"
#include "protection/timing.hpp"
#include "protocol/incident.pb.h"
#include "protocol/table.pb.h"

namespace zomara {

/// What signals have said of one feeder. Observations merge by time, in any order.
struct FeederObservation {
  GridTime heard = distant_past;   ///< The newest signal from its own relay.
  GridTime read = distant_past;    ///< The newest reading of its breaker by any relay.
  GridTime opened = distant_past;  ///< The first sample that showed its newest opening.
  bool is_following = false;       ///< As of `heard`.
  bool is_opening = false;         ///< As of `heard`.
  bool is_open = false;            ///< As of `read`.
  bool is_replaced = false;        ///< A concentrator counts it as silent.
};

/// What a status is to one relay.
enum class Relevance : std::uint8_t {
  none,       ///< It is open, opening, disarmed or outside the scope.
  reserve,    ///< A cut can reach it.
  candidate,  ///< It is just past the cut, so it decides on a top-up.
  covered,    ///< The notice tells it to open.
};

struct RelayStanding {
  wire::Participation participation = wire::PARTICIPATION_AWAITED;
  Relevance relevance = Relevance::none;

  bool operator==(const RelayStanding&) const = default;
};

/// A concentrator's account of which ranked load is open, would follow a notice, or is silent.
class FleetLedger {
 public:
  FleetLedger(std::size_t feeder_count, const SystemOptions& options);
  FleetLedger(const FleetLedger&) = delete;

  void add_slice(const std::shared_ptr<const wire::TableSlice>& slice);

  /// Fixes the ranks to those of the order in force at `onset`. Loads still follow new tables.
  void latch_order(GridTime onset);
  std::uint64_t get_order_id() const { return order_id_; }

  /// Expects a signal from every relay for the sample at `time`. The first census of an incident
  /// discards earlier exclusions.
  void begin_census(GridTime time, bool is_first);

  /// Expects a signal from every closed feeder that a notice for `rank` covers.
  void expect_followers(GridTime time, std::uint32_t rank);

  void merge_observation(FeederId feeder, const FeederObservation& observation);
  const FeederObservation& get_observation(FeederId feeder) const;

  /// Classifies every feeder as of the sample `as_of`. `cut_rank` is that of the unexpired notice,
  /// or 0. Returns whether load has moved between classes.
  bool classify_feeders(GridTime as_of, std::uint32_t cut_rank);

  bool is_in_scope(FeederId feeder) const { return entries_[to_index(feeder)].is_in_scope; }
  RelayStanding get_standing(FeederId feeder) const;

  /// The load through `rank` that has opened since the census or is known to follow a notice.
  double get_cut_mw(std::uint32_t rank) const;

  /// Whether every feeder's rank, and its load before the onset, are known.
  bool is_complete() const;

  void write_load(GridTime as_of, wire::FleetLoad& load) const;

 private:
  enum class LoadClass : std::uint8_t {
    inactive,
    opened,
    following,
    awaited,
    silent_closed,
    silent_unobserved
  };

  struct Entry {
    std::shared_ptr<const wire::TableSlice> slice;
    const wire::TableRow* row = nullptr;
    GridTime first_planned;              ///< The start of its unbroken sequence of rows.
    double load_mw = 0;                  ///< From the newest table that did not disarm it.
    GridTime armed_time = distant_past;  ///< When that table was planned.
    std::uint32_t rank = 0;              ///< 0 if unknown.
    bool is_blocked = false;
    FeederObservation observation;
    GridTime expected_since = distant_past;  ///< A signal for this sample or a later one is due...
    GridTime deadline = distant_past;        ///< ...by this sample.
    GridTime excluded_until = distant_past;
    bool was_notified = false;  ///< A notice covered it while it was following.
    bool is_in_scope = false;

    LoadClass load_class = LoadClass::inactive;

    bool is_late() const { return observation.heard < expected_since; }
    bool is_opening(GridTime as_of) const {
      return observation.is_opening &&
             as_of - observation.heard <= breaker_confirmation_time + reading_spread;
    }
    void expect_signal(GridTime time, Duration timeout);
  };

  void assign_rank(Entry& entry);
  void extend_scope(GridTime as_of);
  void select_candidates();
  /// Returns how much longer than usual a late relay is awaited.
  Duration update_deadline_extension(GridTime as_of);
  LoadClass get_load_class(const Entry& entry, GridTime as_of, Duration extension,
                           std::uint32_t cut_rank) const;
  void write_openings(GridTime as_of, wire::FleetLoad& load) const;

  bool use_silent_allowance_;
  std::vector<Entry> entries_;
  std::vector<Entry*> ranking_;  ///< By rank; null where no row has that rank.
  std::uint32_t cut_rank_ = 0;
  std::uint32_t highest_cut_rank_ = 0;  ///< Of all notices of the incident.
  std::uint32_t last_candidate_rank_ = 0;
  std::shared_ptr<const wire::TableSlice> newest_slice_;
  std::uint64_t order_id_ = 0;
  GridTime onset_ = distant_past;
  GridTime census_time_ = distant_past;
  /// So many relays decline to follow that they cannot be faulty, and no cut may pass over them.
  bool is_withdrawal_general_ = false;
  std::ptrdiff_t unheard_count_ = 0;
  GridTime reply_time_ = distant_past;  ///< When `unheard_count_` last fell.
  GridTime classified_time_ = distant_past;
};

}  // namespace zomara
