#include "coordinator/tables/unit_tracker.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/core/dependable_reserve.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_sample_count = 8;
constexpr Duration max_sample_age = 8s;
constexpr Duration min_scan_timeout = 5s;
constexpr double relative_noise = 0.005;
constexpr double confidence_sigmas = 1.5;

/// The longest period at which a second source may post.
constexpr Duration max_source_period = 5s;

/// SCADA can report a tripped unit's output this long before its status.
constexpr Duration max_status_lag = 2500ms;

/// No governor lowers a machine's output by this share of its capacity from one scan to the next.
constexpr double abrupt_fall_share = 0.2;

/// No grid carries its load with less than this share of the generation that it had.
constexpr double min_supply_share = 0.5;

/// Of each unit's output.
constexpr double resolution_share = 0.008;

}  // namespace

double UnitState::sum_outputs_mw() const { return std::reduce(output_mw.begin(), output_mw.end()); }

double UnitState::compute_resolution_mw() const {
  return resolution_share * std::sqrt(std::transform_reduce(output_mw.begin(), output_mw.end(),
                                                            output_mw.begin(), 0.0));
}

UnitState read_unit_state(const stored::TableRows& table) {
  const wire::TableHeader& header = table.header();
  const wire::UnitTelemetry& units = table.units();
  UnitState state{to_grid_time(header.telemetry_ns()),
                  {units.is_online().begin(), units.is_online().end()},
                  {units.output_mw().begin(), units.output_mw().end()},
                  header.is_telemetry_undated()};
  if (!table.has_units()) {
    std::uint64_t online_bits = header.online_units();
    for (const float output_mw : header.unit_output_mw()) {
      state.online_units.push_back((online_bits & 1) != 0);
      state.output_mw.push_back(output_mw);
      online_bits >>= 1;
    }
  }
  return state;
}

std::uint64_t encode_online_units(const Grid& grid, const UnitState& units) {
  std::uint64_t online_bits = 0;
  for (std::uint64_t bit = 1; const std::uint32_t unit : list_tabled_units(grid)) {
    online_bits |= units.is_online(unit) ? bit : 0;
    bit <<= 1;
  }
  return online_bits;
}

void set_unit_fields(const Grid& grid, const SystemOptions& options, const UnitState& units,
                     const stored::Inertia& inertia, stored::TableRows& table) {
  double energy_mw_s = 0;
  UnitOutputs outputs_mw(grid.units.size());
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (units.is_online(index)) {
      energy_mw_s += grid.units[index].get_kinetic_energy_mw_s();
      outputs_mw[index] = units.output_mw[index];
    }
  }
  wire::TableHeader& header = *table.mutable_header();
  for (const std::uint32_t unit : list_tabled_units(grid)) {
    header.add_unit_output_mw(static_cast<float>(units.output_mw[unit]));
  }
  if (grid.units.size() > max_tabled_unit_count) {
    header.set_untabled_output_mw(static_cast<float>(
        units.sum_outputs_mw() -
        std::reduce(header.unit_output_mw().begin(), header.unit_output_mw().end(), 0.0)));
    table.mutable_units()->mutable_is_online()->Assign(units.online_units.begin(),
                                                       units.online_units.end());
    table.mutable_units()->mutable_output_mw()->Assign(units.output_mw.begin(),
                                                       units.output_mw.end());
  }
  header.set_telemetry_ns(to_nanoseconds(units.measured_time));
  header.set_is_telemetry_undated(units.is_undated);
  header.set_online_units(encode_online_units(grid, units));
  header.set_kinetic_energy_mw_s(static_cast<float>(energy_mw_s * inertia.factor()));
  header.set_inertia_factor(static_cast<float>(inertia.factor()));
  header.set_inertia_relative_sigma(static_cast<float>(inertia.relative_sigma()));
  header.set_dependable_reserve_mw(
      static_cast<float>(compute_dependable_reserve_mw(grid, options, outputs_mw)));
}

