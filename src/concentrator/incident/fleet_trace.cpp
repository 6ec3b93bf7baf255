#include "concentrator/incident/fleet_trace.hpp"

#include <algorithm>
#include <numbers>
#include <numeric>

namespace zomara {
namespace {

constexpr std::size_t max_frame_count = count_samples(8s);

/// The median of the buses is about this much less noisy than one relay.
constexpr double median_noise_scale = 0.5;

/// For this long after a jump the grid swings, and only a phase jump marks another event.
constexpr int swing_count = count_samples(1500ms);

/// A phase jump bends frequency this many times more than noise and swings recently have.
constexpr double curvature_ratio = 7;
constexpr double min_curvature_hz = 0.003;

constexpr double switching_hz = 0.02;
constexpr double switching_pu = 0.003;

/// Inverters stop below 0.9 pu, perhaps at a bus that has no relay.
constexpr double fault_voltage_ratio = 0.93;

/// The size filter tolerates the interpolation of this share of the inertia.
constexpr double max_missing_inertia = 0.1;

}  // namespace

FleetTrace::FleetTrace(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      undervoltage_pu_(options.undervoltage_pu),
      jump_count_(ShedSchedule(options).jump_count),
      has_relay_(grid.buses.size()),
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
  for (const Frame& frame : frames_) {
    add_means(frame, previous.get_point(frame.index).is_jump);
  }
}

void FleetTrace::add_means(const Frame& frame, bool is_jump) {
  const FleetMeans means = weights_->compute_means(frame.deviations_hz, frame.voltages_pu);
  means_.add_point(frame.index,
                   {static_cast<float>(means[0]), static_cast<float>(means[1]), is_jump});
}

bool FleetTrace::add_frame(BusFrame readings) {
  Frame frame{std::move(readings)};
  std::vector<float> valid_hz;
  frame.raw_hz = frame.deviations_hz;
  for (std::size_t bus = 0; bus < frame.raw_hz.size(); ++bus) {
    if (frame.voltages_pu[bus] < undervoltage_pu_) {
      frame.deviations_hz[bus] = frame.voltages_pu[bus] = std::nanf("");
    }
    const float deviation_hz = frame.deviations_hz[bus];
    frame.is_missing.push_back(std::isnan(deviation_hz));
    if (!std::isnan(deviation_hz)) {
      valid_hz.push_back(deviation_hz);
    }
  }
  if (3 * std::ssize(valid_hz) < std::ranges::count(has_relay_, true)) {
    return false;
  }
  const auto lowest = valid_hz.begin() + (valid_hz.size() > 1 ? 1 : 0);
  std::ranges::nth_element(valid_hz, lowest);
  frame.lowest_hz = *lowest;
  const bool is_jump = detect_jump(frame);

  // Each bus has its own voltage ratio, so only the change of voltage is interpolated.
  graph_->fill_missing_values(frame.deviations_hz);
  std::vector<float>& voltages_pu = frame.voltages_pu;
  const std::vector<float> previous_pu =
      frames_.empty() ? std::vector<float>(voltages_pu.size()) : frames_.back().voltages_pu;
  std::ranges::transform(voltages_pu, previous_pu, voltages_pu.begin(), std::minus());
  graph_->fill_missing_values(voltages_pu);
  std::ranges::transform(voltages_pu, previous_pu, voltages_pu.begin(), std::plus());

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
  const Frame& previous = frames_.back();
  const Frame& earlier = frames_[frames_.size() - 2];
  std::vector<double> deviations_hz;
  std::vector<double> curvatures_hz;
  std::vector<double> changes_pu;
  for (std::size_t bus = 0; bus < frame.deviations_hz.size(); ++bus) {
    if (!std::isnan(frame.deviations_hz[bus])) {
      deviations_hz.push_back(frame.deviations_hz[bus]);
      curvatures_hz.push_back(frame.deviations_hz[bus] - 2 * previous.deviations_hz[bus] +
                              earlier.deviations_hz[bus]);
      changes_pu.push_back(frame.voltages_pu[bus] - previous.voltages_pu[bus]);
    }
  }
  common_voltage_pu_ += select_middle(changes_pu);
  const bool is_off_course = detector_.add_sample(select_middle(deviations_hz), common_voltage_pu_);
  const SampleIndex elapsed = frame.index - jump_index_;
  const double curvature_hz = std::abs(select_middle(curvatures_hz));
  const double threshold_hz = std::max(min_curvature_hz, curvature_ratio * curvature_scale_hz_);
  if (elapsed <= jump_count_ + 1) {
    // The swings that follow are in proportion to the jump.
    curvature_scale_hz_ =
        std::max(curvature_scale_hz_, curvature_hz / (curvature_ratio * curvature_ratio));
    return false;
  }
  curvature_scale_hz_ +=
      (std::min(curvature_hz, threshold_hz) - curvature_scale_hz_) / ShedSchedule::max_fault_count;
  const bool is_jump = curvature_hz > threshold_hz || (is_off_course && elapsed > swing_count);
  jump_index_ = is_jump ? frame.index : jump_index_;
  return is_jump;
}

double FleetTrace::get_lowest_deviation_hz() const {
  if (std::ssize(frames_) <= jump_count_) {
    return 0;
  }
  return std::ranges::max_element(frames_.end() - jump_count_ - 1, frames_.end(), {},
                                  &Frame::lowest_hz)
      ->lowest_hz;
}

const FleetTrace::Frame* FleetTrace::find_frame(SampleIndex index) const {
  const auto frame = std::ranges::lower_bound(frames_, index, {}, &Frame::index);
  return frame != frames_.end() && frame->index == index ? &*frame : nullptr;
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

double FleetTrace::measure_fall_hz(SampleIndex onset) const {
  const auto get_fall_hz = [&](SampleIndex index) {
    return means_.get_point(onset - 2).deviation_hz - means_.get_point(index).deviation_hz;
  };
  const SampleIndex now = means_.get_newest_index();
  if (now - onset >= jump_count_) {
    return get_fall_hz(now);
  }
  // A triangular filter spreads a jump over three samples a, b and c, with 2 (sqrt a + sqrt c)^2 =
  // a + b + c. A sag distorts that, so the jump's part of the third sample is taken half as large
  // again.
  const double first_hz = get_fall_hz(now - 2);
  const double root = std::sqrt(3 * first_hz + get_fall_hz(now - 1)) - 2 * std::sqrt(first_hz);
  return jump_count_ == 3 ? get_fall_hz(now) - 1.5 * root * std::max(root, 0.0) : 0;
}

bool FleetTrace::is_undisturbed(SampleIndex first, SampleIndex last) const {
  const TracePoint& start = means_.get_point(first);
  for (SampleIndex index = first; index < last; ++index) {
    const TracePoint& point = means_.get_point(index);
    if (!(std::abs(point.deviation_hz - start.deviation_hz) < switching_hz &&
          std::abs(point.voltage_pu - start.voltage_pu) < switching_pu)) {
      return false;
    }
  }
  return true;
}

bool FleetTrace::has_fault(SampleIndex first, SampleIndex last) const {
  const Frame* start = find_frame(first);
  for (SampleIndex index = first; index <= last; ++index) {
    const Frame* frame = find_frame(index);
    if (start == nullptr || frame == nullptr) {
      return true;
    }
    for (std::size_t bus = 0; bus < has_relay_.size(); ++bus) {
      if (frame->voltages_pu[bus] < fault_voltage_ratio * start->voltages_pu[bus]) {
        return true;
      }
    }
  }
  return false;
}

std::optional<double> FleetTrace::apply_size_filter(const wire::GridModel& model,
                                                    SampleIndex onset) const {
  const int baseline_count = count_baseline_samples(means_, onset, jump_count_);
  if (model.size_filter_size() != size_filter_length * fleet_mean_count ||
      baseline_count < size_filter_length) {
    return std::nullopt;
  }
  std::vector<FleetMeans> means;
  for (SampleIndex index = onset - baseline_count; index < onset + size_filter_length; ++index) {
    const Frame* frame = find_frame(index);
    if (frame == nullptr) {
      return std::nullopt;
    }
    double missing_inertia = 0;
    for (std::size_t bus = 0; bus < has_relay_.size(); ++bus) {
      missing_inertia += has_relay_[bus] && frame->is_missing[bus] ? weights_->inertia[bus] : 0;
    }
    if (missing_inertia > max_missing_inertia) {
      return std::nullopt;
    }
    means.push_back(weights_->compute_means(frame->deviations_hz, frame->voltages_pu));
  }
  double output_mw = 0;
  for (int channel = 0; channel < fleet_mean_count; ++channel) {
    // The sample before the onset may hold the first trace of the loss.
    std::vector<double> values;
    for (int index = baseline_count - 2; index >= 0; --index) {
      values.push_back(means[index][channel]);
    }
    const Baseline baseline =
        fit_baseline(values, channel % 2 == 0 ? detector_.get_frequency_sigma_hz()
                                              : detector_.get_voltage_sigma_pu());
    for (int sample = 0; sample < size_filter_length; ++sample) {
      output_mw += model.size_filter(sample * fleet_mean_count + channel) *
                   (means[baseline_count + sample][channel] - baseline.level -
                    (sample + 2) * baseline.slope);
    }
  }
  return output_mw;
}

/// Returns the bus angles at each sample from `first`, against their mean and their earlier values.
std::vector<std::vector<float>> FleetTrace::integrate_angles(SampleIndex first) const {
  const SampleIndex count = means_.get_newest_index() - first + 1;
  if (count <= 0 || count > std::ssize(frames_) || frames_.end()[-count].index != first) {
    return {};
  }
  // A gap loses a bus's angle for the whole window.
  std::vector<float> angles_rad(has_relay_.size());
  for (auto frame = frames_.end() - count; frame != frames_.end(); ++frame) {
    for (std::size_t bus = 0; bus < angles_rad.size(); ++bus) {
      angles_rad[bus] += 0 * frame->raw_hz[bus];
    }
  }
  constexpr double rad_per_hz = 2 * std::numbers::pi * to_seconds(sample_period);
  std::vector<std::vector<float>> history;
  for (auto frame = frames_.end() - count; frame != frames_.end(); ++frame) {
    for (std::size_t bus = 0; bus < angles_rad.size(); ++bus) {
      angles_rad[bus] += rad_per_hz * frame->raw_hz[bus];
    }
    std::vector<float>& relative_rad = history.emplace_back(angles_rad);
    graph_->fill_missing_values(relative_rad);
    const double mean_rad =
        std::inner_product(relative_rad.begin(), relative_rad.end(), weights_->load.begin(), 0.0);
    for (float& angle_rad : relative_rad) {
      angle_rad -= mean_rad;
    }
  }
  return history;
}

std::vector<std::vector<float>> FleetTrace::compute_export_changes(SampleIndex before,
                                                                   SampleIndex first) const {
  std::vector<std::vector<float>> history = integrate_angles(before + 1);
  history.erase(history.begin(), history.begin() + std::clamp<SampleIndex>(first - before - 1, 0,
                                                                           std::ssize(history)));
  auto frame = frames_.end() - std::ssize(history);
  for (std::vector<float>& values : history) {
    values = graph_->compute_exports_mw(values);
    // At a low voltage the same angles carry less power.
    std::ranges::transform(
        values, (frame++)->voltages_pu, values.begin(),
        [](float mw, float voltage_pu) { return mw * std::min(1.0F, voltage_pu * voltage_pu); });
  }
  return history;
}

bool FleetTrace::is_seen_at(BusId source, std::size_t bus) const {
  const std::size_t index = to_index(source);
  return index == bus ||
         (graph_->are_adjacent(index, bus) &&
          std::any_of(frames_.end() - std::min<SampleIndex>(swing_count, std::ssize(frames_)),
                      frames_.end(),
                      [index](const Frame& frame) { return std::isnan(frame.raw_hz[index]); }));
}

/// With a the angles less the present ones, losses differ from the present by 2 P'a + a'Ba times
/// R/X.
void FleetTrace::add_line_losses(const std::vector<double>& injections_mw,
                                 std::vector<BalanceTerms>& terms) const {
  std::vector<std::vector<float>> history =
      integrate_angles(means_.get_newest_index() - std::ssize(terms) + 1);
  for (std::size_t index = 0; index < history.size(); ++index) {
    std::vector<float>& angles_rad = history[index];
    std::ranges::transform(angles_rad, history.back(), angles_rad.begin(), std::minus());
    const std::vector<float> exports_mw = graph_->compute_exports_mw(angles_rad);
    terms[index].line_loss_mw =
        2 * std::inner_product(angles_rad.begin(), angles_rad.end(), injections_mw.begin(), 0.0) +
        std::inner_product(angles_rad.begin(), angles_rad.end(), exports_mw.begin(), 0.0);
  }
}

}  // namespace zomara
