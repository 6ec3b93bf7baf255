#include "relay/estimation/step_fit.hpp"

#include <map>

#include "relay/estimation/step_likelihood.hpp"

namespace zomara {
namespace {

/// The odds that a signature has named the right source. It has read the same first samples, but
/// at their full rate and with their phase jump.
constexpr double signature_odds = 5;

/// The odds that a shed comes at one of its scheduled times, and not at any other.
constexpr double schedule_odds = 3;

// The odds that generation returns, if it stopped as a fault began, later in one, or with none
// seen.
constexpr double return_odds = 6;
constexpr double late_stop_return_odds = 0.1;
constexpr double unseen_fault_return_odds = 0.005;

// A shed causes a pulse of frequency of at least the loss's RoCoF times this, at nearly every bus.
constexpr double min_pulse_s = 0.02;
constexpr double unseen_pulse_probability = 0.05;

/// The odds of a line fault, at the two times that the trace itself has selected.
constexpr double fault_odds = 0.05;

// The weight of a shed that is neither on schedule nor at the end of a hold: for any loss, and for
// one that the fleet would hold.
constexpr double off_schedule_weight = 0.15;
constexpr double held_loss_shed_weight = 0.01;

/// The frequency of one bus differs from the grid's by about this share of the fall that ends a
/// hold.
constexpr double hold_error_share = 0.15;

/// The probability that a shed opens no other breaker of the substation.
constexpr double unseen_shed_probability = 0.5;

/// The weight of a sequence that contradicts the schedule, the substation's breakers or the cause
/// of returning generation.
constexpr double contradiction_weight = 0.02;

/// The fleet's size may be on the other side of a threshold if ours is within this ratio of it.
constexpr double threshold_ratio = 1.25;

/// The prior of a loss above the largest unit falls by e for each such share of that unit.
constexpr double oversize_share = 0.1;

// The search fits a few onsets of the best pairs of cause and outcome, and refines the best fits.
constexpr std::size_t fitted_count = 48;
constexpr std::size_t onset_count = 3;
constexpr std::size_t refined_count = 12;

/// Onsets are this many samples apart, and delays differ by one part in `delay_resolution`.
constexpr int onset_step = 2;
constexpr int delay_resolution = 10;

/// A source, and what is known of its size.
struct Cause {
  int source_index = 0;
  double probability = 0;
  std::optional<PowerEstimate> size;
};

std::vector<Cause> list_causes(const LossIdentifier& identifier, const FallEvidence& evidence) {
  const auto& sources = identifier.get_grid_model()->sources();
  const UnitStates units = identifier.get_units_before(evidence.first_onset_index);
  std::vector<Cause> causes;
  LossPosterior unassigned = evidence.signature;
  double region_probability = 0;
  for (int index = 0; index < sources.size(); ++index) {
    const wire::Hypothesis& source = sources[index];
    const std::optional<PowerEstimate> output =
        units.predict_output(source.unit(), to_sample_time(evidence.first_onset_index));
    const auto is_same_unit = [&](const LossComponent& loss) {
      // Old telemetry fixes no size, but can still agree with one.
      return loss.unit == source.unit() &&
             (loss.is_tabled || (!loss.is_rescaled &&
                                 std::abs(loss.mean_mw - output->mean_mw) < 3 * output->sigma_mw));
    };
    if (!source.has_unit()) {
      causes.push_back({index, source.probability()});
      region_probability += source.probability();
    } else if (output && output->mean_mw > 0) {
      causes.push_back(
          {index, source.probability() + signature_odds * unassigned.sum_probability(is_same_unit),
           output});
      std::erase_if(unassigned.components, is_same_unit);
    }
  }
  // Any other loss that the signature has sized takes the response of a region.
  const double probability = unassigned.sum_probability([](const LossComponent&) { return true; });
  for (int index = 0; index < sources.size() && probability > contradiction_weight; ++index) {
    if (!sources[index].has_unit()) {
      causes.push_back(
          {index, signature_odds * probability * sources[index].probability() / region_probability,
           unassigned.merge_estimates(&LossComponent::get_size)});
    }
  }
  return causes;
}

/// A loss that shows as a jump of phase began no earlier than that jump or a line fault around it.
/// Otherwise the fit could take an earlier swing for its start.
FallEvidence narrow_onsets(FallEvidence evidence, const Trace& trace, int jump_count) {
  std::vector<double> pulses_hz;
  for (SampleIndex index = evidence.first_onset_index;
       index <= evidence.last_onset_index + jump_count; ++index) {
    pulses_hz.push_back(measure_pulse_hz(trace, index, jump_count));
  }
  const double threshold_hz = std::min(-max_switching_pulse_hz, std::ranges::min(pulses_hz) / 2);
  const auto pulse = std::ranges::find_if(pulses_hz, [&](double hz) { return hz < threshold_hz; });
  if (pulse == pulses_hz.end()) {
    return evidence;
  }
  SampleIndex first = evidence.first_onset_index + (pulse - pulses_hz.begin());
  if (!(measure_swing_hz(trace, first - jump_count, jump_count) > min_fall_hz)) {
    return evidence;
  }
  const VoltageDip dip = find_voltage_dip(trace, first - ShedSchedule::max_fault_count, jump_count);
  first = dip.is_fault() ? std::min(first, dip.first) - jump_count : first - jump_count;
  while (first > evidence.first_onset_index && !trace.get_point(first).is_valid()) {
    --first;
  }
  evidence.first_onset_index =
      std::clamp(first - 1, evidence.first_onset_index, evidence.last_onset_index);
  return evidence;
}

/// Searches a lattice of causes, outcomes, onsets and delays, and keeps every fit.
class SequenceSearch {
 public:
  SequenceSearch(const LossIdentifier& identifier, const SwingModel& model,
                 const ShedSchedule& schedule, const FallEvidence& evidence)
      : grid_(*identifier.get_grid_model()),
        trace_(identifier.get_trace()),
        schedule_(schedule),
        evidence_(evidence),
        last_step_index_(identifier.get_trace().get_newest_index() - 2 * schedule.jump_count),
        inertia_(model.get_inertia(evidence.first_onset_index)),
        largest_mw_(model.get_largest_rating_mw()),
        floor_hz_(measure_floor_hz(trace_, trace_.get_newest_index(), schedule.jump_count)),
        has_ended_hold_(floor_hz_ < -(1 + hold_error_share) * schedule.hold_fall_hz),
        likelihood_(identifier.get_trace(), model, evidence.first_onset_index, schedule.jump_count),
        causes_(list_causes(identifier, evidence)) {
    const UnitStates units = identifier.get_units_before(evidence.first_onset_index);
    for (int index = 0; index < grid_.sources_size(); ++index) {
      curves_.emplace_back(identifier.get_step_responses()[index], grid_.sources(index).mean_mw(),
                           schedule.jump_count,
                           compute_rocof_ratio(grid_, units, grid_.sources(index)));
    }
    for (int delay = schedule.jump_count + schedule.min_breaker_count - 1;
         delay < ShedSchedule::lasting_loss_count; delay += get_delay_step(delay)) {
      delays_.push_back(delay);
    }
  }

