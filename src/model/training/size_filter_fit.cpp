#include "model/training/size_filter_fit.hpp"

#include <Eigen/Cholesky>
#include <map>

namespace zomara {
namespace {

/// A loss this shortly before a sample barely moves it, so its onset may be found a sample late.
constexpr double max_hidden_delay_s = 0.006;

// The noise of one fleet mean, and of its baseline. It keeps the weights small.
constexpr double frequency_sigma_hz = 0.0005;
constexpr double voltage_sigma_pu = 0.0002;

}  // namespace

void SizeFilterFit::add_losses(int hypothesis_index, const std::vector<SimulatedLoss>& losses) {
  for (const SimulatedLoss& loss : losses) {
    const int first = loss.delay_s < max_hidden_delay_s && examples_.size() % 2 == 0 ? 1 : 0;
    Eigen::MatrixXf values = loss.values.middleCols(2 * first, 2 * size_filter_length);
    const auto get_column = [&](int index) {
      const std::span column(values.col(index).data(), values.rows());
      graph_.fill_missing_values(column);
      return column;
    };
    Example& example =
        examples_.emplace_back(Example{hypothesis_index, loss.size_mw, Features::Zero()});
    for (int sample = 0; sample < size_filter_length; ++sample) {
      std::ranges::copy(weights_.compute_means(get_column(2 * sample), get_column(2 * sample + 1)),
                        example.features_per_mw.data() + sample * fleet_mean_count);
    }
    example.features_per_mw /= loss.size_mw;
  }
}

void SizeFilterFit::write_filter(wire::GridModel& model) const {
  if (std::ssize(examples_) < 2 * Features::RowsAtCompileTime) {
    return;
  }
  const Features variances = Eigen::Vector2d(frequency_sigma_hz, voltage_sigma_pu)
                                 .cwiseAbs2()
                                 .replicate<Features::RowsAtCompileTime / 2, 1>();
  // Line losses bias the filter by a share that depends on the bus and grows with the size. The
  // filter therefore minimizes only the variation about each bus's own line.
  struct BusFit {
    Eigen::Matrix2d normal = Eigen::Matrix2d::Zero();
    Eigen::MatrixXd moments = Eigen::MatrixXd::Zero(Features::RowsAtCompileTime, 2);

    Features predict_features(double size_mw) const {
      return moments * normal.ldlt().solve(Eigen::Vector2d(1, size_mw));
    }
  };
  std::map<std::uint32_t, BusFit> fits;
  for (const Example& example : examples_) {
    BusFit& fit = fits[model.hypotheses(example.hypothesis_index).bus()];
    const Eigen::Vector2d terms(1, example.size_mw);
    fit.normal += terms * terms.transpose();
    fit.moments += example.features_per_mw * terms.transpose();
  }
  Eigen::MatrixXd scatter = Eigen::MatrixXd::Zero(variances.size(), variances.size());
  Eigen::VectorXd mean = Features::Zero();
  for (const Example& example : examples_) {
    const BusFit& fit = fits[model.hypotheses(example.hypothesis_index).bus()];
    const Features error = example.features_per_mw - fit.predict_features(example.size_mw);
    scatter.noalias() += error * error.transpose();
    scatter.diagonal() += variances / (example.size_mw * example.size_mw);
    mean += example.features_per_mw / examples_.size();
  }
  Features filter = scatter.ldlt().solve(mean);
  filter /= filter.dot(mean);
  model.mutable_size_filter()->Add(filter.begin(), filter.end());

  for (wire::Hypothesis& hypothesis : *model.mutable_hypotheses()) {
    if (!hypothesis.has_unit()) {
      const BusFit& fit = fits[hypothesis.bus()];
      const double low_mw = hypothesis.mean_mw() - hypothesis.sigma_mw();
      const double high_mw = hypothesis.mean_mw() + hypothesis.sigma_mw();
      const double low_output_mw = low_mw * filter.dot(fit.predict_features(low_mw));
      hypothesis.set_size_gain(
          (high_mw - low_mw) /
          (high_mw * filter.dot(fit.predict_features(high_mw)) - low_output_mw));
      hypothesis.set_size_offset_mw(low_mw - hypothesis.size_gain() * low_output_mw);
    }
  }
  // The error is weighted by size, because the tolerance of a small loss is not relative.
  double sum_of_squares = 0;
  double total_weight = 0;
  for (const Example& example : examples_) {
    const wire::Hypothesis& hypothesis = model.hypotheses(example.hypothesis_index);
    const double weight = example.size_mw * example.size_mw;
    total_weight += weight;
    sum_of_squares +=
        weight * std::pow(hypothesis.size_offset_mw() / example.size_mw +
                              hypothesis.size_gain() * filter.dot(example.features_per_mw) - 1,
                          2);
  }
  model.set_size_relative_sigma(std::sqrt(sum_of_squares / total_weight));
}

}  // namespace zomara
