#include "concentrator/estimation/bus_residuals.hpp"

#include <numeric>

namespace zomara {
namespace {

/// The standard error of one line's reactance against the others'.
constexpr double reactance_error_share = 0.1;

/// The noise of the angle across a line, with what the phasor filter leaves of a jump.
constexpr double angle_noise_rad = 5e-4;

/// No relay measures Mvar. With a third of them motors, loads change theirs by about this multiple
/// of their MW for each per unit of voltage.
constexpr double load_mvar_gain = 1.5;

/// Two losses, the ends of a line, or a bus that switches and its neighbours, affect this many
/// zones.
constexpr std::size_t max_event_zone_count = 3;

double measure_passive_misfit(const BalanceContext& context, const BusResiduals& residuals,
                              const BalanceSample& start, const BalanceSample& end) {
  const Eigen::VectorXd angles_rad = end.angles_rad - start.angles_rad;
  const Eigen::VectorXd voltages_pu = end.voltages_pu - start.voltages_pu;
  std::vector<double> flow_variances(residuals.zones.size());
  std::vector<double> noise_variances(residuals.zones.size());
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : context.network.get_branches()) {
    const double flow_mva = mw_per_rad * std::hypot(angles_rad[from] - angles_rad[to],
                                                    voltages_pu[from] - voltages_pu[to]);
    for (const std::size_t zone : {residuals.zones[from], residuals.zones[to]}) {
      if (residuals.zones[from] != residuals.zones[to]) {
        flow_variances[zone] += std::pow(reactance_error_share * flow_mva, 2);
        noise_variances[zone] += std::pow(angle_noise_rad * mw_per_rad, 2);
      }
    }
  }
  for (std::size_t unit = 0; unit < start.units.size(); ++unit) {
    if (context.units.is_online(unit, start.index) && !context.units.is_metered(end, unit)) {
      flow_variances[residuals.zones[to_index(context.grid.units[unit].bus)]] = 0;
    }
  }
  for (Eigen::Index bus = 0; bus < voltages_pu.size(); ++bus) {
    noise_variances[residuals.zones[bus]] +=
        std::pow(load_mvar_gain * start.loads_mw[bus] * voltages_pu[bus], 2);
  }
  // A zone that the step has not reached says nothing.
  std::vector<double> squares;
  for (std::size_t zone = 0; zone < flow_variances.size(); ++zone) {
    if (flow_variances[zone] > noise_variances[zone] / 4) {
      squares.push_back(std::norm(residuals.drawn_mva[static_cast<Eigen::Index>(zone)]) /
                        (flow_variances[zone] + noise_variances[zone]));
    }
  }
  if (squares.size() < 3 * max_event_zone_count) {
    return 0;
  }
  std::ranges::sort(squares);
  squares.resize(squares.size() - max_event_zone_count);
  return std::sqrt(std::reduce(squares.begin(), squares.end()) /
                   static_cast<double>(squares.size()));
}

void compare_frequencies(const BalanceContext& context, const BalanceSample& start,
                         const BalanceSample& end, BusResiduals& residuals) {
  double energy_mw_s = 1e-9;
  for (std::size_t unit = 0; unit < start.units.size(); ++unit) {
    const Unit& data = context.grid.units[unit];
    if (context.units.get_output(end, unit).source == UnitOutput::Source::model) {
      const double weight = data.get_kinetic_energy_mw_s();
      energy_mw_s += weight;
      residuals.rotor_change_hz +=
          weight * (end.units[unit].model.deviation_hz - start.units[unit].model.deviation_hz);
      residuals.bus_change_hz += weight * (end.deviations_hz[to_index(data.bus)] -
                                           start.deviations_hz[to_index(data.bus)]);
    }
  }
  residuals.rotor_change_hz /= energy_mw_s;
  residuals.bus_change_hz /= energy_mw_s;
}

}  // namespace

Eigen::VectorXcd sum_injections_mva(const BalanceContext& context, const BalanceSample& sample) {
  Eigen::VectorXcd injections_mva = -sample.loads_mw.cast<std::complex<double>>();
  for (std::size_t unit = 0; unit < sample.units.size(); ++unit) {
    injections_mva[to_index(context.grid.units[unit].bus)] +=
        context.units.get_output(sample, unit).mva;
  }
  return injections_mva;
}

std::vector<std::size_t> BusResiduals::list_zone(Eigen::Index bus) const {
  std::vector zone{static_cast<std::size_t>(bus)};
  for (std::size_t other = 0; other < zones.size(); ++other) {
    if (zones[other] == zone.front() && other != zone.front()) {
      zone.push_back(other);
    }
  }
  return zone;
}

std::optional<BusResiduals> compute_residuals(const BalanceContext& context, SampleIndex before,
                                              SampleIndex first, SampleIndex last) {
  const BalanceSample* start = find_by_index(context.history, before);
  if (start == nullptr || last < first) {
    return std::nullopt;
  }
  const Eigen::VectorXcd start_mva = sum_injections_mva(context, *start);
  const Eigen::VectorXd start_rad =
      context.network.solve_angles_rad(start_mva.real(), start->loads_mw);
  Eigen::VectorXcd drawn_mva =
      context.network.compute_exports_mva(start_rad, start->voltages_pu) - start_mva;
  std::vector<bool> is_missing = start->is_missing;
  const auto count = static_cast<double>(last - first + 1);
  double pickup_mw = 0;
  double modelled_mvar = 0;
  for (SampleIndex index = before + 1; index <= last; ++index) {
    const BalanceSample* sample = find_by_index(context.history, index);
    if (sample == nullptr) {
      return std::nullopt;
    }
    std::transform(is_missing.begin(), is_missing.end(), sample->is_missing.begin(),
                   is_missing.begin(), std::logical_or());
    if (index < first) {
      continue;
    }
    drawn_mva += (sum_injections_mva(context, *sample) -
                  context.network.compute_exports_mva(
                      start_rad + sample->angles_rad - start->angles_rad, sample->voltages_pu)) /
                 count;
    for (std::size_t unit = 0; unit < sample->units.size(); ++unit) {
      if (context.units.get_output(*sample, unit).source > UnitOutput::Source::meter) {
        modelled_mvar = std::max<double>(modelled_mvar, std::abs(sample->units[unit].model.mvar -
                                                                 start->units[unit].model.mvar));
      }
      if (context.units.is_online(unit, index)) {
        pickup_mw +=
            (sample->units[unit].get_inertial_mw() - start->units[unit].get_inertial_mw()) / count;
      }
    }
  }
  BusResiduals residuals{Eigen::VectorXcd::Zero(drawn_mva.size()),
                         context.graph.list_zones(is_missing), pickup_mw, modelled_mvar};
  for (Eigen::Index bus = 0; bus < drawn_mva.size(); ++bus) {
    residuals.drawn_mva[static_cast<Eigen::Index>(residuals.zones[bus])] += drawn_mva[bus];
  }
  const BalanceSample& end = *find_by_index(context.history, last);
  residuals.passive_misfit = measure_passive_misfit(context, residuals, *start, end);
  compare_frequencies(context, *start, end, residuals);
  return residuals;
}

}  // namespace zomara