  std::optional<IdentifiedLoss> find_loss() {
    if (!likelihood_.is_usable() || causes_.empty() || delays_.empty()) {
      return std::nullopt;
    }
    std::vector<ScoredNode> starts = find_starts();
    std::ranges::sort(starts, std::greater());
    starts.resize(std::min(starts.size(), refined_count));
    for (ScoredNode& start : starts) {
      start = refine_node(start);
    }
    // Every sequence is a loss, so the fit presumes one.
    IdentifiedLoss loss{std::ranges::max(starts).second.onset_index,
                        {std::numeric_limits<double>::infinity()}};
    for (const auto& [node, fit] : fits_) {
      loss.posterior.components.push_back(fit.without_fault);
      loss.posterior.components.push_back(fit.with_fault);
    }
    loss.posterior.normalize_log_probabilities();
    return loss.posterior.components.empty() ? std::nullopt : std::optional(std::move(loss));
  }

 private:
  struct Node {
    int cause_index = 0;
    LossOutcome outcome = LossOutcome::held;
    SampleIndex onset_index = 0;
    int delay_index = 0;

    auto operator<=>(const Node&) const = default;  // NOLINT(modernize-use-nullptr)
  };
  using ScoredNode = std::pair<double, Node>;

  static int get_delay_step(int delay) { return 1 + delay / delay_resolution; }

