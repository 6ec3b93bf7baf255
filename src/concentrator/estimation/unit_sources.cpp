#include "concentrator/estimation/unit_sources.hpp"

namespace zomara {
namespace {

/// A live meter's noise makes this many equal readings in a row very unlikely.
constexpr int frozen_count = 4;

/// A faulty reading is rejected from this many samples before it is noticed.
constexpr int lookback_count = 4;

/// Six standard deviations of the difference of two readings with 0.5% of noise.
constexpr double max_noise_share = 0.04;

/// A meter differs from its model by at most this multiple of the model's swing, unless a fault has
/// upset that.
constexpr double max_swing_ratio = 1.2;

/// A model lags a start from no load to full load in 2 s by less than this share of its rating.
constexpr double max_lag_share = 0.25;

/// By this many samples after a start, telemetry has shown the model the unit's ramp.
constexpr int max_start_count = count_samples(6s);

/// The model's inertial power is wrong by about this share.
constexpr float inertial_error_share = 0.2F;

/// A swing fades with this time constant.
constexpr float swing_retention = 1 - 1.0F / count_samples(500ms);

// A model misses the phase jumps of a gap, and a fault's phasors are not those that the machine
// sees. Its error is then these shares of its rating and of its swing.
constexpr float gap_error_share = 0.15F;
constexpr float fault_error_share = 0.7F;

/// The neighbours of a bus whose voltage is too low to read are under this.
constexpr double max_collapsed_voltage_pu = 0.7;

/// The setpoint follows a quiet meter within a few samples, and telemetry within seconds.
constexpr float meter_gain = 0.25F;
constexpr float offset_retention = 1 - 1.0F / count_samples(4s);

/// Two class 0.5 transducers, and a scan's uncertain time in a ramp, stay within this share.
constexpr double max_disagreement_share = 0.04;

float compute_swing_mw(const UnitValues& earlier, const UnitValues& values) {
  return std::max(std::abs(values.model.inertial_mw), swing_retention * earlier.swing_mw);
}

}  // namespace

double measure_meter_offset_mw(const BalanceHistory& history, std::size_t unit,
                               const BalanceSample& before, SampleIndex first_index) {
  const UnitValues& start = before.units[unit];
  const auto first = std::ranges::lower_bound(history, first_index, {}, &BalanceSample::index);
  double sum_mw = 0;
  for (auto sample = first; sample != history.end(); ++sample) {
    const UnitValues& values = sample->units[unit];
    sum_mw += values.meter.mw - values.get_inertial_mw() - start.get_mechanical_mw() -
              (values.model.governor_mw - start.model.governor_mw);
  }
  return sum_mw / static_cast<double>(history.end() - first);
}

double estimate_model_error_mw(const BalanceSample& sample, const Grid& grid, std::size_t unit) {
  const UnitValues& values = sample.units[unit];
  const auto bus = static_cast<Eigen::Index>(to_index(grid.units[unit].bus));
  return values.swing_mw + values.upset_mw +
         2 * std::abs((1 - sample.voltages_pu[bus]) * values.get_mechanical_mw());
}

bool UnitSources::is_rejected(std::size_t unit, SampleIndex index) const {
  return index >= units_[unit].first_rejected_index && index <= units_[unit].last_rejected_index;
}

bool UnitSources::is_metered(const BalanceSample& sample, std::size_t unit) const {
  return !std::isnan(sample.units[unit].meter.mw + sample.units[unit].meter.mvar) &&
         !is_rejected(unit, sample.index);
}

std::optional<bool> UnitSources::get_status(const BalanceSample& sample, std::size_t unit) const {
  return is_rejected(unit, sample.index) ? std::nullopt : sample.units[unit].meter.is_online;
}

bool UnitSources::has_models(const BalanceSample& sample) const {
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    if (is_online(unit, sample.index) && !is_metered(sample, unit)) {
      return true;
    }
  }
  return false;
}

UnitOutput UnitSources::get_output(const BalanceSample& sample, std::size_t unit) const {
  const UnitValues& values = sample.units[unit];
  if (is_metered(sample, unit)) {
    return {UnitOutput::Source::meter, {values.meter.mw, values.meter.mvar}};
  }
  if (is_online(unit, sample.index)) {
    return {values.is_rigid() ? UnitOutput::Source::bus_frequency : UnitOutput::Source::model,
            std::complex<double>(values.get_model_mva()) + units_[unit].output_error.mean_mw};
  }
  return {};
}

void UnitSources::set_trip(std::size_t unit, std::optional<SampleIndex> index) {
  units_[unit].trip_index = index.value_or(never);
  units_[unit].output_error = {};
  ++revision_;
  ++trip_revision_;
}

