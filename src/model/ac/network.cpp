#include "model/ac/network.hpp"

#include <algorithm>

namespace zomara {
namespace {

std::vector<LineParameters> select_closed_lines(const std::vector<LineParameters>& lines,
                                                const std::vector<std::size_t>& open_lines) {
  std::vector<LineParameters> closed_lines;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (std::ranges::count(open_lines, index) == 0) {
      closed_lines.push_back(lines[index]);
    }
  }
  return closed_lines;
}

}  // namespace

AcNetwork::AcNetwork(const AcParameters& parameters, const std::vector<std::size_t>& open_lines)
    : lines(select_closed_lines(parameters.lines, open_lines)),
      solver(parameters.loads.size(), lines),
      admittance(solver.get_entry_count()),
      susceptance(solver.get_entry_count()) {
  for (std::size_t index = 0; index < lines.size(); ++index) {
    const LineParameters& line = lines[index];
    solver.add_branch(admittance, lines, index,
                      invert_complex({line.resistance_pu, line.reactance_pu}));
    solver.add_branch(susceptance, lines, index, 1 / line.reactance_pu);
    for (const BusId bus : {line.from_bus, line.to_bus}) {
      admittance[to_index(bus)] += Complex(0, line.charging_pu / 2);
    }
  }
}

}  // namespace zomara
