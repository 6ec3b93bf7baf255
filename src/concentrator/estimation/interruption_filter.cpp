#include "concentrator/estimation/interruption_filter.hpp"

namespace zomara {
namespace {

/// Three times the step of a tap changer.
constexpr float min_drop_pu = 0.03F;

/// A fault or a loss lowers some neighbour's voltage by more than this share of its own bus's drop.
constexpr float min_neighbor_share = 0.1F;

/// The voltage of a bus with no supply is under `undervoltage_pu` by then.
constexpr int max_decay_count = count_samples(300ms);

}  // namespace

InterruptionFilter::InterruptionFilter(std::size_t bus_count, const SystemOptions& options)
    : jump_count_(ShedSchedule(options).jump_count),
      undervoltage_pu_(static_cast<float>(options.undervoltage_pu)),
      buses_(bus_count) {}

void InterruptionFilter::remove_interrupted_buses(BusFrame& frame, const BusGraph& graph) {
  voltages_pu_.push_back(frame.voltages_pu);
  if (std::ssize(voltages_pu_) > jump_count_) {
    voltages_pu_.pop_front();
  }
  std::vector<float> changes_pu(buses_.size());
  std::ranges::transform(frame.voltages_pu, voltages_pu_.front(), changes_pu.begin(), std::minus());
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    Bus& bus = buses_[index];
    float& voltage_pu = frame.voltages_pu[index];
    const auto is_interrupted = [&] { return frame.index - bus.last_index <= jump_count_; };
    if (is_interrupted()) {
      const bool may_decay = frame.index - bus.first_index < max_decay_count;
      if (!(voltage_pu > (may_decay ? bus.return_pu : undervoltage_pu_))) {
        bus.last_index = frame.index;
      }
    } else if (changes_pu[index] < -min_drop_pu && graph.find_lowest_neighbor(changes_pu, index) >
                                                       min_neighbor_share * changes_pu[index]) {
      bus = {voltages_pu_.front()[index] - min_drop_pu, frame.index, frame.index};
    }
    if (is_interrupted()) {
      frame.deviations_hz[index] = voltage_pu = std::nanf("");
    }
  }
}

}  // namespace zomara
