#pragma once

#include "concentrator/estimation/balance_fitter.hpp"
#include "concentrator/estimation/balance_recorder.hpp"
#include "concentrator/estimation/trip_score.hpp"
#include "concentrator/estimation/zone_fit.hpp"

namespace zomara {

/// Finds what has changed the grid's power balance: the units that have tripped, and the steps of
/// power that no unit and no feeder explains. It decides nothing.
class DeficitEstimator {
 public:
  /// `grid` must outlive the estimator.
  DeficitEstimator(const Grid& grid, const SystemOptions& options);

  void set_model(const wire::GridModel& model);
  void set_header(const wire::TableHeader& header);

  /// The other functions need a model and a header.
  bool is_ready() const { return swing_model_.has_value(); }

  void add_frame(GridFrame frame);

  /// Starts with `frames`, in which nothing is detected, and with what `parent` knows of the units
  /// of this island. `parent` has had the same frames of a grid that was split or has rejoined.
  void continue_from(const DeficitEstimator& parent, std::vector<GridFrame> frames);

  /// The island began with `step`, whose size includes every earlier event. It needs its
  /// `first_index`, `size`, `supply_mw` and `extra_mw`, and the estimator needs a sample.
  void add_split(PowerStep step);

  /// Whether the island was found at most `count` samples before `index`.
  bool follows_split(SampleIndex index, int count) const;

  /// Whether a fresh table lets the unit be commanded.
  bool is_unit_armed(std::size_t unit) const;

  /// The unit still runs, whatever the flows or its meter have shown.
  void refute_trip(std::uint32_t unit);

  /// The recent step that a jump of the unit's meter explains, if any. The meter is rejected once
  /// that has lasted for a few samples.
  const PowerStep* find_false_jump(std::size_t unit) const;

  /// The sum of the steps that ended at most a fault's duration before sample `index`, or later.
  PowerEstimate sum_recent_steps(SampleIndex index) const;

  BalanceContext get_context() const { return recorder_.get_context(); }
  bool has_samples() const { return !recorder_.get_history().empty(); }

  /// `load` applies to the next sample.
  void set_unread_load(const UnreadLoad& load);

  const std::deque<Reread>& get_rereads() const { return rereads_; }
  const std::deque<PowerStep>& get_steps() const { return steps_; }
  const std::deque<TrippedUnit>& get_trips() const { return trips_; }

  /// The sum of the steps from `first` to before `end`, whose errors partly cancel.
  PowerEstimate sum_steps(std::size_t first, std::size_t end) const;

  /// The load that would have to open for frequency to settle at nominal, by the swing equation
  /// over the newest `count` samples.
  double measure_imbalance_mw(int count) const;

  /// The median of the five samples until `last`, which outlasts a jump of phase.
  double measure_deviation_hz(SampleIndex last) const;

  /// Whether frequency has fallen as a loss of `mw` after sample `before_index` makes it.
  bool has_frequency_fallen(SampleIndex before_index, double mw) const {
    return has_frequency_fallen(before_index, mw, get_newest_index());
  }

  /// The same, as of sample `last`.
  bool has_frequency_fallen(SampleIndex before_index, double mw, SampleIndex last) const;

  /// Whether the rotors, the governors and the load's relief are supplying most of `mw`.
  bool has_imbalance(double mw) const;

  /// Whether it still falls as such a loss makes it.
  bool is_frequency_falling(double mw) const;

  /// Whether some bus's voltage is low and slides further, with no jump.
  bool is_voltage_collapsing() const;

  /// Whether some voltage is still further below its value before `step` than a loss leaves it.
  bool is_voltage_recovering(const PowerStep& step) const;

  /// Whether the playback follows a forced oscillation.
  bool has_oscillation() const { return fitter_.has_oscillation(); }

  bool is_in_fault() const {
    return !steps_.empty() && steps_.back().kind == PowerStep::Kind::fault;
  }

  /// The smallest power that matters. On a small grid that is less than load switching.
  double get_resolution_mw() const;

  SampleIndex get_newest_index() const { return get_trace().get_means().get_newest_index(); }
  const FleetTrace& get_trace() const { return recorder_.get_trace(); }
  const SwingModel& get_swing_model() const { return *swing_model_; }
  const wire::TableHeader& get_header() const { return header_; }