bool UnitTracker::add_telemetry(GridTime now, const wire::UnitTelemetry& telemetry) {
  const auto unit_count = static_cast<int>(grid_->units.size());
  if (!is_valid_timestamp(telemetry.measured_ns(), now) ||
      telemetry.is_online_size() != unit_count || telemetry.output_mw_size() != unit_count ||
      !std::ranges::all_of(telemetry.output_mw(), [](float mw) { return std::isfinite(mw); })) {
    return false;
  }
  // It has adopted a table from before a correction of the clock.
  if (!is_valid_timestamp(to_nanoseconds(state_.measured_time), now) &&
      state_.measured_time > now) {
    *this = UnitTracker(*grid_);
  }
  const GridTime time = to_grid_time(telemetry.measured_ns());
  if (time <= state_.measured_time || precedes_outage(telemetry) || awaits_status(telemetry)) {
    return true;
  }
  unloading_times_.clear();
  update_outages(telemetry);
  record_arrival(now);
  samples_.push_front(telemetry);
  while (samples_.size() > max_sample_count ||
         time - to_grid_time(samples_.back().measured_ns()) > max_sample_age) {
    samples_.pop_back();
  }
  state_ = {time,
            {telemetry.is_online().begin(), telemetry.is_online().end()},
            std::vector<double>(unit_count),
            telemetry.is_undated()};
  for (int unit = 0; unit < unit_count; ++unit) {
    if (telemetry.is_online(unit)) {
      state_.output_mw[unit] =
          std::clamp(filter_output_mw(unit), grid_->units[unit].get_min_mw(),
                     std::max(grid_->units[unit].max_mw, grid_->units[unit].rating_mva));
    }
  }
  return true;
}

bool UnitTracker::contradicts_load(GridTime now, const wire::UnitTelemetry& telemetry,
                                   double load_mw, bool awaits_history) const {
  double output_mw = 0;
  for (int unit = 0; unit < std::min(telemetry.is_online_size(), telemetry.output_mw_size());
       ++unit) {
    output_mw += telemetry.is_online(unit) ? std::max(telemetry.output_mw(unit), 0.0F) : 0;
  }
  if (load_mw <= 0 || output_mw <= 0) {
    return load_mw > 0;
  }
  if (awaits_history && unmetered_mw_.empty()) {
    return output_mw <= min_supply_share * load_mw;
  }
  // In a long gap, unmetered sources can replace most units.
  if (unmetered_mw_.empty() || now - state_.measured_time > max_scan_timeout) {
    return false;
  }
  // The newest differences are too low if the load has shown a shed before its trip was scanned.
  return output_mw <= min_supply_share * state_.sum_outputs_mw() &&
         output_mw + std::max(std::ranges::max(unmetered_mw_), 0.0) <= min_supply_share * load_mw;
}

void UnitTracker::record_load(double load_mw) {
  unmetered_mw_.push_front(load_mw - state_.sum_outputs_mw());
  unmetered_mw_.resize(std::min(unmetered_mw_.size(), max_sample_count));
}

/// Undated scans of two sources arrive out of order. A unit that restarts begins at a low output.
bool UnitTracker::precedes_outage(const wire::UnitTelemetry& telemetry) const {
  return telemetry.is_undated() && std::ranges::any_of(outages_, [&](const auto& entry) {
           const auto& [unit, outage] = entry;
           return telemetry.is_online(unit) && telemetry.output_mw(unit) > outage.previous_mw / 2 &&
                  to_grid_time(telemetry.measured_ns()) - outage.confirmed_time < max_source_period;
         });
}

/// A table with a tripped unit online at a low output would refute its trip, and hide its size.
bool UnitTracker::awaits_status(const wire::UnitTelemetry& telemetry) {
  const GridTime time = to_grid_time(telemetry.measured_ns());
  // After a longer interval the fall may be a ramp, and the next scan comes too late to wait for.
  if (time - get_scan_time() > max_status_lag) {
    return false;
  }
  bool is_awaited = false;
  for (int index = 0; index < telemetry.is_online_size(); ++index) {
    const Unit& unit = grid_->units[index];
    const double previous_mw = state_.is_online(index) ? state_.output_mw[index] : 0;
    const double ramp_mw = samples_.size() > 1 ? samples_[1].output_mw(index) - previous_mw : 0;
    if (unit.kind == UnitKind::generator && telemetry.is_online(index) &&
        previous_mw - telemetry.output_mw(index) >
            std::max({previous_mw / 2, abrupt_fall_share * unit.max_mw, 2 * ramp_mw})) {
      is_awaited |= time - unloading_times_.try_emplace(index, time).first->second < max_status_lag;
    }
  }
  awaiting_time_ = is_awaited ? std::max(awaiting_time_, time) : awaiting_time_;
  return is_awaited;
}

