#include "relay/local/loss_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"

namespace zomara {
namespace {

using Contract = CutOffContract;

/// The logarithm of the odds of a loss from which a relay opens although a shed or a swing hides
/// the fall of frequency. One bus in 1,000 passes it in a fault. An opening in the substation is
/// worth as much, so it confirms no disturbance that is likelier to be something else.
constexpr double answered_evidence = 2 * lasting_evidence;

/// That for a further loss, which the model of the earlier grid describes less well.
constexpr double further_evidence = 3 * lasting_evidence;

/// No fault reaches this. A low frequency at the end of the hold is worth as much.
constexpr double conclusive_evidence = 3 * answered_evidence;

/// The responses begin on a steady grid, and a jump in a swing is usually the reclosing of the line
/// that caused it. A loss there has this much less evidence.
constexpr double swing_evidence = further_evidence;

/// A fleet that works sheds at least this share of a loss at once, unless it reserves all of it.
constexpr double min_shed_share = 0.25;

/// A fleet's own error leaves it short of a position beyond this share of the loss.
constexpr double ordered_share = 0.95;

/// The risk of an opening that is in order: the fleet may have replaced the relay already.
constexpr double opening_risk = 0.01;

/// One bus sizes a loss to about this share, so each limit on the size is that much lower.
constexpr double size_error_share = 0.09;

/// An over-shed is final and an under-shed is not, so the whole amount is this quantile.
constexpr double whole_quantile = 0.35;

/// The whole amount is within the tolerance of this quantile, with two mean feeders to spare. It
/// gives up at most the same share of itself for that.
constexpr double over_shed_risk = 0.2;

/// After a unit's shed, frequency falls as far as the trip would lower it in this time. The
/// exciters overshoot.
constexpr double overshoot_s = 0.4;

/// Voltage relief and swings can hide all but this share of the fall that a loss should cause.
constexpr double min_fall_share = 0.2;

/// One bus can lead the grid's frequency by a quarter of its fall, so it outwaits a limit that far.
constexpr double lead_ratio = 1.25;

/// Switching in the substation moves its voltage by less than this.
constexpr double min_rise_pu = 0.012;

/// The position at which staying closed and opening are equally likely to break a promise. Only a
/// loss from `min_loss_mw` requires an opening.
double compute_share_mw(const LossBelief& belief, double min_loss_mw) {
  const auto find_position_mw = [&](double required_share, double allowed_share) {
    return belief.find_boundary_mw([&](double mw) {
      return 1 - belief.compute_probability_below(std::max(mw / required_share, min_loss_mw)) >
             opening_risk + belief.compute_probability_below(mw / allowed_share);
    });
  };
  // The second passes the reach of one size only as far as the promise for a larger one requires.
  return std::max(find_position_mw(Contract::mean_share, Contract::reach_share),
                  find_position_mw(ShedSchedule::cut_off_share, ordered_share));
}

/// The candidate as the rules' conditions see it.
class CandidateView {
 public:
  explicit CandidateView(const RuleContext& context)
      : context_(context),
        belief_(context.candidate->belief),
        onset_(context.candidate->get_onset_index()),
        age_(context.now - onset_ + 1),
        is_further_loss_(context.incident.is_further_loss(onset_)),
        level_hz_(context.bus.get_level_hz()),
        fall_hz_per_s_(belief_.compute_mean([&](const LossExplanation& loss) {
          return loss.get_mw() / predict_inertia(context.incident.model, loss.unit, context.now);
        })) {}

