#include "concentrator/estimation/network_check.hpp"

#include <numeric>

#include "concentrator/estimation/source_location.hpp"

namespace zomara {
namespace {

/// The standard error of one line's reactance against the others'.
constexpr double reactance_error_share = 0.1;

// The noise of the phasor across a line, and what each sample's frequency adds to that.
constexpr double phasor_noise_pu = 4e-4;
constexpr double angle_walk_rad = 1.5e-4;

/// No relay measures Mvar. With a third of them motors, loads change theirs by about this multiple
/// of their MW for each per unit of voltage.
constexpr double load_mvar_gain = 1.5;

/// A feeder that opens takes this share of its MW as Mvar.
constexpr double opening_error_share = 0.4;

/// Two losses, and a tap changer with its neighbours, affect this many zones.
constexpr std::size_t max_event_zone_count = 5;

/// A sag affects more than this share of the zones that it reaches.
constexpr double min_sag_zone_share = 0.2;

/// The errors of R/X make each kind of flow leave this share of itself as the other.
constexpr double coupling_error_share = 0.03;

/// So many buses with the most unexplained Mvar are tried as the place of a lost source.
constexpr int voltage_candidate_count = 5;

/// The right place leaves about this share of the source's MW as Mvar at each bus.
constexpr double voltage_error_share = 0.03;

/// The logarithm of the odds against a place that is found by chance.
constexpr double location_log_odds = 2;

/// The standard error of a bus's Mvar, as a share of a lost source's MW.
constexpr double site_error_share = 0.05;

/// The standard deviation of the share of the other sources that loads a lost one's lines.
constexpr double site_share_sigma = 0.5;

/// The standard error of the flows that a source has driven, from the lines and other sources.
constexpr double source_flow_error_share = 0.2;

/// A real loss passes for a fault about once in 700.
constexpr double absence_sigmas = 3;

/// Each end of an open line shows at least this share of the flow that the model gives it.
constexpr double min_open_line_share = 0.7;

/// The squared residual of a zone that has no unit, and the variances of its two errors.
/// Each has the MW and then the Mvar.
struct ZoneError {
  Eigen::Array2d squares = Eigen::Array2d::Zero();
  Eigen::Array2d flow_variances = Eigen::Array2d::Zero();
  Eigen::Array2d noise_variances = Eigen::Array2d::Zero();
};

std::vector<ZoneError> list_zone_errors(const BalanceContext& context, SampleIndex before,
                                        SampleIndex first, SampleIndex last, bool is_source_loss) {
  std::optional<BusResiduals> residuals = compute_residuals(context, before, first, last);
  if (!residuals) {
    return {};
  }
  // If the step is the loss of a source, that source has driven flows before it.
  const double flow_mw = residuals->drawn_mva.real().maxCoeff();
  const double supply_mw =
      -sum_injections_mva(context, *find_by_index(context.history, before)).real().sum();
  if (const double mw = std::min(flow_mw, supply_mw / min_delivered_share);
      is_source_loss && mw > ShedSchedule::min_loss_mw) {
    residuals = compute_residuals(context, before, first, last,
                                  place_source(context, before, *residuals, mw));
  }
  const std::vector<std::size_t>& zones = residuals->zones;
  const BalanceSample& start = *find_by_index(context.history, before);
  const BalanceSample& end = *find_by_index(context.history, last);
  const Eigen::VectorXcd changes = compute_phasor_changes(context.history, before, last);
  const double noise_pu = std::hypot(phasor_noise_pu, angle_walk_rad * std::sqrt(last - before));
  std::vector<ZoneError> errors(zones.size());
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : context.network.get_branches()) {
    for (const std::size_t zone : {zones[from], zones[to]}) {
      if (zones[from] != zones[to]) {
        const std::complex<double> flow_mva = mw_per_rad * (changes[from] - changes[to]);
        const Eigen::Array2d flows_mva(flow_mva.imag(), flow_mva.real());
        errors[zone].flow_variances += (reactance_error_share * flows_mva).square() +
                                       (coupling_error_share * flows_mva.reverse()).square();
        // The flow that the line carried before, and so its change of Mvar losses, is uncertain.
        errors[zone].flow_variances[1] +=
            std::pow(flow_mva.imag() * flow_mva.imag() / mw_per_rad, 2);
        errors[zone].noise_variances += std::pow(noise_pu * mw_per_rad, 2);
      }
    }
  }
  for (Eigen::Index bus = 0; bus < changes.size(); ++bus) {
    const std::complex<double> drawn_mva = residuals->drawn_mva[bus];
    errors[bus].squares = Eigen::Array2d(drawn_mva.real(), drawn_mva.imag()).square();
    Eigen::Array2d& variances = errors[zones[bus]].noise_variances;
    variances += std::pow(opening_error_share * (end.loads_mw[bus] - start.loads_mw[bus]), 2) +
                 std::pow(std::max(start.load_noise_mw, end.load_noise_mw), 2) /
                     static_cast<double>(changes.size());
    variances[1] += std::pow(load_mvar_gain * start.loads_mw[bus] * changes[bus].real(), 2);
  }
  for (std::size_t unit = 0; unit < start.units.size(); ++unit) {
    if (context.units.is_online(unit, before)) {
      errors[zones[to_index(context.grid.units[unit].bus)]] = {};
    }
  }
  std::erase_if(errors, [](const ZoneError& error) { return error.flow_variances.isZero(0); });
  return errors;
}

std::optional<double> compute_misfit(const std::vector<ZoneError>& errors, double noise_ratio) {
  if (errors.size() < 2 * max_event_zone_count) {
    return std::nullopt;
  }
  std::vector<double> squares;
  squares.reserve(errors.size());
  for (const ZoneError& error : errors) {
    squares.push_back(
        (error.squares / (error.flow_variances + noise_ratio * noise_ratio * error.noise_variances))
            .sum());
  }
  const auto quantile =
      squares.begin() + std::max<std::ptrdiff_t>(
                            max_event_zone_count,
                            std::lround(min_sag_zone_share * static_cast<double>(squares.size())));
  std::ranges::nth_element(squares, quantile, std::greater());
  return std::sqrt(*quantile);
}

/// By bus: 0 if it has a modelled unit, whose Mvar are uncertain, and otherwise 1.
Eigen::VectorXd mask_modelled_buses(const BalanceContext& context) {
  const BalanceSample& newest = context.history.back();
  Eigen::VectorXd mask = Eigen::VectorXd::Ones(newest.voltages_pu.size());
  for (std::size_t unit = 0; unit < newest.units.size(); ++unit) {
    if (context.units.get_output(newest, unit).source > UnitOutput::Source::meter) {
      mask[to_index(context.grid.units[unit].bus)] = 0;
    }
  }
  return mask;
}

/// By bus: the Mvar of `step` that a source of `mw` at `bus` before it leaves unexplained. It omits
/// `bus`, at which an error of R/X leaves Mvar.
Eigen::VectorXd compute_remote_mvar(const BalanceContext& context, const PowerStep& step,
                                    Eigen::Index bus, double mw) {
  Eigen::VectorXd mask = mask_modelled_buses(context);
  mask[bus] = 0;
  return compute_residuals(context, step.before_index, step.last_index + 1,
                           context.history.back().index,
                           mw * Eigen::VectorXd::Unit(mask.size(), bus))
      .value()
      .drawn_mva.imag()
      .cwiseProduct(mask);
}

}  // namespace

