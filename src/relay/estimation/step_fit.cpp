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

/// The odds that generation which stops in a fault returns.
constexpr double return_odds = 6;

/// The weight of a shed that is neither on schedule nor at the end of a hold.
constexpr double off_schedule_weight = 0.1;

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
      return loss.is_tabled && loss.unit == source.unit();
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

/// Searches a lattice of causes, outcomes, onsets and delays, and keeps every fit.
class SequenceSearch {
 public:
  SequenceSearch(const LossIdentifier& identifier, const SwingModel& model,
                 const ShedSchedule& schedule, const FallEvidence& evidence)
      : grid_(*identifier.get_grid_model()),
        schedule_(schedule),
        evidence_(evidence),
        inertia_(model.get_inertia(evidence.first_onset_index)),
        largest_mw_(model.get_largest_rating_mw()),
        has_ended_hold_(measure_trough_hz(identifier.get_trace(), evidence.last_onset_index,
                                          schedule.jump_count) < -schedule.emergency_fall_hz),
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
    for (const auto& [node, component] : fits_) {
      loss.posterior.components.push_back(component);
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

  int count_delays(LossOutcome outcome) const {
    return outcome == LossOutcome::held ? 1 : static_cast<int>(delays_.size());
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
      for (int delay_index = 1; delay_index < count_delays(outcome); delay_index += 2) {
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
            node.delay_index < count_delays(node.outcome)) {
          best = std::max(best, score_node(node));
        }
      }
    }
    return best;
  }

  ScoredNode score_node(const Node& node) {
    const auto [entry, is_new] = fits_.try_emplace(node);
    LossComponent& loss = entry->second;
    if (is_new) {
      const Cause& cause = causes_[node.cause_index];
      const wire::Hypothesis& source = grid_.sources(cause.source_index);
      const StepSequence sequence = make_sequence(node);
      loss = likelihood_.fit_sequence(sequence);
      loss.unit = source.has_unit() ? std::optional(source.unit()) : std::nullopt;
      loss.is_tabled = source.has_unit();
      loss.surplus = {source.surplus_share() * loss.mean_mw, source.surplus_sigma() * loss.mean_mw};
      loss.is_overdue =
          !is_in_fault(sequence) &&
          (loss.is_held ? loss.is_tabled
                        : sequence.delay_count >
                              schedule_.get_visible_count() +
                                  schedule_.get_fleet_sample(
                                      loss.mean_mw / inertia_ / threshold_ratio, loss.is_tabled));
      // The likelihood's own prior of an unknown size is relative, and sizes are uniform.
      loss.probability +=
          std::log(cause.probability * (cause.size ? 1 : loss.mean_mw / largest_mw_) *
                   weigh_outcome(sequence, loss) * weigh_opening(sequence)) -
          std::max(0.0, loss.mean_mw / largest_mw_ - 1) / oversize_share;
      // NaN would break the ordering of nodes.
      loss.probability = std::fmax(loss.probability, -std::numeric_limits<double>::infinity());
    }
    return {loss.probability, node};
  }

  bool is_in_fault(const StepSequence& sequence) const {
    const VoltageDip& dip = likelihood_.get_dip();
    return dip.is_fault() && sequence.onset_index <= dip.end &&
           sequence.onset_index > dip.first - 2 * schedule_.jump_count;
  }

  /// The prior of the second step, relative to that of none.
  double weigh_outcome(const StepSequence& sequence, const LossComponent& loss) const {
    if (sequence.outcome == LossOutcome::held) {
      return 1;
    }
    const VoltageDip& dip = likelihood_.get_dip();
    const int delay = sequence.delay_count;
    const double rocof_hz_per_s = loss.mean_mw / inertia_;
    const auto clearing_count = static_cast<double>(dip.end - sequence.onset_index);
    double density = 1.0 / ShedSchedule::lasting_loss_count;
    if (sequence.outcome == LossOutcome::returned) {
      const double weight =
          is_in_fault(sequence) && delay >= clearing_count ? return_odds : contradiction_weight;
      return get_delay_step(delay) * density * weight *
             (has_ended_hold_ ? contradiction_weight : 1);
    }
    // Any other loss than a unit's is shed on schedule, or held.
    density *= loss.is_tabled ? 1 : has_ended_hold_ ? schedule_odds : off_schedule_weight;
    // A round is commanded within `spread` of `sample`.
    const auto add_round = [&](double sample, double spread) {
      const double first = sample - spread + schedule_.min_breaker_count;
      const double last = sample + spread + schedule_.get_visible_count();
      density += delay >= first && delay <= last ? schedule_odds / (last - first) : 0;
    };
    for (const double ratio : {1 / threshold_ratio, threshold_ratio}) {
      // With no network, relays act once they have missed the fleet's openings.
      const double spread = schedule_.get_visible_count() / 2.0;
      add_round(schedule_.get_fleet_sample(ratio * rocof_hz_per_s, loss.is_tabled) + spread - 1,
                spread);
    }
    if (is_in_fault(sequence)) {
      const double spread = schedule_.get_fleet_sample(0, true) / 2.0;
      add_round(clearing_count + spread, spread);
    }
    return get_delay_step(delay) * density;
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
  const ShedSchedule& schedule_;
  const FallEvidence& evidence_;
  double inertia_;
  double largest_mw_;
  bool has_ended_hold_;  ///< Frequency has been about as low as the fleet lets a held loss take it.
  StepLikelihood likelihood_;
  std::vector<Cause> causes_;
  std::vector<SourceCurves> curves_;  ///< By source.
  std::vector<int> delays_;
  std::map<Node, LossComponent> fits_;  ///< Each probability is a logarithm.
};

}  // namespace

std::optional<IdentifiedLoss> fit_steps(const LossIdentifier& identifier, const SwingModel& model,
                                        const ShedSchedule& schedule,
                                        const FallEvidence& evidence) {
  return SequenceSearch(identifier, model, schedule, evidence).find_loss();
}

}  // namespace zomara
