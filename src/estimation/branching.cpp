#include "estimation/branching.hpp"

#include "estimation/loss_hypotheses.hpp"
#include "estimation/priors.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

class Brancher {
 public:
  Brancher(const SampleContext& context, const Hypothesis& parent,
           std::vector<Hypothesis>& children)
      : context_(context),
        law_(context.dynamics.step_law),
        parent_(parent),
        children_(children),
        fit_(assess_routine_fit(context, parent)) {
    const Gaussian prediction = parent.filter.predict_sample();
    const double noise_hz = context.observation.frequency_noise_hz;
    spike_hz_ = {2 * (context.change_hz - prediction.mean),
                 4 * (prediction.variance + noise_hz * noise_hz)};
  }

  void add_all_branches() {
    const bool has_measured_loss = parent_.voltage && add_voltage_branches(*parent_.voltage);
    if (fit_.is_frequency_plausible() || has_measured_loss) {
      return;
    }
    add_artefacts();
    if (parent_.loss_count > 0) {
      add_unexpected_shed();
    }
    // The edge of a sag hides a loss for two samples. Its ramp then causes another branching.
    if (fit_.is_frequency_low() && !has_voltage_edge()) {
      add_losses_without_step();
    }
  }

 private:
  Hypothesis make_child(double log_prior) const {
    Hypothesis child = parent_;
    child.log_weight += log_prior;
    child.mean_score = 0;
    return child;
  }

  Hypothesis& add_child(double log_prior) { return children_.emplace_back(make_child(log_prior)); }

  static void ignore_voltage(Hypothesis& hypothesis) {
    hypothesis.log_weight += hypothesis.voltage ? log_prior::step_law_failure : 0;
    hypothesis.voltage.reset();
  }

  /// The scale of a jump follows the observed one, which gives it a heavy-tailed prior.
  double get_jump_sigma_hz() const { return std::max(0.2, std::abs(spike_hz_.mean)); }

  bool has_voltage_edge() const {
    if (!parent_.voltage) {
      return false;
    }
    const double step_mw = measure_step_mw(context_, *parent_.voltage);
    return !fit_.is_voltage_plausible &&
           std::abs(step_mw) > 3 * std::abs(parent_.previous_step_mw) +
                                   context_.observation.get_min_loss_step_mw(law_);
  }

  /// Returns true if voltage and phase agree on a loss.
  bool add_voltage_branches(const VoltageTrack& voltage) {
    if (voltage.is_in_sag()) {
      add_sag_end(voltage);
    }
    const double step_mw = measure_step_mw(context_, voltage);
    if (std::abs(step_mw) > context_.observation.get_min_loss_step_mw(law_) ||
        !fit_.is_voltage_plausible) {
      add_sag_start(voltage);
    }
    if (!fit_.is_voltage_plausible) {
      Hypothesis& child = add_child(0);
      child.mean_score = parent_.mean_score;
      ignore_voltage(child);
      apply_routine_step(context_, child);
    }
    return add_measured_losses(step_mw);
  }

  void add_sag_start(VoltageTrack voltage) {
    voltage.start_sag(context_.observation.voltage_pu);
    Hypothesis& child = add_child(log_prior::sag_start);
    child.voltage = voltage;
    child.previous_step_mw = 0;
    allow_phase_shift(get_jump_sigma_hz(), child);
    apply_unmeasured_shed(context_, context_.expected_shed_mw, child);
  }

  void add_sag_end(VoltageTrack voltage) {
    const double edge_mw = measure_step_mw(context_, voltage);
    voltage.end_sag();
    const double step_mw = measure_step_mw(context_, voltage);
    if (std::abs(edge_mw) < 0.01 * std::abs(step_mw)) {
      return;
    }
    Hypothesis cleared = make_child(log_prior::sag_end);
    cleared.voltage = voltage;
    allow_phase_shift(get_jump_sigma_hz(), cleared);
    if (is_possible_loss(step_mw)) {
      Hypothesis before_loss = cleared;
      before_loss.log_weight += log_prior::loss_with_step + log_prior::coincidence;
      add_loss_hypotheses(context_, before_loss, add_tolerance(step_mw), children_);
    }
    apply_routine_step(context_, children_.emplace_back(cleared));
  }

  bool is_possible_loss(double step_mw) const {
    return step_mw > context_.observation.get_min_loss_step_mw(law_) &&
           step_mw < context_.dynamics.load_mw * StepLaw::max_coupling;
  }