  std::optional<LocalRule> select_rule() const {
    const double evidence = sum_evidence();
    if (evidence < (is_further_loss_ ? further_evidence : lasting_evidence) ||
        context_.was_paused_since(onset_)) {
      return std::nullopt;
    }
    // By then a shed would have restored the voltage, and even a delayed clearing too.
    if (context_.inputs.has_voltage_collapse) {
      return age_ >= Contract::clear_count ? std::optional(LocalRule::whole) : std::nullopt;
    }
    // A fault or a reclosing can imitate any size, so only frequency confirms a loss that no known
    // generation explains.
    const bool is_confirmed =
        !is_likely(&LossExplanation::is_hidden) || context_.bus.get_low_count() > 0;
    // The fleet keeps no schedule for a small loss.
    const bool is_awaited = compute_unshed_probability() > min_certainty &&
                            belief_.compute_quantile_mw(0.5) >
                                (1 - 2 * size_error_share) * context_.get_standalone_mw();
    if (is_confirmed &&
        (is_awaited
             ? is_overdue() && is_lasting() && (is_answerable(evidence) || !may_await_clearing())
             : is_shed_too_small(evidence)) &&
        !may_batteries_cover()) {
      return LocalRule::whole;
    }
    // A further loss needs no share, and the openings of other relays can imitate one.
    if (!is_further_loss_ &&
        (is_awaited ? is_confirmed && has_outlasted_hold(evidence) : is_share_due(evidence))) {
      return LocalRule::share;
    }
    return std::nullopt;
  }

 private:
  template <typename Predicate>
  bool is_likely(Predicate predicate) const {
    return belief_.compute_mean(predicate) > 0.5;
  }

  /// The belief's evidence, with that of the substation's breakers and of a lasting low frequency.
  double sum_evidence() const {
    // The relay's own step may have caused either.
    if (context_.incident.position_mw > 0) {
      return belief_.evidence;
    }
    // No fault that the grid rides through leaves frequency that low for so long.
    const bool is_low = age_ >= Contract::held_count &&
                        context_.bus.get_low_count() > Contract::overdue_count &&
                        level_hz_ < -lead_ratio * context_.schedule.low_fall_hz;
    return belief_.evidence - (context_.bus.was_swinging_before(onset_) ? swing_evidence : 0) +
           answered_evidence * (int{context_.inputs.opening_index > onset_} +
                                int{context_.inputs.has_voltage_collapse}) +
           (is_low ? conclusive_evidence : 0);
  }

  /// The margin of `answered_evidence` is for errors of the model, which no blocked sample has.
  bool is_answerable(double evidence) const {
    const SampleIndex count = std::min<SampleIndex>(age_, Contract::clear_count);
    double valid_share = 0;
    for (SampleIndex index = onset_; index < onset_ + count; ++index) {
      valid_share += context_.bus.get_trace().get_point(index).is_valid() ? 1.0 / count : 0;
    }
    return evidence > std::lerp(lasting_evidence, answered_evidence, valid_share);
  }

  /// Whether frequency is low enough for the fleet's hold to have ended.
  bool has_passed_hold() const { return level_hz_ < -context_.schedule.hold_fall_hz / lead_ratio; }

  /// Whether the first openings of a fleet would have shown after `count` samples.
  bool is_past_deadline(SampleIndex count) const {
    return count >= Contract::overdue_count ||
           (count >= Contract::urgent_overdue_count &&
            fall_hz_per_s_ * to_seconds(count * sample_period) > context_.schedule.hold_fall_hz);
  }

  /// The probability that no fleet has shed. Openings that begin after its deadline are those of
  /// other relays with no network.
  double compute_unshed_probability() const {
    return belief_.compute_mean([this](const LossExplanation& loss) {
      return loss.shed_share < min_shed_share ||
             (!is_further_loss_ &&
              (context_.is_network_down ||
               (!loss.has_fault && is_past_deadline(loss.shed_index - loss.onset_index + 1))));
    });
  }

  /// Whether frequency has passed the end of any hold. The fleet does not hold a unit's trip, whose
  /// fall goes on while the exciters overshoot.
  bool is_critical() const {
    const ShedSchedule& schedule = context_.schedule;
    return level_hz_ - fall_hz_per_s_ * lead_s < -lead_ratio * schedule.hold_fall_hz ||
           (is_likely(&LossExplanation::is_unit) && age_ >= Contract::urgent_overdue_count &&
            context_.bus.get_low_count() > 0 &&
            level_hz_ - fall_hz_per_s_ * overshoot_s < -2 * schedule.hold_fall_hz);
  }

  /// Whether there is time to see if backup protection has cleared a fault. An urgent loss leaves
  /// none, because openings at different times can collapse the voltage of a weak area.
  bool may_await_clearing() const {
    return fall_hz_per_s_ < context_.schedule.urgent_hz_per_s && age_ < Contract::clear_count &&
           !is_critical();
  }