Eigen::VectorXcd compute_phasor_changes(const BalanceHistory& history, SampleIndex from,
                                        SampleIndex to) {
  const BalanceSample& start = *std::ranges::lower_bound(history, from, {}, &BalanceSample::index);
  const BalanceSample& end = *std::ranges::lower_bound(history, to, {}, &BalanceSample::index);
  return (end.voltages_pu - start.voltages_pu) +
         std::complex(0.0, 1.0) * (end.angles_rad - start.angles_rad);
}

std::optional<double> measure_network_misfit(const BalanceContext& context, SampleIndex before,
                                             SampleIndex first, SampleIndex last) {
  // Lost reports and oscillations add to the noise, as the samples before the step show.
  const double earlier_misfit =
      compute_misfit(list_zone_errors(context, 2 * before - last, before, before, false), 1)
          .value_or(0);
  // The step may be a trip, while the source runs on elsewhere.
  double misfit = std::numeric_limits<double>::max();
  for (const bool is_source_loss : {false, true}) {
    std::vector<ZoneError> errors = list_zone_errors(context, before, first, last, is_source_loss);
    if (!compute_misfit(errors, 1)) {
      return std::nullopt;
    }
    // A zone that the step has not reached says nothing.
    std::erase_if(errors, [](const ZoneError& error) {
      return (error.flow_variances < error.noise_variances / 4).all();
    });
    misfit = std::min(misfit, compute_misfit(errors, std::max(1.0, earlier_misfit)).value_or(0));
  }
  return misfit;
}

Eigen::VectorXd remove_open_line_flows(const BalanceContext& context, const BusResiduals& residuals,
                                       SampleIndex before, SampleIndex first) {
  const SampleIndex last = context.history.back().index;
  Eigen::VectorXd drawn_mw = residuals.drawn_mva.real();
  Eigen::VectorXd angles_rad = Eigen::VectorXd::Zero(drawn_mw.size());
  for (SampleIndex index = first; index <= last; ++index) {
    angles_rad += compute_phasor_changes(context.history, before, index).imag() /
                  static_cast<double>(last - first + 1);
  }
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : context.network.get_branches()) {
    const double flow_mw = mw_per_rad * (angles_rad[from] - angles_rad[to]);
    double& from_mw = drawn_mw[static_cast<Eigen::Index>(residuals.zones[from])];
    double& to_mw = drawn_mw[static_cast<Eigen::Index>(residuals.zones[to])];
    if (const double share = std::min(-from_mw / flow_mw, to_mw / flow_mw);
        share > min_open_line_share) {
      // What a line carried before it opened with the step remains.
      const double removed_mw = std::min(share, 1.0) * flow_mw;
      from_mw += removed_mw;
      to_mw -= removed_mw;
    }
  }
  return drawn_mw;
}

