#include "estimation/branching.hpp"

#include "estimation/measured_loss.hpp"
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
        fit_(assess_routine_fit(context, parent)),
        spike_hz_(measure_spike_hz(context, parent)) {}

  void add_level_changes() {
    if (!parent_.voltage || fit_.is_plausible()) {
      return;
    }
    if (context_.smooth_voltage) {
      // A step hidden in an earlier edge was taken for a change of level.
      if (!fit_.is_voltage_plausible) {
        add_child(log_prior::wrong_voltage_level).voltage = context_.smooth_voltage;
      }
      return;
    }
    if (const std::optional<Hypothesis> cleared = make_sag_end()) {
      apply_routine_step(context_, children_.emplace_back(*cleared));
    }
    if (std::abs(measure_step_mw(context_, *parent_.voltage)) >
        context_.observation.get_step_resolution_mw(law_)) {
      add_sag_start(*parent_.voltage);
    }
  }

  void add_branches() {
    const bool has_measured_loss = parent_.voltage && add_voltage_branches();
    if (fit_.is_frequency_plausible() || has_measured_loss) {
      return;
    }
    add_artefacts();
    add_background_change();
    // With every step measured, a misfit is an error of the model and must not become a loss.
    constexpr Duration max_hidden_age = 500ms;
    if (parent_.voltage && context_.observation.time > parent_.last_edge_time + max_hidden_age) {
      return;
    }
    if (parent_.loss_count > 0) {
      add_unexpected_shed();
    }
    // The edge of a sag hides a loss for two samples. Its ramp then causes another branching.
    if (fit_.is_frequency_low() && !has_voltage_edge() &&
        (parent_.loss_count == 0 ||
         context_.observation.frequency_hz < context_.dynamics.nominal_hz)) {
      add_losses_without_step();
    }
  }

  void add_revised_edge(double next_voltage_pu) {
    // Fitting the level amplifies noise by 1 / (1 - dip_decay), which is 35.
    if (!has_voltage_edge() || !context_.observation.is_voltage_exact(law_)) {
      return;
    }
    VoltageTrack voltage = *parent_.voltage;
    voltage.start_sag(context_.observation.voltage_pu);
    voltage.fit_level(context_.observation.voltage_pu, next_voltage_pu);
    const double hidden_mw = measure_step_mw(context_, voltage);
    const double edge_mw = measure_step_mw(context_, *parent_.voltage) - hidden_mw;
    const double min_mw = context_.observation.get_min_loss_step_mw(law_) / 10;
    // A further step in the next period would read as a hidden one 35 times its size.
    const double max_shed_step_mw =
        StepLaw::shed_voltage_ratio * StepLaw::max_coupling * parent_.get_missing_mw();
    if (voltage.level_pu > 0 && std::abs(hidden_mw) > min_mw && edge_mw > min_mw &&
        -hidden_mw < max_shed_step_mw) {
      const Hypothesis edge = make_edge(log_prior::sag_start, voltage);
      apply_routine_step(context_, children_.emplace_back(edge));
      add_measured_losses(context_, edge, OnsetTiming::newest_period, children_);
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
    return parent_.voltage && !context_.smooth_voltage && !fit_.is_voltage_plausible &&
           std::abs(measure_step_mw(context_, *parent_.voltage)) >
               context_.observation.get_min_loss_step_mw(law_);
  }

  /// Returns true if voltage and phase agree on a loss.
  bool add_voltage_branches() {
    if (context_.smooth_voltage) {
      return false;
    }
    if (const std::optional<Hypothesis> cleared = make_sag_end()) {
      // A loss that appears only now may have been hidden in the start of the sag.
      add_measured_losses(context_, *cleared, OnsetTiming::recent, children_);
    }
    if (!fit_.is_voltage_plausible) {
      Hypothesis& child = add_child(0);
      child.mean_score = parent_.mean_score;
      ignore_voltage(child);
      apply_routine_step(context_, child);
    }
    return add_measured_losses(context_, parent_, OnsetTiming::newest_period, children_);
  }

  void add_sag_start(VoltageTrack voltage) {
    const bool is_swell = !voltage.is_in_sag() && measure_step_mw(context_, voltage) < 0;
    voltage.start_sag(context_.observation.voltage_pu);
    Hypothesis& child = children_.emplace_back(
        make_edge(is_swell ? log_prior::swell_start : log_prior::sag_start, voltage));
    const Gaussian hidden_mw = compute_hidden_shed_prior(context_, parent_);
    if (hidden_mw.variance > 0) {
      apply_measured_shed(context_, hidden_mw, child);
    }
  }

  std::optional<Hypothesis> make_sag_end() const {
    VoltageTrack voltage = *parent_.voltage;
    if (!voltage.is_in_sag()) {
      return std::nullopt;
    }
    const double edge_mw = measure_step_mw(context_, voltage);
    voltage.end_sag();
    if (std::abs(edge_mw) < 0.01 * std::abs(measure_step_mw(context_, voltage))) {
      return std::nullopt;
    }
    return make_edge(log_prior::sag_end, voltage);
  }

  /// `voltage` has the level after the edge, so what remains of the step moved power.
  Hypothesis make_edge(double log_prior, const VoltageTrack& voltage) const {
    Hypothesis child = make_child(log_prior);
    child.voltage = voltage;
    child.last_edge_time = context_.observation.time;
    allow_phase_shift(get_jump_sigma_hz(), child);
    return child;
  }

  void add_losses_without_step() {
    Hypothesis base = make_child(log_prior::loss_without_step);
    ignore_voltage(base);
    apply_routine_step(context_, base);
    add_loss_hypotheses(context_, base, {std::nullopt, OnsetTiming::recent}, children_);
  }

  /// Also repairs a filter whose balance of power is wrong for any other reason.
  void add_unexpected_shed() {
    Hypothesis& child = add_child(log_prior::unexpected_shed);
    ignore_voltage(child);
    allow_earlier_change(2 * context_.observation.frequency_noise_hz, child);
    const double total_mw = child.filter.get_mean(lost_mw);
    const double missing_mw = child.get_missing_mw();
    const double size_mw =
        std::clamp(spike_hz_.mean / law_.spike_hz_per_mw / StepLaw::mean_coupling, 0.0, missing_mw);
    apply_unmeasured_shed(context_, Gaussian::from_sigma(size_mw, 0.7 * size_mw + 0.05 * total_mw),
                          child);
  }

  /// Dispatch, secondary control and starting units move power and excite the modes with no step.
  void add_background_change() {
    const double noise_hz = context_.observation.frequency_noise_hz;
    constexpr double share_of_load = 0.003;
    const double sigma_mw = share_of_load * context_.dynamics.load_mw;
    Hypothesis& child = add_child(parent_.voltage ? log_prior::background_change
                                                  : log_prior::unverified_background_change);
    for (const SwingFilter::State state : {background_mw, slow_rocof_mw, fast_rocof_mw}) {
      child.filter.shift_state(state, Gaussian::from_sigma(0, sigma_mw));
    }
    allow_earlier_change(2 * noise_hz, child);
    apply_routine_step(context_, child);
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

void add_level_changes(const SampleContext& context, const Hypothesis& parent,
                       std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_level_changes();
}

void add_branches(const SampleContext& context, const Hypothesis& parent,
                  std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_branches();
}

void add_revised_edge(const SampleContext& context, const Hypothesis& parent,
                      double next_voltage_pu, std::vector<Hypothesis>& children) {
  Brancher(context, parent, children).add_revised_edge(next_voltage_pu);
}

}  // namespace zomara
