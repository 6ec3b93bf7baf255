#include "concentrator/estimation/fleet_trace.hpp"

#include <algorithm>
#include <numbers>
#include <numeric>

#include "common/core/median.hpp"

namespace zomara {
namespace {

/// A bus's usual voltage follows its tap changer, and not the seconds of an incident.
constexpr float usual_voltage_gain = 1.0F / count_samples(60s);

constexpr double rad_per_hz = 2 * std::numbers::pi * to_seconds(sample_period);

/// The median of the buses is about this much less noisy than one relay.
constexpr double median_noise_scale = 0.5;

/// For this long after a jump the grid swings, and only a phase jump marks another event.
constexpr int swing_count = count_samples(1500ms);

/// A phase jump bends frequency this many times more than noise and swings recently have.
constexpr double curvature_ratio = 7;
constexpr double min_curvature_hz = 0.003;

/// The ratio of the noise of frequency to that of voltage.
constexpr double curvature_hz_per_pu = 2;

constexpr double max_tail_share = 0.6;

/// Few trips take this much of the voltage at their own bus.
constexpr double dip_voltage_ratio = 0.88;

}  // namespace

FleetTrace::FleetTrace(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      undervoltage_pu_(options.undervoltage_pu),
      jump_count_(ShedSchedule(options).jump_count),
      has_relay_(grid.buses.size()),
      usual_voltages_pu_(grid.buses.size(), std::nanf("")),
      interruptions_(grid.buses.size(), options),
      oscillation_(grid.buses.size()),
      comparison_(grid.buses.size(), options),
      detector_(jump_count_, median_noise_scale) {
  for (const Feeder& feeder : grid.feeders) {
    has_relay_[to_index(feeder.bus)] = true;
  }
}

void FleetTrace::set_weights(const wire::GridModel& model, const std::vector<bool>& is_online) {
  graph_.emplace(*grid_, model);
  weights_.emplace(*grid_, model, is_online);
  // New weights apply to the whole history, or they would cause a step in it.
  const Trace previous = std::exchange(means_, Trace());
  if (frames_.empty()) {
    return;
  }
  for (SampleIndex index = previous.get_oldest_index(); index < frames_.front().index; ++index) {
    means_.add_point(index, previous.get_point(index));
  }
  for (const FleetFrame& frame : frames_) {
    add_means(frame, previous.get_point(frame.index).is_jump);
  }
}

void FleetTrace::add_means(const FleetFrame& frame, bool is_jump) {
  const auto compute_mean = [](const std::vector<double>& weights,
                               const std::vector<float>& values) {
    return static_cast<float>(
        std::inner_product(weights.begin(), weights.end(), values.begin(), 0.0));
  };
  means_.add_point(frame.index, {compute_mean(weights_->inertia, frame.deviations_hz),
                                 compute_mean(weights_->load, frame.voltages_pu), is_jump});
}

bool FleetTrace::add_frame(BusFrame readings) {
  interruptions_.remove_interrupted_buses(readings, *graph_);
  oscillation_.subtract_oscillation(readings);
  comparison_.remove_outliers(readings,
                              readings.index - jump_index_ < ShedSchedule::incident_count);
  FleetFrame frame{std::move(readings)};
  std::vector<float> valid_hz;
  valid_hz.reserve(has_relay_.size());
  frame.is_missing.resize(has_relay_.size());
  frame.phasors = static_cast<const BusFrame&>(frame);
  // On a small grid, a fault takes every bus under `undervoltage_pu_`.
  const auto bus_count = std::ranges::count(has_relay_, true);
  const auto is_normal = [this](float voltage_pu) { return voltage_pu >= undervoltage_pu_; };
  const bool uses_undervoltage =
      3 * std::ranges::count_if(frame.voltages_pu, is_normal) < bus_count;
  for (std::size_t bus = 0; bus < has_relay_.size(); ++bus) {
    frame.is_missing[bus] = std::isnan(frame.deviations_hz[bus]);
    float& usual_pu = usual_voltages_pu_[bus];
    if (is_normal(frame.voltages_pu[bus])) {
      usual_pu = std::isnan(usual_pu)
                     ? frame.voltages_pu[bus]
                     : std::lerp(usual_pu, frame.voltages_pu[bus], usual_voltage_gain);
    } else if (!uses_undervoltage) {
      frame.deviations_hz[bus] = std::nanf("");
    }
    frame.phasors.voltages_pu[bus] /= std::isnan(usual_pu) ? 1 : usual_pu;
    if (std::isnan(frame.deviations_hz[bus])) {
      frame.voltages_pu[bus] = std::nanf("");
    } else {
      valid_hz.push_back(frame.deviations_hz[bus]);
      frame.voltages_pu[bus] = frame.phasors.voltages_pu[bus];
    }
  }
  // A sample that is missing at a jump loses that jump's flows. So a few buses bridge a hole that
  // is too short to be sized as a gap.
  if (3 * std::ssize(valid_hz) >= bus_count) {
    quorum_index_ = frame.index;
  } else if (valid_hz.empty() || frames_.empty() ||
             frame.index - quorum_index_ >= ShedSchedule::min_outage_count) {
    return false;
  }
  const auto lowest = valid_hz.begin() + (valid_hz.size() > 1 ? 1 : 0);
  std::ranges::partial_sort(valid_hz, lowest + 1);
  frame.lowest_hz = *lowest;
  frame.median_hz = select_median<float>(valid_hz);
  const bool is_jump = detect_jump(frame);

  graph_->fill_missing_values(frame.deviations_hz);
  graph_->fill_missing_values(frame.voltages_pu);
  graph_->fill_missing_values(frame.phasors.deviations_hz);
  graph_->fill_missing_values(frame.phasors.voltages_pu);
  oscillation_.add_frame(frame, is_jump, weights_->inertia);
  frame.angles_rad = frame.phasors.deviations_hz;
  const double mean_hz = std::inner_product(frame.angles_rad.begin(), frame.angles_rad.end(),
                                            weights_->load.begin(), 0.0);
  for (std::size_t bus = 0; bus < frame.angles_rad.size(); ++bus) {
    frame.angles_rad[bus] = rad_per_hz * (frame.angles_rad[bus] - mean_hz) +
                            (frames_.empty() ? 0 : frames_.back().angles_rad[bus]);
  }

  add_means(frame, is_jump);
  frames_.push_back(std::move(frame));
  if (frames_.size() > max_frame_count) {
    frames_.pop_front();
  }
  return true;
}

/// Medians over the buses ignore switching at one of them.
bool FleetTrace::detect_jump(const BusFrame& frame) {
  if (frames_.size() < 2) {
    return false;
  }
  const FleetFrame& previous = frames_.back();
  const FleetFrame& earlier = frames_[frames_.size() - 2];
  std::vector<double> deviations_hz;
  std::vector<double> curvatures_hz;
  std::vector<double> changes_pu;
  for (std::vector<double>* values : {&deviations_hz, &curvatures_hz, &changes_pu}) {
    values->reserve(frame.deviations_hz.size());
  }
  for (std::size_t bus = 0; bus < frame.deviations_hz.size(); ++bus) {
    if (!std::isnan(frame.deviations_hz[bus])) {
      deviations_hz.push_back(frame.deviations_hz[bus]);
      curvatures_hz.push_back(frame.deviations_hz[bus] - 2 * previous.deviations_hz[bus] +
                              earlier.deviations_hz[bus]);
      changes_pu.push_back(frame.voltages_pu[bus] - previous.voltages_pu[bus]);
    }
  }
  const double change_pu = select_middle(changes_pu);
  common_voltage_pu_ += change_pu;
  const bool is_off_course = detector_.add_sample(select_middle(deviations_hz), common_voltage_pu_);
  const SampleIndex elapsed = frame.index - jump_index_;
  const double curvature_hz =
      std::hypot(select_middle(curvatures_hz),
                 curvature_hz_per_pu * (change_pu - std::exchange(previous_change_pu_, change_pu)));
  const double threshold_hz = std::max(min_curvature_hz, curvature_ratio * curvature_scale_hz_);
  if (elapsed <= jump_count_ + 1) {
    jump_curvature_hz_ = std::max(jump_curvature_hz_, curvature_hz);
    // The swings that follow are in proportion to the jump.
    curvature_scale_hz_ =
        std::max(curvature_scale_hz_, curvature_hz / (curvature_ratio * curvature_ratio));
    return false;
  }
  curvature_scale_hz_ +=
      (std::min(curvature_hz, threshold_hz) - curvature_scale_hz_) / ShedSchedule::max_fault_count;
  // A long filter, or interpolation between frames, ends a jump late with a smaller bend. Near a
  // fault,
  // that may be a trip.
  const bool is_tail = is_jump_isolated_ && elapsed <= 2 * jump_count_ + 1 &&
                       curvature_hz < max_tail_share * jump_curvature_hz_ &&
                       std::ranges::min(earlier.voltages_pu) > dip_voltage_ratio;
  const bool is_jump =
      (curvature_hz > threshold_hz && !is_tail) || (is_off_course && elapsed > swing_count);
  if (is_jump) {
    jump_index_ = frame.index;
    jump_curvature_hz_ = curvature_hz;
    is_jump_isolated_ = elapsed > ShedSchedule::max_fault_count;
  }
  return is_jump;
}

double FleetTrace::find_sustained_deviation_hz(SampleIndex last) const {
  return means_.find_median(&TracePoint::deviation_hz, last - 2 * jump_count_, last).value_or(0);
}

double FleetTrace::get_lowest_deviation_hz() const {
  if (std::ssize(frames_) <= jump_count_) {
    return 0;
  }
  return std::ranges::max_element(frames_.end() - jump_count_ - 1, frames_.end(), {},
                                  &FleetFrame::lowest_hz)
      ->lowest_hz;
}

double FleetTrace::measure_spread_hz() const {
  double spread_hz = 0;
  for (auto frame = frames_.rbegin();
       frame != frames_.rend() && frame - frames_.rbegin() < swing_count / 2; ++frame) {
    spread_hz =
        std::max<double>(spread_hz, means_.get_point(frame->index).deviation_hz - frame->lowest_hz);
  }
  return spread_hz;
}

/// It is the least, over two windows, of the largest rise in each. Governors also swing back from
/// a high frequency.
double FleetTrace::measure_oscillation_hz() const {
  constexpr int window_count = count_samples(4s);
  std::array<double, 2> rises_hz{};
  double highest_hz = 0;
  SampleIndex index = means_.get_newest_index() - 2 * window_count;
  for (double& rise_hz : rises_hz) {
    double lowest_hz = std::nan("");
    for (const SampleIndex end = index + window_count; index < end; index += 2) {
      const double deviation_hz =
          means_.find_median(&TracePoint::deviation_hz, index, index + 2 * jump_count_)
              .value_or(std::nan(""));
      lowest_hz = std::fmin(lowest_hz, deviation_hz);
      highest_hz = std::fmax(highest_hz, deviation_hz);
      rise_hz = std::fmax(rise_hz, deviation_hz - lowest_hz);
    }
  }
  return std::max(std::ranges::min(rises_hz), highest_hz / 2);
}

double FleetTrace::measure_crest_hz() const {
  constexpr int half_period_count = count_samples(2s);
  const SampleIndex now = means_.get_newest_index();
  double crest_hz = 0;
  for (SampleIndex index = now - half_period_count; index < now; index += 2) {
    crest_hz = std::max(
        crest_hz,
        means_.find_median(&TracePoint::deviation_hz, index - 2 * jump_count_, index).value_or(0));
  }
  return crest_hz;
}

double FleetTrace::estimate_export_noise_mw(std::size_t bus) const {
  return graph_->sum_susceptance(bus) * rad_per_hz * detector_.get_frequency_sigma_hz() /
         median_noise_scale;
}

}  // namespace zomara
