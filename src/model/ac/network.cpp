#include "model/ac/network.hpp"

#include <algorithm>

namespace zomara {
namespace {

std::vector<LineParameters> select_closed_lines(const AcCase& grid) {
  std::vector<LineParameters> closed_lines;
  closed_lines.reserve(grid.parameters.lines.size());
  for (std::size_t index = 0; index < grid.parameters.lines.size(); ++index) {
    if (std::ranges::count(grid.point.open_lines, index) == 0) {
      closed_lines.push_back(grid.parameters.lines[index]);
    }
  }
  return closed_lines;
}

}  // namespace

template <typename Real>
AcNetwork<Real>::AcNetwork(std::span<const AcCase> cases)
    : lines(select_closed_lines(cases.front())),
      solver(cases.front().parameters.loads.size(), lines),
      admittance(solver.get_entry_count()),
      susceptance(solver.get_entry_count()) {
  std::vector<std::vector<LineParameters>> lane_lines(cases.size());
  std::ranges::transform(cases, lane_lines.begin(), select_closed_lines);
  simd::run_vectorized<Real>([&] {
    for (std::size_t index = 0; index < lines.size(); ++index) {
      const auto gather_member = [&](double LineParameters::*member) {
        return simd::gather_lanes<Real>(lane_lines,
                                        [&](const auto& lane) { return lane[index].*member; });
      };
      std::complex<Real> impedance_pu(gather_member(&LineParameters::resistance_pu),
                                      gather_member(&LineParameters::reactance_pu));
      solver.add_branch(admittance, lines, index, invert_complex(impedance_pu));
      solver.add_branch(susceptance, lines, index, 1 / impedance_pu.imag());
      std::complex<Real> shunt_pu(0, 0.5 * gather_member(&LineParameters::charging_pu));
      admittance[to_index(lines[index].from_bus)] += shunt_pu;
      admittance[to_index(lines[index].to_bus)] += shunt_pu;
    }
  });
}

template struct AcNetwork<double>;
template struct AcNetwork<simd::Wide<simd::Float4>>;
template struct AcNetwork<simd::Wide<simd::Float8>>;
template struct AcNetwork<simd::Wide<simd::Float16>>;

}  // namespace zomara
