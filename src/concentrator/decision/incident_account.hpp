#pragma once

#include <map>
#include <set>

#include "concentrator/estimation/step_release.hpp"

namespace zomara {

/// From a sample until the openings that it causes have stopped the fall at every bus.
inline constexpr double response_time_s = 0.3;

/// A loss that has outlasted any fault and lowered frequency, and has not been released. Its
/// generation has usually returned.
struct UnreleasedLoss {
  SampleIndex index = 0;
  double mw = 0;  ///< Its largest size.
};

/// The sum of the losses that are less than 10 s apart.
struct IncidentDeficit {
  enum class Phase : std::uint8_t {
    steady,   ///< No loss is known.
    holding,  ///< Each loss may be a fault, or generation that returns.
    shedding
  };

  Phase phase = Phase::steady;
  SampleIndex first_index = 0;
  SampleIndex last_index = 0;     ///< The onset of the newest released loss.
  SampleIndex release_index = 0;  ///< When that loss was released.
  PowerEstimate net;              ///< The released losses, less the surplus that has followed them.
  PowerEstimate read_net;         ///< The same, less no surplus that unread breakers have caused.
  double released_mw = 0;         ///< Without that surplus.
  double held_mw = 0;             ///< Losses that wait for their release.
  double optional_mw = 0;         ///< Imbalance that is shed only as far as frequency needs it.
  double extra_mw = 0;      ///< The cut aims at this much more than `net`, within the tolerance.
  double earlier_mw = 0;    ///< What rotors and governors were supplying before the first loss.
  double returned_mw = 0;   ///< Load that has dropped and come back.
  double recovered_mw = 0;  ///< Generation of the released losses that had come back.
  UnreleasedLoss unreleased;
  bool is_clear = false;              ///< The newest released loss is the first, and near no fault.
  std::optional<std::uint32_t> unit;  ///< If the newest released loss is a trip.
};

/// Decides which of the measured changes of power are to be shed, and when.
class IncidentAccount {
 public:
  explicit IncidentAccount(const SystemOptions& options) : options_(options), schedule_(options) {}

  /// The feeders that have opened may have carried up to `load_error_mw` less than the ledger says.
  IncidentDeficit advance_incident(const DeficitEstimator& estimator, double load_error_mw);

 private:
  using Entry = HeldStep;

  /// The events so far, in the order of their onsets.
  struct Tally {
    IncidentDeficit incident;
    std::vector<Entry> held;
    std::vector<Entry> drops;  ///< Of load, or openings that nobody has read.
    double trip_variance = 0;
    double minor_mw = 0;  ///< The steps since the first loss that may be errors of the balance.
    double step_variance = 0;  ///< Of the released steps.
    double load_error_mw = 0;  ///< What unread steps may still add to `uncut_mw`.
    double uncut_mw = 0;       ///< How much less the opened feeders have carried than tabled.
  };

  static void add_loss(SampleIndex before_index, SampleIndex index, double mw, Tally& tally);
  void add_step(const DeficitEstimator& estimator, std::size_t step_index, Tally& tally) const;
  static void add_minor_step(const DeficitEstimator& estimator, std::size_t step_index, double mw,
                             Tally& tally);
  void move_released_entries(SampleIndex index, Tally& tally) const;
  void update_unreleased_loss(const DeficitEstimator& estimator, const Tally& tally);
  static void add_reread(const Reread& reread, Tally& tally);
  void sum_net_deficit(const DeficitEstimator& estimator, std::size_t step_count,
                       Tally& tally) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  UnreleasedLoss unreleased_;
  SampleIndex first_index_ = 0;  ///< Of the incident before which `earlier_mw_` was measured.
  double earlier_mw_ = 0;
  std::map<SampleIndex, SampleIndex> release_indexes_;  ///< By the first sample of a step.
  std::set<SampleIndex>
      released_trips_;  ///< Doubtful ones. What they leave of a step is not released.
};

/// Whether frequency has fallen so far that no loss can wait for generation to return.
bool is_frequency_urgent(const FleetTrace& trace, const ShedSchedule& schedule,
                         double fall_hz_per_s);

/// Whether frequency is at the edge of the steady band, and not by a forced oscillation.
bool is_frequency_low(const FleetTrace& trace, const ShedSchedule& schedule);

}  // namespace zomara
