#include "coordinator/inertia/trip_simulation.hpp"

#include <numbers>
#include <utility>

#include "model/ac/phasor_filter.hpp"

namespace zomara {
namespace {

class TripSimulation {
 public:
  TripSimulation(AcSystem system, const SystemOptions& options, const RecordedTrip& trip,
                 Duration trip_time)
      : system_(std::move(system)),
        trip_(trip),
        time_(trip_time),
        filter_(trip.bus_weights.size(), GridTime(trip_time),
                from_seconds(options.measurement_window_cycles / options.nominal_hz), 0s),
        phasors_pu_(trip.bus_weights.size(), 1) {}

  TripTrace simulate_samples(const std::vector<Duration>& opening_leads) && {
    for (std::size_t bus = 0; bus < phasors_pu_.size(); ++bus) {
      trace_.initial_load_mw += system_.get_load_mw(to_id<BusId>(bus));
    }
    system_.trip_unit(trip_.unit);
    advance_until(time_);
    auto opening = trip_.openings.begin();
    for (int sample = 0; sample < std::ssize(opening_leads); ++sample) {
      const Duration sample_time = (sample + 1) * sample_period;
      advance_until(sample_time - opening_leads[sample]);
      const auto first_opening = opening;
      for (; opening != trip_.openings.end() && opening->sample == sample; ++opening) {
        system_.set_load_mw(opening->bus, system_.get_load_mw(opening->bus) - opening->mw);
      }
      if (opening != first_opening) {
        advance_until(time_);
      }
      if (sample_time > time_) {
        advance_until(sample_time);
        take_sample(sample);
      }
    }
    return std::move(trace_);
  }

 private:
  void advance_until(Duration time) {
    if (time < time_) {
      return;
    }
    system_.advance_time(to_seconds(time - std::exchange(time_, time)));
    std::vector<Complex>& voltages_pu = filter_.append_voltages(GridTime(time));
    for (std::size_t bus = 0; bus < voltages_pu.size(); ++bus) {
      voltages_pu[bus] = system_.get_voltage_pu(to_id<BusId>(bus));
    }
  }

  void take_sample(int sample) {
    const std::vector<Complex>& phasors_pu = filter_.compute_phasors();
    double demand_mw = 0;
    double change_mw = 0;
    for (std::size_t index = 0; index < phasors_pu.size(); ++index) {
      const auto bus = to_id<BusId>(index);
      const double cycles =
          std::arg(phasors_pu[index] * std::conj(phasors_pu_[index])) / (2 * std::numbers::pi);
      trace_.frequency_hz[sample] += trip_.bus_weights[index] * cycles / to_seconds(sample_period);
      trace_.voltage_pu[sample] +=
          trip_.bus_weights[index] * (std::sqrt(std::norm(phasors_pu[index])) - 1);
      demand_mw += system_.get_load_mw(bus);
      change_mw += system_.get_load_mw(bus) * (system_.compute_load_factor(bus) - 1);
    }
    trace_.load_pu[sample] = change_mw / demand_mw;
    phasors_pu_ = phasors_pu;
  }

  AcSystem system_;
  const RecordedTrip& trip_;
  Duration time_;
  PhasorFilter filter_;
  std::vector<Complex> phasors_pu_;  ///< At the previous sample.
  TripTrace trace_;
};

}  // namespace

TripTrace simulate_trip(AcSystem system, const SystemOptions& options, const RecordedTrip& trip,
                        Duration trip_time, const std::vector<Duration>& opening_leads) {
  return TripSimulation(std::move(system), options, trip, trip_time)
      .simulate_samples(opening_leads);
}

}  // namespace zomara
