#pragma once

#include <deque>

#include "relay/estimation/trial_draws.hpp"

namespace zomara {

/// Counts over the confirmed estimates of one trial, until 1.5 s after its last loss.
struct TrialResult {
  static constexpr double tail_probability = 1e-3;

  int estimate_count = 0;
  int high_total_count = 0;    ///< The lower bound of the total is above the truth.
  int low_total_count = 0;     ///< Its upper bound is below the truth.
  int high_missing_count = 0;  ///< The lower bound of the missing MW is above the truth.
  /// The largest excess of a lower bound, over the 4% or 1 MW that the shed policy can absorb.
  double excess_ratio = 0;
  int unconfirmed_count = 0;  ///< Relays with no gap that end with no confirmed loss.
  double lost_mw = 0;
  double shed_mw = 0;
  /// From the last loss until a quarter of the relays bound the total at 85% of the truth.
  double decision_time_s = std::numeric_limits<double>::infinity();

  double get_band_mw() const { return std::max(0.1 * lost_mw, 3.0); }
  bool is_harmful() const { return excess_ratio > 1; }
  bool is_over_shed() const { return shed_mw > lost_mw + get_band_mw(); }
  bool is_under_shed() const { return lost_mw >= 10 && shed_mw < lost_mw - get_band_mw(); }
};

/// A closed loop of the plant and 20 estimators, in which the highest bound sets the cut and 5% of
/// the breakers are stuck. With an odd seed, every other estimator is told what has opened,
/// and the fleet's step.
class CalibrationTrial {
 public:
  using Observer = std::function<void(double time_s, std::size_t estimator_index,
                                      const DeficitEstimate&, const TrialResult&)>;

  CalibrationTrial(TrialDraw draw, const SystemOptions& options)
      : draw_(std::move(draw)), fixture_(draw_.settings, options), options_(options) {
    for (const auto& [time_s, event] : draw_.events) {
      fixture_.schedule_event(time_s, event);
    }
    BreakerStuck stuck;
    for (std::size_t feeder = draw_.settings.seed % 20; feeder < fixture_.grid.feeders.size();
         feeder += 20) {
      stuck.feeders.push_back(to_id<FeederId>(feeder));
    }
    fixture_.schedule_event(0, stuck);
    fixture_.uninformed_count = draw_.uninformed_count;
    fixture_.is_paused = [this](std::size_t index, GridTime) {
      return get_time_s() >= draw_.gaps_s[index].first && get_time_s() < draw_.gaps_s[index].second;
    };
  }

  TrialResult run_trial(const Observer& observe = {}) {
    while (get_time_s() < draw_.last_loss_s + 1.5) {
      fixture_.run_until(get_time_s() + 0.01);
      publish_telemetry();
      send_statuses();
      judge_estimates(observe);
    }
    return result_;
  }

 private:
  double get_time_s() const {
    return to_seconds(fixture_.plant.get_time() - EstimatorFixture::to_time(0));
  }

  void publish_telemetry() {
    const auto& telemetry = fixture_.plant.get_telemetry();
    if (!telemetry) {
      return;
    }
    const std::uint64_t earlier_units = fixture_.header.online_units();
    fixture_.header = make_steady_header(
        fixture_.grid.units, {telemetry->output_mw().begin(), telemetry->output_mw().end()},
        fixture_.plant.get_time());
    if (fixture_.header.online_units() != earlier_units) {
      fixture_.models =
          build_response_models(fixture_.grid, fixture_.header.online_units(), options_);
    }
    fixture_.publish_table();
  }

  double sum_shed_mw(GridTime start_time, GridTime end_time) const {
    double shed_mw = 0;
    for (const BreakerRecord& record : fixture_.plant.get_record().breakers) {
      shed_mw +=
          record.mode == TripMode::adaptive && record.time >= start_time && record.time < end_time
              ? record.mw
              : 0;
    }
    return shed_mw;
  }

