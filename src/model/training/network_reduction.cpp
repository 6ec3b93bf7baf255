#include "model/training/network_reduction.hpp"

#include <Eigen/Cholesky>
#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// It grounds the reference bus, and is far above the susceptance of any line.
constexpr double ground_susceptance_pu = 1e12;

/// A bus that is this close to the retained ones is the same node.
constexpr double min_reactance_pu = 1e-9;

/// The leverages of the lines across any cut add up to at least 1, so the removal of lines with
/// this sum never splits the network.
constexpr double max_removed_leverage = 0.9;

/// Each iteration of the fit removes about half of the remaining error.
constexpr int final_iteration_count = 10;

struct Branch {
  Eigen::Index from = 0;
  Eigen::Index to = 0;
  double susceptance_pu = 0;
  double leverage = 0;  ///< The share of a transfer between its ends that it carries.
};

/// The Thevenin reactance between the ends of `branch`.
double get_reactance_pu(const Eigen::MatrixXd& impedances, const Branch& branch) {
  return impedances(branch.from, branch.from) + impedances(branch.to, branch.to) -
         2 * impedances(branch.from, branch.to);
}

/// One step of iterative scaling, after which the Thevenin reactance across each of `branches` is
/// nearer to that of `exact_impedances`. Their bus 0 is the reference.
void scale_branches(const Eigen::MatrixXd& exact_impedances, std::vector<Branch>& branches) {
  const Eigen::Index count = exact_impedances.rows();
  Eigen::MatrixXd laplacian = Eigen::MatrixXd::Zero(count, count);
  for (const Branch& branch : branches) {
    laplacian(branch.from, branch.from) += branch.susceptance_pu;
    laplacian(branch.to, branch.to) += branch.susceptance_pu;
    laplacian(branch.from, branch.to) = laplacian(branch.to, branch.from) = -branch.susceptance_pu;
  }
  laplacian(0, 0) += ground_susceptance_pu;
  const Eigen::MatrixXd impedances = laplacian.llt().solve(Eigen::MatrixXd::Identity(count, count));
  for (Branch& branch : branches) {
    branch.leverage = branch.susceptance_pu * get_reactance_pu(impedances, branch);
    branch.susceptance_pu = branch.leverage / get_reactance_pu(exact_impedances, branch);
  }
}

}  // namespace

NetworkReduction::NetworkReduction(std::size_t bus_count, std::span<const Line> lines,
                                   std::uint32_t first_bus)
    : factors_(bus_count, 0), local_reactances_pu_(bus_count), retained_buses_{first_bus} {
  std::vector<Eigen::Triplet<double, std::uint32_t>> entries{
      {first_bus, first_bus, ground_susceptance_pu}};
  for (const Line& line : lines) {
    const double susceptance_pu = 1 / std::abs(line.reactance_pu);
    const auto [low, high] = std::minmax({to_index(line.from_bus), to_index(line.to_bus)});
    entries.emplace_back(low, low, susceptance_pu);
    entries.emplace_back(high, high, susceptance_pu);
    entries.emplace_back(high, low, -susceptance_pu);
  }
  const Eigen::Index size = factors_.rows();
  Eigen::SparseMatrix<double> laplacian(size, size);
  laplacian.setFromTriplets(entries.begin(), entries.end());
  solver_.compute(laplacian);
  // A column of the inverse of L has entries only on one path of the elimination tree.
  const Eigen::SparseMatrix<double>& lower = solver_.matrixL().nestedExpression();
  const Eigen::VectorXd pivots = solver_.vectorD();
  Eigen::VectorXd column = Eigen::VectorXd::Zero(size);
  for (Eigen::Index bus = 0; bus < size; ++bus) {
    Eigen::Index row = solver_.permutationP().indices()[bus];
    column[row] = 1;
    local_reactances_pu_[bus] = 0;
    while (row < size) {
      const double value = std::exchange(column[row], 0);
      local_reactances_pu_[bus] += value * value / pivots[row];
      Eigen::SparseMatrix<double>::InnerIterator entry(lower, row);
      for (row = entry ? entry.row() : size; entry; ++entry) {
        column[entry.row()] -= entry.value() * value;
      }
    }
  }
}

