#include "model/ac/newton_solver.hpp"

#include "model/ac/jacobian_block.hpp"

namespace zomara {
namespace {

constexpr int max_iteration_count = 10;
/// Convergence is quadratic, so the remaining error is about the square of this.
constexpr double max_final_correction_pu = 1e-4;
constexpr double difference_step_pu = 1e-7;

}  // namespace

std::optional<NetworkSolution> find_nearest_solution(const AcNetwork<double>& network,
                                                     const BusCurrentFunction& compute_current_pu,
                                                     std::vector<Complex> voltages_pu) {
  constexpr Complex j(0, 1);
  std::vector<JacobianBlock<double>> jacobian(network.admittance.size());
  std::vector<Complex> mismatches_pu(voltages_pu.size());
  for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
    for (std::size_t entry = 0; entry < jacobian.size(); ++entry) {
      jacobian[entry] = {network.admittance[entry], j * network.admittance[entry]};
    }
    for (std::size_t bus = 0; bus < voltages_pu.size(); ++bus) {
      const Complex current_pu = compute_current_pu(bus, voltages_pu[bus]);
      const auto differentiate_current = [&](Complex direction) {
        return (compute_current_pu(bus, voltages_pu[bus] + difference_step_pu * direction) -
                current_pu) /
               difference_step_pu;
      };
      mismatches_pu[bus] = current_pu - network.admittance[bus] * voltages_pu[bus];
      jacobian[bus] -= {differentiate_current(1), differentiate_current(j)};
    }
    network.solver.for_each_off_diagonal([&](std::size_t from, std::size_t to, std::size_t entry) {
      mismatches_pu[from] -= network.admittance[entry] * voltages_pu[to];
    });
    // Every pivot of a network of impedances has a positive determinant. One changes sign at a
    // nose.
    bool is_on_lower_branch = false;
    network.solver.factorize_matrix(jacobian, [&](const JacobianBlock<double>& pivot) {
      is_on_lower_branch |= pivot.compute_determinant() < 0;
      return pivot.compute_inverse();
    });
    network.solver.solve_in_place(jacobian, mismatches_pu);
    std::ranges::transform(voltages_pu, mismatches_pu, voltages_pu.begin(), std::plus());
    if (std::ranges::all_of(mismatches_pu, [](Complex correction_pu) {
          return std::abs(correction_pu) < max_final_correction_pu;
        })) {
      return NetworkSolution{std::move(voltages_pu), is_on_lower_branch};
    }
  }
  return std::nullopt;
}

}  // namespace zomara
