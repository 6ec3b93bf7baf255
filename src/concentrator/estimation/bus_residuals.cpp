#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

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
                                              SampleIndex first, SampleIndex last,
                                              const Eigen::VectorXd& sources_mw) {
  const BalanceSample* start = find_by_index(context.history, before);
  if (start == nullptr || last < first) {
    return std::nullopt;
  }
  const Eigen::VectorXcd start_mva = sum_injections_mva(context, *start);
  Eigen::VectorXd start_mw = start_mva.real();
  if (sources_mw.size() > 0) {
    start_mw += sources_mw;
  }
  const Eigen::VectorXd start_rad = context.network.solve_angles_rad(start_mw, start->loads_mw);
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
  return residuals;
}

}  // namespace zomara
