#include "concentrator/islands/island_balance.hpp"

namespace zomara {
namespace {

// Standard errors, each as a share of the quantity that it names.
constexpr double output_error_share = 0.006;
constexpr double load_error_share = 0.01;       // Of each bus.
constexpr double unmeasured_load_share = 0.03;  // Besides its response to voltage.
constexpr double line_loss_error_share = 0.4;
constexpr double modelled_swing_error_share = 0.15;

}  // namespace

const BalanceSample& get_reference(const BalanceHistory& history) {
  return *std::ranges::lower_bound(history, history.back().index - reference_count, {},
                                   &BalanceSample::index);
}

IslandBalance::IslandBalance(const BalanceContext& context, std::vector<std::uint8_t> sides,
                             const BalanceSample& reference)
    : context_(context), sides_(std::move(sides)), reference_(reference) {
  const Eigen::VectorXd injections_mw = sum_injections_mva(context, reference).real();
  const Eigen::VectorXd angles_rad =
      context.network.solve_angles_rad(injections_mw, reference.loads_mw);
  // The whole grid balances, so each side takes a share of the mismatch by its variance.
  tie_losses_mw_ = context.network.compute_losses_mw(angles_rad, reference.voltages_pu);
  const double mismatch_mw = injections_mw.sum() - tie_losses_mw_;
  std::array<double, 2> variances{};
  for (std::size_t unit = 0; unit < reference.units.size(); ++unit) {
    variances.at(get_side(unit)) +=
        std::pow(output_error_share * context.units.get_output(reference, unit).mva.real(), 2);
  }
  for (std::size_t side = 0; side < losses_.size(); ++side) {
    // An infinite voltage at either end leaves a line out.
    Eigen::VectorXd voltages_pu = reference.voltages_pu;
    for (Eigen::Index bus = 0; bus < voltages_pu.size(); ++bus) {
      if (sides_[bus] == side) {
        variances.at(side) += std::pow(load_error_share * reference.loads_mw[bus], 2);
      } else {
        voltages_pu[bus] = std::numeric_limits<double>::infinity();
      }
    }
    losses_.at(side).mean_mw = context.network.compute_losses_mw(angles_rad, voltages_pu);
    tie_losses_mw_ -= losses_.at(side).mean_mw;
    variances.at(side) += std::pow(line_loss_error_share * losses_.at(side).mean_mw, 2);
  }
  const double variance = variances[0] + variances[1] + 1e-6;
  supply_mw_ = std::max(0.0, 3 * std::sqrt(variance) - mismatch_mw / min_delivered_share);
  // A larger mismatch is generation with no meter, which may be on either side.
  const double unplaced_mw = std::max(0.0, std::abs(mismatch_mw) - 3 * std::sqrt(variance));
  for (std::size_t side = 0; side < losses_.size(); ++side) {
    losses_.at(side).mean_mw += mismatch_mw * variances.at(side) / variance;
    losses_.at(side).sigma_mw =
        std::hypot(std::sqrt(variances[0] * variances[1] / variance), unplaced_mw / 2);
  }
}

std::array<PowerEstimate, 2> IslandBalance::measure_exports(const BalanceSample& sample) const {
  std::array<PowerEstimate, 2> exports;
  std::array<double, 2> variances{};
  const Eigen::VectorXd injections_mw = sum_injections_mva(context_, sample).real();
  for (Eigen::Index bus = 0; bus < injections_mw.size(); ++bus) {
    const double unmeasured_share =
        sample.is_missing[bus] ? unmeasured_load_share + std::abs(1 - sample.voltages_pu[bus]) : 0;
    exports.at(sides_[bus]).mean_mw += injections_mw[bus];
    variances.at(sides_[bus]) += std::pow(load_error_share * sample.loads_mw[bus], 2) +
                                 std::pow(unmeasured_share * sample.loads_mw[bus], 2);
  }
  for (std::size_t unit = 0; unit < sample.units.size(); ++unit) {
    const UnitOutput output = context_.units.get_output(sample, unit);
    const UnitValues& values = sample.units[unit];
    const double model_error_mw = output.source >= UnitOutput::Source::model
                                      ? modelled_swing_error_share * values.swing_mw +
                                            std::min(values.upset_mw, values.rigid_error_mw)
                                      : 0.0;
    variances.at(get_side(unit)) +=
        std::pow(output_error_share * output.mva.real(), 2) + std::pow(model_error_mw, 2);
  }
  for (std::size_t side = 0; side < exports.size(); ++side) {
    exports.at(side).mean_mw -= losses_.at(side).mean_mw;
    exports.at(side).sigma_mw =
        std::hypot(std::sqrt(variances.at(side)), losses_.at(side).sigma_mw);
  }
  return exports;
}

std::array<PowerEstimate, 2> IslandBalance::measure_imports(const BalanceSample& sample,
                                                            std::size_t measured_side) const {
  const PowerEstimate exported = measure_exports(sample).at(measured_side);
  std::array<PowerEstimate, 2> imports;
  imports.at(measured_side) = {-exported.mean_mw, exported.sigma_mw};
  imports.at(1 - measured_side) = {exported.mean_mw - tie_losses_mw_, exported.sigma_mw};
  return imports;
}

const BalanceSample& IslandBalance::find_sample(SampleIndex index) const {
  return *std::ranges::lower_bound(context_.history, index, {}, &BalanceSample::index);
}

/// A command may have moved a battery between `reference_` and `sample`, as it may have opened
/// feeders.
double IslandBalance::get_setpoint_mw(std::size_t unit, const BalanceSample& sample) const {
  const bool is_battery = context_.grid.units[unit].control == UnitControl::relief;
  const UnitValues& values = (is_battery ? sample : reference_).units[unit];
  return values.get_mechanical_mw() - values.model.governor_mw;
}

std::array<PowerEstimate, 2> IslandBalance::estimate_imbalances(SampleIndex index) const {
  std::array<PowerEstimate, 2> deficits = losses_;
  const BalanceHistory& history = context_.history;
  const BalanceSample& onset = find_sample(index - 1);
  for (Eigen::Index bus = 0; bus < onset.bus_tabled_mw.size(); ++bus) {
    deficits.at(sides_[bus]).mean_mw += onset.bus_tabled_mw[bus];
  }
  for (std::size_t unit = 0; unit < reference_.units.size(); ++unit) {
    if (context_.units.is_online(unit, history.back().index)) {
      deficits.at(get_side(unit)).mean_mw -= get_setpoint_mw(unit, onset);
    }
  }
  return deficits;
}

std::array<double, 2> IslandBalance::sum_tripped_mw(SampleIndex index) const {
  std::array<double, 2> tripped_mw{};
  for (std::size_t unit = 0; unit < reference_.units.size(); ++unit) {
    if (context_.units.is_online(unit, index) &&
        !context_.units.is_online(unit, context_.history.back().index)) {
      tripped_mw.at(get_side(unit)) += get_setpoint_mw(unit, find_sample(index));
    }
  }
  return tripped_mw;
}

}  // namespace zomara
