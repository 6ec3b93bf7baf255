#pragma once

#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/incident.pb.h"
#include "common/protocol/table.pb.h"
#include "concentrator/facts/breaker_layout.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// What a feeder contributes to a cut.
enum class FeederState : std::uint8_t {
  open,       ///< It has opened automatically in this incident, or fell silent after a command.
  opening,    ///< A relay that is heard has commanded it, or has been sent a round that covers it.
  available,  ///< It opens if a round covers it.
  late,       ///< Its reports have just stopped. It may open if a round covers it.
  pending,    ///< It was late when a round covered it, and its breaker's time has not passed.
  silent,     ///< It follows no round, but its relay may open it on its own estimate.
  stuck       ///< It has ignored a command.
};

struct LedgerEntry {
  FeederId feeder{};
  BusId bus{};
  std::uint32_t rank = 0;
  FeederState state = FeederState::available;
  float load_mw = 0;
  /// How far its load may have moved, either way, since its relay last reported it.
  float change_mw = 0;
  float error_mw = 0;  ///< How much more it may carry, until the balance has shown that.
  std::optional<SampleIndex> opening_index;  ///< While it is open.
  bool is_unread = false;                    ///< No relay that is heard reads its breaker.
  bool is_missing = false;    ///< It has no command, and the newest frame lacks its substation.
  bool was_in_round = false;  ///< A round has counted it since its breaker was last read.
  bool is_overdue = false;    ///< It should have answered a round by now, so no other may cover it.
  bool is_reporting = false;  ///< Its own relay is heard.
  bool is_stopped = false;    ///< Its relay has crashed or paused just now, so it sizes no loss.
  bool is_moving = false;     ///< It is opening, or its opening is still in the phasor filter.
  bool has_acted_alone = false;    ///< Its relay has commanded it, and was not known to follow.
  bool is_recent_opening = false;  ///< That has just happened.

  /// Whether it counts toward the target once a round covers it. Any other may still open.
  bool is_dependable() const {
    return state == FeederState::open ||
           ((state == FeederState::opening || state == FeederState::available) && !is_missing);
  }
};

/// The state of every feeder of the grid, from readings and rounds that arrive in any order.
class ShedLedger {
 public:
  ShedLedger(const Grid& grid, const SystemOptions& options);

  void add_rows(const std::shared_ptr<const wire::TableSlice>& slice);
  void add_reading(GridTime now, const wire::SubstationReading& reading);

  /// Starts loading what `add_reading` reads for `substation`, which may be any value.
  void prefetch_substation(std::size_t substation) const;

  /// Any concentrator has sent `summary`, whose round has not expired. `has_feeder` selects those
  /// of its island, or is empty for the whole grid.
  void add_round(GridTime now, const wire::IncidentSummary& summary,
                 const std::vector<bool>& has_feeder = {});

  /// Summaries have been sent without a gap since `time`, or are not being sent.
  void set_summary_start(std::optional<GridTime> time) { summary_start_ = time; }

  /// The readings of sample `index` have arrived, or are overdue.
  void set_frame_index(SampleIndex index) {
    frame_time_ = to_sample_time(index);
    listing_.key.reset();
  }

  /// Whether every feeder that the leader knows has a row.
  bool has_all_rows() const { return row_count_ > 0 && row_count_ >= tabled_feeder_count_; }

  /// The armed feeders of an order, and the automatic openings since `first_index`, by rank. An
  /// opening that has been reclosed still counts, as an entry of its own with rank 0.
  std::vector<LedgerEntry> list_entries(GridTime now, std::uint64_t order_id,
                                        SampleIndex first_index) const;

  /// The last tabled load while the feeder was closed.
  float get_load_mw(FeederId feeder) const { return loads_mw_[to_index(feeder)]; }

  /// By how much, in all, relays that were heard again, or for the first time, have lowered the
  /// loads of a substation.
  double get_correction_mw(SubstationId id) const {
    return substations_[to_index(id)].correction_mw;
  }

  SampleIndex get_last_opening_index() const { return last_opening_index_; }

 private:
  /// What a feeder's row says for one order. A copy spares each sample the reading of every slice.
  struct OrderRank {
    std::uint64_t order_id = 0;
    std::uint32_t rank = 0;  ///< 0 if the order does not arm the feeder.
  };