  Gaussian add_tolerance(double step_mw) const {
    return Gaussian::from_sigma(step_mw, std::hypot(context_.observation.get_step_noise_mw(law_),
                                                    StepLaw::relative_tolerance * step_mw));
  }

  bool add_measured_losses(double step_mw) {
    constexpr double max_score = 5;
    const Gaussian voltage_step_mw = add_tolerance(step_mw);
    const double phase_step_mw = -spike_hz_.mean / law_.spike_hz_per_mw;
    const double sigma_mw =
        std::sqrt(spike_hz_.variance / (law_.spike_hz_per_mw * law_.spike_hz_per_mw) +
                  voltage_step_mw.variance);
    // The first period's ramp adds to the phase step, by a share that is largest at weak coupling.
    const double ramp_mw = std::abs(step_mw) / StepLaw::min_coupling * to_seconds(sample_period) *
                           parent_.filter.get_mean(rocof_hz_per_mw_s) / law_.spike_hz_per_mw;
    const bool is_consistent = is_possible_loss(step_mw) &&
                               std::abs(phase_step_mw - step_mw) < max_score * sigma_mw + ramp_mw;
    if (is_consistent) {
      add_loss_hypotheses(context_, make_child(log_prior::loss_with_step), voltage_step_mw,
                          children_);
    }
    // With shed load in the same period: voltage step = loss - ratio * shed, phase step = loss -
    // shed.
    constexpr double ratio = StepLaw::shed_voltage_ratio;
    const double split_sigma_mw =
        std::hypot(sigma_mw, 0.02 * phase_step_mw, ramp_mw / 4) / (1 - ratio);
    const double shed_step_mw = (step_mw - phase_step_mw) / (1 - ratio);
    const double loss_step_mw = step_mw + ratio * shed_step_mw;
    if (parent_.has_step_signature && shed_step_mw > split_sigma_mw &&
        loss_step_mw > split_sigma_mw && is_possible_loss(loss_step_mw)) {
      Hypothesis base = make_child(log_prior::loss_with_step + log_prior::shed_after_loss);
      const double error_mw = std::hypot(split_sigma_mw, 0.05 * loss_step_mw);
      apply_measured_shed(context_, Gaussian::from_sigma(shed_step_mw, ratio * error_mw), base);
      add_loss_hypotheses(context_, base, Gaussian::from_sigma(loss_step_mw, ratio * error_mw),
                          children_);
    }
    return is_consistent;
  }

  void add_losses_without_step() {
    Hypothesis base = make_child(log_prior::loss_without_step);
    ignore_voltage(base);
    apply_routine_step(context_, base);
    add_loss_hypotheses(context_, base, std::nullopt, children_);
  }

  /// Also repairs a filter whose balance of power is wrong for any other reason.
  void add_unexpected_shed() {
    Hypothesis& child = add_child(log_prior::unexpected_shed);
    ignore_voltage(child);
    const double total_mw = child.filter.get_mean(lost_mw);
    const double missing_mw = std::max(total_mw - child.filter.get_mean(shed_mw), 0.0);
    const double size_mw =
        std::clamp(spike_hz_.mean / law_.spike_hz_per_mw / StepLaw::mean_coupling, 0.0, missing_mw);
    apply_unmeasured_shed(context_, Gaussian::from_sigma(size_mw, 0.7 * size_mw + 0.05 * total_mw),
                          child);
  }

  void add_artefacts() {
    const Gaussian jump_hz = Gaussian::from_sigma(0, get_jump_sigma_hz());
    for (const bool is_lasting : {false, true}) {
      Hypothesis& child = add_child(is_lasting ? log_prior::frequency_jump : log_prior::phase_jump);
      child.filter.shift_state(period_mean_hz, jump_hz);
      child.filter.shift_state(coi_hz, is_lasting ? jump_hz : Gaussian{});
      apply_routine_step(context_, child);
    }
  }

  const SampleContext& context_;
  const StepLaw& law_;
  const Hypothesis& parent_;
  std::vector<Hypothesis>& children_;
  RoutineFit fit_;
  Gaussian spike_hz_;  ///< The phase shift that would explain the sample, over one period.
};

}  // namespace

void add_branches(const SampleContext& context, const Hypothesis& parent,
                  std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_all_branches();
}

}  // namespace zomara
