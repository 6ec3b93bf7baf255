#include "concentrator/estimation/unit_sources.hpp"

namespace zomara {
namespace {

/// A live meter's noise makes this many equal readings in a row very unlikely.
constexpr int frozen_count = 4;

/// A phase jump has left the phasor filter after this many samples.
constexpr int step_count = 3;

/// Six standard deviations of the difference of two readings with 0.5% of noise.
constexpr double max_noise_share = 0.04;

/// A true step of one unit's output comes with steps of all modelled units that add up to more
/// than this share of it.
constexpr double min_grid_response_share = 0.3;

/// The model's inertial power is wrong by about this share.
constexpr float inertial_error_share = 0.2F;

/// A swing fades with this time constant.
constexpr float swing_retention = 1 - 1.0F / count_samples(500ms);

/// A model misses the phase jumps of a gap, which is as if it had a swing of this share of its
/// rating.
constexpr float restart_swing_share = 1;

/// The setpoint follows a quiet meter within a few samples, and telemetry within seconds.
constexpr float meter_gain = 0.25F;
constexpr float offset_retention = 1 - 1.0F / count_samples(4s);

/// Two class 0.5 transducers, and a scan's uncertain time in a ramp, stay within this share.
constexpr double max_disagreement_share = 0.04;

}  // namespace

bool UnitSources::is_metered(const BalanceSample& sample, std::size_t unit) const {
  const Record& record = units_[unit];
  return !std::isnan(sample.units[unit].meter.mw + sample.units[unit].meter.mvar) &&
         (sample.index < record.first_rejected_index || sample.index > record.last_rejected_index);
}

UnitOutput UnitSources::get_output(const BalanceSample& sample, std::size_t unit) const {
  const UnitValues& values = sample.units[unit];
  if (is_metered(sample, unit)) {
    return {UnitOutput::Source::meter, {values.meter.mw, values.meter.mvar}};
  }
  if (is_online(unit, sample.index)) {
    return {UnitOutput::Source::model, {values.get_model_mw(), values.model.mvar}};
  }
  return {};
}

void UnitSources::set_trip(std::size_t unit, std::optional<SampleIndex> index) {
  units_[unit].trip_index = index.value_or(never);
  ++revision_;
}

void UnitSources::reject_meter(std::size_t unit, SampleIndex index) {
  Record& record = units_[unit];
  if (record.last_rejected_index != never || index < record.first_rejected_index) {
    record.first_rejected_index = index;
    record.last_rejected_index = never;
    ++revision_;
  }
}

void UnitSources::check_meter(const BalanceHistory& history, const Grid& grid, std::size_t unit) {
  if (std::ssize(history) <= frozen_count ||
      history.end()[-frozen_count - 1].index + frozen_count < history.back().index) {
    return;
  }
  const BalanceSample& newest = history.back();
  const MeterSample& meter = newest.units[unit].meter;
  if (meter.mw != 0 &&
      std::all_of(history.end() - frozen_count, history.end(), [&](const BalanceSample& sample) {
        const MeterSample& earlier = sample.units[unit].meter;
        return earlier.mw == meter.mw && earlier.mvar == meter.mvar;
      })) {
    return reject_meter(unit, newest.index - frozen_count + 1);
  }
  // Two samples must show the step, because the relays' readings can be a sample later.
  const BalanceSample& before = history.end()[-step_count - 2];
  const double before_mw = before.units[unit].meter.mw;
  const double step_mw = std::min(std::abs(meter.mw - before_mw),
                                  std::abs(history.end()[-2].units[unit].meter.mw - before_mw));
  double response_mw = 0;
  for (std::size_t other = 0; other < units_.size(); ++other) {
    response_mw += is_online(other, newest.index) ? newest.units[other].swing_mw : 0;
  }
  if (step_mw > max_noise_share * grid.units[unit].rating_mva &&
      response_mw < min_grid_response_share * step_mw &&
      !newest.is_missing[to_index(grid.units[unit].bus)]) {
    reject_meter(unit, before.index + 1);
  }
}

void UnitSources::add_sample(BalanceHistory& history, const Grid& grid) {
  BalanceSample& sample = history.back();
  const bool follows_gap =
      history.size() > 1 && sample.index - history.end()[-2].index > ShedSchedule::min_outage_count;
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    const float earlier_mw = history.size() > 1 ? history.end()[-2].units[unit].swing_mw : 0;
    const float unknown_mw = follows_gap ? restart_swing_share * grid.units[unit].rating_mva : 0;
    sample.units[unit].swing_mw = std::max(
        {std::abs(sample.units[unit].model.inertial_mw), swing_retention * earlier_mw, unknown_mw});
  }
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    Record& record = units_[unit];
    UnitValues& values = sample.units[unit];
    if (is_metered(sample, unit)) {
      check_meter(history, grid, unit);
    }
    const bool is_running = is_metered(sample, unit) && values.meter.is_online.value_or(false);
    if (is_running && !is_online(unit, sample.index) &&
        (record.start_index == never || sample.index - record.trip_index > frozen_count)) {
      record.start_index = sample.index;
      record.trip_index = never;
    }
    if (is_running) {
      const float noise_mw = max_noise_share / 4 * grid.units[unit].rating_mva;
      const float error_ratio = inertial_error_share * values.swing_mw / noise_mw;
      record.offset_mw += meter_gain / (1 + 100 * std::pow(error_ratio, 2.0F)) *
                          (values.meter.mw - values.get_model_mw() - record.offset_mw);
    } else {
      record.offset_mw *= offset_retention;
    }
    values.model.setpoint_mw += record.offset_mw;
  }
}

void UnitSources::apply_telemetry(const UnitStates& states, const BalanceHistory& history,
                                  const Grid& grid) {
  const SampleIndex index = to_sample_index(states.get_telemetry_time());
  const BalanceSample* sample = find_by_index(history, index);
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    Record& record = units_[unit];
    const UnitStates::State& state = states.get_states()[unit];
    if (state.is_online && !is_online(unit, never - 1) &&
        (record.start_index == never ||
         to_sample_index(states.get_earliest_time()) > record.trip_index + count_samples(10s))) {
      record.start_index = history.empty() ? 0 : history.back().index;
      record.trip_index = never;
    }
    if (sample == nullptr || std::isnan(sample->units[unit].meter.mw)) {
      continue;
    }
    const UnitValues& values = sample->units[unit];
    const double inertial_mw = state.is_online ? values.model.inertial_mw : 0;
    const double tolerance_mw = max_disagreement_share * grid.units[unit].rating_mva;
    const double error_mw = std::abs(values.meter.mw - inertial_mw - state.output_mw);
    if (values.swing_mw > tolerance_mw / 2 || std::abs(values.model.governor_mw) > tolerance_mw) {
      continue;
    }
    if (error_mw > tolerance_mw) {
      reject_meter(unit, index);
      record.offset_mw = 0;
    } else if (index > record.first_rejected_index && record.last_rejected_index == never) {
      record.last_rejected_index = history.back().index;
    }
  }
}

}  // namespace zomara