  struct alignas(64) FeederRecord {
    // Every reading uses these, which fill one cache line.
    GridTime report_time = distant_past;       ///< The arrival of its own relay's newest report.
    GridTime loaded_time = distant_past;       ///< The same while its breaker was closed.
    GridTime operable_time = distant_past;     ///< The arrival of the newest reading as a follower.
    std::optional<SampleIndex> opening_index;  ///< While it is open.
    /// When a round first passed its rank since its breaker was last read.
    std::optional<SampleIndex> passed_index;
    float load_mw = 0;              ///< Only `set_load` changes it.
    bool is_manual = false;         ///< An operator caused the opening.
    bool has_opened_alone = false;  ///< Its relay was not known to follow a round.
    bool was_late = false;          ///< At the newest round that counted it.
    bool has_load = false;          ///< A reading or a row has given `load_mw`.

    SubstationId substation{};
    BusId bus{};
    mutable OrderRank order_rank;             ///< For the order that was last read.
    GridTime disarmed_time = distant_past;    ///< When `row` was planned, if it is disarmed.
    GridTime command_time = distant_past;     ///< The newest sample that showed it as commanded.
    GridTime switch_time = distant_past;      ///< The same for an operator's order.
    GridTime command_arrival = distant_past;  ///< Of the first reading that showed that command.
    GridTime round_expiry = distant_past;     ///< Of the newest round that counted it.
    GridTime first_expiry = distant_past;     ///< Of the first of its consecutive rounds.
    GridTime correction_time = distant_past;  ///< When a report last replaced `load_mw`.
    GridTime stopped_time = distant_past;     ///< The newest sample with its relay stopped.
    float measured_mw = 0;                    ///< The last tabled load that was no estimate.
    float peak_mw = 0;
    std::shared_ptr<const wire::TableSlice> slice;
    const wire::TableRow* row = nullptr;
  };

  /// An automatic opening whose breaker has been closed again.
  struct ReclosedOpening {
    FeederId feeder{};
    SampleIndex index = 0;
    float load_mw = 0;
  };

  struct SubstationRecord {
    GridTime read_time = distant_past;  ///< The newest sample.
    GridTime arrival_time = distant_past;
    double correction_mw = 0;
  };

  /// The entries with every automatic opening, and with no retry of a stuck breaker. One round
  /// lists them for up to three values of `first_index`, in each island.
  struct Listing {
    /// The time and the order's id. Every change of a record resets it.
    std::optional<std::pair<GridTime, std::uint64_t>> key;
    std::vector<LedgerEntry> entries;
  };

  void update_listing(GridTime now, std::uint64_t order_id) const;
  OrderRank read_rank(const FeederRecord& record, std::uint64_t order_id) const;
  std::uint32_t find_rank(const FeederRecord& record, std::uint64_t order_id) const;
  FeederState classify_closed_feeder(GridTime now, const FeederRecord& record,
                                     const SubstationRecord& substation) const;
  static bool is_relay_stopped(GridTime now, const FeederRecord& record);
  std::optional<SampleIndex> find_opening_index(GridTime now, FeederId feeder) const;
  bool may_retry(GridTime now, const FeederRecord& record, GridTime onset) const;
  LedgerEntry describe_feeder(GridTime now, FeederId feeder, std::uint32_t rank,
                              SampleIndex first_index) const;
  void record_opening(FeederRecord& record, SampleIndex previous_index, SampleIndex index);
  void record_closing(FeederId feeder);
  void set_load(FeederRecord& record, float load_mw);
  void correct_load(FeederRecord& record, float load_mw);
  void record_first_load(FeederRecord& record, float load_mw);
  void record_loads(GridTime now, const wire::SubstationReading& reading);

  BreakerLayout layout_;
  Duration opening_time_;  ///< From a command until a sample shows the opening.
  Duration report_timeout_;
  Duration connection_time_;  ///< From a first summary until every sample shows its receipt.
  std::vector<FeederRecord> feeders_;
  std::vector<float> loads_mw_;  ///< A copy of each `load_mw`, because every frame reads all.
  std::vector<SubstationRecord> substations_;
  std::vector<ReclosedOpening> reclosed_openings_;
  mutable Listing listing_;
  // The sums over the feeders with `has_load`, of their first loads and of their peaks.
  double first_load_mw_ = 0;
  double loaded_peak_mw_ = 0;
  std::size_t row_count_ = 0;
  std::size_t tabled_feeder_count_ = 0;
  std::optional<GridTime> summary_start_;
  GridTime frame_time_ = distant_past;
  SampleIndex last_opening_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
