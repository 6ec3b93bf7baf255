#pragma once

#include <Eigen/Core>
#include <span>

#include "common/core/grid.hpp"
#include "model/ac/sparse_lu.hpp"
#include "model/signatures/response_model.pb.h"

namespace zomara {

/// The lines that are in service, with their nameplate data. Vectors are by bus.
class LineNetwork {
 public:
  struct Branch {
    Eigen::Index from_bus = 0;
    Eigen::Index to_bus = 0;
    double mw_per_rad = 0;
    double resistance_ratio = 0;
  };

  LineNetwork(const Grid& grid, const wire::GridModel& model);

  /// The DC power flow. What `injections_mw` leave unbalanced is taken in proportion to `loads_mw`.
  Eigen::VectorXd solve_angles_rad(Eigen::VectorXd injections_mw,
                                   const Eigen::VectorXd& loads_mw) const;

  /// The losses of the flows that `angles_rad` drive at nominal voltage.
  double compute_losses_mw(const Eigen::VectorXd& angles_rad,
                           const Eigen::VectorXd& voltages_pu) const;

  struct Flow {
    Eigen::VectorXd angles_rad;
    double losses_mw = 0;  ///< Of the flows of MW and of Mvar.
  };

  struct FlowInput {
    Eigen::VectorXcd injections_mva;
    const Eigen::VectorXd* loads_mw = nullptr;
    const Eigen::VectorXd* voltages_pu = nullptr;
  };

  /// This many flows take about three times as long as one.
  static constexpr std::size_t flow_batch_size = 8;

  /// The two functions above for MW and for Mvar, for each of up to `flow_batch_size` inputs.
  std::vector<Flow> solve_flows(std::span<const FlowInput> inputs) const;

  /// What each bus sends into its lines, as MW + j Mvar.
  Eigen::VectorXcd compute_exports_mva(const Eigen::VectorXd& angles_rad,
                                       const Eigen::VectorXd& voltages_pu) const;

  const std::vector<Branch>& get_branches() const { return branches_; }

 private:
  LineNetwork(std::size_t bus_count, const std::vector<LineParameters>& lines);

  template <typename Real>
  void solve_lanes(std::span<const FlowInput> inputs, std::vector<Flow>& flows) const;
  template <typename Real, typename Angles, typename Voltages>
  Real sum_losses_mw(const Angles& angles_rad, const Voltages& voltages_pu) const;

  std::vector<Branch> branches_;
  std::vector<std::complex<double>> admittances_mva_;  ///< By branch.
  SparseLu solver_;
  std::vector<double> factors_;
};

}  // namespace zomara
