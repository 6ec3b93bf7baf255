#pragma once

#include <map>

#include "concentrator/estimation/bus_residuals.hpp"
#include "concentrator/estimation/power_step.hpp"
#include "concentrator/estimation/step_filter.hpp"

namespace zomara {

/// What openings may change at one sample, with no relay measuring it.
struct UnreadLoad {
  double drift_mw = 0;  ///< The standard deviation of that change.
  /// By bus: the load that may open with no relay reading its breaker.
  std::map<std::size_t, double> bus_mw;
};

/// The prior of a step's size, unless the unmetered generation is larger.
inline constexpr double unbounded_jump_mw = 1e3;

/// Line losses are computed again once a source's size has changed by this share.
inline constexpr double source_change_share = 0.1;

/// Fits the sizes of steps to the recorded balance: units, less feeders, less line losses.
class BalanceFitter {
 public:
  /// The fit covers the steps from `first_step` on.
  struct Result {
    LevelFit fit;
    std::size_t first_step = 0;
    std::vector<double> prior_sigmas_mw;  ///< By jump.
    /// By jump: the fall of the nameplate line losses at a step with a bus and no trip, or 0.
    std::vector<double> loss_falls_mw;
  };

  void set_unread_load(SampleIndex index, const UnreadLoad& load);

  /// `context.history` is not empty.
  Result fit_steps(const BalanceContext& context, const std::deque<PowerStep>& steps);

  /// Tests whether the newest fit has an oscillation. If one explains its gradual steps, returns
  /// its first sample.
  std::optional<SampleIndex> update_oscillation(const BalanceContext& context,
                                                const std::deque<PowerStep>& steps);

  bool has_oscillation() const { return oscillation_.has_value(); }

 private:
  /// The input of the newest fit.
  struct Problem {
    SampleIndex first_index = 0;
    std::size_t first_step = 0;
    std::vector<BalanceEquation> equations;
    std::vector<LevelJump> jumps;
  };

  /// An unmetered injection from sample `first` to before `end`, which drives line losses.
  struct Source {
    Eigen::Index bus = 0;
    double mw = 0;
    SampleIndex first = 0;
    SampleIndex end = 0;

    bool operator==(const Source&) const = default;
  };

  struct CachedEquation {
    SampleIndex index = 0;
    double losses_mw = 0;
    BalanceEquation equation;
  };

  /// Everything that consecutive equations depend on, beside the samples themselves.
  struct Hypothesis {
    SampleIndex first_index = 0;
    SampleIndex earliest_index = 0;  ///< Of the samples that they read.
    std::uint64_t network_revision = 0;
    std::vector<Source> sources;
    UnitSources::Assumptions units;

    bool operator==(const Hypothesis&) const = default;
  };

  struct EquationSeries {
    std::optional<Hypothesis> hypothesis;  ///< Empty if it has changed since the first equation.
    std::deque<CachedEquation> equations;
    Eigen::VectorXd first_angles_rad;  ///< At the first equation, as is the next.
    double unplaced_mw = 0;            ///< Unmetered generation that `sources_` lacks.
  };

  static bool are_similar(std::span<const Source> sources, std::span<const Source> earlier,
                          double tolerance_mw);
  void replace_series(Hypothesis hypothesis, double tolerance_mw);
  bool update_sources(const std::deque<PowerStep>& steps, std::size_t first_step, double max_mw,
                      double tolerance_mw);
  void extend_series(const BalanceContext& context, SampleIndex first_index);
  BalanceEquation build_equation(const BalanceContext& context, const BalanceSample& sample,
                                 double surplus_mw, const LineNetwork::Flow& flow) const;

  Problem problem_;
  std::optional<Oscillation> oscillation_;
  std::vector<Source> sources_;
  EquationSeries series_;
  /// Each sample tests nearly the same sets of trips, and then adds one equation to each.
  std::deque<EquationSeries> earlier_series_;
  std::size_t step_count_ = 0;  ///< Of those that were not final at the last fit.
  std::uint64_t unit_revision_ = 0;
  std::deque<std::pair<SampleIndex, double>> unread_drifts_mw_;  ///< By sample.
  std::map<std::size_t, double> unread_shares_;  ///< By bus, of the newest unread breakers.
};

}  // namespace zomara