Eigen::VectorXd NetworkReduction::compute_local_angles(const Eigen::VectorXd& injections) const {
  return solver_.solve(injections) - factors_ * (factors_.transpose() * injections);
}

void NetworkReduction::retain_bus(std::uint32_t bus) {
  if (local_reactances_pu_[bus] < min_reactance_pu) {
    return;
  }
  const Eigen::VectorXd column = compute_local_angles(Eigen::VectorXd::Unit(factors_.rows(), bus));
  factors_.conservativeResize(Eigen::NoChange, factors_.cols() + 1);
  factors_.rightCols<1>() = column / std::sqrt(column[bus]);
  local_reactances_pu_ -= factors_.rightCols<1>().cwiseAbs2();
  retained_buses_.push_back(bus);
}

void NetworkReduction::retain_central_buses(const Eigen::VectorXd& injections, std::size_t count) {
  for (std::size_t step = retained_buses_.size(); step < count; ++step) {
    const Eigen::ArrayXd angles = compute_local_angles(injections);
    const auto reactances_pu = local_reactances_pu_.array();
    Eigen::Index bus = 0;
    (reactances_pu < min_reactance_pu).select(-1, angles.square() / reactances_pu).maxCoeff(&bus);
    retain_bus(static_cast<std::uint32_t>(bus));
  }
}

/// It is lower triangular, and omits the reference.
Eigen::MatrixXd NetworkReduction::select_retained_factors() const {
  return factors_(std::span(retained_buses_).subspan(1), Eigen::all);
}

Eigen::MatrixXd NetworkReduction::compute_weights() const {
  Eigen::MatrixXd weights(factors_.rows(), factors_.cols() + 1);
  weights.rightCols(factors_.cols()) =
      select_retained_factors().triangularView<Eigen::Lower>().solve<Eigen::OnTheRight>(factors_);
  weights.col(0) = 1 - weights.rightCols(factors_.cols()).rowwise().sum().array();
  return weights;
}

std::vector<Line> NetworkReduction::fit_lines(std::size_t max_count) const {
  const Eigen::MatrixXd factors = select_retained_factors();
  const Eigen::Index count = factors.rows();
  Eigen::MatrixXd impedances = Eigen::MatrixXd::Zero(count + 1, count + 1);
  impedances.bottomRightCorner(count, count) = factors * factors.transpose();
  const Eigen::MatrixXd laplacian = impedances.bottomRightCorner(count, count)
                                        .llt()
                                        .solve(Eigen::MatrixXd::Identity(count, count));
  std::vector<Branch> branches;
  for (Eigen::Index to = 0; to < count; ++to) {
    branches.push_back({0, to + 1, laplacian.col(to).sum()});
    for (Eigen::Index from = 0; from < to; ++from) {
      branches.push_back({from + 1, to + 1, -laplacian(from, to)});
    }
  }
  std::erase_if(branches, [](const Branch& branch) { return !(branch.susceptance_pu > 0); });
  while (branches.size() > max_count) {
    scale_branches(impedances, branches);
    std::ranges::stable_sort(branches, std::greater(), &Branch::leverage);
    double removed_leverage = branches.back().leverage;
    do {
      branches.pop_back();
      removed_leverage += branches.back().leverage;
    } while (branches.size() > max_count && removed_leverage < max_removed_leverage);
  }
  for (int iteration = 0; iteration < final_iteration_count; ++iteration) {
    scale_branches(impedances, branches);
  }
  std::vector<Line> lines;
  lines.reserve(branches.size());
  for (const Branch& branch : branches) {
    lines.push_back({.from_bus = to_id<BusId>(branch.from),
                     .to_bus = to_id<BusId>(branch.to),
                     .reactance_pu = 1 / branch.susceptance_pu});
  }
  return lines;
}

}  // namespace zomara
