#pragma once

#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/incident.pb.h"
#include "common/protocol/table.pb.h"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// What a feeder contributes to a cut.
enum class FeederState : std::uint8_t {
  open,       ///< It has opened automatically in this incident.
  opening,    ///< A relay that is heard has commanded it, or has been sent a round that covers it.
  available,  ///< It opens if a round covers it.
  late,       ///< Its reports have just stopped. It may open if a round covers it.
  pending,    ///< It was late when a round covered it, and its breaker's time has not passed.
  silent,     ///< It follows no round, but its relay may open it on its own estimate.
  stuck       ///< It has ignored a command.
};

struct LedgerEntry {
  FeederId feeder{};
  std::uint32_t rank = 0;
  FeederState state = FeederState::available;
  float load_mw = 0;
  float error_mw = 0;         ///< How much more it may carry, because its load is not reported.
  bool is_unread = false;     ///< No relay that is heard reads its breaker.
  bool was_in_round = false;  ///< A round has counted it since its breaker was last read.
  bool is_recent_opening = false;  ///< Its relay has just opened it, with no round.
};

/// The state of every feeder of the grid, from readings and rounds that arrive in any order.
class ShedLedger {
 public:
  /// `grid` must outlive the ledger.
  ShedLedger(const Grid& grid, const SystemOptions& options);

  void add_rows(const std::shared_ptr<const wire::TableSlice>& slice);
  void add_reading(GridTime now, const wire::SubstationReading& reading);

  /// Any concentrator has sent `summary`, whose round has not expired.
  void add_round(GridTime now, const wire::IncidentSummary& summary);

  /// Summaries have been sent without a gap since `time`, or are not being sent.
  void set_summary_start(std::optional<GridTime> time) { summary_start_ = time; }

  /// Whether every feeder that the leader knows has a row.
  bool has_all_rows() const { return row_count_ > 0 && row_count_ >= tabled_feeder_count_; }

  /// The armed feeders of an order, and those that have opened since `first_index`, by rank.
  std::vector<LedgerEntry> list_entries(GridTime now, std::uint64_t order_id,
                                        SampleIndex first_index) const;

  /// The last tabled load while the feeder was closed.
  float get_load_mw(FeederId feeder) const { return feeders_[to_index(feeder)].load_mw; }
  SampleIndex get_last_opening_index() const { return last_opening_index_; }

 private:
  struct FeederRecord {
    std::shared_ptr<const wire::TableSlice> slice;
    const wire::TableRow* row = nullptr;
    float load_mw = 0;
    float measured_mw = 0;                     ///< The last tabled load that was no estimate.
    GridTime report_time = distant_past;       ///< The arrival of its own relay's newest report.
    GridTime operable_time = distant_past;     ///< The arrival of the newest reading as a follower.
    GridTime command_time = distant_past;      ///< The newest sample that showed it as commanded.
    GridTime switch_time = distant_past;       ///< The same for an operator's order.
    GridTime round_expiry = distant_past;      ///< Of the newest round that counted it.
    bool was_late = false;                     ///< At that round.
    std::optional<SampleIndex> opening_index;  ///< While it is open.
    bool is_manual = false;                    ///< An operator caused that opening.
  };

  struct SubstationRecord {
    GridTime read_time = distant_past;  ///< The newest sample.
    GridTime arrival_time = distant_past;
  };

  std::uint32_t find_rank(const FeederRecord& record, std::uint64_t order_id) const;
  FeederState classify_closed_feeder(GridTime now, const FeederRecord& record,
                                     const SubstationRecord& substation) const;
  void set_position(FeederRecord& record, bool is_open, SampleIndex previous_index,
                    SampleIndex index);

  const Grid* grid_;
  Duration opening_time_;  ///< From a command until a sample shows the opening.
  Duration report_timeout_;
  Duration connection_time_;  ///< From a first summary until every sample shows its receipt.
  std::vector<FeederRecord> feeders_;
  std::vector<SubstationRecord> substations_;
  std::size_t row_count_ = 0;
  std::size_t tabled_feeder_count_ = 0;
  std::optional<GridTime> summary_start_;
  SampleIndex last_opening_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