 private:
  /// The flows are read over this many samples after a jump. Later, swings dominate them.
  static constexpr int location_count = 6;

  /// Each candidate for a trip costs about two fits of the balance for each sample.
  static constexpr std::size_t max_candidate_count = 12;

  /// A meter has shown its unit's breaker open since sample `index`.
  struct TripClaim {
    std::uint32_t unit = 0;
    SampleIndex index = 0;
  };

  enum class ClaimResult : std::uint8_t { open, confirmed, refuted };

  /// How the grid covers an imbalance.
  struct Response {
    double inertial_mw = 0;
    double governor_mw = 0;
    double relief_mw = 0;  ///< Load that voltage and frequency have removed.
  };

  Response measure_response(SampleIndex last, int count) const;
  void update_models();
  void fit_steps();
  bool update_sizes();
  void begin_step(PowerStep::Kind kind, SampleIndex first_index);
  std::optional<SampleIndex> detect_step() const;
  void classify_step(PowerStep& step);
  bool measure_resistance();
  double measure_abruptness_mw(SampleIndex index) const;
  bool has_hidden_jump() const;
  bool is_gradual(const PowerStep& step) const;
  void review_oscillation();
  double sum_moved_mw(const PowerStep& step) const;
  void locate_step(PowerStep& step, const BusResiduals& residuals) const;

  bool is_fault(const PowerStep& step, const BusResiduals& residuals) const;
  bool detect_sag(PowerStep& step, const BusResiduals& residuals);
  bool merge_reversed_steps();
  void begin_fault();
  void track_fault(PowerStep& step);
  void replay_fault();
  void merge_unresolved_steps();
  void refute_steps();

  PowerEstimate predict_output(const UnitStates& states, std::uint32_t unit,
                               const BalanceSample& sample) const;
  void add_trip(const UnitStates& states, std::uint32_t unit, SampleIndex index,
                SampleIndex before_index, bool is_inferred);
  void find_candidates_by_size(PowerStep& step) const;
  void correct_outputs(PowerStep& step, double prior_sigma_mw);
  bool erase_inferred_trips(SampleIndex index);
  void remove_inferred_trips(SampleIndex index);
  void apply_unit_status(const UnitStates& previous_states);
  void add_scanned_trips(const UnitStates& previous_states);

  SampleIndex find_trip_index(std::uint32_t unit) const;
  void reject_false_jumps();
  void check_claims();
  PowerEstimate measure_claimed_loss(const TripClaim& claim, double output_mw) const;
  bool are_flows_hidden(const TripClaim& claim) const;
  ClaimResult test_claim(const TripClaim& claim) const;
  ClaimResult test_claimed_flow(const TripClaim& claim, const BalanceSample& before) const;

  bool extend_trip_step(SampleIndex onset);
  void shorten_trip_step(PowerStep& step);
  void find_candidates(PowerStep& step, const BusResiduals& residuals);
  SampleIndex find_flow_end(const PowerStep& step) const;
  void assume_trips(PowerStep& step, unsigned mask);
  TripScore score_trips(const PowerStep& step, const ZoneFit& zone_fit) const;
  TripCircumstances describe_trip(const PowerStep& step, std::uint32_t unit, double output_mw,
                                  const ZoneFit& zone_fit) const;
  void infer_trips(PowerStep& step);
  void review_trips();

  const Grid* grid_;
  SystemOptions options_;
  ShedSchedule schedule_;
  std::optional<wire::GridModel> model_;
  wire::TableHeader header_;
  UnitStates states_;
  std::optional<SwingModel> swing_model_;  ///< As before the recent events, less the trips.
  BalanceRecorder recorder_;
  BalanceFitter fitter_;
  BalanceFitter::Result result_;
  std::deque<PowerStep> steps_;
  std::deque<TrippedUnit> trips_;
  std::deque<Reread> rereads_;
  std::vector<TripClaim> claims_;
  SampleIndex gap_end_index_ = 0;   ///< The first sample after the newest gap.
  SampleIndex clearing_index_ = 0;  ///< When the newest fault's clearing was noticed.
  bool may_open_unread_ = false;
};

}  // namespace zomara
