#include "concentrator/estimation/bus_comparison.hpp"

#include <numbers>

#include "common/core/median.hpp"

namespace zomara {
namespace {

/// Fewer buses have no majority.
constexpr std::size_t min_bus_count = 3;

/// Ten standard deviations of the noisiest sensor.
constexpr double tolerance_hz = 0.03;

/// A bus whose angle moves further than this within `drift_count` samples is not synchronous.
constexpr double max_drift_rad = std::numbers::pi / 2;
constexpr int drift_count = count_samples(4s);

/// The flows integrate an offset of frequency, so one of this size misreads a loss at a stiff bus.
constexpr double max_offset_hz = 0.008;
constexpr int offset_count = count_samples(300ms);

/// A true movement of one bus's angle takes its neighbours at least this share of the way.
constexpr double min_neighbor_share = 0.25;

/// The period of the slowest swing.
constexpr int max_swing_count = count_samples(2s);

/// The fault budget.
constexpr double max_faulty_share = 0.1;

/// A reading is frozen after this many repeats, and valid again after this many agreements.
constexpr int persistence_count = count_samples(1s);
constexpr float repeat_tolerance_pu = 1e-5F;

}  // namespace

BusComparison::BusComparison(std::size_t bus_count, const SystemOptions& options)
    : schedule_(options), buses_(bus_count) {}

std::optional<std::size_t> BusComparison::find_offset_bus(const BusFrame& frame, float median_hz) {
  std::size_t largest_bus = 0;
  double largest_hz = 0;
  double second_hz = 0;
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    // With this limit, no phase jump lasts long enough to count.
    const double error_hz =
        std::clamp<double>(frame.deviations_hz[index] - median_hz, -tolerance_hz, tolerance_hz);
    double& offset_hz = buses_[index].offset_hz;
    offset_hz += ((std::isnan(error_hz) ? 0 : error_hz) - offset_hz) / offset_count;
    second_hz = std::max(second_hz, std::min(largest_hz, std::abs(offset_hz)));
    if (std::abs(offset_hz) > largest_hz) {
      largest_hz = std::abs(offset_hz);
      largest_bus = index;
    }
  }
  return largest_hz > max_offset_hz && second_hz < min_neighbor_share * largest_hz
             ? std::optional(largest_bus)
             : std::nullopt;
}

void BusComparison::remove_outliers(BusFrame& frame, bool is_swinging) {
  std::vector<float> valid_hz = frame.deviations_hz;
  std::erase_if(valid_hz, [](float deviation_hz) { return std::isnan(deviation_hz); });
  if (valid_hz.size() < min_bus_count) {
    return;
  }
  const auto median_hz = select_median<float>(valid_hz);
  // A weak grid swings for longer than an incident, and one sensor cannot imitate that. A swing
  // with no event grows slowly, so it spreads many buses before it takes one far.
  is_swinging |= frame.index - swing_index_ < max_swing_count;
  if (std::ranges::count_if(valid_hz, [&](float deviation_hz) {
        const double error_hz = std::abs(deviation_hz - median_hz);
        return error_hz > tolerance_hz && (is_swinging || error_hz < schedule_.surplus_hz);
      }) > max_faulty_share * static_cast<double>(valid_hz.size()) + 1) {
    swing_index_ = frame.index;
  }
  const std::optional<std::size_t> offset_bus =
      is_swinging ? std::nullopt : find_offset_bus(frame, median_hz);
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    float& deviation_hz = frame.deviations_hz[index];
    float& voltage_pu = frame.voltages_pu[index];
    if (std::isnan(deviation_hz)) {
      continue;
    }
    Bus& bus = buses_[index];
    const bool is_repeat = deviation_hz == bus.deviation_hz &&
                           std::abs(voltage_pu - bus.voltage_pu) < repeat_tolerance_pu;
    bus.deviation_hz = deviation_hz;
    bus.voltage_pu = voltage_pu;
    const double error_hz = deviation_hz - median_hz;
    const bool agrees = std::abs(error_hz) < tolerance_hz;
    bus.drift_rad +=
        2 * std::numbers::pi * error_hz * to_seconds(sample_period) - bus.drift_rad / drift_count;
    bus.repeat_count = is_repeat ? bus.repeat_count + 1 : 0;
    bus.agreement_count = agrees ? bus.agreement_count + 1 : 0;
    bus.disagreement_count =
        !is_swinging && std::abs(error_hz) > schedule_.surplus_hz ? bus.disagreement_count + 1 : 0;
    if (bus.is_excluded && bus.agreement_count >= persistence_count) {
      bus.is_excluded = false;
      bus.drift_rad = 0;
    }
    bus.is_excluded |= index == offset_bus || std::abs(bus.drift_rad) > max_drift_rad ||
                       bus.disagreement_count >= schedule_.confirmation_count ||
                       (bus.repeat_count >= persistence_count && !agrees);
    if (bus.is_excluded) {
      deviation_hz = voltage_pu = std::nanf("");
    }
  }
}

}  // namespace zomara
