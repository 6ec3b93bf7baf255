#include "relay/estimation/step_branching.hpp"

#include "relay/estimation/nuisance_events.hpp"
#include "relay/estimation/priors.hpp"
#include "relay/estimation/shed_step.hpp"

namespace zomara {
namespace {

// In one sample period, in units of `get_feeder_mw`.
constexpr double max_export_feeder_count = 3.3;

class StepBranchBuilder {
 public:
  StepBranchBuilder(const SampleContext& context, const Hypothesis& base, ChildFactory& children)
      : context_(context),
        base_(base),
        children_(children),
        is_shedding_(base.can_have_shed(context.observation.time)) {}

  void add_steps() {
    const Innovation innovation = compute_innovation(context_, base_.filter);
    const StepSignature loss = StepSignature::from_loss(context_, base_);
    const StepSignature shed = StepSignature::from_shed(context_, base_);

    Innovation residual{-innovation.mean, innovation.covariance};
    const Gaussian deficit_mw = loss.extract_size_mw(residual);
    const double misfit = residual.compute_squared_distance();
    const bool is_pure = is_significant(deficit_mw) &&
                         misfit < square(is_shedding_ ? max_noise_score : 2 * max_residual_score);
    if (is_pure) {
      add_deficit(deficit_mw);
    }
    if (is_shedding_ && (!is_pure || misfit > 1)) {
      add_deficit_with_shed(innovation, loss, shed);
    }
    residual = innovation;
    const Gaussian removed_mw = shed.extract_size_mw(residual);
    if (!base_.loss && is_significant(removed_mw) &&
        residual.compute_squared_distance() < square(max_residual_score)) {
      apply_switching(context_, removed_mw.mean, children_.add_child(base_, log_prior::switching));
    }
  }

 private:
  /// In coupled MW, voltage falls by deficit - shed / 2 and phase by deficit - shed.
  void add_deficit_with_shed(const Innovation& innovation, const StepSignature& loss,
                             const StepSignature& shed) {
    Eigen::Matrix2d directions;
    directions << -loss.get_direction(), shed.get_direction();
    const Eigen::Matrix2d solver = directions.inverse();
    const Eigen::Vector2d sizes_mw = solver * innovation.mean;
    const Eigen::Matrix2d covariance =
        solver *
        (innovation.covariance + loss.compute_covariance(sizes_mw[0]) +
         shed.compute_covariance(sizes_mw[1])) *
        solver.transpose();
    const double max_shed_mw =
        base_.filter.get_mean(SwingFilter::coupled_lost_mw) + 4 * get_feeder_mw(context_.dynamics);
    const double margin_mw = 2 * max_residual_score * std::sqrt(covariance(1, 1));
    if (sizes_mw[1] > -margin_mw && sizes_mw[1] < max_shed_mw + margin_mw) {
      add_deficit({sizes_mw[0], covariance(0, 0)});
      add_masked_deficit({sizes_mw[0], covariance(0, 0)});
    }
  }

  /// A deficit under the phase's noise cancels twice as much shed load in the voltage. Only the
  /// later ramp shows it, so it needs a hypothesis although this sample gives no sign of it.
  void add_masked_deficit(Gaussian coupled_mw) {
    constexpr double negligible_share = 0.025;
    const double sigma_mw = coupled_mw.get_sigma();
    const double share = sigma_mw / base_.filter.get_mean(SwingFilter::coupled_lost_mw);
    if (is_significant(coupled_mw) || coupled_mw.mean < -2 * sigma_mw) {
      return;
    }
    const double feeder_mw = get_feeder_mw(context_.dynamics);
    const auto add_opening = [&](double size_mw, double log_prior) {
      apply_export_opening(context_, Gaussian::from_sigma(size_mw, size_mw / 4),
                           children_.add_child(base_, log_prior));
    };
    if (get_export_mw() > 0) {
      add_opening(std::min(get_export_mw(), feeder_mw) / get_apparent_ratio(base_),
                  log_prior::export_opening);
    }
    if (share > negligible_share) {
      add_opening(std::min(1.5 * sigma_mw, 2 * feeder_mw), log_prior::masked_deficit);
    }
  }

  double get_export_mw() const { return context_.point.get_table().openable_export_mw; }

  static bool is_significant(Gaussian size_mw) { return size_mw.mean > 1.5 * size_mw.get_sigma(); }

  /// A loss, a restored feeder and the opening of a feeder that exported all make the same step.
  void add_deficit(Gaussian coupled_mw) {
    if (!is_significant(coupled_mw) || coupled_mw.mean > context_.dynamics.load_mw) {
      return;
    }
    // With shed load to cancel its dip, noise alone would make a loss of any step.
    const double margin_mw = is_shedding_ ? 2 * coupled_mw.get_sigma() : 0;
    if (coupled_mw.mean > context_.observation.min_loss_step_mw + margin_mw) {
      children_.add_loss(base_, children_.get_loss_log_prior(), {coupled_mw});
    }
    const double feeder_count =
        coupled_mw.mean * get_apparent_ratio(base_) / get_feeder_mw(context_.dynamics);
    if (is_shedding_ && feeder_count < max_export_feeder_count) {
      apply_export_opening(
          context_, {coupled_mw.mean, coupled_mw.variance + square(coupled_mw.mean / 2)},
          children_.add_child(
              base_, (get_export_mw() > 0 ? log_prior::export_opening : log_prior::masked_deficit) -
                         square(feeder_count) / 2));
    }
    apply_switching(context_, -coupled_mw.mean,
                    children_.add_child(base_, get_restore_log_prior(coupled_mw)));
  }

  double get_restore_log_prior(Gaussian coupled_mw) const {
    if (context_.is_step_above(coupled_mw, max_switching_mw)) {
      return log_prior::oversized_switching;
    }
    const double min_loss_mw = context_.point.get_table().get_min_loss_mw();
    if (is_shedding_ || coupled_mw.mean > 2 * min_loss_mw) {
      return log_prior::unusual_switching;
    }
    // A restore stops at a loss, and only the few breakers in transit still close.
    const double size_share = base_.get_missing_mw() > 2 * min_loss_mw
                                  ? std::min(square(2 * coupled_mw.mean / min_loss_mw), 1.0)
                                  : 0;
    return std::lerp(log_prior::switching, log_prior::unusual_switching, size_share);
  }

  const SampleContext& context_;
  const Hypothesis& base_;
  ChildFactory& children_;
  bool is_shedding_;
};

}  // namespace

void add_power_steps(const SampleContext& context, const Hypothesis& base, ChildFactory& children) {
  StepBranchBuilder(context, base, children).add_steps();
}

}  // namespace zomara