  bool is_overdue() const {
    if (is_likely(&LossExplanation::has_fault)) {
      return is_critical();
    }
    const double fall_s = to_seconds((age_ - context_.schedule.jump_count) * sample_period);
    return is_past_deadline(age_) && context_.bus.find_level_hz(onset_ - 1) - level_hz_ >
                                         min_fall_share * fall_hz_per_s_ * fall_s;
  }

  /// Batteries ramp, so they leave no step like a shed's. If they can cover most of the loss, only
  /// an imbalance that outlasts their response and a swing shows that no fleet has acted.
  bool may_batteries_cover() const {
    const double loss_mw = belief_.compute_mean(&LossExplanation::get_mw);
    const double battery_mw = context_.header.battery_mw();
    return battery_mw > (1 - Contract::prompt_share) * loss_mw && !context_.is_network_down &&
           !is_critical() &&
           (age_ < Contract::clear_count ||
            context_.measure_imbalance_mw(onset_ + Contract::urgent_overdue_count, context_.now) <
                loss_mw / 2);
  }

  bool is_lasting() const {
    return context_.candidate->is_filtered ||
           context_.measure_imbalance_mw(context_.now - Contract::overdue_count, context_.now) >
               belief_.compute_mean(&LossExplanation::get_mw) / 2;
  }

  /// A fleet would have completed its shed before frequency became critical.
  bool is_shed_too_small(double evidence) const {
    return is_answerable(evidence) && !is_further_loss_ && is_critical() &&
           belief_.compute_mean(&LossExplanation::shed_share) < Contract::prompt_share;
  }

  /// Generation that returns has left frequency above the end of the fleet's hold.
  bool has_outlasted_hold(double evidence) const {
    return age_ >= Contract::held_count &&
           ((is_likely(&LossExplanation::is_unit) ? is_answerable(evidence) : has_passed_hold()) ||
            is_lasting());
  }

  /// Whether a steady voltage has stepped up at the onset, as no fault does. The loss of a source
  /// that absorbed Mvar can raise it further than any simulated loss, which the filter marks as
  /// one.
  bool has_voltage_risen() const {
    const BusMonitor& bus = context_.bus;
    const SampleIndex first = onset_ - ShedSchedule::max_fault_count;
    const SampleIndex last = onset_ + context_.schedule.confirmation_count;
    const double earlier_pu = bus.find_level_range(&TracePoint::voltage_pu, first, onset_ - 1).high;
    for (SampleIndex index = first; index <= last; ++index) {
      if (const TracePoint& point = bus.get_trace().get_point(index);
          !point.is_valid() || point.voltage_pu < earlier_pu - min_rise_pu) {
        return false;
      }
    }
    return bus.find_level_range(&TracePoint::voltage_pu, last, last).low > earlier_pu + min_rise_pu;
  }

  /// The share waits for the whole response, unless others have shed too little.
  bool is_share_due(double evidence) const {
    if (!is_answerable(evidence) ||
        (is_likely(&LossExplanation::is_hidden) && evidence < conclusive_evidence)) {
      return false;
    }
    // The fleet replaces silent relays early if it has shed little, or if frequency is low.
    if (age_ >= Contract::prompt_count && compute_unshed_probability() < 0.5 &&
        (belief_.compute_mean(&LossExplanation::shed_share) < Contract::prompt_share ||
         has_passed_hold())) {
      return true;
    }
    // A fleet holds generation that stops in a fault, so what looks like its shed is the return.
    const bool may_have_returned =
        is_likely([](const LossExplanation& loss) { return !loss.unit && loss.has_fault; }) &&
        context_.inputs.opening_index < onset_ && !has_passed_hold() && !has_voltage_risen();
    return !may_have_returned && (!context_.candidate->is_filtered || is_critical());
  }