  void send_statuses() {
    const GridTime as_of = fixture_.plant.get_time() - 2 * sample_period;
    const wire::FleetStep step = fixture_.pool_steps();
    for (std::size_t index = 1; draw_.settings.seed % 2 == 1 && index < fixture_.estimators.size();
         index += 2) {
      if (const IncidentOnsets* incident = fixture_.estimators[index].get_incident()) {
        fixture_.estimators[index].set_fleet_step(step);
        fixture_.estimators[index].set_confirmed_shed(as_of, sum_shed_mw(incident->onset, as_of),
                                                      0);
      }
    }
  }

  void judge_estimates(const Observer& observe) {
    result_.lost_mw = fixture_.sum_lost_mw();
    result_.shed_mw = sum_shed_mw({}, fixture_.plant.get_time());
    result_.unconfirmed_count = 0;
    decided_count_ = 0;
    top_up_mw_ = 0;
    for (std::size_t index = 0; index < fixture_.estimators.size(); ++index) {
      if (fixture_.is_paused(index, {})) {
        continue;
      }
      const DeficitEstimate* estimate = fixture_.estimators[index].get_estimate();
      const bool has_gap = draw_.gaps_s[index].second > 0;
      if (estimate != nullptr && estimate->is_loss_confirmed) {
        judge_estimate(*estimate, has_gap);
      } else if (!has_gap && result_.lost_mw >= 10) {
        ++result_.unconfirmed_count;
      }
      if (estimate != nullptr && observe) {
        observe(get_time_s() - draw_.first_loss_s, index, *estimate, result_);
      }
    }
    if (4 * decided_count_ >= fixture_.estimators.size() && get_time_s() > draw_.last_loss_s) {
      result_.decision_time_s = std::min(result_.decision_time_s, get_time_s() - draw_.last_loss_s);
    }
    fixture_.extend_cut(commanded_mw_.front() + top_up_mw_);
    commanded_mw_.pop_front();
    commanded_mw_.push_back(fixture_.commanded_mw);
  }

  void judge_estimate(const DeficitEstimate& estimate, bool has_gap) {
    constexpr double tail = TrialResult::tail_probability;
    const double lost_mw = result_.lost_mw;
    const double total_bound_mw = estimate.total_mw.get_quantile_mw(tail);
    const double missing_bound_mw = estimate.missing_mw.get_quantile_mw(tail);
    // A relay cannot count a loss, or an over-shed, that it missed.
    const double missing_mw = lost_mw - result_.shed_mw;
    const double missing_excess_mw =
        missing_bound_mw - (has_gap ? std::max(missing_mw, 0.0) : missing_mw);
    ++result_.estimate_count;
    result_.high_total_count += total_bound_mw > lost_mw ? 1 : 0;
    result_.high_missing_count += missing_excess_mw > 0 ? 1 : 0;

    result_.low_total_count +=
        !has_gap && estimate.total_mw.get_probability_below(lost_mw) > 1 - tail ? 1 : 0;
    result_.excess_ratio =
        std::max(result_.excess_ratio, std::max(total_bound_mw - lost_mw, missing_excess_mw) /
                                           std::max(0.04 * lost_mw, 1.0));
    decided_count_ += total_bound_mw > 0.85 * lost_mw ? 1 : 0;
    const double tolerance_mw = std::max(0.06 * total_bound_mw, 2.0);
    top_up_mw_ = std::max(top_up_mw_, std::min(missing_bound_mw + tolerance_mw,
                                               estimate.missing_mw.get_quantile_mw(0.5) + 1));
  }

  TrialDraw draw_;
  EstimatorFixture fixture_;
  SystemOptions options_;
  TrialResult result_;
  /// The cut at each sample whose breakers may still be travelling, oldest first.
  std::deque<double> commanded_mw_ = std::deque<double>(5);
  std::size_t decided_count_ = 0;
  double top_up_mw_ = 0;
};

}  // namespace zomara
