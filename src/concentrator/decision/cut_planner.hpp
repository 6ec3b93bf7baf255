#pragma once

#include "concentrator/decision/battery_relief.hpp"
#include "concentrator/decision/frequency_need.hpp"
#include "concentrator/decision/rank_selection.hpp"

namespace zomara {

/// Turns the deficit and the ledger into rounds. An under-shed can be corrected and an over-shed
/// cannot, so what may open stays within the tolerance of a lower bound of the deficit.
class CutPlanner {
 public:
  explicit CutPlanner(const SystemOptions& options)
      : options_(options), schedule_(options), account_(options) {}

  /// Call it after each frame.
  void update_incident(const DeficitEstimator& estimator);

  /// Whether a round may be needed soon.
  bool is_disturbed(const DeficitEstimator& estimator) const;

  /// Whether it is shedding a loss from before sample `index`.
  bool has_loss_before(SampleIndex index) const {
    return incident_.phase == IncidentDeficit::Phase::shedding && incident_.first_index < index;
  }

  /// Whether the newest sample has released a loss.
  bool has_new_loss(const DeficitEstimator& estimator) const;

  /// Returns a summary whose round lacks its times, or nothing if no further feeder should open.
  /// `has_feeder` selects those of the island. `batteries` take what they can first.
  std::optional<wire::IncidentSummary> plan_round(GridTime now, const DeficitEstimator& estimator,
                                                  const ShedLedger& ledger,
                                                  const std::vector<bool>& has_feeder,
                                                  BatteryRelief& batteries);

  /// Whether an incident or a top-up still counts its relief.
  bool has_cut() const { return incident_.phase == IncidentDeficit::Phase::shedding || top_up_; }

  /// As of the last `plan_round`.
  const UnreadLoad& get_unread_load() const { return unread_load_; }

 private:
  /// An amount that frequency needs, with what had been shed when it was measured.
  struct TopUp {
    SampleIndex first_index = 0;  ///< From which the ledger counts `total_mw`.
    SampleIndex index = 0;
    double total_mw = 0;
    std::optional<SampleIndex> unseen_onset;  ///< As in `ShedSoFar`.
  };

  /// The highest rank and the first sample of the rounds with a `CutRequest::excluding_rank`.
  struct ExcludingRound {
    std::uint32_t rank = 0;
    SampleIndex index = 0;
  };

  /// Whether the released deficit is still to be shed.
  bool is_deficit_due(const DeficitEstimator& estimator) const;
  /// `shed_mw` has opened or is opening, with the batteries' relief.
  void adjust_batteries(const DeficitEstimator& estimator, double shed_mw,
                        BatteryRelief& batteries);
  CutRequest request_deficit(const DeficitEstimator& estimator,
                             std::span<const LedgerEntry> entries) const;
  void measure_top_up(const DeficitEstimator& estimator, ShedSoFar shed);
  bool has_fresh_top_up(SampleIndex now) const;
  bool request_top_up(SampleIndex now, CutRequest& request) const;

  /// The sample from which openings count toward the present cut.
  SampleIndex get_first_index() const;

  SystemOptions options_;
  ShedSchedule schedule_;
  IncidentAccount account_;
  IncidentDeficit incident_;
  std::optional<TopUp> top_up_;
  std::optional<ExcludingRound> excluding_round_;
  SampleIndex release_index_ = 0;
  SampleIndex evaluated_index_ = 0;
  /// From a sample until its round reaches the relays, if that takes as long as the readings did.
  SampleIndex round_trip_count_ = 0;
  UnreadLoad unread_load_;
  double load_error_mw_ = 0;  ///< How much less the opened feeders may have carried than tabled.
};

}  // namespace zomara