UnitSources::Assumptions UnitSources::get_assumptions() const {
  Assumptions assumptions{revision_ - trip_revision_};
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    const Record& record = units_[unit];
    const Assumptions::Entry entry{unit,
                                   {record.start_index, record.trip_index,
                                    record.first_rejected_index, record.last_rejected_index},
                                   record.output_error.mean_mw};
    if (entry != Assumptions::Entry{unit, {0, never, never, never}}) {
      assumptions.entries.push_back(entry);
    }
  }
  return assumptions;
}

double UnitSources::sum_output_sigmas_mw(SampleIndex trip_index) const {
  double variance = 0;
  for (const Record& record : units_) {
    variance += record.trip_index == trip_index ? std::pow(record.output_error.sigma_mw, 2) : 0;
  }
  return std::sqrt(variance);
}

void UnitSources::reject_meter(std::size_t unit, SampleIndex index, BalanceHistory& history) {
  Record& record = units_[unit];
  if (record.last_rejected_index == never && index >= record.first_rejected_index) {
    return;
  }
  // Readings that were rejected earlier stay so while the history has them.
  if (record.last_rejected_index == never || record.last_rejected_index < history.front().index) {
    record.first_rejected_index = index;
  }
  record.last_rejected_index = never;
  ++revision_;
  // The model has followed the faulty readings.
  const auto first = std::ranges::lower_bound(history, index - 1, {}, &BalanceSample::index);
  record.offset_mva = first == history.end() ? record.offset_mva : first->units[unit].offset_mva;
  for (auto sample = first; sample != history.end(); ++sample) {
    sample->units[unit].offset_mva = record.offset_mva;
  }
}

void UnitSources::check_meter(BalanceHistory& history, const Grid& grid, std::size_t unit) {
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
    return reject_meter(unit, newest.index - frozen_count + 1, history);
  }
  // Two samples must disagree, because the relays' readings can be a sample later. Only a jump
  // counts, because the model lags a ramp. That of a bus with no reading can miss a whole swing.
  const UnitValues& start = history.end()[-lookback_count - 1].units[unit];
  const double max_lag_mw = max_lag_share * grid.units[unit].rating_mva;
  double lag_mw =
      std::isnan(start.meter.mw)
          ? 0
          : std::clamp<double>(start.meter.mw - start.get_model_mw(), -max_lag_mw, max_lag_mw);
  // With no reading, the model of a starting unit has followed none of its ramp.
  if (newest.index - units_[unit].start_index < max_start_count &&
      std::any_of(history.end() - std::min<std::ptrdiff_t>(2 * lookback_count, std::ssize(history)),
                  history.end(),
                  [&](const BalanceSample& sample) { return !is_metered(sample, unit); })) {
    lag_mw = grid.units[unit].max_mw - newest.units[unit].get_model_mw();
  }
  const std::size_t bus = to_index(grid.units[unit].bus);
  const UnitValues& values = newest.units[unit];
  const double tolerance_mw =
      max_noise_share * grid.units[unit].rating_mva + max_swing_ratio * values.swing_mw;
  if (newest.index > units_[unit].last_commanded_index &&
      values.upset_mw < max_noise_share / 4 * grid.units[unit].rating_mva &&
      std::all_of(
          history.end() - 2, history.end(),
          [&](const BalanceSample& sample) {
            const UnitValues& item = sample.units[unit];
            // The model may have caught up with any part of its lag.
            const double error_mw = item.meter.mw - item.get_model_mw();
            return item.meter.is_online == true && is_online(unit, sample.index) &&
                   std::abs(error_mw - lag_mw / 2) - std::abs(lag_mw / 2) >
                       tolerance_mw + (sample.is_missing[bus] ? grid.units[unit].rating_mva : 0) +
                           2 * std::abs((1 - sample.voltages_pu[static_cast<Eigen::Index>(bus)]) *
                                        item.get_model_mw());
          }) &&
      newest.index - units_[unit].start_index > count_samples(500ms)) {
    reject_meter(unit, newest.index - lookback_count, history);
  }
}

