#pragma once

#include <memory>

#include "concentrator/incident/disturbance.hpp"
#include "concentrator/incident/fleet_load.hpp"
#include "concentrator/incident/fleet_trace.hpp"
#include "concentrator/incident/vote_pool.hpp"

namespace zomara {

/// Finds each disturbance of the grid and sizes it: first from the votes, then from the power
/// balance and the units' telemetry.
class DeficitTracker {
 public:
  /// `grid` must outlive the tracker.
  DeficitTracker(const Grid& grid, const SystemOptions& options);

  /// Ignores a model of another grid.
  void set_model(const wire::GridModel& model);
  void set_header(const wire::TableHeader& header);

  /// The other functions need a model and a header.
  bool is_ready() const { return !models_.empty() && header_.orders_size() > 0; }

  void add_vote(BusId bus, const wire::LossVote& vote);
  void add_frame(BusFrame frame);

  /// Call it while any concentrator is disturbed, before `update_sizes`.
  void add_load(SampleIndex now, const FleetLoad& load);

  /// Any concentrator has issued `round`. Its openings are no new disturbance.
  void add_round(const wire::ShedRound& round);

  void update_sizes();

  /// The record of openings has a gap, so no earlier disturbance can be acted on.
  void clear_disturbances();

  const std::deque<Disturbance>& get_disturbances() const { return disturbances_; }
  const FleetTrace& get_trace() const { return trace_; }
  const SwingModel& get_swing_model() const { return *swing_model_; }
  const wire::TableHeader& get_header() const { return header_; }
  double sum_automatic_mw(SampleIndex first) const;

  /// The newest sample at which a breaker has opened, or may.
  SampleIndex get_last_shed_index() const;

 private:
  /// Voltage relief can hide all but this share of a loss.
  static constexpr double min_fall_share = 0.2;

  /// The power balance needs this long before a disturbance, and at least and at most this long
  /// after.
  static constexpr int baseline_count = count_samples(1500ms);
  static constexpr int min_balance_count = count_samples(600ms);
  static constexpr int full_balance_count = count_samples(2600ms);
  static constexpr int max_balance_count = count_samples(4s);
  static constexpr int fit_period_count = count_samples(100ms);

  // No trace gives a size better than the inertia is known, or than load wanders meanwhile.
  static constexpr double min_relative_sigma = 0.035;
  static constexpr double wander_share = 0.0012;

  void rebuild_models();
  void set_trip(std::uint32_t unit, std::optional<SampleIndex> index);
  void confirm_trip(std::uint32_t unit, const UnitStates& previous);
  bool has_dropped(SampleIndex index) const;
  bool has_risen(const Disturbance& disturbance) const;
  void explain_by_votes(Disturbance& disturbance, SampleIndex onset);
  double measure_inertial_mw(const Disturbance& disturbance) const;
  double measure_ambient_mw(const Disturbance& disturbance) const;
  void add_hidden_trip(std::uint32_t unit, const UnitStates& previous);
  void explain_by_angles(Disturbance& disturbance);
  double get_min_explained_mw() const;
  BalanceWindow make_window(std::size_t first_open) const;
  void fit_sizes(std::size_t first_open);

  const Grid* grid_;
  SystemOptions options_;
  ShedSchedule schedule_;
  std::deque<wire::GridModel> models_;  ///< Newest first. Relays change models at different times.
  wire::TableHeader header_;
  UnitStates units_;
  FleetTrace trace_;
  VotePool votes_;
  bool has_new_evidence_ = false;

  // The grid as it was before the disturbances that are not final, less the units known to have
  // tripped.
  std::optional<SwingModel> swing_model_;
  std::vector<bool> is_online_;
  SampleIndex model_index_ = 0;

  std::deque<Disturbance> disturbances_;
  OpeningHistory openings_;
  SampleIndex round_index_ = to_sample_index(distant_past);
  SampleIndex fitted_index_ = 0;
  SampleIndex cleared_index_ = 0;
};

}  // namespace zomara
