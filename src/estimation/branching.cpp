#include "estimation/branching.hpp"

#include <Eigen/LU>

#include "estimation/loss_sources.hpp"
#include "estimation/loss_step.hpp"
#include "estimation/nuisance_events.hpp"
#include "estimation/priors.hpp"
#include "estimation/shed_step.hpp"

namespace zomara {
namespace {

// Noise alone passes each limit about once in 1,000 samples.
constexpr double max_squared_distance = 14;
constexpr double max_score = 3.3;
constexpr double max_mean_score = 1.15;

/// An event that leaves a larger residual is not worth a filter.
constexpr double max_residual_score = 6;

constexpr double min_suspected_weight = 0.01;

/// The ratio of adjacent classes of size, for a loss whose step was not measured.
constexpr double size_class_ratio = 2.5;

double compute_squared_distance(const Innovation& innovation) {
  return innovation.mean.dot(innovation.covariance.inverse() * innovation.mean);
}

class Brancher {
 public:
  Brancher(const SampleContext& context, const Hypothesis& parent,
           std::vector<Hypothesis>& children)
      : context_(context), parent_(parent), children_(children) {}

  void add_events() {
    add_edge();
    add_steps(parent_);
    if (parent_.is_in_sag) {
      apply_sag_end(context_, add_child(parent_, log_prior::sag_end));
      add_steps(Hypothesis(children_.back()));
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    const Eigen::Array2d scores = innovation.get_scores();
    const bool has_voltage_moved = std::abs(scores[1]) > max_residual_score;
    if ((has_voltage_moved && is_recovery_error(innovation.mean[1])) ||
        std::abs(parent_.mean_scores[1]) > max_mean_score) {
      apply_level_correction(context_, add_child(parent_, log_prior::wrong_voltage_level));
    }
    if (context_.observation.gap > 0s && parent_.can_have_shed(context_.observation.time)) {
      allow_unseen_shed(
          parent_.get_missing_mw() / 2,
          add_child(parent_, log_prior::steps_hidden_in_gap +
                                 2 * std::log(context_.observation.gap / sample_period + 1.0)));
    }
    if (!has_voltage_moved) {
      add_frequency_events(scores[0] < -max_score || parent_.mean_scores[0] < -max_mean_score);
    }
  }

  void add_suspected_edges() {
    // Until its ramp has been measured several times, a loss absorbs a phase jump as a change of
    // size.
    constexpr Duration ramp_measuring_time = 200ms;
    constexpr double suspicious_score = 2.2;
    const bool is_ramp_unknown =
        parent_.loss && context_.observation.time - parent_.loss->onset <= ramp_measuring_time;
    const bool follows_edge = (parent_.edge_history & 0b110) != 0;
    if (!is_ramp_unknown && !follows_edge) {
      return;
    }
    if (is_ramp_unknown && parent_.is_in_sag && parent_.weight > min_suspected_weight) {
      apply_sag_end(context_, add_child(parent_, log_prior::sag_end));
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    if (!is_sample_routine(context_, parent_)) {
      if (follows_edge) {
        add_edge();
      }
    } else if (is_ramp_unknown && parent_.weight > min_suspected_weight &&
               (parent_.routine_sample_count <= 1 ||
                std::abs(innovation.get_scores()[0]) > suspicious_score)) {
      add_edge();
      ++children_.back().routine_sample_count;  // Its voltage has recovered as it should.
    }
  }

  void add_hidden_losses() {
    const Innovation whole = compute_innovation(context_, parent_.filter);
    double max_coupled_mw = context_.dynamics.load_mw / 3;
    if (context_.dynamics.step_law.is_trusted && !parent_.is_in_sag) {
      // A sag that starts only adds to the dip. Shed load can reduce it.
      const double dip_pu = 3 * std::sqrt(whole.covariance(1, 1)) - whole.mean[1];
      max_coupled_mw =
          std::min(max_coupled_mw, 2 * dip_pu / context_.dynamics.step_law.dip_pu_per_mw +
                                       parent_.get_missing_mw() / 2);
    }
    for (const Gaussian& coupled_mw : list_size_classes(max_coupled_mw)) {
      Hypothesis& child =
          add_loss(parent_, get_loss_log_prior() + get_edge_log_prior(), {coupled_mw});
      apply_sag_edge(context_, whole, child);
    }
  }

 private:
  Hypothesis& add_child(const Hypothesis& base, double log_prior) {
    Hypothesis& child = children_.emplace_back(base);
    child.log_weight += log_prior;
    child.event_history |= 1;
    child.mean_scores.setZero();
    return child;
  }

  Hypothesis& add_loss(const Hypothesis& base, double log_prior, const LossStep& step) {
    if (earlier_sources_.empty() && parent_.loss) {
      estimate_sources(
          {context_.point, context_.dynamics, context_.observation, parent_.filter, *parent_.loss},
          0, earlier_sources_);
      earlier_sources_ = condense_sources(std::move(earlier_sources_));
      // A step that no source explains, such as a restored feeder, must not start a chain of
      // losses.
      earlier_log_evidence_ = std::log(extract_evidence(earlier_sources_));
    } else if (earlier_sources_.empty()) {
      earlier_sources_ = make_initial_sources(context_.point.get_table().inertia_relative_sigma);
    }
    Hypothesis& child = add_child(base, log_prior + log_prior::size_class + earlier_log_evidence_);
    child.step_history |= 1;
    apply_loss(context_, step, earlier_sources_, child);
    return child;
  }

  double get_loss_log_prior() const {
    return parent_.loss ? log_prior::later_loss : log_prior::first_loss;
  }

  double get_edge_log_prior() const {
    if ((parent_.edge_history & 0b110) != 0) {
      return log_prior::further_edge;
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    const bool is_swell = !parent_.is_in_sag && innovation.get_scores()[1] > max_score;
    return is_swell ? log_prior::swell_start : log_prior::sag_start;
  }

  /// True if a wrong split of the voltage into level and dip could cause `change_pu`.
  bool is_recovery_error(double change_pu) const {
    constexpr double max_recovery_pu = 0.002;
    // Long after a step, a larger rise is shed load.
    constexpr double max_lasting_recovery_pu = 5e-5;
    return change_pu > -max_recovery_pu &&
           change_pu < (parent_.edge_history != 0 || (parent_.step_history & 0b10) != 0
                            ? max_recovery_pu
                            : max_lasting_recovery_pu);
  }

  void add_edge() {
    apply_sag_edge(context_, compute_innovation(context_, parent_.filter),
                   add_child(parent_, get_edge_log_prior()));
  }

  /// Adds the steps of power that explain what `base` leaves of the sample.
  void add_steps(const Hypothesis& base) {
    const Innovation innovation = compute_innovation(context_, base.filter);
    const StepSignature loss = StepSignature::from_loss(context_, base);
    const StepSignature shed = StepSignature::from_shed(context_, base);

    Innovation residual{-innovation.mean, innovation.covariance};
    const Gaussian deficit_mw = loss.extract_size_mw(residual);
    const double misfit = compute_squared_distance(residual);
    const bool is_shedding = base.can_have_shed(context_.observation.time);
    const bool is_pure = is_significant(deficit_mw) &&
                         misfit < square(is_shedding ? max_score : 2 * max_residual_score);
    if (is_pure) {
      add_deficit(base, deficit_mw);
    }
    if (is_shedding && (!is_pure || misfit > 1)) {
      add_deficit_with_shed(base, innovation, loss, shed);
    }
    residual = innovation;
    const Gaussian removed_mw = shed.extract_size_mw(residual);
    if (!base.loss && is_significant(removed_mw) &&
        compute_squared_distance(residual) < square(max_residual_score)) {
      apply_switching(context_, removed_mw.mean, add_child(base, log_prior::switching));
    }
  }

  /// In coupled MW, voltage falls by deficit - shed / 2 and phase by deficit - shed.
  void add_deficit_with_shed(const Hypothesis& base, const Innovation& innovation,
                             const StepSignature& loss, const StepSignature& shed) {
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
        base.filter.get_mean(SwingFilter::coupled_lost_mw) + 4 * get_feeder_mw(context_.dynamics);
    const double margin_mw = 2 * max_residual_score * std::sqrt(covariance(1, 1));
    if (sizes_mw[1] > -margin_mw && sizes_mw[1] < max_shed_mw + margin_mw) {
      add_deficit(base, {sizes_mw[0], covariance(0, 0)});
      add_masked_deficit(base, {sizes_mw[0], covariance(0, 0)});
    }
  }

  /// A deficit under the phase's noise cancels twice as much shed load in the voltage. Only the
  /// later ramp shows it, so it needs a hypothesis although this sample gives no sign of it.
  void add_masked_deficit(const Hypothesis& base, Gaussian coupled_mw) {
    constexpr double negligible_share = 0.025;
    const double sigma_mw = coupled_mw.get_sigma();
    const double share = sigma_mw / base.filter.get_mean(SwingFilter::coupled_lost_mw);
    if (is_significant(coupled_mw) || coupled_mw.mean < -2 * sigma_mw) {
      return;
    }
    const double feeder_mw = get_feeder_mw(context_.dynamics);
    const auto add_opening = [&](double size_mw, double log_prior) {
      apply_export_opening(context_, Gaussian::from_sigma(size_mw, size_mw / 4),
                           add_child(base, log_prior));
    };
    if (get_export_mw() > 0) {
      add_opening(std::min(get_export_mw(), feeder_mw) / get_apparent_ratio(base),
                  log_prior::export_opening);
    }
    if (share > negligible_share) {
      add_opening(std::min(1.5 * sigma_mw, 2 * feeder_mw), log_prior::masked_deficit);
    }
  }

  double get_export_mw() const { return context_.point.get_table().openable_export_mw; }

  static bool is_significant(Gaussian size_mw) { return size_mw.mean > 1.5 * size_mw.get_sigma(); }

  /// A loss, a restored feeder and the opening of a feeder that exported all make the same step.
  void add_deficit(const Hypothesis& base, Gaussian coupled_mw) {
    if (!is_significant(coupled_mw) || coupled_mw.mean > context_.dynamics.load_mw) {
      return;
    }
    const bool is_shedding = base.can_have_shed(context_.observation.time);
    // With shed load to cancel its dip, noise alone would make a loss of any step.
    const double margin_mw = is_shedding ? 2 * coupled_mw.get_sigma() : 0;
    if (coupled_mw.mean > context_.observation.min_loss_step_mw + margin_mw) {
      add_loss(base, get_loss_log_prior(), {coupled_mw});
    }
    const double feeder_count =
        coupled_mw.mean * get_apparent_ratio(base) / get_feeder_mw(context_.dynamics);
    if (is_shedding && feeder_count < max_score) {
      apply_export_opening(
          context_, {coupled_mw.mean, coupled_mw.variance + square(coupled_mw.mean / 2)},
          add_child(base,
                    (get_export_mw() > 0 ? log_prior::export_opening : log_prior::masked_deficit) -
                        square(feeder_count) / 2));
    }
    // A restore stops at a loss.
    const bool is_usual = !is_shedding && feeder_count < 10;
    apply_switching(
        context_, -coupled_mw.mean,
        add_child(base, is_usual ? log_prior::switching : log_prior::unusual_switching));
  }

  void add_frequency_events(bool is_frequency_low) {
    const double hidden_mw = max_residual_score * context_.compute_step_noise_mw();
    const std::vector<Gaussian> sizes =
        list_size_classes(std::min(hidden_mw, context_.dynamics.load_mw / 3));
    const bool follows_switching = parent_.step_history != parent_.edge_history;
    const bool is_verified =
        (sizes.empty() && !follows_switching) || parent_.loss || !is_frequency_low;
    apply_background_change(
        context_, add_child(parent_, is_verified ? log_prior::background_change
                                                 : log_prior::unverified_background_change));
    apply_frequency_jump(context_, add_child(parent_, log_prior::frequency_jump));
    if (is_frequency_low &&
        (!parent_.loss || context_.observation.frequency_hz < context_.dynamics.nominal_hz)) {
      for (const Gaussian& coupled_mw : sizes) {
        add_loss(parent_, log_prior::late_loss, {.coupled_mw = coupled_mw, .has_step = false});
      }
    }
  }

  std::vector<Gaussian> list_size_classes(double max_coupled_mw) const {
    constexpr double relative_sigma = 0.25;
    std::vector<Gaussian> sizes;
    double coupled_mw = 4 * context_.observation.min_loss_step_mw;
    while (coupled_mw < max_coupled_mw) {
      sizes.push_back(Gaussian::from_sigma(coupled_mw, relative_sigma * coupled_mw));
      coupled_mw *= size_class_ratio;
    }
    return sizes;
  }

  const SampleContext& context_;
  const Hypothesis& parent_;
  std::vector<Hypothesis>& children_;
  SourceList earlier_sources_;  ///< Computed for the first child with a new loss.
  double earlier_log_evidence_ = 0;
};

}  // namespace

bool is_sample_routine(const SampleContext& context, const Hypothesis& parent) {
  return compute_squared_distance(compute_innovation(context, parent.filter)) <
             max_squared_distance &&
         parent.mean_scores.abs().maxCoeff() < max_mean_score;
}

void add_events(const SampleContext& context, const Hypothesis& parent,
                std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_events();
}

void add_suspected_edges(const SampleContext& context, const Hypothesis& parent,
                         std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_suspected_edges();
}

void add_hidden_losses(const SampleContext& context, const Hypothesis& parent,
                       std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_hidden_losses();
}

}  // namespace zomara
