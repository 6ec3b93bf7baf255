#include "model/ac/network.hpp"

#include <algorithm>

namespace zomara {
namespace {

std::vector<LineParameters> select_closed_lines(const std::vector<LineParameters>& lines,
                                                std::span<const std::size_t> open_lines) {
  std::vector<LineParameters> closed_lines;
  closed_lines.reserve(lines.size());
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (std::ranges::count(open_lines, index) == 0) {
      closed_lines.push_back(lines[index]);
    }
  }
  return closed_lines;
}

}  // namespace

LaneLines get_lane_lines(std::span<const AcCase> cases) {
  LaneLines lines;
  for (const AcCase& lane : cases) {
    lines.push_back(lane.parameters.lines);
  }
  return lines;
}

template <typename Real>
AcNetwork<Real>::AcNetwork(std::size_t bus_count, const LaneLines& all_lines,
                           std::span<const std::size_t> open_line_indexes)
    : open_lines(open_line_indexes.begin(), open_line_indexes.end()),
      lines(select_closed_lines(all_lines.front(), open_lines)),
      islands(bus_count, lines),
      solver(bus_count, lines),
      admittance(solver.get_entry_count()),
      susceptance(solver.get_entry_count()) {
  LaneLines lane_lines;
  for (const std::vector<LineParameters>& lane : all_lines) {
    lane_lines.push_back(select_closed_lines(lane, open_lines));
  }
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