/// A unit synchronizes with no load, so a meter that shows more at once starts nothing. Telemetry
/// then starts the unit, if it runs.
void UnitSources::check_start(BalanceHistory& history, const Grid& grid, std::size_t unit) {
  Record& record = units_[unit];
  const BalanceSample& sample = history.back();
  if (!is_metered(sample, unit) || sample.units[unit].meter.is_online != true ||
      is_online(unit, sample.index)) {
    return;
  }
  if (record.start_index != never &&
      sample.index - record.trip_index <= ShedSchedule::incident_count) {
    // A reading that contradicts a recent trip may be stale, until `check_meter` can tell that.
    if (std::ssize(history) >= frozen_count &&
        history.end()[-frozen_count].units[unit].meter.is_online != true) {
      reject_meter(unit, sample.index, history);
      record.last_rejected_index = sample.index;
    }
    return;
  }
  if (std::abs(sample.units[unit].meter.mw) > max_noise_share * grid.units[unit].rating_mva) {
    return reject_meter(unit, sample.index - lookback_count, history);
  }
  record.start_index = sample.index;
  record.output_error = {};
  record.trip_index = never;
}

/// A model that has replaced a meter lags a ramp. Once the meter is believed again, that lag is
/// spread over the samples without it, because a change of source is no step of the balance.
void UnitSources::align_model(BalanceHistory& history, const Grid& grid, std::size_t unit) {
  const auto has_meter = [&](const BalanceSample& sample) { return is_metered(sample, unit); };
  if (std::ssize(history) <= lookback_count) {
    return;
  }
  const auto end = history.end() - lookback_count;
  if (has_meter(end[-1]) || !is_online(unit, end[-1].index) ||
      !std::all_of(end, history.end(), has_meter)) {
    return;
  }
  const double lag_mw = measure_meter_offset_mw(history, unit, end[-1], end->index);
  if (std::abs(lag_mw) < max_noise_share / 4 * grid.units[unit].rating_mva +
                             estimate_model_error_mw(history.back(), grid, unit)) {
    return;
  }
  const auto first =
      std::find_if(std::make_reverse_iterator(end), history.rend(), has_meter).base();
  for (auto sample = first; sample != end; ++sample) {
    const double share = first == history.begin() ? 1
                                                  : static_cast<double>(sample - first + 1) /
                                                        static_cast<double>(end - first);
    sample->units[unit].offset_mva += static_cast<float>(share * lag_mw);
  }
  ++revision_;
}

/// The model takes a commanded offset from the meter or, without one, from the nameplate's lags.
void UnitSources::follow_command(BalanceSample& sample, const Unit& data, std::size_t unit,
                                 bool is_upset) {
  Record& record = units_[unit];
  UnitValues& values = sample.units[unit];
  if (values.meter.offset_mw != 0) {
    record.last_commanded_index = sample.index + ShedSchedule::incident_count;
  }
  if (sample.index > record.last_commanded_index) {
    record.commanded_mw = {};
    return;
  }
  auto& [offset_mw, servo_mw, turbine_mw] = record.commanded_mw;
  const auto get_step_share = [](double time_constant_s) {
    return static_cast<float>(-std::expm1(-to_seconds(sample_period) / time_constant_s));
  };
  const float change_mw = (servo_mw - turbine_mw) * get_step_share(data.turbine_time_s);
  turbine_mw += change_mw;
  servo_mw += (offset_mw - servo_mw) * get_step_share(data.servo_time_s);
  offset_mw = values.meter.is_online ? values.meter.offset_mw : offset_mw;
  values.offset_mva = record.offset_mva += change_mw;
  if (is_metered(sample, unit) && values.meter.is_online.value_or(false) && !is_upset) {
    record.offset_mva += values.meter.mw - values.get_model_mw();
  }
}

