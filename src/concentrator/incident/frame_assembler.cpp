#include "concentrator/incident/frame_assembler.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

constexpr float missing = std::numeric_limits<float>::quiet_NaN();

/// This many readings outvote one bad sensor.
constexpr std::uint8_t robust_count = 3;

constexpr std::size_t max_buses_per_message = 120;

/// This host's clock may be behind the relays'. With a larger offset, the other concentrators count
/// this one as absent.
constexpr Duration max_clock_lag = 60ms;

/// The measured latency falls by this much with each frame, unless a reading confirms it.
constexpr Duration latency_decay = 200us;

template <std::size_t size>
float compute_middle(std::array<float, size> values, std::size_t count) {
  std::ranges::fill(values.begin() + count, values.end(), std::numeric_limits<float>::max());
  std::ranges::sort(values);
  return (values[(count - 1) / 2] + values[count / 2]) / 2;
}

}  // namespace

FrameAssembler::Median FrameAssembler::Bus::compute_median() const {
  if (2 * valid_count <= count) {
    return {missing, missing, count};
  }
  return {compute_middle(deviations_hz, valid_count), compute_middle(voltages_pu, valid_count),
          count};
}

FrameAssembler::FrameAssembler(std::size_t bus_count) : voltages_pu_(bus_count, missing) {
  set_max_delay(usual_report_delay_limit);
}

void FrameAssembler::set_max_delay(Duration delay) {
  const SampleIndex count = count_samples(delay) + 1;
  if (count == std::ssize(slots_)) {
    return;
  }
  std::vector<Slot> slots(count, {.buses = std::vector<Bus>(voltages_pu_.size())});
  for (Slot& slot : slots_) {
    if (slot.index >= 0 && slot.index > slots[slot.index % count].index) {
      slots[slot.index % count] = std::move(slot);
    }
  }
  slots_ = std::move(slots);
}

FrameAssembler::Slot* FrameAssembler::find_slot(GridTime now, SampleIndex index) {
  const SampleIndex newest = to_sample_index(now) + 1;
  if (index < 0 || index > to_sample_index(now + max_clock_lag) ||
      index <= newest - std::ssize(slots_) || index < slots_[index % std::ssize(slots_)].index) {
    return nullptr;
  }
  Slot& slot = slots_[index % std::ssize(slots_)];
  if (std::exchange(slot.index, index) != index) {
    std::ranges::fill(slot.buses, Bus());
    slot.has_changed = false;
  }
  return &slot;
}

void FrameAssembler::record_arrival(GridTime now, SampleIndex index, const Bus& bus) {
  if (bus.count == 0 && bus.remote.count == 0) {
    latency_ = std::max(
        latency_, std::min(now - to_sample_time(index), (std::ssize(slots_) - 5) * sample_period));
  }
}

void FrameAssembler::add_reading(GridTime now, SampleIndex index, BusId bus_id, float deviation_hz,
                                 float voltage_pu) {
  Slot* slot = find_slot(now, index);
  if (slot == nullptr || slot->buses[to_index(bus_id)].count == max_reading_count) {
    return;
  }
  Bus& bus = slot->buses[to_index(bus_id)];
  record_arrival(now, index, bus);
  slot->has_changed = true;
  ++bus.count;
  if (!std::isnan(deviation_hz)) {
    bus.deviations_hz[bus.valid_count] = deviation_hz;
    bus.voltages_pu[bus.valid_count++] = voltage_pu;
  }
}

bool FrameAssembler::add_medians(GridTime now, const wire::BusReadings& readings) {
  const std::string& counts = readings.reading_counts();
  const auto value_count = std::ssize(counts) - std::ranges::count(counts, 0);
  if (readings.first_bus() + counts.size() > max_bus_count ||
      readings.deviations_hz_size() != value_count || readings.voltages_pu_size() != value_count) {
    return false;
  }
  Slot* slot = find_slot(now, readings.sample_index());
  // The sender may have a later revision of the grid, with more buses.
  const auto count = std::min(std::ssize(counts), std::ssize(voltages_pu_) - readings.first_bus());
  for (int offset = 0, value = 0; slot != nullptr && offset < count; ++offset) {
    if (counts[offset] == 0) {
      continue;
    }
    Median median{readings.deviations_hz(value), readings.voltages_pu(value),
                  static_cast<std::uint8_t>(counts[offset])};
    ++value;
    if (!(std::abs(median.deviation_hz) + std::abs(median.voltage_pu) < 100)) {
      median.deviation_hz = median.voltage_pu = missing;
    }
    Bus& bus = slot->buses[readings.first_bus() + offset];
    record_arrival(now, slot->index, bus);
    bus.remote = median.count > bus.remote.count ? median : bus.remote;
  }
  return true;
}

std::vector<wire::BusReadings> FrameAssembler::take_changed_medians() {
  std::vector<wire::BusReadings> messages;
  for (Slot& slot : slots_) {
    if (!std::exchange(slot.has_changed, false)) {
      continue;
    }
    for (std::size_t bus = 0; bus < slot.buses.size(); ++bus) {
      if (bus % max_buses_per_message == 0) {
        messages.emplace_back().set_sample_index(slot.index);
        messages.back().set_first_bus(bus);
      }
      const Median median = slot.buses[bus].compute_median();
      messages.back().mutable_reading_counts()->push_back(static_cast<char>(median.count));
      if (median.count > 0) {
        messages.back().add_deviations_hz(median.deviation_hz);
        messages.back().add_voltages_pu(median.voltage_pu);
      }
    }
  }
  return messages;
}

/// A relay reports to each concentrator at every second sample, so that sample shows what to
/// expect.
bool FrameAssembler::is_complete(const Slot& slot) const {
  const Slot& earlier = slots_[(slot.index + std::ssize(slots_) - 2) % std::ssize(slots_)];
  const auto count_readings = [](const Bus& bus) {
    return std::min(robust_count, std::max(bus.count, bus.remote.count));
  };
  return earlier.index == slot.index - 2 &&
         std::ranges::equal(slot.buses, earlier.buses, std::greater_equal(), count_readings,
                            count_readings);
}

std::optional<BusFrame> FrameAssembler::take_frame(GridTime now) {
  for (SampleIndex index =
           std::max(taken_index_ + 1, to_sample_index(now) - std::ssize(slots_) + 2);
       ; ++index) {
    const Slot& slot = slots_[index % std::ssize(slots_)];
    const bool is_overdue = now > to_sample_time(index) + latency_ + sample_period / 2;
    if (!is_overdue && (slot.index != index || !is_complete(slot))) {
      return std::nullopt;
    }
    if (slot.index != index) {
      continue;
    }
    taken_index_ = index;
    latency_ = std::max(latency_ - latency_decay - latency_ / 50, Duration());
    BusFrame frame{index};
    for (const Bus& bus : slot.buses) {
      Median median = bus.compute_median();
      if (std::min(median.count, bus.remote.count) >= robust_count) {
        median.deviation_hz = (median.deviation_hz + bus.remote.deviation_hz) / 2;
        median.voltage_pu = (median.voltage_pu + bus.remote.voltage_pu) / 2;
      } else if (bus.remote.count > median.count) {
        median = bus.remote;
      }
      frame.deviations_hz.push_back(median.deviation_hz);
      frame.voltages_pu.push_back(median.voltage_pu);
    }
    voltages_pu_ = frame.voltages_pu;
    return frame;
  }
}

}  // namespace zomara
