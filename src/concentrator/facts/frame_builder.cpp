#include "concentrator/facts/frame_builder.hpp"

#include <bit>

#include "common/core/prefetch.hpp"
#include "concentrator/facts/breaker_mask.hpp"

namespace zomara {
namespace {

/// This many reporters outvote one bad sensor.
constexpr int robust_reporter_count = 3;

/// An opening that shows after no more missed frames than this is still inside its own jump.
constexpr int max_missed_count = 3;

/// From the first report of a command until a sample typically shows the opening.
constexpr int travel_count = count_samples(60ms);

/// The fault budget and lost datagrams stop at most one source in this many. If more are absent,
/// their host or this one has stalled, and their readings may follow in a burst.
constexpr std::size_t sources_per_stopped_one = 8;

/// A disturbance slows every host at once, so the readings after a quorum get this long.
constexpr Duration quorum_grace_time = 2ms;

/// What a relay that is heard again reveals is no change of the grid. Frames take it in with this
/// time constant, which the balance follows as its usual drift.
constexpr int offset_fade_count = count_samples(60s);

}  // namespace

int FrameBuilder::Parts::count_reporters() const {
  return std::popcount(front().reporters | back().reporters);
}

/// The sums from which one bus's values follow.
struct FrameBuilder::BusSums {
  double weight = 0;
  double deviation_hz = 0;
  double voltage_pu = 0;
  double sampled_mw = 0;
  double tabled_mw = 0;  ///< Of the feeders in `sampled_mw`.

  /// A median of too few reporters counts only if there is no other.
  void add_medians(const Part& part) {
    constexpr double doubtful_weight = 1e-4;
    const int count = std::popcount(part.reporters);
    if (count > 0 && !std::isnan(part.deviation_hz + part.voltage_pu)) {
      const double part_weight = count * (count < robust_reporter_count ? doubtful_weight : 1);
      weight += part_weight;
      deviation_hz += part_weight * part.deviation_hz;
      voltage_pu += part_weight * part.voltage_pu;
    }
  }

