#pragma once

#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/incident.pb.h"
#include "common/protocol/report.hpp"
#include "common/protocol/table.pb.h"
#include "concentrator/incident/breaker_coverage.hpp"
#include "concentrator/incident/frame_assembler.hpp"
#include "concentrator/incident/movement_list.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Classifies the relays of one concentrator by what a round would do to them.
class ShardRoster {
 public:
  /// `grid` must outlive the roster.
  ShardRoster(const Grid& grid, const SystemOptions& options, std::uint32_t concentrator_index,
              std::uint32_t concentrator_count);

  void add_rows(const std::shared_ptr<const wire::TableSlice>& slice);
  void add_report(GridTime now, const Report& report);

  /// A later report shows that its relay runs and what has opened, but not its present state.
  Duration get_max_report_delay() const;

  /// Frequency leaves no time for a further round, so none counts on a relay that may be late.
  void record_deep_fall(GridTime now);

  /// Whether every relay has a row and some have just reported, so that the load is known.
  bool is_current(GridTime now) const;

  SampleIndex get_last_opening_index() const { return last_opening_index_; }
  const std::vector<NodeId>& get_relays() const { return relay_ids_; }

  /// When the oldest row was planned.
  GridTime get_table_time() const;

  /// The substations that this concentrator does not hear, or has heard again only recently.
  std::vector<wire::SubstationGap> list_gaps(GridTime now) const;
  void add_partner_gap(GridTime now, std::uint32_t sender, const wire::SubstationGap& gap);

  /// The movements that were first read within `listed_opening_count` samples.
  std::vector<Movement> list_movements(GridTime now) const;

  /// When the newest movement that `list_movements` omits was read, or may have been.
  GridTime get_unlisted_time(GridTime now) const;

  /// Expects the relays that `summary.round()` counts to open, and lists the others in `summary`.
  /// `load` has the absent concentrators.
  void apply_round(const wire::ShardLoad& load, wire::IncidentSummary& summary);

  /// `load` has its order and absent concentrators, and gets its other fields.
  void write_load(GridTime now, wire::ShardLoad& load) const;

 private:
  /// With backup trip, a report that lists the feeder's breaker counts as one of its relay.
  struct Relay {
    FeederId feeder{};
    std::uint32_t partner = 0;  ///< Its other concentrator.
    std::uint32_t station = 0;
    std::shared_ptr<const wire::TableSlice> slice;
    const wire::TableRow* row = nullptr;
    GridTime planned_time;             ///< Of `row`.
    std::uint64_t first_order_id = 0;  ///< With its rank, so that most passes read no slice.
    std::uint32_t first_rank = 0;
    float load_mw = 0;      ///< The last tabled value while it was closed.
    float measured_mw = 0;  ///< The last one that was no estimate.
    Readiness readiness = Readiness::unable;
    GridTime report_time = distant_past;
    GridTime arrival_time = distant_past;
    GridTime own_arrival_time = distant_past;  ///< Without the neighbours' reports.
    GridTime ready_time = distant_past;    ///< The first report of an unbroken run as a follower.
    GridTime command_time = distant_past;  ///< The first report of its newest command.
    GridTime round_expiry = distant_past;  ///< Of the newest round that counted it.
    GridTime first_round_expiry = distant_past;  ///< Of the first of the recent ones.
    GridTime contact_time = distant_past;  ///< The arrival of its newest report, however late.
    GridTime first_contact_time = distant_past;  ///< Of its reports as a follower with no long gap.
    /// The expiry of the newest round of any rank that it did not receive, until it is connected.
    GridTime unreceived_expiry = distant_past;
    bool has_missed_round = false;
    // Its last movement is after `previous_index`, and not after `opening_index`.
    SampleIndex previous_index = to_sample_index(distant_past);
    SampleIndex opening_index = to_sample_index(distant_past);
    GridTime movement_arrival_time = distant_past;
    bool is_open = false;
    bool is_undated = false;  ///< Until its own report says when in a gap it opened.

    bool is_follower() const {
      return readiness == Readiness::connected ||
             (readiness == Readiness::ready && !has_missed_round &&
              report_time - unreceived_expiry >= ShedSchedule::incident_count * sample_period);
    }
    /// Whether its reports may only be delayed, by less than `timeout`. It has missed no round.
    bool may_be_late(GridTime now, Duration timeout) const;
    /// How much more than `load_mw` it may carry after `silence`, as a share of that.
    float compute_error_share(Duration silence) const;
    /// Returns 0 if the order does not arm it.
    std::uint32_t find_rank(std::uint64_t order_id) const;
    std::uint32_t read_rank(std::uint64_t order_id) const;
  };

  struct Station {
    SubstationId id{};
    std::uint32_t first_relay = 0;
    std::uint64_t open_breakers = 0;
    GridTime read_time = distant_past;
    GridTime arrival_time = distant_past;
    GridTime return_time = distant_past;       ///< The end of the newest gap.
    GridTime partner_gap_time = distant_past;  ///< When the partner last said that its gap lasts.
    BreakerCoverage coverage;
  };

  void update_readiness(GridTime now, const Report& report, Readiness readiness, Relay& relay);
  void update_substation_readiness(GridTime now, const Report& report, Station& station);
  static void record_contact(GridTime now, Relay& relay);
  bool awaits_date(GridTime now, const Relay& relay) const;
  static bool is_shared(const Relay& relay, const wire::ShardLoad& load);
  bool is_unheard(GridTime now, const Station& station) const;
  float get_load_share(GridTime now, const Station& station) const;
  void read_breakers(GridTime now, Station& station, const Report& report);
  bool may_count_late_relay(GridTime now, const Relay& relay) const;
  bool may_still_open(GridTime now, const Relay& relay) const;

  const Grid* grid_;
  bool has_backup_trip_;
  Duration opening_timeout_;
  Duration sample_delay_;
  Duration network_delay_;
  Duration overdue_time_;
  Duration exclusion_time_;
  std::vector<Relay> relays_;  ///< By substation, in breaker order.
  std::vector<Station> stations_;
  std::vector<NodeId> relay_ids_;
  std::vector<std::uint32_t> relay_indexes_;  ///< By feeder; out of range if served elsewhere.
  double mean_delay_s_ = 0;                   ///< Of the recent reports.
  std::size_t row_count_ = 0;
  std::uint32_t tabled_feeder_count_ = 0;
  std::size_t untabled_relay_count_ = 0;  ///< Added feeders that the leader does not know yet.
  GridTime arrival_time_ = distant_past;
  GridTime first_arrival_time_ = distant_past;  ///< Of an unbroken stream of reports.
  GridTime start_time_ = distant_past;          ///< Of the first reading of any breaker.
  GridTime checked_expiry_ = distant_past;      ///< Of the round whose receipt reports now show.
  bool is_round_received_ = false;  ///< If no relay has received it, it identifies none.
  GridTime deep_fall_start_ = distant_past;
  GridTime deep_fall_end_ = distant_past;
  SampleIndex last_opening_index_ = to_sample_index(distant_past);
};

/// A concentrator repeats a movement for this many samples.
inline constexpr int listed_opening_count = 24;

}  // namespace zomara
