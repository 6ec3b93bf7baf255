#include "concentrator/estimation/source_location.hpp"

#include <Eigen/SparseCholesky>
#include <numeric>

namespace zomara {
namespace {

/// Each candidate costs one solution of the zone's network.
constexpr std::ptrdiff_t max_candidate_count = 12;

using Matrix = Eigen::SparseMatrix<double>;

/// The susceptance matrix of the lines within `zone`, by index in `zone`.
Matrix build_susceptances(const BalanceContext& context, const std::vector<std::size_t>& zone) {
  std::vector<int> indexes(context.grid.buses.size(), -1);
  for (int index = 0; const std::size_t bus : zone) {
    indexes[bus] = index++;
  }
  std::vector<Eigen::Triplet<double>> entries;
  for (const LineNetwork::Branch& branch : context.network.get_branches()) {
    const int from = indexes[branch.from_bus];
    const int to = indexes[branch.to_bus];
    if (from >= 0 && to >= 0) {
      const double mw_per_rad = branch.mw_per_rad;
      entries.insert(entries.end(), {{from, from, mw_per_rad},
                                     {to, to, mw_per_rad},
                                     {from, to, -mw_per_rad},
                                     {to, from, -mw_per_rad}});
    }
  }
  Matrix susceptances(std::ssize(zone), std::ssize(zone));
  susceptances.setFromTriplets(entries.begin(), entries.end());
  return susceptances;
}

/// The Kron reduction of a zone to its measured buses. Vectors are by index in the zone.
class ZoneReduction {
 public:
  /// `is_missing` is 1 for each bus to eliminate, and otherwise 0.
  ZoneReduction(const Matrix& susceptances, Eigen::VectorXd is_missing)
      : susceptances_(susceptances), is_missing_(std::move(is_missing)) {
    // It makes the matrix definite, and takes a negligible flow.
    constexpr double ground_mw_per_rad = 1e-3;
    solver_.setShift(ground_mw_per_rad);
    solver_.compute(Matrix(is_missing_.asDiagonal() * susceptances * is_missing_.asDiagonal()));
  }

  /// Moves the power of each missing bus to the measured buses whose lines supply it.
  Eigen::VectorXd reduce_powers(const Eigen::VectorXd& powers_mw) const {
    return powers_mw - susceptances_ * solve_missing(powers_mw);
  }

  /// Replaces the value of each missing bus by the interpolation of the measured ones. That is the
  /// product of the measured values with the reduced powers of 1 MW at that bus.
  Eigen::VectorXd interpolate_values(const Eigen::VectorXd& values) const {
    return values - solve_missing(susceptances_ * values);
  }

 private:
  Eigen::VectorXd solve_missing(const Eigen::VectorXd& powers_mw) const {
    return solver_.solve(powers_mw.cwiseProduct(is_missing_));
  }

  const Matrix& susceptances_;
  Eigen::VectorXd is_missing_;
  Eigen::SimplicialLDLT<Matrix> solver_;
};

/// By bus: the rise of what it draws from `before` to the newest sample, beyond its units and
/// feeders. These are DC flows, because AC flows depend on the earlier flows of the unknown source.
Eigen::VectorXd compute_drawn_mw(const BalanceContext& context, const BalanceSample& before) {
  const BalanceSample& newest = context.history.back();
  Eigen::VectorXd drawn_mw =
      (sum_injections_mva(context, newest) - sum_injections_mva(context, before)).real();
  const Eigen::VectorXd jumps_rad = newest.angles_rad - before.angles_rad;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : context.network.get_branches()) {
    const double flow_mw = mw_per_rad * (jumps_rad[from] - jumps_rad[to]);
    drawn_mw[from] -= flow_mw;
    drawn_mw[to] += flow_mw;
  }
  return drawn_mw;
}

}  // namespace

std::size_t find_source_bus(const BalanceContext& context, const PowerStep& step,
                            const std::vector<std::size_t>& zone) {
  const Eigen::Index size = std::ssize(zone);
  if (size == 1) {
    return zone.front();
  }
  const auto before =
      std::ranges::lower_bound(context.history, step.before_index, {}, &BalanceSample::index);
  // A bus whose own jump was too large to read is measured again, but lacks a part of its angle.
  Eigen::VectorXd is_missing(size);
  Eigen::VectorXd has_gap(size);
  for (Eigen::Index index = 0; index < size; ++index) {
    const auto lacks_bus = [&](const BalanceSample& sample) -> bool {
      return sample.is_missing[zone[index]];
    };
    is_missing[index] = lacks_bus(context.history.back()) ? 1 : 0;
    has_gap[index] = std::any_of(before, context.history.end(), lacks_bus) ? 1 : 0;
  }
  const Matrix susceptances = build_susceptances(context, zone);
  const ZoneReduction reduction(susceptances, has_gap);
  const Eigen::VectorXd by_bus_mw =
      std::copysign(1.0, step.size.mean_mw) * compute_drawn_mw(context, *before)(zone);
  const Eigen::VectorXd drawn_mw =
      is_missing == has_gap ? reduction.reduce_powers(by_bus_mw)
                            : ZoneReduction(susceptances, is_missing).reduce_powers(by_bus_mw);
  const Eigen::VectorXd products_mw = reduction.interpolate_values(drawn_mw).cwiseMax(0);
  std::vector<Eigen::Index> candidates(size);
  std::iota(candidates.begin(), candidates.end(), 0);
  std::ranges::stable_sort(candidates, std::greater(), [&](Eigen::Index index) {
    return std::max(products_mw[index], drawn_mw[index]);
  });
  candidates.resize(std::min(size, max_candidate_count));
  // The best fit has the longest projection of the flows on those that its source would leave. A
  // missing bus behind one measured bus fits exactly as well as that, which is preferred.
  constexpr double missing_bus_weight = 0.999;
  const auto project_flows_mw = [&](Eigen::Index index) {
    if (has_gap[index] == 0) {
      return drawn_mw[index];
    }
    const double norm = reduction.reduce_powers(Eigen::VectorXd::Unit(size, index)).norm();
    return missing_bus_weight *
           std::hypot(std::max(drawn_mw[index], 0.0), products_mw[index] / (norm + 1e-9));
  };
  std::vector<double> projections_mw(candidates.size());
  std::ranges::transform(candidates, projections_mw.begin(), project_flows_mw);
  return zone[candidates[std::ranges::max_element(projections_mw) - projections_mw.begin()]];
}

Eigen::VectorXd place_source(const BalanceContext& context, SampleIndex before_index,
                             const BusResiduals& residuals, double mw) {
  Eigen::Index zone = 0;
  residuals.drawn_mva.real().maxCoeff(&zone);
  const std::size_t bus = find_source_bus(context, {.before_index = before_index, .size = {mw}},
                                          residuals.list_zone(zone));
  return mw * Eigen::VectorXd::Unit(residuals.drawn_mva.size(), static_cast<Eigen::Index>(bus));
}

}  // namespace zomara