  void add_loads(const Part& part, std::span<const float> loads_mw,
                 std::span<const FeederId> feeders, const ShedLedger& ledger) {
    std::size_t value_index = 0;
    for (const std::size_t breaker : BreakerRange(part.reporters, feeders.size())) {
      const float load_mw = loads_mw[value_index++];
      const float feeder_mw = ledger.get_load_mw(feeders[breaker]);
      if (!has_breaker(part.open_breakers, breaker) && load_mw > 0 && feeder_mw > 0) {
        sampled_mw += load_mw;
        tabled_mw += feeder_mw;
      }
    }
  }
};

FrameBuilder::FrameBuilder(const Grid& grid)
    : grid_(&grid),
      layout_(grid),
      slots_(count_samples(overload_report_delay_limit) + 2),
      substations_(grid.substations.size()),
      voltages_pu_(grid.buses.size(), NAN),
      online_units_(grid.units.size()),
      reading_delays_(grid.substations.size()),
      meter_delays_(grid.units.size()) {}

std::size_t FrameBuilder::get_load_offset(std::size_t substation, std::size_t part) const {
  return 2 * layout_.get_offset(substation) + part * layout_.get_feeders(substation).size();
}

FrameBuilder::Slot* FrameBuilder::find_slot(GridTime now, SampleIndex index) {
  if (index < 0 || index <= to_sample_index(now) + 1 - std::ssize(slots_)) {
    return nullptr;
  }
  Slot& slot = slots_[index % std::ssize(slots_)];
  if (index > slot.index) {
    slot.index = index;
    slot.substations.assign(grid_->substations.size(), {});
    slot.loads_mw.resize(2 * layout_.get_breaker_count());
    slot.meters.assign(grid_->units.size(), {});
    slot.substation_count = slot.robust_count = slot.meter_count = 0;
    slot.late_reading_count = slot.late_meter_count = 0;
    slot.quorum_time.reset();
  }
  return index == slot.index ? &slot : nullptr;
}

void FrameBuilder::prefetch_reading(const wire::SubstationReading& reading) const {
  const Slot& slot = slots_[static_cast<std::uint64_t>(reading.sample_index()) % slots_.size()];
  if (const std::size_t substation = reading.substation(); substation < slot.substations.size()) {
    prefetch_line(&slot.substations[substation]);
    prefetch_bytes(std::as_bytes(
        std::span(slot.loads_mw)
            .subspan(get_load_offset(substation, 0), 2 * layout_.get_feeders(substation).size())));
  }
}

void FrameBuilder::add_reading(GridTime now, std::size_t part,
                               const wire::SubstationReading& reading) {
  Slot* slot = find_slot(now, reading.sample_index());
  if (slot == nullptr) {
    return;
  }
  Parts& parts = slot->substations[reading.substation()];
  const int previous_count = parts.count_reporters();
  if (std::popcount(reading.reporters()) > std::popcount(parts[part].reporters)) {
    parts[part] = {reading.reporters(), reading.open_breakers(), reading.commanded_breakers(),
                   reading.deviation_hz(), reading.voltage_pu()};
    std::copy_n(reading.loads_mw().data(),
                std::min<std::size_t>(reading.loads_mw_size(),
                                      layout_.get_feeders(reading.substation()).size()),
                slot->loads_mw.data() + get_load_offset(reading.substation(), part));
  }
  if (previous_count < robust_reporter_count && parts.count_reporters() >= robust_reporter_count) {
    ++slot->robust_count;
  }
  if (previous_count == 0) {
    ++slot->substation_count;
    reading_delays_.add_delay(reading.substation(), now - to_sample_time(slot->index),
                              slot->late_reading_count);
    if (!slot->quorum_time && has_quorum(*slot)) {
      slot->quorum_time = now;
    }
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
      meter_delays_.add_delay(to_index(unit), now - to_sample_time(slot->index),
                              slot->late_meter_count);
      if (online_units_[to_index(unit)] && !reading.is_online()) {
        trip_index_ = std::max(trip_index_, slot->index);
      }
      sample.is_online = online_units_[to_index(unit)] = reading.is_online();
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
/// shows what to expect. Sources that have stopped since then delay only the first frame that lacks
/// them.
bool FrameBuilder::is_complete(const Slot& slot) const {
  const SampleIndex age =
      std::min<SampleIndex>(2 * (count_samples(get_latency()) / 2 + 1), std::ssize(slots_) - 2);
  const auto find_earlier = [&](SampleIndex count) {
    const Slot& earlier = slots_[(slot.index + std::ssize(slots_) - count) % std::ssize(slots_)];
    return earlier.index == slot.index - count ? &earlier : nullptr;
  };
  const Slot* earlier = find_earlier(age);
  const Slot* previous = find_earlier(1);
  const Slot* before_earlier = find_earlier(age + 1);
  const auto has_all = [&](std::size_t Slot::*count) {
    const std::size_t stopped_count =
        previous != nullptr && before_earlier != nullptr
            ? before_earlier->*count - std::min(previous->*count, before_earlier->*count)
            : 0;
    return slot.*count + std::min(stopped_count, earlier->*count / sources_per_stopped_one) >=
           earlier->*count;
  };
  return earlier != nullptr && has_all(&Slot::substation_count) && has_all(&Slot::robust_count) &&
         has_all(&Slot::meter_count);
}

/// Whether the fault budget explains the substations of the previous frame that `slot` lacks.
bool FrameBuilder::has_quorum(const Slot& slot) const {
  return slot.substation_count + taken_substation_count_ / sources_per_stopped_one >=
         taken_substation_count_;
}

bool FrameBuilder::is_nearly_complete(GridTime now, const Slot& slot) const {
  return slot.quorum_time && has_quorum(slot) && now >= *slot.quorum_time + quorum_grace_time &&
         now >= to_sample_time(slot.index) +
                    std::max(reading_delays_.get_usual_delay(), meter_delays_.get_usual_delay());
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
    const std::span<const FeederId> feeders = layout_.get_feeders(index);
    for (const std::size_t part : {0, 1}) {
      if (const Part& reading = slot.substations[index][part]; reading.reporters != 0) {
        state.open_breakers = reading.open_breakers;
        state.index = slot.index;
        commanded_breakers |= reading.commanded_breakers;
        frame.is_heard[to_index(substation.bus)] = true;
        sums[to_index(substation.bus)].add_medians(reading);
        sums[to_index(substation.bus)].add_loads(
            reading, std::span(slot.loads_mw).subspan(get_load_offset(index, part)), feeders,
            ledger);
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
    // At -O1, g++ 12 inverts a comparison of two `has_breaker` results, so this compares masks.
    const std::uint64_t reread_breakers =
        was_unheard ? state.open_breakers ^ previous.open_breakers : 0;
    Reread reread{previous.index, slot.index};
    float tabled_mw = frame.tabled_mw[to_index(substation.bus)];
    for (std::size_t breaker = 0; breaker < feeders.size(); ++breaker) {
      const float load_mw = ledger.get_load_mw(feeders[breaker]);
      const bool is_open = has_breaker(state.open_breakers, breaker);
      tabled_mw += is_open ? 0 : load_mw;
      if (has_breaker(reread_breakers, breaker)) {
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
    // The first frame continues no other.
    if (taken_index_ != 0) {
      state.offset_mw += reread.mw + state.correction_mw - previous.correction_mw;
    }
    frame.tabled_mw[to_index(substation.bus)] = tabled_mw + static_cast<float>(state.offset_mw);
  }
  for (const BusSums& bus : sums) {
    frame.buses.deviations_hz.push_back(bus.weight > 0 ? bus.deviation_hz / bus.weight : NAN);
    frame.buses.voltages_pu.push_back(bus.weight > 0 ? bus.voltage_pu / bus.weight : NAN);
    frame.load_ratios.push_back(bus.tabled_mw > 0 ? bus.sampled_mw / bus.tabled_mw : NAN);
  }
  voltages_pu_ = frame.buses.voltages_pu;
  return frame;
}

std::optional<GridFrame> FrameBuilder::take_frame(GridTime now, const ShedLedger& ledger,
                                                  bool is_urgent) {
  const Duration wait = std::max(reading_delays_.get_wait(), meter_delays_.get_wait());
  for (SampleIndex index =
           std::max(taken_index_ + 1, to_sample_index(now) - std::ssize(slots_) + 2);
       ; ++index) {
    const Slot& slot = slots_[index % std::ssize(slots_)];
    const bool has_readings = slot.index == index && slot.substation_count > 0;
    const bool is_overdue = now > to_sample_time(index) + wait + sample_period / 2;
    const bool is_ready =
        has_readings && (is_complete(slot) ||
                         ((is_urgent || index <= trip_index_) && is_nearly_complete(now, slot)));
    if (!is_overdue && !is_ready) {
      return std::nullopt;
    }
    if (has_readings) {
      GridFrame frame = build_frame(slot, ledger);
      frame.missed_count =
          taken_index_ == 0 ? 0 : index - taken_index_ - (has_quorum(slot) ? 1 : 0);
      taken_index_ = index;
      taken_substation_count_ = slot.substation_count;
      reading_delays_.decay_delays();
      meter_delays_.decay_delays();
      return frame;
    }
  }
}

}  // namespace zomara
