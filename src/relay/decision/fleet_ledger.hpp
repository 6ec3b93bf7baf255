#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/core/options.hpp"
#include "common/core/prefetch.hpp"
#include "relay/decision/fleet_table.hpp"
#include "relay/decision/relay_account.hpp"

namespace zomara {

/// What a status is to one relay, by increasing urgency.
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

/// A concentrator's account of which ranked load is open, may open on a notice, or is replaceable.
class FleetLedger {
 public:
  FleetLedger(std::size_t feeder_count, const std::vector<FeederId>& served_feeders,
              const SystemOptions& options);

  void add_slice(const std::shared_ptr<const wire::TableSlice>& slice);

  void latch_order(GridTime onset);
  /// Takes a peer's order, unless this ledger is complete. Tables omit an order that has ended.
  void adopt_order(std::uint64_t order_id);
  std::uint64_t get_order_id() const { return table_.get_order_id(); }

  /// Discards the scope and the exclusions. Call `latch_order` before, and `begin_census` after.
  void begin_incident(GridTime census_time);

  /// Expects a signal for the sample at `time` from every relay in the scope. One that has not
  /// seen the onset gets `poll_delay` longer, to answer a poll.
  void begin_census(GridTime time, Duration poll_delay);

  GridTime get_onset() const { return onset_; }
  GridTime get_census_time() const { return census_time_; }
  std::size_t get_feeder_count() const { return entries_.size(); }

  /// Records what `signal` says of its sender, and of the breakers of `substation_feeders`.
  void record_signal(FeederId sender, const std::vector<FeederId>& substation_feeders,
                     const wire::IncidentSignal& signal);

  /// The relay said, at the sample `time`, that it hears no status.
  void record_status_timeout(FeederId feeder, GridTime time, Duration lateness);

  const RelayAccount& get_account(FeederId feeder) const {
    return entries_[to_index(feeder)].account;
  }
  RelayAccount& get_account(FeederId feeder) { return entries_[to_index(feeder)].account; }
  const FeederObservation& get_observation(FeederId feeder) const {
    return get_account(feeder).observation;
  }

  /// Classifies every feeder. `cut_rank` is that of the unexpired notice, or 0. Returns whether
  /// load has moved between classes. The functions below give the result of the last call.
  bool classify_feeders(const FleetTimes& times, std::uint32_t cut_rank);

  bool is_in_scope(FeederId feeder) const { return entries_[to_index(feeder)].is_in_scope; }
  RelayStanding get_standing(FeederId feeder) const { return entries_[to_index(feeder)].standing; }

  /// The load through `rank` that has opened since the census or may follow a notice.
  double get_cut_mw(std::uint32_t rank) const { return cut_mw_[rank]; }
  /// The load that opened in this incident before the census.
  double get_earlier_shed_mw() const { return earlier_shed_mw_; }

  /// Whether every feeder has a row that is recent enough to carry the order at the onset.
  bool has_ranking() const { return has_ranking_; }
  /// Whether every feeder's load before the onset is known as well.
  bool is_complete() const { return has_ranking_ && partial_until_ == distant_past; }

  void write_load(const FleetTimes& times, wire::FleetLoad& load) const;

 private:
  enum class LoadClass : std::uint8_t {
    inactive,
    opened,
    following,
    awaited,
    overdue,
    silent_closed,
    silent_unobserved
  };

  struct alignas(64) Entry {
    RelayAccount account;
    RelayStanding standing;
    LoadClass load_class = LoadClass::inactive;
    bool is_in_scope = false;
  };

  /// The running state of one pass over the ranks, from the lowest.
  struct RankPass {
    std::uint32_t cut_rank = 0;
    double candidate_mw = 0;  ///< How much more following load is `Relevance::candidate`.
    double silent_mw = 0;
    bool has_new_silence = false;  ///< A relay under the notice has just lost its lease.
  };

  /// Calls `RelayAccount::request_signal` for every closed feeder in the scope.
  void poll_relays(GridTime time, Duration delay);
  /// The rank at which the scope of a loss that is shed from `first_rank` on ends.
  std::uint32_t find_last_scope_rank(std::uint32_t first_rank) const;
  /// How much longer than usual a relay is awaited.
  Duration get_deadline_extension(const FleetTimes& times) const;
  LoadClass classify_feeder(FeederId feeder, const FleetTimes& times, bool is_covered,
                            Duration extension);
  void add_to_sums(std::uint32_t rank, const Entry& entry, double load_mw, RankPass& pass);
  void update_standing(std::uint32_t rank, Entry& entry, double load_mw, const FleetTimes& times,
                       RankPass& pass) const;
  /// Returns the feeder at `rank`, for a pass in rank order. That order is random in memory, so it
  /// also prefetches the state of a later rank.
  std::optional<FeederId> fetch_ranked_feeder(std::uint32_t rank) const {
    constexpr std::uint32_t prefetch_distance = 12;
    const auto& ranking = table_.get_ranking();
    if (rank + prefetch_distance < ranking.size()) {
      const FeederId later = ranking[rank + prefetch_distance].value_or(FeederId{});
      prefetch_object(entries_[to_index(later)]);
      prefetch_object(table_[later]);
    }
    return ranking[rank];
  }
  bool knows_load_at_onset(FeederId feeder) const;
  void write_openings(const FleetTimes& times, wire::FleetLoad& load) const;

  bool use_silent_allowance_;
  bool use_breaker_positions_;
  FleetTable table_;
  std::vector<Entry> entries_;
  std::vector<GridTime> merged_reading_times_;  ///< By the first feeder of a substation.
  std::vector<double> cut_mw_;                  ///< By rank.
  double earlier_shed_mw_ = 0;
  /// The ranked load through the last overdue or replaceable feeder.
  double silent_extent_mw_ = 0;
  std::uint32_t highest_cut_rank_ = 0;  ///< Of all notices of the incident.
  std::uint32_t last_scope_rank_ = 0;
  GridTime onset_ = distant_past;
  GridTime census_time_ = distant_past;
  GridTime poll_time_ = distant_past;
  GridTime partial_until_ = distant_past;  ///< As in `wire::FleetLoad`.
  bool has_order_ = false;
  bool has_ranking_ = false;
};

}  // namespace zomara