void UnitSources::add_sample(BalanceHistory& history, const Grid& grid, bool is_upset) {
  BalanceSample& sample = history.back();
  const bool follows_gap =
      history.size() > 1 && sample.index - history.end()[-2].index > ShedSchedule::min_outage_count;
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    UnitValues& values = sample.units[unit];
    const UnitValues& earlier = (history.size() > 1 ? history.end()[-2] : sample).units[unit];
    values.swing_mw = compute_swing_mw(earlier, values);
    values.upset_mw = std::max<float>(
        {values.upset_mw, swing_retention * earlier.upset_mw,
         is_upset ? fault_error_share * values.swing_mw : 0,
         follows_gap ? gap_error_share * static_cast<float>(grid.units[unit].rating_mva) : 0});
  }
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    Record& record = units_[unit];
    UnitValues& values = sample.units[unit];
    const bool is_commanded = sample.index <= record.last_commanded_index;
    if (history.size() > 1 && (is_commanded || is_metered(history.end()[-2], unit)) &&
        is_online(unit, sample.index)) {
      // The meter has already shown what telemetry now tells the model.
      record.offset_mva -=
          values.model.setpoint_mw - history.end()[-2].units[unit].model.setpoint_mw;
    }
    follow_command(sample, grid.units[unit], unit, is_upset);
    values.offset_mva = record.offset_mva;
    if (is_metered(sample, unit)) {
      check_meter(history, grid, unit);
    }
    check_start(history, grid, unit);
    if (is_metered(sample, unit) && values.meter.is_online.value_or(false)) {
      align_model(history, grid, unit);
      const float noise_mw = max_noise_share / 4 * grid.units[unit].rating_mva;
      // A sag scales the meter's reading at once, and lasts until it is known as a fault.
      const auto bus = static_cast<Eigen::Index>(to_index(grid.units[unit].bus));
      const BalanceSample& earlier =
          history.end()[-std::min<std::ptrdiff_t>(lookback_count, std::ssize(history))];
      const auto dip_mw = static_cast<float>(
          std::abs((sample.voltages_pu[bus] - earlier.voltages_pu[bus]) * values.meter.mw));
      const float error_ratio =
          (inertial_error_share * values.swing_mw + values.upset_mw + dip_mw) / noise_mw;
      record.offset_mva +=
          (is_upset ? 0 : meter_gain) / (1 + 100 * error_ratio * error_ratio) *
          (std::complex(values.meter.mw, values.meter.mvar) - values.get_model_mva());
    } else if (!is_commanded) {
      record.offset_mva.real(offset_retention * record.offset_mva.real());
    }
  }
}

void UnitSources::revise_errors(BalanceHistory& history, SampleIndex index, const Grid& grid,
                                double swing_share, double rating_share) {
  ++revision_;
  const auto first = std::ranges::upper_bound(history, index, {}, &BalanceSample::index);
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    // The angle of a bus whose voltage has collapsed is lost.
    const bool is_unknown =
        swing_share > 0 && std::any_of(first, history.end(), [&](const BalanceSample& sample) {
          const std::size_t bus = to_index(grid.units[unit].bus);
          return sample.is_missing[bus] && !first[-1].is_missing[bus] &&
                 sample.voltages_pu[static_cast<Eigen::Index>(bus)] < max_collapsed_voltage_pu;
        });
    for (auto sample = first; sample != history.end(); ++sample) {
      UnitValues& values = sample->units[unit];
      const UnitValues& earlier = sample[-1].units[unit];
      values.swing_mw = compute_swing_mw(earlier, values);
      if (!is_metered(history.back(), unit)) {
        values.upset_mw = std::max(
            swing_retention * earlier.upset_mw,
            static_cast<float>((is_unknown ? fault_error_share : swing_share) * values.swing_mw +
                               rating_share * grid.units[unit].rating_mva));
      }
    }
  }
}

void UnitSources::apply_telemetry(const UnitStates& states, BalanceHistory& history,
                                  const Grid& grid) {
  const SampleIndex index = to_sample_index(states.get_telemetry_time());
  const BalanceSample* sample = find_by_index(history, index);
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    Record& record = units_[unit];
    const UnitStates::State& state = states.get_states()[unit];
    if (state.is_online && !is_online(unit, never - 1) &&
        (record.start_index == never ||
         to_sample_index(states.get_earliest_time()) > record.trip_index + count_samples(10s))) {
      // Its output was a part of the level, and must leave it at no sample. Its rotor has answered
      // steps since the scan at least.
      const float governor_mw = sample == nullptr ? 0 : sample->units[unit].model.governor_mw;
      for (BalanceSample& earlier : history) {
        UnitResponse& model = earlier.units[unit].model;
        model.setpoint_mw = static_cast<float>(state.output_mw) - governor_mw;
        if (earlier.index < index) {
          model.inertial_mw = 0;
          model.errors_mw = {};
        }
      }
      record.start_index = 0;
      ++revision_;
      record.output_error = {};
      record.trip_index = never;
    }
    if (sample == nullptr || std::isnan(sample->units[unit].meter.mw) ||
        index <= record.last_commanded_index) {
      continue;
    }
    const UnitValues& values = sample->units[unit];
    const double inertial_mw = state.is_online ? values.model.inertial_mw : 0;
    const double tolerance_mw = max_disagreement_share * grid.units[unit].rating_mva;
    const double error_mw = std::abs(values.meter.mw - inertial_mw - state.output_mw);
    if (values.swing_mw + values.upset_mw > tolerance_mw / 2 ||
        std::abs(values.model.governor_mw) > tolerance_mw) {
      continue;
    }
    if (error_mw > tolerance_mw) {
      reject_meter(unit, index, history);
    } else if (index - lookback_count > record.first_rejected_index &&
               record.last_rejected_index == never) {
      record.last_rejected_index = history.back().index;
    }
  }
}

}  // namespace zomara
