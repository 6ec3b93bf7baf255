#include "model/training/loss_measurement.hpp"

#include "model/ac/phasor_filter.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);

/// Simulates one loss in each lane of `Real`. Throws `PowerFlowError`.
template <typename Real>
void measure_batch(std::span<const AcCase> cases, const wire::Hypothesis& hypothesis,
                   double window_s, std::span<SimulatedLoss> losses) {
  BasicAcSystem<Real> system(cases);
  if (hypothesis.has_unit()) {
    system.trip_unit(UnitId{hypothesis.unit()});
  } else {
    const BusId bus{hypothesis.bus()};
    system.set_injection_mw(bus, system.get_injection_mw(bus) -
                                     simd::gather_lanes<Real>(losses, &SimulatedLoss::size_mw));
  }
  const std::size_t bus_count = cases.front().point.load_mw.size();
  PhasorFilter<Real> filter(bus_count, window_s, period_s);
  std::vector<std::complex<Real>> previous_pu(bus_count, Real{1});
  std::vector<Real> columns(2 * bus_count);  // Of one sample in `values`.
  for (SimulatedLoss& loss : losses) {
    loss.values.resize(bus_count, 2 * signature_length);
  }
  // Steps start at the loss, so each lane's sample is this long before the end of a period.
  Real lead_s = period_s - simd::gather_lanes<Real>(losses, &SimulatedLoss::delay_s);
  const auto advance_time = [&](double step_s) {
    system.advance_time(step_s);
    system.copy_voltages(filter.append_voltages(step_s));
  };
  advance_time(0);
  for (int sample = 0; sample < signature_length; ++sample) {
    // Subtransient currents and motor slip settle within the first sample.
    const int step_count = sample == 0 ? 4 : 2;
    for (int step = 0; step < step_count; ++step) {
      advance_time(period_s / step_count);
    }
    const std::vector<std::complex<Real>>& phasors_pu = filter.compute_phasors(lead_s);
    for (std::size_t bus = 0; bus < bus_count; ++bus) {
      columns[bus] = compute_deviation_hz(previous_pu[bus], phasors_pu[bus]);
      columns[bus_count + bus] = simd::sqrt(simd::norm(phasors_pu[bus])) - 1;
    }
    for (std::size_t lane = 0; lane < losses.size(); ++lane) {
      std::ranges::transform(columns, losses[lane].values.col(2 * sample).data(),
                             [&](const Real& value) { return simd::get_lane(value, lane); });
    }
    previous_pu = phasors_pu;
  }
  for (std::size_t lane = 0; lane < losses.size(); ++lane) {
    if (!system.is_energized(lane) || !std::isfinite(losses[lane].values.sum())) {
      losses[lane].values.resize(0, 0);
    }
  }
}

}  // namespace

void measure_losses(std::span<const AcCase> cases, const wire::Hypothesis& hypothesis,
                    double window_s, std::span<SimulatedLoss> losses) {
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      simd::run_vectorized<Real>([&] {
        measure_batch<Real>(cases.subspan(first, count), hypothesis, window_s,
                            losses.subspan(first, count));
      });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
}

}  // namespace zomara
