// The part of DeficitTracker that measures the power balance of each sample.

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "concentrator/incident/deficit_tracker.hpp"
#include "concentrator/incident/shard_roster.hpp"

namespace zomara {
namespace {

// Standard errors of the balance (journal/event-playback.md). Flows that no telemetry gives are
// this share of the load.
constexpr double unknown_flow_share = 0.1;
// These are shares of the steps that have happened.
constexpr double step_noise_share = 0.01;
constexpr double model_error_share = 0.015;
constexpr double restart_error_share = 0.2;
constexpr double gap_error_share = 0.3;

constexpr double bus_frequency_noise_share = 0.25;
constexpr double interpolation_error_share = 0.3;  ///< If no machine's bus had a reading.
/// This is a share of the voltage term.
constexpr double voltage_error_share = 0.03;

/// A sample holds an unknown part of a step that is in its filter.
constexpr double timing_error_share = 0.3;

/// Bus frequency follows the rotors once it has fallen by the RoCoF times this.
constexpr double damper_time_s = 0.17;

/// Bus frequency replaces restarted machines for this long.
constexpr int bus_frequency_count = count_samples(900ms);

/// One period of the slowest swing between machines.
constexpr int deficit_window_count = count_samples(1500ms);

// Standard errors of `measure_deficit`. The last is divided by the length of its window.
constexpr double voltage_exponent_sigma = 0.35;
constexpr double governor_error_share = 0.1;
constexpr double deficit_error_share = 0.04;
constexpr double swing_error_s = 0.04;

/// The same for the swing that a fault leaves, and the motors that accelerate after it.
constexpr double fault_error_s = 0.02;

/// A loss and its shed change the line losses by at most this share of the loss.
constexpr double max_line_loss_share = 0.25;

/// Lines lose less than this share of the load.
constexpr double max_network_loss_share = 0.05;

/// Machines' swings fade with this time constant.
constexpr double swing_decay_count = count_samples(700ms);

/// The least-squares slope of `values` against `times_s`.
double fit_slope(const std::vector<double>& times_s, const std::vector<double>& values) {
  Eigen::VectorXd offsets_s = Eigen::VectorXd::Map(times_s.data(), std::ssize(times_s));
  offsets_s.array() -= offsets_s.mean();
  return offsets_s.dot(Eigen::VectorXd::Map(values.data(), offsets_s.size())) /
         offsets_s.squaredNorm();
}

}  // namespace

/// Line losses are quadratic in the angles, so their change is exactly the sum, over the sources,
/// of the change of angle times the sum of the earlier and the present output.
BalanceRow DeficitTracker::make_row(SampleIndex first, SampleIndex index, double load_mw) const {
  const FleetFrame* frame = trace_.find_frame(index);
  if (frame == nullptr) {
    return {};
  }
  const PlaybackPoint& point = *playback_.find_point(index);
  const auto get_angle_rad = [frame, start = trace_.find_frame(first)](std::size_t bus) {
    return frame->angles_rad[bus] - start->angles_rad[bus];
  };
  BalanceRow row{.is_valid = true};
  auto& terms_mw = row.terms_mw;
  double energy_mw_s = 1e-9;
  double weighted_hz = 0;
  for (std::size_t unit = 0; unit < point.units.size(); ++unit) {
    const UnitResponse& response = point.units[unit];
    double outputs_mw = is_online(unit, first) ? response.setpoint_mw : 0;
    if (is_online(unit, index)) {
      outputs_mw += response.setpoint_mw + response.get_extra_mw();
      row.supplied_mw += response.get_extra_mw();
      terms_mw[BalanceRow::governor] += response.governor_mw;
      std::ranges::transform(response.errors_mw, terms_mw, terms_mw.begin(), std::plus());
      energy_mw_s += grid_->units[unit].get_kinetic_energy_mw_s();
      weighted_hz += grid_->units[unit].get_kinetic_energy_mw_s() * response.deviation_hz;
    }
    terms_mw[BalanceRow::line_loss] += outputs_mw * get_angle_rad(to_index(grid_->units[unit].bus));
  }
  for (const Disturbance& item : disturbances_) {
    if (item.first_index > first && item.location && !item.is_unit_trip() &&
        item.location->is_distinct()) {
      // A source that large would have shown in the earlier balance, so the step is added load.
      const bool is_added_load =
          item.is_deferred &&
          item.location->flow_mw > 2 * max_network_loss_share * swing_model_->get_load_mw();
      terms_mw[BalanceRow::line_loss] +=
          ((is_added_load ? 0 : 2) - (index < item.first_index ? 0 : 1)) * item.location->flow_mw *
          get_angle_rad(item.location->bus);
    }
  }
  double mean_square_rad = 0;
  for (std::size_t bus = 0; bus < frame->angles_rad.size(); ++bus) {
    mean_square_rad += trace_.get_weights().load[bus] * std::pow(get_angle_rad(bus), 2);
  }
  terms_mw[BalanceRow::unknown_flow] =
      2 * unknown_flow_share * load_mw * std::sqrt(mean_square_rad);
  row.inertial_mw = row.supplied_mw - terms_mw[BalanceRow::governor];
  terms_mw[BalanceRow::voltage] = load_mw * (trace_.get_means().get_point(index).voltage_pu - 1);
  terms_mw[BalanceRow::squared_voltage] = load_mw * point.squared_voltage_change;
  terms_mw[BalanceRow::frequency] = load_mw * weighted_hz / energy_mw_s / options_.nominal_hz;
  terms_mw[BalanceRow::motor] = load_mw * point.motor_change - terms_mw[BalanceRow::voltage] -
                                terms_mw[BalanceRow::frequency];
  row.noise_mw = noise_share * load_mw;
  row.model_error_mw = voltage_error_share * std::abs(terms_mw[BalanceRow::voltage]);
  return row;
}

std::vector<BalanceRow> DeficitTracker::make_rows(SampleIndex first) const {
  const SampleIndex count = get_newest_index() - first + 1;
  std::vector<double> shed_mw(count);
  std::vector<double> opening_mw(count);
  for (auto entry = openings_.lower_bound(std::min(model_index_, first)); entry != openings_.end();
       ++entry) {
    const double mw = entry->second.automatic_mw +
                      std::max(0.0, entry->second.manual_mw);  // Dispatch follows a closing.
    for (SampleIndex row = std::max<SampleIndex>(entry->first - first - 1, 0); row < count; ++row) {
      const SampleIndex age = first + row - entry->first;
      shed_mw[row] += mw * std::clamp((age + 0.5) / (schedule_.jump_count - 1), 0.0, 1.0);
      opening_mw[row] += age <= schedule_.jump_count ? std::abs(mw) : 0;
    }
  }
  std::vector<BalanceRow> rows;
  for (SampleIndex index = 0; index < count; ++index) {
    BalanceRow& row = rows.emplace_back(
        make_row(first, first + index, swing_model_->get_load_mw() - shed_mw[index]));
    row.supplied_mw += shed_mw[index];
    row.noise_mw = std::hypot(row.noise_mw, timing_error_share * opening_mw[index]);
  }
  return rows;
}

/// Restarted machines swing, so at first the fall of the buses' frequency replaces their power. Its
/// errors are large, but cancel between samples.
void DeficitTracker::use_bus_frequency(SampleIndex index, double size_mw, BalanceRow& row) const {
  const Trace& means = trace_.get_means();
  const double fall_hz =
      means.get_point(index - 1).deviation_hz - means.get_point(index).deviation_hz;
  if (std::isnan(fall_hz) || has_opening_near(index) ||
      has_opening_near(index - schedule_.jump_count)) {
    row.model_error_mw += 2 * restart_error_share * size_mw;
    return;
  }
  const double inertial_mw = swing_model_->get_inertia(index) * fall_hz / to_seconds(sample_period);
  row.supplied_mw += inertial_mw - std::exchange(row.inertial_mw, inertial_mw);
  std::fill_n(row.terms_mw.begin(), machine_error_count, 0);
  row.terms_mw[to_index(MachineError::inertia)] = inertia_relative_sigma * inertial_mw;
  row.noise_mw = std::hypot(5 * row.noise_mw, bus_frequency_noise_share * size_mw,
                            row.terms_mw[BalanceRow::voltage] / 2.0);
}

/// Excludes the samples of the jumps of `disturbance`, and adds its errors to the later ones.
void DeficitTracker::add_errors(const Disturbance& disturbance, double size_mw, SampleIndex first,
                                std::vector<BalanceRow>& rows) const {
  const double restart_share = disturbance.is_single_jump() && disturbance.is_confirmed
                                   ? 0
                                   : (disturbance.is_located() ? 1 : 3) * restart_error_share;
  const FleetFrame* frame = trace_.find_frame(disturbance.get_settled_index(schedule_));
  const double missing_share =
      frame == nullptr ? 0 : interpolation_error_share * frame->missing_share;
  // A flow that the lines' errors do not explain is a machine that is not as modelled.
  const double unexplained_mw =
      disturbance.is_confirmed
          ? std::max(0.0, disturbance.location->rival_mw -
                              std::abs(disturbance.location->flow_mw) / 5 - get_resolution_mw() / 2)
          : 0;
  const auto next = std::ranges::find_if(disturbances_, [&](const Disturbance& item) {
    return item.first_index > disturbance.first_index;
  });
  const SampleIndex next_step_index = next == disturbances_.end()
                                          ? get_newest_index() + 1
                                          : next->first_index - schedule_.confirmation_count;
  double gap_share = 0;
  for (SampleIndex index = std::max(first, disturbance.first_index - onset_margin_count);
       index - first < std::ssize(rows); ++index) {
    BalanceRow& row = rows[index - first];
    const auto age = static_cast<double>(index - disturbance.get_settled_index(schedule_));
    if (age < 0) {
      row.is_valid = false;
      continue;
    }
    // A missing frame may hold part of a phase jump, which the playback's rotors then lack.
    gap_share = trace_.find_frame(index) == nullptr ? gap_error_share
                                                    : gap_share * std::exp(-1 / swing_decay_count);
    if (restart_share > 0 && age < bus_frequency_count && index < next_step_index) {
      // Just after a loss, the machines' damper windings hide most of the fall.
      const Trace& means = trace_.get_means();
      const double fall_hz = means.get_point(disturbance.get_before_index()).deviation_hz -
                             means.get_point(index - 1).deviation_hz;
      if (age > schedule_.confirmation_count - schedule_.jump_count ||
          (age > 0 && swing_model_->get_inertia(index) * fall_hz > size_mw * damper_time_s)) {
        use_bus_frequency(index, size_mw, row);
        continue;
      }
    }
    // The phasor filter may be longer than its setting.
    row.noise_mw =
        std::hypot(row.noise_mw,
                   size_mw * std::max(step_noise_share, timing_error_share * std::exp(-1.5 * age)));
    row.model_error_mw +=
        size_mw * (model_error_share * std::min(1.0, full_balance_count / (age + 1)) + gap_share +
                   (restart_share + missing_share) * std::exp(-age / swing_decay_count)) +
        unexplained_mw * std::exp(-age / swing_decay_count);
  }
}

/// The mean deficit that the fall of measured frequency shows since `disturbance`, with no relief
/// by voltage. It uses no model of a machine.
double DeficitTracker::measure_fall_mw(const Disturbance& disturbance, SampleIndex first,
                                       std::span<const BalanceRow> rows) const {
  const Trace& means = trace_.get_means();
  const SampleIndex now = get_newest_index();
  SampleIndex before = std::max(first, disturbance.get_before_index());
  while (before > first && !(means.get_point(before).is_valid() && !has_opening_near(before))) {
    --before;
  }
  SampleIndex last = first + std::ssize(rows) - 1;
  while (last > disturbance.last_index + schedule_.jump_count + 1 &&
         (has_opening_near(last) || !means.get_point(last).is_valid())) {
    --last;
  }
  const auto get_response_mw = [&](SampleIndex index) {
    const BalanceRow& row = rows[index - first];
    return row.supplied_mw - row.inertial_mw - row.terms_mw[BalanceRow::frequency];
  };
  // A rise of frequency before the step counts only if both measurements show it.
  const double earlier_mw = std::max<double>(
      rows[before - first].inertial_mw,
      std::min(0.0,
               swing_model_->get_inertia(before) *
                   means.find_fall_hz_per_s(before - signature_length / 2, before).value_or(0)));
  double energy_mw_s = swing_model_->get_inertia(now) *
                       (means.get_point(before).deviation_hz - means.get_point(last).deviation_hz);
  for (SampleIndex index = before; index < last; ++index) {
    energy_mw_s +=
        (get_response_mw(index) - get_response_mw(before) - earlier_mw) * to_seconds(sample_period);
  }
  return energy_mw_s / to_seconds((last - disturbance.last_index - 1) * sample_period);
}

/// Whether no phase jump disturbs the frequency at `index`.
bool DeficitTracker::is_settled(SampleIndex index) const {
  const Trace& means = trace_.get_means();
  for (int age = 0; age <= schedule_.jump_count; ++age) {
    if (means.get_point(index - age).is_jump) {
      return false;
    }
  }
  return means.get_point(index).is_valid() && !has_opening_near(index) &&
         !has_opening_near(index - 2);
}

double DeficitTracker::measure_fault_swing_mva(SampleIndex index) const {
  double mva = 0;
  for (const Disturbance& item : disturbances_) {
    mva +=
        item.fault_mva * std::exp(std::min<double>(0, item.last_index - index) / swing_decay_count);
  }
  return mva;
}

/// The slope of the energy that rotors, governors, relief and openings have supplied is the
/// deficit.
std::optional<PowerEstimate> DeficitTracker::measure_deficit(SampleIndex onset) const {
  const SampleIndex now = get_newest_index();
  const Disturbance& newest = disturbances_.back();
  const SampleIndex first = std::max(now - deficit_window_count,
                                     newest.get_settled_index(schedule_) + schedule_.jump_count);
  const SampleIndex reference = trace_.find_next_index(onset - onset_margin_count - 1);
  const bool may_be_in_fault = now - newest.first_index <= ShedSchedule::max_fault_count;
  std::vector<double> times_s;
  std::vector<double> energies_mw_s;
  std::vector<double> deviations_hz;
  double response_mw_s = 0;
  double voltage_mw = 0;
  double governor_mw = 0;
  double line_loss_mw = 0;
  double response_mw = 0;
  for (SampleIndex index = first; index <= now - onset_margin_count; ++index) {
    if (BalanceRow row = make_row(reference, index, get_load_mw()); row.is_valid) {
      float& term_mw = row.terms_mw[BalanceRow::voltage];
      term_mw = may_be_in_fault ? std::max(0.0F, term_mw) : term_mw;
      voltage_mw += term_mw / (now - first);
      line_loss_mw +=
          typical_resistance_ratio * row.terms_mw[BalanceRow::line_loss] / (now - first);
      governor_mw += row.terms_mw[BalanceRow::governor] / (now - first);
      response_mw = row.get_typical_mw() - row.inertial_mw - sum_automatic_mw(index + 1);
    }
    response_mw_s += response_mw * to_seconds(sample_period);
    if (is_settled(index)) {
      times_s.push_back(to_seconds((index - first) * sample_period));
      energies_mw_s.push_back(response_mw_s);
      deviations_hz.push_back(trace_.get_means().get_point(index).deviation_hz);
    }
  }
  if (std::ssize(times_s) < schedule_.confirmation_count) {
    return std::nullopt;
  }
  const double fall_hz_per_s = -fit_slope(times_s, deviations_hz);
  double mw = fit_slope(times_s, energies_mw_s) + swing_model_->get_inertia(now) * fall_hz_per_s;
  // A jump with no located source may have been the trip of any unit up to this size.
  if (fall_hz_per_s > 0 && std::ranges::any_of(disturbances_, [this](const Disturbance& item) {
        return !item.is_confirmed && !has_telemetry_after(item);
      })) {
    mw -= fall_hz_per_s * swing_model_->get_largest_unit_inertia(mw + sum_automatic_mw(onset));
  }
  // A bus that lost its supply since `onset` has a wrong angle, and so do the line losses.
  const double max_line_loss_mw =
      max_line_loss_share * std::abs(mw + sum_automatic_mw(onset) + line_loss_mw) +
      get_resolution_mw() / 2;
  const bool has_wrong_angle = std::abs(line_loss_mw) > max_line_loss_mw;
  mw += has_wrong_angle ? line_loss_mw : 0;
  const double total_mw = std::abs(mw + sum_automatic_mw(onset));
  return PowerEstimate{
      mw + sum_automatic_mw(onset),
      std::hypot(
          std::hypot(voltage_exponent_sigma * voltage_mw, governor_error_share * governor_mw),
          (has_wrong_angle ? max_line_loss_share / 4 : deficit_error_share) * total_mw,
          std::hypot(swing_error_s * total_mw, fault_error_s * measure_fault_swing_mva(first)) /
              (times_s.back() - times_s.front()))};
}

Imbalance DeficitTracker::measure_imbalance(int sample_count) const {
  const Trace& means = trace_.get_means();
  const SampleIndex now = get_newest_index();
  SampleIndex first = now - sample_count;
  while (!is_settled(first) && first > now - sample_count - ShedSchedule::max_fault_count) {
    --first;
  }
  // A window that would begin in an outage begins after it, and is shorter.
  if (!means.get_point(first).is_valid() && !disturbances_.empty() &&
      disturbances_.back().is_outage) {
    first = now - sample_count;
    while (!is_settled(first) && first < now - 2 * schedule_.jump_count - 1) {
      ++first;
    }
    if (!is_settled(first)) {
      return {};
    }
  }
  // The lowest earlier sample and the highest new one, so that no phase jump adds to the fall.
  float earlier_hz = means.get_point(first).deviation_hz;
  float newest_hz = std::nanf("");
  for (int age = 0; age <= schedule_.jump_count; ++age) {
    earlier_hz = std::fmin(earlier_hz, means.get_point(first - age).deviation_hz);
    newest_hz = std::fmax(newest_hz, means.get_point(now - age).deviation_hz);
  }
  const SampleIndex last = now - schedule_.jump_count;
  // Openings before `cleared_index_` may be missing.
  if (std::isnan(earlier_hz) || first + listed_opening_count / 2 < cleared_index_) {
    return {};
  }
  double inertial_mw = swing_model_->get_inertia(now) * (earlier_hz - newest_hz) /
                       to_seconds((last - first) * sample_period);
  // A resistive fault lowers frequency only until it clears.
  if (!disturbances_.empty() && disturbances_.back().has_drawn_power &&
      disturbances_.back().get_settled_index(schedule_) > std::max(first, get_last_shed_index())) {
    inertial_mw = std::min(inertial_mw, measure_fall_after_jumps_mw(disturbances_.back()));
  }
  double opened_mw = 0;
  for (auto entry = openings_.upper_bound(first); entry != openings_.end(); ++entry) {
    opened_mw += (entry->second.automatic_mw + std::max(0.0, entry->second.manual_mw)) *
                 std::min(1.0, (entry->first + 1.0 - first) / (last - first));
  }
  double response_mw = 0;
  double playback_mw = 0;
  const double load_mw = get_load_mw();
  for (SampleIndex index = first; index < last; ++index) {
    const BalanceRow row = make_row(index, index, load_mw);
    // A fault can lower the measured voltage by more than any relief of load, so none is counted.
    response_mw += (row.terms_mw[BalanceRow::governor] - row.terms_mw[BalanceRow::frequency] -
                    std::max(0.0F, row.terms_mw[BalanceRow::voltage])) /
                   (last - first);
    playback_mw += row.inertial_mw / (last - first);
  }
  if (now - get_last_shed_index() < full_balance_count && !disturbances_.empty() &&
      disturbances_.back().is_single_jump()) {
    inertial_mw = std::min(inertial_mw, playback_mw);  // Buses swing against the rotors.
  }
  return {inertial_mw - opened_mw + response_mw, inertial_mw - opened_mw, inertial_mw};
}

}  // namespace zomara
