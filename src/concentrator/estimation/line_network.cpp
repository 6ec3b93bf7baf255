#include "concentrator/estimation/line_network.hpp"

#include <numbers>

#include "concentrator/estimation/fleet_trace.hpp"
#include "model/ac/parameters.hpp"
#include "model/ac/simd.hpp"

namespace zomara {

namespace {

std::vector<LineParameters> list_closed_lines(const Grid& grid, const wire::GridModel& model) {
  std::vector<LineParameters> lines;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(model.open_lines(), index)) {
      const Line& line = grid.lines[index];
      const double reactance_pu = std::abs(line.reactance_pu);
      lines.push_back({line.from_bus, line.to_bus,
                       line.resistance_pu.value_or(typical_resistance_ratio * reactance_pu),
                       reactance_pu});
    }
  }
  return lines;
}

template <typename Vector>
void balance_injections(Vector& injections, const Eigen::VectorXd& loads_mw) {
  const auto weights = loads_mw.cwiseMax(1e-6);
  injections -= weights * (injections.sum() / weights.sum());
}

/// `std::polar(1.0, rad)` within 1e-15 for each turn of `rad`. It has no call and no branch, so a
/// loop over the buses is vectorized.
std::complex<double> compute_unit_phasor(double rad) {
  constexpr double rounding_offset = 0x1.8p52;  // A sum with it has no fraction.
  constexpr double rad_per_turn = 2 * std::numbers::pi;
  constexpr int term_count = 10;
  const double turn_count = (rad * (1 / rad_per_turn) + rounding_offset) - rounding_offset;
  const double half_rad = (rad - rad_per_turn * turn_count) / 2;
  const double square = half_rad * half_rad;
  double cosine = 1;
  double sine = 1;
#pragma GCC unroll 10
  for (int term = term_count; term > 0; --term) {
    cosine = 1 - cosine * (square * (1.0 / (2 * term * (2 * term - 1))));
    sine = 1 - sine * (square * (1.0 / (2 * term * (2 * term + 1))));
  }
  sine *= half_rad;
  return {cosine * cosine - sine * sine, 2 * sine * cosine};
}

}  // namespace

LineNetwork::LineNetwork(const Grid& grid, const wire::GridModel& model)
    : LineNetwork(grid.buses.size(), list_closed_lines(grid, model)) {}

LineNetwork::LineNetwork(std::size_t bus_count, const std::vector<LineParameters>& lines)
    : solver_(bus_count, lines), factors_(solver_.get_entry_count()) {
  // It makes the matrix definite, and takes a negligible flow.
  constexpr double ground_mw_per_rad = 1e-3;
  std::fill_n(factors_.begin(), bus_count, ground_mw_per_rad);
  for (std::size_t index = 0; const LineParameters& line : lines) {
    branches_.push_back({to_index(line.from_bus), to_index(line.to_bus),
                         network_base_mva / line.reactance_pu,
                         line.resistance_pu / line.reactance_pu});
    admittances_mva_.push_back(network_base_mva /
                               std::complex(line.resistance_pu, line.reactance_pu));
    solver_.add_branch(factors_, lines, index++, branches_.back().mw_per_rad);
  }
  solver_.factorize_matrix(factors_, [](double entry) { return 1 / entry; });
}

template <typename Real, typename Angles, typename Voltages>
Real LineNetwork::sum_losses_mw(const Angles& angles_rad, const Voltages& voltages_pu) const {
  constexpr double min_squared_voltage_pu = 0.25;
  // Only capacitors, which no meter measures, hold a bus this far above its usual voltage.
  constexpr double max_regulated_pu = 1.2;
  Real losses_mw = 0;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    const std::complex<Real> drop_pu(angles_rad[from] - angles_rad[to]);
    Real mvar_square = drop_pu.imag() * drop_pu.imag();
    if constexpr (constexpr bool has_mvar = !std::is_same_v<Angles, Eigen::VectorXd>; has_mvar) {
      const Real rise_pu = simd::max<Real>(voltages_pu[from], max_regulated_pu) -
                           simd::max<Real>(voltages_pu[to], max_regulated_pu);
      mvar_square = simd::max<Real>(mvar_square, rise_pu * rise_pu);
    }
    losses_mw += resistance_ratio * mw_per_rad * (drop_pu.real() * drop_pu.real() + mvar_square) /
                 simd::max<Real>(voltages_pu[from] * voltages_pu[to], min_squared_voltage_pu);
  }
  return losses_mw;
}

