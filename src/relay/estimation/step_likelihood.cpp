#include "relay/estimation/step_likelihood.hpp"

#include <Eigen/Cholesky>
#include <span>

namespace zomara {
namespace {

constexpr int loss_factor_count = StepCurve::max_factor_count;
constexpr int shed_factor_count = 5;

/// The loss and the shed step the voltage too, so local switching is one of this many steps.
constexpr int voltage_step_count = 4;

/// Parts of a shed come about this many samples after its first openings, from later rounds and
/// from relays that decide alone.
constexpr std::array later_round_counts{count_samples(350ms), count_samples(1s)};
constexpr double later_round_share = 0.1;
constexpr double later_round_sigma = 0.2;

/// Generation that stops in a fault has returned by then, however gradually.
constexpr int max_return_count = count_samples(1500ms);

/// The unknowns of a fit. Each column is scaled so that its unknown is standard normal.
enum Column : std::uint8_t {
  frequency_column,
  frequency_slope_column,
  voltage_column,
  spread_column,
  later_round_column,
  voltage_step_column = later_round_column + later_round_counts.size(),
  loss_factor_column = voltage_step_column + voltage_step_count,
  shed_factor_column = loss_factor_column + loss_factor_count,
  second_step_column = shed_factor_column + shed_factor_count,
  size_column,
  fault_column,
  value_column,  ///< The measurement less its prior mean.
  column_count
};
using Row = Eigen::Matrix<float, column_count, 1>;
using Loadings = Eigen::Matrix<float, loss_factor_count, 1>;

/// The shortest interval between the points of a response.
constexpr int stride = get_step_age(1);

/// A few samples of baseline, before all but the longest line faults.
constexpr int baseline_count = ShedSchedule::max_fault_count - stride;

/// Errors last for about two measurements, so each carries this share of its information.
constexpr double information_share = 0.5;

/// The simulated responses vary more than a fit's error does. Their whole variance would count
/// against large losses, and favour a small unit that fits worse.
constexpr double determinant_share = 0.6;

/// The degrees of freedom of Student's distribution: the real grid may be outside the simulated
/// ones.
constexpr double tail_freedom = 8;

// The noise of a protection-class measurement, with the wander of the grid itself.
constexpr double frequency_sigma_hz = 0.002;
constexpr double voltage_sigma_pu = 0.0015;

/// A sinusoid's standard deviation over its range.
constexpr double swing_sigma_share = 0.35;

/// The baselines may be wrong by this many times the noise, and by as much again each second.
constexpr double baseline_sigmas = 8;

constexpr double switching_sigma_pu = 0.003;

/// The error of `approximate_sequence`, as a share of the size.
constexpr double approximation_sigma = 0.4;

// The second step as a share of the first, and the share of it that comes early or late. Failed
// relays and the rounds of a shed vary them a little, and the controls of inverters more.
constexpr double shed_share_sigma = 0.15;
constexpr double shed_spread_sigma = 0.1;
constexpr double return_share_sigma = 0.2;
constexpr double return_spread_sigma = 0.3;

/// A response is not extrapolated below a third of its source's mean size.
float compute_size_factor(const SourceCurves& curves, double size_mw) {
  return std::min(curves.mean_mw / size_mw, 3.0) - 1;
}

const StepCurve::Point& get_second_point(const StepSequence& sequence, SampleIndex index,
                                         StepChannel channel) {
  const SampleIndex age = index - sequence.onset_index - sequence.delay_count;
  return (sequence.outcome == LossOutcome::shed ? sequence.curves->shed : sequence.curves->loss)
      .get_point(sequence.outcome == LossOutcome::held ? -1 : age, channel);
}

float predict_second_step(const StepSequence& sequence, SampleIndex index, StepChannel channel,
                          float size_factor) {
  const float value = get_second_point(sequence, index, channel).predict_value(size_factor);
  return sequence.outcome == LossOutcome::shed ? value : -value;
}

/// The samples that complete the largest steps of voltage, apart from its trend.
std::vector<SampleIndex> find_voltage_steps(const Trace& trace, SampleIndex first, int jump_count) {
  std::vector<std::pair<double, SampleIndex>> steps;
  for (SampleIndex index = first; index <= trace.get_newest_index(); ++index) {
    const auto get_pu = [&](int offset) {
      const TracePoint& point = trace.get_point(index + SampleIndex{offset} * jump_count);
      return point.is_valid() ? point.voltage_pu : std::nan("");
    };
    const double step_pu = 3 * (get_pu(0) - get_pu(-1)) - (get_pu(1) - get_pu(-2));
    if (!std::isnan(step_pu)) {
      steps.emplace_back(std::abs(step_pu), index);
    }
  }
  // The first jump counts even if it is small, because nothing else can explain it.
  const auto jump = std::ranges::find_if(steps, [&](const auto& step) {
    return trace.get_point(step.second - jump_count + 1).is_jump;
  });
  if (jump != steps.end()) {
    jump->first = std::numeric_limits<double>::max();
  }
  std::vector<SampleIndex> indexes;
  while (indexes.size() < voltage_step_count && !steps.empty()) {
    indexes.push_back(std::ranges::max(steps).second);
    std::erase_if(steps, [&](const auto& step) {
      return std::abs(step.second - indexes.back()) <= jump_count + 1;
    });
  }
  return indexes;
}

}  // namespace

struct StepLikelihood::Measurement {
  SampleIndex index = 0;
  StepChannel channel = StepChannel::frequency;
  double sigma = 0;
  Row row = Row::Zero();  ///< The columns that no sequence changes.
};

SourceCurves::SourceCurves(const StepResponse& response, double source_mean_mw, int jump_count,
                           double rocof_ratio)
    : loss(response.loss, loss_factor_count, jump_count / 2, rocof_ratio),
      shed(response.shed, shed_factor_count, jump_count / 2, rocof_ratio),
      mean_mw(source_mean_mw) {}

StepLikelihood::StepLikelihood(const Trace& trace, const SwingModel& model,
                               SampleIndex first_onset_index, int jump_count)
    : jump_count_(jump_count), max_loss_mw_(model.get_largest_rating_mw()) {
  const SampleIndex first = first_onset_index - baseline_count;
  if (first < trace.get_oldest_index() ||
      !trace.find_median(&TracePoint::voltage_pu, first, first_onset_index)) {
    return;
  }
  dip_ = find_voltage_dip(trace, first, jump_count);
  add_frequencies(trace, model, first, first_onset_index);
  add_voltages(trace, first, first_onset_index);
  is_usable_ = std::cmp_greater(2 * frequency_count_, (trace.get_newest_index() - first) / stride);
}

StepLikelihood::~StepLikelihood() = default;

void StepLikelihood::add_frequencies(const Trace& trace, const SwingModel& model, SampleIndex first,
                                     SampleIndex first_onset_index) {
  const std::vector<float> responses_mw = model.replay_governors(trace);
  const auto get_response_mw = [&](SampleIndex index) {
    return responses_mw[index - trace.get_oldest_index()];
  };
  const double sigma_hz =
      std::hypot(frequency_sigma_hz,
                 swing_sigma_share * measure_swing_hz(trace, first_onset_index, jump_count_));
  const double hz_per_mw = to_seconds(sample_period) / model.get_inertia(first);
  double baseline_hz = *trace.find_median(&TracePoint::deviation_hz, first, first_onset_index);
  int valid_count = 0;
  for (SampleIndex last = first; last <= trace.get_newest_index(); ++last) {
    const SampleIndex index = std::max(first, last - jump_count_);
    baseline_hz += hz_per_mw * (get_response_mw(index) - get_response_mw(first_onset_index));
    valid_count = trace.get_point(last).is_valid() ? valid_count + 1 : 0;
    if (valid_count > 2 * jump_count_ && (trace.get_newest_index() - last) % stride == 0) {
      Row& row =
          measurements_.emplace_back(Measurement{index, StepChannel::frequency, sigma_hz}).row;
      row[value_column] = measure_level_hz(trace, last, jump_count_) - baseline_hz;
      row[frequency_column] = baseline_sigmas * sigma_hz;
      row[frequency_slope_column] =
          row[frequency_column] * to_seconds((index - first_onset_index) * sample_period);
    }
  }
  frequency_count_ = measurements_.size();
}

void StepLikelihood::add_voltages(const Trace& trace, SampleIndex first,
                                  SampleIndex first_onset_index) {
  const std::vector<SampleIndex> steps = find_voltage_steps(trace, first, jump_count_);
  const double baseline_pu = *trace.find_median(
      &TracePoint::voltage_pu, first - ShedSchedule::max_fault_count, first_onset_index);
  for (std::size_t position = 0; position < frequency_count_; ++position) {
    const SampleIndex index = measurements_[position].index;
    const auto is_inside = [&](SampleIndex step) {
      return index <= step && index > step - jump_count_;
    };
    if (is_inside(dip_.first) || is_inside(dip_.end) || std::ranges::any_of(steps, is_inside)) {
      continue;
    }
    Row& row =
        measurements_.emplace_back(Measurement{index, StepChannel::voltage, voltage_sigma_pu}).row;
    row[value_column] = std::log(trace.get_point(index).voltage_pu / baseline_pu);
    row[voltage_column] = baseline_sigmas * voltage_sigma_pu;
    row[fault_column] = index > dip_.first && index < dip_.end ? dip_.depth_pu : 0;
    for (std::size_t step = 0; step < steps.size(); ++step) {
      row[voltage_step_column + step] = index > steps[step] ? switching_sigma_pu : 0;
    }
  }
}

StepLikelihood::Approximation StepLikelihood::approximate_sequence(
    const StepSequence& sequence) const {
  const float size_factor =
      sequence.size ? compute_size_factor(*sequence.curves, sequence.size->mean_mw) : 0;
  // Sums of products of the whole response, the second step and the measured value.
  double whole_whole = 1e-15;
  double whole_second = 0;
  double whole_value = 0;
  double second_second = 1e-15;
  double second_value = 0;
  double value_value = 0;
  for (const Measurement& item : std::span(measurements_).first(frequency_count_)) {
    const double second = predict_second_step(sequence, item.index, item.channel, size_factor);
    const double whole =
        second + sequence.curves->loss.get_point(item.index - sequence.onset_index, item.channel)
                     .predict_value(size_factor);
    const double value = item.row[value_column];
    whole_whole += whole * whole;
    whole_second += whole * second;
    whole_value += whole * value;
    second_second += second * second;
    second_value += second * value;
    value_value += value * value;
  }
  // A ridge regression removes most of the effect of the second step's unknown share.
  const double weight = 1 / ((1 + shed_share_sigma) * second_second);
  whole_whole -= weight * whole_second * whole_second;
  whole_value -= weight * whole_second * second_value;
  value_value -= weight * second_value * second_value;
  const double size_mw =
      sequence.size ? sequence.size->mean_mw
                    : std::clamp(whole_value / whole_whole, max_loss_mw_ / 100, max_loss_mw_);
  return {value_value - size_mw * (2 * whole_value - size_mw * whole_whole), size_mw};
}

StepLikelihood::Fit StepLikelihood::fit_sequence(const StepSequence& sequence) const {
  // Model error is proportional to the size, so the fit is linearized at an approximate one.
  const double size_mw = approximate_sequence(sequence).size_mw;
  const float size_factor = compute_size_factor(*sequence.curves, size_mw);
  const double size_sigma = sequence.size ? sequence.size->sigma_mw / size_mw : approximation_sigma;
  const bool is_shed = sequence.outcome == LossOutcome::shed;
  const double share_sigma = is_shed ? shed_share_sigma : return_share_sigma;
  const int spread_count =
      is_shed ? sequence.delay_count / 3
              : std::clamp(max_return_count - sequence.delay_count, 0, sequence.delay_count / 2);
  Eigen::Matrix<float, column_count, Eigen::Dynamic> rows(+column_count, measurements_.size());
  double determinant = 1;
  for (Eigen::Index index = 0; index < rows.cols(); ++index) {
    const Measurement& item = measurements_[index];
    const auto& first =
        sequence.curves->loss.get_point(item.index - sequence.onset_index, item.channel);
    const auto& second = get_second_point(sequence, item.index, item.channel);
    const auto predict_second = [&](int offset) {
      return predict_second_step(sequence, item.index + offset, item.channel, size_factor);
    };
    const float prompt_mean = predict_second(0);
    float second_mean = prompt_mean;
    Row row = Row::Zero();
    for (std::size_t round = 0; is_shed && round < later_round_counts.size(); ++round) {
      const float change = predict_second(-later_round_counts[round]) - prompt_mean;
      second_mean += later_round_share * change;
      row[later_round_column + round] = later_round_sigma * change;
    }
    row[value_column] = -first.predict_value(size_factor) - second_mean;
    row[size_column] = -size_sigma * row[value_column];
    row[second_step_column] = share_sigma * second_mean;
    row[spread_column] =
        (is_shed ? shed_spread_sigma : return_spread_sigma) *
        (predict_second(-spread_count) - 2 * prompt_mean + predict_second(spread_count));
    row.segment<loss_factor_count>(loss_factor_column) = Loadings(first.loadings.data());
    const Loadings second_loadings(second.loadings.data());
    if (is_shed) {
      row.segment<shed_factor_count>(shed_factor_column) =
          second_loadings.head<shed_factor_count>();
    } else {
      row.segment<loss_factor_count>(loss_factor_column) -= second_loadings;
    }

    const double sigma =
        std::sqrt(item.sigma * item.sigma + size_mw * size_mw * (first.variance + second.variance));
    rows.col(index) = (item.row + row * size_mw) * (1 / sigma);
    determinant *= sigma / item.sigma;
  }
  using Matrix = Eigen::Matrix<float, column_count, column_count>;
  Matrix information = Matrix::Identity();
  information.selfadjointView<Eigen::Lower>().rankUpdate(rows);
  // The last row of the factor holds the whitened measurements and the norm of the residual, so
  // back substitution begins with the unknowns that matter.
  const Matrix factor = information.llt().matrixL();
  const auto solve_unknowns = [&](bool has_fault) -> LossComponent {
    const double fault_sigma = has_fault ? 1 / factor(fault_column, fault_column) : 0;
    const double fault = factor(value_column, fault_column) * fault_sigma;
    const auto get_residual = [&](Column column) {
      return factor(value_column, column) - factor(fault_column, column) * fault;
    };
    const double size = get_residual(size_column) / factor(size_column, size_column);
    const double share =
        (get_residual(second_step_column) - factor(size_column, second_step_column) * size) /
        factor(second_step_column, second_step_column);
    const int unknown_count = has_fault ? value_column : fault_column;
    const double log_determinant =
        std::log(determinant * factor.diagonal().head(unknown_count).cast<double>().prod());
    const double squared_error =
        factor.row(value_column).tail(column_count - unknown_count).squaredNorm() - 1;
    const double freedom = tail_freedom + rows.cols();
    const double error_ratio = std::sqrt((tail_freedom + squared_error) / freedom);
    const double mean_mw = size_mw * std::max(1 + size_sigma * size, size_sigma);
    const double widening =
        sequence.size ? 1 : std::max(1.0, error_ratio) / std::sqrt(information_share);
    return {.probability = -information_share *
                           (determinant_share * log_determinant + freedom * std::log(error_ratio)),
            .mean_mw = mean_mw,
            .sigma_mw = widening * size_mw * size_sigma / factor(size_column, size_column) *
                        std::hypot(1, factor(fault_column, size_column) * fault_sigma),
            .error_ratio = error_ratio,
            .is_held = !is_shed,
            .returned_mw = sequence.outcome != LossOutcome::held
                               ? std::max(0.0, mean_mw + size_mw * share_sigma * share)
                               : 0};
  };
  return {solve_unknowns(false), solve_unknowns(true)};
}

}  // namespace zomara
