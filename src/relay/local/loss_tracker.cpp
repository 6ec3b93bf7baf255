#include "relay/local/loss_tracker.hpp"

#include "model/signatures/cut_off_contract.hpp"

namespace zomara {
namespace {

/// The logarithm of the odds of a loss from which a disturbance is remembered.
constexpr double candidate_evidence = -4;

/// Whether a steady frequency has begun to fall. Beside large units a loss may show nothing else.
bool has_begun_to_fall(const Trace& trace, SampleIndex now) {
  const SampleIndex earlier = now - ShedSchedule::max_fault_count;
  trace.prefetch_points(earlier, earlier + 1);
  // The first test spares a quiet sample the medians.
  if (!(trace.get_point(earlier).deviation_hz - trace.get_point(now).deviation_hz >
            2 * max_wander_hz &&
        measure_recent_fall_hz(trace, now) > 2 * max_wander_hz)) {
    return false;
  }
  // The crest of a swing is steady in one of these intervals, but not in all.
  return std::ranges::all_of(std::array{0, 1, 2}, [&](int half_count) {
    return std::abs(measure_recent_fall_hz(
               trace, earlier - half_count * ShedSchedule::max_fault_count / 2)) < max_wander_hz;
  });
}

}  // namespace

void LossTracker::add_sample(const BusMonitor& bus, SampleIndex step_index) {
  const SampleIndex now = bus.get_now();
  // No rule sizes a loss that began before or just after missed samples. On an overloaded host, a
  // filter for the jump of each gap would cause the next gap.
  const bool follows_pause = bus.get_resumption_index() > now - ShedSchedule::max_fault_count;
  if (jump_ && (follows_pause || now - jump_->index >= ShedSchedule::standalone_count)) {
    stop_filter();
  }
  if (!jump_ && !follows_pause &&
      (bus.get_trace().get_point(now).is_jump || has_begun_to_fall(bus.get_trace(), now)) &&
      now - step_index > SampleIndex{2} * bus.get_schedule().get_settling_count()) {
    jump_ = {now, bus.get_frequency_sigma_hz(), bus.get_voltage_sigma_pu()};
  }
  if (candidate_ && now - candidate_->get_onset_index() > ShedSchedule::standalone_count) {
    candidate_.reset();
  }
}

bool LossTracker::update_candidate(const BusMonitor& bus,
                                   const std::function<LossPrior(SampleIndex)>& make_prior) {
  // A summary normally arrives before this, so a connected relay spends no time on a loss.
  if (!jump_ || bus.get_now() - jump_->index < bus.get_schedule().confirmation_count) {
    return false;
  }
  if (!filter_) {
    LossPrior prior = make_prior(jump_->index);
    prior.frequency_sigma_hz = jump_->frequency_sigma_hz;
    prior.voltage_sigma_pu = jump_->voltage_sigma_pu;
    filter_ = std::make_unique<LossFilter>(std::move(prior), bus.get_trace(), jump_->index);
  }
  filter_->read_samples(bus.get_trace());
  const bool is_adopted = adopt_belief(filter_->compute_belief());
  if (!filter_->is_active()) {
    stop_filter();
  }
  return is_adopted;
}

bool LossTracker::adopt_belief(LossBelief belief) {
  const bool is_same = candidate_ && candidate_->jump_index == jump_->index;
  if (belief.evidence < candidate_evidence) {
    if (is_same) {
      candidate_->belief.evidence = belief.evidence;
    }
    return false;
  }
  // A held loss outlives its filter, and only a likelier one replaces it.
  if (candidate_ && !is_same && !candidate_->is_sized() &&
      belief.evidence < candidate_->belief.evidence) {
    return false;
  }
  std::optional<SampleIndex> sized_index = is_same ? candidate_->sized_index : std::nullopt;
  if (sized_index &&
      belief.explanations.front().onset_index >= *sized_index + CutOffContract::overdue_count) {
    sized_index.reset();
  }
  candidate_ = {std::move(belief), jump_->index, true, sized_index};
  return true;
}

void LossTracker::stop_filter() {
  jump_.reset();
  filter_.reset();
  if (candidate_) {
    candidate_->is_filtered = false;
  }
}

}  // namespace zomara
