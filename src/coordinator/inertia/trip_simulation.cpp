#include "coordinator/inertia/trip_simulation.hpp"

#include "model/ac/phasor_filter.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

/// Simulates one case in each lane of `Real`.
template <typename Real>
class TripSimulation {
 public:
  TripSimulation(std::span<const AcCase> cases, std::span<const TripTiming> timings,
                 const SystemOptions& options, const RecordedTrip& trip)
      : system_(cases),
        timings_(timings),
        trip_(trip),
        filter_(trip.bus_weights.rows(), options.measurement_window_cycles / options.nominal_hz),
        phasors_pu_(trip.bus_weights.rows(), Real{1}),
        traces_(cases.size()),
        time_s_(simd::gather_lanes<Real>(timings,
                                         [](auto& lane) { return to_seconds(lane.trip_time); })) {}

  void simulate_samples(std::span<std::optional<TripTrace>> results) && {
    Real initial_load_mw = 0;
    for (std::size_t bus = 0; bus < phasors_pu_.size(); ++bus) {
      initial_load_mw += system_.get_load_mw(to_id<BusId>(bus));
    }
    system_.trip_unit(trip_.unit);
    advance_until(time_s_);
    auto opening = trip_.openings.begin();
    for (int sample = 0; sample < std::ssize(timings_.front().opening_leads); ++sample) {
      time_s_ -= to_seconds(sample_period);
      advance_until(simd::gather_lanes<Real>(
          timings_, [&](auto& lane) { return -to_seconds(lane.opening_leads[sample]); }));
      const auto first_opening = opening;
      for (; opening != trip_.openings.end() && opening->sample == sample; ++opening) {
        system_.set_load_mw(opening->bus, system_.get_load_mw(opening->bus) - opening->mw);
      }
      if (opening != first_opening) {
        advance_until(time_s_);
      }
      Real weight = simd::select(time_s_ < 0, Real{1}, 0);  // It is 0 before the trip.
      advance_until(0);
      take_sample(sample, weight);
    }
    for (std::size_t lane = 0; lane < traces_.size(); ++lane) {
      if (system_.is_energized(lane)) {
        traces_[lane].initial_load_mw = simd::get_lane(initial_load_mw, lane);
        results[lane] = std::move(traces_[lane]);
      }
    }
  }

 private:
  void advance_until(Real time_s) {
    Real step_s = simd::max(time_s - time_s_, 0);
    time_s_ = simd::max(time_s_, time_s);
    system_.advance_time(step_s);
    system_.copy_voltages(filter_.append_voltages(step_s));
  }

  void take_sample(int sample, Real weight) {
    const std::vector<std::complex<Real>>& phasors_pu = filter_.compute_phasors();
    Real frequency_hz = 0;
    Real voltage_pu = 0;
    Real demand_mw = 0;
    Real change_mw = 0;
    for (std::size_t index = 0; index < phasors_pu.size(); ++index) {
      const auto bus = to_id<BusId>(index);
      frequency_hz += trip_.bus_weights(index, sample) *
                      compute_deviation_hz(phasors_pu_[index], phasors_pu[index]);
      voltage_pu +=
          trip_.bus_weights(index, sample) * (simd::sqrt(simd::norm(phasors_pu[index])) - 1);
      demand_mw += system_.get_load_mw(bus);
      change_mw += system_.get_load_mw(bus) * (system_.compute_load_factor(bus) - 1);
    }
    phasors_pu_ = phasors_pu;
    for (std::size_t lane = 0; lane < traces_.size(); ++lane) {
      traces_[lane].frequency_hz[sample] = simd::get_lane(frequency_hz, lane);
      traces_[lane].voltage_pu[sample] = simd::get_lane(voltage_pu, lane);
      traces_[lane].load_pu[sample] = simd::get_lane(weight * change_mw / demand_mw, lane);
    }
  }

  BasicAcSystem<Real> system_;
  std::span<const TripTiming> timings_;
  const RecordedTrip& trip_;
  PhasorFilter<Real> filter_;
  std::vector<std::complex<Real>> phasors_pu_;  ///< At the previous sample.
  std::vector<TripTrace> traces_;
  Real time_s_;  ///< Of `system_`, from the present sample.
};

}  // namespace

std::vector<std::optional<TripTrace>> simulate_trips(std::span<const AcCase> cases,
                                                     std::span<const TripTiming> timings,
                                                     const SystemOptions& options,
                                                     const RecordedTrip& trip) {
  std::vector<std::optional<TripTrace>> traces(cases.size());
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      simd::run_vectorized<Real>([&] {
        TripSimulation<Real>(cases.subspan(first, count), timings.subspan(first, count), options,
                             trip)
            .simulate_samples(std::span(traces).subspan(first, count));
      });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
  return traces;
}

}  // namespace zomara
