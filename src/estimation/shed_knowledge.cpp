#include "estimation/shed_knowledge.hpp"

#include <numeric>

namespace zomara {
namespace {

using enum SwingFilter::State;

/// The share of commanded load that opens in each later sample period. Breakers take 50 to 80 ms,
/// and other relays send their commands a period or two earlier or later.
constexpr std::array<Gaussian, 7> opening_shares = {
    Gaussian::from_sigma(0, 0.03),    Gaussian::from_sigma(0.03, 0.08),
    Gaussian::from_sigma(0.3, 0.15),  Gaussian::from_sigma(0.5, 0.15),
    Gaussian::from_sigma(0.15, 0.12), Gaussian::from_sigma(0.02, 0.05),
    Gaussian::from_sigma(0, 0.02)};

struct CoverageClass {
  double probability = 0;
  Gaussian ratio;
};

/// The true shed load over the confirmed load. Usually every opening is confirmed, but any number
/// can be missing, so the distribution has a sharp lower edge and a long upper tail.
constexpr std::array<CoverageClass, 5> coverage_classes = {
    {{0.5, Gaussian::from_sigma(1.01, 0.02)},
     {0.2, Gaussian::from_sigma(1.1, 0.04)},
     {0.13, Gaussian::from_sigma(1.27, 0.08)},
     {0.1, Gaussian::from_sigma(1.65, 0.17)},
     {0.07, Gaussian::from_sigma(2.6, 0.4)}}};
constexpr double excess_unseen_probability = 0.01;
constexpr double max_coverage_ratio = 2.5;
constexpr double confirmation_sigma_mw = 0.3;

/// The coupled MW that opened in the last `duration`.
double sum_recent_shed_mw(const Hypothesis& hypothesis, Duration duration) {
  const auto& recent_mw = hypothesis.recent_shed_mw;
  const auto count = std::clamp<std::int64_t>(duration / sample_period, 0, std::ssize(recent_mw));
  return std::accumulate(recent_mw.begin(), recent_mw.begin() + count, 0.0);
}

/// True until the newest loss has had time to show a ramp after its phase spike.
bool is_last_loss_unproven(const Hypothesis& hypothesis, GridTime time) {
  const int sample_count = hypothesis.voltage ? 2 : 6;
  return hypothesis.loss_count > 0 && time - hypothesis.last_onset < sample_count * sample_period;
}

/// Linear functions of one filter's state: the total, the missing and the shed MW, and the MW that
/// had been shed at the time of the confirmation.
struct Projection {
  enum Index : std::uint8_t { total, missing, shed, confirmed };

  Projection(const SwingFilter& filter, double later_coupled_mw) {
    constexpr std::array states = {lost_mw, shed_mw, inverse_coupling};
    Eigen::Vector3d state_mean;
    Eigen::Matrix3d state_covariance;
    for (int row = 0; row < 3; ++row) {
      state_mean[row] = filter.get_mean(states[row]);
      for (int column = 0; column < 3; ++column) {
        state_covariance(row, column) = filter.get_covariance(states[row], states[column]);
      }
    }
    const Eigen::Matrix<double, 4, 3> map{
        {1, 0, 0}, {1, -1, 0}, {0, 1, 0}, {0, 1, -later_coupled_mw}};
    mean = map * state_mean;
    covariance = map * state_covariance * map.transpose();
  }

  /// Returns the likelihood of `measurement_mw`.
  double condition_on(Gaussian measurement_mw) {
    const Gaussian prediction{mean[confirmed],
                              covariance(confirmed, confirmed) + measurement_mw.variance};
    const Eigen::Vector4d cross = covariance.col(confirmed);
    mean += cross * ((measurement_mw.mean - prediction.mean) / prediction.variance);
    covariance -= cross * (cross.transpose() / prediction.variance);
    return std::exp(prediction.get_log_density(measurement_mw.mean));
  }

  Gaussian get_marginal(Index index) const { return {mean[index], covariance(index, index)}; }

  Eigen::Vector4d mean;
  Eigen::Matrix4d covariance;
};

/// Accumulates weighted projections into the posteriors of one estimate.
class PosteriorWriter {
 public:
  PosteriorWriter(DeficitEstimate& estimate, double extra_relative_sigma)
      : estimate_(estimate), extra_relative_sigma_(extra_relative_sigma) {
    estimate.total_mw.clear();
    estimate.missing_mw.clear();
  }

  /// Later components get half their weight without this share of the total, so that it does not
  /// raise any lower bound.
  void set_unproven_share(double share) { unproven_share_ = share; }

  void add_component(double weight, const Projection& projection) {
    constexpr double min_relative_weight = 1e-8;
    if (!(weight > min_relative_weight * total_weight_)) {
      return;
    }
    const Gaussian total = add_misfit(projection.get_marginal(Projection::total));
    const Gaussian missing = add_misfit(projection.get_marginal(Projection::missing));
    const Gaussian shed = projection.get_marginal(Projection::shed);
    const int variant_count = unproven_share_ > 0 ? 2 : 1;
    for (int variant = 0; variant < variant_count; ++variant) {
      const double omitted_mw = variant * unproven_share_ * total.mean;
      const double scale = 1 - variant * unproven_share_;
      estimate_.total_mw.add_component(weight / variant_count, total.mean - omitted_mw,
                                       scale * total.get_sigma());
      estimate_.missing_mw.add_component(weight / variant_count, missing.mean - omitted_mw,
                                         scale * missing.get_sigma());
    }
    total_weight_ += weight;
    shed_sum_ += weight * shed.mean;
    shed_square_sum_ += weight * (shed.mean * shed.mean + shed.variance);
  }

