#include "concentrator/estimation/line_resistance.hpp"

#include <Eigen/Cholesky>
#include <Eigen/SparseCholesky>

namespace zomara {
namespace {

// The standard errors of one line's impedance against the others', and of the change of its Mvar
// losses.
constexpr double impedance_error_share = 0.09;
constexpr double mvar_loss_error_share = 0.2;

/// The noise of the change of one bus's voltage, and of its angle.
constexpr double voltage_noise_pu = 2.8e-4;
constexpr double angle_noise_rad = 2e-4;

/// The noise of the change of a bus's load reading, and of a meter's.
constexpr double reading_noise_share = 0.007;

// The priors of a load's change of Mvar, as a share of its MW: for each per unit of voltage, for
// each radian of its jump, and in common.
constexpr double voltage_gain_sigma = 1.5;
constexpr double angle_gain_sigma = 1;
constexpr double load_mvar_sigma = 0.05;

/// The columns of the equations. The flows by the nameplates are the measured powers times a
/// complex factor. No relay measures the loads' Mvar, which follow three terms with unknown gains.
enum Column : std::uint8_t {
  real_factor,
  imaginary_factor,
  load_mvar_by_voltage,
  load_mvar_by_angle,
  load_mvar,
  flow,
  column_count
};

using Matrix = Eigen::SparseMatrix<double>;
using Equations = Eigen::Matrix<double, Eigen::Dynamic, column_count>;
using Products = Eigen::Matrix<double, column_count, column_count>;

/// Sums the buses of each zone whose powers are all measured, into one row for each such zone.
/// Returns no rows if none of them has a unit.
Matrix build_zone_sums(const BalanceContext& context, const BalanceSample& before,
                       const std::vector<std::size_t>& zones, std::size_t source_bus) {
  std::vector<bool> is_unknown(zones.size());
  is_unknown[zones[source_bus]] = true;
  std::vector<std::size_t> metered_zones;
  for (std::size_t unit = 0; unit < before.units.size(); ++unit) {
    const std::size_t zone = zones[to_index(context.grid.units[unit].bus)];
    const UnitOutput::Source source =
        std::max(context.units.get_output(before, unit).source,
                 context.units.get_output(context.history.back(), unit).source);
    if (source == UnitOutput::Source::meter) {
      metered_zones.push_back(zone);
    } else if (source != UnitOutput::Source::none) {
      is_unknown[zone] = true;
    }
  }
  if (std::ranges::all_of(metered_zones, [&](std::size_t zone) { return is_unknown[zone]; })) {
    return {};
  }
  std::vector<int> rows(zones.size(), -1);
  int row_count = 0;
  std::vector<Eigen::Triplet<double>> entries;
  for (std::size_t bus = 0; bus < zones.size(); ++bus) {
    if (!is_unknown[zones[bus]]) {
      int& row = rows[zones[bus]];
      row = row < 0 ? row_count++ : row;
      entries.emplace_back(row, bus, 1);
    }
  }
  Matrix sums(row_count, std::ssize(zones));
  sums.setFromTriplets(entries.begin(), entries.end());
  return sums;
}

/// By bus and line: 1 at the line's first bus, and -1 at its second.
Matrix build_incidence(const BalanceContext& context) {
  std::vector<Eigen::Triplet<double>> entries;
  for (int line = 0; const LineNetwork::Branch& branch : context.network.get_branches()) {
    entries.emplace_back(branch.from_bus, line, 1);
    entries.emplace_back(branch.to_bus, line++, -1);
  }
  Matrix incidence(std::ssize(context.grid.buses), std::ssize(context.network.get_branches()));
  incidence.setFromTriplets(entries.begin(), entries.end());
  return incidence;
}

/// By bus, as MW + j Mvar. Each power is scaled to the voltage of `before`, so that capacitors and
/// the Mvar that already flowed, which nothing measures, cancel.
Eigen::MatrixXcd build_equations(const BalanceContext& context, const BalanceSample& before) {
  const BalanceSample& after = context.history.back();
  const Eigen::VectorXcd after_mva = sum_injections_mva(context, after);
  // The source has gone, so the known powers give the later angles.
  const Eigen::VectorXd after_rad =
      context.network.solve_angles_rad(after_mva.real(), after.loads_mw);
  const Eigen::VectorXd jumps_rad = after.angles_rad - before.angles_rad;
  const Eigen::VectorXd scales = before.voltages_pu.cwiseQuotient(after.voltages_pu).cwiseAbs2();
  constexpr std::complex<double> mvar(0, 1);
  Eigen::MatrixXcd equations(scales.size(), column_count);
  equations.col(real_factor) = after_mva.cwiseProduct(scales) - sum_injections_mva(context, before);
  equations.col(imaginary_factor) = mvar * equations.col(real_factor);
  equations.col(load_mvar_by_voltage) =
      mvar * after.loads_mw.cwiseProduct(after.voltages_pu - before.voltages_pu);
  equations.col(load_mvar_by_angle) = mvar * after.loads_mw.cwiseProduct(jumps_rad);
  equations.col(load_mvar) = mvar * after.loads_mw;
  equations.col(flow) =
      context.network.compute_exports_mva(after_rad, after.voltages_pu).cwiseProduct(scales) -
      context.network.compute_exports_mva(after_rad - jumps_rad, before.voltages_pu);
  return equations;
}

/// The products of the columns of `equations`, weighted by the inverse of their errors' covariance.
/// That is the sum of `line_errors` and `phasor_errors`, each times its transpose, and `variances`.
Products weigh_equations(const Equations& equations, const Matrix& line_errors,
                         const Matrix& phasor_errors, const Eigen::VectorXd& variances) {
  Matrix covariance = line_errors * line_errors.transpose();
  covariance += Matrix(phasor_errors * phasor_errors.transpose());
  covariance += Matrix(variances.asDiagonal());
  return equations.transpose() * Eigen::SimplicialLDLT<Matrix>(covariance).solve(equations);
}

}  // namespace

/// It is a fit by generalized least squares. One bus's flows are mostly the noise of its phasor and
/// the errors of its lines, but those have the opposite sign at its neighbours.
std::optional<ResistanceRatio> measure_line_resistance(const BalanceContext& context,
                                                       const PowerStep& step) {
  const BalanceSample& after = context.history.back();
  const std::optional<BusResiduals> residuals =
      compute_residuals(context, step.before_index, after.index, after.index);
  if (!residuals) {
    return std::nullopt;
  }
  const BalanceSample& before = *find_by_index(context.history, step.before_index);
  const Matrix sums = build_zone_sums(context, before, residuals->zones, step.likely_bus.value());
  if (sums.rows() < column_count) {
    return std::nullopt;
  }
  const Matrix incidence = build_incidence(context);
  Eigen::VectorXd susceptances(incidence.cols());
  Eigen::VectorXd ratios(incidence.cols());
  for (Eigen::Index line = 0; const LineNetwork::Branch& branch : context.network.get_branches()) {
    susceptances[line] = branch.mw_per_rad;
    ratios[line++] = branch.resistance_ratio;
  }
  const Eigen::VectorXd jumps_rad = incidence.transpose() * (after.angles_rad - before.angles_rad);
  const Eigen::VectorXd rises_pu = incidence.transpose() * (after.voltages_pu - before.voltages_pu);
  const Eigen::VectorXd errors_mw = impedance_error_share * susceptances.cwiseProduct(jumps_rad);
  const Eigen::VectorXd losses_mvar = susceptances.cwiseProduct(jumps_rad.cwiseAbs2());
  const Eigen::VectorXd errors_mvar =
      ((impedance_error_share * susceptances.cwiseProduct(rises_pu)).cwiseAbs2() +
       (mvar_loss_error_share * losses_mvar).cwiseAbs2())
          .cwiseSqrt();
  const Matrix ends = sums * incidence;
  const Matrix exports = Matrix(ends * susceptances.asDiagonal()) * incidence.transpose();
  const Eigen::MatrixXcd by_bus = build_equations(context, before);
  const Equations real = sums * by_bus.real();
  const Equations imaginary = sums * by_bus.imag();
  const Eigen::VectorXd outputs_mw = sum_injections_mva(context, after).real() + after.loads_mw;
  const Eigen::VectorXd variances = std::pow(reading_noise_share, 2) *
                                    (sums * (after.loads_mw.cwiseAbs2() + outputs_mw.cwiseAbs2()));
  Products products =
      weigh_equations(real, ends * errors_mw.asDiagonal(), angle_noise_rad * exports, variances) +
      weigh_equations(imaginary, ends * errors_mvar.asDiagonal(), voltage_noise_pu * exports,
                      variances + imaginary.col(load_mvar_by_voltage).cwiseAbs2());

  // Where units are spread like the load, these terms are nearly collinear with the units' powers.
  const Eigen::Vector<double, flow> priors{0, 0, 1 / voltage_gain_sigma, 1 / angle_gain_sigma,
                                           1 / load_mvar_sigma};
  products.diagonal().head<flow>() += priors.cwiseAbs2();
  const auto normal = products.topLeftCorner<flow, flow>().ldlt();
  const Eigen::Vector<double, flow> solution = normal.solve(products.col(flow).head<flow>());
  // The impedance is the nameplate's times the conjugate of the factor.
  const Eigen::Vector<double, flow> gradient{1, losses_mvar.sum() / losses_mvar.dot(ratios), 0, 0,
                                             0};
  // Noisier sensors, a wrong meter or a second event show as a larger misfit.
  const double misfit = (products(flow, flow) - solution.dot(products.col(flow).head<flow>())) /
                        static_cast<double>(2 * sums.rows() - flow);
  const ResistanceRatio ratio{
      gradient.dot(solution),
      std::sqrt(std::max(1.0, misfit) * gradient.dot(normal.solve(gradient)))};
  return std::isfinite(ratio.mean) && ratio.sigma > 0 ? std::optional(ratio) : std::nullopt;
}

}  // namespace zomara
