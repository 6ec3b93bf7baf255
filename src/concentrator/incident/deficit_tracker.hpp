#pragma once

#include <memory>

#include "concentrator/estimation/fleet_trace.hpp"
#include "concentrator/incident/balance_filter.hpp"
#include "concentrator/incident/disturbance.hpp"
#include "concentrator/incident/fleet_load.hpp"
#include "concentrator/incident/loss_locator.hpp"
#include "concentrator/incident/unit_breakers.hpp"
#include "concentrator/incident/vote_pool.hpp"
#include "model/bound/unmetered_generation.hpp"

namespace zomara {

/// A lower bound of the load that would have to open for frequency to settle at nominal.
struct Imbalance {
  double total_mw = 0;
  double inertial_mw = 0;  ///< The part that neither governors nor relief of load cover yet.
  double fall_mw = 0;      ///< The inertia times the fall, before openings are subtracted.
};

/// Finds each disturbance of the grid, locates it by the line flows, and sizes it by the power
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
  void add_meter_reading(UnitId unit, const wire::MeterReading& reading);
  void add_frame(BusFrame frame);

  /// Call it while any concentrator is disturbed, before `update_sizes`.
  void add_load(SampleIndex now, const FleetLoad& load);

  /// Any concentrator has issued `round`. Its openings are no new disturbance.
  void add_round(const wire::ShedRound& round);

  void update_sizes();

  /// The record of openings has a gap, so no earlier disturbance can be acted on.
  void clear_disturbances();

  const std::deque<Disturbance>& get_disturbances() const { return disturbances_; }
  SampleIndex get_newest_index() const { return trace_.get_means().get_newest_index(); }
  const FleetTrace& get_trace() const { return trace_; }
  const SwingModel& get_swing_model() const { return *swing_model_; }
  const wire::TableHeader& get_header() const { return header_; }
  double sum_automatic_mw(SampleIndex first) const;

  /// The load that operators have opened within `opening_retention`.
  double sum_manual_mw() const;

  /// The largest step of the last 20 s, even if it has been cleared.
  double find_largest_step_mw() const;

  /// The smallest step that matters. On a small grid that is less than load switching.
  double get_resolution_mw() const {
    return std::min(ShedSchedule::min_loss_mw, swing_model_->get_load_mw() / 100);
  }

  /// The highest rank of a recent round.
  std::uint32_t get_covered_rank() const {
    return get_newest_index() - round_index_ < ShedSchedule::incident_count ? covered_rank_.second
                                                                            : 0;
  }

  /// Whether frequency is at the edge of the steady band, and not by a forced oscillation.
  bool is_frequency_low() const;

  /// The generation that can explain `disturbance`, and its exposure to a fault. It has no size.
  StepEvidence describe_step(const Disturbance& disturbance) const;

  /// Whether the newest samples may be in a fault that draws real power, or just after one.
  bool is_near_resistive_fault() const;

  /// What is left at `index` of the swings that faults have started. A later fault counts wholly.
  double measure_fault_swing_mva(SampleIndex index) const;

  /// The newest sample at which a breaker has opened, or may.
  SampleIndex get_last_shed_index() const;

  /// From the fall of frequency over about `sample_count` samples. It needs no onset, and allows
  /// for the openings in that time.
  Imbalance measure_imbalance(int sample_count) const;

  /// The deficit, with what has been shed since `onset`, from the course of frequency since the
  /// newest disturbance. It uses no size and no model of a rotor. Returns nothing until enough
  /// samples are clear of jumps and openings.
  std::optional<PowerEstimate> measure_deficit(SampleIndex onset) const;

  /// How far the mean voltage has fallen since the jumps of `disturbance` ended.
  double measure_voltage_decline_pu(const Disturbance& disturbance) const;

  /// The last sample at which a cut-off relay may open for `disturbance`.
  SampleIndex get_cut_off_deadline(const Disturbance& disturbance) const;

 private:
  /// The power balance uses this long before a disturbance, and this long after it with and without
  /// later telemetry.
  static constexpr int baseline_count = count_samples(1s);
  static constexpr int full_balance_count = count_samples(2600ms);
  static constexpr int max_balance_count = count_samples(4500ms);

  /// The noise of one sample's balance, as a share of the load.
  static constexpr double noise_share = 0.001;

