#include "concentrator/facts/frame_builder.hpp"

#include <bit>

#include "concentrator/facts/breaker_mask.hpp"

namespace zomara {
namespace {

/// This many reporters outvote one bad sensor.
constexpr int robust_reporter_count = 3;

/// An opening that shows after no more missed frames than this is still inside its own jump.
constexpr int max_missed_count = 3;

/// From the first report of a command until a sample typically shows the opening.
constexpr int travel_count = count_samples(60ms);

/// The measured latency falls by this much with each frame, unless a reading confirms it.
constexpr Duration latency_decay = 200us;
constexpr int latency_decay_count = count_samples(1s);

/// A frame waits at most this much longer than the mean reading takes, so that one slow link does
/// not delay every round.
constexpr Duration max_extra_latency = 60ms;

/// What a relay that is heard again reveals is no change of the grid. Frames take it in with this
/// time constant, which the balance follows as its usual drift.
constexpr int offset_fade_count = count_samples(60s);

int count_reporters(const std::array<wire::SubstationReading, 2>& parts) {
  return std::popcount(parts[0].reporters() | parts[1].reporters());
}

/// The sums from which one bus's values follow.
struct BusSums {
  double weight = 0;
  double deviation_hz = 0;
  double voltage_pu = 0;
  double sampled_mw = 0;
  double tabled_mw = 0;  ///< Of the feeders in `sampled_mw`.

  /// A median of too few reporters counts only if there is no other.
  void add_medians(const wire::SubstationReading& reading) {
    constexpr double doubtful_weight = 1e-4;
    const int count = std::popcount(reading.reporters());
    if (count > 0 && !std::isnan(reading.deviation_hz() + reading.voltage_pu())) {
      const double reading_weight = count * (count < robust_reporter_count ? doubtful_weight : 1);
      weight += reading_weight;
      deviation_hz += reading_weight * reading.deviation_hz();
      voltage_pu += reading_weight * reading.voltage_pu();
    }
  }