  const RuleContext& context_;
  const LossBelief& belief_;
  SampleIndex onset_;
  SampleIndex age_;
  bool is_further_loss_;
  double level_hz_;
  double fall_hz_per_s_;  ///< That the loss causes with nothing shed.
};

/// A surplus before a loss is load that has dropped, unless a shed has caused it. A loss that is no
/// unit may be that load's return. A unit's trip is offset only by a drop of the last 2 s.
double measure_dropped_mw(const RuleContext& context, const LossBelief& belief) {
  const SampleIndex last =
      belief.explanations.front().onset_index - SampleIndex{2} * context.schedule.jump_count;
  if (last - context.step_index < ShedSchedule::overshoot_count) {
    return 0;
  }
  const double surplus_mw = -context.measure_imbalance_mw(last - Contract::clear_count, last);
  const double older_mw =
      -context.measure_imbalance_mw(last - SampleIndex{2} * check_count, last - check_count);
  const double mw = surplus_mw - std::lerp(context.inputs.opened_mw, older_mw,
                                           belief.compute_mean(&LossExplanation::is_unit));
  return mw > ShedSchedule::wander_share * context.header.load_mw() ? mw : 0;
}

}  // namespace

std::optional<RuleResult> size_loss(const RuleContext& context, const LossBelief& belief,
                                    LocalRule rule) {
  if (belief.explanations.empty()) {
    return std::nullopt;
  }
  const LocalIncident& incident = context.incident;
  const SampleIndex onset = belief.explanations.front().onset_index;
  const double dropped_mw = measure_dropped_mw(context, belief);
  const double net_mw = belief.compute_quantile_mw(whole_quantile) - dropped_mw;
  double mw = compute_share_mw(belief, (1 - size_error_share) * context.get_standalone_mw());
  double position_mw = mw;
  if (rule == LocalRule::whole) {
    if (dropped_mw > 0 && !(context.bus.get_level_hz() < -context.schedule.surplus_hz)) {
      return std::nullopt;
    }
    mw = std::max({mw - dropped_mw, net_mw, 0.0});
    const double limit_mw =
        ShedSchedule::max_shed_ratio * (belief.compute_quantile_mw(over_shed_risk) - dropped_mw) -
        2 * context.get_feeder_mw();
    // A fleet replaces failed relays itself, and a later rank would break its order. It is late in
    // a fault.
    const bool may_have_fleet = belief.compute_mean([](const LossExplanation& loss) {
      return loss.has_fault || loss.shed_share > min_shed_share;
    }) > 0.5;
    position_mw =
        std::clamp(limit_mw, (1 - over_shed_risk) * mw,
                   may_have_fleet ? mw : mw / (1 - replaced_share * context.failed_share));
    // Cheaper ranks may not share a fall of this feeder's load, so only top-ups allow for that.
    position_mw /= std::max(1.0, context.inputs.load_ratio);
  } else if (dropped_mw > 0) {
    // A fleet sheds nothing for that return, and it leaves frequency low only if governors have
    // answered the drop. One of these signs confirms a trip, and any other loss needs both.
    const bool is_shed = belief.compute_mean(&LossExplanation::shed_share) >= min_shed_share ||
                         context.inputs.opening_index >= onset;
    const bool is_low = context.bus.get_low_count() > 0;
    const bool may_be_return = belief.compute_mean(&LossExplanation::is_unit) < 0.5
                                   ? !(is_shed && is_low)
                                   : !(is_shed || is_low);
    position_mw = mw = may_be_return ? 0 : std::min(mw, net_mw);
  }
  // A fleet that works has commanded the batteries, which precede rank 1.
  if (rule == LocalRule::share) {
    position_mw = std::max(0.0, position_mw - context.header.battery_mw());
  }
  const double earlier_mw =
      incident.is_further_loss(onset) ? incident.position_mw : incident.loss.earlier_mw;
  return RuleResult{rule, earlier_mw + position_mw, rule == LocalRule::whole,
                    LocalLoss{onset, belief, earlier_mw, mw, dropped_mw}};
}

std::optional<RuleResult> size_candidate(const RuleContext& context, LocalRule rule) {
  std::optional<RuleResult> result = size_loss(context, context.candidate->belief, rule);
  if (result) {
    result->has_sized_candidate = true;
  }
  return result;
}

std::optional<RuleResult> apply_loss_rules(const RuleContext& context) {
  const std::optional<LocalRule> rule = context.candidate && !context.candidate->is_sized()
                                            ? CandidateView(context).select_rule()
                                            : std::nullopt;
  return rule ? size_candidate(context, *rule) : std::nullopt;
}

}  // namespace zomara
