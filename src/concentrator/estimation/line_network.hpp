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

  /// The two functions above for MW and for Mvar, in one pass over the lines.
  Flow solve_flow(Eigen::VectorXcd injections_mva, const Eigen::VectorXd& loads_mw,
                  const Eigen::VectorXd& voltages_pu) const;

  /// What each bus sends into its lines, as MW + j Mvar.
  Eigen::VectorXcd compute_exports_mva(const Eigen::VectorXd& angles_rad,
                                       const Eigen::VectorXd& voltages_pu) const;

  const std::vector<Branch>& get_branches() const { return branches_; }

 private:
  LineNetwork(std::size_t bus_count, const std::vector<LineParameters>& lines);

  template <typename Vector>
  Vector solve_injections(Vector injections, const Eigen::VectorXd& loads_mw) const;
  template <typename Vector>
  double sum_losses_mw(const Vector& angles_rad, const Eigen::VectorXd& voltages_pu) const;

  std::vector<Branch> branches_;
  SparseLu solver_;
  std::vector<double> factors_;
};

}  // namespace zomara
