#include "relay/estimation/shed_knowledge.hpp"

#include <numeric>

#include "relay/estimation/hypothesis_bank.hpp"

namespace zomara {
namespace {

/// The share of commanded load that opens in each later sample period. Breakers take 50 to 80 ms,
/// and other relays send their commands a period or two earlier or later.
constexpr std::array opening_shares = {0.0, 0.03, 0.3, 0.5, 0.15, 0.02, 0.0};

constexpr std::size_t most_likely_delay = 3;

/// A repeated value is worth a new posterior this often, since the measured share improves.
constexpr Duration repeat_period = 100ms;

/// The total deficit that `confirmation` implies if it is complete, `score` standard errors up.
double infer_total_mw(const ShedConfirmation& confirmation, double score) {
  const Gaussian share = confirmation.measured_share;
  return (confirmation.shed_mw + score * confirmation.get_sigma_mw()) /
         std::max(share.mean - score * share.get_sigma(), 1e-3);
}

}  // namespace

void ShedKnowledge::set_expected_shed(double expected_mw) {
  if (std::isfinite(expected_mw) && expected_mw > expected_mw_) {
    commanded_mw_[0] += expected_mw - expected_mw_;
    expected_mw_ = expected_mw;
  }
}

bool ShedKnowledge::add_confirmation(GridTime as_of, double shed_mw, double unseen_mw) {
  if (!std::isfinite(shed_mw) || shed_mw <= 0 || as_of < newest_as_of_) {
    return false;
  }
  newest_as_of_ = as_of;
  // Openings that noise hid from the filter can still enter it now.
  commanded_mw_[most_likely_delay] += std::max(shed_mw - confirmed_mw_, 0.0);
  confirmed_mw_ = std::max(confirmed_mw_, shed_mw);
  if (as_of > newest_time_) {
    pending_ = {as_of, shed_mw, unseen_mw};
    return false;
  }
  return select_confirmation({as_of, shed_mw, unseen_mw});
}

double ShedKnowledge::advance_sample() {
  const double opening_mw =
      std::inner_product(commanded_mw_.begin(), commanded_mw_.end(), opening_shares.begin(), 0.0);
  std::shift_right(commanded_mw_.begin(), commanded_mw_.end(), 1);
  commanded_mw_[0] = 0;
  return opening_mw;
}

void ShedKnowledge::record_sample(const Observation& observation, const HypothesisBank& bank) {
  constexpr double min_weight = 0.9;
  const Hypothesis& best = bank.get_best_hypothesis();
  if (!best.loss) {
    return;
  }
  const int loss_count = best.loss->count;
  record_step(best.fit.shed_mw.mean / std::max(best.filter.get_mean(SwingFilter::coupled_lost_mw),
                                               observation.min_loss_step_mw));
  double weight = 0;
  double sum = 0;
  double square_sum = 0;
  for (const Hypothesis& hypothesis : bank.get_hypotheses()) {
    // Another step hides the shed load for two samples, in which its distribution has several
    // modes.
    if (hypothesis.loss && hypothesis.loss->count == loss_count &&
        (hypothesis.step_history & 0b11) == 0) {
      const Gaussian share = hypothesis.compute_shed_share().value;
      weight += hypothesis.weight;
      sum += hypothesis.weight * share.mean;
      square_sum += hypothesis.weight * (square(share.mean) + share.variance);
    }
  }
  if (weight > min_weight) {
    record_measurement(observation.time, {sum / weight, square_sum / weight - square(sum / weight)},
                       loss_count);
  }
}

void ShedKnowledge::record_step(double share) {
  step_sum_ += share;
  if (selected_) {
    selected_->later_share += share;
  }
}

void ShedKnowledge::record_measurement(GridTime time, Gaussian shed_share, int loss_count) {
  newest_time_ = time;
  get_measurement(time) = {time, shed_share, loss_count, step_sum_};
  if (pending_ && pending_->as_of <= time) {
    select_confirmation(*pending_);
    pending_.reset();
  }
}

ShedKnowledge::Measurement& ShedKnowledge::get_measurement(GridTime time) {
  const auto sample_number = static_cast<std::uint64_t>(time.time_since_epoch() / sample_period);
  return measurements_[sample_number % measurements_.size()];
}

bool ShedKnowledge::select_confirmation(ShedConfirmation confirmation) {
  // Between two samples, the later one cannot overstate the total.
  const Measurement& measurement = get_measurement(confirmation.as_of + sample_period - 1ns);
  if (std::chrono::abs(measurement.time - confirmation.as_of) >= sample_period ||
      measurement.loss_count == 0) {
    return false;
  }
  confirmation.measured_share = measurement.shed_share;
  confirmation.loss_count = measurement.loss_count;
  confirmation.later_share = step_sum_ - measurement.step_sum;
  // A smaller value is the sender's correction.
  if (selected_ && selected_->loss_count == confirmation.loss_count &&
      confirmation.shed_mw >= selected_->shed_mw) {
    const bool is_repeat = confirmation.shed_mw == selected_->shed_mw &&
                           confirmation.unseen_mw >= selected_->unseen_mw &&
                           confirmation.as_of < selected_->as_of + repeat_period;
    const double ratio = infer_total_mw(*selected_, -3) / infer_total_mw(confirmation, 1);
    const bool is_less_complete =
        ratio > 1 && confirmation.unseen_mw > (ratio - 1) * confirmation.shed_mw;
    if (is_repeat || is_less_complete) {
      return false;
    }
  }
  selected_ = confirmation;
  return true;
}

}  // namespace zomara