Eigen::VectorXd LineNetwork::solve_angles_rad(Eigen::VectorXd injections_mw,
                                              const Eigen::VectorXd& loads_mw) const {
  balance_injections(injections_mw, loads_mw);
  solver_.solve_in_place(factors_, injections_mw);
  return injections_mw;
}

double LineNetwork::compute_losses_mw(const Eigen::VectorXd& angles_rad,
                                      const Eigen::VectorXd& voltages_pu) const {
  return sum_losses_mw<double>(angles_rad, voltages_pu);
}

template <typename Real>
void LineNetwork::solve_lanes(std::span<const FlowInput> inputs, std::vector<Flow>& flows) const {
  const Eigen::Index bus_count = inputs.front().injections_mva.size();
  // Each loop over the buses visits all lanes, because `values` exceeds the nearest cache.
  constexpr std::size_t lane_count = simd::lane_count<Real>;
  std::array<Eigen::VectorXcd, lane_count> injections_mva;
  std::array<const std::complex<double>*, lane_count> lane_injections_mva{};
  std::array<const double*, lane_count> lane_voltages_pu{};
  for (std::size_t lane = 0; lane < lane_count; ++lane) {
    const std::size_t index = std::min(lane, inputs.size() - 1);
    if (index == lane) {
      injections_mva[lane] = inputs[lane].injections_mva;
      balance_injections(injections_mva[lane], *inputs[lane].loads_mw);
    }
    lane_injections_mva[lane] = injections_mva[index].data();
    lane_voltages_pu[lane] = inputs[index].voltages_pu->data();
  }
  std::vector<std::complex<Real>> values(bus_count, std::complex<Real>(0, 0));
  std::vector<Real> voltages_pu(bus_count, 0);
  for (Eigen::Index bus = 0; bus < bus_count; ++bus) {
    for (std::size_t lane = 0; lane < lane_count; ++lane) {
      simd::set_lane(values[bus], lane, lane_injections_mva[lane][bus]);
      simd::set_lane(voltages_pu[bus], lane, lane_voltages_pu[lane][bus]);
    }
  }
  solver_.solve_in_place(factors_, values);
  const auto losses_mw = simd::to_array(sum_losses_mw<Real>(values, voltages_pu));
  std::array<double*, lane_count> angles_rad{};
  for (std::size_t lane = 0; lane < inputs.size(); ++lane) {
    angles_rad[lane] =
        flows.emplace_back(Flow{Eigen::VectorXd(bus_count), losses_mw[lane]}).angles_rad.data();
  }
  for (Eigen::Index bus = 0; bus < bus_count; ++bus) {
    for (std::size_t lane = 0; lane < inputs.size(); ++lane) {
      angles_rad[lane][bus] = simd::get_lane(values[bus], lane).real();
    }
  }
}

std::vector<LineNetwork::Flow> LineNetwork::solve_flows(std::span<const FlowInput> inputs) const {
  using Real = simd::Vector<double, flow_batch_size>;
  std::vector<Flow> flows;
  if (inputs.size() > 2 && simd::get_native_lane_count() >= flow_batch_size) {
    simd::run_vectorized<Real>([&] { solve_lanes<Real>(inputs, flows); });
  } else {
    for (const FlowInput& input : inputs) {
      solve_lanes<double>({&input, 1}, flows);
    }
  }
  return flows;
}

Eigen::VectorXcd LineNetwork::compute_exports_mva(const Eigen::VectorXd& angles_rad,
                                                  const Eigen::VectorXd& voltages_pu) const {
  Eigen::VectorXcd phasors_pu(angles_rad.size());
  const auto compute_phasors = [&] {
    for (Eigen::Index bus = 0; bus < angles_rad.size(); ++bus) {
      const std::complex<double> unit = compute_unit_phasor(angles_rad[bus]);
      phasors_pu[bus].real(voltages_pu[bus] * unit.real());
      phasors_pu[bus].imag(voltages_pu[bus] * unit.imag());
    }
  };
  if (simd::get_native_lane_count() >= flow_batch_size) {
    simd::run_with_avx2(compute_phasors);
  } else {
    compute_phasors();
  }
  Eigen::VectorXcd currents = Eigen::VectorXcd::Zero(phasors_pu.size());
  for (std::size_t index = 0; const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    const std::complex<double> current =
        (phasors_pu[from] - phasors_pu[to]) * admittances_mva_[index++];
    currents[from] += current;
    currents[to] -= current;
  }
  return phasors_pu.cwiseProduct(currents.conjugate());
}

}  // namespace zomara