  int count_delays(LossOutcome outcome, SampleIndex onset) const {
    return outcome == LossOutcome::held
               ? 1
               : static_cast<int>(std::ranges::upper_bound(delays_, last_step_index_ - onset) -
                                  delays_.begin());
  }

  StepSequence make_sequence(const Node& node) const {
    const Cause& cause = causes_[node.cause_index];
    return {&curves_[cause.source_index], cause.size, node.onset_index, node.outcome,
            delays_[node.delay_index]};
  }

  /// Returns the best node of each cause and outcome that approximates frequency well enough.
  std::vector<ScoredNode> find_starts() {
    std::vector<std::vector<ScoredNode>> groups;
    for (int cause = 0; cause < std::ssize(causes_); ++cause) {
      groups.push_back(approximate_nodes(cause, LossOutcome::held));
      groups.push_back(approximate_nodes(cause, LossOutcome::shed));
      if (!grid_.sources(causes_[cause].source_index).has_unit()) {
        groups.push_back(approximate_nodes(cause, LossOutcome::returned));
      }
    }
    std::ranges::sort(groups);
    groups.resize(std::min(groups.size(), fitted_count));
    std::vector<ScoredNode> starts;
    for (std::vector<ScoredNode>& nodes : groups) {
      for (ScoredNode& node : nodes) {
        node = score_node(node.second);
      }
      starts.push_back(std::ranges::max(nodes));
    }
    return starts;
  }

  /// The best few onsets, each with its best delay and its squared error.
  std::vector<ScoredNode> approximate_nodes(int cause_index, LossOutcome outcome) const {
    std::vector<ScoredNode> nodes;
    for (SampleIndex onset = evidence_.last_onset_index; onset >= evidence_.first_onset_index;
         onset -= onset_step) {
      const auto approximate_delay = [&](int delay_index) {
        const Node node{cause_index, outcome, onset, delay_index};
        return ScoredNode(likelihood_.approximate_sequence(make_sequence(node)).squared_error,
                          node);
      };
      nodes.push_back(approximate_delay(0));
      for (int delay_index = 1; delay_index < count_delays(outcome, onset); delay_index += 2) {
        nodes.back() = std::min(nodes.back(), approximate_delay(delay_index));
      }
    }
    std::ranges::sort(nodes);
    nodes.resize(std::min(nodes.size(), onset_count));
    return nodes;
  }

  /// Climbs to a local maximum. The diagonal moves keep the time of the second step.
  ScoredNode refine_node(ScoredNode best) {
    constexpr std::array<std::pair<int, int>, 6> moves{
        {{-1, 0}, {1, 0}, {0, -1}, {0, 1}, {-1, 1}, {1, -1}}};
    for (Node centre{-1}; std::exchange(centre, best.second) != best.second;) {
      for (const auto& [onset_move, delay_move] : moves) {
        Node node = centre;
        node.onset_index += SampleIndex{onset_move} * onset_step;
        node.delay_index += delay_move;
        if (node.onset_index >= evidence_.first_onset_index &&
            node.onset_index <= evidence_.last_onset_index && node.delay_index >= 0 &&
            node.delay_index < count_delays(node.outcome, node.onset_index)) {
          best = std::max(best, score_node(node));
        }
      }
    }
    return best;
  }

  ScoredNode score_node(const Node& node) {
    const auto [entry, is_new] = fits_.try_emplace(node);
    StepLikelihood::Fit& fit = entry->second;
    if (is_new) {
      fit = likelihood_.fit_sequence(make_sequence(node));
      apply_prior(node, false, fit.without_fault);
      apply_prior(node, true, fit.with_fault);
    }
    return {std::max(fit.without_fault.probability, fit.with_fault.probability), node};
  }