  void rebuild_models();
  void update_weights();
  bool is_online(std::size_t unit, SampleIndex index) const {
    return swing_model_->is_online(unit, index);
  }
  double get_load_mw() const {
    return swing_model_->get_load_mw() - sum_automatic_mw(model_index_);
  }
  void set_trip(std::uint32_t unit, std::optional<SampleIndex> index);
  void add_started_unit(std::uint32_t unit);
  void add_unseen_trip(std::uint32_t unit, const PowerEstimate& output, SampleIndex first);
  void add_trip_in_gap(std::uint32_t unit, const PowerEstimate& output, SampleIndex first);
  void confirm_trip(std::uint32_t unit, const UnitStates& previous);
  bool has_opening_near(SampleIndex index) const;
  double measure_activity_mw(SampleIndex index) const;
  bool has_hidden_jump() const;
  bool is_shedding() const;
  bool has_fault_cleared() const;
  bool has_step_after_jumps() const;
  bool is_swing(const Disturbance& disturbance) const;
  void add_jump(SampleIndex earliest_index);
  void restart_after_jumps(Disturbance& disturbance);

  bool track_outage(SampleIndex earliest_index);
  bool has_changed_since(SampleIndex before) const;
  void add_outage(SampleIndex first, SampleIndex last);
  void confirm_deferred_trips();

  void restart_playback(const Disturbance& disturbance);
  void set_location(Disturbance& disturbance, std::optional<Location> location);
  LocatorInputs make_locator_inputs(const Disturbance& disturbance) const;
  std::optional<Location> locate_further_trips(const Disturbance& newest) const;
  void locate_disturbance(Disturbance& disturbance);
  double measure_slip_mw_s(SampleIndex index) const;
  bool has_steady_baseline(const Disturbance& disturbance) const;
  bool is_voltage_declining(const Disturbance& disturbance) const;
  std::optional<std::size_t> find_fault_bus(const Disturbance& disturbance) const;
  bool is_fault_uncleared(const Disturbance& disturbance) const;
  bool is_in_fault(const Disturbance& disturbance) const;
  bool is_power_step(const Disturbance& disturbance) const;

  bool has_second_signal(const Disturbance& disturbance, std::uint32_t unit) const;
  double measure_fall_after_jumps_mw(const Disturbance& disturbance) const;
  bool exceeds_generation(const Disturbance& disturbance) const;
  void record_fault(Disturbance& disturbance);
  bool confirm_step(Disturbance& disturbance) const;

  BalanceRow make_row(SampleIndex first, SampleIndex index, double load_mw) const;
  std::vector<BalanceRow> make_rows(SampleIndex first) const;
  void use_bus_frequency(SampleIndex index, double size_mw, BalanceRow& row) const;
  void add_errors(const Disturbance& disturbance, double size_mw, SampleIndex first,
                  std::vector<BalanceRow>& rows) const;
  bool is_settled(SampleIndex index) const;
  double measure_fall_mw(const Disturbance& disturbance, SampleIndex first,
                         std::span<const BalanceRow> rows) const;

  bool has_telemetry_after(const Disturbance& disturbance) const {
    return to_sample_index(units_.get_earliest_time()) > disturbance.last_index;
  }
  void fit_sizes(std::size_t first_open);
  void add_merged_loss(Disturbance& trip) const;
  double limit_by_fall_mw(const Disturbance& disturbance, double confirmed_mw,
                          double fall_mw) const;
  void set_size(Disturbance& disturbance, const StepEstimate& estimate, double ambient_mw,
                std::optional<double> fall_mw);

  const Grid* grid_;
  SystemOptions options_;
  ShedSchedule schedule_;
  std::deque<wire::GridModel> models_;  ///< Newest first. Relays change models at different times.
  wire::TableHeader header_;
  UnitStates units_;
  UnmeteredGeneration unmetered_;
  FleetTrace trace_;
  GridPlayback playback_;
  VotePool votes_;
  UnitBreakers breakers_;
  bool has_new_evidence_ = false;

  // The grid as it was before the disturbances that are not final, less the units known to have
  // tripped.
  std::optional<SwingModel> swing_model_;

  SampleIndex model_index_ = 0;
  std::pair<std::uint64_t, std::vector<bool>> weights_key_;  ///< The model and the running units.

  std::deque<Disturbance> disturbances_;
  OpeningHistory openings_;
  SampleIndex round_index_ = to_sample_index(distant_past);
  std::pair<std::uint64_t, std::uint32_t> covered_rank_;  ///< With its order.
  SampleIndex fitted_index_ = 0;
  /// The first and last sample of the newest outage, until it is a disturbance or proves quiet.
  std::optional<std::pair<SampleIndex, SampleIndex>> outage_;
  /// Trips that telemetry has shown during an outage, each with the states before it.
  std::vector<std::pair<std::uint32_t, UnitStates>> deferred_trips_;
  SampleIndex cleared_index_ = 0;
  std::pair<SampleIndex, double> cleared_step_;  ///< The largest before that, in MW.
};

}  // namespace zomara
