#include "relay/estimation/branching.hpp"

#include "relay/estimation/nuisance_events.hpp"
#include "relay/estimation/priors.hpp"
#include "relay/estimation/shed_step.hpp"
#include "relay/estimation/step_branching.hpp"

namespace zomara {
namespace {

// Noise alone passes each limit about once in 1,000 samples.
constexpr double max_squared_distance = 14;
constexpr double max_mean_score = 1.15;

constexpr double min_candidate_weight = 0.01;

/// The ratio of adjacent classes of size, for a loss whose step was not measured.
constexpr double size_class_ratio = 2.5;

class BranchBuilder {
 public:
  BranchBuilder(const SampleContext& context, const Hypothesis& parent,
                std::vector<Hypothesis>& children)
      : context_(context), parent_(parent), children_(context, parent, children) {}

  void add_events() {
    add_edge();
    if (may_have_shed_in_gap()) {
      // The step may be what remains of a larger loss and of the load that was shed meanwhile.
      Hypothesis base = parent_;
      allow_shed_in_gap(base);
      add_power_steps(context_, base, children_);
    } else {
      add_power_steps(context_, parent_, children_);
    }
    if (parent_.is_in_sag) {
      // A copy, because adding children moves them.
      add_power_steps(context_, Hypothesis(add_sag_end()), children_);
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    const Eigen::Array2d scores = innovation.get_scores();
    const bool has_voltage_moved = std::abs(scores[1]) > max_residual_score;
    if ((has_voltage_moved && is_recovery_error(innovation.mean[1])) ||
        std::abs(parent_.mean_scores[1]) > max_mean_score) {
      apply_level_correction(context_,
                             children_.add_child(parent_, log_prior::wrong_voltage_level));
    }
    if (may_have_shed_in_gap()) {
      allow_shed_in_gap(children_.add_child(
          parent_, log_prior::steps_hidden_in_gap +
                       2 * std::log(context_.observation.gap / sample_period + 1.0)));
    }
    if (!has_voltage_moved) {
      add_frequency_events(scores[0] < -max_noise_score ||
                           parent_.mean_scores[0] < -max_mean_score);
    }
  }

  void add_candidate_edges() {
    // Until its ramp has been measured several times, a loss absorbs a phase jump as a change of
    // size.
    constexpr Duration ramp_measuring_time = 200ms;
    constexpr double min_candidate_score = 2.2;
    const bool is_ramp_unknown =
        parent_.loss && context_.observation.time - parent_.loss->onset <= ramp_measuring_time;
    const bool follows_edge = (parent_.edge_history & 0b110) != 0;
    if (!is_ramp_unknown && !follows_edge) {
      return;
    }
    if (is_ramp_unknown && parent_.is_in_sag && parent_.weight > min_candidate_weight) {
      add_sag_end();
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    if (!is_sample_event_free(context_, parent_)) {
      if (follows_edge) {
        add_edge();
      }
    } else if (is_ramp_unknown && parent_.weight > min_candidate_weight &&
               (parent_.event_free_count <= 1 ||
                std::abs(innovation.get_scores()[0]) > min_candidate_score)) {
      ++add_edge().event_free_count;  // Its voltage has recovered as it should.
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
      Hypothesis& child = children_.add_loss(
          parent_, children_.get_loss_log_prior() + get_edge_log_prior(), {coupled_mw});
      apply_sag_edge(context_, whole, child);
      // The end of a sag hides the phase shift of a loss, and shed load can cancel its dip.
      if (parent_.is_in_sag && parent_.can_have_shed(context_.observation.time)) {
        apply_sag_end(context_, children_.add_loss(
                                    parent_, children_.get_loss_log_prior() + log_prior::sag_end,
                                    {coupled_mw}));
      }
    }
  }

 private:
  bool may_have_shed_in_gap() const {
    return context_.observation.gap > 0s && parent_.can_have_shed(context_.observation.time);
  }

  static void allow_shed_in_gap(Hypothesis& hypothesis) {
    allow_unseen_shed(hypothesis.get_missing_mw() / 2, hypothesis);
  }

  double get_edge_log_prior() const {
    if ((parent_.edge_history & 0b110) != 0) {
      return log_prior::further_edge;
    }
    const Innovation innovation = compute_innovation(context_, parent_.filter);
    const bool is_swell = !parent_.is_in_sag && innovation.get_scores()[1] > max_noise_score;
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

  Hypothesis& add_edge() {
    Hypothesis& child = children_.add_child(parent_, get_edge_log_prior());
    apply_sag_edge(context_, compute_innovation(context_, parent_.filter), child);
    return child;
  }

  Hypothesis& add_sag_end() {
    Hypothesis& child = children_.add_child(parent_, log_prior::sag_end);
    apply_sag_end(context_, child);
    return child;
  }

  void add_frequency_events(bool is_frequency_low) {
    const double hidden_mw = max_residual_score * context_.compute_step_noise_mw();
    const std::vector<Gaussian> sizes =
        list_size_classes(std::min(hidden_mw, context_.dynamics.load_mw / 3));
    const bool follows_switching = parent_.step_history != parent_.edge_history;
    const bool is_verified =
        (sizes.empty() && !follows_switching) || parent_.loss || !is_frequency_low;
    apply_background_change(
        context_,
        children_.add_child(parent_, is_verified ? log_prior::background_change
                                                 : log_prior::unverified_background_change));
    apply_frequency_jump(context_, children_.add_child(parent_, log_prior::frequency_jump));
    if (is_frequency_low &&
        (!parent_.loss || context_.observation.frequency_hz < context_.dynamics.nominal_hz)) {
      for (const Gaussian& coupled_mw : sizes) {
        children_.add_loss(parent_, log_prior::late_loss,
                           {.coupled_mw = coupled_mw, .has_step = false});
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
  ChildFactory children_;
};

}  // namespace

bool is_sample_event_free(const SampleContext& context, const Hypothesis& parent) {
  return compute_innovation(context, parent.filter).compute_squared_distance() <
             max_squared_distance &&
         parent.mean_scores.abs().maxCoeff() < max_mean_score;
}

void add_events(const SampleContext& context, const Hypothesis& parent,
                std::vector<Hypothesis>& children) {
  BranchBuilder(context, parent, children).add_events();
}

void add_candidate_edges(const SampleContext& context, const Hypothesis& parent,
                         std::vector<Hypothesis>& children) {
  BranchBuilder(context, parent, children).add_candidate_edges();
}

void add_hidden_losses(const SampleContext& context, const Hypothesis& parent,
                       std::vector<Hypothesis>& children) {
  BranchBuilder(context, parent, children).add_hidden_losses();
}

}  // namespace zomara