void UnitTracker::update_outages(const wire::UnitTelemetry& telemetry) {
  // No grid survives such a loss, so the scan is wrong, and the next one must replace it at once.
  const bool is_credible = std::reduce(telemetry.output_mw().begin(), telemetry.output_mw().end()) >
                               state_.sum_outputs_mw() / 3 &&
                           std::ranges::count(telemetry.is_online(), true) > 0;
  for (int unit = 0; unit < telemetry.is_online_size(); ++unit) {
    if (telemetry.is_online(unit)) {
      outages_.erase(unit);
    } else if ((is_credible && state_.is_online(unit)) || outages_.contains(unit)) {
      Outage& outage = outages_.try_emplace(unit, Outage{state_.output_mw[unit]}).first->second;
      outage.confirmed_time = to_grid_time(telemetry.measured_ns());
    }
  }
}

/// Averages the samples if the confidence intervals of the means of the newest 1, 2, ... samples
/// all overlap. Otherwise the output is changing, and any mean would lag it.
double UnitTracker::filter_output_mw(int unit) const {
  double estimate_mw = samples_.front().output_mw(unit);
  const double margin_mw = confidence_sigmas * relative_noise * std::abs(estimate_mw);
  double lower_mw = estimate_mw - margin_mw;
  double upper_mw = estimate_mw + margin_mw;
  double total_mw = 0;
  double count = 0;
  for (const wire::UnitTelemetry& sample : samples_) {
    total_mw += sample.output_mw(unit);
    const double mean_mw = total_mw / ++count;
    lower_mw = std::max(lower_mw, mean_mw - margin_mw / std::sqrt(count));
    upper_mw = std::min(upper_mw, mean_mw + margin_mw / std::sqrt(count));
    if (lower_mw > upper_mw || !sample.is_online(unit)) {
      return samples_.front().output_mw(unit);
    }
    estimate_mw = std::clamp(mean_mw, lower_mw, upper_mw);
  }
  return estimate_mw;
}

void UnitTracker::record_arrival(GridTime now) {
  if (state_.measured_time != GridTime()) {
    replacement_ages_.push_front(now - state_.measured_time);
    replacement_ages_.resize(std::min(replacement_ages_.size(), max_sample_count));
  }
}

/// Twice the usual age allows for at least one lost scan.
Duration UnitTracker::get_scan_timeout() const {
  return replacement_ages_.empty() ? max_telemetry_age
                                   : std::clamp(2 * std::ranges::max(replacement_ages_),
                                                min_scan_timeout, max_scan_timeout);
}

void UnitTracker::adopt_table(const stored::TableRows& table) {
  const wire::TableHeader& header = table.header();
  if (to_grid_time(header.telemetry_ns()) > state_.measured_time) {
    record_arrival(to_grid_time(header.planned_ns()));
    state_ = read_unit_state(table);
    unloading_times_.clear();
    state_.output_mw.resize(grid_->units.size());
    record_load(header.load_mw());
  }
}

void UnitTracker::adopt_history(GridTime now, const std::deque<stored::TableRows>& tables,
                                double load_mw) {
  UnitTracker history(*grid_);
  for (const stored::TableRows& table : tables) {
    history.adopt_table(table);
  }
  if (!samples_.empty() && history.contradicts_load(now, samples_.front(), load_mw)) {
    *this = UnitTracker(*grid_);
  }
  if (unmetered_mw_.empty()) {
    unmetered_mw_ = history.unmetered_mw_;
  }
}

}  // namespace zomara