  /// Completes `loss` with what is known of its cause and of the schedule.
  void apply_prior(const Node& node, bool has_fault, LossComponent& loss) const {
    const Cause& cause = causes_[node.cause_index];
    const wire::Hypothesis& source = grid_.sources(cause.source_index);
    const StepSequence sequence = make_sequence(node);
    const bool is_in_fault = has_fault && is_in_dip(sequence);
    loss.unit = source.has_unit() ? std::optional(source.unit()) : std::nullopt;
    loss.is_tabled = source.has_unit();
    loss.shed_sample = sequence.outcome == LossOutcome::held ? 0 : sequence.delay_count + 1;
    loss.surplus = {source.surplus_share() * loss.mean_mw, source.surplus_sigma() * loss.mean_mw};
    if (sequence.outcome == LossOutcome::shed) {
      loss.is_held = is_in_fault && !loss.is_tabled && is_within_hold(sequence);
      loss.returned_mw = loss.is_held ? loss.returned_mw : 0;
    }
    if (evidence_.opening_index) {  // Others have not taken the return for a complete one.
      loss.returned_mw = std::min(loss.returned_mw, loss.mean_mw / 2);
    }
    loss.is_late = loss.is_held || sequence.delay_count > swing_period_count / 2;
    loss.is_overdue =
        !is_in_fault &&
        (loss.is_held ? loss.is_tabled
                      : sequence.delay_count >
                            schedule_.get_visible_count() +
                                schedule_.get_fleet_sample(
                                    loss.mean_mw / inertia_ / threshold_ratio, loss.is_tabled));
    // The likelihood's own prior of an unknown size is relative, and sizes are uniform.
    loss.probability +=
        std::log(cause.probability * (cause.size ? 1 : loss.mean_mw / largest_mw_) *
                 (has_fault
                      ? fault_odds +
                            std::pow(likelihood_.get_dip().depth_pu / VoltageDip::max_loss_pu, 4)
                      : 1) *
                 weigh_pulse(sequence, loss) * weigh_outcome(sequence, loss, is_in_fault) *
                 weigh_opening(sequence)) -
        std::max(0.0, loss.mean_mw / largest_mw_ - 1) / oversize_share;
    // NaN would break the ordering of nodes.
    loss.probability = std::fmax(loss.probability, -std::numeric_limits<double>::infinity());
  }

  bool is_in_dip(const StepSequence& sequence) const {
    const VoltageDip& dip = likelihood_.get_dip();
    return dip.is_fault() && sequence.onset_index <= dip.end &&
           sequence.onset_index > dip.first - 2 * schedule_.jump_count;
  }

  /// The fall of frequency at the second step. Connected relays end their hold when it reaches 1.
  double compute_hold_share(const StepSequence& sequence) const {
    return -measure_level_hz(trace_, sequence.onset_index + sequence.delay_count,
                             schedule_.jump_count) /
           schedule_.hold_fall_hz;
  }

  /// Whether connected relays still held a loss with no unit at the second step. A step with the
  /// shape of a shed is then generation that returns gradually.
  bool is_within_hold(const StepSequence& sequence) const {
    const VoltageDip& dip = likelihood_.get_dip();
    return !evidence_.opening_index && dip.depth_pu > VoltageDip::max_loss_pu &&
           sequence.onset_index + sequence.delay_count > dip.end &&
           floor_hz_ > -schedule_.hold_fall_hz &&
           compute_hold_share(sequence) < 1 - hold_error_share;
  }

  /// The prior of the second step, relative to that of none.
  double weigh_outcome(const StepSequence& sequence, const LossComponent& loss,
                       bool is_in_fault) const {
    if (sequence.outcome == LossOutcome::held) {
      return 1;
    }
    const VoltageDip& dip = likelihood_.get_dip();
    const int delay = sequence.delay_count;
    const double rocof_hz_per_s = loss.mean_mw / inertia_;
    const auto clearing_count = static_cast<double>(dip.end - sequence.onset_index);
    double density = 1.0 / ShedSchedule::lasting_loss_count;
    if (sequence.outcome == LossOutcome::returned) {
      // A second step at the end of the dip explains that end too, as a shed does.
      double weight = unseen_fault_return_odds;
      if (is_in_fault && delay > clearing_count + schedule_.jump_count) {
        weight =
            sequence.onset_index <= dip.first + onset_step ? return_odds : late_stop_return_odds;
      }
      return get_delay_step(delay) * density * weight *
             (has_ended_hold_ ? contradiction_weight : 1);
    }
    if (compute_hold_share(sequence) > 1 - hold_error_share) {
      density *= schedule_odds;
    } else if (!evidence_.opening_index) {
      density *= is_in_fault && !loss.is_tabled ? held_loss_shed_weight : off_schedule_weight;
    }
    // A round is commanded within `spread` of `sample`.
    const auto add_round = [&](double sample, double spread) {
      const double first = sample - spread + schedule_.min_breaker_count;
      const double last = sample + spread + schedule_.get_visible_count();
      density += delay >= first && delay <= last ? schedule_odds / (last - first) : 0;
    };
    // Concentrators size a loss only once its fault has cleared.
    if (is_in_fault && delay < clearing_count + schedule_.min_breaker_count) {
      return get_delay_step(delay) * density * contradiction_weight * contradiction_weight;
    }
    for (const double ratio : {1 / threshold_ratio, threshold_ratio}) {
      // With no network, relays act once they have missed the fleet's openings.
      const double spread = schedule_.get_visible_count() / 2.0;
      add_round(schedule_.get_fleet_sample(ratio * rocof_hz_per_s, loss.is_tabled) + spread - 1,
                spread);
    }
    if (is_in_fault) {
      const double spread = schedule_.get_fleet_sample(0, true) / 2.0;
      add_round(clearing_count + spread, spread);
    }
    return get_delay_step(delay) * density;
  }