std::optional<std::size_t> locate_by_voltages(const BalanceContext& context, SampleIndex before,
                                              double mw) {
  const BalanceSample* start = find_by_index(context.history, before);
  if (start == nullptr) {
    return std::nullopt;
  }
  const auto compute_drawn_mvar = [&](const BalanceSample& sample, Eigen::Index bus,
                                      double source_mw) -> Eigen::VectorXd {
    Eigen::VectorXcd injections_mva = sum_injections_mva(context, sample);
    injections_mva[bus] += source_mw;
    const Eigen::VectorXd angles_rad =
        context.network.solve_angles_rad(injections_mva.real(), sample.loads_mw);
    return (injections_mva - context.network.compute_exports_mva(angles_rad, sample.voltages_pu))
        .imag();
  };
  const BalanceSample& end = context.history.back();
  const Eigen::VectorXd weights = mask_modelled_buses(context);
  const Eigen::VectorXd end_mvar = compute_drawn_mvar(end, 0, 0);
  const auto compute_changes_mvar = [&](Eigen::Index bus, double source_mw) -> Eigen::VectorXd {
    return (end_mvar - compute_drawn_mvar(*start, bus, source_mw)).cwiseProduct(weights);
  };
  Eigen::VectorXd unexplained_mvar = compute_changes_mvar(0, 0);
  // A Cauchy distribution, because a tap changer leaves far more at a few buses.
  const auto compute_cost = [mw](const Eigen::VectorXd& mvar) {
    return (mvar / (voltage_error_share * mw)).array().square().log1p().sum();
  };
  double best_cost = compute_cost(unexplained_mvar) - location_log_odds;
  std::optional<std::size_t> best_bus;
  for (int count = 0; count < voltage_candidate_count; ++count) {
    Eigen::Index bus = 0;
    unexplained_mvar.maxCoeff(&bus);
    unexplained_mvar[bus] = std::numeric_limits<double>::lowest();
    if (const double cost = compute_cost(compute_changes_mvar(bus, mw)); cost < best_cost) {
      best_cost = cost;
      best_bus = bus;
    }
  }
  return best_bus;
}

double estimate_site_mw(const BalanceContext& context, const PowerStep& step, Eigen::Index bus,
                        double mw, double other_mw) {
  const Eigen::VectorXd drawn_mvar = compute_remote_mvar(context, step, bus, mw);
  const Eigen::VectorXd effect_mvar =
      compute_remote_mvar(context, step, bus, mw + other_mw) - drawn_mvar;
  const double prior_weight = std::pow(site_error_share * mw / site_share_sigma, 2);
  return other_mw *
         std::clamp(-drawn_mvar.dot(effect_mvar) / (effect_mvar.squaredNorm() + prior_weight), -1.0,
                    1.0);
}

SourceEvidence test_source_flows(const BalanceContext& context, const PowerStep& step,
                                 Eigen::Index bus) {
  const Eigen::VectorXd drawn_mvar = compute_remote_mvar(context, step, bus, 0);
  const Eigen::VectorXd effect_mvar =
      compute_remote_mvar(context, step, bus, step.size.mean_mw) - drawn_mvar;
  const double weight = effect_mvar.squaredNorm() + 1e-9;
  const double share = -drawn_mvar.dot(effect_mvar) / weight;
  const double variance = (drawn_mvar + share * effect_mvar).array().square().mean() / weight;
  // The share is 1 for a lost source and 0 for a fault.
  if (share > 0.5 + std::sqrt(variance)) {
    return SourceEvidence::present;
  }
  return share < 1 - absence_sigmas * std::hypot(std::sqrt(variance), source_flow_error_share)
             ? SourceEvidence::absent
             : SourceEvidence::unknown;
}

double measure_slip_hz(const BalanceContext& context, SampleIndex before) {
  const BalanceSample& start = *find_by_index(context.history, before);
  const BalanceSample& end = context.history.back();
  double sum = 0;
  double energy_mw_s = 1e-9;
  for (std::size_t unit = 0; unit < start.units.size(); ++unit) {
    const Unit& data = context.grid.units[unit];
    const auto get_slip_hz = [&](const BalanceSample& sample) {
      return sample.units[unit].model.deviation_hz - sample.deviations_hz[to_index(data.bus)];
    };
    if (context.units.get_output(end, unit).source == UnitOutput::Source::model) {
      energy_mw_s += data.get_kinetic_energy_mw_s();
      sum += data.get_kinetic_energy_mw_s() * (get_slip_hz(end) - get_slip_hz(start));
    }
  }
  return sum / energy_mw_s;
}

}  // namespace zomara