  void add_loads(const wire::SubstationReading& reading, const std::vector<FeederId>& feeders,
                 const ShedLedger& ledger) {
    int value_index = 0;
    for (std::size_t breaker = 0; breaker < feeders.size(); ++breaker) {
      if (!has_breaker(reading.reporters(), breaker)) {
        continue;
      }
      const float load_mw = reading.loads_mw(value_index++);
      const float feeder_mw = ledger.get_load_mw(feeders[breaker]);
      if (!has_breaker(reading.open_breakers(), breaker) && load_mw > 0 && feeder_mw > 0) {
        sampled_mw += load_mw;
        tabled_mw += feeder_mw;
      }
    }
  }
};

}  // namespace

FrameBuilder::FrameBuilder(const Grid& grid)
    : grid_(&grid),
      slots_(count_samples(overload_report_delay_limit) + 2),
      substations_(grid.substations.size()),
      voltages_pu_(grid.buses.size(), NAN) {}

FrameBuilder::Slot* FrameBuilder::find_slot(GridTime now, SampleIndex index) {
  if (index < 0 || index <= to_sample_index(now) + 1 - std::ssize(slots_)) {
    return nullptr;
  }
  Slot& slot = slots_[index % std::ssize(slots_)];
  if (index > slot.index) {
    slot.index = index;
    slot.substations.resize(grid_->substations.size());
    for (Parts& parts : slot.substations) {
      parts[0].set_reporters(0);
      parts[1].set_reporters(0);
    }
    slot.meters.assign(grid_->units.size(), {});
    slot.substation_count = slot.robust_count = slot.meter_count = 0;
  }
  return index == slot.index ? &slot : nullptr;
}

void FrameBuilder::record_delay(Duration delay, std::size_t source_count, double& mean_delay_s) {
  mean_delay_s += (to_seconds(delay) - mean_delay_s) / static_cast<double>(source_count);
  latency_ = std::max(latency_, std::min({delay, 2 * from_seconds(mean_delay_s) + max_extra_latency,
                                          overload_report_delay_limit - 3 * sample_period}));
}

void FrameBuilder::add_reading(GridTime now, std::size_t part,
                               const wire::SubstationReading& reading) {
  Slot* slot = find_slot(now, reading.sample_index());
  if (slot == nullptr) {
    return;
  }
  Parts& parts = slot->substations[reading.substation()];
  const int previous_count = count_reporters(parts);
  if (std::popcount(reading.reporters()) > std::popcount(parts[part].reporters())) {
    parts[part] = reading;
  }
  if (previous_count < robust_reporter_count && count_reporters(parts) >= robust_reporter_count) {
    ++slot->robust_count;
  }
  if (previous_count == 0) {
    ++slot->substation_count;
    record_delay(now - to_sample_time(slot->index), substations_.size(), mean_reading_delay_s_);
  }
}

bool FrameBuilder::add_meter_reading(GridTime now, UnitId unit, const wire::MeterReading& reading) {
  bool is_new = false;
  for (int age = 0; age < reading.output_mw_size(); ++age) {
    Slot* slot = find_slot(now, reading.sample_index() - age);
    if (slot == nullptr) {
      continue;
    }
    MeterSample& sample = slot->meters[to_index(unit)];
    if (age == 0 && !sample.is_online) {
      is_new = true;
      ++slot->meter_count;
      record_delay(now - to_sample_time(slot->index), slot->meters.size(), mean_meter_delay_s_);
      sample.is_online = reading.is_online();
      sample.offset_mw = reading.offset_mw();
      sample.energy_mwh = reading.has_energy_mwh() ? reading.energy_mwh() : NAN;
      sample.has_trip_command = reading.has_trip_command();
    }
    sample.mw = reading.output_mw(age);
    sample.mvar = reading.output_mvar(age);
  }
  return is_new;
}

/// A relay alternates between its concentrators, so the newest overdue sample of the same parity
/// shows what to expect.
bool FrameBuilder::is_complete(const Slot& slot) const {
  const SampleIndex age =
      std::min<SampleIndex>(2 * (count_samples(latency_) / 2 + 1), std::ssize(slots_) - 2);
  const Slot& earlier = slots_[(slot.index + std::ssize(slots_) - age) % std::ssize(slots_)];
  return earlier.index == slot.index - age && slot.substation_count >= earlier.substation_count &&
         slot.robust_count >= earlier.robust_count && slot.meter_count >= earlier.meter_count;
}

GridFrame FrameBuilder::build_frame(const Slot& slot, const ShedLedger& ledger) {
  GridFrame frame{.buses = {slot.index},
                  .tabled_mw = std::vector<float>(grid_->buses.size()),
                  .is_heard = std::vector<bool>(grid_->buses.size()),
                  .meters = slot.meters};
  std::vector<BusSums> sums(grid_->buses.size());
  for (std::size_t index = 0; index < substations_.size(); ++index) {
    const Substation& substation = grid_->substations[index];
    SubstationState& state = substations_[index];
    const SubstationState previous = state;
    std::uint64_t commanded_breakers = 0;
    for (const wire::SubstationReading& reading : slot.substations[index]) {
      if (reading.reporters() != 0) {
        state.open_breakers = reading.open_breakers();
        state.index = slot.index;
        commanded_breakers |= reading.commanded_breakers();
        frame.is_heard[to_index(substation.bus)] = true;
        sums[to_index(substation.bus)].add_medians(reading);
        sums[to_index(substation.bus)].add_loads(reading, substation.feeders, ledger);
      }
    }
    if (state.index == slot.index) {
      const std::uint64_t new_breakers =
          commanded_breakers & ~std::exchange(state.commanded_breakers, commanded_breakers);
      state.command_index = new_breakers == 0 ? state.command_index : slot.index;
    } else if (state.index <= state.command_index + travel_count &&
               slot.index >= state.command_index + travel_count) {
      // As in the ledger, breakers that were commanded before the silence count as open.
      state.open_breakers |= state.commanded_breakers;
    }
    const bool was_unheard = taken_index_ != 0 && state.index == slot.index &&
                             taken_index_ - previous.index > max_missed_count;
    Reread reread{previous.index, slot.index};
    for (std::size_t breaker = 0; breaker < substation.feeders.size(); ++breaker) {
      const float load_mw = ledger.get_load_mw(substation.feeders[breaker]);
      const bool is_open = has_breaker(state.open_breakers, breaker);
      frame.tabled_mw[to_index(substation.bus)] += is_open ? 0 : load_mw;
      if (was_unheard && is_open != has_breaker(previous.open_breakers, breaker)) {
        reread.mw += is_open ? load_mw : -load_mw;
      }
    }
    if (reread.mw != 0) {
      frame.rereads.emplace_back(reread).bus = substation.bus;
    }
    if (slot.index - ledger.get_last_opening_index() > ShedSchedule::incident_count) {
      state.offset_mw -= state.offset_mw / offset_fade_count;
    }
    state.correction_mw = ledger.get_correction_mw(to_id<SubstationId>(index));
    state.offset_mw += reread.mw + state.correction_mw - previous.correction_mw;
    frame.tabled_mw[to_index(substation.bus)] += static_cast<float>(state.offset_mw);
  }
  for (const BusSums& bus : sums) {
    frame.buses.deviations_hz.push_back(bus.weight > 0 ? bus.deviation_hz / bus.weight : NAN);
    frame.buses.voltages_pu.push_back(bus.weight > 0 ? bus.voltage_pu / bus.weight : NAN);
    frame.load_ratios.push_back(bus.tabled_mw > 0 ? bus.sampled_mw / bus.tabled_mw : NAN);
  }
  voltages_pu_ = frame.buses.voltages_pu;
  return frame;
}

std::optional<GridFrame> FrameBuilder::take_frame(GridTime now, const ShedLedger& ledger) {
  for (SampleIndex index =
           std::max(taken_index_ + 1, to_sample_index(now) - std::ssize(slots_) + 2);
       ; ++index) {
    const Slot& slot = slots_[index % std::ssize(slots_)];
    const bool has_readings = slot.index == index && slot.substation_count > 0;
    const bool is_overdue = now > to_sample_time(index) + latency_ + sample_period / 2;
    if (!is_overdue && !(has_readings && is_complete(slot))) {
      return std::nullopt;
    }
    if (has_readings) {
      GridFrame frame = build_frame(slot, ledger);
      taken_index_ = index;
      latency_ = std::max(latency_ - latency_decay - latency_ / latency_decay_count, Duration());
      return frame;
    }
  }
}

}  // namespace zomara