  /// Whether a sample within `error_count` of `centre` is invalid, or has a pulse beyond `pulse_hz`
  /// in its direction.
  bool may_have_pulse(SampleIndex centre, int error_count, double pulse_hz) const {
    for (SampleIndex index = centre - error_count; index <= centre + error_count; ++index) {
      if (!trace_.get_point(index).is_valid() ||
          measure_pulse_hz(trace_, index, schedule_.jump_count) / pulse_hz > 1) {
        return true;
      }
    }
    return false;
  }

  /// A large loss moves the phase, and breakers that open together advance it. Generation can
  /// return without a jump.
  double weigh_pulse(const StepSequence& sequence, const LossComponent& loss) const {
    const double pulse_hz = min_pulse_s * loss.mean_mw / inertia_;
    const int error_count = schedule_.jump_count + onset_step;
    const SampleIndex onset = sequence.onset_index + 1;
    if (loss.mean_mw > schedule_.urgent_hz_per_s * inertia_ &&
        !may_have_pulse(onset, error_count, -pulse_hz) &&
        !may_have_pulse(onset, error_count, pulse_hz)) {
      return contradiction_weight * unseen_pulse_probability;
    }
    const bool is_shed_unseen =
        sequence.outcome == LossOutcome::shed && weigh_opening(sequence) < 1 &&
        !may_have_pulse(onset + sequence.delay_count,
                        schedule_.jump_count + get_delay_step(sequence.delay_count) / 2, pulse_hz);
    return is_shed_unseen ? unseen_pulse_probability : 1;
  }

  /// A breaker of the substation that opened before a held loss was due shows a shed, and its time.
  double weigh_opening(const StepSequence& sequence) const {
    if (!evidence_.opening_index) {
      return sequence.outcome == LossOutcome::shed ? unseen_shed_probability : 1;
    }
    const SampleIndex delay = *evidence_.opening_index - sequence.onset_index;
    if (delay >= ShedSchedule::lasting_loss_count - schedule_.max_breaker_count) {
      return 1;
    }
    if (sequence.outcome != LossOutcome::shed) {
      return contradiction_weight * contradiction_weight;
    }
    return std::abs(delay - sequence.delay_count) <= schedule_.max_breaker_count
               ? 1
               : contradiction_weight;
  }

  const wire::GridModel& grid_;
  const Trace& trace_;
  const ShedSchedule& schedule_;
  const FallEvidence& evidence_;
  SampleIndex last_step_index_;  ///< The trace does not show a later second step yet.
  double inertia_;
  double largest_mw_;
  double floor_hz_;      ///< The lowest deviation in the last swing period.
  bool has_ended_hold_;  ///< Frequency has been lower than the fleet lets a held loss take it.
  StepLikelihood likelihood_;
  std::vector<Cause> causes_;
  std::vector<SourceCurves> curves_;  ///< By source.
  std::vector<int> delays_;
  std::map<Node, StepLikelihood::Fit> fits_;  ///< Each probability is a logarithm.
};

}  // namespace

std::optional<IdentifiedLoss> fit_steps(const LossIdentifier& identifier, const SwingModel& model,
                                        const ShedSchedule& schedule,
                                        const FallEvidence& evidence) {
  const FallEvidence narrowed =
      narrow_onsets(evidence, identifier.get_trace(), schedule.jump_count);
  return SequenceSearch(identifier, model, schedule, narrowed).find_loss();
}

}  // namespace zomara