  void write_shed() {
    const double mean_mw = shed_sum_ / total_weight_;
    estimate_.shed_mw = mean_mw;
    estimate_.shed_sigma_mw =
        Gaussian{mean_mw, shed_square_sum_ / total_weight_ - mean_mw * mean_mw}.get_sigma();
  }

 private:
  Gaussian add_misfit(Gaussian value_mw) const {
    const double sigma_mw = extra_relative_sigma_ * value_mw.mean;
    return {value_mw.mean, value_mw.variance + sigma_mw * sigma_mw};
  }

  DeficitEstimate& estimate_;
  double extra_relative_sigma_;
  double unproven_share_ = 0;
  double total_weight_ = 0;
  double shed_sum_ = 0;
  double shed_square_sum_ = 0;
};

}  // namespace

void ShedKnowledge::set_expected_shed(double expected_mw) {
  if (std::isfinite(expected_mw) && expected_mw > expected_mw_) {
    commanded_mw_[0] += expected_mw - std::exchange(expected_mw_, expected_mw);
  }
}

bool ShedKnowledge::add_confirmation(const Confirmation& confirmation) {
  const Confirmation& newest = confirmations_[0];
  const bool is_new =
      confirmation.shed_mw != newest.shed_mw || confirmation.unseen_mw < newest.unseen_mw;
  if (!is_new || !std::isfinite(confirmation.shed_mw) || confirmation.shed_mw <= 0 ||
      confirmation.as_of < newest.as_of) {
    return false;
  }
  if (confirmation.shed_mw < newest.shed_mw) {
    confirmations_ = {};  // The sender has corrected itself.
  } else if (confirmation.as_of > newest.as_of) {
    std::shift_right(confirmations_.begin(), confirmations_.end(), 1);
  }
  confirmations_[0] = confirmation;
  return true;
}

Gaussian ShedKnowledge::advance_sample() {
  double mean_mw = 0;
  double sigma_mw = 0;
  for (std::size_t age = 0; age < commanded_mw_.size(); ++age) {
    if (commanded_mw_[age] > 0) {
      mean_mw += commanded_mw_[age] * opening_shares[age].mean;
      sigma_mw += commanded_mw_[age] * opening_shares[age].get_sigma();
    }
  }
  std::shift_right(commanded_mw_.begin(), commanded_mw_.end(), 1);
  commanded_mw_[0] = 0;
  // Feeders open whole or not at all, so many small increments are no more certain than one.
  constexpr double feeder_mw = 3;
  return {mean_mw, sigma_mw * sigma_mw + feeder_mw * mean_mw};
}

/// Returns the confirmation that covers the largest share of what had opened by its time.
ShedKnowledge::Confirmation ShedKnowledge::select_confirmation(const Hypothesis& hypothesis,
                                                               GridTime time) const {
  Confirmation best;
  double best_ratio = max_coverage_ratio;
  for (const Confirmation& confirmation : confirmations_) {
    if (confirmation.shed_mw == 0 || confirmation.as_of > time ||
        confirmation.as_of <= hypothesis.onset) {
      continue;
    }
    const double measured_mw = hypothesis.filter.get_mean(shed_mw) -
                               sum_recent_shed_mw(hypothesis, time - confirmation.as_of) *
                                   hypothesis.filter.get_mean(inverse_coupling);
    // The error of a small confirmation counts against it.
    const double ratio = (measured_mw + 3 * confirmation_sigma_mw) / confirmation.shed_mw;
    if (ratio < best_ratio) {
      best_ratio = ratio;
      best = confirmation;
    }
  }
  return best;
}

void ShedKnowledge::write_posteriors(std::span<const Hypothesis> hypotheses, GridTime time,
                                     double extra_relative_sigma, DeficitEstimate& estimate) const {
  // A confirmation that the trace contradicts is ignored, since it could raise the cut.
  constexpr double wrong_confirmation_probability = 1e-6;
  const auto [as_of, confirmed_mw, unseen_mw] = select_confirmation(hypotheses.front(), time);
  PosteriorWriter writer(estimate, extra_relative_sigma);
  for (const Hypothesis& hypothesis : hypotheses) {
    const Projection prior(hypothesis.filter, sum_recent_shed_mw(hypothesis, time - as_of));
    writer.set_unproven_share(is_last_loss_unproven(hypothesis, time) ? hypothesis.last_loss_share
                                                                      : 0);
    if (confirmed_mw == 0) {
      writer.add_component(hypothesis.weight, prior);
      continue;
    }
    for (auto [probability, ratio] : coverage_classes) {
      if ((ratio.mean - 1) * confirmed_mw > 1.5 * unseen_mw + 0.02 * confirmed_mw) {
        probability *= excess_unseen_probability;
      }
      Projection posterior = prior;
      const double likelihood = posterior.condition_on(
          {ratio.mean * confirmed_mw, ratio.variance * confirmed_mw * confirmed_mw +
                                          confirmation_sigma_mw * confirmation_sigma_mw});
      writer.add_component(hypothesis.weight * probability * likelihood * confirmed_mw, posterior);
    }
    writer.add_component(hypothesis.weight * wrong_confirmation_probability, prior);
  }
  writer.write_shed();
}

}  // namespace zomara
